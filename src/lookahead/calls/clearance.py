"""Keeps a run's early lookups out of the way of its side effects, at a server whose limits nobody has declared.

A side effect cannot be sent again, and its 500 beside guesses looks just like the server's own. So it waits for the
run's lookups at that server to end, unless side effects are known to succeed there beside as many guesses. A wait
beyond the first seconds is paid from what the run has gained. journal/busy-pages.md has its cost.
"""

from __future__ import annotations

import time
from collections.abc import Iterable

from lookahead.calls.blame import TOGETHER
from lookahead.calls.flight import Flight
from lookahead.calls.hosts import Host

_ON_SUSPICION = 2.0  # Seconds that a run's side effects wait in all, until one has failed beside guesses.
_LOOK_SECONDS, _LATEST_LOOK = 0.01, 0.5


class Clearance:
    def __init__(self) -> None:
        self.fanned = 0.0  # The part of the run's credit that calls have gained side by side, which does not add up.
        self._clear_until: dict[str, float] = {}  # By host.
        self._waited = 0.0
        self._held_at: float | None = None

    def hold(self, host: Host, flights: Iterable[Flight], credit: float) -> float:
        """Return after how long to ask again whether a side effect may go to this host, or 0 if it may."""
        congestion, now = host.gate.quota.congestion, time.monotonic()
        if self._held_at is not None:
            self._waited, self._held_at = self._waited + min(now - self._held_at, _LATEST_LOOK), None
        lookups = [it for it in flights if it.host is host and it.guess and it.started and it.is_lookup]
        if not lookups or congestion.effects.has_borne(congestion.footprint.early):
            return 0.0
        is_worth_more = credit > self.fanned and congestion.effects.has_failed_beside_guesses()
        if self._waited >= _ON_SUSPICION and not is_worth_more:
            return 0.0
        self._clear_until[host.name], self._held_at = now + _LOOK_SECONDS + TOGETHER, now
        return _LOOK_SECONDS

    def keeps_back(self, flight: Flight) -> float:
        """Return for how long a try that is about to leave has to wait for a side effect to get ahead, or 0."""
        if not (flight.guess and flight.host and flight.is_lookup):
            return 0.0
        return max(0.0, self._clear_until.get(flight.host.name, 0.0) - time.monotonic())
