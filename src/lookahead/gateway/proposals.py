"""A run's guesses that have no try under way. The likeliest go on to their quotas, as far as its waste allows."""

from __future__ import annotations

import asyncio
from collections import defaultdict

from lookahead.gateway.occurrence import Occurrence
from lookahead.gateway.waste import Waste
from lookahead.quota.ranking import Ranking

_MOST_PASSED_OVER = 32  # A smaller guess may fit where a larger one does not.


class Proposals:
    def __init__(self, max_waste: float | None, proven: int) -> None:
        self.wastes: defaultdict[str | None, Waste] = defaultdict(lambda: Waste(max_waste, proven))  # By quota.
        self.muted = False
        self._pauses = 0  # Needed calls that have to be tried with no guess beside them.
        self._waiting: defaultdict[str | None, Ranking[Occurrence]] = defaultdict(Ranking)
        self._is_due = False

    def __contains__(self, call: Occurrence) -> bool:
        return call in self._waiting[call.call.quota]

    def add(self, call: Occurrence) -> None:
        self._waiting[call.call.quota].put(call, call.odds, call.number)
        self.launch_soon()

    def rank(self, call: Occurrence) -> None:
        """Its odds have changed."""
        if call in self:
            self.add(call)

    def discard(self, call: Occurrence) -> None:
        self._waiting[call.call.quota].discard(call)

    def pause(self, change: int) -> None:
        self._pauses += change
        self.launch_soon()

    def clear(self) -> None:
        self._waiting.clear()

    def launch_soon(self) -> None:
        if not self._is_due and any(self._waiting.values()):
            self._is_due = True
            asyncio.get_running_loop().call_soon(self.launch)

    def launch(self) -> None:
        self._is_due = False
        if self._pauses:
            return
        for quota, waiting in list(self._waiting.items()):
            waste, passed_over = self.wastes[quota], list[Occurrence]()
            while waiting and not (self.muted or waste.is_full()) and len(passed_over) < _MOST_PASSED_OVER:
                waiting.discard(call := waiting.best())
                if waste.allows(call.odds, call.order):
                    call.launch()
                else:
                    passed_over.append(call)
            for call in passed_over:
                waiting.put(call, call.odds, call.number)
