"""`id` without its audit event. Once there is any audit hook, that event makes `copy.deepcopy` twice as slow.

The built-in stays the same object, with the same name and results. Only the C function behind it is changed.
"""

from __future__ import annotations

import sys
from _ctypes import Py_INCREF, addressof
from types import BuiltinFunctionType, ModuleType

from lookahead.process.cpython import Object, Word, address_of, function, words

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable

_METH_NOARGS, _METH_O = 0x4, 0x8


def silence(id: Callable[[object], int]) -> Callable[[], None] | None:
    """Returns the function that undoes it, or None if this interpreter's `id` is not laid out as expected."""
    if type(id) is not BuiltinFunctionType or sys.implementation.name != "cpython" or sys.maxsize < 1 << 32:
        return None
    fields = words(2).from_address(id(id) + object.__basicsize__)  # Its `PyMethodDef`, and its `self`.
    plain = fields[:]
    if plain[1] != id(sys.modules["builtins"]):
        return None

    def definition(symbol: str, flags: int) -> int:
        name, _, _, doc = words(4).from_address(plain[0])
        made = words(4)(name, address_of(symbol), flags, doc)
        return addressof(Py_INCREF(made))  # Never freed: `id` is called until the interpreter's very end.

    address = function("PyDescr_NewMethod")(Object(object), Word(definition("PyLong_FromVoidPtr", _METH_NOARGS)))
    # A built-in prints and pickles as a plain function only if its `self` is a module.
    module = type("module", (ModuleType,), {"__getitem__": staticmethod(address)})("builtins")
    fields[:] = definition("PyObject_GetItem", _METH_O), id(Py_INCREF(module))
    copying = vars(sys.modules["copy"]) if "copy" in sys.modules else {}
    copying.setdefault("id", address)  # The heaviest user skips that detour.

    def undo() -> None:
        fields[:] = plain
        if copying.get("id") is address:
            del copying["id"]

    return undo
