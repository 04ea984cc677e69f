"""A script whose calls are all made by other threads or by an event loop never waits in the runtime on its main thread.

So the thread that does wait summons the main thread, by a signal, to fork the snapshot. It does that only while the
main thread is itself waiting, for a thread or in an event loop, and while no other call is under way, unless a
library is making them side by side. A script that makes its own calls in groups is forked as it hands work to an
idle pool or starts an event loop.
"""

from __future__ import annotations

import _signal
import sys
from _weakref import ref
from collections import deque

from lookahead.process.origin import all_frames, is_users
from lookahead.process.threads import get_ident
from lookahead.script.patches import wrap
from lookahead.transport.imports import when_imported

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from types import FrameType
    from typing import Any

    from lookahead.script.interfaces import Runtime

_SUMMONS = _signal.SIGURG  # It does nothing by default, so one that comes late or is not handled is harmless.
_LARGEST_GROUP = 16
_WAITS = frozenset({
    ("threading", "wait"), ("threading", "join"), ("threading", "_wait_for_tstate_lock"), ("selectors", "select"),
    ("asyncio.runners", "run"),
})  # fmt: skip


class Summons:
    def __init__(self, runtime: Runtime) -> None:
        self._runtime = runtime
        self._key: str | None = None
        self._group: deque[str] = deque(maxlen=_LARGEST_GROUP)  # The latest calls, if they have overlapped.
        self.has_heard = False  # Some call has had a part of its answer since the last was counted.
        self._follows_replay = False

    def install(self) -> None:
        if _signal.getsignal(_SUMMONS) == _signal.SIG_DFL:
            _signal.signal(_SUMMONS, self)

    def note(self, key: str) -> None:
        """A call has been counted. It takes a moment to get under way, so one just before it may not be yet."""
        if self._group and not self._runtime.in_flight and self.has_heard:
            self._group.clear()
            self._follows_replay = False
        self._group.append(key)
        self.has_heard = False

    def note_replay(self) -> None:
        """A summoned shadow redoes the expression in progress, and would send this call again if its key is rotated.

        So none is summoned for it, nor for the first new calls, which may be part of the same expression.
        """
        self._group.clear()
        self._follows_replay = True

    def send(self, key: str | None) -> None:
        """On the thread that waits for the call with this key, while the agent wants a snapshot."""
        main = self._runtime.main_thread
        with all_frames() as frames:
            may_fork = self._may_fork(key, frames.get(main))
        if may_fork and _signal.getsignal(_SUMMONS) is self:
            self._key = key
            _signal.pthread_kill(main, _SUMMONS)

    def __call__(self, number: int, frame: FrameType | None) -> None:
        key, self._key = self._key, None
        if self._may_fork(key, frame):
            self._runtime.serve_snapshot(key, tuple(self._group) or (str(key),))

    def _may_fork(self, key: str | None, frame: FrameType | None) -> bool:
        """A group that the script has started itself runs as written, since its size may be a limit."""
        runtime = self._runtime
        if runtime.detached or self._follows_replay or key not in runtime.in_flight or not _is_waiting(frame):
            return False
        is_alone = len(runtime.in_flight) == 1 and (len(self._group) == 1 or key not in self._group)
        return is_alone or (key in self._group and len(self._group) < _LARGEST_GROUP and _is_in_package(frame))


def _is_in_package(frame: FrameType | None) -> bool:
    """Whether an installed package lies between the script's own code and this wait."""
    while frame and not is_users(frame.f_code.co_filename):
        if "-packages/" in frame.f_code.co_filename and "/lookahead/" not in frame.f_code.co_filename:
            return True
        frame = frame.f_back
    return False


def _is_waiting(frame: FrameType | None) -> bool:
    """A pool that waits for its new thread to start holds a lock that every fork takes, so that does not count."""
    if (pools := sys.modules.get("concurrent.futures.thread")) and pools._global_shutdown_lock.locked():
        return False
    return frame is not None and (frame.f_globals.get("__name__"), frame.f_code.co_name) in _WAITS


def install(runtime: Runtime) -> None:
    def offer() -> None:
        if runtime.steps.expects_steps():
            return  # A shadow would take the calls that threads have yet to replay for new occurrences.
        # A shadow redoes a library's call in progress, and one that has begun may send something else the second time.
        if _is_free(runtime) and not (runtime.shadowed and _is_in_package(sys._getframe())):
            runtime.link.poll()
            runtime.serve_snapshot(None)

    latest: list[Callable[[], Any]] = [lambda: None]  # The last job that was handed to a pool.

    def submit(method: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
        runtime.waits.hands_over()
        if (job := latest[0]()) is None or job.done():
            offer()
            runtime.waits.restart()  # The fork was no wait of the script's.
        latest[0] = ref(job := method(*args, **kwargs))
        return job

    def start(method: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
        offer()
        return method(*args, **kwargs)

    if not runtime.settings.sequential:
        runtime.summons.install()
    when_imported("concurrent.futures.thread", lambda module: wrap(module.ThreadPoolExecutor, "submit")(submit))
    when_imported("asyncio.runners", lambda module: wrap(module.Runner, "__init__")(start))


def _is_free(runtime: Runtime) -> bool:
    """Whether this is the main thread, outside any tool and any event loop."""
    if runtime.detached or get_ident() != runtime.main_thread or runtime.scope.get() is not runtime.root:
        return False
    return not ((events := sys.modules.get("asyncio.events")) and events._get_running_loop())
