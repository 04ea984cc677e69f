"""The store against a real primary and standby, with each trap of quorum commit sprung on purpose."""

import asyncio

import psycopg
import pytest
from support.stand_in_runner import JOB
from support.stores import REPORT, joined
from support.waiting import until

from lookahead.core.api import Conflict, NoBundle
from lookahead.core.errors import UsageError
from lookahead.core.limits import PASSED
from lookahead.core.messages import Output, Park
from lookahead.store import postgres
from lookahead.store.base import Batch, Ending, Kind, Row
from lookahead.store.cleanup import Cleanup
from lookahead.store.members import Bid

RESULT = Row(Kind.RESULT, "key", 0, b"answer")
WAITING = "FROM pg_stat_activity WHERE wait_event = 'SyncRep'"


@pytest.fixture
async def a(replicas, database):
    async with joined(replicas.conninfo(database)) as store:
        yield store


@pytest.fixture
async def b(replicas, database):
    async with joined(replicas.conninfo(database), "b") as store:
        yield store


async def pending(*tasks, seconds=1.5):
    done, _ = await asyncio.wait(tasks, timeout=seconds)
    return not done


async def test_a_takeover_fences_all_but_outcomes(a, b):
    await a.queue.submit("run", JOB, {}, take=True)
    assert not await a.write([Batch("run", 1, [RESULT, intent := Row(Kind.INTENT, "earlier", 1, b"")])])
    await b.members.depose("a", 1, dead=False)
    late = [Row(Kind.INTENT, "effect", 1, b""), Row(Kind.OUTCOME, "earlier", 0, b"sent")]
    assert await a.write([Batch("run", 1, late)]) == {("run", 1)}
    [claim] = await b.queue.claim(10)
    assert claim.epoch == 2
    assert await a.write([Batch("run", 1, late, ["key"], Ending(0, None, {})), Batch("gone", 1, late)]) == {
        ("run", 1),
        ("gone", 1),
    }
    assert set(await b.rows("run")) == {RESULT, intent, late[1]}
    assert (await b.run("run")).state == "running"
    assert not await b.rows("gone")


async def test_many_gateways_are_deposed_and_freed_at_once_but_none_that_has_beaten_since(replicas, database, a, b):
    async def rows():
        members, _ = await b.members.beat(REPORT, {}, False)
        return {member.boot: (member.state, member.held) for member in members if member.boot != "b"}

    bids = {"model": Bid(0, 10, 100), "search": Bid(0, 4, 100)}
    async with joined(replicas.conninfo(database), "c") as c, joined(replicas.conninfo(database), "d") as d:
        for store in a, c, d, d:
            await store.members.beat(REPORT, bids, False)
        await a.queue.submit("run", JOB, {}, take=True)
        await b.members.depose_all([("d", 2, False), ("c", 2, True), ("a", 2, False)])
        keeps = {("a", 2): {"model": 3}, ("c", 2): {"model": 0, "search": 9}, ("d", 2): {"model": 0}}
        await b.members.reclaim(keeps)
        assert await rows() == {
            "a": ("deposed", {"model": 3, "search": 4}),
            "c": ("dead", {"search": 4}),
            "d": ("live", {"model": 10, "search": 4}),
        }
        assert (await b.run("run")).state == "queued"


async def test_a_gateway_that_beat_again_is_not_deposed_and_a_deposed_one_claims_nothing(a, b):
    await a.queue.submit("run", JOB, {}, take=True)
    await a.members.beat(REPORT, {}, False)
    await b.members.depose("a", 1, dead=False)
    assert await a.queue.owned() == {"run": 1}
    await b.members.depose("a", 2, dead=False)
    assert await a.queue.claim(10) == []
    assert await a.queue.submit("other", JOB, {}, take=True) == (True, None)


async def test_writing_twice_changes_nothing(a):
    await a.queue.submit("run", JOB, {}, take=True)
    batch = Batch("run", 1, [RESULT], ending=Ending(3, None, {}))
    assert not await a.write([batch])
    assert not await a.write([batch._replace(rows=[RESULT._replace(data=b"another")])])
    assert await a.rows("run") == [RESULT]
    assert (await a.run("run")).ending.code == 3


async def test_one_id_submitted_at_once_makes_one_run(a, b):
    answers = await asyncio.gather(*(each.queue.submit("run", JOB, {}, take=True) for each in (a, b) * 5))
    assert sum(new for new, _ in answers) == sum(claim is not None for _, claim in answers) == 1
    with pytest.raises(Conflict, match="another --run-id"):
        await a.queue.submit("run", JOB._replace(code="two"), {}, take=True)
    with pytest.raises(NoBundle):
        await a.queue.submit("other", JOB._replace(bundle="unknown"), {}, take=True)


async def test_each_queued_run_is_claimed_once(a, b):
    for number in range(40):
        await a.queue.submit(f"run{number}", JOB, {}, take=False)
    pages = await asyncio.gather(*(each.queue.claim(10) for each in (a, b) * 3))
    assert sorted(claim.run for page in pages for claim in page) == sorted(f"run{number}" for number in range(40))


