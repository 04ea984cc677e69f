"""Tells when a stopping signal has reached a handler, since all that the script does next may be its clean-up.

That is one which asks a process to end, or any whose handler ends the script. Other signals are counted, so that replay
can give them again.

An exception from a handler must not come between a change and its note. So a signal that finds the runtime at work on a
file is handled as that work ends, as if it had come a moment later. So is one that finds it in a finalizer.
"""

from __future__ import annotations

import _signal
import posix
import stat
import sys
from contextlib import suppress

from lookahead.core.marks import hide_runtime_frames
from lookahead.process import finalizers, origin, proc
from lookahead.script.files import raw
from lookahead.script.files.arrivals import Arrivals
from lookahead.script.patches import wrap

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from types import FrameType
    from typing import Any

_STOPS = _signal.SIGINT, _signal.SIGTERM, _signal.SIGHUP, _signal.SIGQUIT
_WAITS = "wait", "waitid", "waitpid", "wait3", "wait4"
_ASKED_BY_WAITS = "timed out", "first to end", "has left its input"
# An exception as one of these returns may be lost, or leave a block half entered.
_UNSAFE_ENDS = "_close_raw", "__enter__", "__exit__"
_UNCOUNTED = _signal.SIGCHLD, _signal.SIGURG, _signal.SIGWINCH, _signal.SIGPROF, _signal.SIGVTALRM
heard: dict[int, int] = {}
"""By signal: how often a handler of the script's has taken it and returned."""
_raised: set[tuple[int, type]] = set()  # By a stop's handler. The exception itself would keep frames alive.


def is_stop(error: object) -> bool:
    """Whether this exception is one that ends a script, or has come from the handler of a signal that stops it."""
    return isinstance(error, KeyboardInterrupt | SystemExit) or (id(error), type(error)) in _raised


class _Handler:
    """The script is never shown one of these. `func` is its own handler."""

    def __init__(self, func: Any, tell: Callable[[bool, bool], None], arrivals: Arrivals) -> None:
        self.func, self._tell, self._arrivals = func, tell, arrivals

    def __call__(self, number: int, frame: FrameType | None) -> object:
        if asks_to_end := number in _STOPS:
            if sys.getprofile() is None and _is_busy(frame):
                sys.setprofile(lambda *event: self._watch(number, *event[:2]))
                return None
            if getattr(sys.getprofile(), "__module__", "") == __name__:  # A second signal does not wait.
                sys.setprofile(None)
        # A script that reads signals from its own descriptor would hear this one twice.
        may_repeat = self._arrivals.is_set or self.func is _signal.default_int_handler
        if may_repeat and (repeaters := finalizers.put_off(number)) is not None:
            return repeaters
        if asks_to_end:
            self._tell(False, _would_kill_children(number))
        try:
            self.func(number, frame)
        except BaseException as error:
            if asks_to_end or is_stop(error):
                _raised.add((id(error), type(error)))
                self._tell(True, False)
            hide_runtime_frames(error)
            raise
        if not asks_to_end:
            heard[number] = heard.get(number, 0) + 1
        return None

    def _watch(self, number: int, frame: FrameType, event: str) -> None:
        is_leaving = event == "return" and frame.f_code.co_name not in _UNSAFE_ENDS
        if not _is_busy(place := frame.f_back if is_leaving else frame):
            self(number, place)


def _would_kill_children(number: int) -> bool:
    """Tell whether none of the script's commands can end early with code 0, had it got this signal too."""
    children = [child for thread in proc.threads(posix.getpid()) for child in proc.children(thread)]
    return bool(children) and all(proc.dies_of(child, number) for child in children)


def _is_busy(frame: FrameType | None) -> bool:
    """Whether this frame works on a file for the runtime, and will not wait for another process."""
    is_busy = False
    while frame and not origin.is_users(frame.f_code.co_filename):
        module, function = str(frame.f_globals.get("__name__")), frame.f_code.co_name
        if module.startswith("lookahead.script.files.") and module != __name__ and not _awaits_child(frame):
            found = raw.status(frame.f_locals["path"]) if function == "open_descriptor" else None
            if function == "_lock" or (found and stat.S_IFMT(found.st_mode) not in (stat.S_IFREG, stat.S_IFDIR)):
                return False
            is_busy = True
        is_busy |= module == "lookahead.script.journal"  # It would lose the entries that it has in hand.
        is_busy |= module == "lookahead.script.replay.quiet" and function in _UNSAFE_ENDS
        frame = frame.f_back
    return is_busy


def _awaits_child(frame: FrameType) -> bool:
    """The stand-ins for `os.wait` and the like pass through this package, and so does `Popen.wait` with a timeout.

    So does a read from a pipe. One from a file has further frames in this package.
    """
    if frame.f_globals.get("__name__") == "lookahead.script.files.uses":
        return frame.f_code.co_name in ("_by_descriptor", "call")
    if frame.f_code.co_name == "call":
        return getattr(frame.f_locals.get("plain"), "__name__", "") in _WAITS
    return frame.f_code.co_name == "ask" and frame.f_locals.get("name") in _ASKED_BY_WAITS


def install(hear: Callable[[bool, bool], None]) -> Callable[[], bool]:
    """`hear` is told of each signal, and again if the handler raises an exception: see `Stop.hear`.

    Returns a function that tells, once, whether a signal has come of which it has yet to be told.
    """
    arrivals = Arrivals()

    def tell(has_raised: bool, kills_commands: bool) -> None:
        hear(has_raised, kills_commands)
        arrivals.take()

    @wrap(_signal, "signal")
    def _(plain: Any, number: Any, handler: Any, /) -> Any:
        is_followed = callable(handler) and number not in _UNCOUNTED
        return _own(plain(number, _Handler(handler, tell, arrivals) if is_followed else handler))

    @wrap(_signal, "getsignal")
    def _(plain: Any, number: Any, /) -> Any:
        return _own(plain(number))

    for number in _STOPS:
        if callable(handler := _signal.getsignal(number)):
            with suppress(ValueError):  # This is not the main thread.
                _signal.signal(number, handler)
    return lambda: arrivals.includes(_STOPS)


def _own(handler: Any) -> Any:
    return handler.func if type(handler) is _Handler else handler
