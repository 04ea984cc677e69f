"""Which processes hold a port or a file open, and whether their reads move that file's time of access."""

from __future__ import annotations

import fcntl
import posix
from _io import BufferedReader, FileIO
from contextlib import suppress
from os.path import realpath

from lookahead.process import proc
from lookahead.process.flags import O_NOATIME

_LISTENING = b"0A"


def listeners(port: int) -> list[int]:
    """Return the processes that listen on this TCP port, of those whose descriptors we may look at."""
    sockets = set()
    for kind in "tcp", "tcp6":
        with suppress(OSError), BufferedReader(FileIO(f"/proc/net/{kind}")) as rows:
            next(rows)
            for row in map(bytes.split, rows):
                if row[3] != _LISTENING:  # Listeners come first.
                    break
                if row[1].endswith(b":%04X" % port):
                    sockets.add(f"socket:[{int(row[9])}]")
    return [pid for pid in proc.pids() if _descriptors(pid, sockets)] if sockets else []


def hide_reads(path: str) -> None:
    """Keep this process's open descriptors for a file from moving its time of access, if the process owns the file."""
    for fd in _descriptors("self", {realpath(path)}):
        hide_reads_by(fd)


def hide_reads_by(fd: int) -> None:
    with suppress(OSError):
        fcntl.fcntl(fd, fcntl.F_SETFL, fcntl.fcntl(fd, fcntl.F_GETFL) | O_NOATIME)


def hides_reads(pid: int, path: str) -> bool:
    """Tell whether a process has a descriptor for this real path whose reads leave the time of access alone."""
    for fd in _descriptors(pid, {path}):
        with suppress(OSError), FileIO(f"/proc/{pid}/fdinfo/{fd}") as info:
            if int(info.readall().partition(b"flags:")[2].split()[0], 8) & O_NOATIME:
                return True
    return False


def _descriptors(task: int | str, targets: set[str]) -> list[int]:
    found = []
    with suppress(OSError):
        for fd in posix.listdir(f"/proc/{task}/fd"):
            with suppress(FileNotFoundError):
                if posix.readlink(f"/proc/{task}/fd/{fd}") in targets:
                    found.append(int(fd))
    return found
