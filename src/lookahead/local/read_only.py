"""Keeps a process and its children from changing any file or opening a connection, in Python or in C code.

The kernel holds each system call that could, and asks the parent (seccomp's user notification). What the process
writes to an outside file goes to a private copy, which it also reads back. It may make new folders, and new files in
the temporary folder, since C code may need those to be there. They are removed at the end. This stops accidents, and
is no defence against a hostile script.
"""

from __future__ import annotations

import ctypes
import errno
import fcntl
import os
import re
import select
import shutil
import socket
import stat
import struct
import tempfile
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from itertools import count, islice, takewhile

from lookahead.process.flags import O_TMPFILE

# For each call, the places among its arguments of each folder's descriptor and path. A path of None is the descriptor.
_AT, _PLAIN, _OPEN_FILE = ((0, 1),), ((None, 0),), ((0, None),)
_CALLS: dict[str, tuple[tuple[int | None, int | None], ...]] = {
    **dict.fromkeys("openat mkdirat unlinkat mknodat fchmodat fchmodat2 fchownat utimensat futimesat".split(), _AT),
    **dict.fromkeys("open creat mkdir unlink rmdir mknod truncate chmod chown lchown utime utimes".split(), _PLAIN),
    **dict.fromkeys("setxattr lsetxattr removexattr lremovexattr".split(), _PLAIN),
    **dict.fromkeys("fchmod fchown fsetxattr fremovexattr".split(), _OPEN_FILE),
    **dict.fromkeys(("rename", "link"), ((None, 0), (None, 1))),
    **dict.fromkeys(("renameat", "renameat2", "linkat"), ((0, 1), (2, 3))),
    "symlink": ((None, 1),),
    "symlinkat": ((1, 2),),
}
_CALLS["connect"] = _OPEN_FILE
_UNAVAILABLE = "openat2", "io_uring_setup"  # Their users fall back on the calls above.
_ON_THE_NAME = "mk", "unlink", "rmdir", "rename", "link", "symlink"  # These follow no link at the path's end.
_WRITING = os.O_WRONLY | os.O_RDWR | os.O_CREAT | os.O_TRUNC
_OWN_DESCRIPTORS = re.compile(r"^(?:/dev|/proc/self|/proc/thread-self)/(fd(?=/)|cwd|stdin$|stdout$|stderr$)")
_STREAMS = {"stdin": "fd/0", "stdout": "fd/1", "stderr": "fd/2"}

_NOTICE, _REPLY, _NEW_FD = struct.Struct("QIIiIQ6Q"), struct.Struct("QqiI"), struct.Struct("QIIII")
_RECEIVE, _SEND, _ADD_FD = 0xC0502100, 0xC0182101, 0x40182103
_AT_FDCWD, _CARRY_ON, _LISTENING = -100, 1, "0A"


def _numbers() -> dict[int, str]:
    import pyseccomp

    known = {pyseccomp.resolve_syscall(pyseccomp.Arch.NATIVE, name): name for name in (*_CALLS, *_UNAVAILABLE)}
    return {number: name for number, name in known.items() if number >= 0}


def confine(link: int) -> None:
    """In the process. `link` is its end of the socket that `guarding` gave."""
    import pyseccomp

    rules = pyseccomp.SyscallFilter(pyseccomp.ALLOW)
    for number, name in _numbers().items():
        rules.add_rule(pyseccomp.ERRNO(errno.ENOSYS) if name in _UNAVAILABLE else pyseccomp.NOTIFY, number)
    with socket.socket(fileno=link) as parent:
        library = pyseccomp._libseccomp  # The binding has no method that gives out the descriptor.
        rules.load()
        socket.send_fds(parent, [b"."], [listener := library.seccomp_notify_fd(rules._filter)])
    os.close(listener)


@contextmanager
def guarding(*own: str) -> Iterator[socket.socket]:
    """In the parent, for as long as the process runs. It may do as it likes below the `own` folders."""
    ours, theirs = socket.socketpair()
    with ours, tempfile.TemporaryDirectory(prefix="lookahead-copies-") as copies:
        guard = _Guard(copies, own)
        thread = threading.Thread(target=guard.serve, args=(ours,), daemon=True)
        thread.start()
        try:
            yield theirs
        finally:
            theirs.shutdown(socket.SHUT_RDWR)  # A process that outlives the script may have a copy.
            theirs.close()
            thread.join()
            for path in guard.made:
                with suppress(OSError):
                    shutil.rmtree(path) if stat.S_ISDIR(os.lstat(path).st_mode) else os.unlink(path)


