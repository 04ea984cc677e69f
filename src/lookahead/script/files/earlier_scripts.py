"""Ends the scripts of a run's earlier attempts."""

from __future__ import annotations

import posix
from _signal import SIGKILL
from contextlib import suppress
from time import monotonic, sleep

from lookahead.process import proc
from lookahead.record import notes
from lookahead.script.files import raw
from lookahead.script.files.recorder import machine

TYPE_CHECKING = False
if TYPE_CHECKING:
    from lookahead.script.files.earlier import Earlier

_DYING_SECONDS = 10.0  # A script that outlasts its killing by this much is stuck in the kernel, perhaps in a write.


def end_those_here(earlier: Earlier) -> None:
    """Kill the earlier scripts that are within reach, since this one is about to use their temporary paths."""
    for attempt, began in enumerate(earlier.attempts):
        if began.host == machine()[1]:
            with raw.permit:
                end(earlier, attempt)


def end(earlier: Earlier, attempt: int) -> bool:
    """Kill an attempt's script if it is within reach. Return whether it is known to be dead."""
    began, here = earlier.attempts[attempt], machine()
    boot, name, process = began.boot, began.host, began.process
    if boot != here[0] or not process:
        return bool(boot != here[0] and name == here[1])  # The machine has restarted.
    namespaces = [note.inode for note in earlier.of(notes.NAMESPACE) if note.attempt == attempt]
    if namespaces[-1] != namespace() if namespaces else name != here[1]:  # It is in another container.
        return False
    pid, deadline = process[0], monotonic() + _DYING_SECONDS
    while proc.identity(pid) == process[:2] and proc.status(pid)[:1] not in ([], [b"Z"]):
        if monotonic() > deadline:
            return False
        with suppress(OSError):
            posix.kill(pid, SIGKILL)
        sleep(0.005)
    return True


def namespace() -> int:
    return sum(raw.stamp(raw.status("/proc/self/ns/pid"))[:1])
