"""Hears what a script is doing, to learn about its program, and to tell whether it killed its runner. No I/O.

When a runner dies, a script that was waiting for a call, or was asleep, cannot have done it. The others become
suspects, and start again apart from each other. A suspect is cleared when it gets further than before. It is set aside
if a second runner dies with it at the same point, and with no other suspect. Those that were together again are next
kept strictly apart.
"""

from __future__ import annotations

import math
import time
from collections.abc import Iterable

from lookahead.core.nodes import Doing
from lookahead.gateway.runs.programs import Program
from lookahead.record.steps import Steps
from lookahead.store.queue import Crashes

_LAST_WORDS_SECONDS = 0.5  # What a script says this soon before a death may have been lost in the death before.
_REST_SECONDS = 1.0  # Two beats.
_MOST, _MOST_QUOTAS = (1 << 31) - 1, 256  # Counts go into the store, and names stay in memory.


class Witness:
    def __init__(self, program: Program, crashes: Crashes) -> None:
        self.program = program
        self.quotas: set[str | None] = set()  # That this attempt has needed.
        self.suspicions, self._died_after = crashes.suspicions, crashes.reads
        self._reads = self.progress = 0  # As in `Doing`.
        self._first_news = math.inf  # When it first said something that no earlier attempt had saved.
        self._answered = 0.0  # When it last ceased to wait for a request.
        self._rested = -math.inf  # When its runner last saw it asleep, unless it has stirred since.
        self._steps_at_death = crashes.steps

    def resume_from(self, entries: Iterable[bytes]) -> None:
        steps = Steps()
        steps.add(entries)
        self.progress = steps.progress
        if self.progress > self._steps_at_death:  # It has got further since, under a gateway that may have been lost.
            self._first_news = -math.inf

    def hear(self, doing: Doing) -> None:
        now = time.monotonic()
        self._reads, self.progress = min(max(0, doing.reads), _MOST), min(max(0, doing.progress), _MOST)
        self._rested = -math.inf
        self._answered = math.inf if doing.is_waiting else now if self._answered == math.inf else self._answered
        self._first_news = min(self._first_news, now if doing.has_news else math.inf)
        self.quotas.update(doing.quotas[:_MOST_QUOTAS])
        self.program.quotas.update(doing.quotas[:_MOST_QUOTAS])

    def hear_rest(self) -> None:
        self._rested = time.monotonic()

    def is_cleared(self) -> bool:
        """Clear a suspect that has got further than before, and tell whether this has just done so."""
        if is_cleared := bool(self.suspicions) and self._got_further(time.monotonic()):
            self.suspicions = 0
        return is_cleared

    def after_death(self, crashes: Crashes, died: float, suspects: int) -> tuple[Crashes, bool]:
        """The runner died at that time, having last counted so many suspects. Says too whether to set the run aside."""
        suspicions = 0 if self._got_further(died) else self.suspicions
        crashes = crashes._replace(steps=self.progress)
        if self._answered > died or self._rested > died - _REST_SECONDS:
            return crashes._replace(suspicions=suspicions), False
        if not suspicions or self._reads != self._died_after or not suspects:
            return crashes._replace(suspicions=max(1, suspicions), reads=self._reads), False
        return crashes._replace(suspicions=suspicions + 1), suspects == 1

    def _got_further(self, now: float) -> bool:
        return self._reads > self._died_after or now - self._first_news > _LAST_WORDS_SECONDS
