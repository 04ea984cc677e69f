"""This machine: which it is, its limit on open files, and whether a process on it has certainly ended."""

from __future__ import annotations

import os
import resource
import socket
from contextlib import suppress
from functools import cache
from pathlib import Path
from typing import NamedTuple

from lookahead.core.wire import record
from lookahead.process import proc


def _read(path: str) -> str:
    try:
        return Path(path).read_text().strip()
    except OSError:
        return ""


def _namespace(kind: str) -> str:
    try:
        return os.readlink(f"/proc/self/ns/{kind}")
    except OSError:
        return ""


@cache
def _boot() -> str:
    # Machines cloned from one memory image share a boot id, so the host's name is part of it.
    return f"{socket.gethostname()}/{_read('/proc/sys/kernel/random/boot_id')}"


def identity() -> str:
    """Equal in processes that mean the same thing by `localhost`."""
    return f"{_boot()}/{_namespace('net')}"


def folder_name(folder: str) -> str:
    """A random name that stays with a folder. It is empty if it cannot be written."""
    path = Path(folder, "name")
    with suppress(OSError):
        if not _read(str(path)):
            path.write_text(os.urandom(8).hex())
    return _read(str(path))


def allow_most_files() -> None:
    """Raise this process's limit on open files as far as it may."""
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    with suppress(ValueError, OSError):  # macOS states no ceiling, and yet has one.
        resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))


def _table() -> str:
    return f"{_boot()}/{_namespace('pid')}/{os.getuid()}"


def _start_time(pid: int) -> str:
    """Empty if there is no such process, or only its remains."""
    fields = proc.status(pid)
    return fields[19].decode() if fields and fields[0] != b"Z" else ""


@record
class Process(NamedTuple):
    table: str  # The table of processes that it is in, as one user sees it.
    pid: int
    started: str

    @classmethod
    def current(cls) -> Process:
        return cls(_table(), os.getpid(), _start_time(os.getpid()))

    def stopped_after(self) -> float | None:
        """Return the CPU seconds that it has used, if it is on this machine and a signal has stopped it."""
        is_here = self.table.rpartition("/")[0] == _table().rpartition("/")[0]  # It may be another user's.
        if not is_here or proc.status(self.pid)[:1] != [b"T"]:
            return None
        return proc.cpu_seconds(self.pid)[0]

    def seen_dead_by(self, witness: Process) -> bool:
        """True only if certain. `witness` is the current process."""
        return bool(self.started) and self.table == witness.table and _start_time(self.pid) != self.started
