"""A backup is whole though tables are emptied around it, and a restore takes no object from a store that needs it."""

import asyncio
from contextlib import closing
from pathlib import Path
from unittest.mock import Mock

import pytest
from support.buckets import BucketServer, as_toml, client_of, names_in
from support.replicas import Replicas
from support.stand_in_runner import JOB
from support.stores import joined

from lookahead.cluster import backup, layout
from lookahead.core.api import NoBundle
from lookahead.core.config import load
from lookahead.core.errors import UsageError
from lookahead.core.sealing import Seal
from lookahead.gateway.bundles import Bundles
from lookahead.store import folders
from lookahead.store.base import Batch, Ending, Kind, Row
from lookahead.store.bucket import Bucket
from lookahead.store.cleanup import Cleanup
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


async def seal(store, run):
    store.cipher.is_on = True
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
        await Bundles(store, bytes(32)).send(channel := Mock(), JOB.bundle, [JOB.bundle])
        channel.send.assert_called_once_with((JOB.bundle, None))
