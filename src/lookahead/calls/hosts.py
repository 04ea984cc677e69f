"""Keeps guesses from clogging a server that has no declared quota, and that queues requests rather than refuse them.

A host takes any number of guesses until a call times out beside them. Then they are limited, and a needed call that may
have timed out because of them is sent again once they are out of its way. A host that is seen to queue gets fewer
guesses than it works on at once. Refusals are the business of the congestion controller in the host's gate.

A pause may hold at every gateway. Each one's `Signal` names its own such pause, and those that it is clear for.
"""

from __future__ import annotations

import asyncio
import math
import secrets
from collections import defaultdict
from collections.abc import Callable, Mapping
from typing import NamedTuple

from lookahead.calls.gate import Gate, Holder
from lookahead.calls.queueing import Answer, Queueing
from lookahead.core.waiting import wait_for
from lookahead.quota.congestion import Signal
from lookahead.quota.limit import Limit

_MEMORY = 60.0  # Seconds for which strain, and a call that was hung up on, are remembered.
_QUEUE_MEMORY = 300.0
_GROWTH = 0.25  # Of a slot, for each call that ends in good time.


class Stamp(NamedTuple):
    """A host's counters when a call was sent."""

    at: float
    answered: int
    guesses_ended: int
    guesses: int = 0  # In flight.
    ghosts: int = 0


