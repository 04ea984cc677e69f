"""The process that watches a replaying script's system calls through `ptrace`, and stops any that would act.

To stop one, it cancels the call and sends `TRAP` to that thread, whose handler parks the run. If the tracer dies, the
kernel kills the script, so replay never goes on unwatched.
"""

from __future__ import annotations

import ctypes
import os
import signal
import struct
from collections import Counter
from contextlib import suppress
from time import monotonic

from lookahead.script.boundary.fence import syscalls, verbs
from lookahead.script.files.raw import OURS

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable, Sequence
    from typing import Any

TRAP = signal.SIGSYS

_POKE_USER, _DETACH, _SYSCALL = 6, 17, 24
_SET_OPTIONS, _SET_REGISTERS, _SEIZE, _INTERRUPT = 0x4200, 0x4205, 0x4206, 0x4207
_LISTEN, _SET_MASK, _GET_CALL = 0x4208, 0x420B, 0x420E
_MARK_CALLS, _FOLLOW_THREADS, _DIE_TOGETHER = 0x1, 0x8, 0x100000
_AT_CALL, _EVENT_STOP, _ENTRY, _ALL_THREADS = signal.SIGTRAP | 0x80, 128, 1, 0x40000000
_X86_NUMBER, _ARM_NUMBER = 15 * 8, 0x404  # Where the number of a system call is kept.
_NO_SUCH_CALL = 9999
_EAGER_SECONDS = 0.0002
_ALLOCATING = {"x86_64": (9, 10, 11, 12, 14, 25, 28, 202), "aarch64": (98, 135, 214, 215, 216, 222, 226, 233)}
"""Calls for memory, locks and signal masks. A thread that makes one may be inside the allocator."""
_SENDING = frozenset("connect sendto sendmsg sendmmsg write writev sendfile msgsnd mq_timedsend vfork".split())
_CALL = struct.Struct("B23x7Q")

libc = ctypes.CDLL(None, use_errno=True)
libc.ptrace.argtypes = [ctypes.c_long, ctypes.c_long, ctypes.c_void_p, ctypes.c_void_p]


def _ptrace(request: int, thread: int, address: Any = 0, data: Any = 0) -> None:
    if libc.ptrace(request, thread, address, data) < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def _next_stop() -> tuple[int, int]:
    """Most calls come in bursts, and waking a core that has gone idle takes longer than such a call does."""
    deadline = monotonic() + _EAGER_SECONDS
    while monotonic() < deadline:
        if (stop := os.waitpid(-1, _ALL_THREADS | os.WNOHANG))[0]:
            return stop
        os.sched_yield()
    return os.waitpid(-1, _ALL_THREADS)


