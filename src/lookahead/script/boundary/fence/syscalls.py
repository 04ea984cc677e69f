"""Decides which system calls of a traced process would reach another process or machine."""

from __future__ import annotations

import io
import mmap
import os
import socket
import stat
import struct
from contextlib import suppress

from lookahead.script.boundary.fence.sockets import is_harmless
from lookahead.script.boundary.fence.verbs import FILE, PROCESS, SIGNAL, SOCKET

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable, Sequence

MACHINES = ("x86_64", "aarch64")
_NUMBERS = {  # For each of `MACHINES`.
    "write": (1, 64),
    "writev": (20, 66),
    "pwritev2": (328, 287),
    "sendfile": (40, 71),
    "splice": (275, 76),
    "connect": (42, 203),
    "sendto": (44, 206),
    "sendmsg": (46, 211),
    "sendmmsg": (307, 269),
    "msgsnd": (69, 189),
    "mq_timedsend": (242, 182),
    "shmat": (30, 196),
    "mmap": (9, 222),
    "clone": (56, 220),
    "clone3": (435, 435),
    "fork": (57, None),
    "vfork": (58, None),
    "execve": (59, 221),
    "execveat": (322, 281),
    "kill": (62, 129),
    "tgkill": (234, 131),
    "rt_sigqueueinfo": (129, 138),
    "pidfd_send_signal": (424, 424),
    "io_uring_setup": (425, 425),
    "getsid": (124, 156),
    "open": (2, None),
    "openat": (257, 56),
    "openat2": (437, 437),
    "creat": (85, None),
    "truncate": (76, 45),
    "mkdir": (83, None),
    "mkdirat": (258, 34),
    "unlink": (87, None),
    "unlinkat": (263, 35),
    "link": (86, None),
    "linkat": (265, 37),
    "symlink": (88, None),
    "symlinkat": (266, 36),
    "rename": (82, None),
    "renameat": (264, 38),
    "renameat2": (316, 276),
}
_WORKING_FOLDER = -100 & 0xFFFFFFFF
_SHM_READ_ONLY = 0o10000
_CLONE_VM, _CLONE_THREAD = 0x100, 0x10000

Action = tuple[int, str]  # Its kind, and words that complete "C code would ...".


def names(machine: str) -> dict[int | None, str]:
    return {numbers[MACHINES.index(machine)]: name for name, numbers in _NUMBERS.items()}


