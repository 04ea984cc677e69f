"""Makes real built-in functions out of Python ones, to stand in for those that a run replaces.

Libraries test what `time.time` or `sys.getrecursionlimit` is, in every way that Python offers. No imitation passes all
those tests, so a stand-in is a built-in: its C function is `PyObject_Vectorcall`, which calls its `__self__`.
"""

from __future__ import annotations

from types import MethodType, ModuleType

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any

_FAST_CALL_WITH_KEYWORDS = 0x82  # METH_FASTCALL | METH_KEYWORDS

try:
    from lookahead.process import cpython

    _call, _new = cpython.address_of("PyObject_Vectorcall"), cpython.function("PyCFunction_NewEx")
except (ImportError, OSError):
    _call = 0


class Target(ModuleType):
    """What a stand-in calls. It is a module, since only then does a built-in print and pickle as a plain function."""

    __slots__ = ("__call__",)
    __call__: Callable[..., Any]


def imitate(original: Any, function: Callable[..., Any], module: str, name: str) -> Any:
    """Return a built-in that calls `function`, with the signature and the docstring of `original`.

    It pickles as `name` in `module`. An interpreter without `_ctypes` gets a `staticmethod` instead.
    """
    target = Target(getattr(original, "__module__", None) or module)
    target.__call__ = function
    if not _call:
        stand_in: Any = staticmethod(target)
        stand_in.__name__, stand_in.__self__ = name, target
        return stand_in
    doc = original.__doc__ or ""
    if signature := getattr(original, "__text_signature__", None):
        doc = f"{name}{signature}\n--\n\n{doc}"
    definition = cpython.method_definition(name, _call, _FAST_CALL_WITH_KEYWORDS, doc)
    return _new(definition, cpython.Object(target), cpython.Object(module))


def divert(method: Any, function: Callable[..., Any]) -> None:
    """Make a bound built-in method call `function`, whoever holds it. That gets a copy of the original first."""
    other = imitate(method, function, type(method.__self__).__module__, method.__name__)
    target_of(other).__call__ = MethodType(function, other)
    ours, theirs = (cpython.words(7).from_address(id(one)) for one in (other, method))
    old, new = theirs[2:], ours[2:]  # The definition, `__self__`, the module, weak references and the way to call it.
    old[3], new[3] = new[3], old[3]
    ours[2:], theirs[2:] = old, new


def target_of(stand_in: Any) -> Target:
    """Return the target, whose `__call__` may be changed to make the stand-in call something else."""
    target: Target = stand_in.__self__
    return target
