"""With locks held on purpose: no run holds up another's saves, and no deposal or report of usage waits for a run."""

import asyncio
import datetime
from collections import Counter

import psycopg
import pytest
from support.stand_in_runner import JOB
from support.stores import REPORT, joined
from support.waiting import until

from lookahead.calls.saver import Saver
from lookahead.store.base import Batch, Ending, Kind, Row
from lookahead.store.primary import Lane
from lookahead.store.usage import FIGURES, Usage

LINE = dict.fromkeys(FIGURES, 1) | {"team": "", "script": "script.py", "model": "model", "charged": 0}


def result(key):
    return Row(Kind.RESULT, key, 0, b"answer")


@pytest.fixture
async def a(replicas, database):
    async with joined(replicas.conninfo(database)) as store:
        for run in "free", "held":
            await store.queue.submit(run, JOB, {}, take=True)
        yield store


@pytest.fixture
async def b(replicas, database):
    async with joined(replicas.conninfo(database), "b") as store:
        yield store


@pytest.fixture
def holder(replicas, database):
    """A connection whose transaction lasts until the test commits it."""
    with psycopg.connect(replicas.conninfo(database, "primary"), options="-c search_path=lookahead") as connection:
        yield connection


def hold(holder):
    holder.execute("SELECT FROM runs WHERE id = 'held' FOR NO KEY UPDATE")


async def test_a_locked_run_holds_up_no_other_and_its_own_writes_keep_their_order(a, holder):
    saver, told = Saver(a, counters := Counter()), []

    def add(run, key):
        (draft := saver.draft(run, 1)).rows.append(result(key))
        draft.waiters.append(lambda fenced: told.append((run, key, fenced)))
        return draft

    hold(holder)
    add("held", "first")
    add("free", "first")
    await until(lambda: told)
    add("held", "second").forget.append("first")
    add("free", "second")
    await until(lambda: len(told) == 2 and counters["saves_postponed"] > 2)
    assert told == [("free", "first", False), ("free", "second", False)] and not await a.rows("held")
    holder.commit()
    await until(lambda: len(told) == 4)
    assert told[2:] == [("held", "first", False), ("held", "second", False)]
    assert await a.rows("held") == [result("second")]


async def test_an_earlier_owners_row_waits_for_its_runs_lock_and_is_not_lost(a, holder):
    hold(holder)
    gone = Row(Kind.GONE, "", 1, b"")
    write = asyncio.create_task(a.write([Batch("held", -1, [gone]), Batch("free", 1, [result("key")])]))
    await until(lambda: holder.execute("SELECT 1 FROM records WHERE run = 'free'").fetchall())
    assert not write.done() and not await a.rows("held")
    holder.commit()
    assert await write == {("held", -1)} and await a.rows("held") == [gone]


async def test_a_deposal_fences_even_a_locked_run_at_once_and_for_good(a, b, holder):
    late = [Batch("held", 1, [result("late")], ending=Ending(0, None, {}))]
    hold(holder)
    await b.members.depose("a", 1, dead=False)
    assert [claim[:2] for claim in await b.queue.claim(9)] == [("free", 2)]
    assert await a.write(late) == {("held", 1)}
    await a.members.beat(REPORT, {}, False)  # It is live again, and nobody has queued that run yet.
    await b.queue.sweep()
    holder.commit()
    assert await a.write(late) == {("held", 1)} and await a.queue.owned() == {}
    assert (await a.run("held")).state == "running" and not await a.rows("held")
    await b.queue.sweep()
    assert [claim[:2] for claim in await a.queue.claim(9)] == [("held", 2)]
    await b.queue.sweep()
    assert not await a.write([Batch("held", 2, [result("new")])]) and await a.queue.owned() == {"held": 2}


async def test_a_takeover_comes_wholly_after_a_save_that_awaits_its_replica(own_replicas):
    conninfo = own_replicas.conninfo("postgres")
    async with joined(conninfo) as a:
        await a.queue.submit("run", JOB, {}, take=True)
        await a.write([Batch("run", 1, [])])
        own_replicas.stop("standby")
        write = asyncio.create_task(a.write([Batch("run", 1, [result("key")])]))
        await until(lambda: own_replicas.sql("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'SyncRep'"))
        own_replicas.sql("SELECT depose('a', 1, false); SELECT sweep()")
        assert own_replicas.sql("SELECT runs.state, term FROM runs, gateways") == [("running", 1)]
        own_replicas.start("standby")
        await write
        await a.queue.sweep()
        assert (await a.run("run")).state == "queued" and await a.rows("run") == [result("key")]