class _Guard:
    def __init__(self, copies: str, own: tuple[str, ...]) -> None:
        self.made: set[str] = set()
        self._own = {os.path.realpath(folder) for folder in (copies, *own)}
        self._temporary = {os.path.realpath(folder) for folder in (tempfile.gettempdir(), "/tmp", "/dev/shm")}
        self._copies: dict[str, str] = {}  # By the path that each stands for. One that is not there has been removed.
        self._names = (os.path.join(copies, str(number)) for number in count())
        self._calls = _numbers()

    def serve(self, link: socket.socket) -> None:
        """Until the other end of `link` is closed. From then on, the kernel refuses what it would have asked."""
        for listener in socket.recv_fds(link, 1, 1)[1]:
            waiting = select.poll()
            waiting.register(listener, select.POLLIN)
            waiting.register(link, select.POLLIN)
            try:
                while waiting.poll() == [(listener, select.POLLIN)]:
                    with suppress(FileNotFoundError, InterruptedError):  # A signal has ended the call.
                        self._answer(listener)
            finally:
                os.close(listener)

    def _answer(self, listener: int) -> None:
        fcntl.ioctl(listener, _RECEIVE, notice := bytearray(_NOTICE.size))
        ticket, task, _, number, _, _, *arguments = _NOTICE.unpack(notice)
        name, value, error = self._calls[number], None, 0
        try:
            follows = not name.startswith(_ON_THE_NAME)
            paths = [_path(task, arguments, *places, follows) for places in _CALLS[name]]
            if name == "connect":  # That of a datagram socket sends nothing, and looking up a name needs it.
                kind = os.getxattr(f"/proc/{task}/fd/{ctypes.c_int(arguments[0]).value}", "system.sockprotoname")
                if not (kind.startswith((b"UDP", b"NETLINK")) or _listens_at(task, arguments[1])):
                    raise OSError(errno.EACCES, name)
            elif name not in ("open", "openat", "creat"):
                value = self._change(name, *paths)
            else:
                flags = os.O_WRONLY | os.O_CREAT | os.O_TRUNC if name == "creat" else arguments[1 + (name == "openat")]
                if (fd := self._open(paths[0], flags := ctypes.c_int(flags).value)) is not None:
                    try:
                        added = bytearray(_NEW_FD.pack(ticket, 0, fd, 0, flags & os.O_CLOEXEC))
                        value = fcntl.ioctl(listener, _ADD_FD, added)
                    finally:
                        os.close(fd)
        except OSError as failure:
            value, error = 0, failure.errno or errno.EIO
        fcntl.ioctl(listener, _SEND, _REPLY.pack(ticket, value or 0, -error, _CARRY_ON * (value is None)))

    def _is_own(self, path: str) -> bool:
        if path.startswith("/memfd:") or re.match(r"/proc/\d+/", path):
            return True
        path = path.removesuffix(" (deleted)")
        while path and path not in self._own and path not in self.made:
            path = path.rpartition("/")[0]
        return bool(path)

    def _open(self, path: str, flags: int) -> int | None:
        """A descriptor to give in place of the file's, or None to let the call go ahead."""
        if path not in self._copies:
            if not flags & _WRITING or flags & O_TMPFILE == O_TMPFILE or self._is_own(path):
                return None
            if not os.path.lexists(path) and flags & os.O_EXCL and os.path.dirname(path) in self._temporary:
                self.made.add(path)
                return None
            if os.path.exists(path) and not os.path.isfile(path):
                if stat.S_IFMT(os.stat(path).st_mode) in (stat.S_IFCHR, stat.S_IFDIR):  # As /dev/null, or an error.
                    return None
                raise OSError(errno.EROFS, path)
        return os.open(self._copy(path), flags, 0o600)

    def _copy(self, path: str) -> str:
        if path not in self._copies:
            copy = next(self._names)
            with suppress(FileNotFoundError):
                shutil.copy2(path, copy)
            self._copies[path] = copy
        return self._copies[path]

    def _change(self, name: str, *paths: str) -> int | None:
        """The call's result, or None to let it go ahead."""
        if all(map(self._is_own, paths)):
            if name.startswith(("unlink", "rmdir")) and not (os.path.isdir(paths[0]) and os.listdir(paths[0])):
                self.made.discard(paths[0])
            return None
        if name.startswith("mkdir"):
            if not os.path.lexists(paths[0]):
                self.made.add(paths[0])
            return None
        if name.startswith(("unlink", "rename")) and not any(map(os.path.isdir, paths)):
            places = [path if self._is_own(path) else self._copy(path) for path in paths]
            shutil.move(places[0], places[1]) if places[1:] else os.unlink(places[0])
        elif name.startswith("link"):
            shutil.copy2(
                self._copies.get(paths[0], paths[0]), paths[1] if self._is_own(paths[1]) else self._copy(paths[1])
            )
        return 0


def _listens_at(task: int, address: int) -> bool:
    """Whether the process itself listens at this loopback address, as it does to stand in for a database."""
    with open(f"/proc/{task}/mem", "rb", buffering=0) as memory:
        family, port, host = struct.unpack("=H2s4s", os.pread(memory.fileno(), 8, address))
    if family != socket.AF_INET or host[0] != 127:
        return False
    place = f"{struct.unpack('=I', host)[0]:08X}:{port.hex().upper()}"
    with open(f"/proc/{task}/net/tcp") as table:  # Listeners come first.
        rows = takewhile(lambda row: row[3] == _LISTENING, map(str.split, islice(table, 1, None)))
        listeners = {f"socket:[{row[9]}]" for row in rows if row[1] == place}
    for fd in os.listdir(f"/proc/{task}/fd") if listeners else ():
        with suppress(FileNotFoundError):
            if os.readlink(f"/proc/{task}/fd/{fd}") in listeners:
                return True
    return False


def _path(task: int, arguments: list[int], folder: int | None, text: int | None, follows: bool) -> str:
    fd = _AT_FDCWD if folder is None else ctypes.c_int(arguments[folder]).value
    path = ""
    if text is not None and arguments[text]:
        with open(f"/proc/{task}/mem", "rb", buffering=0) as memory:
            path = os.fsdecode(os.pread(memory.fileno(), 4096, arguments[text]).partition(b"\0")[0])
    path = _OWN_DESCRIPTORS.sub(lambda found: f"/proc/{task}/{_STREAMS.get(found[1], found[1])}", path)
    path = os.path.join(f"/proc/{task}/{'cwd' if fd == _AT_FDCWD else f'fd/{fd}'}", path).rstrip("/") or "/"
    if follows:
        return os.path.realpath(path)
    return os.path.normpath(os.path.join(os.path.realpath(os.path.dirname(path)), os.path.basename(path)))
