"""A page of a small table turns to zeros under the primary, and no replica loses a row for good."""

import asyncio
from contextlib import closing

import pytest
from support.replicas import Replicas
from support.stand_in_runner import JOB
from support.stores import joined
from support.waiting import until

from lookahead.core.sealing import Seal
from lookahead.store import spares
from lookahead.store.primary import DAMAGE_LOCK, Lane
from lookahead.store.teams import Teams

ROWS = {
    "teams": "'{0}', 2.5, 3, '{{\"amount\": 5}}'",
    "tokens": "'{0}', sha256('token'), 'runner'",
    "team_keys": "'{0}', 'KEY', 'value', now()",
    "batches": f"'{{0}}', '', 0, 'plan', '{JOB.bundle}', '', 'running', '', 0",
    "forgotten": "'{0}', 'ending'",
    "callbacks": "md5('{0}')::uuid, '', 'run', 'finished'",
    "quotas": "ascii('{0}'), '{{}}'",
    "sign_outs": "'{0}'",
    "usage": "'{0}', '2000-01-01', 'script', 'model', 1, 2, 3, 4, 5, 0.1",
    "spending": "'{0}', 'day', now(), 7, 0.3",
}


@pytest.fixture(scope="module")
def replicas():
    with closing(Replicas()) as started:
        yield started


async def store_that_has_lost(replicas, tables):
    """Return a function that runs SQL in a new store, the store's address, and what its tables had held."""
    database = replicas.new_database()

    def sql(statement, server="primary"):
        return replicas.sql(statement, database, server)

    async with joined(replicas.conninfo(database)):
        for table, row in ROWS.items():
            sql(f"INSERT INTO {table} VALUES ({row.format('old')}), ({row.format('deleted')})")
    sql("UPDATE tokens SET revoked = now() WHERE id = 'deleted'; DELETE FROM forgotten WHERE id = 'deleted'")
    had = {table: sql(f"SELECT t::text FROM {table} t") for table in ROWS}
    files = [sql(f"SELECT pg_relation_filepath('{table}')")[0][0] for table in tables]
    sql("CHECKPOINT")
    replicas.stop("primary")
    for name in files:
        with open(replicas.folder / "primary" / name, "r+b") as file:
            file.write(bytes(8192))
    replicas.start("primary")
    assert not any(sql(f"SELECT 1 FROM {table} WHERE ctid < '(1,0)'") for table in tables)
    return sql, replicas.conninfo(database), had


@pytest.mark.parametrize(("tables", "is_written"), [(ROWS, True), (ROWS, False), (["spare_rows"], True)])
async def test_the_rows_come_back_once_on_every_replica(replicas, tables, is_written):
    sql, address, had = await store_that_has_lost(replicas, tables)
    for table, row in ROWS.items() if is_written else ():
        had[table] += sql(f"INSERT INTO {table} AS t VALUES ({row.format('new')}) RETURNING t::text")
    async with joined(address, "b") as store:
        await Lane(store.primary).run(spares.MEND)
    [(end,)] = sql("SELECT pg_current_wal_lsn()::text")
    await until(lambda: sql(f"SELECT 1 WHERE pg_last_wal_replay_lsn() >= '{end}'", "standby"))
    for server in "primary", "standby":
        for table, rows in had.items():
            assert sorted(sql(f"SELECT t::text FROM {table} t", server)) == sorted(rows)
            assert sql(f"SELECT lost_rows('{table}')", server) == [(0,)]


@pytest.mark.parametrize("table", ["forgotten", "tokens", "team_keys", "teams"])
async def test_until_then_no_lost_row_is_taken_for_an_absent_one(replicas, table):
    sql, address, _ = await store_that_has_lost(replicas, [table])
    async with joined(address, "b") as store:
        teams = Teams(store.primary, Seal(bytes(32)))

        async def has_its_row():
            if table == "forgotten":
                await store.queue.submit("old", JOB, {}, take=False)
                return sql("SELECT state FROM runs") == [("parked",)]
            if table == "teams":
                await teams.add("old")
                return sql("SELECT weight FROM teams WHERE name = 'old'") == [(2.5,)]
            return "old" in await teams.holders(["old"]) if table == "tokens" else await teams.keys("old") != {}

        asking = asyncio.create_task(has_its_row())
        await until(lambda: asking.done() or sql(f"SELECT 1 FROM pg_locks WHERE objid = {DAMAGE_LOCK}"))
        await Lane(store.primary).run(spares.MEND)
        assert await asking
