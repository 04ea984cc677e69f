"""Work that grows with a gateway's runs takes few statements and little log, and gives the same answers."""

import asyncio
import random
from contextlib import asynccontextmanager

import psycopg
import pytest
from support.stand_in_runner import JOB
from support.stores import REPORT, joined
from support.waiting import until

from lookahead.core.messages import Output
from lookahead.gateway.front.follow import Followers
from lookahead.store.base import Batch, Ending, Kind, Row
from lookahead.store.link import Link
from lookahead.store.members import Member
from lookahead.store.primary import SharingLane


def printed(run, offset, *pieces, stream=1):
    rows = []
    for piece in pieces:
        rows.append(Row(Kind.OUTPUT, str(stream), offset, piece))
        offset += len(piece)
    return Batch(run, 1, rows)


@pytest.mark.parametrize("shelf", [0, 2])
async def test_followers_of_runs_hosted_elsewhere_share_their_reads(replicas, database, monkeypatch, shelf):
    conninfo, runs = replicas.conninfo(database), [f"run{number}" for number in range(8)]
    async with joined(conninfo) as host, joined(conninfo, "b") as store, asyncio.TaskGroup() as tasks:
        replicas.sql(f"UPDATE shelves SET is_open = number = {shelf}", database)
        for run in runs:
            await host.queue.submit(run, JOB, {}, take=True)
        followers, got, alone = Followers(store, (), lambda: 0.0), {run: [b"", b""] for run in runs}, []
        output = store.output
        monkeypatch.setattr(store, "output", lambda run, offsets: alone.append(run) or output(run, offsets))

        async def follow(run):
            async for item in followers.follow(run, (0, 0), None):
                if type(item) is Output:
                    got[run][item.stream - 1] += item.data

        async def save(batches, out, err=b""):
            await host.write(batches)
            await until(lambda: all(streams == [out, err] for streams in got.values()))

        await host.write([printed(run, 0, b"a") for run in runs])
        following = [tasks.create_task(follow(run)) for run in runs]
        await save([], b"a")
        polling = tasks.create_task(followers.poll())
        await save([printed(run, 1, b"b") for run in runs], b"ab")
        await save([printed(run, 2, b"cd") for run in runs], b"abcd")
        await save([printed(run, 0, b"e", stream=2) for run in runs], b"abcd", b"e")
        assert sorted(alone) == runs, "only as each began"

        await save([printed(run, 3, b"d, over", b"lapping") for run in runs], text := b"abcd, overlapping", b"e")
        await save([printed(run, len(text), *[b"x"] * 200) for run in runs], text + b"x" * 200, b"e")
        await host.write([Batch(run, 1, (), ending=Ending(0, None, {})) for run in runs])
        await asyncio.gather(*following)
        polling.cancel()


async def test_a_shared_read_gives_nothing_of_another_run_with_the_same_id(replicas, database):
    async with joined(replicas.conninfo(database)) as store:
        await store.queue.submit("run", JOB, {}, take=True)
        await store.write([printed("run", 0, b"a", b"b")])
        found = await store.more_output([("run", 7, (0, 0)), ("run", 0, (1, 0)), ("unknown", 0, (0, 0))])
        assert found == [[], [Output(1, 1, b"b")], []]


async def test_a_ledger_that_is_written_in_pieces_reads_as_it_was_last_written(replicas, database):
    chance, places = random.Random(0), [("model", f"runner{number}") for number in range(60)]
    async with joined(replicas.conninfo(database)) as store:
        members, bounds, wholes = store.members, dict.fromkeys(places[:50], 1), set()
        for term in range(40):
            place = chance.choice(places)
            bounds[place] = bounds.get(place, 0) + 1
            if term == 20:
                del bounds[places[0]]
            if term == 30:  # As after a restore.
                replicas.sql("UPDATE ledgers SET base = 0, bounds = '', raised = NULL", database)
            assert await members.write_ledger(term, bounds)
            assert await members.close_ledger(Member("a", "deposed", 1, term + 1, {}, REPORT)) == bounds
            if term == 10:
                assert not await members.write_ledger(term, bounds), "it is closed"
            wholes.update(replicas.sql("SELECT base FROM ledgers", database))
        assert len(wholes) < 10


