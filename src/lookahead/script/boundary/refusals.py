"""Lets a client retry a side effect whose refusal lookahead's own guesses may have caused, and allows nothing else.

Under plain Python that side effect might have succeeded, so the script must not act on its failure. But most SDKs just
wait and send it again, and are then where a plain run would be. So the client gets the refusal, and the run parks if
anything comes next but an equal request from the same call of that client: another step, output, a change to a file,
or the end of the tool or the script. The script's own loop may retry too: see `retry_loops`.
Nothing has then followed from the refusal, and `settle --not-done` sends the side effect again.
"""

from __future__ import annotations

from lookahead import transport
from lookahead.core.messages import REFUSED_FOR_GUESSES
from lookahead.process import origin

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from types import FrameType
    from typing import Any

    from lookahead.script.ordering.writes import Writes
    from lookahead.script.replay.steps import Steps, Visit


def _callers() -> list[tuple[FrameType, origin.Place | None]]:
    return line.callers if (line := transport.line.get()) else origin.callers()


class Refusals:
    def __init__(self, steps: Steps, writes: Writes, flush_output: Callable[[], None]) -> None:
        self._steps, self._writes, self._flush_output = steps, writes, flush_output
        self.open: list[tuple[Visit, list[Any]]] = []  # The refused requests not yet sent again, and their callers.

    def can_watch(self) -> bool:
        """Tell whether the runtime would notice all that the script might do about a refusal."""
        return not self._writes.may_go_unseen()

    def note(self, visit: Visit) -> None:
        """The script is about to get such a refusal."""
        if not self.open:
            self._flush_output()  # What it prints from now on stays in the buffer, and is lost at a park.
        self.open.append((visit, _callers()))
        if not self.can_watch():
            self.before_change()

    def reach(self, visit: Visit) -> None:
        """Close the refusal that this step retries. If it retries none and is new, park the run."""
        if not self.open:
            return
        with self._steps.journal.lock:
            equals = (each for each in self.open if each[0].step.asked == visit.step.asked)
            # One that is on record was let through by the attempt that made it.
            if retried := next((each for each in equals if visit.earlier or self._is_retry(each[1])), None):
                self.open.remove(retried)
        if not (visit.earlier or retried):
            self.before_change()

    def _is_retry(self, refused: list[tuple[FrameType, origin.Place | None]]) -> bool:
        """Go by the innermost call that has lasted from the refused request to this one."""
        now = dict(_callers())
        lasting = (each for each in refused if each[0] in now)
        frame, place = next(lasting, (None, None))
        if not (frame and place):
            return frame is not None
        with self._steps.quiet:
            from lookahead.script.boundary.retry_loops import is_retried_at, takes_item

            outer, at = next(lasting, (None, None))
            reader = at if outer and now[outer] == at and takes_item(outer) else None
            if now[frame] != place or not is_retried_at(place, takes_item(frame), reader):
                return False
        self._flush_output()  # That parks the run, if the script has printed anything since.
        return True

    def before_change(self) -> None:
        """The script is about to do something that is no retry. Park if a refusal is open."""
        steps = self._steps
        for visit, _ in () if steps.detached or steps.root.replaying else self.open[:1]:
            self.open = []  # Parking writes to files too.
            reason = f"{REFUSED_FOR_GUESSES}: {visit.describe()}"
            steps.park(reason, visit.step.line, visit.name, visit.call_id(), flushes=False)
