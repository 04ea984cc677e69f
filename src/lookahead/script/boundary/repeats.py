"""What a script does before it goes past a step that an earlier attempt left unfinished."""

from __future__ import annotations

from collections import deque
from zlib import crc32

from lookahead.core.messages import ALONE, Anew, Call, Leave, Need
from lookahead.record import facts, trail

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

    from lookahead.script.link import Link
    from lookahead.script.output.logged import Logged
    from lookahead.script.output.sums import Sums
    from lookahead.script.replay.steps import Steps, Visit


def announce(steps: Steps, link: Link, sums: Sums, logged: Logged | None, settled: trail.Settled | None) -> None:
    """What the script writes next may differ from its first try. The runner has to know before it reads that.

    `settled` is a settlement that later attempts pass too. They have to write what the first one to pass it did.
    """
    name = settled and crc32(repr(settled).encode())
    if name not in steps.facts.all(facts.FORGIVEN):
        sums.forgive_strand()
        if logged:
            logged.forgive_strand()
        if settled:
            steps.facts.note(facts.FORGIVEN, name)
    if logged:
        link.send(Anew())
        link.drain()


def await_alone(link: Link, visit: Visit) -> None:
    """Wait until the runner that began this step is known to be gone. A paused one would finish it on waking."""
    step, key, call_id, about = visit.step, ALONE + visit.name, visit.call_id(), visit.describe()
    inbox: deque[Any] = deque()
    link.inboxes[key] = inbox
    try:
        link.send(Need(key, Call(step.name, None, step.line), None, call_id=call_id, about=about))
        link.wait(inbox.__len__)
    finally:
        del link.inboxes[key]
        link.send(Leave(key))
