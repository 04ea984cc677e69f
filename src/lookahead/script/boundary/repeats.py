"""What a script does before it goes past a step that an earlier attempt left unfinished."""

from __future__ import annotations

from collections import deque
from zlib import crc32

from lookahead.core.messages import ALONE, Anew, Call, Leave, Need
from lookahead.record import trail

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

    from lookahead.script.interfaces import Runtime
    from lookahead.script.replay.steps import Visit


_FORGIVEN = "forgiven"  # The kind of input that names a settlement whose first try's output is no longer due.


def announce(runtime: Runtime, settled: trail.Settled | None = None) -> None:
    """What the script writes next may differ from its first try. The runner has to know before it reads that.

    `settled` is a settlement that later attempts pass too. They have to write what the first one to pass it did.
    """
    earlier = runtime.root.earlier
    name = settled and crc32(repr(settled).encode())
    if not (earlier and name in earlier.inputs.get((-1, _FORGIVEN), ())):
        runtime.sums.forgive_strand()
        if runtime.streams.logged:
            runtime.streams.logged.forgive_strand()
        if settled:
            runtime.journal.add(trail.Input(0, -1, _FORGIVEN, name))
    if runtime.streams.logged:
        runtime.link.send(Anew())
        runtime.link.drain()


def await_alone(runtime: Runtime, visit: Visit) -> None:
    """Wait until the runner that began this step is known to be gone. A paused one would finish it on waking."""
    if runtime.local:
        return
    step, key, call_id, about = visit.step, ALONE + visit.name, visit.call_id(), visit.describe()
    inbox: deque[Any] = deque()
    runtime.link.inboxes[key] = inbox
    try:
        runtime.link.send(Need(key, Call(step.name, None, step.line), None, call_id=call_id, about=about))
        runtime.link.wait(inbox.__len__)
    finally:
        del runtime.link.inboxes[key]
        runtime.link.send(Leave(key))
