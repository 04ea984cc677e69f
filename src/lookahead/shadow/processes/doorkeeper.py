"""Lets a pass open only files and folders, even from C code.

What a pass read from a named pipe or a terminal would be lost to the script. A seccomp filter cannot see what a path
leads to, so the kernel stops each `open` of a pass and asks its snapshot, which looks at the path.
"""

from __future__ import annotations

import _socket
import contextlib
import errno
import fcntl
import posix
import struct
from stat import S_ISCHR, S_ISDIR, S_ISREG

from lookahead.process.threads import POLLIN, poll
from lookahead.shadow.processes import sandbox
from lookahead.shadow.processes.protocol import Filters

_RECEIVE, _SEND = 0xC0502100, 0xC0182101  # SECCOMP_IOCTL_NOTIF_RECV and SECCOMP_IOCTL_NOTIF_SEND.
_QUESTION = struct.Struct("QI4xi12x6Q")  # Its id, the thread, the system call and the arguments.
_ANSWER = struct.Struct("Q8xiI")  # The id, an error, and whether to go on with the call.
_DESCRIPTOR = struct.Struct("i")
_WORKING_FOLDER = -100 & 0xFFFFFFFF
_LONGEST_PATH = 4096
MEMORY_DEVICES = 1  # The major number of /dev/null, /dev/zero and /dev/urandom.


class Doorkeeper:
    """A snapshot has one."""

    def __init__(self) -> None:
        self._listeners: set[int] = set()
        self._openat_number = -1

    def fork(self, filters: Filters) -> int:
        """Fork a child whose opens wait for this process's word. A kernel that cannot ask leaves them as they are."""
        self._openat_number = filters.openat_number
        parents_end, childs_end = _socket.socketpair()
        with contextlib.closing(parents_end), contextlib.closing(childs_end):
            if child := sandbox.fork():
                childs_end.close()
                parents_end.setblocking(True)
                _, rights, _, _ = parents_end.recvmsg(1, _socket.CMSG_SPACE(_DESCRIPTOR.size))
                self._listeners.update(_DESCRIPTOR.unpack(data)[0] for _, _, data in rights)
                return child
            with contextlib.suppress(OSError):
                self._listeners.add(own := sandbox.load_with_listener(filters.opens, filters.seccomp_number))
                childs_end.sendmsg([b"."], [(_socket.SOL_SOCKET, _socket.SCM_RIGHTS, _DESCRIPTOR.pack(own))])
            while self._listeners:
                posix.close(self._listeners.pop())
            return 0

    def serve_until_readable(self, link: int) -> None:
        while self._listeners:
            poller = poll()
            for fd in link, *self._listeners:
                poller.register(fd, POLLIN)
            ready = dict(poller.poll())
            for listener in self._listeners & ready.keys():
                if ready[listener] & POLLIN:
                    self._answer(listener)
                else:  # Its processes have all ended.
                    self._listeners.remove(listener)
                    posix.close(listener)
            if link in ready:
                return

    def has_question(self) -> bool:
        """Whether an open is waiting for its answer."""
        poller = poll()
        for listener in self._listeners:
            poller.register(listener, POLLIN)
        return any(events & POLLIN for _, events in poller.poll(0))

    def _answer(self, listener: int) -> None:
        with contextlib.suppress(OSError):  # The thread that asked may have been interrupted or killed.
            number, thread, call, first, second, *_ = take_question(listener)
            folder, address = (first, second) if call == self._openat_number else (_WORKING_FOLDER, first)
            is_refused = _leads_to_stream(thread, folder & 0xFFFFFFFF, address)
            give_answer(listener, number, errno.EPERM * is_refused)


def take_question(listener: int) -> tuple[int, ...]:
    """Return the id of a system call that waits for an answer, its thread, its number and its six arguments."""
    return _QUESTION.unpack(fcntl.ioctl(listener, _RECEIVE, bytes(_QUESTION.size)))


def give_answer(listener: int, question: int, error: int) -> None:
    """Have the call fail with this error, or with 0 go on."""
    fcntl.ioctl(listener, _SEND, _ANSWER.pack(question, -error, not error))


def _leads_to_stream(thread: int, folder: int, address: int) -> bool:
    """Whether the path at this address of a thread's memory names something that a read would take input from."""
    try:
        memory = posix.open(f"/proc/{thread}/mem", posix.O_RDONLY)
        try:
            path = posix.pread(memory, _LONGEST_PATH, address).partition(b"\0")[0]
        finally:
            posix.close(memory)
        start = b"cwd" if folder == _WORKING_FOLDER else b"fd/%d" % folder
        status = posix.stat(path if path.startswith(b"/") else b"/proc/%d/%s/%s" % (thread, start, path))
    except (OSError, OverflowError):
        return False  # The call itself will find that nothing is there.
    if S_ISCHR(status.st_mode):
        return posix.major(status.st_rdev) != MEMORY_DEVICES
    return not (S_ISREG(status.st_mode) or S_ISDIR(status.st_mode))
