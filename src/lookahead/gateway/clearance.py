"""Keeps a run's early lookups out of the way of its side effects, at a server whose limits nobody has declared.

A side effect cannot be sent again, and its 500 beside guesses looks just like the server's own. So it waits for the
run's lookups at that server to end, unless side effects are known to succeed there beside as many guesses. The wait is
paid from what the run has gained. journal/busy-pages.md has its cost.
"""

from __future__ import annotations

import time
from collections.abc import Iterable

from lookahead.gateway.blame import TOGETHER
from lookahead.gateway.flight import Flight
from lookahead.gateway.hosts import Host

_MOST_DEBT = 2.0  # Seconds by which a run may fall behind a plain one for this. Then a failure parks it.
_LOOK_SECONDS = 0.01


class Clearance:
    def __init__(self) -> None:
        self._clear_until: dict[str, float] = {}  # By host.

    def hold(self, host: Host, flights: Iterable[Flight], credit: float) -> float:
        """Return after how long to ask again whether a side effect may go to this host, or 0 if it may."""
        congestion = host.gate.quota.congestion
        lookups = (it for it in flights if it.host is host and it.guess and it.started and it.is_lookup)
        if credit <= -_MOST_DEBT or not any(lookups) or congestion.effects.has_borne(congestion.footprint.early):
            return 0.0
        self._clear_until[host.name] = time.monotonic() + _LOOK_SECONDS + TOGETHER
        return _LOOK_SECONDS

    def keeps_back(self, flight: Flight) -> float:
        """Return for how long a try that is about to leave has to wait for a side effect to get ahead, or 0."""
        if not (flight.guess and flight.host and flight.is_lookup):
            return 0.0
        return max(0.0, self._clear_until.get(flight.host.name, 0.0) - time.monotonic())
