"""The parent of one script. It enforces the limits, and sees to it that nothing outlives the attempt.

A script cannot have a process group of its own, because stopping the runner's group must stop it too. So the
keeper adopts whatever the script orphans, and kills its descendants when the script ends or the runner goes away.
"""

from __future__ import annotations

import ctypes
import os
import select
import signal
import time
from collections import defaultdict
from contextlib import suppress

from lookahead.core import wire
from lookahead.runner.launch import Finished

GROUP_SIGNALS = (signal.SIGTERM, signal.SIGINT, signal.SIGHUP)
_SIGNALS = (*GROUP_SIGNALS, signal.SIGCHLD)
_PR_SET_PDEATHSIG, _PR_SET_CHILD_SUBREAPER = 1, 36
_MEMORY_CHECK_SECONDS = 0.1
_NICENESS = 5  # Scripts give way to the nodes, on which every script's calls depend.
_START_CHECK_SECONDS = 0.02
_LONGEST_START_SECONDS = 1.0  # Of CPU.
_FAMILY_CHECK_SECONDS = 1.0  # Finding children means reading all of /proc.
_LINGER_SECONDS = 0.1  # Shadows end by themselves in this time, which saves looking for them.
_prctl = ctypes.CDLL(None).prctl


def fork(
    runner: int, place: int, script_fds: tuple[int, ...], time_limit: float | None, memory_limit: int | None
) -> None:
    """Returns in the script's process only. This process becomes its keeper."""
    _prctl(_PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    signal.pthread_sigmask(signal.SIG_BLOCK, _SIGNALS)
    for number in _SIGNALS:
        signal.signal(number, signal.default_int_handler if number == signal.SIGINT else signal.SIG_DFL)
    keeper = os.getpid()
    script = os.fork()
    if script == 0:
        _prctl(_PR_SET_PDEATHSIG, signal.SIGKILL, 0, 0, 0)
        if os.getppid() != keeper:
            os._exit(1)
        os.close(runner)
        os.close(place)
        os.nice(_NICENESS)
        signal.pthread_sigmask(signal.SIG_UNBLOCK, _SIGNALS)
        return
    try:
        for fd in script_fds:
            os.close(fd)
        finished = _watch(script, runner, place, time_limit, memory_limit)
        if finished.cause != "exit":
            os.kill(script, signal.SIGKILL)
            _kill_descendants()
        with suppress(OSError):
            os.write(runner, wire.pack(finished))
        if reap():
            time.sleep(_LINGER_SECONDS)
    finally:
        _kill_descendants()
        os._exit(0)


def _watch(script: int, runner: int, place: int, time_limit: float | None, memory_limit: int | None) -> Finished:
    """Unless the cause is "exit", the script has not been waited for, and its pid is still its own."""
    signals, wake = os.pipe2(os.O_NONBLOCK)
    signal.set_wakeup_fd(wake, warn_on_full_buffer=False)
    for number in _SIGNALS:
        signal.signal(number, lambda *_: None)
    signal.pthread_sigmask(signal.SIG_UNBLOCK, _SIGNALS)
    deadline = time.monotonic() + (time_limit or float("inf"))
    family, family_at = [script], time.monotonic()
    starting = True
    while True:
        pause = _START_CHECK_SECONDS if starting else _MEMORY_CHECK_SECONDS if memory_limit else 3600
        ready = select.select([runner, signals], [], [], max(min(pause, deadline - time.monotonic()), 0))[0]
        if starting and (ready or not _is_starting(script)):
            starting = False
            os.close(place)
        if runner in ready or (signals in ready and not set(os.read(signals, 4096)).isdisjoint(GROUP_SIGNALS)):
            return Finished(-signal.SIGKILL, "stopped")
        while (ended := os.waitpid(-1, os.WNOHANG))[0]:
            if ended[0] == script:
                return Finished(os.waitstatus_to_exitcode(ended[1]), "exit")
        if time.monotonic() >= deadline:
            return Finished(-signal.SIGKILL, "time")
        if memory_limit:
            if time.monotonic() - family_at > _FAMILY_CHECK_SECONDS:
                family, family_at = [script, *_descendants(script)], time.monotonic()
            if sum(map(_resident, family)) > memory_limit:
                return Finished(-signal.SIGKILL, "memory")


def _is_starting(script: int) -> bool:
    """Until it first waits for anything, or has computed for so long that this is its work rather than its start."""
    fields = _stat(script)
    if not fields or fields[0] not in b"RD":
        return False
    return int(fields[11]) + int(fields[12]) < _LONGEST_START_SECONDS * os.sysconf("SC_CLK_TCK")


def reap() -> bool:
    """Wait for the children that have ended, and say whether any are left."""
    try:
        while os.waitpid(-1, os.WNOHANG)[0]:
            pass
    except ChildProcessError:
        return False
    return True


def _kill_descendants() -> None:
    """A generation at a time, since each one's orphans come to this process.

    Asking the kernel about each pid is far quicker than reading its parent from /proc, which matters when
    thousands of keepers do it at once.
    """
    while reap():
        for pid in _pids():
            try:
                os.waitid(os.P_PID, pid, os.WEXITED | os.WNOHANG | os.WNOWAIT)  # Raises unless it is a child.
                os.kill(pid, signal.SIGKILL)
            except (ChildProcessError, PermissionError):
                pass
        with suppress(ChildProcessError):
            os.wait()


def _descendants(ancestor: int) -> list[int]:
    children = defaultdict(list)
    for pid in _pids():
        if fields := _stat(pid):
            children[int(fields[1])].append(pid)
    found = children.pop(ancestor, [])
    for pid in found:
        found += children.pop(pid, [])
    return found


def _pids() -> list[int]:
    return [int(name) for name in os.listdir("/proc") if name.isdigit()]


def _stat(pid: int) -> list[bytes]:
    """The fields that follow the process's name."""
    return _proc(pid, "stat").rpartition(b")")[2].split()


def _resident(pid: int) -> int:
    return int(statm.split()[1]) * os.sysconf("SC_PAGE_SIZE") if (statm := _proc(pid, "statm")) else 0


def _proc(pid: int, name: str) -> bytes:
    try:
        with open(f"/proc/{pid}/{name}", "rb", buffering=0) as file:
            return file.read(4096)
    except OSError:
        return b""
