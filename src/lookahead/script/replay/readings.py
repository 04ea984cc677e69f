"""Inputs that are no steps, such as the time. Each is saved when it is first read, and is the same on replay."""

from __future__ import annotations

from time import time_ns

from lookahead.process import forks
from lookahead.process.threads import get_ident
from lookahead.record import facts
from lookahead.record.past import is_passing_time
from lookahead.record.trail import Input, Observed

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any, TypeVar

    from lookahead.script.journal import Journal
    from lookahead.script.replay.position import Position, Scope
    from lookahead.script.replay.quick import QuickTools
    from lookahead.script.replay.stop import Stop

    T = TypeVar("T")

MISSING: Any = object()
"""What `recall` gives if nothing was saved."""


class Readings:
    def __init__(self, position: Position, journal: Journal, quick_tools: QuickTools) -> None:
        self._position, self._scope, self._journal, self._quick_tools = position, position.scope, journal, quick_tools
        self.has_new_time = position.is_resumed  # A clock has been read since the last call of `observe`.
        self.has_open_files: Callable[[], object] = lambda: False  # Tells whether any is open for writing.

    def recorded(self, kind: str, produce: Callable[[], T]) -> T:
        """Return the next saved input of this kind, or else a new one, which is saved."""
        forks.end_if_sealed()  # The kernel does not see every input, such as one from a library's own generator.
        value: T = self.recall(kind) if self._position.is_resumed else MISSING
        if value is MISSING:
            self.note(kind, value := produce())
        return value

    def recall(self, kind: str) -> Any:
        """Return the next saved input of this kind, or `MISSING`."""
        scope = self._scope.get()
        if not scope.earlier or self._position.detached:
            return MISSING
        saved = scope.earlier.inputs.get(self._place(scope, kind))
        return saved.popleft() if saved else MISSING

    def note(self, kind: str, value: object) -> None:
        """Save a new input at this thread's position."""
        scope = self._scope.get()
        if self._position.detached or scope.is_unrecorded:
            return
        self._quick_tools.note()
        self._journal.add(Input(scope.number, *self._place(scope, kind), value))
        if (scope.earlier or not self.has_new_time) and is_passing_time(kind):
            self.has_new_time = True
            if scope.thread == get_ident():
                scope.read_anew_at = scope.stretch
        # A reading may go into an open file at once, and no note would tell of that until the next step.
        if kind == "stdin" or (kind.startswith("clock.") and self.has_open_files()):
            self._journal.flush()

    def wait_was_met(self, kind: str, stop: Stop) -> None:
        """Call before that outcome of a timed wait is saved. On another thread, a stop's clean-up may have met it."""
        position, scope = self._position, self._scope.get()
        is_workers = not (position.detached or scope.is_unrecorded) and get_ident() != position.main_thread
        if is_workers and stop.may_have_begun():
            strand = position.strands.current().name
            stop.may_have_ended(subject := f"wait {strand} {time_ns()}")
            self._journal.add(facts.MET_AT_STOP.entry((subject, strand, scope.number, *self._place(scope, kind))))

    def keeper(self, kind: str) -> Callable[[object], None]:
        """Return a function that saves inputs at this thread's present position, whichever thread calls it later."""
        scope = self._scope.get()
        place, is_off = (scope.number, *self._place(scope, kind)), scope.is_unrecorded
        return lambda value: None if is_off or self._position.detached else self._journal.add(Input(*place, value))

    def observe(self) -> bool:
        """Record that what follows may depend on the clocks read so far. Return whether any reading is new."""
        is_news, self.has_new_time = self.has_new_time, False
        if is_news:
            self._journal.add(Observed())
        return is_news

    def _place(self, scope: Scope, kind: str) -> tuple[int, str]:
        """Return the stretch and the kind under which this thread's inputs are saved."""
        if scope.thread == get_ident():
            return scope.stretch, kind
        return -1, kind if kind == "stdin" else f"{kind}@{self._position.strands.current().name}"
