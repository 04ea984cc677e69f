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
    from lookahead.script.interfaces import Runtime
    from lookahead.script.replay.steps import Visit


class Refusals:
    def __init__(self, runtime: Runtime) -> None:
        self._runtime = runtime
        self.open: list[Visit] = []  # The refused requests that have not been sent again yet.

    def can_watch(self) -> bool:
        """Tell whether the runtime would notice all that the script might do about a refusal."""
        return not self._runtime.writes.may_go_unseen()

    def note(self, visit: Visit) -> None:
        """The script is about to get such a refusal."""
        if not self.open:
            self._runtime.streams.flush()  # What it prints from now on stays in the buffer, and is lost at a park.
        self.open.append(visit)
        if not self.can_watch():
            self.before_change()

    def reach(self, visit: Visit) -> None:
        """Close the refusal that this step retries. If it retries none and is new, park the run."""
        if not self.open:
            return
        with self._runtime.journal.lock:
            retried = next((each for each in self.open if each.step.asked == visit.step.asked), None)
            if retried:
                self.open.remove(retried)
        if not (visit.earlier or retried):
            self.before_change()

    def before_change(self) -> None:
        """The script is about to do something that is no retry. Park if a refusal is open."""
        runtime = self._runtime
        for visit in () if runtime.detached or runtime.root.replaying else self.open[:1]:
            self.open = []  # Parking writes to files too.
            reason = f"{REFUSED_FOR_GUESSES}: {visit.describe()}"
            runtime.steps.park(reason, visit.step.line, visit.name, visit.call_id(), flushes=False)
