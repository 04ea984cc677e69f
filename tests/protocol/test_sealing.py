"""Sealed runs in a real PostgreSQL and a real bucket: they read as before, and no crash loses or leaves anything."""

import asyncio
import itertools
import os
import zlib
from contextlib import closing, suppress

import psycopg
import pytest
from support.buckets import BucketServer, client_of, names_in
from support.stand_in_runner import JOB
from support.stores import joined
from support.waiting import until

from lookahead.cluster import repair, scrub
from lookahead.cluster.run_copies import copy_runs
from lookahead.core.api import NoBundle, Refused
from lookahead.core.limits import PASSED
from lookahead.core.messages import Park, Part, Trail
from lookahead.core.sealing import Seal
from lookahead.store import folders, rollback, sealer, shelves
from lookahead.store.base import Batch, Ending, Kind, Row
from lookahead.store.bucket import Bucket
from lookahead.store.cleanup import Cleanup
from lookahead.store.files import Files
from lookahead.store.objects import Unavailable
from lookahead.store.primary import Lane
from lookahead.store.record import Place, Record, inflated, part_row, place_row, trail_row
from lookahead.store.sealer import Sealer
from lookahead.store.sweeper import Sweeper

DONE, WEEK = Ending(0, None, {}), 7 * 86400


def answer(key, data, effect=False):
    return part_row(Part(key, 0, data, True), effect)


ROWS = [
    place_row(1, Place("runner1", "boot", (), "disk", ())),
    trail_row(Trail(0, (b"first", b"second"))),
    *(answer(f"ask {number}", b"a private answer " * 100) for number in range(5)),
    Row(Kind.INTENT, "paid", 1, b""),
    answer("paid", b"receipt", True),
    *(Row(Kind.OUTPUT, "1", 4 * number, b"\x02ab\n") for number in range(70)),
    Row(Kind.OUTPUT, "2", 0, b"oops"),
]


class Crash(BaseException):
    pass


class Site:
    """One gateway's store, with a view of what lies under it."""

    def __init__(self, store, replicas, database, settings):
        self.store, self.settings, self.lane = store, settings, Lane(store.primary)
        self.conninfo = replicas.conninfo(database, "primary")
        self.sql = lambda statement: replicas.sql(statement, database)
        self.files = Files(store.primary, store.sealed)
        self.sealer, self.sweeper = Sealer(store, self.lane, 0, WEEK), Sweeper(store, self.lane, WEEK)

    async def make(self, run, rows=ROWS, ending=DONE):
        _, claim = await self.store.queue.submit(run, JOB, {}, take=True)
        await self.files.put(run, claim.epoch, 1, b"a kept file")
        assert not await self.store.write([Batch(run, claim.epoch, rows, ending=ending)])

    async def view(self, run):
        store, output, more = self.store, [b"", b""], True
        while more:
            _, pieces, more = await store.output(run, list(map(len, output)))
            for piece in pieces:
                output[piece.stream - 1] += piece.data
        rows = [await store.rows(run), await store.rows(run, [Kind.RESULT, Kind.OUTCOME], "ask 3")]
        files = [await self.files.get(run, 1, number) for number in (1, 2)]
        tails = [await store.tail(run, stream, 6) for stream in (1, 2)]
        return await store.run(run), [sorted(map(inflated, some)) for some in rows], output, tails, files

    def count(self, table):
        return self.sql(f"SELECT count(*) FROM {table}")[0][0]

    def prefixes(self):
        names = [name for (name,) in self.sql("SELECT name FROM objects")]
        return {name.rpartition("/")[0] + "/" for name in names + (names_in(self.settings) if self.settings else [])}

    async def sweep_later(self):
        self.sql("UPDATE loose_objects SET due = now()")
        await self.sweeper.sweep()

    def is_tidy(self):
        named = {name for (name,) in self.sql("SELECT object FROM runs UNION SELECT object FROM bundles") if name}
        return self.prefixes() == named and not self.count("loose_objects")

    async def tend(self, patience=0):
        await shelves.tend(self.lane, patience, least_bytes=0)

    async def interrupted(self, point, work, interruption):
        """Do `work`, with an interruption before or after one of its requests. Returns whether it got to that point."""
        points, reached = itertools.count(), []

        async def step():
            if next(points) == point:
                reached.append(point)
                await interruption()

        def wrap(request):
            async def wrapped(*args, **options):
                await step()
                result = await request(*args, **options)
                await step()
                return result

            return wrapped

        with pytest.MonkeyPatch.context() as patch, suppress(Crash, Unavailable):
            patch.setattr(self.lane, "run", wrap(self.lane.run))
            for name in ("put", "get", "delete") if self.settings else ():
                patch.setattr(self.store.bucket, name, wrap(getattr(self.store.bucket, name)))
            await work()
        return bool(reached)


