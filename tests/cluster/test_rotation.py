"""After a rotation the old secret opens no port and none of the new data, and all that was stored still opens."""

import shutil
from contextlib import closing
from pathlib import Path

import psycopg
import pytest
from support.clusters import running_cluster
from support.replicas import Replicas
from support.waiting import wait_until

from lookahead import Client
from lookahead.cluster import layout, rotation
from lookahead.core.config import load
from lookahead.core.errors import UsageError
from lookahead.core.sealing import Seal
from lookahead.store.base import Row
from lookahead.store.cipher import Cipher
from lookahead.store.postgres import PostgresStore
from lookahead.store.search import Query, Search

WAITS = """
import os, sys, time
with open(sys.argv[1], "a") as file:
    print("paid", file=file)
print(os.environ["WORD"], os.getcwd(), flush=True)
while not os.path.exists(sys.argv[2]):
    time.sleep(0.1)
open("kept.txt", "w").write("kept")
"""


def rotated(config):
    return layout.adopt_secret(layout.stage_secret(config))


def test_each_rotation_adds_a_key_and_keeps_the_old_ones(tmp_path):
    first = layout.create(tmp_path)
    third = rotated(second := rotated(first))
    assert first.data_keys("records") == [first.key("records")]  # As earlier releases derived it.
    assert third.data_keys("records")[:2] == second.data_keys("records") and len(set(third.data_keys("records"))) == 3
    assert second.data_keys("records")[0] == first.key("records")
    assert not any(old.secret in Path(third.path).read_text() for old in (first, second))
    seals = [Seal(*config.data_keys("records")) for config in (first, second, third)]
    opened = [[reader.open("name", writer.close("name", b"x")) for writer in seals] for reader in seals]
    assert opened == [[b"x", None, None], [b"x", b"x", None], [b"x", b"x", b"x"]]


def test_a_secret_that_was_changed_by_hand_is_refused(tmp_path):
    config = rotated(layout.create(tmp_path))
    with pytest.raises(UsageError, match="does not open key 1"):
        config._replace(secret="a secret that somebody typed in").data_keys("records")
    Path(config.path).write_text(Path(config.path).read_text().replace(config.keys[1], "not a key"))
    with pytest.raises(UsageError, match="keys is not as"):
        load(config.path)


def test_runs_and_backups_outlast_a_rotation_and_the_old_secret_is_shut_out(scripts, tmp_path):
    script, marks, go, file = scripts.write(WAITS), tmp_path / "marks", tmp_path / "go", tmp_path / "store.backup"
    with running_cluster(tmp_path / "cluster", "--gateways=1", "--runners=1") as cluster:
        old = Client(shutil.copy(cluster.config, tmp_path / "old.toml"))
        old.submit(script, [str(marks), str(go)], run_id="before", env={"WORD": "sealed"})
        printed = wait_until(lambda: old.logs("before")[0])
        cluster.command("backup", file)
        cluster.command("rotate-secret")

        assert all(node["ready"] for node in cluster.nodes())
        with pytest.raises(UsageError, match="secret is missing or wrong"):
            old.list()
        for replica in old.config.of_role("store"):
            with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
                psycopg.connect(old.config.conninfo(replica))
        new = Client(cluster.config)
        go.touch()
        assert new.run(script, [str(marks), str(go)], run_id="before", env={"WORD": "sealed"})[1:3] == (0, printed)
        assert marks.read_text() == "paid\n" and [file.path for file in new.files("before")] == ["kept.txt"]
        assert new.run(scripts.write("print('news')", "after.py"), run_id="after").stdout == b"news\n"
        with psycopg.connect(new.config.conninfo(), target_session_attrs="primary") as store:
            query = "SELECT kind, key, number, data FROM lookahead.records WHERE run = 'after' AND data <> ''"
            rows = store.execute(query).fetchall()
        assert rows
        for row in rows:
            with pytest.raises(UsageError, match="another secret"):
                Cipher(*old.config.data_keys("records")).open_row("after", Row(*row))

        cluster.command("stop", "gateway1")
        cluster.command("restore", file, "--replace")
        cluster.command("start", "gateway1")
        assert new.logs("before")[0] == printed


def test_a_rotation_that_was_cut_short_is_finished_on_a_stopped_cluster(scripts, tmp_path):
    with running_cluster(tmp_path / "cluster", "--gateways=1", "--runners=1") as cluster:
        Client(cluster.config).run(scripts.write("print('kept')"), run_id="before")
        cluster.command("stop", "gateway1")
        staged = layout.stage_secret(config := load(cluster.config))
        rotation._change_password(config, staged)
        cluster.command("down")
        cluster.command("rotate-secret")
        assert load(cluster.config).secret == staged.secret and not any(node["pid"] for node in cluster.nodes())
        cluster.command("up")
        assert Client(cluster.config).logs("before")[0] == b"kept\n"


async def test_a_search_finds_arguments_under_every_key(scripts, tmp_path):
    with closing(Replicas()) as replicas:
        flags = "--gateways=1", "--runners=1", "--postgres", replicas.conninfo("postgres")
        with running_cluster(tmp_path / "cluster", *flags) as cluster:
            Client(cluster.config).run(scripts.write("pass"), ["walrus"], run_id="before")
            cluster.command("rotate-secret")
            Client(cluster.config).run(scripts.write("pass"), ["walnut"], run_id="after")
        store = PostgresStore(replicas.conninfo("postgres"), "test", *load(cluster.config).data_keys("records"))
        try:
            found, _ = await Search(store).page(Query("wal", "argument"), 10)
            assert {run.args for run in found} == {("walrus",), ("walnut",)}
        finally:
            await store.close()
