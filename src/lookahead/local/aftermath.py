"""Tidies up after a local script's process, at the moment when it ends.

Should the sidecar die with it, a resume can still tell about when that was, by a file that is touched every second.
"""

from __future__ import annotations

import os
import select
import time
from _thread import allocate_lock, start_new_thread
from contextlib import suppress

from lookahead.process import proc

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable

_PAUSE, _BEAT = 0.02, 1.0


def watch(pid: int, folder: str) -> Callable[[], object]:
    """Returns a function that waits until it is done. `folder` is the run's, among the state."""
    done = allocate_lock()
    done.acquire()

    def attend() -> None:
        try:
            alive = os.path.join(folder, "alive-{}-{}".format(*proc.identity(pid)))
            _await_end(pid, lambda: _touch(alive))
            tidy(folder)
            with suppress(OSError):
                os.unlink(alive)
        finally:
            done.release()

    start_new_thread(attend, ())
    return done.acquire


def tidy(folder: str) -> None:
    """Note the time, and how long the files are that the script has appended to. Later changes are not the run's."""
    with suppress(OSError), open(os.path.join(folder, "appended-to"), "rb") as names:
        rows = []
        for name in names.read().split(b"\0")[:-1]:
            with suppress(OSError):
                rows.append(b"%d %d %b\0" % ((found := os.stat(name)).st_ino, found.st_size, name))
        with open(os.path.join(folder, "lengths"), "wb") as lengths:
            lengths.write(b"".join(rows))
    with suppress(OSError):
        os.utime(os.path.join(folder, "ended"))


def _touch(path: str) -> None:
    with suppress(OSError):
        os.close(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600))


def _await_end(pid: int, beat: Callable[[], None]) -> None:
    with suppress(ProcessLookupError):
        try:
            process = os.pidfd_open(pid)
            while not select.select([process], [], [], _BEAT)[0]:
                beat()
        except (AttributeError, OSError):  # There is no such call here.
            while not _is_zombie(pid):
                os.kill(pid, 0)
                beat()
                time.sleep(_PAUSE)


def _is_zombie(pid: int) -> bool:
    """It has ended, but takes signals until its parent waits for it, which may be only after the next attempt."""
    return proc.status(pid)[:1] == [b"Z"]