async def test_a_report_of_usage_that_is_stuck_holds_up_no_other_gateways(a, holder):
    stuck = psycopg.types.json.Jsonb([LINE | {"script": "other.py"}, LINE | {"open": "try", "boot": "lost"}])
    holder.execute("SELECT report_usage('lost', 1, %s, '[]')", [stuck])
    usage = Usage(a.primary, "a")
    await usage.report([LINE | {"try": "try", "is_whole": True}], [])
    holder.commit()
    totals = await usage.totals(None, datetime.date.min, ["script"])
    assert {line["script"]: line["tokens"] for line in totals} == {"script.py": 1, "other.py": 1}


async def test_reports_for_one_team_and_script_pass_each_other_and_its_budget_counts_them_all(a, holder):
    holder.execute("INSERT INTO teams (name) VALUES ('team')")
    holder.commit()
    usage, line = Usage(a.primary, "a"), LINE | {"team": "team"}
    await usage.change_team("team", {"budget": {"amount": 100, "unit": "tokens", "period": "month"}})
    await usage.report([line], [])
    holder.execute("SELECT report_usage('stuck', 1, %s, '[]')", [psycopg.types.json.Jsonb([line | {"tokens": 10}])])
    await usage.report([line | {"tokens": 20}], [])
    holder.commit()
    await usage.report([], [{"team": "team", "unit": "tokens", "keep": 0, "ask": 1000}])
    [(balance, grant)] = [each for each in await usage.balances() if each[0].team == "team"]
    assert (balance.spent, grant) == (31, 69)
    assert [line["tokens"] for line in await usage.totals("team", datetime.date.min, ["script"])] == [31]
    rows = holder.execute("SELECT count(*), lost_rows('usage'), lost_rows('spending') FROM usage").fetchone()
    assert rows == (2, 0, 0)


@pytest.mark.parametrize(("first", "second", "tokens"), [(False, True, 7), (True, False, 3), (True, True, 3)])
async def test_two_gateways_that_charge_one_try_at_once_count_it_once(a, holder, first, second, tokens):
    earlier = psycopg.types.json.Jsonb([LINE | {"try": "try", "is_whole": first, "tokens": 3}])
    holder.execute("SELECT report_usage('other', 1, %s, '[]')", [earlier])
    usage = Usage(a.primary, "a")
    report = asyncio.create_task(usage.report([LINE | {"try": "try", "is_whole": second, "tokens": 7}], []))
    waits = "SELECT 1 FROM pg_locks WHERE NOT granted AND pg_backend_pid() = ANY (pg_blocking_pids(pid))"
    await until(lambda: holder.execute(waits).fetchall())
    holder.commit()
    await report
    assert [line["tokens"] for line in await usage.totals(None, datetime.date.min, ["script"])] == [tokens]


async def test_a_statement_that_timed_out_on_a_lock_keeps_its_connection(a, holder):
    lane, complaints = Lane(a.primary), []
    a.primary.complain = complaints.append
    [(before,)] = await lane.run("SELECT pg_backend_pid() FROM set_config('lock_timeout', '1ms', false)")
    hold(holder)
    waiting = asyncio.create_task(lane.run("SELECT pg_backend_pid() FROM runs WHERE id = 'held' FOR UPDATE"))
    await until(lambda: complaints)
    holder.commit()
    assert await waiting == [(before,)]


async def test_statements_that_wait_for_a_lock_on_every_connection_hold_up_no_deposal(a, b, holder):
    """The lock may be a paused gateway's, which only its deposal frees."""
    hold(holder)
    cancels = asyncio.gather(b.queue.cancel("held"), b.queue.cancel("held"), b.queue.cancel_all("running", None, None))
    waits = "SELECT FROM pg_locks WHERE NOT granted AND cardinality(pg_blocking_pids(pid)) > 0"
    await until(lambda: b.primary.for_runs.empty() and len(holder.execute(waits).fetchall()) >= 3)
    deposal = asyncio.create_task(b.members.depose("a", 1, dead=False))
    await until(deposal.done)
    assert await a.queue.owned() == {} and not cancels.done()
    holder.commit()
    await cancels
    assert (await a.run("held")).state == "cancelled"
