"""The looks at a queue that do not wait, `get_nowait`, `empty` and `qsize`, of the only thread that takes from it.

What one finds depends on how far other threads have got, and may decide where a batch ends. So the record says how many
items had been taken and had arrived, whenever a look finds that changed. On replay that look waits for those, and later
puts wait for the look. How often the script polls is not held to, since that may depend on anything. A look's answer is
always the queue's own: a script may compare it with a flag, of which the record knows nothing.
"""

from __future__ import annotations

from _weakref import ref
from collections import deque
from contextlib import contextmanager, nullcontext
from time import process_time

from lookahead.process import patience
from lookahead.process.threads import get_ident, pause
from lookahead.record import facts

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable, Iterator
    from contextlib import AbstractContextManager
    from typing import Any

    from lookahead.script.calls.last_steps import LastSteps
    from lookahead.script.replay.steps import Steps

_MOST = 200_000  # In one attempt. Later ones are not recorded.
_TICK = 0.001
# Seconds for which the process may stand idle before a queue is given up, at first and at least. And while it computes.
_PATIENCE, _LEAST_PATIENCE, _LONGEST_WORK = 3.0, 0.03, 60.0
_AT_ONCE = nullcontext()


class _Queue:
    def __init__(self, kind: facts.Fact, due: deque[Any], reference: object) -> None:
        self.kind, self.reference = kind, reference
        self.due = due  # The looks that replay has yet to make: how many items had been taken, and had arrived.
        self.line: deque[object] = deque()  # The puts that replay is holding, in their order.
        self.admitted = self.taken = 0
        self.takers: set[int] = set()
        self.was_empty = False
        self.is_off = False  # Once a look is left out, later ones would take its place.
        self.last = -1, -1  # What the last look found.

    def let_go(self) -> None:
        self.is_off, self.due = True, deque()

    def admits(self, put: object) -> bool:
        look = _first(self.due)
        return self.line[0] is put and (look is None or self.admitted < look[1])

    def skip_looks(self, before: int) -> None:
        """The taker has gone past those at fewer items taken."""
        while (look := _first(due := self.due)) and look[0] < before:
            due.popleft()


class Glances:
    def __init__(self, steps: Steps, last_steps: LastSteps) -> None:
        self._last_steps = last_steps
        self._steps, self._room, self._patience = steps, _MOST, _PATIENCE
        self._queues: dict[int, _Queue] = {}  # By id.

    def follow(self, queue: object) -> None:
        """It has just been made. One of a tool's own is not followed, since replay skips the tool."""
        steps, queues, identity = self._steps, self._queues, id(queue)
        if steps.detached or steps.scope.get() is not steps.root:
            return
        due = deque(steps.facts.all(kind := facts.GLANCE.of(steps.strands.name_glanced())))
        queues[identity] = _Queue(kind, due, ref(queue, lambda _: queues.pop(identity, None)))

    def turn_to_put(self, queue: object) -> AbstractContextManager[None]:
        known = self._queues.get(id(queue))
        return self._in_line(known) if known and not (known.is_off or self._steps.detached) else _AT_ONCE

    @contextmanager
    def _in_line(self, known: _Queue) -> Iterator[None]:
        this = object()
        if is_held := bool(known.due or known.line):
            known.line.append(this)
        try:
            if is_held and get_ident() not in known.takers:
                self._await(known, lambda: known.admits(this))
            yield
            known.admitted += 1
        finally:
            if is_held:
                known.line.remove(this)

    def is_asked(self, queue: object, blocks: bool, size: Callable[[object], int]) -> None:
        """This thread asks for an item."""
        if known := self._queues.get(id(queue)):
            known.was_empty = known.was_empty or not (self._last_steps.may_be_stopping() or size(queue))
            known.takers.add(get_ident())
            if len(known.takers) > 1 or self._steps.scope.get() is not self._steps.root:
                known.let_go()
            elif blocks:
                known.skip_looks(known.taken + 1)

    def count(self, queue: object, item: Any) -> Any:
        """It has just been taken."""
        if known := self._queues.get(id(queue)):
            known.taken += 1
            known.skip_looks(known.taken)
        return item

    def look(self, queue: object, size: Callable[[], int]) -> int | None:
        """How many items it holds, or None if this look is not one to record."""
        known = self._queues.get(id(queue)) if self._steps.strands.are_the_scripts else None
        if not known or known.is_off or get_ident() not in known.takers or self._steps.detached:
            return None
        admitted, found = known.admitted, size()
        if (known.taken, known.taken + found) == known.last:
            return found
        if (look := _first(due := known.due)) is None:
            self._note(known, admitted, found)
        elif look[0] == known.taken:
            self._await(known, lambda: known.taken + size() >= look[1])
            found = size()
            known.was_empty |= not found
            due.popleft()
        known.last = known.taken, known.taken + found
        return found

    def _await(self, known: _Queue, is_ready: Callable[[], bool]) -> None:
        """It gives the queue up once nothing is being replayed, computed or slept through."""
        steps, last, cpu = self._steps, None, 0.0
        began = changed = idle_since = patience.now()
        while not (is_ready() or known.is_off):
            steps.order.baton.rest()
            pause(min(_TICK, (patience.now() - began) / 4))
            now, state = patience.now(), (len(known.due), known.taken, known.admitted, steps.count)
            if state != last:
                last, changed, idle_since, cpu = state, now, now, process_time()
            elif steps.order.is_on_its_way() and now < changed + _LONGEST_WORK:
                idle_since, cpu = now, process_time()
            elif patience.has_run_out(idle_since, self._patience):
                if process_time() - cpu < (now - idle_since) / 4 or now > changed + _LONGEST_WORK:
                    self._patience = max(_LEAST_PATIENCE, self._patience / 10)
                    known.let_go()
                idle_since, cpu = now, process_time()

    def _note(self, known: _Queue, admitted: int, size: int) -> None:
        """A queue that has lost items, as by dropping repeats, cannot be followed by counting."""
        steps = self._steps
        if self._last_steps.may_be_stopping():
            known.is_off |= self._may_be_clean_ups(known)
        else:
            known.was_empty |= not size
        known.is_off |= self._room <= 0 or admitted > known.taken + size or steps.scope.get() is not steps.root
        if not known.is_off:
            self._room -= 1
            steps.facts.note(known.kind, (known.taken, known.taken + size))

    def _may_be_clean_ups(self, known: _Queue) -> bool:
        """Whether a resume, which hears no signal, may find this queue otherwise.

        One that has never been empty may have been cleared, to make its worker end.
        """
        steps = self._steps
        return get_ident() == steps.main_thread or self._last_steps.is_diverted() or not known.was_empty


def _first(looks: deque[Any]) -> Any:
    try:
        return looks[0]
    except IndexError:  # Another thread may have just made the last.
        return None
