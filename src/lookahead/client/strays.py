"""The processes of a local run's commands, which outlive a script that is killed."""

from __future__ import annotations

import math
import os
import signal
import sys
import time
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from lookahead.process import proc
from lookahead.record import bequest, events, notes, trail
from lookahead.script.children import leftovers

_CLOCK_BOOTTIME = 7  # Some of conda's builds of Python lack its name.


def kill_family(script: int) -> None:
    """Kill a script and all below it. Each is stopped first, or it could start another unseen."""
    family: set[int] = set()
    fresh = {script}
    while fresh:
        _signal(fresh, signal.SIGSTOP)
        family |= fresh
        everyone = proc.pids() if sys.platform == "linux" else ()
        fresh = {pid for pid in everyone if (fields := proc.status(pid)) and int(fields[1]) in family} - family
        fresh.discard(os.getpid())
    _signal(family, signal.SIGKILL)


def still_at(key: str, saved: Sequence[bytes]) -> list[int]:
    """If `key` names a command, the run's processes that began with it or later, and still run.

    In a retry, the command may stand for one of an earlier run, whose processes have the same mark.
    """
    entries = [trail.decode(entry) for entry in saved]
    steps = [entry for entry in entries if type(entry) is trail.Step and trail.name_of(entry) == key]
    if not steps or steps[-1].name != "subprocess":
        return []
    return _marked(entries[0].seed, 0 if bequest.heading_of(saved) else steps[-1].time)


def of_unended_commands(saved: Sequence[bytes], until: float) -> list[int]:
    """The run's live processes that began with or after a command whose exit the record lacks, but before `until`."""
    entries = [trail.decode(entry) for entry in saved]
    began = {one.number: one.time for one in entries if type(one) is trail.Step and one.name == "subprocess"}
    for note in (notes.read(note) for one in entries if type(one) is trail.Files for note in one.notes):
        if note.kind == notes.PROCESS and events.read(note.event).kind == events.EXIT:
            began.pop(note.number, None)
    return _marked(entries[0].seed, min(began.values()), until) if began else []


def _marked(seed: bytes, since: float, until: float = math.inf) -> list[int]:
    if sys.platform != "linux":
        return []
    booted, found = time.time() - time.clock_gettime(_CLOCK_BOOTTIME), []
    for pid in proc.pids():
        with suppress(OSError):
            if pid != os.getpid() and leftovers.is_marked(pid, seed) and (born := leftovers.birth(pid)):
                is_ours = b"LOOKAHEAD_HEIR=" in Path(f"/proc/{pid}/environ").read_bytes()
                if not is_ours and since <= booted + (born + 1) / os.sysconf("SC_CLK_TCK") < until:
                    found.append(pid)
    return found


def _signal(pids: set[int], number: signal.Signals) -> None:
    for pid in pids:
        with suppress(ProcessLookupError, PermissionError):
            os.kill(pid, number)
