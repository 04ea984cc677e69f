"""A backup is whole though tables are emptied around it, and a restore takes no object from a store that needs it."""

import asyncio
import os
from contextlib import closing, suppress
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import psycopg
import pytest
from support.buckets import BucketServer, as_toml, client_of, names_in
from support.replicas import Replicas
from support.stand_in_runner import JOB
from support.stores import joined

from lookahead.cluster import backup, backup_objects, layout, merging
from lookahead.cluster.recovery import Restore
from lookahead.core.api import NoBundle
from lookahead.core.config import load
from lookahead.core.errors import UsageError
from lookahead.core.sealing import Seal
from lookahead.gateway.front.bundles import Bundles
from lookahead.gateway.node import Gateway
from lookahead.store import compactor, folders, memory
from lookahead.store.base import Batch, Ending, Kind, Row
from lookahead.store.bucket import Bucket
from lookahead.store.cleanup import Cleanup
from lookahead.store.files import Files
from lookahead.store.holds import Holds
from lookahead.store.objects import Unavailable
from lookahead.store.packs import Packs
from lookahead.store.parts import Parts
from lookahead.store.primary import Lane
from lookahead.store.sealer import Sealer
from lookahead.store.sweeper import Sweeper

ROWS, WEEK = [Row(Kind.OUTPUT, "1", 0, b"the answer")], 7 * 86400


@pytest.fixture(scope="module")
def servers(tmp_path_factory):
    with closing(Replicas()) as replicas, closing(BucketServer(tmp_path_factory.mktemp("bucket"))) as bucket:
        yield replicas, bucket


@pytest.fixture
def new_config(servers, tmp_path):
    replicas, bucket = servers

    def make(prefix):
        database = replicas.new_database()
        path = Path(layout.create(tmp_path / database, postgres=replicas.conninfo(database)).path)
        text = path.read_text().replace(load(path).secret, "the-secret-of-both-clusters")
        path.write_text(text + as_toml(bucket.settings._replace(prefix=f"{tmp_path.name}/{prefix}")))
        return load(path)

    return make


def opened(config):
    return joined(config.conninfo(), "one", *config.data_keys("records"), bucket=Bucket(config.object_store))


def open_channel():
    return Mock(closed=asyncio.Future(), mark=None)


async def seal(store, run):
    await store.queue.submit(run, JOB, {}, take=True)
    await store.write([Batch(run, 1, ROWS, ending=Ending(0, None, {}))])
    assert await Sealer(store, Lane(store.primary), 0, WEEK).seal_some()


async def test_a_trial_restore_elsewhere_cannot_delete_the_objects_of_the_cluster_that_goes_on(new_config, tmp_path):
    live, file = new_config("live"), tmp_path / "backup"
    async with opened(live) as store:
        await seal(store, "run")
        await asyncio.to_thread(backup.backup, live, file)
        with pytest.raises(UsageError, match="the bucket has sealed runs"):
            await asyncio.to_thread(backup.restore, new_config("live"), file, False)
        await asyncio.to_thread(backup.restore, trial := new_config("trial"), file, False)
        async with opened(trial) as copy:
            assert await copy.rows("run") == ROWS
            await Cleanup(copy, list).delete("run")
            await Sweeper(copy, Lane(copy.primary), WEEK).sweep()
        assert not names_in(trial.object_store) and await store.rows("run") == ROWS


async def test_a_restore_keeps_the_objects_that_were_being_written_during_the_backup(new_config, tmp_path, monkeypatch):
    live, file = new_config("live"), tmp_path / "backup"
    async with opened(live) as store:

        async def put_and_back_up(objects, put=store.bucket.put):
            await put(objects)
            await asyncio.to_thread(backup.backup, live, file)

        monkeypatch.setattr(store.bucket, "put", put_and_back_up)
        await seal(store, "run")
        await asyncio.to_thread(backup.restore, earlier := new_config("live"), file, True)
        async with opened(earlier) as copy:
            await Sweeper(copy, Lane(copy.primary), WEEK).sweep()
            assert await copy.rows("run") == await store.rows("run") == ROWS