async def crash():
    raise Crash


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    with closing(BucketServer(tmp_path_factory.mktemp("bucket"))) as running:
        yield running


@pytest.fixture(params=["table", "bucket"])
async def site(request, replicas, database):
    settings = (
        request.getfixturevalue("server").settings._replace(prefix=database) if request.param == "bucket" else None
    )
    async with joined(replicas.conninfo(database), bucket=settings and Bucket(settings)) as store:
        yield Site(store, replicas, database, settings)


in_table = pytest.mark.parametrize("site", ["table"], indirect=True)
in_bucket = pytest.mark.parametrize("site", ["bucket"], indirect=True)


@pytest.mark.parametrize(("rows", "size"), [(4000, 1 << 20), (3, 1 << 20), (4000, 200)])
async def test_a_sealed_run_reads_as_before_and_has_no_rows(site, monkeypatch, rows, size):
    monkeypatch.setattr(sealer, "_ROWS_AT_ONCE", rows)
    monkeypatch.setattr(sealer, "_BYTES_AT_ONCE", size)
    await site.make("run")
    await site.make("empty", [])
    before = await site.view("run"), await site.view("empty"), await site.store.runs()
    await site.sealer.seal_due()
    assert site.count("records") == site.count("files") == 0 and len(site.prefixes()) == 2 and site.is_tidy()
    assert (await site.view("run"), await site.view("empty"), await site.store.runs()) == before
    assert bool(site.count("objects")) == (site.settings is None)


@in_table
async def test_rows_that_a_runner_has_made_up_stop_no_sealing_and_are_not_inflated(site):
    bomb = Row(Kind.RESULT, "bomb", 0, b"\x02" + zlib.compress(bytes(50 << 20)))
    await site.make("bomb", [bomb, Row(Kind.TRAIL, "", 0, b"\x02junk")])
    for run, data in enumerate([b"\x02junk", b"\x01\x07", b"\x01\x91\x07", b"\x01\xc1"]):
        await site.make(f"junk{run}", [Row(Kind.OUTCOME, "paid", 0, data)])
    await site.make("good")
    await site.sealer.seal_due()
    assert site.sql("SELECT id FROM runs WHERE object IS NOT NULL ORDER BY id") == [("bomb",), ("good",)]
    assert await site.store.rows("bomb", [Kind.RESULT]) == [bomb]
    with pytest.raises(ValueError, match="damaged"):
        Record([bomb])


@in_table
async def test_an_object_is_encrypted_and_only_its_own_secret_seals_or_reads_it(site):
    await site.make("run", [Row(Kind.OUTPUT, "1", 0, secret := os.urandom(40))])
    async with joined(site.conninfo, "stranger", b"x" * 32) as stranger:
        await Sealer(stranger, Lane(stranger.primary), 0, WEEK).seal_due()
        assert site.count("records") == 1
        await site.sweep_later()
        await site.sealer.seal_due()
        assert not site.count("records") and not any(secret in data for (data,) in site.sql("SELECT data FROM objects"))
        with pytest.raises(Refused, match="another secret"):
            await stranger.rows("run")


