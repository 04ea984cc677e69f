"""Gives each thread and task its own recorded calls."""

from __future__ import annotations

from time import process_time

from lookahead.process import patience
from lookahead.record.past import Diverged

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Generator, Iterator
    from typing import Any

    from lookahead.record.past import Earlier
    from lookahead.record.trail import Step
    from lookahead.script.threads.order import Order
    from lookahead.script.threads.strands import Strands

_PATIENCE = 10.0  # Seconds that a thread waits for the others to replay their share, while none of them sleeps.
_CLAIM = 1.5  # The same, for the strand that made a call to come for it, before another may take its place.
_TICKS_A_LOOK = 20  # So that looking does not pass for work.
_LONGEST_WORK = 600.0  # The patience while the process computes.


class Turns:
    """For the steps inside one scope, some of which came from other threads or tasks."""

    def __init__(self, earlier: Earlier) -> None:
        self._earlier = earlier
        earlier.loose = {name: steps for name, steps in earlier.loose.items() if steps}  # `take` keeps it so.
        self._makers = {name: {inner.step.strand for inner in steps} for name, steps in earlier.loose.items()}
        self._is_reshuffled = False  # The script shares out its work in a way that strands do not follow.
        self._may_have_effects = True

    def has(self, step: Any) -> bool:
        """Whether an equal step is among those that are left."""
        return bool(self._earlier.loose.get((step.name, step.asked)))

    def take(self, step: Any, strand: int) -> Earlier | None:
        """Take the record of a step that the strand with this name has come to. Raises `Diverged`."""
        name = step.name, step.asked
        steps = self._earlier.loose.get(name, ())
        found = self._own(step, strand) or (steps[0] if steps and self._is_reshuffled else None)
        if found:
            if found.step.strand != strand and len(self._makers[name]) > 1:
                raise Diverged(found.step, step._replace(shown=f"{step.shown}, from another thread than any before"))
            self._earlier.loose[name].remove(found)
            if not steps:
                del self._earlier.loose[name]
        elif (*name, strand) in self._earlier.disowned:
            raise Diverged(step._replace(shown="the same, from a thread of a tool that is now skipped"), step)
        return found

    def await_others(self, step: Any, strands: Strands) -> Iterator[None]:
        """Yields until a step is known to be new, and not a recorded one whose thread or arguments have changed."""
        count, since = 0, 0.0
        while not self._own(step, strands.current().name):
            others = [
                inner for inner in self._earlier.left() if not inner.step.ordered and inner.step.name == step.name
            ]
            equal = [inner for inner in others if inner.step.asked == step.asked]
            if not others or (equal and self._is_reshuffled):
                return
            is_one_asleep = not strands.asleep.isdisjoint(inner.step.strand for inner in others)
            if len(others) != count or is_one_asleep:
                count, since = len(others), patience.now()
            elif equal and patience.has_run_out(since, _CLAIM):
                if self._earlier.has_loose_changes:
                    raise Diverged(equal[0].step, step._replace(shown=f"{step.shown}, from another thread than before"))
                self._is_reshuffled = True
            elif patience.has_run_out(since, _PATIENCE):
                raise Diverged(others[0].step, step)
            yield

    def effects_left(self) -> list[Step]:
        """Return the recorded steps of other strands that made side effects, and that replay has yet to come to."""
        left = self._earlier.left() if self._may_have_effects else []
        effects = [inner.step for inner in left if not inner.step.ordered and inner.wrote()]
        self._may_have_effects = bool(effects)
        return sorted(effects, key=lambda step: step.number)

    def await_effects(self, strands: Strands, order: Order) -> Generator[None, None, list[Step]]:
        """Yield until no effects are left, or else return those that are not coming."""
        count, began, since, cpu = 0, 0.0, 0.0, 0.0
        while effects := self.effects_left():
            is_one_asleep = not strands.asleep.isdisjoint(step.strand for step in effects)
            if len(effects) != count or is_one_asleep or order.is_on_its_way():
                count, began, since, cpu = len(effects), patience.now(), patience.now(), process_time()
            elif patience.has_run_out(since, _PATIENCE):
                if process_time() - cpu < _PATIENCE / 4 or patience.now() > began + _LONGEST_WORK:
                    break
                since, cpu = patience.now(), process_time()
            for _ in range(_TICKS_A_LOOK):
                yield
        return effects

    def _own(self, step: Any, strand: int) -> Earlier | None:
        steps = list(self._earlier.loose.get((step.name, step.asked), ()))
        return next((inner for inner in steps if inner.step.strand == strand), None)
