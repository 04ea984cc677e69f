"""Tells whether a process that the script has started, or any of its descendants, has done anything."""

from __future__ import annotations

import posix
from collections.abc import Callable
from time import monotonic

from lookahead.process import proc
from lookahead.process.threads import pause

MOST_WATCHED, _MOST_THREADS = 8, 128
"""Each thread takes three reads of /proc at each of the script's steps."""
_SETTLES_IN, _LOOK = 0.03, 0.001
State = object
"""It differs once a process has done anything. None stands for one that is at work, or of which nothing is known."""
watched: list[Helper] = []


class Helper:
    """A process beside the script. It counts as `is_busy` until it has rested for longer than it ever has before."""

    def __init__(self, pids: set[int], awaits_input: bool, account: Callable[[], State] | None = None) -> None:
        """One that `awaits_input` from the script is at first trusted to stay asleep.

        An `account` of what it has been asked to do takes the place of the kernel's.
        """
        self.pids, self._account = pids, account
        self._is_busy, self.has_ended = not account, False
        self._state: State = account() if account else None
        self._patience, self._rests, self._is_new = int(not (awaits_input or account)), 0, True

    def is_busy(self) -> bool:
        return self._is_busy

    def has_woken(self) -> bool:
        """Look at it. Return whether it has done anything since an earlier look found that it was not busy."""
        deadline = monotonic() + _SETTLES_IN * (self._is_new and not self._patience)
        while (state := self._account() if self._account else _state_of(self.pids)) is None and monotonic() < deadline:
            pause(_LOOK)
        has_run, self._state, self._is_new = state is None or state != self._state, state, False
        has_woken = has_run and not self._is_busy
        if has_woken and not self._account:
            self._patience = 2 * self._patience or 1
        self._rests = 0 if has_run else self._rests + 1
        self.has_ended = not any(map(_is_unreaped, self.pids))
        self._is_busy = not self.has_ended and (state is None or self._rests < self._patience)
        return has_woken


def has_children() -> bool:
    return _is_unreaped(0)


def has_other_children() -> bool:
    """Tell whether this process has a child that is not `watched`."""
    if not watched:
        return has_children()
    children = {child for thread in proc.threads(posix.getpid()) for child in proc.children(thread)}
    return bool(children.difference(*(helper.pids for helper in watched)))


def can_watch() -> bool:
    return len(watched) < MOST_WATCHED and posix.access("/proc/thread-self/children", posix.R_OK)


def _is_unreaped(pid: int) -> bool:
    """With 0, this asks of any child."""
    try:
        posix.waitid(posix.P_PID if pid else posix.P_ALL, pid, posix.WEXITED | posix.WNOHANG | posix.WNOWAIT)
    except (ChildProcessError, AttributeError):
        return False
    return True


def _state_of(pids: set[int]) -> State:
    """Return for how long each thread of these processes and their descendants has run, if all of them sleep."""
    seconds, pending = {}, list(pids)
    while pending:
        for thread in proc.threads(pending.pop()):
            is_asleep, seconds[thread] = proc.status(thread)[:1] in ([b"S"], [b"Z"]), proc.cpu_seconds(thread)[0]
            if not (is_asleep and seconds[thread]) or len(seconds) > _MOST_THREADS:
                return None
            pending += proc.children(thread)
    return seconds