@in_table
async def test_runs_that_can_go_on_or_have_just_ended_are_not_sealed(site):
    await site.make("running", ending=None)
    await site.make("parked", ending=Ending(75, Park("why", "script.py:1"), {}))
    await site.make("limited", ending=Ending(124, None, {PASSED: "time"}))
    await site.sealer.seal_due()
    await site.make("fresh")
    await Sealer(site.store, site.lane, 3600, WEEK).seal_due()
    assert site.count("records") == 4 * len(ROWS) and not site.prefixes()


async def test_a_crash_at_any_point_of_sealing_loses_nothing_and_leaves_nothing(site):
    for point in itertools.count():
        await site.make(run := f"run{point}")
        before = await site.view(run)
        has_crashed = await site.interrupted(point, site.sealer.seal_some, crash)
        assert await site.view(run) == before
        await site.sweep_later()
        await site.sealer.seal_due()
        assert await site.view(run) == before and site.is_tidy() and not site.count("records")
        if not has_crashed:
            break
    assert point >= 12


async def test_a_writer_that_is_given_up_on_at_any_point_does_no_harm_when_it_wakes(site):
    async def take_over():
        await site.sweep_later()
        await Sealer(site.store, site.lane, 0, WEEK).seal_due()

    for point in itertools.count():
        await site.make(run := f"run{point}")
        before = await site.view(run)
        was_paused = await site.interrupted(point, site.sealer.seal_some, take_over)
        await site.sweeper.sweep()
        assert await site.view(run) == before and site.is_tidy() and not site.count("records")
        if not was_paused:
            break


async def test_a_row_that_comes_at_any_point_of_sealing_is_kept(site):
    late = answer("in flight", b"done after all", True)
    for point in itertools.count():
        await site.make(run := f"run{point}", [*ROWS, Row(Kind.INTENT, "in flight", 1, b"")])
        news = [Batch(run, -1, [late, answer("paid", b"another receipt", True)])]
        if not await site.interrupted(point, site.sealer.seal_due, lambda news=news: site.store.write(news)):
            break
        await site.sweeper.sweep()
        assert site.is_tidy() and not site.count("runs WHERE object IS NULL")
        assert set(await site.store.rows(run, [Kind.OUTCOME])) == {late, answer("paid", b"receipt", True)}


async def test_a_run_that_replaces_another_at_any_point_of_sealing_gets_none_of_its_rows(site):
    async def replace():
        await Cleanup(site.store, list).delete("run")
        await site.make("run", ROWS[-1:])

    for point in itertools.count():
        await site.make("run")
        if not await site.interrupted(point, site.sealer.seal_some, replace):
            break
        assert await site.store.rows("run") == ROWS[-1:]
        await Cleanup(site.store, list).delete("run")
        await site.sweep_later()
        assert not site.prefixes() and site.is_tidy()


@pytest.mark.parametrize("how", ["deleted", "expired"])
async def test_a_crash_at_any_point_of_sweeping_leaves_nothing(site, how):
    for point in itertools.count():
        await site.make("old")
        site.sql(f"UPDATE runs SET ended = ended - '{8 * (how == 'expired')} days'::interval WHERE id = 'old'")
        await site.sealer.seal_due()
        if how == "expired":
            await site.store.expire(WEEK)
        else:
            await Cleanup(site.store, list).delete("old")
        await site.make(run := f"kept{point}")
        before = await site.view(run)
        await site.sealer.seal_due()
        has_crashed = await site.interrupted(point, site.sweeper.sweep, crash)
        await site.sweeper.sweep()
        assert len(site.prefixes()) == point + 1
        await site.sweep_later()
        assert site.is_tidy() and await site.view(run) == before
        volumes = site.count("(SELECT DISTINCT volume FROM runs) used")
        assert site.count("volumes") == volumes
        assert site.count("pg_inherits WHERE inhparent = 'objects'::regclass") == (0 if site.settings else volumes)
        if not has_crashed:
            break


