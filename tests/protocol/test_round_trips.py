"""A statement, its barrier and the check of the server's settings leave together, and that check still holds."""

import asyncio
from contextlib import asynccontextmanager, closing

import psycopg
import pytest
from support.stand_in_runner import JOB
from support.stores import joined
from support.waiting import until

from lookahead.store.base import Batch, Kind, Row
from lookahead.store.link import LOADED, Link
from lookahead.store.primary import Lane, new_pool

RESULT = Row(Kind.RESULT, "key", 0, b"answer")


@asynccontextmanager
async def relay_to(port):
    """Yields a port, and an event without which the server's answers do not pass."""

    async def copy(source, sink, gate=None):
        with closing(sink):
            while data := await source.read(1 << 16):
                if gate:
                    await gate.wait()
                sink.write(data)

    async def serve(from_client, to_client):
        from_server, to_server = await asyncio.open_connection("127.0.0.1", port)
        copies = copy(from_client, to_server), copy(from_server, to_client, answering)
        await asyncio.gather(*copies, return_exceptions=True)

    (answering := asyncio.Event()).set()
    with closing(await asyncio.start_server(serve, "127.0.0.1")) as relay:
        yield relay.sockets[0].getsockname()[1], answering


@pytest.mark.parametrize("barrier", [False, True])
async def test_the_check_reaches_the_server_before_any_answer_has_come_back(replicas, database, barrier):
    async with (
        relay_to(replicas.ports["primary"]) as (port, answering),
        joined(f"host=127.0.0.1 port={port} user=test dbname={database}") as store,
    ):
        lane = Lane(store.primary, seconds=600, pool=new_pool(1))
        [(pid,)] = await lane.run("SELECT pg_backend_pid()")
        answering.clear()
        write = asyncio.create_task(lane.run("INSERT INTO marks VALUES (%s, '', 0)", ["new"], barrier=barrier))
        checked = f"SELECT 1 FROM marks, pg_stat_activity WHERE pid = {pid} AND query = '{LOADED}' AND state = 'idle'"
        await until(lambda: replicas.sql(checked, database))
        assert not write.done()
        answering.set()
        await write


async def test_a_wait_for_replicas_that_new_settings_end_in_silence_is_not_believed(own_replicas):
    async with joined(own_replicas.conninfo("postgres", "primary")) as store:
        await store.queue.submit("run", JOB, {}, take=True)
        await store.write([Batch("run", 1, [])])
        own_replicas.stop("standby")
        write = asyncio.create_task(store.write([Batch("run", 1, [RESULT])]))
        await until(lambda: own_replicas.sql("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'SyncRep'"))
        own_replicas.sql("ALTER SYSTEM SET synchronous_standby_names = ''")
        own_replicas.sql("SELECT pg_reload_conf()")
        await until(lambda: write.done() or store.primary.troubles)
        assert not write.done() and own_replicas.sql("SELECT count(*) FROM records") == [(1,)]
        own_replicas.start("standby")
        own_replicas.sql("ALTER SYSTEM RESET synchronous_standby_names")
        own_replicas.sql("SELECT pg_reload_conf()")
        assert not await write


async def test_a_connection_outlasts_errors_before_and_after_its_statements_are_prepared(replicas, database):
    async with joined(replicas.conninfo(database)) as store:
        lane, large = Lane(store.primary, pool=new_pool(1)), bytes(range(256)) * 40_000
        [(pid,)] = await lane.run("SELECT pg_backend_pid()")
        for _ in range(8):
            with pytest.raises(psycopg.errors.UndefinedTable):
                await lane.run("SELECT FROM nowhere")
            with pytest.raises(psycopg.errors.DivisionByZero):
                await lane.run("SELECT 7 %% %(n)s + %(n)s", {"n": 0})
            assert await lane.run("SELECT 7 %% %(n)s + %(n)s", {"n": 4, "unused": 0}) == [(7,)]
        assert await lane.run("SELECT %b, pg_backend_pid()", [large]) == [(large, pid)]


async def test_many_records_that_are_read_at_once_share_statements_and_a_damaged_one_waits_alone(
    replicas, database, monkeypatch
):
    records = {f"run{number}": [RESULT._replace(key=f"key{row}") for row in range(number)] for number in range(40)}
    records["run39"] = [RESULT._replace(data=b"x" * (3 << 20))]
    async with joined(replicas.conninfo(database)) as store:
        for run, rows in records.items():
            await store.queue.submit(run, JOB, {}, take=True)
            await store.write([Batch(run, 1, [*rows, Row(Kind.TRAIL, "", 0, b"not asked for")])])
        commit, statements = Link.commit, []
        monkeypatch.setattr(Link, "commit", lambda *given: statements.append(given) or commit(*given))
        found = await asyncio.gather(*(store.rows(run, [Kind.RESULT]) for run in [*records, "run5", "unknown"]))
        assert list(map(set, found)) == list(map(set, [*records.values(), records["run5"], []]))
        assert len(statements) == 5, "two alone, two shared, and the large one"

        replicas.sql("UPDATE sizes SET rows = rows + 1 WHERE run = 'run7'", database)
        reads = {run: asyncio.create_task(store.rows(run, [Kind.RESULT])) for run in records}
        damaged = reads.pop("run7")
        assert all([set(await read) == set(records[run]) for run, read in reads.items()]) and not damaged.done()
        replicas.sql("UPDATE sizes SET rows = rows - 1 WHERE run = 'run7'", database)
        assert set(await damaged) == set(records["run7"])
