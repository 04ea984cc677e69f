"""Housekeeping deletes only what lookahead made, since its folders may be ones that other programs use too."""

import os
from pathlib import Path

import pytest

from lookahead.cluster import layout
from lookahead.cluster.chains import Chain
from lookahead.cluster.etcd import EtcdNode
from lookahead.cluster.scratch import replayed
from lookahead.core.errors import UsageError
from lookahead.runner import dependencies
from lookahead.store import sqlite

pytestmark = pytest.mark.quick


def old_files(top, *names):
    paths = [Path(top, name) for name in names]
    for path in paths:
        path.parent.mkdir(parents=True, exist_ok=True)
        path.touch()
        for each in path, *path.parents[: len(path.relative_to(top).parts) - 1]:
            os.utime(each, (0, 0))
    return paths


def test_local_expiry(tmp_path, monkeypatch):
    monkeypatch.setenv("LOOKAHEAD_STATE", str(tmp_path))
    names = "runs/a/model.ckpt", "runs/b/lock", "runs/b/launch", "deleted/c/mail", "batches/v1.2/batch.db"
    foreign, [own] = old_files(tmp_path, *names), old_files(tmp_path, "runs/own/lock")
    sqlite.expire(60)
    assert sqlite.delete(str(own.parent))
    assert all(map(Path.exists, foreign)) and os.listdir(tmp_path / "deleted") == ["c"] and not own.exists()


def test_the_cache_of_packages(tmp_path):
    foreign = old_files(tmp_path, "frontend/package.json", f"{'a' * 32}/metrics")
    old_files(tmp_path, f"{'b' * 32}/site-packages/six.py")
    dependencies.prune(tmp_path)
    assert set(tmp_path.iterdir()) == {path.parent for path in foreign}


@pytest.mark.parametrize("name", ["restore", "scratch"])
def test_the_replay_of_a_chain(tmp_path, name):
    [foreign] = old_files(tmp_path, f"{name}/store.backup")
    Chain(tmp_path / "chain").log.mkdir(parents=True)
    with pytest.raises(UsageError, match="cannot unpack"), replayed(Chain(tmp_path / "chain"), name=name):
        pass
    assert foreign.exists()


async def test_a_node_whose_folder_has_another_servers_data(tmp_path, monkeypatch):
    config = layout.create(tmp_path)
    [foreign] = old_files((node := config.node("etcd1")).data, "etcd/member/snap/db")
    monkeypatch.setattr(EtcdNode, "_check_ports", lambda self: pytest.fail("it went on to start"))
    with pytest.raises(UsageError, match="did not make"):
        await EtcdNode(config, node).run()
    assert foreign.exists()