@in_table
async def test_two_gateways_can_sweep_the_same_deleted_run(site):
    await site.make("run")
    await site.sealer.seal_due()
    await Cleanup(site.store, list).delete("run")
    with psycopg.connect(site.conninfo) as first:
        first.execute("UPDATE lookahead.loose_objects SET ended = NULL")
        second = asyncio.create_task(site.sweeper.sweep())
        await until(lambda: site.count(f"pg_stat_activity WHERE {first.info.backend_pid} = ANY(pg_blocking_pids(pid))"))
    await second
    assert not site.prefixes() and site.is_tidy()


async def test_a_sealed_run_that_is_resumed_gets_its_rows_back_and_can_forget_some(site, monkeypatch):
    monkeypatch.setattr(sealer, "_ROWS_AT_ONCE", 30)
    await site.tend()
    await site.make("run")
    before = await site.view("run")
    await site.sealer.seal_due()
    site.sql(rollback.remember_lost("went back", "SELECT 'run', 5"))
    await site.store.queue.reopen("run", 1)
    [claim] = await site.store.queue.claim(1)
    assert (await site.view("run"))[1:] == before[1:]
    await site.store.write([Batch("run", claim.epoch, [], ["ask 3"])])
    await site.tend()
    await site.sweeper.sweep()
    assert not site.prefixes() and site.sql("SELECT rows, pieces FROM sizes") == [(len(ROWS) - 1, 1)]
    await site.store.write([Batch("run", claim.epoch, [answer("ask 3", b"new")], ending=DONE)])
    await site.sealer.seal_due()
    assert await site.store.rows("run", [Kind.RESULT], "ask 3") == [answer("ask 3", b"new")]
    assert len(await site.store.rows("run")) == len(ROWS) and not site.count("records")


@in_table
async def test_shelves_go_round_and_are_emptied_of_sealed_runs_alone(site):
    views = {}
    for turn in range(6):
        await site.tend()
        await site.make(f"done{turn}")
        await site.make(f"slow{turn}", ending=None)
        await site.make(f"parked{turn}", ending=Ending(75, Park("why", "script.py:1"), {}))
        await site.store.queue.reopen(f"parked{turn}", 1, trail_row(Trail(2 * (turn % 2), (b"settled",))))
        assert Record(await site.store.rows(f"parked{turn}")).trail == [b"first", b"second", b"settled"][: 2 + turn % 2]
        assert site.count("runs WHERE shelf > 0") == 3
        views |= {run: await site.view(run) for run in (f"done{turn}", f"slow{turn}", f"parked{turn}")}
        await site.tend()
        await site.tend()
        assert site.count("records") - site.count("ONLY records") == len(ROWS)
        await site.store.write([Batch(f"slow{turn}", 1, ROWS)])  # A repeat, now that it has been moved.
        await site.sealer.seal_due()
        await site.tend()
        assert site.count("records") == site.count("ONLY records") == site.sql("SELECT sum(rows) FROM sizes")[0][0]
    assert {run: await site.view(run) for run in views} == views


@in_table
@pytest.mark.parametrize("shelf", ["records", "records_1"])
async def test_a_plan_for_an_empty_shelf_does_not_last_once_it_fills(site, shelf):
    site.sql("ALTER TABLE records SET (autovacuum_enabled = off); ANALYZE records_1")
    if shelf != "records":
        await site.tend()
    with psycopg.connect(site.conninfo, autocommit=True) as session:

        def reads_all():
            return any(f"Seq Scan on {shelf} " in line for (line,) in session.execute("EXPLAIN EXECUTE one"))

        session.execute("PREPARE one AS SELECT data FROM lookahead.records WHERE run = 'other'")
        assert reads_all()
        await site.make("run", [Row(Kind.OUTPUT, "1", 500 * number, bytes(500)) for number in range(2000)])
        assert reads_all()
        await shelves.renew_plans(site.lane)
        assert not reads_all()