class Tracer:
    def __init__(
        self,
        pid: int,
        forbids: Callable[[str], bool],
        on_open: Callable[[str, int, int, str], str | None],
        on_retrys_open: Callable[[str, int], str | None] | None,
    ) -> None:
        """Raises OSError if the process cannot be traced. `forbids` hears of each action that is not accounted for.

        In a retry, `on_retrys_open` judges the files of the threads that have caught up.
        """
        self._on_open, self._on_retrys_open = on_open, on_retrys_open
        self._pid, self._forbids, self._machine = pid, forbids, os.uname().machine
        self._names, self._process = syscalls.names(self._machine), syscalls.Process(pid, self._opening)
        self._call = ctypes.create_string_buffer(_CALL.size)
        self._threads = {int(name) for name in os.listdir(f"/proc/{pid}/task")}
        self._passes: set[tuple[int, int]] = set()  # A thread, and a kind of action.
        self._permits: Counter[int] = Counter()  # By thread. Those under 0 hold for every thread.
        self._cloning: set[int] = set()  # Each has spent a pass on `clone3`, and needs it again if that is refused.
        self._doomed: set[int] = set()  # To be trapped as soon as they have left the allocator.
        self._is_lifted = self._is_retrying = False
        self._stragglers: set[int] = set()
        self._free: set[int] = set()  # A thread that starts after the lift counts as a straggler while any is left.
        for thread in self._threads:
            _ptrace(_SEIZE, thread, 0, _MARK_CALLS)
        for thread in self._threads:
            _ptrace(_INTERRUPT, thread)
        for thread in self._threads:
            os.waitpid(thread, _ALL_THREADS)
            _ptrace(_GET_CALL, thread, _CALL.size, self._call)  # It needs Linux 5.3.
        for thread in self._threads:
            _ptrace(_SET_OPTIONS, thread, 0, _MARK_CALLS | _FOLLOW_THREADS | _DIE_TOGETHER)
            _ptrace(_SYSCALL, thread)

    def run(self) -> None:
        """Returns once the process has ended or has been let go."""
        while True:
            try:
                thread, status = _next_stop()
            except ChildProcessError:
                return
            if os.WIFSTOPPED(status):
                with suppress(ProcessLookupError):  # It has been killed meanwhile.
                    self._stopped(thread, os.WSTOPSIG(status), status >> 16)
            else:
                self._threads.discard(thread)
                self._end_straggler(thread)

    def _has_caught_up(self, thread: int) -> bool:
        return self._is_lifted and (thread in self._free or not self._stragglers)

    def _may_go(self, thread: int) -> bool:
        return self._has_caught_up(thread) and not self._on_retrys_open

    def _end_straggler(self, thread: int) -> None:
        if thread in self._stragglers:
            self._stragglers.remove(thread)
            self._fetch_others(thread)

    def _fetch_others(self, thread: int) -> None:
        """A thread can be let go only while it is stopped."""
        for other in filter(self._may_go, self._threads - {thread}):
            with suppress(ProcessLookupError):
                _ptrace(_INTERRUPT, other)

    def _opening(self, path: str, flags: int, thread: int, source: str) -> str | None:
        flags |= OURS * bool(self._permits[thread] and flags != os.O_CREAT | os.O_DIRECTORY)
        if self._on_retrys_open and (words := self._on_retrys_open(path, flags)):
            return words
        return None if self._has_caught_up(thread) else self._on_open(path, flags, thread, source)

    def _stopped(self, thread: int, number: int, event: int) -> None:
        self._threads.add(thread)
        if number == _AT_CALL and not self._may_go(thread):
            _ptrace(_GET_CALL, thread, _CALL.size, self._call)
            stage, call, *args = _CALL.unpack(self._call)
            if stage == _ENTRY:
                self._entering(thread, call, args)
            elif thread in self._cloning:
                self._cloning.remove(thread)
                if call >> 63:
                    self._passes.add((thread, verbs.PROCESS))
        delivered = 0 if event or number == _AT_CALL else number
        if self._may_go(thread):
            self._threads.discard(thread)
            _ptrace(_DETACH, thread, 0, delivered)
        elif event == _EVENT_STOP and number != signal.SIGTRAP:  # The process has been paused.
            _ptrace(_LISTEN, thread)
        else:
            _ptrace(_SYSCALL, thread, 0, delivered)

    def _entering(self, thread: int, call: int, args: Sequence[int]) -> None:
        if thread in self._doomed:
            if call not in _ALLOCATING[self._machine]:
                self._trap(thread)
        elif (name := self._names.get(call)) == "getsid":
            self._hear(thread, (args[0] & 0xFFFFFFFF) - verbs.BASE)
        elif not (name and self._is_judged(thread, name, args)):
            pass
        elif name == "io_uring_setup":  # Its sends could not be seen. Libraries fall back on ordinary calls.
            self._cancel(thread)
        elif action := self._process.action(name, args, self._is_accounted(thread), thread):
            kind, words = action
            if (thread, kind) in self._passes:
                self._passes.remove((thread, kind))
                if name == "clone3":
                    self._cloning.add(thread)
            elif not (self._permits[thread] or (kind == verbs.SOCKET and self._permits[0])) and self._forbids(words):
                if self._process.holds_allocator(name, args):
                    self._cancel(thread)
                    self._doomed.add(thread)
                else:
                    self._trap(thread)

    def _is_judged(self, thread: int, name: str, args: Sequence[int]) -> bool:
        if not self._has_caught_up(thread) or name.startswith("open"):
            return True
        if self._is_retrying and name.startswith("clone"):  # A bare fork is a shadow's.
            return not self._process.holds_allocator(name, args)
        return self._is_retrying and name in _SENDING

    def _is_accounted(self, thread: int) -> bool:
        """Whether a socket that this thread connects now may send. A retry's drivers go on using theirs."""
        is_drivers = self._is_retrying and bool(self._permits[thread] or self._permits[0])
        return is_drivers or (thread, verbs.SOCKET) in self._passes

    def _hear(self, thread: int, verb: int) -> None:
        if verb in (verbs.SOCKET, verbs.PROCESS, verbs.SIGNAL):
            self._passes.add((thread, verb))
        elif verb in (verbs.ENTER, verbs.LEAVE):
            self._permits[thread] += 1 if verb == verbs.ENTER else -1
        elif verb in (verbs.ENTER_ALL, verbs.LEAVE_ALL):
            self._permits[0] += 1 if verb == verbs.ENTER_ALL else -1
        elif verb == verbs.LIFT:
            self._is_lifted, self._free = True, self._threads - self._stragglers
            self._fetch_others(thread)
        elif verb == verbs.FREE:
            self._end_straggler(thread)
            self._free.add(thread)
        elif verb == verbs.RETRYING:
            self._is_retrying = True
        elif verb == verbs.RETRIED:
            self._on_retrys_open, self._is_retrying = None, False
            self._fetch_others(thread)
        elif verb - verbs.STRAGGLES in self._threads:
            self._stragglers.add(verb - verbs.STRAGGLES)

    def _trap(self, thread: int) -> None:
        self._cancel(thread)
        self._doomed.discard(thread)
        self._permits[thread] += 1  # From now on it runs only the code that parks.
        all_others = ctypes.c_uint64(~(1 << TRAP - 1))
        _ptrace(_SET_MASK, thread, ctypes.sizeof(all_others), ctypes.byref(all_others))
        number = {call: number for number, call in self._names.items()}["tgkill"]
        libc.syscall(number, self._pid, thread, int(TRAP))

    def _cancel(self, thread: int) -> None:
        if self._machine == "x86_64":
            _ptrace(_POKE_USER, thread, _X86_NUMBER, _NO_SUCH_CALL)
        else:
            number = ctypes.c_int(_NO_SUCH_CALL)
            _ptrace(_SET_REGISTERS, thread, _ARM_NUMBER, struct.pack("PN", ctypes.addressof(number), 4))
