"""Lets a script retry a side effect whose refusal lookahead's own guesses may have caused, and do nothing else.

Under plain Python that side effect might have succeeded, so the script must not act on its failure. But most SDKs, and
many scripts, just wait and send it again, and are then where a plain run would be. So the script gets the refusal, and
the run parks if anything but an equal request comes next: another step, output, a change to a file, or the end of the
tool or the script. Nothing has then followed from the refusal, and `settle --not-done` sends the side effect again.
"""

from __future__ import annotations

from lookahead.core.messages import REFUSED_FOR_GUESSES

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable

    from lookahead.script.ordering.writes import Writes
    from lookahead.script.replay.steps import Steps, Visit


class Refusals:
    def __init__(self, steps: Steps, writes: Writes, flush_output: Callable[[], None]) -> None:
        self._steps, self._writes, self._flush_output = steps, writes, flush_output
        self.open: list[Visit] = []  # The refused requests that have not been sent again yet.

    def can_watch(self) -> bool:
        """Tell whether the runtime would notice all that the script might do about a refusal."""
        return not self._writes.may_go_unseen()

    def note(self, visit: Visit) -> None:
        """The script is about to get such a refusal."""
        if not self.open:
            self._flush_output()  # What it prints from now on stays in the buffer, and is lost at a park.
        self.open.append(visit)
        if not self.can_watch():
            self.before_change()

    def reach(self, visit: Visit) -> None:
        """Close the refusal that this step retries. If it retries none and is new, park the run."""
        if not self.open:
            return
        with self._steps.journal.lock:
            retried = next((each for each in self.open if each.step.asked == visit.step.asked), None)
            if retried:
                self.open.remove(retried)
        if not (visit.earlier or retried):
            self.before_change()

    def before_change(self) -> None:
        """The script is about to do something that is no retry. Park if a refusal is open."""
        steps = self._steps
        for visit in () if steps.detached or steps.root.replaying else self.open[:1]:
            self.open = []  # Parking writes to files too.
            reason = f"{REFUSED_FOR_GUESSES}: {visit.describe()}"
            steps.park(reason, visit.step.line, visit.name, visit.call_id(), flushes=False)