async def test_nothing_is_discarded_during_a_backup(site):
    await site.tend()
    for run in "kept", "deleted":
        await site.make(run)
    await site.sealer.seal_due()
    with psycopg.connect(site.conninfo, autocommit=True) as backup:
        backup.execute("SELECT pg_advisory_lock_shared(hashtext('lookahead backup'))")
        await Cleanup(site.store, list).delete("deleted")
        for work in site.tend, site.tend, site.sweeper.sweep:
            await work()
        assert len(site.prefixes()) == 2 and site.count("records") == len(ROWS)
        backup.execute("SELECT pg_advisory_unlock_all()")
    await site.tend()
    await site.sweeper.sweep()
    assert site.is_tidy() and not site.count("records")


@in_bucket
async def test_no_row_goes_unless_its_object_is_read_back(site, monkeypatch):
    await site.make("run")
    put, refusing = site.store.bucket.put, Bucket(site.settings._replace(secret_access_key="wrong"))
    for faulty in refusing.put, lambda _: put({}), lambda some: put({name: data[:-1] for name, data in some.items()}):
        with monkeypatch.context() as patch, pytest.raises(Unavailable):
            patch.setattr(site.store.bucket, "put", faulty)
            await site.sealer.seal_due()
        assert site.count("records") == len(ROWS)
    await site.sealer.seal_due()
    await site.sweeper.sweep()
    assert site.is_tidy() and not site.count("records")


@in_bucket
async def test_a_missing_or_swapped_object_is_an_error_and_never_an_empty_record(site):
    for run in "a", "b":
        await site.make(run)
    await site.sealer.seal_due()
    first, second = (f"{prefix}head" for (prefix,) in site.sql("SELECT object FROM runs ORDER BY id"))
    client = client_of(site.settings)
    client.put(second, client.get(first).bytes())
    client.delete(first)
    for run, complaint in ("a", "is missing"), ("b", "is damaged"):
        for reading in site.store.rows(run), site.store.output(run, [0, 0]), site.files.get(run, 1, 1):
            with pytest.raises(Refused, match=complaint):
                await reading


@in_table
async def test_a_lost_slice_is_reported_as_damage_and_can_be_copied_back(site, replicas):
    await site.make("run", rows := [Row(Kind.OUTPUT, "1", 0, os.urandom(20_000))])
    await site.sealer.seal_due()
    async with joined(other := replicas.conninfo(replicas.new_database(), "primary")):
        pass
    with psycopg.connect(site.conninfo, autocommit=True) as own, psycopg.connect(other, autocommit=True) as copy:
        with copy.transaction():
            copy_runs(own, copy, ["run"])
        site.sql("DELETE FROM objects WHERE slice = 2")
        reading = asyncio.create_task(site.store.rows("run"))
        await until(lambda: reading.done() or site.sql(f"SELECT 1 FROM {scrub.REPORTS}"))
        assert not reading.done() and repair.damaged_runs(own) == ["run"]
        with own.transaction():
            copy_runs(copy, own, ["run"])
        assert await reading == rows and not repair.damaged_runs(own)


@in_bucket
@pytest.mark.parametrize("event", ["crash", "submit"])
async def test_a_folder_is_in_the_bucket_only_while_no_unsealed_run_has_it(site, monkeypatch, event):
    def move():
        return folders.move_idle(site.store, site.lane, seal, 0, WEEK)

    def submit():
        return folders.with_folder(site.store, JOB.bundle, lambda: site.make(os.urandom(4).hex(), []))

    monkeypatch.setattr(folders, "_SECTION_BYTES", 15)
    seal = Seal(bytes(32))
    await site.store.replace_bundle(JOB.bundle, folder := seal.close(JOB.bundle, b"folder"))
    for point in itertools.count():
        await submit()
        await site.sealer.seal_due()
        if not await site.interrupted(point, move, crash if event == "crash" else submit):
            break
        assert event == "crash" or site.sql("SELECT data FROM bundles") == [(folder,)]
        await site.sweep_later()
        assert site.is_tidy() and await site.store.bundle(JOB.bundle) == folder
    assert site.sql("SELECT data FROM bundles") == [(b"",)]
    with pytest.raises(NoBundle):
        await site.make("too early")
