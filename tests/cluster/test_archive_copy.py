"""The archive's copy in the bucket brings back a cluster that has lost every disk."""

import asyncio
import shutil
import time
from contextlib import closing
from pathlib import Path

import pytest
from support.buckets import BucketServer, as_toml, client_of
from support.clusters import discard_disks, running_cluster, wait_for_archive
from support.waiting import wait_until

from lookahead import Client
from lookahead.cluster import archive_copy, layout
from lookahead.cluster.chains import About, Chain, Chains
from lookahead.core.config import load
from lookahead.core.errors import UsageError


@pytest.fixture(scope="module")
def bucket(tmp_path_factory):
    with closing(BucketServer(tmp_path_factory.mktemp("bucket"))) as server:
        yield server


@pytest.fixture
def config(bucket, tmp_path):
    path = Path(layout.create(tmp_path / "cluster", runners=1, gateways=1).path)
    path.write_text(path.read_text() + as_toml(bucket.settings._replace(prefix=tmp_path.name)))
    return load(path)


def test_a_cluster_comes_back_from_the_bucket_alone(config, scripts, tmp_path):
    def copied_until():
        heads = asyncio.run(archive_copy._Copies(config).heads()).values()
        return max((head.time for head in heads if head.has_runs), default=0)

    with running_cluster(tmp_path / "cluster") as cluster:
        (client := Client(cluster.config)).run(scripts.write("print('kept')"), run_id="run")
        wait_for_archive(config)
        ended = time.time()
        wait_until(lambda: copied_until() > ended, 180)
        cluster.command("down")
        discard_disks(cluster.dir)
        cluster.command("fetch-archive", tmp_path / "chain")
        cluster.command("up")
        cluster.command("stop", "gateway1")
        assert "Restored to the end" in cluster.command("restore", "--chain", tmp_path / "chain", "--replace")
        cluster.command("start", "gateway1")
        assert client.logs("run")[0] == b"kept\n"


async def test_a_copy_follows_its_chain_and_outlasts_its_disk(config, tmp_path):
    chains = Chains(config.node("archive1"))

    def make(number, has_runs=True):
        (chain := Chain(chains.folder / f"{number:06}")).log.mkdir(parents=True)
        chain.base.write_text(f"base {number}")
        chain.describe(About(has_runs=has_runs))
        return chain

    async def objects_after_upload():
        await archive_copy.Uploader(config, chains).upload()
        return len(client_of(config.object_store).list().collect())

    old = make(1)
    assert await objects_after_upload() == 2
    end = make(2).log / f"{1:024}.partial"
    shutil.rmtree(old.folder)
    for text in "some", "some more":
        end.write_text(text)
        assert await objects_after_upload() == 3
    shutil.rmtree(chains.folder.parent)
    make(1, has_runs=False)
    assert await objects_after_upload() == 5

    await archive_copy.fetch(config, (fetched := Chain(tmp_path / "chain")).folder)
    assert (fetched.base.read_text(), (fetched.log / end.name).read_text()) == ("base 2", "some more")
    with pytest.raises(UsageError, match="name a new folder"):
        await archive_copy.fetch(config, fetched.folder)


@pytest.mark.parametrize("lacks", ["the end of a file", "a file", "a chain"])
async def test_an_old_disk_leaves_the_fuller_copy_whole_and_within_reach(config, tmp_path, lacks):
    chains, old = Chains(config.node("archive1")), tmp_path / "snapshot"
    (chain := Chain(chains.folder / "000001")).log.mkdir(parents=True)
    chain.base.write_text("base")
    chain.describe(About(has_runs=True))
    (chain.log / f"{1:024}.partial").write_text("early")
    await archive_copy.Uploader(config, chains).upload()
    shutil.copytree(chains.folder.parent, old)
    later = Chain(shutil.copytree(chain.folder, chains.folder / "000002")) if lacks == "a chain" else chain
    (end := later.log / f"{1 + (lacks == 'a file'):024}.partial").write_text("early and late")
    await archive_copy.Uploader(config, chains).upload()
    assert not await archive_copy.beyond(config, chains.newest_first(), None)
    shutil.rmtree(chains.folder.parent)
    old.rename(chains.folder.parent)
    await archive_copy.Uploader(config, chains).upload()

    [fuller] = await archive_copy.beyond(config, chains.newest_first(), None)
    with pytest.raises(UsageError, match=fuller):
        await archive_copy.fetch(config, tmp_path / "chain")
    await archive_copy.fetch(config, tmp_path / "chain", fuller)
    assert (tmp_path / "chain/log" / end.name).read_text() == "early and late"