async def test_the_environment_is_stored_only_encrypted(a, replicas, database):
    for run in ("one", "two"):
        await a.queue.submit(run, JOB, {"KEY": "sk-very-secret"}, take=False)
    assert b"very-secret" not in b"".join(replicas.sql("SELECT job, env, title FROM runs", database)[0])
    assert (await a.queue.claim(1))[0].env == {"KEY": "sk-very-secret"}
    async with joined(replicas.conninfo(database), "c", key=b"x" * 32) as stranger:
        assert (await stranger.queue.claim(1))[0].env is None


async def test_shares_never_add_up_to_more_than_the_pool(a, b):
    async def bid(store, keep, ask):
        members, _ = await store.members.beat(REPORT, {"pool": Bid(keep, ask, 10)}, True)
        return sum(member.held.get("pool", 0) for member in members)

    for _ in range(30):
        assert max(await asyncio.gather(bid(a, 0, 7), bid(b, 0, 7))) <= 10
        assert [await bid(store, 7, 7) for store in (a, b)][-1] == 10  # One may have tired of waiting for the other.
        await asyncio.gather(bid(a, 0, 0), bid(b, 0, 0))
    assert await bid(a, 0, 7) == 7
    a.members._beats -= 2  # A beat that was held up in the network arrives after a later one.
    assert await bid(a, 0, 0) == 7


async def test_a_beat_that_cannot_lock_the_shares_still_renews_the_lease(a, replicas, database):
    async def bid():
        [me], _ = await a.members.beat(REPORT, {"pool": Bid(0, 7, 10)}, False)
        return me.beat, me.held["pool"]

    async with await psycopg.AsyncConnection.connect(replicas.conninfo(database, "primary"), autocommit=True) as other:
        await other.execute("SELECT pg_advisory_lock(hashtext('lookahead shares'))")
        assert await bid() == (2, 0)
        await other.execute("SELECT pg_advisory_unlock_all()")
    assert await bid() == (3, 7)


async def test_output_is_read_from_any_offset(a):
    await a.queue.submit("run", JOB, {}, take=True)
    await a.write([Batch("run", 1, [Row(Kind.OUTPUT, "1", 3 * n, b"abc") for n in range(70)])])
    _, pieces, more = await a.output("run", (4, 0))
    assert (pieces[0], more) == (Output(1, 3, b"abc"), True)
    assert (await a.output("run", (207, 0)))[1:] == ([Output(1, 207, b"abc")], False)
    assert (await a.output("run", (210, 0)))[1:] == ([], False)


async def test_the_end_of_the_output_is_read_alone(a):
    await a.queue.submit("run", JOB, {}, take=True)
    await a.write([Batch("run", 1, [Row(Kind.OUTPUT, "1", 3 * n, b"abc") for n in range(70)])])
    tails = [await a.tail("run", stream, most) for stream, most in [(1, 4), (1, 1000), (2, 4)]]
    assert tails == [(210, b"cabc"), (210, b"abc" * 70), (0, b"")]


async def test_a_run_that_passed_a_limit_does_not_expire(a):
    for run, notes in ("limited", {PASSED: "time"}), ("exited", {}):
        await a.queue.submit(run, JOB, {}, take=True)
        await a.write([Batch(run, 1, [RESULT], ending=Ending(124, None, notes))])
    await a.expire(0)
    assert [run.id for run in await a.runs()] == ["limited"]


async def test_ended_runs_expire_with_their_records_and_folders(a, replicas, database):
    for number in range(120):
        await a.queue.submit(f"run{number}", JOB, {}, take=True)
    endings = [Ending(75, Park("why", "script.py:1"), {}), None] + [Ending(0, None, {})] * 118
    await a.write([Batch(f"run{number}", 1, [RESULT], ending=ending) for number, ending in enumerate(endings)])
    await a.expire(3600)
    assert len(await a.runs(1000)) == 120
    await a.expire(0)
    assert {run.state for run in await a.runs()} == {"parked", "running"}
    assert replicas.sql("SELECT count(*) FROM records", database) == [(2,)]
    for run in ("run0", "run1"):
        await a.queue.cancel(run)
    await a.expire(0)
    assert {run.state for run in await a.runs()} == {"cancelled"}  # They can be resumed.
    assert await Cleanup(a, lambda: ["run1"]).prune(0, ["cancelled"], None, dry=False) == {"cancelled": 1}
    await Cleanup(a, list).delete("run1")
    assert replicas.sql("SELECT count(*) FROM records", database) == [(0,)]
    await a.expire(0)
    assert await a.bundle(JOB.bundle) is None


async def test_prune_goes_past_a_page_however_the_server_writes_times(replicas, database):
    async with joined(f"{replicas.conninfo(database)} options='-c datestyle=SQL -c timezone=Asia/Kolkata'") as store:
        for number in range(210):
            await store.queue.submit(f"run{number}", JOB, {}, take=True)
        await store.write([Batch(f"run{number}", 1, [], ending=Ending(0, None, {})) for number in range(210)])
        assert await Cleanup(store, list).prune(0, ["finished"], None, dry=False) == {"finished": 210}


