"""Gives a new interpreter the hash secret of an old one, which no option of Python's can do.

Python asks the kernel for its secret as it starts. A short-lived tracer replaces the answer, and then lets go.
"""

from __future__ import annotations

import contextlib
import ctypes
import os
import signal
import socket

from lookahead.process.flags import GRND_NONBLOCK

_PEEK, _POKE, _CONTINUE, _DETACH, _TO_SYSCALL, _SEIZE, _SYSCALL_INFO = 2, 5, 7, 17, 24, 0x4206, 0x420E
_MARK_SYSCALLS, _STOP_AT_EXEC, _EXEC_EVENT = 0x1, 0x10, 4
_ENTRY = 1
_PR_SET_PTRACER = 0x59616D61
_AT_IGNORE, _AT_VDSO = 1, 33
_MOST_STOPS = 2000
_WORD = 8

_libc = ctypes.CDLL(None, use_errno=True)
_libc.ptrace.argtypes, _libc.ptrace.restype = [ctypes.c_ulong] * 4, ctypes.c_ulong


class _Syscall(ctypes.Structure):
    _fields_ = (
        ("stage", ctypes.c_uint8),
        ("architecture", ctypes.c_uint32),
        ("instruction", ctypes.c_uint64),
        ("stack", ctypes.c_uint64),
        ("number_or_result", ctypes.c_uint64),
        ("arguments", ctypes.c_uint64 * 6),
    )


def plant_at_next_exec(secret: bytes) -> None:
    """If the kernel refuses the tracer, the next interpreter draws a secret as usual."""
    pid, (ours, theirs) = os.getpid(), socket.socketpair()
    if not (child := os.fork()):
        try:
            os.setsid()
            if not os.fork():
                theirs.sendall(os.getpid().to_bytes(4))
                theirs.recv(1)
                tracee = _Tracee(pid)
                theirs.close()
                tracee.plant(secret)
        finally:
            os._exit(0)
    theirs.close()
    with ours, contextlib.suppress(ChildProcessError):
        _libc.prctl(_PR_SET_PTRACER, ctypes.c_ulong(int.from_bytes(ours.recv(4))), 0, 0, 0)
        ours.sendall(b".")
        ours.recv(1)
        os.waitpid(child, 0)


class _Tracee:
    def __init__(self, pid: int) -> None:
        self._pid = pid
        self._ask(_SEIZE, 0, _MARK_SYSCALLS | _STOP_AT_EXEC)

    def plant(self, secret: bytes) -> None:
        self._await(signal.SIGTRAP | _EXEC_EVENT << 8, _CONTINUE)
        self._hide_vdso(self._next_syscall().stack)
        for _ in range(_MOST_STOPS):
            call = self._next_syscall()
            asks_for_secret = call.stage == _ENTRY and call.arguments[1:3] == [len(secret), GRND_NONBLOCK]
            if asks_for_secret and self._next_syscall().number_or_result == len(secret):
                for place, word in enumerate(memoryview(secret).cast("Q")):
                    self._ask(_POKE, call.arguments[0] + place * _WORD, word)
                break
        self._ask(_DETACH)

    def _hide_vdso(self, at: int) -> None:
        """With it, a recent C library makes random bytes without asking the kernel."""
        at += (self._ask(_PEEK, at) + 2) * _WORD  # Past the arguments.
        while self._ask(_PEEK, at):  # Past the environment.
            at += _WORD
        at += _WORD
        while entry := self._ask(_PEEK, at):
            if entry == _AT_VDSO:
                self._ask(_POKE, at, _AT_IGNORE)
            at += 2 * _WORD

    def _next_syscall(self) -> _Syscall:
        self._ask(_TO_SYSCALL)
        self._await(signal.SIGTRAP | 0x80, _TO_SYSCALL)
        call = _Syscall()
        self._ask(_SYSCALL_INFO, ctypes.sizeof(call), ctypes.addressof(call))
        return call

    def _await(self, wanted: int, how: int) -> None:
        """At any other stop it goes on in that way, with its signal."""
        while (stop := os.waitpid(self._pid, 0)[1] >> 8) != wanted:
            self._ask(how, 0, stop if stop < signal.NSIG else 0)

    def _ask(self, request: int, address: int = 0, data: int = 0) -> int:
        ctypes.set_errno(0)
        answer: int = _libc.ptrace(request, self._pid, address, data)
        if error := ctypes.get_errno():
            raise OSError(error, os.strerror(error))
        return answer
