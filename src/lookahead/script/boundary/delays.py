"""How much of a request's time has gone in waiting for us, and so does not count against its client's timeout."""

from __future__ import annotations

from collections import deque
from itertools import count
from typing import TYPE_CHECKING, Any

from lookahead.core.messages import CALM, Call, Leave, Need, Part
from lookahead.record import facts

if TYPE_CHECKING:
    from lookahead.script.link import Link
    from lookahead.script.replay.steps import Steps

_MARGIN = 1.25
_numbers = count()
_noted = 0.0


def of(steps: Steps, link: Link, keys: list[str], pooled: float, ahead: list[str]) -> float:
    """For a request that has made these exchanges, and waited `pooled` seconds for a connection behind those."""
    global _noted
    if steps.detached:
        return 0.0
    seconds = _ask(steps, link, "|".join([" ".join(keys), f"{pooled:f}", " ".join(ahead)]))
    if seconds > _noted:
        _noted = seconds * _MARGIN
        steps.facts.note(facts.LONGEST_DELAY, _noted)
    if steps.is_resuming and not (keys and steps.facts.all(facts.HUNG_UP.of(keys[-1]))):
        # A replayed answer may have to wait its turn behind another request's timeout, as it waited for that slot.
        seconds = max([seconds, *steps.facts.all(facts.LONGEST_DELAY)])
    return seconds


def _ask(steps: Steps, link: Link, question: str) -> float:
    """A gateway of an earlier release takes it for a question about stalls, and grants it."""
    key, inbox = f"{CALM}0.delay{next(_numbers)}", deque[Any]()
    link.inboxes[key] = inbox
    try:
        link.send(Need(key, Call(question, None, ""), None))
        link.wait(lambda: inbox or steps.detached)
    finally:
        del link.inboxes[key]
        link.awaited.discard(key)
        if not steps.detached:
            link.send(Leave(key))
    return float(inbox[0].data) if inbox and type(inbox[0]) is Part else 0.0
