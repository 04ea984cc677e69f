"""Lets one thread or task at a time deal with what it has waited for, both live and on replay.

Two answers that come together would otherwise reach the script's data in an order that no record shows. Whoever has
woken holds the baton until it waits again. One that computes for long loses it, so nobody is held up for long.
"""

from __future__ import annotations

import _thread
import sys
from collections import Counter
from contextlib import suppress
from time import monotonic

from lookahead.process import proc
from lookahead.process.threads import CROWD, RLock, lock_to_wait_on, step_aside

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable, Iterator
    from typing import Any

    from lookahead.script.threads.strands import Strand

SOON, LATER, SELDOM = 0.002, 0.05, 1.0
"""Seconds after which a waiter looks again unrung: if it watches another thread, the record, or nothing."""

_MOST_ROUNDS = 50  # Of an event loop that never runs out of work.
_CONSUMES_IN = 0.05
_here = _thread._local()


def seldom(waiters: int) -> float:
    """Return after how long one of so many waiters looks again unrung. All together, they look no more often."""
    return SELDOM * (1 + waiters // CROWD)


def get_native_id() -> int:
    """It is kept, since a replay is traced, and so pays dearly for each system call."""
    if not (known := vars(_here).get("id")):
        known = _here.id = _thread.get_native_id()
    return known


class Bell:
    """A waiter yields this. Whoever drives it comes back when it rings, or after `seconds`."""

    def __init__(self) -> None:
        self.thread, self.seconds = get_native_id(), LATER
        self.blocks = False  # Its whole thread waits with it, and so does any event loop there.
        self._has_rung = False
        self._wake: Callable[[], object] | None = None

    def ring(self) -> None:
        self._has_rung = True
        if wake := self._wake:
            with suppress(RuntimeError):  # It has been woken already, or its loop has ended.
                wake()

    def sit(self) -> None:
        if self.blocks:  # The first time, the waiter has to look again, knowing that.
            lock = lock_to_wait_on()
            lock.acquire()
            self._wake = lock.release
            if not self._has_rung:
                step_aside()
                lock.acquire(True, self.seconds)
        self.blocks, self._wake, self._has_rung = True, None, False

    def call_back(self, loop: Any, callback: Callable[[], object]) -> None:
        timers: list[Any] = []

        def once() -> None:
            if timers:
                self._wake, self._has_rung = None, False
                timers.pop().cancel()
                callback()

        timers.append(loop.call_later(self.seconds, once))
        thread = get_native_id()
        self._wake = lambda: (loop.call_soon if _is_at_work(loop, thread) else loop.call_soon_threadsafe)(once)
        if self._has_rung:
            loop.call_soon(once)


class _Hold:
    def __init__(self, strand: Strand, thread: int, limit: float) -> None:
        self.strand, self.thread, self._limit = strand, thread, limit
        self.is_in_loop = False
        self._began = self._since = self._looked_at = monotonic()
        self._seen: tuple[float, float] | None = None
        self._waited: float | None = None

    def renew(self) -> None:
        self._began, self._waited = monotonic(), None

    def has_lapsed(self) -> bool:
        """Whether its thread is blocked, has ended or has had its time. Waiting for a core does not use that up."""
        task, now = f"self/task/{self.thread}", monotonic()
        if now < self._looked_at + SOON / 2:  # However many are in line, they look only so often.
            return False
        self._looked_at = now
        state, seen = proc.status(task)[:1], proc.cpu_seconds(task)
        self._waited = seen[1] if self._waited is None else self._waited
        if state == [b"R"] and seen == self._seen:
            return False
        if state != [b"S"] or seen != self._seen:
            self._seen, self._since = seen, now
        # A thread that only waits for the interpreter stirs once in each switch interval.
        is_blocked = now > self._since + 1.5 * sys.getswitchinterval()
        return not state or is_blocked or now - (seen[1] - self._waited) > self._began + self._limit


class Baton:
    def __init__(self) -> None:
        self._lock = RLock()
        self._hold: _Hold | None = None
        self._line: dict[Bell, None] = {}

    def is_with(self, strand: Strand) -> bool:
        return bool((hold := self._hold) and hold.strand is strand)

    def take(self, strand: Strand, bell: Bell, limit: float) -> Iterator[Bell]:
        """Yields until `strand` has it, which is for at most `limit` seconds."""
        try:
            while not self._try(strand, bell, limit):
                yield bell
        finally:
            with self._lock:
                self._line.pop(bell, None)
                self._ring()

    def keep(self) -> None:
        """This thread's time has gone to the runtime's work, which must not cost it its turn."""
        if (hold := self._hold) and hold.thread == get_native_id():
            hold.renew()

    def rest(self) -> None:
        """This thread is about to block."""
        if (hold := self._hold) and hold.thread == get_native_id():
            self._drop(hold)

    def rest_unless_in_loop(self) -> None:
        """What this thread's tasks do is seen to when their loop runs out of work."""
        if (hold := self._hold) and not hold.is_in_loop:
            self.rest()

    def _try(self, strand: Strand, bell: Bell, limit: float) -> bool:
        loop = None if bell.blocks else _running_loop()
        if hold := self._hold:
            is_here = hold.thread == bell.thread
            if (hold.strand is strand or not (loop and hold.is_in_loop is loop)) if is_here else hold.has_lapsed():
                self._drop(hold, is_taken=is_here)
        with self._lock:
            first = next((other for other in self._line if other.thread == bell.thread), bell)
            is_next = not loop or first is bell or bool(hold and hold.strand is strand)
            if self._hold or not is_next:
                self._line[bell] = None
                is_watching = self._hold and self._hold.thread != bell.thread
                place = 1 if next(iter(self._line)) is bell else len(self._line)
                bell.seconds = min(seldom(place), (SOON if is_watching else LATER) * place**2)
                return False
            self._hold = hold = _Hold(strand, bell.thread, limit)
        if loop := loop or _running_loop():
            hold.is_in_loop = loop
            loop.call_soon(self._await_idle, loop, hold, _MOST_ROUNDS)
        return True

    def _await_idle(self, loop: Any, hold: _Hold, rounds: int) -> None:
        if self._hold is hold and rounds and getattr(loop, "_ready", True):
            loop.call_soon(self._await_idle, loop, hold, rounds - 1)
        else:
            if self._line:
                loop.call_soon(bool)  # So the next in line is rung without a system call: see `_is_at_work`.
            self._drop(hold)

    def _drop(self, hold: _Hold, is_taken: bool = False) -> None:
        with self._lock:
            if self._hold is hold:
                self._hold = None
                if not is_taken:
                    self._ring()

    def _ring(self) -> None:
        """The first in line may take it, or has a new holder to watch."""
        if (first := next(iter(self._line), None)) and not (self._hold and self._hold.thread == first.thread):
            first.ring()


class Consumers:
    """The threads that take what others produce. Live, they had the time between two answers to deal with each."""

    def __init__(self) -> None:
        self._conditions: dict[int, Any] = {}  # By thread: the one that it waits on, or None since it has woken.
        self._bell: Bell | None = None

    def waits(self, condition: Any) -> None:
        """This thread waits on a `threading.Condition`, or with None it has stopped waiting."""
        self._conditions[get_native_id()] = condition
        if condition and (bell := self._bell):
            bell.ring()

    def leaves(self) -> None:
        """This thread now goes by the recorded order."""
        if self._conditions.pop(get_native_id(), self) is None and (bell := self._bell):
            bell.ring()

    def await_rest(self, strand: Strand, bell: Bell) -> Iterator[Bell]:
        """Yields until each that has been woken waits again, or has computed for a while."""
        watched: dict[int, _Hold] = {}
        self._bell = bell
        while stirred := self._stirred() - {bell.thread}:
            bell.seconds = SOON
            yield bell
            for thread in stirred & self._stirred():
                if watched.setdefault(thread, _Hold(strand, thread, _CONSUMES_IN)).has_lapsed():
                    self._conditions.pop(thread, None)
        self._bell = None

    def _stirred(self) -> set[int]:
        waiting = self._conditions.copy()
        counts = Counter(waiting.values())
        return {thread for thread, one in waiting.items() if one is None or len(one._waiters) < counts[one]}


def _is_at_work(loop: Any, thread: int) -> bool:
    """Whether this is that loop's thread, and the loop needs no waking. A signal's handler may find it asleep."""
    return get_native_id() == thread and bool(getattr(loop, "_ready", None) or loop in _tasks_by_loop())


def _tasks_by_loop() -> Any:
    return getattr(sys.modules["asyncio.tasks"], "_current_tasks", ())


def _running_loop() -> Any:
    return (events := sys.modules.get("asyncio.events")) and events._get_running_loop()