async def test_a_backup_chooses_its_standby_once_no_table_can_be_emptied(new_config, tmp_path, monkeypatch):
    config, could_discard = new_config("live"), []

    async def choose(config, choose=backup._complete_servers):
        async with joined(config.conninfo(), f"witness{len(could_discard)}") as store:
            could_discard.extend(await Lane(store.primary).run("SELECT may_discard()"))
        return await choose(config)

    monkeypatch.setattr(backup, "_complete_servers", choose)
    await asyncio.to_thread(backup.backup, config, tmp_path / "backup")
    assert could_discard[-1] == (False,)


async def test_a_slow_bucket_is_waited_for_if_it_has_the_only_copy_of_a_folder(new_config, monkeypatch):
    monkeypatch.setattr(folders, "_RETURN_SECONDS", 0)
    async with opened(new_config("live")) as store:
        key = Seal(bytes(32))
        await store.replace_bundle(JOB.bundle, key.close(JOB.bundle, b"folder"))
        await folders.move_idle(store, Lane(store.primary), key, 0, WEEK)

        def submit():
            return store.queue.submit("run", JOB, {}, take=False)

        with pytest.raises(NoBundle):
            await folders.with_folder(store, JOB.bundle, submit)
        assert await folders.with_folder(store, JOB.bundle, submit, can_upload=False) == (True, None)


async def test_a_runner_is_answered_though_the_bucket_does_not_give_its_folder(new_config):
    async with opened(config := new_config("live")) as store:
        key = Seal(bytes(32))
        await store.replace_bundle(JOB.bundle, key.close(JOB.bundle, b"folder"))
        await folders.move_idle(store, Lane(store.primary), key, 0, WEEK)
        client_of(config.object_store).delete(names_in(config.object_store))
        await Bundles(store, bytes(32)).send(channel := open_channel(), JOB.bundle, [JOB.bundle])
        channel.send.assert_called_once_with((JOB.bundle, None))


async def test_a_run_and_a_folder_whose_objects_are_lost_come_from_the_backup_or_are_named(new_config, tmp_path):
    live, saved, file, key = new_config("live"), new_config("saved"), tmp_path / "backup", Seal(bytes(32))
    async with opened(live) as store:
        await store.replace_bundle(JOB.bundle, folder := key.close(JOB.bundle, b"folder"))
        await store.queue.submit("run", JOB, {}, take=True)
        await store.write([Batch("run", 1, ROWS, ending=Ending(0, None, {}))])
        await asyncio.to_thread(backup.backup, live, file)
        assert await Sealer(store, Lane(store.primary), 0, WEEK).seal_some()
        await folders.move_idle(store, Lane(store.primary), key, 0, WEEK)
        client_of(live.object_store).delete(names_in(live.object_store))

        def restore():
            assert backup.save_replaced(live, tmp_path / "pointers")
            Restore(saved, True, (said := []).append).from_file_alone(tmp_path / "pointers")
            assert "All or part of run cannot be read" in said[1]
            backup.restore(saved, file, True)
            with backup.connect(saved) as earlier, backup.connect(live) as past:
                for each in earlier, past:
                    each.execute("SET search_path = lookahead")
                merging.replace_lost_objects(earlier, past, backup_objects.survey(live, past).lacking)
            backup.backup(live, file)

        await asyncio.to_thread(restore)
        assert await store.rows("run") == ROWS and await store.bundle(JOB.bundle) == folder


