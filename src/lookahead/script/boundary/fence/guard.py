"""The script's side of the tracer: starts it, hears its verdict, and sends it away."""

from __future__ import annotations

import ctypes
import gc
import io
import mmap
import os
import posix
import signal
import sys
from _thread import get_native_id
from contextlib import suppress
from time import monotonic, sleep
from traceback import walk_stack

from lookahead.process import origin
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
        on_open: Callable[[str, int, int, str], str | None],
        on_retrys_open: Callable[[str, int], str | None] | None,
    ) -> None:
        """Raises OSError if this process cannot be traced.

        `allows` is asked in the tracer about each action that is not accounted for. If it refuses, `on_action` is
        called in place of the system call, on the thread that made it.
        """
        if sys.platform != "linux" or os.uname().machine not in syscalls.MACHINES:
            raise OSError("this kind of machine cannot be traced")
        self._allows, self._verdict = allows, mmap.mmap(-1, mmap.PAGESIZE)
        self._collectors = mmap.mmap(-1, mmap.PAGESIZE)  # Their addresses, one a line. The tracer shares this too.
        self._on_open = on_open, on_retrys_open  # Asked about each file that is opened.
        self._stragglers: set[int] = set()
        self._watches_retry = bool(on_retrys_open)
        self._start(posix.getpid())
        # A handler of Python's own would run only later, on the main thread, after the C code had seen an error.
        self._handler = _Handler(lambda _: on_action(os.fsdecode(self._verdict[:].partition(b"\0")[0])))
        libc.signal.restype = ctypes.c_void_p
        self._previous = libc.signal(int(TRAP), self._handler)

    def exempt(self, address: str) -> None:
        self._collectors.write(os.fsencode(f"{address}\n"))

    def lift(self) -> None:
        """Replay has caught up. The tracer stays with each other thread that is in the middle of the script's work.

        Such a *straggler* may be computing its way to a send that it had made before the crash.
        """
        self._stragglers = _threads_at_work(self._await_quiet()) - {get_native_id()}
        for thread in self._stragglers:
            verbs.say(verbs.STRAGGLES + thread)
        verbs.say(verbs.LIFT)

    def free(self, is_past_retried: bool) -> bool:
        """This thread is about to do what no earlier attempt did. Returns whether the tracer has left altogether."""
        if self._watches_retry and is_past_retried:
            verbs.say(verbs.RETRIED)
            self._watches_retry = False
        verbs.say(verbs.FREE)
        for thread in self._stragglers.copy():
            if thread == get_native_id() or not posix.access(f"/proc/self/task/{thread}", os.F_OK):
                self._stragglers.discard(thread)
        return not (self._stragglers or self._watches_retry)

    def close(self) -> None:
        if not self._verdict[0]:
            libc.signal(int(TRAP), ctypes.c_void_p(self._previous))
        libc.prctl(_PR_SET_PTRACER, 0, 0, 0, 0)

    def _await_quiet(self) -> set[int]:
        """Let other threads run until they block, so that a park comes before any new work. Return those that don't."""
        quiet, deadline, busy = 0, monotonic() + _LONGEST_LOOKING, set[str]()
        for looks in range(_MOST_LOOKS):
            others = set(os.listdir("/proc/self/task")) - {str(get_native_id())}
            busy |= (now := set(filter(_is_busy, others)))
            quiet = 0 if now else quiet + 1
            if not others or quiet == _QUIET_LOOKS or (looks >= _QUIET_LOOKS and monotonic() > deadline):
                break
            sleep(_QUIET_SECONDS)
        while self._verdict[0]:  # Another thread is parking the run.
            sleep(1)
        return set() if quiet == _QUIET_LOOKS else set(map(int, busy))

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
        tracer = Tracer(pid, self._forbids, *self._on_open)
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


def _threads_at_work(busy: set[int]) -> set[int]:
    """Return the ids of Python's threads that are `busy`, and of those besides the main one in the user's code."""
    threads, found = getattr(sys.modules.get("threading"), "_active", {}).copy(), set()
    with origin.all_frames() as frames:
        for identity, frame in frames.items():
            thread = getattr(threads.get(identity), "native_id", None)
            if thread and thread != posix.getpid():
                found |= {thread for one, _ in walk_stack(frame) if origin.is_users(one.f_code.co_filename)}
    return found | ({one.native_id for one in threads.values()} & busy)


def _is_busy(thread: str) -> bool:
    try:
        with io.open(f"/proc/self/task/{thread}/stat", "rb") as status:
            return status.read().rpartition(b") ")[2][:1] in b"RDt"
    except OSError:
        return False
