"""Ends the waits of threads and tasks in the recorded order, so that they reach shared data in that order too.

A wait is the start or end of a tool call, a crossing, a part of a response, or a sleep or lock of the script's. A
replayed one takes no time, so without this the quickest thread would always win.
"""

from __future__ import annotations

from collections import Counter, deque
from time import monotonic, process_time, thread_time

from lookahead.process import origin, patience
from lookahead.process.threads import CROWD
from lookahead.record.past import START
from lookahead.record.trail import Woke
from lookahead.script.threads.baton import LATER, Baton, Bell, Consumers, seldom
from lookahead.script.threads.ticks import Ticks

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable, Generator, Iterable, Iterator
    from typing import Any

    from lookahead.record.past import Past
    from lookahead.script.journal import Journal
    from lookahead.script.threads.strands import Strand, Strands

# Seconds for which the process may stand idle before a wait that does not come is given up: the first, and later ones.
# Any order is one that Python could have taken. If it leads to other requests, output or files, those park the run.
_PATIENCE, _LESS_PATIENCE = 3.0, 0.3
_LONGEST_WORK = 600.0  # The same, while the process computes.
_CPU_OF_A_TICK = 0.0005  # At most. More is the work of another task.
_LONGEST_LOCK = 60.0  # The patience with a thread that has its turn, and is waiting for the lock itself.
_FIRST_RETURN = 0.25  # Live calls take time, in which the script starts its other threads. Replayed ones need some too.
_STARTING_HOLD = 0.01  # Less, since jobs that only compute would otherwise run one at a time.
_LIVE_HOLD, _REPLAYED_HOLD = 0.05, 0.25  # Seconds for which one that has woken may keep the others waiting.