class Host:
    def __init__(self, name: str, may_send: Callable[[], bool]) -> None:
        self.name, self.gate = name, Gate(Limit(), may_send)
        self._now = self.gate.now
        self.gates = {self.gate}  # With those of the quotas under which it has had guesses.
        self.users = 0
        self.ends_streams_well = False  # Some run has had a model's whole stream from it.
        self._guesses: dict[Holder, bool] = {}  # Those in flight, and whether each has outlasted its timeout.
        self._answered = self._guesses_ended = self._pauses = self._wide_pauses = 0
        self._ghosts = 0  # Guesses that were hung up on, which the server may still be working through.
        self._haunted_at = self._strained_at = -math.inf
        self._limit = math.inf
        self._tools: defaultdict[str, Queueing] = defaultdict(Queueing)
        self._queue_room = math.inf  # Guesses that leave a place for a needed call.
        self._queued_at = -math.inf
        self._progress = asyncio.Event()
        self._clearing, self._has_had_lookups = "", False
        self._others: Mapping[str, Signal] = {}
        self._heeded: tuple[str, ...] = ()  # The pauses of other gateways.

    def is_strained(self) -> bool:
        return self._limit < math.inf

    def queues(self) -> bool:
        """If so, a guess that is hung up on would keep its place in the queue, out of sight."""
        return self._queue_room < math.inf

    def is_forgettable(self) -> bool:
        is_quiet = self._now() - max(self._haunted_at, self._strained_at, self._queued_at) > _MEMORY
        return not self.users and is_quiet and self.gate.quota.congestion.is_idle(self.gate.now())

    def sent(self, call: Holder, guess: bool) -> Stamp:
        stamp = Stamp(self._now(), self._answered, self._guesses_ended, len(self._guesses), self._ghosts)
        if guess:
            self._guesses[call] = False
            self._has_had_lookups |= call.is_lookup
        return stamp

    def overdue(self, guess: Holder) -> None:
        self._guesses[guess] = True

    def ended(self, call: Holder, hung_up: bool = False) -> None:
        """A call has ended, or a guess has become needed."""
        if self._guesses.pop(call, None) is None:
            return
        self._guesses_ended += 1
        if hung_up:
            self._ghosts, self._haunted_at = self._ghosts + 1, self._now()
        self._progress.set()
        if self._heeded and not self._lookups():
            self._spread_news()

    def answered(self, stamp: Stamp, timeout: float | None) -> None:
        now = self._now()
        self._answered += 1
        if stamp.at > self._haunted_at:
            self._ghosts = 0
        if self.is_strained() and now - stamp.at < (timeout or math.inf) / 2:
            self._resize(math.inf if now - self._strained_at > _MEMORY else self._limit + _GROWTH)

    def took(self, tool: str, stamp: Stamp, foreseen: bool, awaited: bool) -> None:
        """A call has been answered well. A limit for queueing is tried afresh after a while."""
        now = self._now()
        harmed = awaited and (not foreseen or bool(stamp.ghosts or self._haunted_at > stamp.at))
        self._tools[tool].answered(Answer(now - stamp.at, stamp.guesses + stamp.ghosts, harmed))
        if not self.queues():
            self._queued_at = now if self._tools[tool].width else self._queued_at
        elif now - self._queued_at > _QUEUE_MEMORY:
            for each in self._tools.values():
                each.forget()
        room = min((max(1, each.width - 1) for each in self._tools.values() if each.width), default=math.inf)
        if room != self._queue_room:
            self._queue_room = room
            self._resize(self._limit)

    def answered_since(self, stamp: Stamp) -> int:
        return self._answered - stamp.answered

    def _lookups(self) -> int:
        return sum(guess.is_lookup for guess in self._guesses)

    def lookups_in_the_way(self) -> int:
        """Count the early lookups in flight here, and one for each gateway that is not clear for this one's pause."""
        others = (it.clear_for for it in self._others.values() if self._clearing and it.clear_for is not None)
        return self._lookups() + sum(self._clearing not in names for names in others)

    def add_to(self, signal: Signal) -> Signal:
        clear_for = self._heeded if self._heeded and not self._lookups() else ()
        return signal._replace(clearing=self._clearing, clear_for=clear_for if self._has_had_lookups else None)

    def hear(self, others: Mapping[str, Signal]) -> None:
        self._others, before = others, self._heeded
        self._heeded = tuple(sorted(it.clearing for it in others.values() if it.clearing))
        if self._heeded != before:
            self._resize(self._limit)
        if self._has_had_lookups and not set(self._heeded) <= set(before):
            self._spread_news()

    def _spread_news(self) -> None:
        if self.gate.on_news:
            self.gate.on_news()

    def cut(self, fits: int) -> None:
        """Limit its guesses, since a call has timed out or got a busy page beside more."""
        self._strained_at = self._now()
        self._resize(max(1, min(self._limit, fits)))

    def was_crowded(self, stamp: Stamp, began_early: bool) -> bool:
        """Whether any other guess was in flight during a call."""
        return len(self._guesses) + self._guesses_ended - stamp.guesses_ended > began_early

    def has_ghosts(self) -> bool:
        """Tell whether a timeout may be owed to guesses that were hung up on."""
        return self._ghosts > 0 and self._now() - self._haunted_at < _MEMORY

    def lay_ghosts(self) -> None:
        """Take half of them to be gone, now that they have been blamed for a timeout."""
        self._ghosts //= 2

    def pause(self, change: int, is_everywhere: bool = False) -> None:
        """Launch no guess while the sum of the changes is above 0."""
        self._pauses += change
        self._wide_pauses += change * is_everywhere
        self.users += change
        self._resize(self._limit)
        if bool(self._clearing) != (self._wide_pauses > 0):
            self._clearing = "" if self._clearing else secrets.token_hex(4)
            self._spread_news()

    async def wait_until_empty(self, patience: float) -> bool:
        """Wait for all guesses to end. False if the server has stopped answering them.

        Guesses of which none ends for `patience` seconds, such as endless streams, are hung up on.
        """
        while self._guesses:
            self._progress.clear()
            try:
                await wait_for(self._progress.wait(), patience)
            except TimeoutError:
                alive = [guess for guess, overdue in self._guesses.items() if not overdue]
                for guess in alive:
                    guess.preempt()
                return bool(alive)
        return True

    def _resize(self, limit: float) -> None:
        self._limit = limit
        most = min(limit, self._queue_room)
        self.gate.resize(Limit(guesses=None if most == math.inf else int(most)), self._pauses > 0 or bool(self._heeded))
