"""Keeps a run's early lookups out of the way of its side effects, at a server whose limits nobody has declared.

A side effect cannot be sent again, and its 500 beside guesses looks just like the server's own. So it waits for the
run's lookups at that server to end, unless side effects are known to succeed there beside as many guesses. A wait
beyond the first seconds is paid from what the run has gained. journal/busy-pages.md has its cost.
"""

from __future__ import annotations

import time
from collections.abc import Iterable

from lookahead.calls.bookings import TOGETHER
from lookahead.calls.flight import Flight

_ON_SUSPICION = 2.0  # Seconds that a run's side effects wait in all, until one has failed beside guesses.
_ASK_SECONDS = 0.25  # For so long, the gateway's word on a host holds.
_LOOK_SECONDS, _LATEST_LOOK = 0.01, 0.5


class Clearance:
    def __init__(self) -> None:
        self.fanned = 0.0  # The part of the run's credit that calls have gained side by side, which does not add up.
        self._clear_until: dict[str, float] = {}  # By host.
        self._wary_until: dict[str, float] = {}  # By host.
        self._waited = 0.0
        self._has_failed = False  # A side effect has failed beside guesses at the host that was last asked about.
        self._held_at: float | None = None

    def hear(self, effect: Flight) -> None:
        """Note what the gateway has said of a side effect's host as it gave the slot."""
        self._has_failed = effect.facts.has_failed_effects
        if effect.facts.bears_effects:
            self._wary_until.pop(effect.where.host, None)
        else:
            self._wary_until[effect.where.host] = time.monotonic() + _ASK_SECONDS

    def hold(self, host: str, flights: Iterable[Flight], credit: float) -> float:
        """Return after how long to ask again whether a side effect may go to this host, or 0 if it may."""
        now = time.monotonic()
        if self._held_at is not None:
            self._waited, self._held_at = self._waited + min(now - self._held_at, _LATEST_LOOK), None
        if now >= self._wary_until.get(host, 0.0):
            return 0.0
        if not any(it.host == host and it.guess and it.started and it.is_lookup for it in flights):
            return 0.0
        if self._waited >= _ON_SUSPICION and not (credit > self.fanned and self._has_failed):
            return 0.0
        self._clear_until[host], self._held_at = now + _LOOK_SECONDS + TOGETHER, now
        return _LOOK_SECONDS

    def keeps_back(self, flight: Flight) -> float:
        """Return for how long a try that is about to leave has to wait for a side effect to get ahead, or 0."""
        if not (flight.guess and flight.host and flight.is_lookup):
            return 0.0
        return max(0.0, self._clear_until.get(flight.host, 0.0) - time.monotonic())