class Order:
    def __init__(self, past: Past, journal: Journal, strands: Strands, give_up_of: Callable[[str], Any]) -> None:
        """`give_up_of` makes a `give_ups.GiveUp` of the given name."""
        self._journal, self._strands, self._give_up_of = journal, strands, give_up_of
        strands.takes_every_item = past.lacks.work_items
        self.baton, self.consumers = Baton(), Consumers()
        self._due = {wait: strand for wait, (_, strand) in past.wakes.items()} if past.has_threads else {}
        self._queue = deque(self._due)
        self._left = Counter(self._due.values())  # By strand.
        strands.awaited = dict.fromkeys(self._left)
        self._own: dict[int, deque[object]] = {}  # By strand: its waits in order, and some that it has passed.
        for wait, name in self._due.items():
            self._own.setdefault(name, deque()).append(wait)
        self._suspects = past.suspects
        self.on_diverted: Callable[[str, str], object] = lambda key, shown: None  # See `calls.last_steps`.
        self.await_output: Callable[[], Iterable[None]] = tuple  # See `output.sums`.
        self.has_others = past.has_threads  # A thread or task other than the main one has a place in the order.
        self._lacks_new_waits = past.lacks.later_waits
        self._bells: dict[Bell, object] = {}  # Those who are waiting for their turn, and their waits.
        self._arrived: dict[object, Bell] = {}  # By wait, until it is passed.
        self._first_return, self._passed_at, self._patience = 0.0, 0.0, _PATIENCE
        self._set_until: dict[object, float] = {}  # When each recorded timer that has been set will run out.
        self._timeouts: dict[object, int] = {}  # Those among them that are timeouts, and their strands.
        self._spent_waiting = 0.0  # CPU seconds.
        self._ticks = Ticks(past, journal)
        self._ticks_at: dict[int | None, float] = {}  # By strand: when a timer that `Ticks` left out will run out.
        self.idle_jobs: dict[int, int] = {}  # Counts for `workers`. Each new step clears them.

    def begin_step(self) -> None:
        self._ticks.settle(is_news=True)
        self.idle_jobs.clear()

    @property
    def is_over(self) -> bool:
        return not self._due

    @property
    def has_given_up(self) -> bool:
        """Whether some recorded wait did not come."""
        return self._patience != _PATIENCE

    def is_on_its_way(self) -> bool:
        """Whether the wait whose turn it is ends by itself, as a sleep does."""
        head = self._head()
        wakes_at = self._set_until.get(head) or self._ticks_at.get(self._due.get(head), 0)
        return head is not None and (self._due.get(head) in self._strands.asleep or monotonic() < wakes_at)

    def awaits_timer(self) -> bool:
        """Whether a timer that ran out in the record has been set again, and has yet to."""
        return any(wait in self._due for wait in list(self._set_until))

    def is_shared(self, strand: Strand) -> bool:
        """Whether the script has other threads or tasks than this one. A library's threads do not count."""
        return bool(strand.name or (self._strands.are_the_scripts and origin.other_threads()))

    def await_turn(self, step: int, is_replaying: bool) -> Iterator[Bell | None]:
        """A step has ended, and has its `End`. A negative one has begun.

        A task that is cancelled here never gets the outcome that is on record, so replay must not give it either.
        """
        strand, is_recorded = self._strands.current(), step in self._due
        if not (is_recorded or step > 0):
            return
        has_baton, began = self.baton.is_with(strand), monotonic()
        give_up = self._give_up_of(f"turn.{step}") if strand.is_task and step > 0 else None
        try:
            is_live = yield from self._await_turn(step, is_replaying, strand, self.is_shared(strand))
        except GeneratorExit:
            if give_up and not is_recorded:
                give_up.note(began)
            raise
        if is_live:
            self._note(None if has_baton else step, strand)
        if give_up:
            yield from give_up.hold(monotonic())

    def await_rest(self) -> Iterator[Bell]:
        """A new step comes after all that was recorded."""
        if self._queue and not self._left[self._strands.current().name]:
            yield from self._await_head(None, Bell())

    def wake(
        self, wait: tuple[object, ...], is_replaying: bool, is_new: bool = False, is_idle: bool = True
    ) -> Iterator[Bell]:
        """For a wait that has no `End` to give its place. Its name starts with the step that it lies in.

        Records before format 3 lack the kinds that are `is_new`. One that `is_idle` may be a heartbeat.
        """
        strand = self._strands.current()
        return self._wake(wait, is_replaying, strand, self.is_shared(strand), is_new, is_idle)

    def wake_timer(
        self, wait: tuple[object, ...], strand: Strand, seconds: float, is_timeout: bool, is_new: bool
    ) -> Generator[Bell, None, None]:
        """Call as `strand` sets it, and iterate once it has run out."""
        if wait in self._due:
            self._set_until[wait] = monotonic() + seconds
            if is_timeout and seconds:
                self._timeouts[wait] = strand.name
        elif self._queue and self._ticks.had_ended(wait):
            self._ticks_at[strand.name], is_timeout = monotonic() + seconds, False
        is_held = is_timeout and self._queue and wait not in self._due and not (is_new and self._lacks_new_waits)

        def ticks() -> Generator[Bell, None, None]:
            if is_held:  # It had not ended in the run. Replay's time is not the script's, so it starts again later.
                yield from self._await_head(None, bell := Bell())
                while (left := self._passed_at + seconds - monotonic()) > 0:
                    bell.seconds = left
                    yield bell
            yield from self._wake(wait, False, strand, True, is_new, is_idle=seconds != 0)

        return ticks()

    def wake_librarys_timer(
        self, wait: tuple[object, ...], strand: Strand, seconds: float
    ) -> Generator[Bell, None, None]:
        """As `wake_timer`, but one that is not on record is never held back, since earlier releases noted none."""
        if is_recorded := wait in self._due:
            self._set_until[wait] = monotonic() + seconds

        def ticks() -> Generator[Bell, None, None]:
            if is_recorded:
                yield from self._wake(wait, False, strand, True, True, is_idle=True)
            elif self.is_over and not self._ticks.holds_back(wait, strand.name):
                self._note(wait, strand, is_news=False)

        return ticks()

    def await_start(self, strand: Strand, may_be_unrecorded: bool) -> Iterator[Bell]:
        """A job is about to begin, and may read what the others change, such as a counter, before its first call."""
        if (wait := (0, strand.name, START)) in self._due:
            yield from self._await_turn(wait, False, strand, True)
        elif not (self._left[strand.name] or (self._queue and (may_be_unrecorded or self._lacks_new_waits))):
            yield from self._await_head(None, bell := Bell())
            yield from self.baton.take(strand, bell, _STARTING_HOLD)
            self._journal.add(Woke(wait, strand.name))

    def await_lock(self, wait: tuple[object, ...], is_replaying: bool) -> Iterator[Bell]:
        """Yields until this thread may take a lock. It keeps its turn until it calls `leave`."""
        strand = self._strands.current()
        if wait in self._due:
            yield from self._await_head(wait, bell := Bell())
            yield from self.baton.take(strand, bell, _REPLAYED_HOLD)
        elif not (self._lacks_new_waits or is_replaying):
            yield from self.await_rest()

    def skip_locks(self, name: int, until: object = None) -> None:
        """A strand has gone past these without taking them, as when another has just done what the lock guards."""
        while (first := self.first_of(name)) != until and _is_lock(first):
            self.leave(first)

    def note_lock(self, wait: tuple[object, ...], is_replaying: bool) -> None:
        if not (self._queue or is_replaying):
            self._note(wait, self._strands.current())

    def leave(self, wait: object) -> None:
        """The next may go."""
        with self._journal.lock:
            self._arrived.pop(wait, None)
            self._timeouts.pop(wait, None)
            if wait not in self._due:
                return
            self._left[self._due.pop(wait)] -= 1
            head, self._passed_at = self._head(), monotonic()
            for bell in list(self._bells) if head is None else [self._arrived[head]] if head in self._arrived else ():
                bell.ring()

    def _wake(
        self, wait: tuple[object, ...], is_replaying: bool, strand: Strand, is_shared: bool, is_new: bool, is_idle: bool
    ) -> Iterator[Bell]:
        is_replaying = is_replaying or (is_new and self._lacks_new_waits and bool(self._queue))
        is_live = yield from self._await_turn(wait, is_replaying, strand, is_shared)
        if is_live and not (is_idle and self._ticks.holds_back(wait, strand.name)):
            self._note(wait, strand, is_news=not is_idle)

    def _await_turn(
        self, wait: object, is_replaying: bool, strand: Strand, is_shared: bool
    ) -> Generator[Bell, None, bool]:
        """Yields until the waits that ended before this one have done so again, and been seen to. True if it is new."""
        if wait not in self._due:
            yield from self._await_timeout(strand)
            if is_replaying or self._left[strand.name] or strand.passed == wait:
                return False
            if not is_shared:  # The others have ended, and what they did has to come before this.
                return self.has_others and not self._queue and type(wait) is tuple
            yield from self._await_head(None, bell := Bell())
            yield from self.baton.take(strand, bell, _LIVE_HOLD)
            return True
        try:
            yield from self._await_head(wait, bell := Bell())
            if not self._first_return and self._due.get(wait, 1) and not (type(wait) is int and wait < 0):
                self._first_return = monotonic() + _FIRST_RETURN
            while (left := self._first_return - monotonic()) > 0:
                bell.seconds = left
                yield bell
            yield from self.baton.take(strand, bell, _REPLAYED_HOLD)
            yield from self.consumers.await_rest(strand, bell)
            strand.passed = wait
        finally:
            self.leave(wait)
        return False

    def _await_timeout(self, strand: Strand) -> Iterator[Bell]:
        """If the next thing on record for this task is that its time ran out, its present wait did not end before."""
        if strand.name in self._timeouts.values():
            first = self.first_of(strand.name)
            bell, deadline = Bell(), self._set_until.get(first, 0) + _LONGEST_LOCK
            while first in self._timeouts and monotonic() < deadline:
                self.baton.rest_unless_in_loop()
                yield bell
                if bell.blocks:  # The timer cannot run out while its loop is held up.
                    return

    def _note(self, wait: object, strand: Strand, is_news: bool = True) -> None:
        """What the script does next may reach a file at once, so the order has to be on its way to being saved."""
        self.has_others = self.has_others or bool(strand.name)
        self._ticks.settle(is_news)
        if wait:
            self._journal.add(Woke(wait, strand.name))
        self._journal.flush()

    def _await_head(self, wait: object, bell: Bell) -> Iterator[Bell]:
        last, since, idle_since, worked = None, 0.0, 0.0, 0.0
        with self._journal.lock:
            self._bells[bell] = wait
        self.consumers.leaves()
        if wait is not None:
            self._arrived[wait] = bell
            self.skip_locks(self._due.get(wait, 0), wait)
        try:
            if len(self._bells) > CROWD and self._is_ahead_of(wait):  # Others are watching, and this costs less.
                self.baton.rest_unless_in_loop()
                bell.seconds = seldom(len(self._bells))
                yield bell
            while self._is_ahead_of(wait) and (head := self._head()) is not None:
                now, cpu = patience.now(), process_time() - self._spent_waiting
                diverted = self._suspects and self._suspect_at(head)
                if head is not last or (self.is_on_its_way() and not diverted):
                    last, since, idle_since, worked = head, now, now, cpu
                elif patience.has_run_out(idle_since, _LONGEST_LOCK if self._may_get_lock(head) else self._patience):
                    is_at_work = cpu - worked > self._patience / 4 and now < since + _LONGEST_WORK
                    if is_at_work and not self._strands.has_ended(self._due.get(head)):
                        idle_since, worked = now, cpu
                    else:
                        if diverted:
                            self.on_diverted(diverted, self._suspects[diverted].shown)
                        self._patience = _LESS_PATIENCE
                        self._give_up(head)
                self.baton.rest() if bell.blocks else self.baton.rest_unless_in_loop()
                with self._journal.lock:  # One is enough to watch for a wait that does not come.
                    bell.seconds = LATER if next(iter(self._bells)) is bell else seldom(len(self._bells))
                before = thread_time()
                yield bell
                self._spent_waiting += min(thread_time() - before, _CPU_OF_A_TICK) + _CPU_OF_A_TICK / 10
        finally:
            with self._journal.lock:
                was_watcher = next(iter(self._bells)) is bell
                del self._bells[bell]
                if was_watcher and self._bells:
                    next(iter(self._bells)).ring()

    def _is_ahead_of(self, wait: object) -> bool:
        """Whether a recorded wait has to end before this one may. With None, whether any is left."""
        return (head := self._head()) is not None and head != wait and (wait is None or wait in self._due)

    def _suspect_at(self, head: Any) -> str | None:
        """A key to settle, if this is the beginning of a call that a thread made as Ctrl-C stopped the script."""
        step, strand = -head if type(head) is int else head[0] * (len(head) == 2), self._due.get(head)
        return next((key for key, one in self._suspects.items() if not one.is_job and one.covers(strand, step)), None)

    def _may_get_lock(self, head: object) -> bool:
        """Whether the thread whose turn it is waits for a lock, and another is free to release that."""
        with self._journal.lock:
            return head in self._arrived and sum(bell.blocks for bell in self._bells) < origin.other_threads()

    def first_of(self, name: int) -> object:
        with self._journal.lock:
            waits = self._own.get(name) or deque()
            while waits and waits[0] not in self._due:
                waits.popleft()
            return waits[0] if waits else None

    def _head(self) -> object:
        with self._journal.lock:
            while self._queue and self._queue[0] not in self._due:
                self._queue.popleft()
            return self._queue[0] if self._queue else None

    def _give_up(self, wait: object) -> None:
        """A thread that has not come for one wait will not come for its later ones. The main thread may."""
        strand = self._due.get(wait)
        if _is_lock(wait):
            return self.skip_locks(strand or 0)
        for other in [other for other, whose in self._due.copy().items() if whose == strand] if strand else [wait]:
            self.leave(other)
        return None


def _is_lock(wait: object) -> bool:
    return type(wait) is tuple and wait[2:3] == ("lock",)
