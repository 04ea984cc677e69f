"""What one gateway may cost the store: its connections, and the rows that a claim counts."""

import asyncio

import psycopg
from support.stand_in_runner import JOB
from support.stores import REPORT, joined

from lookahead.store.base import Batch, Kind, Row
from lookahead.store.primary import Lane, new_pool


async def test_any_number_of_lanes_share_a_few_connections_and_leave_the_runs_theirs(replicas, database):
    async with joined(replicas.conninfo(database)) as store, joined(replicas.conninfo(database), "b") as other:
        holder = Lane(other.primary, pool=new_pool(1))
        await holder.run("SELECT pg_advisory_lock(1)")
        await Lane(store.primary).close()
        waits = "SELECT pg_backend_pid(), pg_advisory_xact_lock_shared(1)"
        stuck = [asyncio.create_task(Lane(store.primary, 2).run(waits, barrier=False)) for _ in range(30)]
        assert (await store.queue.submit("run", JOB, {}, take=True))[0]
        assert (await store.run("run")).state == "running" and not any(task.done() for task in stuck)
        [(waiting,)] = await holder.run(
            "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'advisory' AND datname = current_database()"
        )
        assert waiting <= 2
        await holder.run("SELECT pg_advisory_unlock(1)")
        assert all(await asyncio.gather(*stuck))


async def test_neither_followers_nor_work_on_lost_gateways_stand_in_line_before_a_resume_or_a_beat(replicas, database):
    conninfo = replicas.conninfo(database)
    async with joined(conninfo) as store, joined(conninfo, "lost"):
        await store.queue.submit("run", JOB, {}, take=True)
        await store.write([Batch("run", 1, [row := Row(Kind.TRAIL, "", 0, b"start")])])
        [lost] = [member for member in (await store.members.beat(REPORT, {}, False))[0] if member.boot == "lost"]
        with psycopg.connect(conninfo, target_session_attrs="read-write") as holder:
            holder.execute("LOCK lookahead.restores, lookahead.ledgers")
            stuck = [asyncio.create_task(store.run("run")) for _ in range(30)]
            await asyncio.sleep(0)
            assert await store.rows("run") == [row]
            stuck += map(asyncio.create_task, [store.members.close_ledger(lost), store.members.write_ledger(0, {})])
            await asyncio.sleep(0)
            await store.members.beat(REPORT, {}, False)
            assert not any(task.done() for task in stuck)
        await asyncio.gather(*stuck)


async def test_a_line_is_counted_only_until_it_is_known_to_be_longer_than_the_runs_that_are_going(replicas, database):
    async with joined(replicas.conninfo(database)) as store:
        for number, submitter in enumerate(["going"] * 2 + ["long"] * 9 + ["short"] * 2):
            await store.queue.submit(f"run{number}", JOB._replace(submitter=submitter), {}, take=submitter == "going")
        await store.write([Batch("run0", 1, [Row(Kind.TRAIL, "", 0, b"start")])])
        await store.queue.release([("run0", 1)])
        for enough, longest in (3, 4), (None, 9):
            counts = {line.submitter: line[3:6] for line in await store.queue.lines(enough)}
            assert counts == {"going": (1, 1, 1), "long": (longest, 0, 0), "short": (2, 0, 0)}
