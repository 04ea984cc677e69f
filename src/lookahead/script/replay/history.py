"""Summaries of the steps of earlier attempts. Adapters use them to tell whether a lost lock or transaction mattered."""

from __future__ import annotations

from lookahead.core.identity import is_lookup_key
from lookahead.record import inheritance, trail

TYPE_CHECKING = False
if TYPE_CHECKING:
    from lookahead.record.past import Earlier, Past
    from lookahead.record.trail import Step


class History:
    def __init__(self, past: Past) -> None:
        recorded = [earlier for earlier in past.steps.values() if earlier.step]
        steps: list[Step] = [earlier.step for earlier in recorded]
        self.last_effect: int = max((earlier.step.number for earlier in recorded if _is_effect(earlier)), default=0)
        """The number of the last step by which a side effect may have left the process."""
        self.last_write: int = max([self.last_effect, *(step.number for step in steps if step.write)])
        """The same, counting each call of a side-effect tool too."""
        self.has_threads = past.has_threads
        self.writes: int = past.ledger.writes
        """How many side effects earlier attempts have begun."""
        self.cut_short = {earlier.step.name for earlier in recorded if earlier.step.write and not earlier.end}
        """The names of the side effects that have no end."""
        lookups = (step for step in steps if _is_read(step) and (step.kind == trail.HTTP or not step.write))
        self.last_lookup = max(lookups, key=lambda step: step.number, default=None)
        self._last_numbers = {step.name: step.number for step in steps}
        self._last_reads = {step.name: step for step in steps if _may_be_read(step)}
        effects = (earlier.step for earlier in recorded if _is_effect(earlier))
        self.last_act: int = max((step.number for step in effects if not _is_model_call(step)), default=0)
        """As `last_effect`, leaving out the calls of models."""
        self._left_out = _left_out(past, steps)
        self._answered = {wait[0] for wait in past.wakes if type(wait) is tuple and len(wait) == 2}

    def was_answered(self, number: int) -> bool:
        """Tell whether a thread or task has had a part of the answer to this request."""
        return number in self._answered

    def left_out_after(self, name: str, number: int) -> int:
        """Return the first later crossing of this name that a settlement has taken out of replay, or 0."""
        return min((step.number for step in self._left_out if step.name == name and step.number > number), default=0)

    def is_alone_since(self, name: str, number: int) -> bool:
        """Tell whether all the recorded steps after this number have this name."""
        return all(last < number or other == name for other, last in self._last_numbers.items())

    def other_read_after(self, name: str, number: int) -> Step | None:
        """Return the last step of another name that may have read from a server, if it came after this number."""
        steps = (step for step in self._last_reads.values() if step.name != name and step.number > number)
        return max(steps, key=lambda step: step.number, default=None)


def _left_out(past: Past, steps: list[Step]) -> list[Step]:
    """Return the crossings that were made as Ctrl-C stopped the script, or inside tools that are settled as done."""
    done = {key for key, settled in past.settled.items() if settled.done}
    found = list(past.dropped)
    if done:
        skipped = {step.number for step in steps if step.kind == trail.TOOL and trail.name_of(step) in done}
        for step in steps:
            if step.parent in skipped:
                skipped.add(step.number)
                found.append(step)
    return [step for step in found if step.kind == trail.CROSSING]


def _is_effect(earlier: Earlier) -> bool:
    """Tell whether a side effect left the process by this very step, and not only by one inside it."""
    step = earlier.step
    return bool((step.write and step.kind != trail.TOOL) or step.kind == trail.OUTSIDE or earlier.strayed)


def _is_model_call(step: Step) -> bool:
    return step.kind == trail.HTTP and inheritance.is_model_call(step.shown)


def _is_read(step: Step) -> bool:
    """Tell whether this is a kind of step whose result says how things stood on a server."""
    is_query = step.kind == trail.HTTP and step.name in ("GET", "HEAD")
    return is_query or step.kind == trail.CROSSING or (not step.write and is_lookup_key(step.key))


def _may_be_read(step: Step) -> bool:
    """As `_is_read`, counting the steps that nothing marks as reads, such as a POST or a socket's use."""
    if step.kind == trail.HTTP and step.write and not _is_read(step):
        return not _is_model_call(step)
    return _is_read(step) or step.kind == trail.OUTSIDE
