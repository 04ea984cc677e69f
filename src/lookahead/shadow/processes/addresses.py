"""In a worker: tells whether a call's value may depend on where objects lie in memory.

The script shares those addresses with its workers, but a resumed script does not. They show in the hash of a function,
of a class and (before Python 3.12) of None, and so in the order of a set that holds one. A function's `repr` has one.
Only a value that owes nothing to them is saved for a resume.
"""

from __future__ import annotations

import gc
import sys
import types
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from typing import Any

from lookahead.process import cpython
from lookahead.purity.inputs import Inputs

_HASHED_BY_ADDRESS = (
    *(types.NoneType, types.EllipsisType, types.NotImplementedType, type, partial, types.FunctionType),
    *(types.BuiltinFunctionType, types.MethodType, types.MethodDescriptorType, types.MemberDescriptorType, property),
)
_SHOWN_BY_ADDRESS = types.FunctionType, types.BuiltinFunctionType, property
_HAVE_PRIVATE_TABLES = "abc", "re", "statistics"  # These hash classes and None, for tables whose order never shows.
_FLAGS, _IMMUTABLE = 21, 1 << 8  # A word of a `PyTypeObject`, and a bit of that.


@contextmanager
def uses_noted(inputs: Inputs) -> Iterator[set[str]]:
    """Give a set that is empty afterwards only if the block is known to have used no address."""
    uses = set[str]()
    with ExitStack() as traps:
        if inputs.is_marked:
            pass  # The mark vouches for that.
        elif sys.version_info < (3, 12):
            for name, kinds in ("__hash__", _HASHED_BY_ADDRESS), ("__repr__", _SHOWN_BY_ADDRESS):
                for kind in kinds:
                    traps.callback(_set_method, kind, name, vars(kind).get(name))
                    _set_method(kind, name, _noting(vars(kind).get(name) or vars(object)[name], uses))
            uses.clear()
        elif inputs.addresses or inputs.classes:  # Later versions keep their built-in classes out of reach.
            uses.add("unknown")
        gc.freeze()  # Older garbage is none of the block's doing, and to free a class of ctypes hashes another.
        yield uses


def _noting(method: Any, uses: set[str]) -> Callable[[object], object]:
    def trap(value: object = None) -> object:  # A method of None is called with no argument.
        if sys._getframe(1).f_globals.get("__name__") not in _HAVE_PRIVATE_TABLES:
            uses.add(method.__name__)
        return method(value)

    return trap


def _set_method(kind: type, name: str, method: object) -> None:
    """Give a built-in class a method, or with None, take it away."""
    words = cpython.words(_FLAGS + 1).from_address(id(kind))
    was_immutable = words[_FLAGS] & _IMMUTABLE
    words[_FLAGS] &= ~_IMMUTABLE
    if method is None:
        delattr(kind, name)
    else:
        setattr(kind, name, method)
    words[_FLAGS] |= was_immutable
