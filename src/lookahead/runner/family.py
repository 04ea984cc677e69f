"""A script and the processes that it starts, as its parent sees them: measured against limits, and ended."""

from __future__ import annotations

import ctypes
import fcntl
import os
import signal
import time
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress

from lookahead.process import proc

_PR_SET_PDEATHSIG, _PR_SET_CHILD_SUBREAPER = 1, 36
_MEMORY_CHECK_SECONDS = 0.1
_FAMILY_CHECK_SECONDS = 1.0  # Finding children means reading all of /proc.
_LONGEST_PAUSE = 3600.0
_prctl = ctypes.CDLL(None).prctl


def fork() -> int:
    """As `os.fork`. This process adopts whatever the child orphans, and the child does not outlive it."""
    _prctl(_PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    parent = os.getpid()
    if script := os.fork():
        return script
    die_with(parent)
    return 0


def die_with(parent: int) -> None:
    """Have this process killed when its parent ends, or at once if that has happened."""
    _prctl(_PR_SET_PDEATHSIG, signal.SIGKILL, 0, 0, 0)
    if os.getppid() != parent:
        os._exit(1)


def found_group(lifeline: tuple[int, int]) -> None:
    """In a script: enter a new process group, which the kernel kills when the keeper dies, even of SIGKILL.

    A child that ends at once gives the group its id. With the script's own, `os.setsid` would fail.
    `lifeline` is a pipe that the keeper holds. Its ends close one by one, and the first sends the other's signal.
    """
    with suppress(OSError):
        if (founder := os.fork()) == 0:
            os._exit(0)
        os.setpgid(founder, founder)
        os.setpgid(0, founder)
        while not os.waitpid(founder, os.WNOHANG)[0]:  # The keeper would take a wait for the end of the script's start.
            os.sched_yield()
    if os.getpgrp() == os.getppid():  # There was no room for another process.
        os.setpgid(0, 0)
    for end in lifeline:
        fcntl.fcntl(end, fcntl.F_SETOWN, -os.getpgrp())
        fcntl.fcntl(end, fcntl.F_SETSIG, signal.SIGKILL)
        fcntl.fcntl(end, fcntl.F_SETFL, os.O_ASYNC)
        os.close(end)


class Family:
    def __init__(
        self, script: int, time_limit: float | None, memory_limit: int | None, excused: Callable[[], float] = float
    ) -> None:
        """`excused` gives the seconds so far that do not count against the time limit."""
        self._script, self._memory_limit, self._excused = script, memory_limit, excused
        self._deadline = self._first_deadline = time.monotonic() + (time_limit or float("inf"))
        self._members, self._listed = [script], time.monotonic()

    def pause(self) -> float:
        """How long it is until `passed` has to be asked again."""
        longest = _MEMORY_CHECK_SECONDS if self._memory_limit else _LONGEST_PAUSE
        return max(0.01, min(longest, self._deadline - time.monotonic()))

    def code(self) -> int | None:
        """Wait for the children that have ended. If the script is one, its exit code, negative for a signal."""
        while (ended := os.waitpid(-1, os.WNOHANG))[0]:
            if ended[0] == self._script:
                return os.waitstatus_to_exitcode(ended[1])
        return None

    def passed(self) -> str | None:
        """The limit that has been passed: time or memory."""
        if time.monotonic() >= self._deadline:
            self._deadline = self._first_deadline + self._excused()
            if time.monotonic() >= self._deadline:
                return "time"
        if self._memory_limit:
            if time.monotonic() - self._listed > _FAMILY_CHECK_SECONDS:
                self._members, self._listed = [self._script, *descendants(self._script)], time.monotonic()
            if sum(map(proc.resident_bytes, self._members)) > self._memory_limit:
                return "memory"
        return None


def reap() -> bool:
    """Wait for the children that have ended, and say whether any are left."""
    try:
        while os.waitpid(-1, os.WNOHANG)[0]:
            pass
    except ChildProcessError:
        return False
    return True


def kill_descendants() -> None:
    """A generation at a time, since each one's orphans come to this process.

    Asking the kernel about each pid is far quicker than reading its parent from /proc, which matters when
    thousands of keepers do it at once.
    """
    while reap():
        for pid in proc.pids():
            try:
                os.waitid(os.P_PID, pid, os.WEXITED | os.WNOHANG | os.WNOWAIT)  # Raises unless it is a child.
                os.kill(pid, signal.SIGKILL)
            except (ChildProcessError, PermissionError):
                pass
        with suppress(ChildProcessError):
            os.wait()


def descendants(ancestor: int) -> list[int]:
    children = defaultdict(list)
    for pid in proc.pids():
        if fields := proc.status(pid):
            children[int(fields[1])].append(pid)
    found = children.pop(ancestor, [])
    for pid in found:
        found += children.pop(pid, [])
    return found
