"""Keeps the log that the other replicas have yet to read, so that one which was away needs no copy of the whole store.

Every replica has a replication slot for each of the others, and moves it on as they report progress. Nothing streams
through these slots. So a standby has them too, and they are in place when it becomes the primary.
"""

from __future__ import annotations

import hashlib
from collections.abc import Mapping

import psycopg

MOST_MEGABYTES = 32 << 10  # Of log for a replica that is away. That is 16 minutes at 160,000 scripts an hour.
_OURS = "FROM pg_replication_slots WHERE starts_with(slot_name, 'lookahead_')"
_END = "CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_lsn() END"
_DROP = f"SELECT pg_drop_replication_slot(slot_name) {_OURS} AND (restart_lsn IS NULL OR {_END} - restart_lsn > %s)"
_CREATE = f"""
    SELECT pg_create_physical_replication_slot(%(slot)s, true)
    WHERE NOT EXISTS (SELECT {_OURS} AND slot_name = %(slot)s)
"""
# A rewind replays the log from the last checkpoint that both replicas have, so a slot stays behind that too.
_ADVANCE = f"""
    SELECT (SELECT pg_replication_slot_advance(slot_name, goal) {_OURS} AND slot_name = %(slot)s AND restart_lsn < goal)
    FROM pg_control_checkpoint(), least(redo_lsn, '0/0'::pg_lsn + %(position)s::numeric) goal
"""


async def keep_log(login: str, positions: Mapping[str, int], free_bytes: int) -> None:
    """Move on the slots of the replicas whose `positions` are known. Those of the others stay where they are.

    A slot is given up once its log takes more of the disk than is left free. Its replica then copies the store.
    """
    async with await psycopg.AsyncConnection.connect(login, autocommit=True) as own:
        await own.execute(_DROP, [free_bytes])
        for name, position in positions.items():
            values = {"slot": f"lookahead_{hashlib.sha256(name.encode()).hexdigest()[:16]}", "position": position}
            await own.execute(_CREATE, values)
            await own.execute(_ADVANCE, values)
