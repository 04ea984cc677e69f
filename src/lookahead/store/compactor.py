"""Gives back the room of a volume in PostgreSQL that most of its objects have left.

A volume goes only with its last object, and a run that can be resumed never expires. The partition takes no new runs
meanwhile. So the rows that are left are moved to its front, a few at a time, and vacuum cuts off the rest. That needs
no spare room, and locks out no reader.
"""

from __future__ import annotations

import asyncio
import time
from functools import partial

import psycopg

from lookahead.store.objects import Unavailable
from lookahead.store.primary import Execute, Lane, Primary

_ROWS_AT_ONCE = 500  # About 2 MB.
_SPARE_PAGES = 64
_LONGEST_SECONDS = 3600.0
_PAGE_BYTES = 8192  # Each has room for two rows, at the least.
_SPARSE = f"""
    SELECT part::text FROM volumes, to_regclass('objects_' || id) part
    WHERE until < now() AND pg_relation_size(part) / {_PAGE_BYTES} > pg_stat_get_live_tuples(part) + 4 * {_SPARE_PAGES}
"""


async def compact(primary: Primary, lane: Lane) -> None:
    """Shrink each partition whose period is over, and that is less than half full. It may stop anywhere."""
    for (partition,) in await lane.run(_SPARSE, barrier=False):
        link = await primary.connect()  # A vacuum may take longer than any lane allows.
        try:
            await _shrink(partial(link.execute, seconds=_LONGEST_SECONDS), partition)
        except psycopg.Error as error:
            raise Unavailable(f"{partition} cannot be shrunk now: {error}") from None
        finally:
            await primary.hang_up(link)


async def _shrink(execute: Execute, partition: str) -> None:
    async def vacuum() -> None:
        if await execute("SELECT may_discard()", None) != [(True,)]:  # Cutting a table short would end a dump.
            raise Unavailable("no room is freed during a backup")
        await execute(f"VACUUM (TRUNCATE, INDEX_CLEANUP ON) {partition}", None)

    await execute("SET statement_timeout = 0; SET lock_timeout = 0", None)
    await vacuum()
    [(left,)] = await execute(f"SELECT count(*) FROM {partition}", None)
    at_the_back = f"SELECT ctid FROM {partition} WHERE ctid >= '({left // 2 + _SPARE_PAGES},0)' LIMIT {_ROWS_AT_ONCE}"
    # The lock keeps a delete from missing a row that has just moved.
    move = f"""
        LOCK {partition} IN SHARE ROW EXCLUSIVE MODE;
        WITH moved AS (DELETE FROM {partition} WHERE ctid = ANY (ARRAY({at_the_back})) RETURNING *)
        INSERT INTO {partition} TABLE moved
    """
    for _ in range(0, left, _ROWS_AT_ONCE):
        began = time.monotonic()
        if not await execute(at_the_back, None):
            break
        await execute(move, None)
        await asyncio.sleep(time.monotonic() - began)  # So that saves do not queue behind these.
    await vacuum()
