"""The sidecar of a run that starts in a crowd: a waiting shell, which becomes the sidecar if that is ever worth it.

Forking the script costs it a fault on every page, and starting the sidecar takes more CPU than many scripts do in all.
"""

from __future__ import annotations

import fcntl
import gc
import os
import sys
from contextlib import suppress
from time import monotonic, time

from lookahead.core import bytecode, unrecorded, wire
from lookahead.core.messages import Exit
from lookahead.local.standby import BACKLOG, attend, is_urgent

_SHELL = "/bin/sh"
# If the script ends first, all that is left of `aftermath.tidy` is to note the time.
_WAIT = '{ read -r line <&3 && exec "$@"; umask 077; [ -e "$0/undo" ] && : >>"$0/ended"; } &'
_START = "import sys; sys.path[:] = sys.argv[3:]; from lookahead.local.dormant import serve; serve(*sys.argv[1:3])"
_LINK, _LOCK = 3, 4

_CROWDED = 1.5  # Seconds spent waiting for a core, for each second on one.
_PAUSE = 0.1
_LONG_CALL = 0.2  # With calls like this there may be much to gain, so the run does not wait for its turn.
_TURN = 2.0  # Core-seconds between two sidecars, each of which takes about a quarter of one to start.
_AFFORDABLE = 10.0  # Seconds of the script's own CPU, beside which that is little.


def _cpu_seconds() -> tuple[float, float]:
    """For how long this process has run, and has waited for a core."""
    try:
        with open("/proc/self/schedstat", "rb") as file:
            ran, waited, _ = map(int, file.read().split())
    except (OSError, ValueError):
        return 0.0, 0.0
    return ran / 1e9, waited / 1e9


def is_in_crowd(folder: str, turns: str) -> bool:
    """Whether this run is short of CPU, and so was another that arrived meanwhile. `folder` is the run's."""
    ran, waited = _cpu_seconds()
    if waited <= _CROWDED * ran or os.path.exists(unrecorded.path_in(folder)):
        return False
    try:
        fd = os.open(turns, os.O_WRONLY | os.O_CREAT, 0o600)
    except OSError:
        return False
    try:
        earlier = os.fstat(fd)
        os.pwrite(fd, b"\n", 0)
        if earlier.st_size and 0 <= time() - earlier.st_mtime < ran + waited:
            return True
        mine = os.fstat(fd).st_mtime_ns
        __import__("lookahead.script.boot")  # Which it has to do anyway, and in which the others arrive.
        return os.fstat(fd).st_mtime_ns != mine
    except OSError:
        return False
    finally:
        os.close(fd)


def spawn(fd: int, lock: int, folder: str, log: str) -> None:
    """`fd` is the sidecar's end of the script's socket."""
    high = [fcntl.fcntl(one, fcntl.F_DUPFD_CLOEXEC, 10) for one in (fd, lock)]
    actions: list[tuple[int | str, ...]] = [
        (os.POSIX_SPAWN_OPEN, 0, os.devnull, os.O_RDWR, 0),
        (os.POSIX_SPAWN_DUP2, 0, 1),
        (os.POSIX_SPAWN_OPEN, 2, log, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600),
        (os.POSIX_SPAWN_DUP2, high[0], _LINK),
        (os.POSIX_SPAWN_DUP2, high[1], _LOCK),
    ]
    command = [_SHELL, "-c", _WAIT, folder, sys.executable, "-P", "-c", _START, folder, str(os.getpid()), *sys.path]
    try:
        child = os.posix_spawn(_SHELL, command, os.environ, file_actions=actions, setsid=True)
    finally:
        for one in high:
            os.close(one)
    with suppress(ChildProcessError):  # SIGCHLD is being ignored.
        os.waitpid(child, 0)


def serve(folder: str, pid: str) -> None:
    """What the shell runs, once it is woken."""
    bytecode.keep_for_this_package()
    os.closerange(_LOCK + 1, os.sysconf("SC_OPEN_MAX"))
    for fd in _LINK, _LOCK:
        os.set_inheritable(fd, False)
    os.unlink(unrecorded.path_in(folder))
    with open(os.path.join(folder, "launch"), "rb") as file:
        _, script, args, _, settings = wire.unpack(file.read())
    gc.disable()
    attend(_LINK, int(pid), settings, script, args, None, is_due=True)
    os._exit(0)


class Dormant:
    """Keeps the script's messages, and says when to wake the sidecar."""

    def __init__(self, file: int, turns: str, may_gain: bool) -> None:
        """`file` is from `unrecorded.begin`."""
        self._file, self._turns, self._may_gain = file, turns, may_gain
        self._kept = bytearray(b"\n")  # The line that the shell waits for.
        self._cores = os.sched_getaffinity(0)
        self._born = self._heard = self._looked = monotonic()
        self._idle: float | None = None
        self._is_due = self._has_ended = False

    def keep(self, message: object, data: bytes) -> None:
        self._kept += data
        self._heard = monotonic()
        self._is_due |= is_urgent(message) or len(self._kept) > BACKLOG
        self._has_ended |= type(message) is Exit

    def wake(self, is_waiting: bool) -> bytearray | None:
        """What to send, if it is time. `is_waiting` says that the script has a moment to look around."""
        if self._has_ended or not (self._is_due or (is_waiting and self._may_gain and self._is_affordable())):
            return None
        with suppress(OSError):
            os.close(self._file)
            os.utime(self._turns)
        return self._kept

    def end(self) -> None:
        unrecorded.add(self._file, self._kept[1:])

    def _is_affordable(self) -> bool:
        now = monotonic()
        if now < self._looked + _PAUSE:
            return False
        try:
            if now < self._heard + _LONG_CALL and 0 <= time() - os.stat(self._turns).st_mtime < _TURN / len(
                self._cores
            ):
                return False
            idle, since = self._idle, self._looked
            self._idle, self._looked = self._idle_seconds(), now
        except (OSError, ValueError):
            return True
        if idle is not None and self._idle - idle > (now - since) / 2:
            return True
        ran, waited = _cpu_seconds()
        return ran > _AFFORDABLE or 8 * waited < now - self._born  # Then it is not the CPU that holds this script up.

    def _idle_seconds(self) -> float:
        with open("/proc/stat", "rb") as file:
            lines = [line.split() for line in file.read(1 << 16).partition(b"\nintr")[0].splitlines()[1:]]
        ticks = sum(int(line[4]) + int(line[5]) for line in lines if int(line[0][3:]) in self._cores)
        return ticks / os.sysconf("SC_CLK_TCK")
