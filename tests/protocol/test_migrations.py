"""Steps that change the tables of the cluster's store and of a local record."""

import asyncio
import contextlib
import datetime
import json
import sqlite3
from pathlib import Path

import psycopg
import pytest
from support.stand_in_runner import JOB
from support.stores import REPORT, joined
from support.waiting import until

from lookahead.core.errors import UsageError
from lookahead.core.settings import run_folder
from lookahead.store import migrations, sqlite
from lookahead.store.base import Batch, Kind, Row
from lookahead.store.schema import Schema
from lookahead.store.usage import FIGURES, Usage

RESULT = Row(Kind.RESULT, "key", 0, b"answer")
STEPS = migrations.steps("postgres")
ADDS = "ALTER TABLE runs ADD colour text DEFAULT '100%'; ALTER TABLE gateways ADD size int NOT NULL DEFAULT 0 -- End."
BREAKS = f"{migrations.NEEDS_A_STOP}\nCREATE TABLE later ();"


@pytest.fixture
def release(monkeypatch):
    """Stores that are opened from now on know these further steps."""
    return lambda *more: monkeypatch.setattr(migrations, "steps", lambda _: [*STEPS, *more])


async def test_a_step_that_adds_runs_once_and_leaves_older_gateways_working(replicas, database, release):
    async def start(boot):
        async with joined(replicas.conninfo(database), boot):
            pass

    async with joined(replicas.conninfo(database), "old") as old:
        await old.queue.submit("before", JOB, {}, take=True)
        release(ADDS)
        await asyncio.gather(*map(start, "abc"))
        await old.queue.submit("after", JOB, {}, take=True)
        assert not await old.write([Batch("before", 1, [RESULT])])
        assert len((await old.members.beat(REPORT, {}, False))[0]) == 4
    release()
    await start("older again")
    assert replicas.sql("SELECT colour FROM runs", database) == [("100%",)] * 2
    assert replicas.sql("SELECT applied FROM version", database) == [(len(STEPS) + 1,)]


async def test_a_step_that_fails_leaves_nothing_of_any_step(replicas, database, release):
    async with joined(replicas.conninfo(database)):
        release("CREATE TABLE later ()", "SELECT 1 / 0")
        with pytest.raises(psycopg.errors.DivisionByZero):
            async with joined(replicas.conninfo(database), "b"):
                pass
    assert replicas.sql("SELECT applied, to_regclass('later') FROM version", database) == [(len(STEPS), None)]


async def test_a_step_that_needs_a_stop_waits_for_older_gateways_and_shuts_them_out(replicas, database, release):
    sessions = "FROM pg_stat_activity WHERE application_name = 'gateway1/x'"
    async with joined(replicas.conninfo(database), "gateway1/x") as old:
        await old.queue.submit("run", JOB, {}, take=True)
        release(BREAKS)
        with pytest.raises(UsageError, match=r"running: gateway1\. Stop every older gateway"):
            async with joined(replicas.conninfo(database), "gateway2/x"):
                pass
        replicas.sql(f"SELECT pg_terminate_backend(pid) {sessions}")  # It is cut off, and so taken for stopped.
        await until(lambda: not replicas.sql(f"SELECT pid {sessions}"))
        async with joined(replicas.conninfo(database), "gateway2/x") as new:
            assert await old.write([Batch("run", 1, [RESULT])]) == {("run", 1)}
            assert await old.queue.claim(1) == []
            with pytest.raises(UsageError, match="install the cluster's release"):
                await old.members.beat(REPORT, {}, False)
            assert [claim.run for claim in await new.queue.claim(1)] == ["run"]
    release()
    with pytest.raises(UsageError, match=f"tables are version {len(STEPS) + 1}"):
        async with joined(replicas.conninfo(database)):
            pass


async def test_usage_and_open_tries_outlast_an_upgrade_and_rows_lost_before_it_are_put_back(replicas, monkeypatch):
    database, released = replicas.new_database(), STEPS[: migrations.number_of("350_tries_at_runners.sql")]
    with monkeypatch.context() as patch:
        patch.setattr(migrations, "steps", lambda _: released)
        replicas.sql(Schema().program, database)
    line = dict.fromkeys(FIGURES, 1) | {"team": "team", "script": "kept", "model": "model", "charged": 0}
    used = [line, line | {"script": "lost", "tokens": 20}, line | {"tokens": 300, "open": "try", "boot": "old"}]
    replicas.sql("INSERT INTO teams (name) VALUES ('team')", database)
    replicas.sql(f"SELECT report_usage('old', 1, '{json.dumps(used)}', '[]')", database)
    no_triggers = "SET session_replication_role = replica"
    replicas.sql(f"{no_triggers}; DELETE FROM usage WHERE script = 'lost'; DELETE FROM spending", database)

    async with joined(replicas.conninfo(database)) as store:
        assert replicas.sql("SELECT mend_from_spares()", database) == [("usage",), ("spending",)]
        usage = Usage(store.primary, "a")
        await usage.report([line | {"tokens": 4000}], [])
        totals = await usage.totals("team", datetime.date.min, ["script"])
    assert {each["script"]: each["tokens"] for each in totals} == {"kept": 4301, "lost": 20}
    assert replicas.sql("SELECT sum(tokens) FROM spending WHERE period = 'month'", database) == [(4021,)]
    assert replicas.sql("SELECT lost_rows('usage'), lost_rows('spending')", database) == [(0, 0)]


@pytest.mark.parametrize("is_new", [True, False])
async def test_a_publication_of_all_tables_stops_no_gateway(replicas, is_new):
    database = replicas.new_database()
    if not is_new:
        async with joined(replicas.conninfo(database)):
            pass
    replicas.sql("CREATE PUBLICATION everything FOR ALL TABLES", database)
    async with asyncio.timeout(120), joined(replicas.conninfo(database), "b") as store:
        await store.queue.submit("run", JOB, {}, take=True)
    keyless = "relreplident = 'd' AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = oid AND indisprimary)"
    tables = "pg_class WHERE relnamespace = 'lookahead'::regnamespace AND relkind = 'r'"
    assert not replicas.sql(f"SELECT relname FROM {tables} AND {keyless}", database)


def test_an_older_local_record_is_read_unchanged_and_upgraded_by_its_next_attempt(tmp_path, monkeypatch):
    def version():
        with contextlib.closing(sqlite3.connect(Path(run_folder("run"), "record.db"))) as db:
            return db.execute("PRAGMA user_version").fetchone()[0]

    monkeypatch.setenv("LOOKAHEAD_STATE", str(tmp_path))
    with contextlib.closing(sqlite.SqliteStore("run")) as store:
        store.commit([Batch("run", store.begin("script.py", ()), [Row(Kind.OUTPUT, "1", 0, b"old")])], 0)
    with contextlib.closing(sqlite3.connect(Path(run_folder("run"), "record.db"))) as db, db:
        db.execute("UPDATE rows SET data = ?", [b"old"])  # In clear, as an older release stored it.
    steps = sqlite._STEPS
    step = "UPDATE rows SET data = CAST(data || ', then new' AS BLOB) -- End."
    monkeypatch.setattr(sqlite, "_STEPS", [*steps, step, "SELECT nonsense"])
    with pytest.raises(sqlite3.OperationalError):
        sqlite.SqliteStore("run")
    monkeypatch.setattr(sqlite, "_STEPS", [*steps, step])
    assert (sqlite.read_record("run").output[1], version()) == (b"old, then new", len(steps))
    for _ in range(2):
        sqlite.SqliteStore("run").close()
        assert (sqlite.read_record("run").output[1], version()) == (b"old, then new", len(steps) + 1)
