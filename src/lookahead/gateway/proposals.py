"""A run's guesses that have no try under way. The likeliest go on to their quotas, as far as its waste allows."""

from __future__ import annotations

import asyncio
from collections import defaultdict

from lookahead.gateway.occurrence import Occurrence
from lookahead.gateway.waste import Waste
from lookahead.quota.ranking import Ranking


class Proposals:
    def __init__(self, max_waste: float | None) -> None:
        self.wastes: defaultdict[str | None, Waste] = defaultdict(lambda: Waste(max_waste))  # By quota.
        self.muted = False
        self._waiting: defaultdict[str | None, Ranking[Occurrence]] = defaultdict(Ranking)
        self._is_due = False

    def add(self, call: Occurrence) -> None:
        self._waiting[call.call.quota].put(call, call.odds)
        self.launch_soon()

    def rank(self, call: Occurrence) -> None:
        """Its odds have changed."""
        if call in (waiting := self._waiting[call.call.quota]):
            waiting.put(call, call.odds)

    def discard(self, call: Occurrence) -> None:
        self._waiting[call.call.quota].discard(call)

    def clear(self) -> None:
        self._waiting.clear()

    def launch_soon(self) -> None:
        if not self._is_due and any(self._waiting.values()):
            self._is_due = True
            asyncio.get_running_loop().call_soon(self.launch)

    def launch(self) -> None:
        self._is_due = False
        for quota, waiting in self._waiting.items():
            while waiting and not self.muted and self.wastes[quota].allows((call := waiting.best()).odds):
                waiting.discard(call)
                call.launch()
