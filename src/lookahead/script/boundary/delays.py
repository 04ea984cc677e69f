"""How much of a request's time has gone in waiting for us, and so does not count against its client's timeout."""

from __future__ import annotations

from collections import deque
from itertools import count
from typing import TYPE_CHECKING, Any

from lookahead.core.messages import CALM, Call, Leave, Need, Part
from lookahead.record.trail import Input

if TYPE_CHECKING:
    from lookahead.script.interfaces import Runtime

_KIND = "longest delay"
_MARGIN = 1.25
_numbers = count()
_noted = 0.0


def of(runtime: Runtime, keys: list[str], pooled: float, ahead: list[str]) -> float:
    """For a request that has made these exchanges, and waited `pooled` seconds for a connection behind those."""
    global _noted
    if runtime.detached:
        return 0.0
    seconds = _ask(runtime, "|".join([" ".join(keys), f"{pooled:f}", " ".join(ahead)]))
    if seconds > _noted:
        _noted = seconds * _MARGIN
        runtime.journal.add(Input(0, -1, _KIND, _noted))
    saved = runtime.root.earlier.inputs if runtime.root.earlier and runtime.is_resuming else {}
    if not (keys and saved.get((-1, f"hung up {keys[-1]}"))):
        # A replayed answer may have to wait its turn behind another request's timeout, as it waited for that slot.
        seconds = max([seconds, *saved.get((-1, _KIND), ())])
    return seconds


def _ask(runtime: Runtime, question: str) -> float:
    """A gateway of an earlier release takes it for a question about stalls, and grants it."""
    link, key, inbox = runtime.link, f"{CALM}0.delay{next(_numbers)}", deque[Any]()
    link.inboxes[key] = inbox
    try:
        link.send(Need(key, Call(question, None, ""), None))
        link.wait(lambda: inbox or runtime.detached)
    finally:
        del link.inboxes[key]
        link.awaited.discard(key)
        if not runtime.detached:
            link.send(Leave(key))
    return float(inbox[0].data) if inbox and type(inbox[0]) is Part else 0.0
