"""What a gateway's host does differently when teams share the cluster: which runs it starts, and which it sends back.

A run whose team has spent its budget stays queued. One that is going waits at its next call, and after a while goes
back to the queue, so that it holds no place on a runner. It then resumes, as it would after a drain.
"""

from __future__ import annotations

import asyncio
from collections import Counter
from collections.abc import Callable, Sequence

from lookahead.gateway.members.fleet import Fleet
from lookahead.gateway.runs.accounts import Accounts
from lookahead.gateway.runs.attempt import Attempt
from lookahead.gateway.runs.places import SPARE, Places
from lookahead.store.turns import Line

STAY_SECONDS = 120.0  # A request that waited much longer could outlive its signature.
_LOOK_SECONDS = 0.25
_FEW = 5  # A team with fewer runs going may have a place that a runner reports, even at a busy gateway.
_SMALL = 1 / 6  # So may one with less than this share of the teams' mean.
_ALL = 1 << 30


class Tenancy:
    def __init__(self, accounts: Accounts, fleet: Fleet, running: Callable[[], int]) -> None:
        """`running` returns how many runs all gateways have."""
        self.accounts, self._fleet, self._running = accounts, fleet, running
        self._backlogged: set[str] = set()  # The teams that had more than a few runs queued at the last look.

    @property
    def is_shared(self) -> bool:
        return len(self.accounts.weights) > 1

    def is_overtaking(self, team: str) -> bool:
        """Tell whether a team's runs go past the long queue of another."""
        return bool(self._backlogged) and team not in self._backlogged

    def must_queue(self, team: str, promised: int = 0) -> bool:
        """Tell whether a run has to take its turn in the queue, beside so many that are about to be placed."""
        if not self.accounts.has_funds(team):
            return True
        plenty = self.is_shared and 2 + promised + int(2 * SPARE * self._running())
        return bool(plenty) and self._fleet.room(plenty, team) < plenty

    def open_lines(self, lines: Sequence[Line]) -> list[Line]:
        """Return the lines without the queued runs of teams that have spent their budgets."""
        return [line if self.accounts.has_funds(line.team) else line._replace(queued=0, returning=0) for line in lines]

    def places(self, lines: Sequence[Line], spare: Callable[[int], int], gateways: int) -> Places | None:
        """Return the places to deal, if teams compete for them. `spare` is as in `Host`."""
        if not self.is_shared:
            return None
        self._backlogged = {line.team for line in lines if line.queued > _FEW}
        # The store knows of other gateways' latest claims, which the runners have not reported yet.
        capacity = sum(runner.capacity if runner.room else runner.running for runner in self._fleet.runners)
        own: Counter[str] = Counter()
        for runner in self._fleet.runners:
            own[runner.identity.team] += 0 if runner.takes_all else runner.room
        likely = min(capacity - own.total() - sum(line.running for line in lines), spare(_ALL) * gateways)
        few = max(_FEW, int(_SMALL * sum(line.running for line in lines) / max(1, len({it.team for it in lines}))))
        free = min(self._fleet.room(_ALL) - own.total(), max(few, likely))
        return Places(lines, self.accounts.weights, free, gateways, own)

    async def send_back(self, attempts: Callable[[], list[Attempt]]) -> None:
        """Queue again the runs that wait for a budget: after a while, or at once if they have most of the places."""
        while True:
            await asyncio.sleep(_LOOK_SECONDS)
            if not any(balance.is_spent for balance in self.accounts.balances.values()):
                continue
            waiting = [(each, purse) for each in attempts() if (purse := each.claims.purse) and purse.is_empty]
            is_crowded = self.must_queue("", len(waiting))
            for attempt, purse in waiting:
                attempt.claims.give_up_seats()
                if is_crowded or purse.seconds_waited > STAY_SECONDS:
                    attempt.stand_down()
