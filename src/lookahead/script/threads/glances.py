"""The looks at a queue that do not wait, `get_nowait`, `empty` and `qsize`, of the only thread that takes from it.

What one finds depends on how far other threads have got, and may decide where a batch ends. So it is recorded. Replay
waits until the queue holds as much, and hides the rest. Other threads' looks also tell how much has been taken, which
replay could not promise, so they see the queue as it is.
"""

from __future__ import annotations

from _weakref import ref
from time import monotonic, process_time

from lookahead.core.threads import get_ident, pause

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable

    from lookahead.script.interfaces import Runtime

_MOST = 200_000  # In one attempt. Later ones are not recorded.
_SPIN_SECONDS, _MOST_SPINS = 0.001, 100  # Of equal looks that come so close together, replay makes only so many.
_PATIENCE, _LONGEST_ORDER, _LONGEST_WORK = 5.0, 60.0, 600.0


class _Queue:
    def __init__(self, name: int, reference: object) -> None:
        self.kind, self.reference = f"glance {name}", reference
        self.takers: set[int] = set()
        self.was_empty = False
        self.is_off = False  # Once a look is left out, later ones would take its place.
        self.last, self.looked_at, self.spins = (-1, -1), 0.0, 0


class Glances:
    def __init__(self, runtime: Runtime) -> None:
        self._runtime, self._room = runtime, _MOST
        self._queues: dict[int, _Queue] = {}  # By id.

    def follow(self, queue: object) -> None:
        """It has just been made."""
        queues, identity = self._queues, id(queue)
        reference = ref(queue, lambda _: queues.pop(identity, None))
        queues[identity] = _Queue(self._runtime.strands.name_glanced(), reference)

    def is_asked(self, queue: object) -> None:
        """This thread asks for an item."""
        if known := self._queues.get(id(queue)):
            known.takers.add(get_ident())

    def look(self, queue: object, size: Callable[[], int]) -> int:
        if not (known := self._own(queue)):
            return size()
        if isinstance(recorded := self._runtime.recall(known.kind), int):
            return recorded if self._comes(lambda: size() >= recorded) else size()
        return self._note(known, self._runtime.keeper(known.kind), size())

    def has_taken(self, queue: object, size: Callable[[], int], take: Callable[[], bool]) -> bool:
        if not (known := self._own(queue)):
            return take()
        if isinstance(recorded := self._runtime.recall(known.kind), int):
            return bool(recorded) and self._comes(size) and take()
        save = self._runtime.keeper(known.kind)  # First, since an item makes a worker another strand.
        if is_taken := take():
            known.spins = -1
        return bool(self._note(known, save, is_taken))

    def _own(self, queue: object) -> _Queue | None:
        """If this thread takes from it, and is not the script's only one."""
        known = self._queues.get(id(queue)) if self._runtime.strands.are_the_scripts else None
        return known if known and get_ident() in known.takers else None

    def _comes(self, has_come: Callable[[], object]) -> bool:
        """It gives up once the process has nothing left to replay or compute."""
        began = since = monotonic()
        cpu, order = process_time(), self._runtime.order
        while not has_come():
            order.baton.rest()
            pause(_SPIN_SECONDS)
            if (now := monotonic()) > since + _PATIENCE:
                is_busy, cpu, since = process_time() - cpu > _PATIENCE / 4, process_time(), now
                if now > began + (_LONGEST_WORK if is_busy else 0 if order.is_over else _LONGEST_ORDER):
                    return False
        return True

    def _note(self, known: _Queue, save: Callable[[object], None], size: int) -> int:
        runtime, now = self._runtime, monotonic()
        is_spin = known.last == (size, runtime.steps) and now < known.looked_at + _SPIN_SECONDS
        known.last, known.looked_at, known.spins = (size, runtime.steps), now, (known.spins + 1) * is_spin
        if runtime.last_steps.may_be_stopping():
            known.is_off |= self._may_be_clean_ups(known)
        else:
            known.was_empty |= not size
        known.is_off |= len(known.takers) > 1 or self._room <= 0
        if known.spins < _MOST_SPINS and not known.is_off:
            self._room -= 1
            save(size)
        return size

    def _may_be_clean_ups(self, known: _Queue) -> bool:
        """Whether a resume, which hears no signal, may find this queue otherwise.

        One that has never been empty may have been cleared, to make its worker end.
        """
        runtime = self._runtime
        return get_ident() == runtime.main_thread or runtime.last_steps.is_diverted() or not known.was_empty