@asynccontextmanager
async def no_connection_free(primary):
    links = [await primary.for_runs.get() for _ in range(3)]
    yield
    await asyncio.sleep(0)
    for link in sorted(links, key=bool):  # An open one goes on top.
        primary.for_runs.put_nowait(link)


async def test_statements_that_wait_share_a_barrier_and_one_that_fails_goes_alone(replicas, database, monkeypatch):
    conninfo, runs = replicas.conninfo(database), [f"run{number}" for number in range(20)]
    async with joined(conninfo) as store:
        lane, alone, commit = SharingLane(store.primary), [], Link.commit
        monkeypatch.setattr(Link, "commit", lambda *given: alone.append(given[1]) or commit(*given))
        with psycopg.connect(conninfo, target_session_attrs="read-write") as holder:
            holder.execute("SELECT pg_advisory_xact_lock(1)")
            async with no_connection_free(store.primary):
                bad = "SELECT 1 / 0", "SELECT %s::text", "SELECT pg_advisory_xact_lock(1)", "DELETE FROM bundles"
                wrong, unsendable, locked, dropped = (
                    asyncio.create_task(lane.run(text, ["\0"] * text.count("%"))) for text in bad
                )
                submits = asyncio.gather(*(store.queue.submit(run, JOB, {}, take=False) for run in runs))
                await asyncio.sleep(0)
                dropped.cancel()
            assert await submits == [(True, None)] * len(runs) and not locked.done()
        await locked
        for task, error in (wrong, psycopg.errors.DivisionByZero), (unsendable, psycopg.DataError):
            with pytest.raises(error):
                await task
        assert set(alone) == set(bad[:3]) and len(await store.runs()) == len(runs)


async def test_a_convoy_is_believed_only_after_its_barrier_and_is_sent_again_if_that_fails(replicas, database):
    async with joined(replicas.conninfo(database)) as store:
        # The first try ends its own session, after the submit has committed.
        replicas.sql("CREATE SEQUENCE tries", database)
        fatal = "SELECT nextval('tries') > 1 OR pg_terminate_backend(pg_backend_pid())"
        async with no_connection_free(store.primary):
            both = asyncio.gather(store.queue.submit("run", JOB, {}, False), SharingLane(store.primary).run(fatal))
        assert await both == [(True, None), [(True,)]]


async def test_a_convoy_is_not_believed_without_a_replica(own_replicas):
    async with joined(own_replicas.conninfo("postgres", "primary")) as store:
        await store.run("run")
        own_replicas.stop("standby")
        async with no_connection_free(store.primary):
            submit = asyncio.create_task(store.queue.submit("run", JOB, {}, False))
        await until(lambda: own_replicas.sql("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'SyncRep'"))
        own_replicas.sql("ALTER SYSTEM SET synchronous_standby_names = ''")
        own_replicas.sql("SELECT pg_reload_conf()")
        await until(lambda: submit.done() or store.primary.troubles)
        assert not submit.done() and own_replicas.sql("SELECT id FROM runs") == [("run",)]
        own_replicas.start("standby")
        own_replicas.sql("ALTER SYSTEM RESET synchronous_standby_names")
        own_replicas.sql("SELECT pg_reload_conf()")
        assert await submit == (True, None)


async def test_a_flood_in_one_lane_does_not_keep_another_out_of_the_next_convoy(replicas, database, monkeypatch):
    async with joined(replicas.conninfo(database)) as store:
        convoys, commit_each = [], Link.commit_each
        monkeypatch.setattr(Link, "commit_each", lambda *given: convoys.append(given[1]) or commit_each(*given))
        flooded, other = SharingLane(store.primary), SharingLane(store.primary)
        async with no_connection_free(store.primary):
            flood = asyncio.gather(*(flooded.run(f"SELECT {number}") for number in range(200)))
            late = asyncio.create_task(other.run("SELECT -1"))
        assert await late == [(-1,)] and await flood == [[(number,)] for number in range(200)]
        assert any(("SELECT 0", ()) in convoy and ("SELECT -1", ()) in convoy for convoy in convoys)
