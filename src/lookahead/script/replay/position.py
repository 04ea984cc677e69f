"""Says where a thread is in the run, and whether the record of earlier attempts goes on past that point.

Every question of the form "is this replay?" is answered here. They differ in whose record they look at:

    Position.is_resumed             This attempt began with a record. It never changes.
    Position.is_resuming            This attempt began with a record, and has sent nothing new yet.
    Scope.replaying                 The record of one scope has more ordered steps, or an end.
    Position.is_replaying()         That holds for the script, or for the tool call that this thread is in.
    Position.thread_is_replaying()  The same, but the script's own record speaks only for the main thread.
    Position.is_behind()            This very thread is known to have got further in an earlier attempt.
    Position.has_steps_left()       Some thread or task has a recorded step to come.
    Position.expects_steps()        The same, leaving out other threads' steps once something new has been sent.

`tests/replay/test_position.py` has a table of the answers.
"""

from __future__ import annotations

from lookahead.process import origin
from lookahead.process.threads import get_ident

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Iterator, Sequence
    from contextvars import ContextVar
    from typing import Any

    from lookahead.record.past import Earlier
    from lookahead.script.replay.tool_call import ToolCall
    from lookahead.script.replay.turns import Turns
    from lookahead.script.threads.strands import Strands


class Scope:
    """The script itself, or a tool call in progress. `earlier` is the part of its record that is not replayed yet."""

    def __init__(
        self, number: int, parent: Scope | None, earlier: Earlier | None, body: ToolCall | None = None
    ) -> None:
        self.number, self.parent, self.earlier, self.body = number, parent, earlier, body
        self.thread: int | None = get_ident()  # The thread whose steps come in a repeatable order.
        self.strand = 0  # The name of that thread when the call was recorded. Another may have taken over its work.
        self.stream: str = parent.stream if parent else ""  # Which of the seeded streams it draws from.
        self.draws: dict[str, int] = {}  # By stream: how many random draws its thread has made in it.
        self.heard: dict[int, int] = {}  # The signals that had come when it last noted them.
        self.stretch = 0  # How many ordered steps it has made.
        self.read_anew_at = -1  # The last stretch in which its thread took a clock reading that is not on record.
        self.is_unrecorded = False  # It lies inside a crossing, which replay does not enter.
        self.is_interrupted = False  # A signal's handler has raised an exception in it.
        self.is_cut_short = False  # Ctrl-C has ended one of its commands, so its result is not to be saved.
        self.turns: Turns | None = None  # Shares out the recorded steps of other threads and tasks, if it has any.
        self._waits: dict[int, int] = {}  # By kind, in this stretch.
        if earlier and (earlier.loose or earlier.disowned):
            from lookahead.script.replay import turns

            self.turns = turns.Turns(earlier)

    @property
    def replaying(self) -> bool:
        """Whether the record of this scope is known to go on past this point."""
        return bool(self.earlier and (self.earlier.ordered or self.earlier.end))

    def inner(self) -> Scope:
        """Return the scope inside a crossing, where nothing is recorded."""
        inner = Scope(self.number, self, None)
        inner.is_unrecorded, inner.thread = True, None
        return inner

    def bodies(self) -> Iterator[ToolCall]:
        """Yield the tool calls in progress, from the innermost outwards."""
        scope = self
        while scope.parent:
            if scope.body:
                yield scope.body
            scope = scope.parent

    def begin_stretch(self) -> None:
        """Count an ordered step. The waits that follow it are numbered afresh."""
        self.stretch += 1
        self._waits.clear()

    def count_wait(self, kind: int) -> int:
        """Return the number of the next wait of this kind in this stretch."""
        self._waits[kind] = number = self._waits.get(kind, 0) + kind
        return number


class Position:
    def __init__(self, strands: Strands) -> None:
        """Call this on the main thread, before the script starts."""
        self.strands, self.main_thread = strands, get_ident()
        self.scope: ContextVar[Scope] = strands.scope  # The one that the calling thread or task is in.
        self.root = root = self.scope.get()  # That of the script itself.
        self.main_scope = root  # The one that the main thread is in.
        self.detached = False  # This process is a fork, or the run has ended, so nothing more is recorded.
        self.has_had_signal = False  # One of the script's signal handlers has run, so it may be stopping.
        self.is_resumed = root.earlier is not None
        self.is_resuming = self.is_resumed

    def is_replaying(self) -> bool:
        """Tell whether the record goes on, either for the script or for the tool call that this thread is in."""
        return self.root.replaying or self.scope.get().replaying

    def thread_is_replaying(self) -> bool:
        """Tell whether the record goes on for this thread's scope, or on the main thread, for the script."""
        return self.is_replaying() if get_ident() == self.main_thread else self.scope.get().replaying

    def is_behind(self) -> bool:
        """Tell whether this very thread got past this point before, so that to do anything new here is to go astray.

        Tasks and helper threads are never known to be behind, since their steps have no fixed order.
        """
        if not self.is_resumed:
            return False
        scope = self.scope.get()
        if scope.thread != get_ident() or self.strands.current().is_task:
            return False
        return _is_bound_to_go_on(scope) or (scope.thread == self.main_thread and _is_bound_to_go_on(self.root))

    def has_steps_left(self) -> bool:
        """Tell whether the record goes on for this thread, or has steps of other threads and tasks left."""
        earlier = self.root.earlier
        return self.is_replaying() or bool(earlier and earlier.loose)

    def expects_steps(self) -> bool:
        """Tell whether recorded steps are still awaited. Other threads may never make theirs once the run is live."""
        return self.has_steps_left() if self.is_resuming else self.is_replaying()

    def place(self, *what: object) -> tuple[Any, ...]:
        """Return a key for `what` this thread does here, which is the same on replay.

        It names the scope, the stretch and the strand. Tasks and helper threads have no fixed stretch.
        """
        scope, strand = self.scope.get(), self.strands.current()
        is_ordered = scope.thread == get_ident() and not strand.is_task
        return scope.number, *((scope.stretch, scope.strand) if is_ordered else (-1, strand.name)), *what

    def is_alone(self) -> bool:
        """Tell whether the main thread is all that runs, so that all it does comes in the same order on replay."""
        return get_ident() == self.main_thread and not (origin.other_threads() or self.strands.current().is_task)

    def bodies(self) -> list[ToolCall]:
        """Return the tool calls for which this thread is working, from the innermost outwards."""
        scope = self.scope.get()
        return [*scope.bodies(), *self.employers(scope)]

    def inherited_reads(self, scope: Scope) -> tuple[str, ...]:
        """Return what the tools for which this thread is working read. So does any call that it makes."""
        bodies = (body for body in (scope.body, *self.employers(scope)) if body and body.tool.prefetch)
        return tuple(dict.fromkeys(name for body in bodies for name in body.resources))

    def employers(self, scope: Scope) -> list[ToolCall]:
        """Return the tool calls in progress that started this thread, or that may have if its lineage is unknown."""
        if get_ident() == self.main_thread:
            return []
        employers: Sequence[ToolCall] | None = self.strands.current().employers
        if employers is None:
            employers = [body for body in self.main_scope.bodies() if body.uses_threads] if scope is self.root else []
        return [body for body in employers if not body.has_ended and body not in scope.bodies()]


def _is_bound_to_go_on(scope: Scope) -> bool:
    """As `Scope.replaying`, unless a new clock reading may have led the script away from the reads that are left."""
    earlier = scope.earlier
    if not (earlier and scope.read_anew_at == scope.stretch) or earlier.end:
        return scope.replaying
    return not all(one.is_optional and not one.end for one in list(earlier.ordered))
