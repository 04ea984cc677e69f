"""Tells when SIGINT or SIGTERM has reached a handler, since all that the script does next may be its clean-up."""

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


class _Handler:
    """The script is never shown one of these. `func` is its own handler."""

    def __init__(self, func: Any, tell: Callable[[bool], None]) -> None:
        self.func, self._tell = func, tell

    def __call__(self, number: int, frame: FrameType | None) -> None:
        self._tell(False)
        try:
            self.func(number, frame)
        except BaseException as error:
            self._tell(isinstance(error, KeyboardInterrupt | SystemExit))
            error.__traceback__ = without_runtime_frames(error.__traceback__)
            raise


def install(tell: Callable[[bool], None]) -> None:
    """`tell` hears of each signal, and again with True if the handler raises an exception that ends a script."""

    @wrap(_signal, "signal")
    def _(plain: Any, number: Any, handler: Any, /) -> Any:
        return _own(plain(number, _Handler(handler, tell) if number in _STOPS and callable(handler) else handler))

    @wrap(_signal, "getsignal")
    def _(plain: Any, number: Any, /) -> Any:
        return _own(plain(number))

    for number in _STOPS:
        if callable(handler := _signal.getsignal(number)):
            with suppress(ValueError):  # This is not the main thread.
                _signal.signal(number, handler)


def _own(handler: Any) -> Any:
    return handler.func if type(handler) is _Handler else handler
