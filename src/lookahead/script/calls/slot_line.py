"""The script's tool calls that hold a slot of one quota, or wait for one.

A tool may wait for anything, such as a semaphore or a client's connection, whose holder needs a slot to go on. So no
call waits behind one of lower rank that has sent nothing yet. That one gives its slot up, or goes to the back. A
request has the highest rank, as has a tool that is about to send. Another's grows with the number of tools it is in.

A task cannot wait for a slot as it writes to a socket. So one that may yet do so gives its slot up only after a while.
So does a tool whose commands have ended and whose sockets are closed. After a longer while, a task does so for a call
of another quota too, which it may be waiting for, as the tasks of other runs wait for its own. So does a blocked tool.
"""

from __future__ import annotations

from collections import defaultdict
from contextlib import contextmanager
from itertools import islice
from math import inf

from lookahead.process import patience
from lookahead.process.threads import RLock, pause

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable, Iterator
    from typing import Protocol

    class Slot(Protocol):
        key: str | None
        rank: float
        has_sent: bool
        asks: int
        is_async: bool

        def is_idle(self) -> bool: ...
        def is_blocked(self) -> bool: ...
        def gives_way_at_once(self) -> bool: ...
        def start_thread(self, work: Callable[[], None]) -> None: ...
        def send_need(self) -> None: ...
        def step_back(self) -> None: ...
        def give_way(self) -> None: ...


_MOST_ASKING = 32  # Of the tasks that have yet to begin, since each request sends them to the back.
_MOST_STEPS_BACK = 8
_PATIENCE, _LONGEST_WORK = 2.0, 600.0  # Seconds in a call's way: for an idle tool, and for one that may be at work.
_OTHERS_PATIENCE = 10.0
_LONGEST_CALL = 30.0  # What a tool has sent is taken to be over once it has waited so long for something else.
_LOOK = 0.1


class Line:
    lock = RLock()  # One for all, since a call looks at every line.

    def __init__(self) -> None:
        self.holders: dict[Slot, float] = {}  # Since when each has had its slot.
        self._behind: list[tuple[float, float, Callable[[], object]]] = []  # Calls that have spared one: see `_watch`.
        self._tasks: dict[Slot, None] = {}  # Those that wait, and are inside no tool.
        self._others: dict[Slot, None] = {}
        self._passing = 0

    def has(self, slot: Slot) -> bool:
        return slot in self._tasks or slot in self._others

    @property
    def asking(self) -> int:
        """How many are at the front, and so have asked the gateway."""
        return len(self._others) + min(len(self._tasks), _MOST_ASKING)

    @property
    def length(self) -> int:
        return len(self._others) + len(self._tasks)

    def join(self, slot: Slot, is_task: bool) -> None:
        with self.lock, self.going_first(lambda: self.has(slot), slot.rank):
            (self._tasks if is_task and not slot.rank else self._others)[slot] = None

    def stop_waiting(self, slot: Slot) -> None:
        with self.lock:
            if self.has(slot):
                self._tasks.pop(slot, None)
                self._others.pop(slot, None)
                self._ask()

    @contextmanager
    def going_first(self, may_wait: Callable[[], object], rank: float = inf) -> Iterator[None]:
        """Around the asking for a slot. `may_wait` says later whether the call may still be without one."""
        for line in lines.copy().values():
            if line is not self and line.holders:
                line._note_behind(may_wait, -inf, [*islice(line.holders.copy(), 1)])
        try:
            with self.lock:
                self._passing += 1
                if rank:
                    self._note_behind(may_wait, rank, self._clear_way(rank))
            yield
        finally:
            with self.lock:
                self._passing -= 1
                self._ask()

    def _note_behind(self, may_wait: Callable[[], object], rank: float, spared: list[Slot]) -> None:
        """A call of another quota has the rank `-inf`."""
        with self.lock:
            if spared:
                self._behind.append((patience.now(), rank, may_wait))
                if len(self._behind) == 1:
                    spared[0].start_thread(self._watch)

    def _clear_way(self, rank: float) -> list[Slot]:
        """Returns some that may still be in the way. The first in line steps back only so often, lest it starve."""
        firsts = [*islice(self._others, 1), *islice(self._tasks, 1)]
        staying = [slot for slot in firsts if slot.asks > _MOST_STEPS_BACK]
        for slot in self._front():
            if slot.key and slot.rank < rank and slot not in staying:
                slot.step_back()
        for slot in list(self.holders):
            if slot.rank < rank and not slot.has_sent and slot.gives_way_at_once():
                slot.give_way()
        return [*(slot for slot in self._front() if slot.key), *staying, *islice(self.holders, 1)]

    def _watch(self) -> None:
        blocked: dict[Slot, float] = {}  # Since when.
        while True:
            pause(_LOOK)
            with self.lock:
                now, self._behind = patience.now(), [one for one in self._behind if one[2]()]
                began = {rank: since for since, rank, _ in reversed(self._behind)}  # The oldest of each rank.
                blocked = {slot: blocked.get(slot, now) for slot in self.holders.copy() if slot.is_blocked()}
                for slot, since in self.holders.copy().items():
                    above = [began[rank] for rank in began if rank > slot.rank or rank == inf]
                    in_the_way = now - max(since, min(above, default=now))
                    in_others_way = now - max(since, began.get(-inf, now))
                    is_due = in_the_way > _PATIENCE or (slot.is_async and in_others_way > _OTHERS_PATIENCE)
                    longest = max(in_the_way, in_others_way)
                    is_stuck = min(longest, now - blocked.get(slot, now)) > _LONGEST_CALL
                    if longest > _LONGEST_WORK or is_stuck or (is_due and slot.is_idle()):
                        slot.give_way()
                if not self._behind:
                    return

    def _front(self) -> list[Slot]:
        return [*self._others, *islice(self._tasks, _MOST_ASKING)]

    def _ask(self) -> None:
        if not self._passing:
            for slot in sorted((slot for slot in self._front() if not slot.key), key=lambda slot: -slot.rank):
                slot.send_need()


lines: defaultdict[str | None, Line] = defaultdict(Line)
"""By quota."""
