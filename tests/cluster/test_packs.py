"""Packs in the bucket and in PostgreSQL: outages, deletion, backups, and stores that share a prefix."""

import asyncio
from contextlib import closing
from pathlib import Path

import pytest
from support.buckets import BucketServer, as_toml, client_of, names_in
from support.clusters import primary
from support.replicas import Replicas
from support.stand_in_runner import JOB
from support.stores import joined

from lookahead.cluster import backup, layout, repair
from lookahead.cluster.run_copies import copy_runs
from lookahead.core.config import load
from lookahead.core.errors import UsageError
from lookahead.store.bucket import Bucket
from lookahead.store.objects import Unavailable
from lookahead.store.packs import NoPack, Packs
from lookahead.store.primary import Lane
from lookahead.store.sweeper import Sweeper

WEEK, DATA = 7 * 86400, b"a secret " * 1000


@pytest.fixture(scope="module")
def servers(tmp_path_factory):
    with closing(Replicas()) as replicas, closing(BucketServer(tmp_path_factory.mktemp("bucket"))) as bucket:
        yield replicas, bucket


@pytest.fixture
def new_config(servers, tmp_path, monkeypatch):
    monkeypatch.setattr("lookahead.store.packs._BUCKET_SECONDS", 120)  # However busy the machine is.
    replicas, bucket = servers

    def make(prefix="live"):
        database = replicas.new_database()
        path = Path(layout.create(tmp_path / database, postgres=replicas.conninfo(database)).path)
        text = path.read_text().replace(load(path).secret, "the-secret-of-both-clusters")
        path.write_text(text + as_toml(bucket.settings._replace(prefix=f"{tmp_path.name}/{prefix}")))
        return load(path)

    return make


def opened(config):
    return joined(config.conninfo(), "one", *config.data_keys("records"), bucket=Bucket(config.object_store))


async def with_pack(store, run):
    await store.queue.submit(run, JOB, {}, take=True)
    await (packs := Packs(store, WEEK)).put(run, 1, "key", DATA)
    return packs


async def delete_all(store, with_volumes=False):
    lane = Lane(store.primary)
    await lane.run("DELETE FROM runs")
    if with_volumes:
        await lane.run("UPDATE volumes SET until = now() - interval '30 days'")
    await Sweeper(store, lane, WEEK).sweep()


async def refuse(*_):
    raise Unavailable("the bucket is down")


async def test_a_pack_is_encrypted_and_only_its_own_run_gets_it(new_config):
    async with opened(config := new_config()) as store:
        packs = await with_pack(store, "run")
        [name] = names_in(config.object_store)
        assert b"secret" not in bytes(client_of(config.object_store).get(name).bytes())
        assert await packs.get("run", "key", 1) == DATA
        await store.queue.submit("other", JOB, {}, take=True)
        with pytest.raises(NoPack):
            await packs.get("other", "key", 1)
        await delete_all(store)
        assert not names_in(config.object_store)
        await store.queue.submit("run", JOB, {}, take=True)
        with pytest.raises(NoPack):
            await packs.put("run", 1, "key", DATA)  # From a script of the deleted run.


async def test_an_outage_of_the_bucket_stops_no_save(new_config, monkeypatch):
    async with opened(new_config()) as store:
        monkeypatch.setattr(store.bucket, "put", refuse)
        monkeypatch.setattr(store.bucket, "get", refuse)
        assert await (await with_pack(store, "run")).get("run", "key") == DATA


@pytest.mark.parametrize("mishap", ["crash", "deletion"])
async def test_a_write_that_is_cut_short_leaves_nothing_behind(new_config, monkeypatch, mishap):
    async with opened(config := new_config()) as store:

        async def put(objects):
            monkeypatch.undo()
            if mishap == "deletion":
                await delete_all(store)
            await store.bucket.put(objects)
            if mishap == "crash":
                raise SystemError

        monkeypatch.setattr(store.bucket, "put", put)
        with pytest.raises(SystemError if mishap == "crash" else NoPack):
            await with_pack(store, "run")
        assert names_in(config.object_store)
        await delete_all(store)
        assert not names_in(config.object_store)


async def test_the_volume_of_a_run_that_goes_on_does_not_expire(new_config):
    async with opened(new_config()) as store:
        packs = await with_pack(store, "run")
        await packs.lane.run("UPDATE volumes SET until = now() - interval '30 days'")
        await Sweeper(store, packs.lane, WEEK).sweep()
        assert await packs.get("run", "key") == DATA


async def test_a_lost_slice_counts_as_damage_and_comes_back_with_a_copy_of_its_run(new_config, tmp_path):
    async with opened(live := new_config()) as store:
        store.bucket = None
        packs = await with_pack(store, "run")
        await asyncio.to_thread(backup.backup, live, tmp_path / "backup")
        await asyncio.to_thread(backup.restore, copy := new_config("copy"), tmp_path / "backup", False)
        with primary(live) as damaged, primary(copy) as whole:
            assert not repair.damaged_runs(damaged)
            damaged.execute("DELETE FROM lookahead.objects WHERE slice = 1")
            assert repair.damaged_runs(damaged) == ["run"]
            with damaged.transaction():
                copy_runs(whole, damaged, ["run"])
            assert not repair.damaged_runs(damaged)
        assert await packs.get("run", "key") == DATA


async def test_stores_that_share_a_prefix_delete_only_what_both_have_let_go(new_config, tmp_path):
    async with opened(live := new_config()) as first:
        packs = await with_pack(first, "run")
        await Sweeper(first, packs.lane, WEEK).sweep()
        await asyncio.to_thread(backup.backup, live, file := tmp_path / "backup")
        await asyncio.to_thread(backup.restore, twin := new_config(), file, True)
        async with opened(twin) as second:
            await delete_all(second, with_volumes=True)
        assert await packs.get("run", "key") == DATA

        await asyncio.to_thread(backup.restore, twin := new_config(), file, True)
        await delete_all(first, with_volumes=True)  # No gateway of the new copy has started yet.
        async with opened(twin) as third:
            assert await Packs(third, WEEK).get("run", "key") == DATA
            await delete_all(third, with_volumes=True)
        assert not names_in(live.object_store)


@pytest.mark.parametrize("fault", ["lost", "down"])
async def test_a_backup_saves_all_that_it_can_get_and_spares_the_last_whole_one(
    new_config, tmp_path, monkeypatch, fault
):
    async with opened(live := new_config()) as store:
        await with_pack(store, "lost")
        [name] = names_in(live.object_store)
        await with_pack(store, "whole")
    (file := tmp_path / "backup").write_text("the last one")
    if fault == "down":
        monkeypatch.setattr(Bucket, "get", refuse)
    else:
        client_of(live.object_store).delete(name)
    with pytest.raises(UsageError, match=r"\(lost, whole\)" if fault == "down" else r"\(lost\)"):
        await asyncio.to_thread(backup.backup, live, file)
    monkeypatch.undo()
    assert file.read_text() == "the last one"
    config = new_config("live" if fault == "down" else "new")
    await asyncio.to_thread(backup.restore, config, tmp_path / "backup.incomplete", True)
    async with opened(config) as store:
        assert await store.run("lost") and await Packs(store, WEEK).get("whole", "key") == DATA
