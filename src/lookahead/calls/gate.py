"""A quota's state machine, driven by the event loop."""

from __future__ import annotations

import asyncio
import time
from collections.abc import Callable, Hashable
from typing import Protocol

from lookahead.quota.fairness import Owner
from lookahead.quota.limit import Limit
from lookahead.quota.machine import GUESS_BURST, Demand, Preempt, Quota, Start
from lookahead.quota.rates import Charge

_LONG_TURN = 0.05  # When one turn of the event loop takes this long, needed calls are waiting for the CPU.
_FEW_GUESSES = 4


class Holder(Hashable, Protocol):
    run: str
    key: str
    is_lookup: bool

    def admit(self, waited: float, behind_guess: bool) -> None: ...
    def preempt(self) -> None: ...
    def call_off(self) -> None: ...


class Gate:
    """Give events to `quota`, then call `stir`."""

    def __init__(
        self, limit: Limit, may_send: Callable[[], bool], on_wait: Callable[[], None] | None = None, newcomers: int = 0
    ) -> None:
        self.on_news: Callable[[], None] | None = None  # Called when other gateways should hear from its controller.
        self.quota: Quota[Holder] = Quota(limit, newcomers)
        self.others_guess = False  # Whether guesses of other gateways hold slots of this quota.
        self._may_send, self._on_wait = may_send, on_wait
        self._loop = asyncio.get_running_loop()
        self._seating: dict[str, asyncio.Future[None]] = {}
        self.now = self._loop.time
        self._news = self.quota.congestion.news
        self._stirred = False
        self._timer: asyncio.TimerHandle | None = None
        self._timer_at = 0.0  # For a time that has passed, uvloop gives a handle with no `when`.
        self._rate_seconds = 0.0
        self._short_of_rate_since: float | None = None

    def resize(self, limit: Limit, hold_guesses: bool = False) -> None:
        self.quota.limit, self.quota.hold_guesses = limit, hold_guesses
        self.stir()

    def demand(self) -> Demand:
        return self.quota.demand(self._loop.time())

    def rate_seconds(self) -> float:
        """Return for how long, in all, needed calls have waited here for a rate and not for a slot."""
        since = self._short_of_rate_since
        return self._rate_seconds + (0.0 if since is None else self._loop.time() - since)

    def holders(self) -> list[tuple[str, str, str]]:
        """The run, key and state of each call that holds a slot or waits for one."""
        return [(holder.run, holder.key, state.value) for holder, state in self.quota.holders().items()]

    def join(self, run: str, owner: Owner) -> asyncio.Future[None]:
        """Done once the run has its seat, or has left."""
        self.leave(run)
        self.quota.join(run, owner)
        self._seating[run] = seated = self._loop.create_future()
        return seated

    def leave(self, run: str) -> None:
        self.quota.leave(run)
        self._end_wait(run)
        self.stir()

    def has_guesses_out(self) -> bool:
        """Tell whether any guess holds a slot of this quota, at any gateway."""
        return self.others_guess or self.quota.has_guesses_out()

    def sleep(self, run: str, seconds: float, longest_call: float) -> None:
        """Lend the seat of a run that will make no call for so long."""
        self.quota.sleep(run, self._loop.time() + seconds, longest_call)
        self.stir()

    def reached(self, guess: Charge | None) -> None:
        self.quota.reached(self._loop.time(), guess)

    def stir(self) -> None:
        """Step once the events at hand are all in, so that a plan's guesses are ranked together."""
        if not self._stirred:
            self._stirred = True
            self._loop.call_soon(self._step, time.thread_time())

    def spread_news(self) -> None:
        if self.on_news and self._news != self.quota.congestion.news:
            self._news = self.quota.congestion.news
            self.on_news()

    def _end_wait(self, run: str) -> None:
        seated = self._seating.pop(run, None)
        if seated and not seated.done():
            seated.set_result(None)

    def _step(self, stirred_at: float) -> None:
        self._stirred = False
        if self._may_send():
            now = self._loop.time()
            is_busy = time.thread_time() - stirred_at > _LONG_TURN
            for todo in self.quota.step(now, _FEW_GUESSES if is_busy else GUESS_BURST):
                if isinstance(todo, Start):
                    todo.holder.admit(todo.waited, todo.behind_guess)
                elif isinstance(todo, Preempt):
                    todo.holder.preempt()
                else:
                    self._end_wait(todo.run)
            self._wake_at(self.quota.wake_at(now))
            self._rate_seconds = self.rate_seconds()
            self._short_of_rate_since = now if self.quota.is_short_of_rate() else None
        self.spread_news()
        if self._on_wait and self.quota.is_short():
            self._on_wait()

    def _wake_at(self, when: float | None) -> None:
        if when is None or (self._timer and self._timer_at <= when):
            return
        if self._timer:
            self._timer.cancel()
        self._timer_at = when
        self._timer = self._loop.call_at(when + 0.001, self._wake)  # Some loops round a timer down to the millisecond.

    def _wake(self) -> None:
        self._timer = None
        self.stir()
