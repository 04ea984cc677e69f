"""A script whose calls are all made by other threads or by an event loop never waits in the runtime on its main thread.

So the thread that does wait summons the main thread, by a signal, to fork the snapshot. It does that only while the
main thread is itself waiting, for a thread or in an event loop, and while no other call is under way, unless a
library is making them side by side.
"""

from __future__ import annotations

import _signal
import sys
from collections import deque

from lookahead.process.origin import is_users, main_frame
from lookahead.process.threads import CROWD

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from types import FrameType

    from lookahead.script.link import Link
    from lookahead.script.replay.steps import Steps

_SUMMONS = _signal.SIGURG  # It does nothing by default, so one that comes late or is not handled is harmless.
_WAITS = frozenset({
    ("threading", "wait"), ("threading", "join"), ("threading", "_wait_for_tstate_lock"), ("selectors", "select"),
    ("asyncio.runners", "run"),
})  # fmt: skip


class Summons:
    def __init__(self, steps: Steps, link: Link, serve_snapshot: Callable[[str | None, tuple[str, ...]], None]) -> None:
        self._steps, self._link, self._serve_snapshot = steps, link, serve_snapshot
        self._key: str | None = None
        self._group: deque[str] = deque(maxlen=CROWD)  # The latest calls, if they have overlapped.
        self.has_heard = False  # Some call has had a part of its answer since the last was counted.
        self._follows_replay = False

    def install(self) -> None:
        if _signal.getsignal(_SUMMONS) == _signal.SIG_DFL:
            _signal.signal(_SUMMONS, self)

    def note(self, key: str) -> None:
        """A call has been counted. It takes a moment to get under way, so one just before it may not be yet."""
        if self._group and not self._link.in_flight and self.has_heard:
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
        if not self._is_small_group(key):
            return
        with main_frame() as frame:
            may_fork = self._may_fork(key, frame)
        if may_fork and _signal.getsignal(_SUMMONS) is self:
            self._key = key
            _signal.pthread_kill(self._steps.main_thread, _SUMMONS)

    def __call__(self, number: int, frame: FrameType | None) -> None:
        key, self._key = self._key, None
        if self._may_fork(key, frame):
            self._serve_snapshot(key, tuple(self._group) or (str(key),))

    def _may_fork(self, key: str | None, frame: FrameType | None) -> bool:
        """A group that the script has started itself runs as written, since its size may be a limit."""
        return self._is_small_group(key) and _is_waiting(frame) and (self._is_alone(key) or is_in_package(frame))

    def _is_small_group(self, key: str | None) -> bool:
        if self._steps.detached or self._follows_replay or key not in self._link.in_flight:
            return False
        return self._is_alone(key) or (key in self._group and len(self._group) < CROWD)

    def _is_alone(self, key: str | None) -> bool:
        return len(self._link.in_flight) == 1 and (len(self._group) == 1 or key not in self._group)


def is_in_package(frame: FrameType | None) -> bool:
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
