"""Where in the run a thread is, and the match between its next step and the record."""

from __future__ import annotations

from _thread import get_ident
from collections import deque
from time import monotonic

from lookahead.script import trail
from lookahead.script.past import Earlier

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Iterator
    from typing import Any

    from lookahead.script.body import Body

_PATIENCE = 3.0  # Seconds that a thread waits for the others to replay their share.
# Live calls take time, in which the script starts its other threads and sees each return. Replayed ones need some too.
_FIRST_RETURN, _NEXT_RETURN = 0.25, 0.01


class Diverged(Exception):
    """The script does not do what it did before. It is caught by the runtime, which parks the run."""

    def __init__(self, was: Any, now: Any, line: str = "") -> None:
        rows = [("", "recorded", "now")]
        for label, field in (("call", "shown"), ("line", "line"), ("digest", "asked")):
            rows.append((label, *(getattr(step, field) if step else "(none)" for step in (was, now))))  # type: ignore[arg-type]
        width = max(len(row[1]) for row in rows)
        table = "".join(f"\n  {label:8}{left:{width}}  |  {right}" for label, left, right in rows)
        remedy = "Restore the script and its inputs, then resume; or start afresh under a new run id."
        super().__init__(f"replay diverged from the record:{table}\n{remedy}")
        self.line: str = line or (now or was).line


class Scope:
    """The script itself, or a tool call in progress."""

    __slots__ = ("_next_return", "_returning", "body", "earlier", "number", "parent", "stream", "stretch", "thread")

    def __init__(self, number: int, parent: Scope | None, earlier: Earlier | None, body: Body | None = None) -> None:
        self.number, self.parent, self.earlier, self.body = number, parent, earlier, body
        self.thread: int | None = get_ident()  # The thread whose steps come in a repeatable order.
        self.stream: str = parent.stream if parent else ""  # Which of the seeded streams it draws from.
        self.stretch = 0  # Ordered steps so far.
        self._returning: deque[Earlier] | None = None
        self._next_return = 0.0
        if earlier and earlier.loose:
            ended = (inner for inner in earlier.left() if inner.end and not inner.step.ordered)
            self._returning = deque(sorted(ended, key=lambda inner: inner.rank))

    @property
    def replaying(self) -> bool:
        """Whether the record is known to go on past this point."""
        return bool(self.earlier and (self.earlier.ordered or self.earlier.end))

    def bodies(self) -> Iterator[Body]:
        """The tool calls in progress, from the innermost outwards."""
        scope = self
        while scope.body and scope.parent:
            yield scope.body
            scope = scope.parent

    def match(self, step: Any) -> Earlier | None:
        """The record of this step, or None if it is new."""
        self.stretch += step.ordered
        earlier = self.earlier
        if earlier is None:
            return None
        queue = earlier.ordered if step.ordered else earlier.loose.get((step.name, step.asked))
        if queue:
            found = queue.popleft()
            if (found.step.name, found.step.asked) != (step.name, step.asked):
                raise Diverged(found.step, step)
            return found
        if not step.ordered and (step.name, step.asked) in earlier.disowned:
            raise Diverged(step._replace(shown="the same, from a thread of a tool that is now skipped"), step)
        if earlier.end and step.write:
            raise Diverged(None, step)
        return None

    def await_others(self, step: Any) -> Iterator[None]:
        """Yields until a step of another thread is known to be new, and not a recorded one whose arguments changed."""
        earlier = self.earlier
        if step.ordered or earlier is None or earlier.loose.get((step.name, step.asked)):
            return
        count, deadline = 0, 0.0
        while others := [inner for inner in earlier.left() if not inner.step.ordered and inner.step.name == step.name]:
            if len(others) != count:
                count, deadline = len(others), monotonic() + _PATIENCE
            elif monotonic() > deadline:
                raise Diverged(others[0].step, step)
            yield

    def await_turn(self, mine: Earlier) -> Iterator[None]:
        """Yields until the calls of other threads that returned before this one have done so again."""
        returning = self._returning
        if returning is None or mine not in returning:
            return
        head, deadline = None, 0.0
        while returning[0] is not mine:
            if returning[0] is not head:
                head, deadline = returning[0], monotonic() + _PATIENCE
            elif monotonic() > deadline:
                raise Diverged(head.step, mine.step)
            yield
        self._next_return = self._next_return or monotonic() + _FIRST_RETURN
        while monotonic() < self._next_return:
            yield

    def returned(self, mine: Earlier) -> None:
        if self._returning and self._returning[0] is mine:
            self._next_return = monotonic() + _NEXT_RETURN
            self._returning.popleft()

    def check_end(self) -> None:
        """A body may leave out reads, as when a cache has filled. The script may leave out nothing."""
        for inner in self.earlier.left() if self.earlier else ():
            if inner.wrote() or (self.parent is None and inner.step.ordered and inner.step.kind != trail.OUTSIDE):
                raise Diverged(inner.step, None)