async def test_a_cancelled_run_stays_so_and_a_file_alone_reports_no_park(new_config, tmp_path):
    live, trial, file = new_config("live"), new_config("trial"), tmp_path / "backup"
    async with opened(live) as store:
        for run in "cancelled", "queued":
            await store.queue.submit(run, JOB, {}, take=False)
        await Lane(store.primary).run("UPDATE runs SET state = id; UPDATE runs SET callback = 'address'", None)
        await asyncio.to_thread(backup.backup, live, file)
    await asyncio.to_thread(backup.restore, trial, file, False)
    async with opened(trial) as store:
        assert {run.id: run.state for run in await store.runs()} == {"cancelled": "cancelled", "queued": "parked"}
        lane = Lane(store.primary)
        assert not await lane.run("SELECT 1 FROM callbacks")
        assert await lane.run("UPDATE runs SET state = 'queued' WHERE id = state RETURNING state") == [("parked",)]


@pytest.mark.parametrize("is_deleted", [False, True])
async def test_a_large_folder_comes_back_only_with_its_parts(new_config, monkeypatch, is_deleted):
    async with opened(new_config("live")) as store:
        key, lane = Seal(bytes(32)), Lane(store.primary)
        await store.replace_bundle(JOB.bundle, key.close(JOB.bundle, b"head"))
        await store.put_bundle("part", key.close("part", b"part"))
        await lane.run("INSERT INTO bundle_parts VALUES (%s, 'part')", [JOB.bundle])
        await folders.move_idle(store, lane, key, 0, WEEK)

        async def read(name, read=store.bundle):
            data = await read(name)
            if is_deleted and name == JOB.bundle:
                await lane.run("DELETE FROM bundles WHERE hash = %s", [name])
            return data

        monkeypatch.setattr(store, "bundle", read)
        await folders.with_folder(store, JOB.bundle, lambda: store.queue.submit("run", JOB, {}, take=False), False)
        assert await lane.run("SELECT object FROM bundle_parts JOIN bundles ON hash = part") == [(None,)]


async def test_a_runner_waits_for_a_bucket_that_is_down(new_config, monkeypatch):
    async with opened(new_config("live")) as store:
        monkeypatch.setattr(store, "bundle", AsyncMock(side_effect=[Unavailable("it is down"), b"folder"]))
        await Bundles(store, bytes(32)).send(channel := open_channel(), JOB.bundle, [JOB.bundle])
        channel.send.assert_called_once_with((JOB.bundle, b"folder"))


async def test_a_delete_takes_all_parts_of_a_large_folder(new_config):
    async with opened(new_config("live")) as store:
        for part in map(str, range(25)):
            await store.put_bundle(part, b"part")
            await (lane := Lane(store.primary)).run("INSERT INTO bundle_parts VALUES (%s, %s)", [JOB.bundle, part])
        await seal(store, "run")
        await lane.run("UPDATE bundles SET added = added - interval '2 minutes'")
        await Cleanup(store, list).delete("run")
        assert not await lane.run("SELECT hash FROM bundles")


async def test_a_volume_gives_back_the_room_of_the_runs_that_have_left_it(new_config):
    async with joined(new_config("live").conninfo()) as store:
        packs, lane = Packs(store, WEEK), Lane(store.primary)
        for run, size in ("expired", 12 << 20), ("cancelled", 3 << 20):
            await store.queue.submit(run, JOB, {}, take=False)
            await packs.put(run, 1, "pack", data := os.urandom(size))
        await lane.run("DELETE FROM runs WHERE id = 'expired'; UPDATE volumes SET until = now()", None)
        await Sweeper(store, lane, WEEK).sweep()
        async with asyncio.timeout(120):
            while (await lane.run("SELECT pg_relation_size('objects_' || id) FROM volumes"))[0][0] > 4 << 20:
                await compactor.compact(store.primary, lane)
                await asyncio.sleep(0.2)
        assert await packs.get("cancelled", "pack") == data


async def test_a_late_piece_that_an_earlier_release_kept_as_a_row_is_read(new_config):
    async with joined(new_config("live").conninfo()) as store:
        await store.queue.submit("run", JOB, {}, take=False)
        await Files(store.primary).put("run", 1, 9, b"piece")
        assert await Files(store.primary, packs=Packs(store, WEEK)).get("run", 1, 9) == b"piece"


