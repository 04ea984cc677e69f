"""What Linux's /proc says of a process or a thread. Of one that is gone, or on another system, it says nothing."""

from __future__ import annotations

import _socket
from os import O_RDONLY, close, getuid, listdir, read, readlink, sysconf
from os import open as open_fd  # Bound now, as a script may replace these.
from time import clock_gettime as clock_gettime  # The same goes for this, which a shadow reads.

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

Task = int | str
"""A process id, or another folder of /proc: "self", "thread-self" or "self/task/ID"."""
_ALL_BLOCKED = 0x7FFBFEFF  # The first 31 signals, but for SIGKILL and SIGSTOP.


def pids() -> list[int]:
    return [int(name) for name in listdir("/proc") if name.isdigit()]


def table() -> bytes:
    """Equal in processes that mean the same by a process id, and not in another container or on another machine."""
    try:
        return _read("sys", "kernel/random/boot_id").strip() + readlink(b"/proc/self/ns/pid")
    except OSError:
        return b""


def status(task: Task) -> list[bytes]:
    """The fields of its `stat` file, from the state on."""
    return _read(task, "stat").rpartition(b")")[2].split()


def nested_ids(task: Task) -> list[int]:
    """Return its id as we know it, and then its id in each namespace below ours that it is in."""
    return [*map(int, _field(task, b"NSpid").split())]


def undelivered(pid: int) -> int:
    """The mask of signals that have been sent to a process, and that its main thread will take when it next runs."""
    return int(_field(pid, b"ShdPnd") or b"0", 16) & ~int(_field(pid, b"SigBlk") or b"0", 16)


def _field(task: Task, name: bytes) -> bytes:
    return _read(task, "status").partition(b"\n%s:" % name)[2].partition(b"\n")[0]


def lock_limit(task: Task) -> int:
    """Its limit on file locks, by which a run knows its commands, or 0 if it has none."""
    limit = b"".join(_read(task, "limits").partition(b"Max file locks")[2].split()[:1])
    return int(limit) if limit.isdigit() else 0


def ancestors(pid: int, table: str = "") -> list[int]:
    """Its parent first. `table` leads from our /proc to that of another namespace."""
    found = []
    while (fields := status(f"{table}{pid}")) and (pid := int(fields[1])):
        found.append(pid)
    return found


def own_peer(socket: Any) -> int:
    """The process at the other end of a Unix socket, or 0 if it is another user's."""
    pid, user, _ = memoryview(socket.getsockopt(_socket.SOL_SOCKET, _socket.SO_PEERCRED, 12)).cast("I")
    return (pid or -1) * (user in (0, getuid()))


def address_for(caller: bytes) -> bytes:
    """Return the abstract address at which to listen for a socket that is bound to `caller`.

    Any process can list the addresses in use. It cannot work out from one of these what a caller has to be bound to.
    """
    from _blake2 import blake2b

    return f"\0lookahead-{blake2b(caller, digest_size=12).hexdigest()}".encode()


def cpu_seconds(task: Task) -> tuple[float, float]:
    """For how long it has run, and has waited for a core. Of a process, this counts the main thread alone."""
    ran, waited, *_ = _read(task, "schedstat").split() or (b"0", b"0")
    return int(ran) / 1e9, int(waited) / 1e9


def threads(pid: int) -> list[str]:
    try:
        return [f"{pid}/task/{thread}" for thread in listdir(f"/proc/{pid}/task")]
    except OSError:
        return []


def children(thread: str) -> list[int]:
    return [int(pid) for pid in _read(thread, "children").split()]


def dies_of(pid: int, signal: int) -> bool:
    """Tell whether a process neither blocks, ignores nor catches a signal. A shell blocks all for a moment to fork."""
    masks = [int(mask) for mask in status(pid)[29:32]]
    return bool(masks) and not any(mask >> signal - 1 & 1 for mask in masks[masks[0] == _ALL_BLOCKED :])


def descriptor_info(fd: int) -> bytes:
    """Return the offset and flags of one of our own descriptors, and the locks that were taken through it."""
    return _read("self", f"fdinfo/{fd}")


def resident_bytes(task: Task) -> int:
    return int(sizes.split()[1]) * sysconf("SC_PAGE_SIZE") if (sizes := _read(task, "statm")) else 0


def anonymous_bytes(task: Task) -> tuple[int, int]:
    """Return its resident memory that no file backs, and the same with each shared page split among its users."""
    sizes = _read(task, "smaps_rollup")
    whole, share = (sizes.partition(name)[2].split()[:1] for name in (b"\nAnonymous:", b"\nPss_Anon:"))
    return sum(map(int, whole)) << 10, sum(map(int, share)) << 10


def page_faults(task: Task) -> int:
    """Count those that needed no disk."""
    return sum(map(int, status(task)[7:8]))


def _read(task: Task, name: str) -> bytes:
    try:
        fd = open_fd(f"/proc/{task}/{name}", O_RDONLY)
        try:
            return read(fd, 4096)
        finally:
            close(fd)
    except OSError:
        return b""


def identity(pid: int) -> tuple[int, int]:
    """The id, and when the process started, which tells it from others that have had that id."""
    return pid, sum(map(int, status(pid)[19:20]))
