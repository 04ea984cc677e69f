"""A slow store slows the gateways, and none of them makes that worse for the others."""

import asyncio
from types import SimpleNamespace

from support.stand_in_runner import JOB
from support.stores import REPORT, joined
from support.waiting import until

from lookahead.gateway.runs.host import Host
from lookahead.store import primary
from lookahead.store.base import Batch, Kind, Row
from lookahead.store.members import Bid, Member
from lookahead.store.usage import Usage


async def test_no_shared_lock_is_held_while_a_commit_waits_for_a_replica(own_replicas):
    conninfo = own_replicas.conninfo(database := own_replicas.new_database())
    async with joined(conninfo) as a, joined(conninfo, "b") as b, joined(conninfo, "c") as c:
        own_replicas.stop("standby")
        work = (
            a.members.beat(REPORT, {"model": Bid(0, 9, 5)}, wake=True),
            b.members.close_ledger(Member("lost", "deposed", 1, 1, {}, REPORT)),
            c.members.depose("b", 1, dead=False),
            Usage(a.primary, "a").report([], []),
        )
        tasks = list(map(asyncio.create_task, work))
        committed = """
            SELECT FROM ledgers, usage_reports, gateways a, gateways b WHERE a.held ? 'model' AND b.state = 'deposed'
        """
        await until(lambda: own_replicas.sql(f"SELECT 1 WHERE EXISTS ({committed})", database))
        assert not any(task.done() for task in tasks), "none is believed before a replica has it"
        own_replicas.start("standby")
        await asyncio.gather(*tasks)


async def test_a_statement_that_outlasts_its_deadline_gets_a_longer_one(replicas, database, monkeypatch):
    async with joined(replicas.conninfo(database)) as store:
        monkeypatch.setattr(primary, "_USUAL_SECONDS", 1.0)
        lane = primary.Lane(store.primary, seconds=1.0, pool=primary.new_pool(1))
        slow = "SELECT current_setting('statement_timeout') FROM pg_sleep(1.5)"
        assert await asyncio.wait_for(lane.run(slow), 100) == [("0",)]


async def test_only_a_run_that_has_begun_keeps_its_place_at_the_front(replicas, database):
    async with joined(replicas.conninfo(database)) as store:
        for run in "refused", "begun":
            await store.queue.submit(run, JOB, {}, take=True)
        await store.write([Batch("begun", 1, [Row(Kind.TRAIL, "", 0, b"start")])])
        await store.queue.submit("urgent", JOB._replace(priority=100), {}, take=False)
        await store.queue.release([("refused", 1), ("begun", 1)])
        assert [(await store.queue.claim(1))[0].run for _ in range(3)] == ["begun", "urgent", "refused"]


def test_a_gateway_claims_only_its_part_of_the_runners_room():
    fleet = SimpleNamespace(room=lambda enough: min(enough, 35))
    assert Host._room_to_claim(SimpleNamespace(_fleet=fleet, _room=fleet.room, _gateways=12)) == 3