async def test_a_backup_fails_if_it_has_lost_the_lock_that_keeps_tables_whole(new_config, tmp_path, monkeypatch):
    def dump(*arguments, dump=backup.dump):
        with backup.connect(config) as store:
            store.execute("SELECT pg_terminate_backend(pid, 60000) FROM pg_locks WHERE locktype = 'advisory'")
        dump(*arguments)

    monkeypatch.setattr(backup, "dump", dump)
    async with opened(config := new_config("live")):
        with pytest.raises(UsageError, match="failed during the backup"):
            await asyncio.to_thread(backup.backup, config, tmp_path / "backup")
    assert not (tmp_path / "backup").exists()


@pytest.mark.parametrize(
    "made",
    [
        "TABLE lookahead.mine ()",
        "MATERIALIZED VIEW public.mine AS SELECT count(*) FROM runs",
        'TABLE public.mine (run text COLLATE "C" REFERENCES runs)',
    ],
)
async def test_a_restore_drops_nothing_that_is_not_the_stores(new_config, tmp_path, made):
    async with opened(config := new_config("live")) as store:
        await asyncio.to_thread(backup.backup, config, tmp_path / "backup")
        await Lane(store.primary).run(f"CREATE {made}", None)
    with pytest.raises(UsageError, match=r"would drop .*mine"):
        await asyncio.to_thread(backup.restore, config, tmp_path / "backup", True)


@pytest.mark.parametrize("table", ["runs", "bundle_parts"])
async def test_nothing_is_deleted_on_the_word_of_a_table_that_has_lost_a_page(new_config, table):
    async with opened(config := new_config("live")) as store:
        await store.put_bundle("part", b"part")
        await Parts(store.primary).put_head("head", b"head", ["part"])
        await store.queue.submit("run", JOB._replace(bundle="head"), {}, take=False)
        with backup.connect(config) as direct:
            direct.execute("SET search_path = lookahead; INSERT INTO records_1 VALUES ('run', 1, '', 0, '')")
            direct.execute(f"UPDATE runs SET shelf = 1; SET session_replication_role = replica; DELETE FROM {table}")
            with suppress(psycopg.errors.DataCorrupted):
                direct.execute("SELECT empty_shelf(1::smallint)")
            assert direct.execute("SELECT 1 FROM records_1").fetchall()
        await store.expire_folders(0)
        assert [await store.bundle(name) for name in ("head", "part")] == [b"head", b"part"]


async def test_a_gateway_that_sees_the_store_go_back_waits_for_what_the_others_know(new_config, tmp_path, monkeypatch):
    monkeypatch.setattr(memory, "_PATIENCE_SECONDS", 0)
    async with opened(new_config("live")) as store:
        for life in "ab":
            await Lane(store.primary).run("DELETE FROM marks")
            await (first := memory.Memory(store, str(tmp_path), f"first/{life}", ["first", "second"])).begin()
        with pytest.raises(UsageError, match="second may know"):
            await first.await_others()


async def test_a_gateway_that_has_missed_a_rotation_does_not_join(new_config):
    old = new_config("live")
    new, stale = Gateway(layout.stage_secret(old), "gateway1"), Gateway(old, "gateway2")
    try:
        await new._join()
        with pytest.raises(UsageError, match="has been rotated"):
            await stale._join()
    finally:
        await asyncio.gather(new._close(), stale._close())


async def test_a_backup_has_the_lost_ids_though_their_table_has_lost_them(new_config, tmp_path):
    async with opened(config := new_config("live")):
        with backup.connect(config) as store:
            store.execute("INSERT INTO lookahead.forgotten VALUES ('paid', '')")
            store.execute("SET session_replication_role = replica; DELETE FROM lookahead.forgotten")
    await asyncio.to_thread(backup.backup, config, tmp_path / "backup")
    await asyncio.to_thread(backup.restore, other := new_config("other"), tmp_path / "backup", False)
    with backup.connect(other) as store:
        assert store.execute("SELECT id FROM lookahead.forgotten").fetchall() == [("paid",)]


