"""Watches one attempt's messages, to learn about its program, and to tell whether it killed its runner. No I/O.

When a runner dies, a script that was waiting for a call, or was asleep, cannot have done it. The others become
suspects, and start again apart from each other. A suspect is cleared when it gets further than before. It is set aside
if a second runner dies with it at the same point, and with no other suspect. Those that were together again are next
kept strictly apart.
"""

from __future__ import annotations

import math
import time
from collections.abc import Iterable
from typing import Any

from lookahead.core.messages import ALONE, CALM, Arrived, Exit, Leave, Need, Output
from lookahead.core.nodes import Resting, Usage
from lookahead.core.orders import Accepted
from lookahead.gateway.runs.programs import Program
from lookahead.gateway.runs.steps import Steps
from lookahead.store.queue import Crashes

_LAST_WORDS_SECONDS = 0.5  # What a script says this soon before a death may have been lost in the death before.
_REST_SECONDS = 1.0  # Two beats.


class Witness:
    def __init__(self, program: Program, crashes: Crashes) -> None:
        self.program = program
        self.quotas: set[str | None] = set()  # That this attempt has needed.
        self.suspicions, self._died_after = crashes.suspicions, crashes.reads
        self._reads = 0  # Calls so far that are no side effects. A replay asks for them all again.
        self._first_news = math.inf  # When it first said something that no earlier attempt had saved.
        self._awaited: str | None = None  # The last call that it asked the gateway to send.
        self._answered = 0.0
        self._rested = -math.inf  # When its runner last saw it asleep, unless it has stirred since.
        self.steps, self._progress, self._steps_at_death = Steps(), 0, crashes.steps
        self._early: set[str] = set()  # Calls that it has the answer to, and has not asked for yet.

    def resume_from(self, entries: Iterable[bytes]) -> None:
        self.steps.add(entries)
        self._progress = self.steps.progress
        if self._progress > self._steps_at_death:  # It has got further since, under a gateway that may have been lost.
            self._first_news = -math.inf

    def heard(self, message: Any) -> bool:
        """Whether this clears it of suspicion. A trail's entries go to `steps` first."""
        kind = type(message)
        self._rested = time.monotonic() if kind is Resting and not self.steps.is_acting else -math.inf
        if kind is Need and not message.key.startswith((ALONE, CALM)):
            self._reads += not message.effect
            waits = message.request and message.key not in self._early
            self._awaited, self._answered = (message.key, math.inf) if waits else (None, 0.0)
            self._early.discard(message.key)
            self.quotas.add(message.call.quota)
            self.program.quotas.add(message.call.quota)
        elif kind is Leave and message.key == self._awaited:
            self._answered = 0.0
        elif kind is Usage:
            self.program.learn(message)
        elif kind is Exit:
            self.program.has_finished |= message.code == 0
        if self.suspicions:
            now = time.monotonic()
            if (kind is Output and message.stream == 1) or self.steps.progress > self._progress:
                self._first_news = min(self._first_news, now)
            if self._got_further(now):
                self.suspicions = 0
                return True
        return False

    def told(self, message: Any) -> None:
        part = message.part if type(message) is Arrived else message
        if type(message) in (Arrived, Accepted) and part.last:
            if part.key == self._awaited:
                self._answered = time.monotonic()
            else:
                self._early.add(part.key)

    def after_death(self, crashes: Crashes, died: float, suspects: int) -> tuple[Crashes, bool]:
        """The runner died at that time, having last counted so many suspects. Says too whether to set the run aside."""
        suspicions = 0 if self._got_further(died) else self.suspicions
        crashes = crashes._replace(steps=self.steps.progress)
        if self._answered > died or self._rested > died - _REST_SECONDS:
            return crashes._replace(suspicions=suspicions), False
        if not suspicions or self._reads != self._died_after or not suspects:
            return crashes._replace(suspicions=max(1, suspicions), reads=self._reads), False
        return crashes._replace(suspicions=suspicions + 1), suspects == 1

    def _got_further(self, now: float) -> bool:
        return self._reads > self._died_after or now - self._first_news > _LAST_WORDS_SECONDS
