"""The teams' weights, budgets and usage in a cluster's store."""

from __future__ import annotations

import datetime
from collections.abc import Mapping, Sequence
from typing import Any

from psycopg.types.json import Jsonb

from lookahead.core.budgets import GROUPS, Balance, Budget
from lookahead.store.primary import Lane, Primary, SharingLane

FIGURES = "calls", "tokens", "output_tokens", "early_tokens", "unpriced_tokens", "cost", "estimated_tokens"
_SUMS = ", ".join(f"sum({name})::{'float8' if name == 'cost' else 'bigint'}" for name in FIGURES)
_COLUMNS = ", ".join(("team", "day", "script", "model", *FIGURES))
_WITH_LOST_TRIES = f"""(
    SELECT {_COLUMNS} FROM usage UNION ALL SELECT {_COLUMNS} FROM open_tries
    WHERE boot NOT IN (SELECT boot FROM gateways WHERE state = 'live')
        AND NOT EXISTS (SELECT FROM charged_tries WHERE name = open_tries.name)
) used"""


class Usage:
    def __init__(self, primary: Primary, boot: str) -> None:
        self._reports, self._queries = SharingLane(primary), Lane(primary)
        self._boot, self._reported = boot, 0

    async def report(self, used: Sequence[Mapping[str, Any]], bids: Sequence[Mapping[str, Any]]) -> None:
        """Add to the usage, and replace this gateway's grants. It counts once, however often the statement is sent."""
        self._reported += 1
        used = [{**line, "boot": self._boot} if "open" in line else line for line in used]
        values = [self._boot, self._reported, Jsonb(used), Jsonb(bids)]
        await self._reports.run("SELECT report_usage(%s, %s::bigint, %s, %s)", values)

    async def balances(self) -> list[tuple[Balance, float]]:
        """Return each team's balance, and this gateway's grant of its budget."""
        found = await self._reports.run(
            """
            SELECT team, weight, max_priority, budget, spent, granted, lost, ends, (
                SELECT amount FROM grants WHERE team = balances.team AND boot = %s AND unit = budget ->> 'unit'
            ) FROM balances ORDER BY team
            """,
            [self._boot],
            barrier=False,
        )
        return [
            (Balance(team, weight, priority, budget and Budget(**budget), *state), grant or 0.0)
            for team, weight, priority, budget, *state, grant in found
        ]

    async def change_team(self, team: str, changes: Mapping[str, Any]) -> None:
        """Set those of a team's `weight`, `max_priority` and `budget` that are given, and tell the gateways."""
        await self._queries.run(
            """
            UPDATE teams SET (weight, max_priority, budget) = (
                SELECT weight, max_priority, budget FROM jsonb_populate_record(teams, %s)
            ) WHERE name = %s RETURNING pg_notify('lookahead', 'teams')
            """,
            [Jsonb(changes), team],
        )

    async def count_queued(self, teams: Sequence[str]) -> int:
        statement = "SELECT count(*) FROM runs WHERE state = 'queued' AND team = ANY (%s)"
        [(count,)] = await self._queries.run(statement, [list(teams)], barrier=False)
        return int(count)

    async def totals(self, team: str | None, since: datetime.date, by: Sequence[str]) -> list[dict[str, Any]]:
        """Return the usage of one team or of all, from a day on, grouped by some of `GROUPS`. The largest is first."""
        groups = [name for name in GROUPS if name in by]
        columns = ", ".join(groups)
        found = await self._queries.run(
            f"SELECT {columns}, {_SUMS} FROM {_WITH_LOST_TRIES} WHERE team = coalesce(%s, team) AND day >= %s "
            f"GROUP BY {columns} ORDER BY sum(tokens) DESC, {columns}",
            [team, since],
            barrier=False,
        )
        return [dict(zip((*groups, *FIGURES), row, strict=True)) for row in found]
