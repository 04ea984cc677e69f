"""Keeps guesses from clogging a server that has no declared quota.

A host takes any number of guesses until it shows strain. Then they are limited, and a needed call that may
have failed because of them is sent again once they are out of its way.
"""

from __future__ import annotations

import asyncio
import math
import time
from collections.abc import Callable
from typing import NamedTuple

from lookahead.gateway.gate import Gate, Holder
from lookahead.quota.limit import Limit

_MEMORY = 60.0  # Seconds for which strain, and a call that was hung up on, are remembered.
_REFUSALS = 4
_GROWTH = 0.25  # Of a slot, for each call that ends in good time.


class Stamp(NamedTuple):
    """A host's counters when a call was sent."""

    at: float
    answered: int
    guesses_ended: int


class Host:
    def __init__(self, may_send: Callable[[], bool]) -> None:
        self.gate = Gate(Limit(), may_send)  # For guesses alone.
        self.users = 0
        self._guesses: dict[Holder, bool] = {}  # Those in flight, and whether each has outlasted its timeout.
        self._answered = self._guesses_ended = self._pauses = 0
        self._ghosts = 0  # Guesses that were hung up on, which the server may still be working through.
        self._haunted_at = self._strained_at = -math.inf
        self._limit = math.inf
        self._refusals = 0.0  # Halved by each answer.
        self._progress = asyncio.Event()

    def is_strained(self) -> bool:
        return self._limit < math.inf

    def is_forgettable(self) -> bool:
        return not self.users and time.monotonic() - max(self._haunted_at, self._strained_at) > _MEMORY

    def sent(self, call: Holder, guess: bool) -> Stamp:
        if guess:
            self._guesses[call] = False
        return Stamp(time.monotonic(), self._answered, self._guesses_ended)

    def overdue(self, guess: Holder) -> None:
        self._guesses[guess] = True

    def ended(self, call: Holder, hung_up: bool = False) -> None:
        """A call has ended, or a guess has become needed."""
        if self._guesses.pop(call, None) is None:
            return
        self._guesses_ended += 1
        if hung_up:
            self._ghosts, self._haunted_at = self._ghosts + 1, time.monotonic()
        self._progress.set()

    def answered(self, stamp: Stamp, timeout: float | None) -> None:
        now = time.monotonic()
        self._answered += 1
        self._refusals /= 2
        if stamp.at > self._haunted_at:
            self._ghosts = 0
        if self.is_strained() and now - stamp.at < (timeout or math.inf) / 2:
            self._resize(math.inf if now - self._strained_at > _MEMORY else self._limit + _GROWTH)

    def timed_out(self, stamp: Stamp) -> None:
        """With guesses beside it. Half of what the server answered meanwhile would leave it well inside the timeout."""
        self._cut((self._answered - stamp.answered) // 2)

    def refused(self, too_many: bool) -> None:
        """With guesses beside it. A refusal now and then is no strain, unless it says so and a limit is being tried."""
        self._refusals += 1
        if self._refusals >= _REFUSALS or (too_many and self.is_strained()):
            self._cut(len(self._guesses) - 1)

    def _cut(self, fits: int) -> None:
        self._strained_at = time.monotonic()
        self._resize(max(1, min(self._limit, fits)))

    def was_crowded(self, stamp: Stamp, began_early: bool) -> bool:
        """Whether any other guess was in flight during a call."""
        return len(self._guesses) + self._guesses_ended - stamp.guesses_ended > began_early

    def blame_ghosts(self) -> bool:
        """Whether a timeout may be owed to guesses that were hung up on. Each time, half are taken to be gone."""
        ghosts, self._ghosts = self._ghosts, self._ghosts // 2
        return ghosts > 0 and time.monotonic() - self._haunted_at < _MEMORY

    def pause(self, change: int) -> None:
        """Launch no guess while the sum of the changes is above 0."""
        self._pauses += change
        self.users += change
        self._resize(self._limit)

    async def wait_for_room(self, until_empty: bool, patience: float) -> bool:
        """Wait for one guess to end, or all. False if the server has stopped answering them.

        Guesses of which none ends for `patience` seconds, such as endless streams, are hung up on.
        """
        while self._guesses:
            self._progress.clear()
            try:
                await asyncio.wait_for(self._progress.wait(), patience)
            except TimeoutError:
                alive = [guess for guess, overdue in self._guesses.items() if not overdue]
                for guess in alive:
                    guess.preempt()
                return bool(alive)
            if not until_empty:
                break
        return True

    def _resize(self, limit: float) -> None:
        self._limit = limit
        self.gate.resize(Limit(None if limit == math.inf else int(limit)), self._pauses > 0)
