"""Where in the run a thread is, and the match between its next step and the record."""

from __future__ import annotations

from lookahead.process.threads import get_ident
from lookahead.record.past import Diverged as Diverged
from lookahead.record.past import Earlier
from lookahead.script.threads.strands import Strands

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable, Iterator
    from typing import Any, Protocol

    from lookahead.core.marks import Tool
    from lookahead.core.messages import Call
    from lookahead.script.threads.order import Order
    from lookahead.script.threads.strands import Strand
    from lookahead.script.threads.turns import Turns

    class ToolCall(Protocol):
        """What others may ask of a `body.Body`."""

        call: Call
        exchanged: bool
        helpers: list[Strand]
        key: str | None
        lasting: list[Callable[[], bool]]
        places: int
        resources: tuple[str, ...]
        scope: Scope
        state: str
        tool: Tool

        @property
        def write(self) -> int: ...
        @property
        def first_number(self) -> int: ...
        @property
        def shown(self) -> str: ...
        @property
        def asked(self) -> str: ...
        @property
        def holds_slot(self) -> bool: ...
        @property
        def uses_threads(self) -> bool: ...
        @property
        def is_idempotent(self) -> bool: ...
        @property
        def is_in_argument(self) -> bool: ...
        def stray(self, what: str) -> None: ...
        def dies(self) -> None: ...
        @property
        def uses_slot(self) -> bool: ...
        def has_started(self, is_running: Callable[[], bool]) -> None: ...
        def free_slot(self) -> None: ...
        def note_request(self, key: str) -> None: ...
        def printed(self, place: int, data: str | bytes | None) -> None: ...
        def forbid_skip(self, why: str) -> None: ...
        def has_waited(self) -> None: ...
        def waits(self, sends: bool = True) -> None: ...


class Scope:
    """The script itself, or a tool call in progress."""

    def __init__(
        self, number: int, parent: Scope | None, earlier: Earlier | None, body: ToolCall | None = None
    ) -> None:
        self.number, self.parent, self.earlier, self.body = number, parent, earlier, body
        self.thread: int | None = get_ident()  # The thread whose steps come in a repeatable order.
        self.stream: str = parent.stream if parent else ""  # Which of the seeded streams it draws from.
        self.strand = 0  # The name of that thread when the call was recorded. Another may have taken over its work.
        self.draws: dict[str, int] = {}  # By stream: how many random draws that thread has made in it.
        self.heard: dict[int, int] = {}  # The signals that had come when it last noted them.
        self.stretch = 0  # Ordered steps so far.
        self.read_anew_at = -1  # The last stretch in which its thread took a clock reading that is not on record.
        self.is_unrecorded = False  # It lies inside a crossing, which replay does not enter.
        self.is_interrupted = False  # A signal's handler has raised an exception in it.
        self.is_cut_short = False  # Ctrl-C has ended one of its commands, so its result is not to be saved.
        self.strands: Strands = parent.strands if parent else Strands(self)
        self.order: Order | None = parent.order if parent else None
        self._waits: dict[int, int] = {}  # By kind, in this stretch.
        self._turns: Turns | None = None
        if earlier and (earlier.loose or earlier.disowned):
            from lookahead.script.threads import turns

            self._turns = turns.Turns(earlier, self.strands)

    @property
    def replaying(self) -> bool:
        """Whether the record is known to go on past this point."""
        return bool(self.earlier and (self.earlier.ordered or self.earlier.end))

    @property
    def is_behind(self) -> bool:
        """As `replaying`, unless a new clock reading may have led the script away from the reads that are left."""
        if not (self.earlier and self.read_anew_at == self.stretch) or self.earlier.end:
            return self.replaying
        return not all(one.is_optional and not one.end for one in list(self.earlier.ordered))

    def inner(self) -> Scope:
        """The scope inside a crossing."""
        inner = Scope(self.number, self, None)
        inner.is_unrecorded, inner.thread = True, None
        return inner

    def bodies(self) -> Iterator[ToolCall]:
        """The tool calls in progress, from the innermost outwards."""
        scope = self
        while scope.parent:
            if scope.body:
                yield scope.body
            scope = scope.parent

    def count_wait(self, kind: int) -> int:
        self._waits[kind] = number = self._waits.get(kind, 0) + kind
        return number

    def withdraw_other(self, step: Any) -> Earlier | None:
        """Take away the next recorded step, if it is optional and this one is another."""
        steps = self.earlier.ordered if self.earlier and step.ordered else None
        if steps and steps[0].is_optional and (steps[0].step.name, steps[0].step.asked) != (step.name, step.asked):
            return steps.popleft()
        return None

    def match(self, step: Any) -> Earlier | None:
        """The record of this step, or None if it is new."""
        earlier, found = self.earlier, None
        strand = self.strands.current()
        strand.steps, strand.takings = strand.steps + 1, 0
        strand.next("step", self.number)
        if step.ordered:
            self.stretch += 1
            self._waits.clear()
            if earlier and earlier.ordered:
                found = earlier.ordered.popleft()
                # In format 1, a marked function such as `os.system` had the name of our stand-in for it.
                name = found.step.name.removeprefix("install.<locals>." * found.is_old)
                if (name, found.step.asked) != (step.name, step.asked):
                    raise Diverged(found.step, step)
        else:
            strand.readings = 0
            found = self._turns.take(step) if self._turns else None
        if not found and earlier and earlier.end and step.write:
            raise Diverged(None, step)
        return found

    def await_others(self, step: Any) -> Iterator[Any]:
        """Yields until it is known whether a step is new, and if it is, until other threads have replayed theirs."""
        if not self.earlier:
            return
        if self._turns and not step.ordered:
            yield from self._turns.await_others(step)
        if self.order and not (self.has_recorded(step) or self.earlier.end):
            yield from self.order.await_rest()
            if step.write or (step.ordered and not self.parent):
                yield from self.order.await_output()

    def has_recorded(self, step: Any) -> bool:
        return bool(self.earlier and (self.earlier.ordered if step.ordered else self._turns and self._turns.has(step)))

    def check_end(self) -> None:
        """A body may leave out reads, as when a cache has filled. The script may leave out nothing."""
        for inner in self.earlier.left() if self.earlier else ():
            if inner.wrote() or (self.parent is None and inner.step.ordered and not inner.is_optional):
                raise Diverged(inner.step, None)
