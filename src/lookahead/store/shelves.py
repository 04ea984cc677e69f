"""Lets the rows of sealed runs go a table at a time, so that they cost no delete, no vacuum and no log.

All rows of a run are on one shelf, which is a table. Shelf 0 is `records` itself, where rows are deleted one by one. A
small store needs no other. Once that has grown, four more take turns. One is open, and gets the runs that start. Then
it is closed, its runs finish and are sealed, and it is emptied. A run that takes too long for that, or is parked,
cancelled or failed, is moved to shelf 0.
"""

from __future__ import annotations

import asyncio
import time

from lookahead.store.primary import Lane
from lookahead.store.sealer import SEALABLE

TABLES = ("records", "records_1", "records_2", "records_3", "records_4")
LEAST_BYTES = 64 << 20  # A smaller shelf stays open.
_CLOSED_AT_ONCE = 3
_MOVED_AT_ONCE = 200
_CLOSED = """
    SELECT number, abs(extract(epoch FROM now() - since))::float8 FROM shelves
    WHERE NOT is_open AND pg_relation_size('records_' || nullif(number, 0)) > 0 ORDER BY since
"""
_STRAGGLERS = f"SELECT id FROM runs WHERE shelf = %s AND object IS NULL AND NOT ({SEALABLE}) LIMIT {_MOVED_AT_ONCE}"


async def renew_plans(lane: Lane) -> None:
    """Have every session plan its queries again if a shelf has outgrown them. Call it every second or so."""
    await lane.run("SELECT renew_plans()", barrier=False)


async def tend(lane: Lane, patience: float, least_bytes: int = LEAST_BYTES) -> None:
    """Empty the closed shelves that can be, and open the next if it is time. Runs get `patience` seconds to finish."""
    await lane.run("SELECT mark_new_rows()", barrier=False)
    for shelf, closed_for in await lane.run(_CLOSED, barrier=False):
        if closed_for >= patience:
            for (run,) in await lane.run(_STRAGGLERS, [shelf], barrier=False):
                began = time.monotonic()
                await lane.run("SELECT unshelve(%s)", [run], barrier=False)
                await asyncio.sleep(time.monotonic() - began)  # So that saves do not queue behind these.
        await lane.run("SELECT empty_shelf(%s::smallint)", [shelf])
    await lane.run("SELECT turn_shelves(%s, %s)", [patience / _CLOSED_AT_ONCE, least_bytes], barrier=False)
