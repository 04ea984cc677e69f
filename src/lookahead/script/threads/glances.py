"""The looks at a queue that do not wait, `get_nowait`, `empty` and `qsize`, of the only thread that takes from it.

What one finds depends on how far other threads have got, and may decide where a batch ends. So the record says how many
items had arrived by then. On replay the look waits for those, and later puts wait for the look. Its answer is always
the queue's own: a script may compare it with a flag, of which the record knows nothing.
"""

from __future__ import annotations

from _weakref import ref
from collections import deque
from contextlib import contextmanager, nullcontext
from time import monotonic, process_time

from lookahead.core.threads import get_ident, pause
from lookahead.script.journal.trail import Input

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable, Iterator
    from contextlib import AbstractContextManager
    from typing import Any

    from lookahead.script.interfaces import Runtime

_MOST = 200_000  # In one attempt. Later ones are not recorded.
_SPIN_SECONDS = 0.001  # Equal looks that come so close together are only counted. The count is saved as a negative.
_PATIENCE, _LONGEST_ORDER, _LONGEST_WORK = 5.0, 60.0, 600.0
_AT_ONCE = nullcontext()


class _Queue:
    def __init__(self, kind: str, due: deque[Any], reference: object) -> None:
        self.kind, self.reference = kind, reference
        self.due = due  # The looks that replay has yet to make: how many items had arrived, and how many saw that.
        self.line: deque[object] = deque()  # The puts that replay is holding, in their order.
        self.admitted = self.taken = 0
        self.takers: set[int] = set()
        self.was_empty = False
        self.is_off = False  # Once a look is left out, later ones would take its place.
        self.last, self.looked_at, self.spins = (-1, -1, -1), 0.0, 0

    def let_go(self) -> None:
        self.is_off, self.due = True, deque()

    def admits(self, put: object) -> bool:
        looks = _first(self.due)
        return self.line[0] is put and (looks is None or self.admitted < looks[0])


class Glances:
    def __init__(self, runtime: Runtime) -> None:
        self._runtime, self._room = runtime, _MOST
        self._queues: dict[int, _Queue] = {}  # By id.

    def follow(self, queue: object) -> None:
        """It has just been made. One of a tool's own is not followed, since replay skips the tool."""
        runtime, queues, identity = self._runtime, self._queues, id(queue)
        if runtime.detached or runtime.scope.get() is not runtime.root:
            return
        kind, earlier = f"glance {runtime.strands.name_glanced()}", runtime.root.earlier
        due: deque[list[int]] = deque()
        for value in earlier.inputs.get((-1, kind), ()) if earlier else ():
            due.append([value, 1] if value >= 0 else [due[-1][0], -value])
        queues[identity] = _Queue(kind, due, ref(queue, lambda _: queues.pop(identity, None)))

    def turn_to_put(self, queue: object) -> AbstractContextManager[None]:
        known = self._queues.get(id(queue))
        return self._in_line(known) if known and not (known.is_off or self._runtime.detached) else _AT_ONCE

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

    def is_asked(self, queue: object, size: Callable[[object], int]) -> None:
        """This thread asks for an item."""
        if known := self._queues.get(id(queue)):
            known.was_empty = known.was_empty or not (self._runtime.last_steps.may_be_stopping() or size(queue))
            known.takers.add(get_ident())
            if len(known.takers) > 1 or self._runtime.scope.get() is not self._runtime.root:
                known.let_go()

    def count(self, queue: object, item: Any) -> Any:
        """It has just been taken."""
        if known := self._queues.get(id(queue)):
            known.taken += 1
        return item

    def look(self, queue: object, size: Callable[[], int]) -> int | None:
        """How many items it holds, or None if this look is not one to record."""
        known = self._queues.get(id(queue)) if self._runtime.strands.are_the_scripts else None
        if not known or known.is_off or get_ident() not in known.takers or self._runtime.detached:
            return None
        if (looks := _first(due := known.due)) is None:
            return self._note(known, known.admitted, size())
        if (found := size()) + known.taken < looks[0]:
            self._await(known, lambda: size() + known.taken >= looks[0])
            found = size()
        known.was_empty |= not found
        looks[1] -= 1
        if not looks[1]:
            due.popleft()
        return found

    def _await(self, known: _Queue, is_ready: Callable[[], bool]) -> None:
        """It gives the queue up once the process has nothing left to replay or compute."""
        began = since = monotonic()
        cpu, order = process_time(), self._runtime.order
        while not (is_ready() or known.is_off):
            order.baton.rest()
            pause(min(_SPIN_SECONDS, (monotonic() - began) / 4))
            if (now := monotonic()) > since + _PATIENCE:
                is_busy, cpu, since = process_time() - cpu > _PATIENCE / 4, process_time(), now
                if now > began + (_LONGEST_WORK if is_busy else 0 if order.is_over else _LONGEST_ORDER):
                    known.let_go()

    def _note(self, known: _Queue, admitted: int, size: int) -> int:
        """A queue that has lost items, as by dropping repeats, cannot be followed by counting."""
        runtime, now = self._runtime, monotonic()
        seen = size, known.taken, runtime.steps
        is_spin = known.last == seen and now < known.looked_at + _SPIN_SECONDS
        known.last, known.looked_at = seen, now
        if runtime.last_steps.may_be_stopping():
            known.is_off |= self._may_be_clean_ups(known)
        else:
            known.was_empty |= not size
        known.is_off |= self._room <= 0 or admitted > known.taken + size or runtime.scope.get() is not runtime.root
        if is_spin:
            known.spins += 1
        elif not known.is_off:
            if known.spins:
                runtime.journal.add(Input(0, -1, known.kind, -known.spins))
            runtime.journal.add(Input(0, -1, known.kind, known.taken + size))
            self._room, known.spins = self._room - 1, 0
        return size

    def _may_be_clean_ups(self, known: _Queue) -> bool:
        """Whether a resume, which hears no signal, may find this queue otherwise.

        One that has never been empty may have been cleared, to make its worker end.
        """
        runtime = self._runtime
        return get_ident() == runtime.main_thread or runtime.last_steps.is_diverted() or not known.was_empty


def _first(looks: deque[Any]) -> Any:
    try:
        return looks[0]
    except IndexError:  # Another thread may have just made the last.
        return None
