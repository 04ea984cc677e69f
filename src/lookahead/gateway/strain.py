"""How many runs a gateway's one thread can carry, from how busy its present ones keep it.

Runs beyond that wait in the queue, where any gateway with time to spare claims them.
"""

from __future__ import annotations

import math
import time
from typing import NamedTuple

from lookahead.core import proc

ALWAYS = 50  # So that a few heavy runs, or a flood of requests, cannot shut out all others.
_FULL = 0.85
_TELLING = 0.5  # Below this, the load says more about fixed costs than about runs.
_SECONDS = 1.0


class Reading(NamedTuple):
    """A thread's clocks, in seconds."""

    now: float
    running: float
    waiting: float  # For a core.


def read() -> Reading:
    _, waiting = proc.cpu_seconds("thread-self")
    return Reading(time.monotonic(), time.thread_time(), waiting)


class Strain:
    def __init__(self, first: Reading) -> None:
        self._last = first
        self._most = math.inf

    def observe(self, reading: Reading, runs: int) -> None:
        seconds, running, waiting = (now - before for now, before in zip(reading, self._last, strict=True))
        if seconds >= _SECONDS:
            # A gateway that shares its core is full sooner. One that has little to do is not, however long it waits.
            busy = (running + min(waiting, running)) / seconds
            self._last, self._most = reading, max(ALWAYS, runs * _FULL / busy) if busy > _TELLING else math.inf

    def room(self, runs: int, enough: int) -> int:
        """For this many more, counted no further than `enough`."""
        return int(max(0, min(enough, self._most - runs)))