async def test_a_commit_whose_wait_was_cancelled_is_not_believed_nor_read(own_replicas):
    async with joined(own_replicas.conninfo("postgres")) as store:
        await store.queue.submit("run", JOB, {}, take=True)
        # A write that had to connect first could time out, and leave only a probe of the server to be cancelled.
        assert not await store.write([Batch("run", 1, [])])
        own_replicas.stop("standby")
        write = asyncio.create_task(store.write([Batch("run", 1, [RESULT])]))
        await until(lambda: own_replicas.sql(f"SELECT pg_cancel_backend(pid) {WAITING}"))
        await until(lambda: own_replicas.sql("SELECT data FROM records"))  # One disk has it, and it can be read.
        read = asyncio.create_task(store.rows("run"))
        assert await pending(write, read)
        own_replicas.start("standby")
        assert not await write
        assert await read == [RESULT]


async def test_a_cut_off_primary_is_left_for_the_new_one(own_replicas):
    async with joined(own_replicas.conninfo("postgres")) as store:
        await store.queue.submit("run", JOB, {}, take=True)
        await store.rows("run")
        await asyncio.to_thread(own_replicas.promote)
        own_replicas.sql("UPDATE runs SET epoch = 2", server="standby")
        write = asyncio.create_task(store.write([Batch("run", 1, [RESULT])]))
        read = asyncio.create_task(store.run("run"))
        await store.members.beat(REPORT, {}, False)
        assert await write == {("run", 1)}
        assert (await read).epoch == 2


@pytest.mark.parametrize("setting", ["synchronous_standby_names = ''", "fsync = off", "max_wal_senders = 0"])
async def test_a_server_that_could_lose_a_commit_is_refused_at_start_and_later(own_replicas, monkeypatch, setting):
    def alter(change):
        own_replicas.sql(f"ALTER SYSTEM {change}")
        if name == "max_wal_senders":
            own_replicas.stop("primary")
            own_replicas.start("primary")
        own_replicas.sql("SELECT pg_reload_conf()")

    name, _, value = setting.split()
    monkeypatch.setattr(postgres, "QUORUM_WAIT_SECONDS", 0.5)
    async with joined(own_replicas.conninfo("postgres")) as store:
        await store.queue.submit("run", JOB, {}, take=True)
        await store.write([Batch("run", 1, [])])
        alter(f"SET {setting}")
        await until(lambda: own_replicas.sql(f"SHOW {name}") == [(value.strip("'"),)])
        with pytest.raises(UsageError, match=f"Set {name}"):
            async with joined(own_replicas.conninfo("postgres"), "b"):
                pass
        write = asyncio.create_task(store.write([Batch("run", 1, [RESULT])]))
        assert await pending(write)
        alter(f"RESET {name}")
        assert not await write


@pytest.mark.parametrize(
    "more",
    [
        "options='-c work_mem=8MB'",
        "options='-c synchronous_commit=off -c search_path=public -c client_min_messages=error'",
        "target_session_attrs=standby client_encoding=LATIN1 hostaddr=127.0.0.1,127.0.0.1",
    ],
)
async def test_no_connection_string_gets_a_write_acknowledged_on_one_replica(own_replicas, more):
    own_replicas.sql("ALTER ROLE test SET synchronous_commit = local")
    async with joined(f"{own_replicas.conninfo('postgres')} {more}") as store:
        await store.queue.submit("run 名", JOB, {}, take=True)
        await store.write([Batch("run 名", 1, [])])
        for lane in store._writes, store._reads:  # As a connection pooler's reset would.
            await lane.run("RESET synchronous_commit; RESET client_min_messages", None)
        own_replicas.stop("standby")
        write = asyncio.create_task(store.write([Batch("run 名", 1, [RESULT])]))
        upload = asyncio.create_task(store.put_bundle("other", b""))
        await until(lambda: len(own_replicas.sql(f"SELECT pid {WAITING}")) == 2)
        own_replicas.sql(f"SELECT pg_cancel_backend(pid) {WAITING}")
        assert await pending(write, upload)
        own_replicas.start("standby")
        await asyncio.gather(write, upload)
        assert await store.rows("run 名") == [RESULT]


async def test_a_service_file_may_say_where_the_server_is(replicas, database, tmp_path, monkeypatch):
    (tmp_path / "services").write_text("[ours]\n" + replicas.conninfo(database, "primary").replace(" ", "\n") + "\n")
    monkeypatch.setenv("PGSERVICEFILE", str(tmp_path / "services"))
    async with joined("service=ours") as store:
        assert await store.bundle(JOB.bundle) == b"folder"


async def test_a_full_disk_costs_only_time(a, replicas, database):
    await a.queue.submit("run", JOB, {}, take=True)
    replicas.sql(
        "CREATE FUNCTION no_room() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE disk_full; END';"
        "CREATE TRIGGER no_room BEFORE INSERT ON records EXECUTE FUNCTION no_room()",
        database,
    )
    write = asyncio.create_task(a.write([Batch("run", 1, [RESULT])]))
    assert await pending(write)
    replicas.sql("DROP TRIGGER no_room ON records", database)
    assert not await write
    assert await a.rows("run") == [RESULT]
