"""The past as the web page shows it: one run's changes of state, and what the whole fleet did over time."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

from psycopg.types.json import Jsonb

from lookahead.store.base import Run
from lookahead.store.cipher import UNREADABLE
from lookahead.store.postgres import RUN_COLUMNS, PostgresStore, run_of
from lookahead.store.primary import Lane
from lookahead.store.teams import is_of

STEPS = {10: 2 * 3600, 300: 2 * 86400, 3600: 35 * 86400}
"""Activity is counted in intervals of each of these lengths, which are kept for so many seconds."""

LEVELS = ("queued", "parked", "sick")
"""Figures of which an interval has the peak. Of all others it has the sum."""


class Change(NamedTuple):
    at: float
    state: str
    epoch: int
    cause: str  # crashed, with its `Crashes`; reopened, with the `Ending` that it had; released; lost; or none
    detail: Any


class Life(NamedTuple):
    run: Run
    changes: list[Change]  # Since its submit. A run that an older release stored lacks those before the upgrade.
    gateways: list[str]  # The name of the gateway of each of its own epochs.


class Backlog(NamedTuple):
    queued: int
    running: int
    parked: int
    resumable: int  # Cancelled or failed.
    longest_wait: float


class History:
    """It has connections of its own, so that pages never hold up the saving of runs."""

    def __init__(self, store: PostgresStore) -> None:
        self._reads, self._writes, self._cipher = Lane(store.primary, 2), Lane(store.primary), store.cipher

    async def life(self, run: str) -> Life | None:
        statement = f"SELECT {RUN_COLUMNS}, changes, owners[base + 1:] FROM runs WHERE id = %s"
        if not (found := await self._reads.run(statement, [run])):
            return None
        changes, owners = found[0][-2:]
        return Life(
            run_of(found[0], self._cipher),
            [
                Change(at, state, epoch, cause, data and self._cipher.unpack(run, bytes.fromhex(data), UNREADABLE))
                for at, state, epoch, cause, data in changes
            ],
            [boot.partition("/")[0] for boot in owners],
        )

    async def backlog(self, team: str | None = None) -> Backlog:
        counts = ", ".join(
            f"(SELECT count(*) FROM runs WHERE state IN ({states}) AND {is_of(team)})"
            for states in ("'queued'", "'running'", "'parked'", "'cancelled', 'failed'")
        )
        [row] = await self._reads.run(
            f"""
            SELECT {counts}, coalesce((
                SELECT extract(epoch FROM now())
                    - coalesce((changes -> -1 -> 0)::numeric, extract(epoch FROM submitted))
                FROM runs WHERE state = 'queued' AND {is_of(team)} ORDER BY submitted LIMIT 1
            ), 0)::float8
            """,
            barrier=False,
        )
        return Backlog(*row)

    async def note(self, boot: str, intervals: Mapping[tuple[int, int], Mapping[str, float]]) -> None:
        """Save a gateway's totals so far, by step and start. Doing it twice does no harm."""
        rows = [{"step": step, "start": start, "figures": figures} for (step, start), figures in intervals.items()]
        await self._writes.run(
            """
            INSERT INTO activity SELECT step, start, %s, figures
            FROM jsonb_to_recordset(%s) given (step int, start bigint, figures jsonb)
            ON CONFLICT (step, start, boot) DO UPDATE SET figures = excluded.figures
            """,
            [boot, Jsonb(rows)],
            barrier=False,
        )

    async def forget(self, now: float) -> None:
        for step, kept in STEPS.items():
            statement = "DELETE FROM activity WHERE step = %s AND start < %s"
            await self._writes.run(statement, [step, int(now - kept)], barrier=False)

    async def totals(self, since: int, names: Sequence[str]) -> dict[str, float]:
        """Return the fleet's sums of these figures, from a time that the shortest step still covers."""
        sums = ", ".join("coalesce(sum((figures -> %s::text)::float8), 0)" for _ in names)
        statement = f"SELECT {sums} FROM activity WHERE step = {min(STEPS)} AND start >= %s"
        [row] = await self._reads.run(statement, [*names, since], barrier=False)
        return dict(zip(names, row, strict=True))

    async def activity(self, since: int, width: int) -> dict[int, dict[str, float]]:
        """The fleet's figures, by the start of each interval of this width, which is a multiple of a step."""
        found = await self._reads.run(
            """
            SELECT start / %(width)s * %(width)s, key,
                CASE WHEN key = ANY (%(levels)s) THEN max(value::float8) ELSE sum(value::float8) END
            FROM activity, jsonb_each(figures) WHERE step = %(step)s AND start >= %(since)s GROUP BY 1, 2
            """,
            {"width": width, "levels": list(LEVELS), "since": since}
            | {"step": max(step for step in STEPS if width % step == 0)},
            barrier=False,
        )
        intervals: defaultdict[int, dict[str, float]] = defaultdict(dict)
        for start, name, value in found:
            intervals[start][name] = value
        return intervals
