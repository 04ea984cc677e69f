"""The store's small tables keep each row twice, so that a page which turns to zeros loses none of them.

Triggers copy every change to `spare_rows`. Each gateway compares the counts, and fills each side from the other.
Until it has, a statement that would take a lost row for an absent one raises, and its lane waits and sends it again.
"""

from __future__ import annotations

import asyncio
import logging
import time
from typing import Any

from lookahead.store.primary import Lane, Rows

log = logging.getLogger(__name__)

# Two at once would each wait for the lock that the other has taken to count.
MEND = "SELECT mend_from_spares() WHERE pg_try_advisory_xact_lock(hashtext('lookahead spares'))"
_REST, _LONGEST_REST_SECONDS = 50, 60.0  # The first is a multiple of the time that a count took.


async def mend(lane: Lane) -> None:
    began = time.monotonic()
    for (table,) in await lane.run(MEND, barrier=False):
        log.warning("the store's table %s and its spares differed, and are mended. Check the primary's disk", table)
    await asyncio.sleep(min(_REST * (time.monotonic() - began), _LONGEST_REST_SECONDS))


async def find(lane: Lane, table: str, expected: int, query: str, values: Any, *, barrier: bool = True) -> Rows:
    """Run a query on one of those tables. It gives fewer rows than `expected` only if the table has lost none."""
    if len(found := await lane.run(query, values, barrier=barrier)) >= expected:
        return found
    await lane.run("SELECT has_all_rows(%s)", [table], barrier=False)
    return await lane.run(query, values, barrier=barrier)
