"""The script's tool calls that hold a slot of one quota, or wait for one.

A tool may wait for anything, such as a semaphore or a client's connection, whose holder needs a slot to go on. So no
call waits behind one of lower rank that has sent nothing yet. That one gives its slot up, or goes to the back. A
request has the highest rank, and a tool's rank grows with the number of tools that it is inside.
"""

from __future__ import annotations

from collections import defaultdict
from contextlib import contextmanager
from itertools import islice
from math import inf

from lookahead.core.threads import RLock

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Iterator
    from typing import Protocol

    class Slot(Protocol):
        key: str | None
        rank: float
        has_sent: bool

        def send_need(self) -> None: ...
        def step_back(self) -> None: ...
        def give_way(self) -> None: ...


_MOST_ASKING = 32  # Of the tasks that have yet to begin, since each request sends them to the back.


class Line:
    def __init__(self) -> None:
        self.lock = RLock()
        self.holders: dict[Slot, None] = {}
        self._tasks: dict[Slot, None] = {}  # Those that wait, and are inside no tool.
        self._others: dict[Slot, None] = {}
        self._passing = 0

    def has(self, slot: Slot) -> bool:
        return slot in self._tasks or slot in self._others

    def join(self, slot: Slot, is_task: bool) -> None:
        with self.lock, self.going_first(slot.rank):
            (self._tasks if is_task and not slot.rank else self._others)[slot] = None

    def stop_waiting(self, slot: Slot) -> None:
        with self.lock:
            if self.has(slot):
                self._tasks.pop(slot, None)
                self._others.pop(slot, None)
                self._ask()

    @contextmanager
    def going_first(self, rank: float = inf) -> Iterator[None]:
        """Around the asking for a slot."""
        try:
            with self.lock:
                self._passing += 1
                for slot in self._front() if rank else ():
                    if slot.key and slot.rank < rank:
                        slot.step_back()
                for slot in list(self.holders) if rank else ():
                    if slot.has_sent:
                        del self.holders[slot]
                    elif slot.rank < rank:
                        slot.give_way()
            yield
        finally:
            with self.lock:
                self._passing -= 1
                self._ask()

    def _front(self) -> list[Slot]:
        return [*self._others, *islice(self._tasks, _MOST_ASKING)]

    def _ask(self) -> None:
        if not self._passing:
            for slot in sorted((slot for slot in self._front() if not slot.key), key=lambda slot: -slot.rank):
                slot.send_need()


lines: defaultdict[str | None, Line] = defaultdict(Line)
"""By quota."""
