"""The interpreter's own C symbols. `ctypes` is the usual way to them, but takes four times as long to import.

Importing this raises ImportError on a build that has no `_ctypes`.
"""

from __future__ import annotations

import _ctypes

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

_native: Any = _ctypes


class Word(_native._SimpleCData):  # type: ignore[misc]
    _type_ = "Q"


class Object(_native._SimpleCData):  # type: ignore[misc]
    _type_ = "O"


class _Function(_native.CFuncPtr):  # type: ignore[misc]
    _flags_, _restype_ = _native.FUNCFLAG_CDECL | _native.FUNCFLAG_PYTHONAPI, Object


def words(count: int) -> Any:
    """The type of an array of `Word`s."""
    return Word * count  # type: ignore[operator]


def address_of(symbol: str) -> int:
    """Raises OSError if the interpreter does not export it."""
    return int(_native.dlsym(_native.dlopen(None), symbol))


def object_at(address: int) -> Any:
    return _native.PyObj_FromPtr(address)


def function(symbol: str) -> Any:
    """A C API function that returns an object. It takes bytes, small numbers, None, `Word`s and `Object`s."""
    return _Function(address_of(symbol))


class _Text(_native._SimpleCData):  # type: ignore[misc]
    _type_ = "z"  # It takes bytes or an address.


def method_definition(name: str, address: int, flags: int, doc: str) -> Any:
    """A `PyMethodDef`. It is never freed, since a built-in may be called until the interpreter's very end."""
    fields: Any = _Text * 4  # type: ignore[operator]
    return _native.Py_INCREF(fields(name.encode(), address, flags, doc.encode()))