class Process:
    """The traced process, as seen through /proc."""

    def __init__(self, pid: int, on_open: Callable[..., str | None]) -> None:
        """`on_open` hears each open's path and flags, and its thread's id. It gives any objection.

        A removal or a rename is told as an open with `O_TRUNC`, and a rename's source follows. A new folder is
        told as one with `O_CREAT | O_DIRECTORY`.
        """
        self.pid, self._on_open = pid, on_open
        self._memory = os.open(f"/proc/{pid}/mem", os.O_RDONLY)
        self._peers: dict[int, str] = {}  # By inode: the sockets on which a send is an action.
        ends = os.pipe()
        self._pipes = os.fstat(ends[0]).st_dev  # A pipe on any other device has a name.
        for end in ends:
            os.close(end)
        self._inherited = self._find_inherited()

    def action(self, name: str, args: Sequence[int], is_accounted: bool, thread: int = 0) -> Action | None:
        """What this call would do, if anything. A socket that `is_accounted` for when it connects may send freely."""
        with suppress(OSError, struct.error):  # The call has a bad descriptor or pointer, so it will fail.
            if name == "connect":
                return self._connect(args, is_accounted)
            if name in ("clone", "clone3", "fork", "vfork"):
                return None if self._flags(name, args) & _CLONE_THREAD else (PROCESS, "start a process")
            if name in ("execve", "execveat"):
                return PROCESS, "run a program in place of the script"
            if name in ("kill", "tgkill", "rt_sigqueueinfo", "pidfd_send_signal"):
                is_probe = not args[2 if name == "tgkill" else 1]
                return None if is_probe or args[0] == self.pid else (SIGNAL, "signal another process")
            if name in ("msgsnd", "mq_timedsend"):
                return SOCKET, "write to a message queue"
            if name == "shmat":
                return None if args[2] & _SHM_READ_ONLY else (FILE, "write to shared memory")
            if name == "mmap":
                return self._map(args[4]) if args[2] & mmap.PROT_WRITE and args[3] & mmap.MAP_SHARED else None
            if name in ("open", "openat"):
                folder, pointer, flags = args[:3] if name == "openat" else (_WORKING_FOLDER, *args[:2])
                return self._open(thread, folder, pointer, flags)
            if name == "openat2":
                return self._open(thread, args[0], args[1], struct.unpack("Q", self._read(args[2], 8))[0])
            if name in ("creat", "truncate"):
                return self._open(thread, _WORKING_FOLDER, args[0], os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
            if name in ("mkdir", "mkdirat"):
                folder, pointer = args[:2] if name == "mkdirat" else (_WORKING_FOLDER, args[0])
                return self._open(thread, folder, pointer, os.O_CREAT | os.O_DIRECTORY)
            if name in ("unlink", "unlinkat"):
                folder, pointer = args[:2] if name == "unlinkat" else (_WORKING_FOLDER, args[0])
                return self._open(thread, folder, pointer, os.O_TRUNC)
            if name in ("link", "linkat", "symlink", "symlinkat"):
                folder, pointer = {"linkat": args[2:4], "symlinkat": args[1:3]}.get(name, (_WORKING_FOLDER, args[1]))
                return self._open(thread, folder, pointer, os.O_WRONLY | os.O_CREAT | os.O_EXCL)
            if name.startswith("rename"):
                at = (_WORKING_FOLDER, args[0], _WORKING_FOLDER, args[1]) if name == "rename" else args
                return self._open(thread, at[2], at[3], os.O_TRUNC, self._path(at[0], at[1]))
            return self._send(name, args)
        return None

    def _find_inherited(self) -> dict[tuple[int, int], str]:
        """By device and inode: what the script's parent has given it, besides its output."""
        found: dict[tuple[int, int], str] = {}
        for fd in sorted(map(int, os.listdir(f"/proc/{self.pid}/fd")), key=lambda fd: fd in (1, 2)):
            with suppress(OSError), io.open(f"/proc/{self.pid}/fdinfo/{fd}") as info:
                status, flags = os.stat(self._link(fd)), int(info.read().split()[3], 8)
                if fd in (1, 2):
                    found.pop((status.st_dev, status.st_ino), "")
                elif not (flags & os.O_CLOEXEC or stat.S_ISCHR(status.st_mode)) and (
                    fd or stat.S_ISSOCK(status.st_mode)
                ):
                    found[status.st_dev, status.st_ino] = f"the inherited descriptor {fd}"
        return found

    def holds_allocator(self, name: str, args: Sequence[int]) -> bool:
        """Whether this is the C library's `fork`, during which no memory can be allocated."""
        return name in ("clone", "clone3", "fork") and not self._flags(name, args) & _CLONE_VM

    def _flags(self, name: str, args: Sequence[int]) -> int:
        if name == "clone3":
            return int(struct.unpack("Q", self._read(args[0], 8))[0])
        return args[0] if name == "clone" else 0

    def _open(self, thread: int, folder: int, pointer: int, flags: int, source: str = "") -> Action | None:
        words = self._on_open(self._path(folder, pointer), flags, thread, source)
        return (FILE, words) if words else None

    def _map(self, fd: int) -> Action | None:
        status = os.stat(self._link(fd))
        inherited = self._inherited.get((status.st_dev, status.st_ino))
        return (FILE, f"write to {inherited}") if inherited else None

    def _path(self, folder: int, pointer: int) -> str:
        start = f"/proc/{self.pid}/cwd" if folder & 0xFFFFFFFF == _WORKING_FOLDER else self._link(folder)
        return os.path.join(os.readlink(start), os.fsdecode(self._read(pointer, 4096).partition(b"\0")[0]))

    def _connect(self, args: Sequence[int], is_accounted: bool) -> Action | None:
        peer, link = self._peer(args[1], args[2]), self._link(args[0])
        if peer is None:
            return None
        if not is_accounted:
            self._peers[os.stat(link).st_ino] = peer
            # The C library connects datagram sockets only to learn a route, and some libraries probe for a daemon.
            if os.getxattr(link, "system.sockprotoname").startswith(b"UDP"):
                return None
            if peer.startswith("/") and not os.path.exists(peer):
                return None
        return SOCKET, f"connect to {peer}"

    def _send(self, name: str, args: Sequence[int]) -> Action | None:
        fd = args[2 if name == "splice" else 0]
        address = (args[4], args[5]) if name == "sendto" else (0, 0)
        if name in ("sendmsg", "sendmmsg"):
            address = struct.unpack("QI", self._read(args[1], 12))
        if all(address):
            peer = self._peer(*address)
        elif fd in (1, 2):
            return None
        else:
            status = os.stat(self._link(fd))
            peer = self._peers.get(status.st_ino) if stat.S_ISSOCK(status.st_mode) else None
            if stat.S_ISFIFO(status.st_mode) and status.st_dev != self._pipes:
                peer = os.readlink(self._link(fd))
            peer = peer or self._inherited.get((status.st_dev, status.st_ino))
        return None if peer is None else (SOCKET, f"send to {peer}")

    def _peer(self, pointer: int, size: int) -> str | None:
        """The address as text, unless it is harmless."""
        raw = self._read(pointer, min(size & 0xFFFF, 128))
        family, port = struct.unpack_from("H", raw)[0], int.from_bytes(raw[2:4])
        if family in (socket.AF_INET, socket.AF_INET6):
            host = socket.inet_ntop(family, raw[4:8] if family == socket.AF_INET else raw[8:24])
            return None if is_harmless(family, (host, port)) else f"{host}:{port}"
        path = os.fsdecode(raw[2:].lstrip(b"\0").partition(b"\0")[0])
        if is_harmless(family, path):
            return None
        return path if family == socket.AF_UNIX else f"an address of family {family}"

    def _link(self, fd: int) -> str:
        return f"/proc/{self.pid}/fd/{fd & 0xFFFFFFFF}"

    def _read(self, pointer: int, size: int) -> bytes:
        return os.pread(self._memory, size, pointer & (1 << 63) - 1)
