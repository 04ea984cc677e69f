"""The ways to park a run, and what each tells the operator."""

from __future__ import annotations

from lookahead.core import parking
from lookahead.core.messages import Park
from lookahead.record import trail

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import NoReturn

    from lookahead.record.past import Diverged, Past
    from lookahead.script.replay.position import Scope

_ACTED_ON = (
    " The script had acted on the start of an answer that was then asked again. If the new answer is the cause, settle "
    "the run with --done, and a --value that begins as the first answer did."
)
_AT_STOP = (
    " A thread made the recorded call as Ctrl-C stopped the script. If it did so only because of that, settle the run "
    "as not done. That call and the thread's later ones stay made, and are made again if it comes to them."
)


class Parks:
    def __init__(self, leave: Callable[[Park, bool], NoReturn], past: Past) -> None:
        """`leave` ends the attempt as parked. It is also told whether to write out the script's buffered output."""
        self._leave, self._asked_anew = leave, past.asked_anew
        self._suspect_of = past.suspect_of if past.suspects else None

    def park(
        self, reason: str, line: str, key: str | None = None, call_id: str | None = None, flushes: bool = True
    ) -> NoReturn:
        """Park the run. An operator can settle the park only if it has a `key`."""
        self._leave(Park(reason, line, key, call_id), flushes)

    def if_made_at_stop(self, error: Diverged) -> None:
        """Park if the recorded step may have followed from a Ctrl-C, which a settlement can take out of the record."""
        if self._suspect_of and (key := self._suspect_of(error.was)):
            self.park(str(error) + _AT_STOP, error.line, key, flushes=False)

    def diverged(self, error: Diverged) -> NoReturn:
        """Park a run that has left its record. Its buffered output may be off the record too, so that is dropped."""
        self.if_made_at_stop(error)
        reason = str(error) + (_ACTED_ON if self._asked_anew else "")
        self.park(reason, error.line, self._asked_anew, flushes=False)


def describe(step: trail.Step, scope: Scope, call_id: str | None, what: str, is_unknown: bool) -> str:
    """Return a sentence that says `what` happened to a step, followed by all that an operator needs to look it up."""
    body = next(scope.bodies(), None)
    name = f"{step.shown}, in {body.shown}{what and ','}" if body and step.kind != trail.TOOL else step.shown
    sentences = [f"{name} {what}".rstrip() + "."]
    if step.time:
        sentences.append(f"It began at {parking.moment(step.time)}.")
    if call_id:
        sentences.append(f"Its call id is {call_id}.")
    if is_unknown and body and step.name == "subprocess":
        sentences.append(parking.VALUE_IN_A_TOOL)
    if is_unknown and (body or step.kind == trail.HTTP):
        sentences.append(parking.suggestion(is_tool=bool(body)))
    return " ".join(sentences)


def repeat_outside_tools(what: str) -> str:
    """Return the reason for a park before something unrecorded, such as "a socket", is used a second time."""
    return (
        f"replay would use {what} that the script used before, outside any tool. If that is harmless, settle it "
        "as not done. To have such work skipped on replay, move it into a @tool function."
    )
