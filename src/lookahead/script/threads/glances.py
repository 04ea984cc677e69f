"""The script's looks at a queue that do not wait: `get_nowait`, `empty`, `full` and `qsize`.

What one finds depends on how far other threads have got, and may decide where a batch ends. So it is recorded.
"""

from __future__ import annotations

from functools import partial
from time import monotonic, process_time

from lookahead.core.threads import Local, get_ident, pause

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable

    from lookahead.script.interfaces import Runtime

_KIND = "glance"
_MOST = 200_000  # In one attempt. Later ones are not recorded.
_SPIN_SECONDS, _MOST_SPINS = 0.001, 100  # Of equal looks that come so close together, replay makes only so many.
_PATIENCE, _LONGEST_ORDER, _LONGEST_WORK = 5.0, 60.0, 600.0


class Glances:
    def __init__(self, runtime: Runtime) -> None:
        self._runtime, self._room = runtime, _MOST
        self._has_given_up = False
        self._seen_empty: set[int] = set()  # The ids of queues.
        self._is_off = Local()  # Once a look of this thread's is left out, later ones would take its place.
        self._last = Local()  # This thread's last look and its outcome, when that was, and how many were like it.

    def look(self, queue: object, name: str, read: Callable[[], int]) -> int:
        """A worker that is told of an item would wait for ever if another had it, so replay first sees it come."""
        recorded = self._runtime.recall(f"{_KIND}.{name}")
        if not isinstance(recorded, int):
            self._keeper(queue, name)(value := read())
            return value
        has_items = not recorded if name == "empty" else name == "qsize" and recorded > 0
        if has_items and get_ident() != self._runtime.main_thread:
            return recorded if self._await_item(partial(_has_come, read, name == "empty")) else read()
        return recorded

    def has_taken(self, queue: object, take: Callable[[float], bool]) -> bool:
        """Whether there was an item. If there once was, replay waits for it."""
        if isinstance(recorded := self._runtime.recall(f"{_KIND}.get"), bool):
            return recorded and self._await_item(take)
        keep = self._keeper(queue, "get")  # First, since an item makes a worker another strand.
        keep(is_taken := take(0), is_taken)
        return is_taken

    def _await_item(self, take: Callable[[float], bool]) -> bool:
        """It gives up once the process has nothing left to replay or compute, as when another worker has had it."""
        began, cpu = monotonic(), process_time()
        while not take(0 if self._has_given_up else _PATIENCE):
            is_busy, cpu = process_time() - cpu > _PATIENCE / 4, process_time()
            longest = _LONGEST_WORK if is_busy else 0 if self._runtime.order.is_over else _LONGEST_ORDER
            if self._has_given_up or monotonic() > began + longest:
                self._has_given_up = True
                return False
        return True

    def _keeper(self, queue: object, name: str) -> Callable[..., None]:
        runtime = self._runtime
        save = runtime.keeper(f"{_KIND}.{name}")

        def keep(value: int, has_changed: bool = False) -> None:
            seen, now = (id(queue), name, value, runtime.steps), monotonic()
            last, then, spins = self._last.get() or (None, 0.0, 0)
            spins = spins + 1 if seen == last and now < then + _SPIN_SECONDS and not has_changed else 0
            self._last.set((seen, now, spins))
            if runtime.last_steps.may_be_stopping():
                self._is_off.set(self._is_off.get() or self._may_be_clean_ups(queue))
            elif bool(value) == (name == "empty") and name != "full":
                self._seen_empty.add(id(queue))
            if spins < _MOST_SPINS and not self._is_off.get():
                self._room -= 1
                save(value)

        return keep if runtime.strands.are_the_scripts and self._room > 0 else lambda *_: None

    def _may_be_clean_ups(self, queue: object) -> bool:
        """Whether a resume, which hears no signal, may find this queue otherwise.

        One that has never been empty may have been cleared, to make its workers end.
        """
        is_worker = get_ident() != self._runtime.main_thread
        return not is_worker or self._runtime.last_steps.is_diverted() or id(queue) not in self._seen_empty


def _has_come(read: Callable[[], int], if_empty: bool, seconds: float) -> bool:
    deadline = monotonic() + seconds
    while bool(read()) == if_empty:
        if monotonic() > deadline:
            return False
        pause(_SPIN_SECONDS)
    return True