async def test_a_restore_can_be_undone_after_the_restored_store_has_deleted_objects(new_config, tmp_path):
    async with opened(config := new_config("live")) as store:
        await seal(store, "run")
        await asyncio.to_thread(backup.backup, config, file := tmp_path / "backup")
        await Lane(store.primary).run("DELETE FROM gateways")
    restore = Restore(config, True, print, tmp_path).from_file_alone
    await asyncio.to_thread(restore, file)
    async with opened(config) as store:
        await Cleanup(store, list).delete("run")
        await Sweeper(store, Lane(store.primary), WEEK).sweep()
        await Lane(store.primary).run("DELETE FROM gateways")
    assert not names_in(config.object_store)
    await asyncio.to_thread(restore, *tmp_path.glob("lookahead-replaced-*"))
    async with opened(config) as store:
        assert await store.rows("run") == ROWS


async def test_a_store_that_is_silent_for_long_keeps_the_files_of_its_unfinished_runs(
    new_config, tmp_path, monkeypatch
):
    monkeypatch.setattr("lookahead.store.packs._BUCKET_SECONDS", None)
    live, file = new_config("live"), tmp_path / "backup"
    async with opened(live) as store:
        await store.queue.submit("run", JOB, {}, take=False)
        await (packs := Packs(store, WEEK)).put("run", 1, "pack", data := os.urandom(1000))
        assert (names := names_in(live.object_store))
        await asyncio.to_thread(backup.backup, live, file)
        await asyncio.to_thread(backup.restore, other := new_config("live"), file, True)
        await Holds(store.bucket, Lane(store.primary), -WEEK).renew()
        async with opened(other) as copy:
            await (lane := Lane(copy.primary)).run("DELETE FROM runs")
            await Sweeper(copy, lane, WEEK).sweep()
            assert names_in(live.object_store) == names and await packs.get("run", "pack") == data
            await Lane(store.primary).run("DELETE FROM runs")
            await Holds(store.bucket, Lane(store.primary), -WEEK).renew()
            await lane.run("UPDATE loose_objects SET due = now()")
            await Sweeper(copy, lane, WEEK).sweep()
            assert not names_in(live.object_store)


async def test_a_backup_has_a_run_that_is_sealed_just_after_its_snapshot(new_config, tmp_path, monkeypatch):
    async with opened(config := new_config("live")) as store:
        lane = Lane(store.primary)
        await store.queue.submit("run", JOB, {}, take=True)
        await lane.run("UPDATE runs SET shelf = 1")
        await store.write([Batch("run", 1, ROWS, ending=Ending(0, None, {}))])
        assert await lane.run("SELECT 1 FROM records_1")

        async def seal_and_empty():
            assert await Sealer(store, lane, 0, WEEK).seal_some()
            await lane.run("SELECT empty_shelf(1::smallint)")

        def start(login, program, *words, start=backup.Login.start, **options):
            if program == "pg_dump":
                other.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
                words += tuple(f"--snapshot={name}" for (name,) in other.execute("SELECT pg_export_snapshot()"))
                asyncio.run_coroutine_threadsafe(seal_and_empty(), loop).result()
            return start(login, program, *words, **options)

        loop = asyncio.get_running_loop()
        monkeypatch.setattr(backup.Login, "start", start)
        with backup.connect(config) as other:
            await asyncio.to_thread(backup.backup, config, tmp_path / "backup")
    await asyncio.to_thread(backup.restore, copy := new_config("copy"), tmp_path / "backup", False)
    with backup.connect(copy) as restored:
        assert restored.execute("SELECT 1 FROM lookahead.records_1").fetchall()
