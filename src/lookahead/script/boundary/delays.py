"""How much of a request's time has gone in waiting for us, and so does not count against its client's timeout."""

from __future__ import annotations

from collections import deque
from itertools import count
from typing import TYPE_CHECKING, Any

from lookahead.core import breaks
from lookahead.core.messages import CALM, LEAST_DELAY, Call, Leave, Need, Part
from lookahead.record import facts
from lookahead.script.boundary import slot_waits, stalls

if TYPE_CHECKING:
    from lookahead.script.link import Link
    from lookahead.script.replay.steps import Steps

_MARGIN = 1.25
_numbers = count()
_noted = 0.0


def of(gateway: stalls.Gateway, keys: list[str], pooled: float, ahead: list[str]) -> float:
    """For a request that has made these exchanges, and waited `pooled` seconds for a connection behind those."""
    global _noted
    steps, link = gateway.steps, gateway.link
    if steps.detached:
        return 0.0
    seconds = _ask(steps, link, "|".join([" ".join(keys), f"{pooled:f}", " ".join(ahead)]))
    seconds += _lateness(gateway, keys) + min(max(0.0, pooled - seconds), _lateness(gateway, ahead))
    if seconds > _noted:
        _noted = seconds * _MARGIN
        steps.facts.note(facts.LONGEST_DELAY, _noted)
    if steps.is_resuming and not (keys and steps.facts.all(facts.HUNG_UP.of(keys[-1]))):
        # A replayed answer may have to wait its turn behind another request's timeout, as it waited for that slot.
        seconds = max([seconds, *steps.facts.all(facts.LONGEST_DELAY)])
    return seconds


def _lateness(gateway: stalls.Gateway, keys: list[str]) -> float:
    """Return the seconds that these exchanges have spent on their ways to the gateway and back."""
    if not (calls := [*filter(None, map(gateway.link.slot_waits.by_key.get, keys))]):
        return 0.0
    stalls.Question(gateway, 0.0, calls).wait()
    late = (slot_waits.with_lateness(call, breaks.ended_at).waited() - call.waited() for call in calls)
    return sum(seconds for seconds in late if seconds > LEAST_DELAY)


def _ask(steps: Steps, link: Link, question: str) -> float:
    key, inbox = f"{CALM}0.delay{next(_numbers)}", deque[Any]()
    link.inboxes[key] = inbox
    try:
        link.send(Need(key, Call(question, None, ""), None))
        link.wait(lambda: inbox or steps.detached, topic=key)
    finally:
        del link.inboxes[key]
        link.awaited.discard(key)
        if not steps.detached:
            link.send(Leave(key))
    return float(inbox[0].data) if inbox and type(inbox[0]) is Part else 0.0
