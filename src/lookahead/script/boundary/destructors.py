"""Destructors run as the interpreter exits, after the record has ended. What they send, they must not send twice."""

from __future__ import annotations

import posix
import sys

from lookahead.script.boundary.fence.fence import EVENTS
from lookahead.script.boundary.fence.verbs import PROCESS, SOCKET
from lookahead.script.journal.trail import Input

TYPE_CHECKING = False
if TYPE_CHECKING:
    from lookahead.script.interfaces import Runtime

_EXITED = "exited"
_NOTICE = b"lookahead: the run has ended before, so what a destructor sends as the script exits is left out.\n"


def guard(runtime: Runtime, code: int) -> None:
    """Call as the record ends. If an earlier attempt ended just here, this one exits at a destructor's first send."""
    earlier, place = runtime.root.earlier, (code, runtime.steps)
    has_exited = earlier and place in map(tuple, earlier.inputs.get((-1, _EXITED), ()))
    if not (has_exited or runtime.files.recorder.is_trial):
        return runtime.journal.add(Input(0, -1, _EXITED, place))
    # Modules are being cleared by then, so the hook has all that it needs in its closure.
    sends = {event for event, kind in EVENTS.items() if kind in (SOCKET, PROCESS)}
    streams, write, leave, notice = (sys.stdout, sys.stderr), posix.write, posix._exit, _NOTICE

    def hear(event: str, args: object) -> None:
        if event in sends:
            try:
                write(2, notice)
                for stream in streams:
                    stream.flush()
            finally:
                leave(code)

    sys.addaudithook(hear)
