"""The script's side of the tracer: starts it, hears its verdict, and sends it away."""

from __future__ import annotations

import ctypes
import gc
import mmap
import os
import posix
import signal
import sys
from _thread import get_native_id
from contextlib import suppress
from time import monotonic, sleep

from lookahead.script.boundary.fence import syscalls, verbs
from lookahead.script.boundary.fence.tracer import TRAP, Tracer, libc

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import NoReturn

_PR_SET_PTRACER = 0x59616D61
_QUIET_SECONDS, _QUIET_LOOKS, _MOST_LOOKS = 0.002, 3, 500
_LONGEST_LOOKING = 5.0  # Beside a thread that computes, each look waits many times for the interpreter.
_Handler = ctypes.CFUNCTYPE(None, ctypes.c_int)


class Guard:
    def __init__(
        self,
        allows: Callable[[str], bool],
        on_action: Callable[[str], NoReturn],
        on_open: Callable[[str, int, bool], str | None],
    ) -> None:
        """Raises OSError if this process cannot be traced.

        `allows` is asked in the tracer about each action that is not accounted for. If it refuses, `on_action` is
        called in place of the system call, on the thread that made it.
        """
        if sys.platform != "linux" or os.uname().machine not in syscalls.MACHINES:
            raise OSError("this kind of machine cannot be traced")
        self._allows, self._verdict = allows, mmap.mmap(-1, mmap.PAGESIZE)
        self._collectors = mmap.mmap(-1, mmap.PAGESIZE)  # Their addresses, one a line. The tracer shares this too.
        self._on_open = on_open  # Asked about each file that is opened.
        self._start(posix.getpid())
        # A handler of Python's own would run only later, on the main thread, after the C code had seen an error.
        self._handler = _Handler(lambda _: on_action(os.fsdecode(self._verdict[:].partition(b"\0")[0])))
        libc.signal.restype = ctypes.c_void_p
        self._previous = libc.signal(int(TRAP), self._handler)

    def exempt(self, address: str) -> None:
        self._collectors.write(os.fsencode(f"{address}\n"))

    def lift(self) -> None:
        verbs.say(verbs.LIFT)
        if not self._verdict[0]:
            libc.signal(int(TRAP), ctypes.c_void_p(self._previous))
        libc.prctl(_PR_SET_PTRACER, 0, 0, 0, 0)
        self._verdict.close()

    def await_quiet(self) -> None:
        """Let other threads run until they block. One may be past its last recorded step, and about to send again."""
        quiet, deadline = 0, monotonic() + _LONGEST_LOOKING
        for looks in range(_MOST_LOOKS):
            others = set(os.listdir("/proc/self/task")) - {str(get_native_id())}
            quiet = 0 if any(map(_is_busy, others)) else quiet + 1
            if not others or quiet == _QUIET_LOOKS or (looks >= _QUIET_LOOKS and monotonic() > deadline):
                break
            sleep(_QUIET_SECONDS)
        while self._verdict[0]:  # Another thread is parking the run.
            sleep(1)

    def _start(self, pid: int) -> None:
        """The tracer is a grandchild whose parent has ended, so that the script never finds it among its children."""
        (from_tracer, to_script), (from_script, to_tracer) = os.pipe(), os.pipe()
        if not (child := os.fork()):
            try:
                if not os.fork():
                    self._trace(pid, from_script, to_script)
            finally:
                os._exit(0)
        os.close(to_script)
        os.close(from_script)
        try:
            with suppress(ChildProcessError):  # The script was started with SIGCHLD ignored.
                os.waitpid(child, 0)
            libc.prctl(_PR_SET_PTRACER, int.from_bytes(os.read(from_tracer, 4)), 0, 0, 0)
            os.write(to_tracer, b".")
            if not os.read(from_tracer, 1):
                raise OSError("tracing is forbidden here, or a debugger is attached")
        finally:
            os.close(from_tracer)
            os.close(to_tracer)

    def _trace(self, pid: int, source: int, sink: int) -> None:
        gc.disable()  # No finalizer of the script's may run here.
        signal.pthread_sigmask(signal.SIG_SETMASK, signal.valid_signals())
        for fd in {int(name) for name in os.listdir("/proc/self/fd")} - {source, sink}:
            with suppress(OSError):
                os.close(fd)
        os.write(sink, posix.getpid().to_bytes(4))
        os.read(source, 1)
        tracer = Tracer(pid, self._forbids, self._on_open)
        os.write(sink, b".")
        tracer.run()

    def _forbids(self, action: str) -> bool:
        kind, _, address = action.partition(" to ")
        is_export = kind in ("connect", "send") and os.fsencode(address) in self._collectors[:].split(b"\n")
        if is_export or self._allows(action):
            return False
        if not self._verdict[0]:
            self._verdict.write(os.fsencode(action)[: mmap.PAGESIZE - 1])
        return True


def _is_busy(thread: str) -> bool:
    try:
        with open(f"/proc/self/task/{thread}/stat", "rb") as status:
            return status.read().rpartition(b") ")[2][:1] in b"RDt"
    except OSError:
        return False
