"""The sidecar of a run that starts in a crowd: a waiting shell, which becomes the sidecar if that is ever worth it.

Forking the script instead would cost it a fault on every page.
"""

from __future__ import annotations

import fcntl
import gc
import os
import sys
from contextlib import suppress
from time import monotonic

from lookahead.core import unrecorded, vault, wire
from lookahead.core.messages import Exit
from lookahead.core.settings import absolute
from lookahead.local.crowd import BACKLOG, PAUSE, Crowd, is_urgent
from lookahead.process import bytecode, descriptors

_SHELL = "/bin/sh"
# If the script ends first, all that is left of `aftermath.tidy` is to note the time.
_WAIT = '{ read -r line <&3 && exec "$@"; [ -e "$0/ended" ] && : >"$0/ended"; } &'
_START = "import sys; sys.path[:] = sys.argv[3:]; from lookahead.local.dormant import serve; serve(*sys.argv[1:3])"
_LINK, _LOCK = 3, 4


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
        child = os.posix_spawn(_SHELL, command, os.environ, file_actions=actions, setpgroup=0)
    finally:
        for one in high:
            os.close(one)
    with suppress(ChildProcessError):  # SIGCHLD is being ignored.
        os.waitpid(child, 0)


def serve(folder: str, pid: str) -> None:
    """What the shell runs, once it is woken."""
    bytecode.keep_for_this_package()
    from lookahead.local.standby import attend

    with suppress(OSError):
        os.setsid()
    os.closerange(_LOCK + 1, os.sysconf("SC_OPEN_MAX"))
    for fd in _LINK, _LOCK:
        os.set_inheritable(fd, False)
    os.unlink(unrecorded.path_in(folder))
    with open(os.path.join(folder, "launch"), "rb") as file:
        _, script, args, cwd, settings = wire.unpack(vault.current().open(file.read()))
    gc.disable()
    attend(_LINK, int(pid), settings, absolute(script, cwd), args, None, None)
    os._exit(0)


class Dormant:
    """Keeps the script's messages, and says when to wake the sidecar."""

    def __init__(self, file: int, crowd: Crowd | None) -> None:
        """`file` is from `unrecorded.begin`. With no `crowd` to take turns in, only a need wakes the sidecar."""
        self._file, self._crowd, self._vault = descriptors.keep(file), crowd, vault.current()
        self._kept = bytearray(b"\n")  # The line that the shell waits for.
        self._heard = self._asked = monotonic()
        self._is_due = self._has_ended = False

    def keep(self, message: object, data: bytes) -> None:
        self._kept += data
        self._heard = monotonic()
        self._is_due |= is_urgent(message) or len(self._kept) > BACKLOG
        self._has_ended |= type(message) is Exit

    def wake(self, is_waiting: bool) -> bytearray | None:
        """What to send, if it is time. `is_waiting` says that the script has a moment to look around."""
        if self._has_ended or not (self._is_due or (is_waiting and self._has_turn())):
            return None
        descriptors.release(self._file)
        return self._kept

    def end(self) -> None:
        vault.append(self._file, self._vault, bytes(self._kept[1:]))

    def _has_turn(self) -> bool:
        if not self._crowd or (now := monotonic()) < self._asked + PAUSE:
            return False
        self._asked = now
        return self._crowd.take_turn(now - self._heard)
