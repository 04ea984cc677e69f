"""Lets a script retry a side effect whose refusal lookahead's own guesses may have caused, and do nothing else.

Under plain Python that side effect might have succeeded, so the script must not act on its failure. But most SDKs, and
many scripts, just wait and send it again, and are then where a plain run would be. So the script gets the refusal, and
the run parks if anything but an equal request comes next: another step, output, a change to a file, or the end of the
tool or the script. Nothing has then followed from the refusal, and `settle --not-done` sends the side effect again.
"""

from __future__ import annotations

from lookahead.core.messages import REFUSED_FOR_GUESSES
from lookahead.record import trail
from lookahead.script.ends import describe

TYPE_CHECKING = False
if TYPE_CHECKING:
    from lookahead.script.calls.scope import Scope
    from lookahead.script.interfaces import Runtime


class Refusals:
    def __init__(self, runtime: Runtime) -> None:
        self._runtime = runtime
        self.open: list[tuple[trail.Step, Scope]] = []  # The refused requests that have not been sent again yet.

    def can_watch(self) -> bool:
        """Tell whether the runtime would notice all that the script might do about a refusal."""
        return not self._runtime.writes.may_go_unseen()

    def note(self, step: trail.Step, scope: Scope) -> None:
        """The script is about to get such a refusal."""
        if not self.open:
            self._runtime.streams.flush()  # What it prints from now on stays in the buffer, and is lost at a park.
        self.open.append((step, scope))
        if not self.can_watch():
            self.before_change()

    def reach(self, step: trail.Step, is_new: bool) -> None:
        """Call at each step, if any refusal is open."""
        with self._runtime.journal.lock:
            retried = next((each for each in self.open if each[0].asked == step.asked), None)
            if retried:
                self.open.remove(retried)
        if is_new and not retried:
            self.before_change()

    def before_change(self) -> None:
        """The script is about to do something that is no retry. Park if a refusal is open."""
        runtime = self._runtime
        for step, scope in () if runtime.detached or runtime.root.replaying else self.open[:1]:
            self.open = []  # Parking writes to files too.
            call_id = runtime.call_id(scope)
            about = describe(step, scope, call_id, "", is_unknown=False)
            runtime.ends.park_unflushed(f"{REFUSED_FOR_GUESSES}: {about}", step.line, trail.name_of(step), call_id)
