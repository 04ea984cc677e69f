"""Python drops an exception that leaves a finalizer, so a signal's handler has to wait until that is over.

A finalizer here is whatever runs as an object is freed: a `__del__`, a weak reference's callback, or the clean-up of a
generator. Those of the script and its packages are left as they are under Python.
"""

from __future__ import annotations

import sys
from _thread import interrupt_main
from _weakref import ref
from functools import cache, partial
from time import monotonic

from lookahead.process import origin

TYPE_CHECKING = False
if TYPE_CHECKING:
    from types import FrameType

_OURS = "lookahead", "weakref", "_weakrefset"  # The last two have the callbacks of our weak containers.
_LONGEST = 5.0  # Seconds, after which a further signal may break a finalizer that waits.
_since: dict[int, float] = {}  # By signal that has been put off.
_meanwhile: set[int] | None = None  # During a look at the stack, the signals that have come since it began.


def put_off(number: int) -> list[object] | None:
    """Return None if a signal's handler may run now. Otherwise it must only return this list, and keep no reference.

    Python drops that, which marks the signal as due again with no bytecode in between. So the handler is next called
    at the next place where Python looks for signals.
    """
    global _meanwhile
    if _meanwhile is not None:  # To mark it as due would interrupt each step of the look that it has interrupted.
        _meanwhile.add(number)
        return []
    numbers = _meanwhile = set[int]()
    try:
        is_put_off = _is_in_one(sys.exception()) and monotonic() < _since.setdefault(number, monotonic()) + _LONGEST
    finally:
        _meanwhile = None
    if is_put_off:
        return [_repeater(one)() for one in {number, *numbers}]
    _since.pop(number, None)
    for one in numbers:
        interrupt_main(one)  # type: ignore[arg-type]
    return None


def _is_in_one(handled: BaseException | None) -> bool:
    frame: FrameType | None = sys._getframe(1)
    while frame and not origin.is_users(frame.f_code.co_filename):
        if str(frame.f_globals.get("__name__")).partition(".")[0] in _OURS and _finalizes(frame, handled):
            return True
        frame = frame.f_back
    return False


def _finalizes(frame: FrameType, handled: BaseException | None) -> bool:
    code = frame.f_code
    if code.co_flags & origin.RESUMABLE:
        return type(handled) is GeneratorExit
    first = frame.f_locals.get(next(iter(code.co_varnames), ""))  # Not `variables`: a profile hook writes this back.
    if not code.co_argcount and type(first) is tuple and first:  # A wrapper takes `*args`.
        first = first[0]
    if issubclass(type(first), ref):
        return ref.__call__(first) is None  # type: ignore[arg-type]
    destructor = next((vars(kind)["__del__"] for kind in type(first).__mro__ if "__del__" in vars(kind)), None)
    return getattr(destructor, "__code__", None) is code


@cache
def _repeater(number: int) -> type:
    return type("Repeater", (), {"__del__": staticmethod(partial(interrupt_main, number))})  # type: ignore[arg-type]
