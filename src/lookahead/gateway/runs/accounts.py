"""Keeps this gateway's tills in step with the store: it reports usage, renews grants, and reads the teams' settings.

`quota.account` says why no budget is overspent. A cluster with no calls and no budgets writes nothing.
"""

from __future__ import annotations

import asyncio
import contextlib
import datetime
import logging
import time
from collections.abc import Callable, Mapping, Sequence
from typing import Any

from lookahead.calls.purse import Till
from lookahead.core.budgets import GROUPS, Balance
from lookahead.core.callers import team_of
from lookahead.core.errors import UsageError
from lookahead.core.prices import Prices, read_prices
from lookahead.core.waiting import wait_for
from lookahead.store.base import Run
from lookahead.store.endings import ACTIVE
from lookahead.store.usage import Usage

log = logging.getLogger(__name__)

_REPORT_SECONDS = 1.0
_GAP_SECONDS = 0.01  # Between hurried reports, for each gateway.
_PRICES_SECONDS = 10.0


def _storable(text: str) -> str:
    """Return a name from a user's request without the characters that PostgreSQL refuses."""
    return text.encode(errors="replace").decode().replace("\0", "?")[-200:]


class Accounts:
    def __init__(self, store: Usage, prices_path: str, weights: dict[str, float], gateways: Callable[[], int]) -> None:
        """`weights` is kept filled with the weight of each team."""
        self.store, self.weights, self._gateways = store, weights, gateways
        self.prices, self._prices_path, self._prices_due = Prices({}), prices_path, 0.0
        self.balances: dict[str, Balance] = {}
        self._tills: dict[str, Till] = {}
        self._has_grants = False
        self._hurried, self._reporting = asyncio.Event(), asyncio.Lock()

    def till(self, team: str) -> Till:
        if team not in self._tills:
            self._tills[team] = till = Till(self._hurried, self.prices)
            if not team:
                till.account.confirm(Balance(team), 0.0, 0.0)
        return self._tills[team]

    def has_funds(self, team: str) -> bool:
        """Tell whether a team has anything left for another run."""
        return team not in self.balances or not self.balances[team].is_spoken_for

    async def unfunded_runs(self) -> int:
        """Return how many runs are queued whose teams have spent their budgets."""
        spent = [team for team, balance in self.balances.items() if balance.is_spent]
        return await self.store.count_queued(spent) if spent else 0

    def with_wait(self, run: Run) -> Run:
        """Return a run with the reason why it waits, if that is its team's budget."""
        balance = self.balances.get(team_of(run.id))
        return run._replace(waiting=balance.reason_to_wait()) if balance and run.state in ACTIVE else run

    async def usage(
        self, team: str | None, since: datetime.date | None = None, by: Sequence[str] = GROUPS
    ) -> dict[str, Any]:
        """Return the usage and the settings of one team or of all, as JSON. By default it is that of this month."""
        since = since or datetime.datetime.now(datetime.UTC).date().replace(day=1)
        teams = [balance.as_json() for balance, _ in await self.store.balances() if team in (None, balance.team)]
        usage = await self.store.totals(team, since, by)
        return {"since": since.isoformat(), "currency": self.prices.currency, "usage": usage, "teams": teams}

    async def change(self, team: str, changes: Mapping[str, Any]) -> Balance:
        await self.store.change_team(team, changes)
        return next(balance for balance, _ in await self.store.balances() if balance.team == team)

    def hurry(self) -> None:
        self._hurried.set()

    async def keep(self) -> None:
        """Report once a second, and sooner when a call waits for a grant."""
        while True:
            with contextlib.suppress(TimeoutError):
                await wait_for(self._hurried.wait(), _REPORT_SECONDS)
            await self.report()
            await asyncio.sleep(_GAP_SECONDS * self._gateways())

    async def report(self) -> None:
        """Make one report, and take in the answer. It must not be cancelled unless the gateway is stopping."""
        async with self._reporting:
            self._hurried.clear()
            asked_at, known = time.monotonic(), list(self._tills)
            used, bids = self._take_usage(), self._bids()
            if used or bids or self._has_grants:
                await self.store.report(used, bids)
            self._has_grants = bool(bids)
            found = await self.store.balances()
            self._read_prices()
            self.balances = {balance.team: balance for balance, _ in found}
            self.weights.update({balance.team: balance.weight for balance, _ in found})
            for balance, grant in [*found, *((Balance(team), 0.0) for team in known if team not in self.balances)]:
                till = self.till(balance.team)
                till.account.confirm(balance, grant, asked_at)
                till.prices = self._prices_for(balance)
                till.recall_guesses()
                till.recall_needed()
                till.wake()

    async def leave(self) -> None:
        """Report the last usage, and give back the grants. No call may start after this."""
        for till in self._tills.values():
            till.list_open()
        if self._has_grants or any(till.used or till.named for till in self._tills.values()):
            await self.report()
        if self._has_grants:
            await self.report()

    def _take_usage(self) -> list[dict[str, Any]]:
        rows: list[dict[str, Any]] = []
        for team, till in self._tills.items():
            till.list_open()
            sums = [{"script": script, "model": model, **figures} for (script, model), figures in till.used.items()]
            for row in *sums, *till.named:
                texts = {name: _storable(text) for name, text in row.items() if isinstance(text, str)}
                rows.append(row | texts | {"team": team})
            till.used.clear()
            till.named.clear()
        return rows

    def _bids(self) -> list[dict[str, Any]]:
        bids = []
        for team, till in self._tills.items():
            least, most = till.account.bid(*till.waiting(), self._gateways())
            if most and (budget := till.account.balance and till.account.balance.budget):
                bids.append({"team": team, "unit": budget.unit, "keep": least, "ask": most})
        return bids

    def _prices_for(self, balance: Balance) -> Prices:
        if not (balance.budget and balance.budget.prices):
            return self.prices
        own = self.prices.models if self.prices.currency == balance.budget.unit else {}
        return Prices({**balance.budget.prices, **own}, balance.budget.unit)

    def _read_prices(self) -> None:
        if time.monotonic() >= self._prices_due:
            self._prices_due = time.monotonic() + _PRICES_SECONDS
            try:
                self.prices = read_prices(self._prices_path)
            except UsageError as error:
                log.warning("the last prices stay in use. %s", error)
