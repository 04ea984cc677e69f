"""Accounts for what the script sends by a way that has no adapter, such as a bare socket."""

from __future__ import annotations

from lookahead.process import origin

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable

    from lookahead.script.heir import Heir
    from lookahead.script.ordering.waits import Waits
    from lookahead.script.ordering.writes import Writes
    from lookahead.script.replay.steps import Steps
    from lookahead.script.replay.tool_call import ToolCall


class Strays:
    def __init__(self, steps: Steps, waits: Waits, writes: Writes, heir: Heir | None) -> None:
        self._steps, self._waits, self._writes, self._heir = steps, waits, writes, heir
        self._seen: set[tuple[str, str]] = set()  # Outside tools, in this attempt: the kind and the line of each.

    def stray(self, what: str, is_open: Callable[[], bool] | None = None) -> None:
        """Call before something unrecorded is sent, with words such as "a socket" or "a request of pycurl"."""
        steps = self._steps
        scope = steps.scope.get()
        if steps.is_inside():
            if scope.body and scope.body.key and not steps.quiet.overlooks():
                scope.body.waits()
            return
        body = scope.body or next(reversed(steps.employers(scope)), None)
        self._writes.unaddressed(body)
        if body:
            note_poll(self._waits, body)
        with steps.quiet:
            if body:
                body.stray(what, is_open)
            elif (place := (what.rpartition(" ")[2], origin.line())) in self._seen:
                steps.journal.flush()  # Replay parks at the first, so the others need no step.
            else:
                heir = self._heir
                steps.stray_outside_tools(what, place[1], lambda visit: heir and heir.before_effect(visit))
                self._seen.add(place)


def note_poll(waits: Waits, body: ToolCall | None) -> None:
    """What the script reads only now may tell it that something is ready, so no later lookup may be older."""
    if not (body and (body.key or body.write or body.call.quota == "model")):
        waits.happens()
