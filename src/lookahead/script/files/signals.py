"""Tells when SIGINT or SIGTERM has reached a handler, since all that the script does next may be its clean-up.

Other signals are counted, so that replay can give them again.
"""

from __future__ import annotations

import _signal
from contextlib import suppress

from lookahead.core.marks import without_runtime_frames
from lookahead.script.patches import wrap

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from types import FrameType
    from typing import Any

_STOPS = _signal.SIGINT, _signal.SIGTERM
_UNCOUNTED = _signal.SIGHUP, _signal.SIGCHLD, _signal.SIGURG, _signal.SIGWINCH, _signal.SIGPROF, _signal.SIGVTALRM
heard: dict[int, int] = {}
"""By signal: how often a handler of the script's has taken it and returned."""


class _Handler:
    """The script is never shown one of these. `func` is its own handler."""

    def __init__(self, func: Any, tell: Callable[[bool], None]) -> None:
        self.func, self._tell = func, tell

    def __call__(self, number: int, frame: FrameType | None) -> None:
        if is_stop := number in _STOPS:
            self._tell(False)
        try:
            self.func(number, frame)
        except BaseException as error:
            if is_stop:
                self._tell(isinstance(error, KeyboardInterrupt | SystemExit))
            error.__traceback__ = without_runtime_frames(error.__traceback__)
            raise
        if not is_stop:
            heard[number] = heard.get(number, 0) + 1


def install(tell: Callable[[bool], None]) -> None:
    """`tell` hears of each signal, and again with True if the handler raises an exception that ends a script."""

    @wrap(_signal, "signal")
    def _(plain: Any, number: Any, handler: Any, /) -> Any:
        is_followed = callable(handler) and number not in _UNCOUNTED
        return _own(plain(number, _Handler(handler, tell) if is_followed else handler))

    @wrap(_signal, "getsignal")
    def _(plain: Any, number: Any, /) -> Any:
        return _own(plain(number))

    for number in _STOPS:
        if callable(handler := _signal.getsignal(number)):
            with suppress(ValueError):  # This is not the main thread.
                _signal.signal(number, handler)


def _own(handler: Any) -> Any:
    return handler.func if type(handler) is _Handler else handler
