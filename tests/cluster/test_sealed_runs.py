"""Every command works on a cluster's sealed runs, through a rotation, a restore and an outage of the bucket."""

import gzip
import subprocess
from contextlib import closing
from pathlib import Path

import httpx
import pytest
from support.buckets import BucketServer, as_toml, client_of, names_in
from support.clusters import primary, running_cluster, wait_for_archive
from support.replicas import Replicas
from support.scripts import TOOLS
from support.waiting import wait_until

from lookahead import Client
from lookahead.cluster import layout
from lookahead.cluster.programs import postgres_folder
from lookahead.core.api import Refused
from lookahead.store.base import Row
from lookahead.store.cipher import Cipher
from lookahead.store.record import Record

RELEASED = Path(__file__).with_name("released")
SECRET = "the-secret-of-the-stored-cluster"
ASKS = """
import sys
from agent_tools import ask
print(ask(sys.argv[1]))
with open("made.txt", "w") as file:
    file.write(sys.argv[1])
sys.exit("it is bad" if sys.argv[1] == "bad" else 0)
"""
IDLE_FOLDERS = "bundles WHERE object IS NULL AND hash NOT IN (SELECT bundle FROM lookahead.batches)"
ODD = "a\\n é bucket_"


@pytest.fixture
def bucket(request, tmp_path):
    if not getattr(request, "param", True):
        yield None
        return
    with closing(BucketServer(tmp_path / "bucket")) as server:
        server.settings = server.settings._replace(prefix="one/cluster")
        yield server


def hasty_cluster(folder, bucket=None, **options):
    config = layout.create(folder, runners=1, gateways=1, **options)
    text = Path(config.path).read_text().replace(config.secret, SECRET)
    times = "seal_after_minutes = 0.001\nkeep_runs_hours = inf\n"
    Path(config.path).write_text(times + text + (as_toml(bucket.settings) if bucket else ""))
    return running_cluster(folder)


def count(client, rows):
    with primary(client.config) as store:
        return store.execute(f"SELECT count(*) FROM lookahead.{rows}").fetchone()[0]


def wait_for_sealing(client):
    wait_until(lambda: not count(client, "runs WHERE state = 'finished' AND object IS NULL"), 120)
    wait_until(lambda: not (client.config.object_store and count(client, IDLE_FOLDERS)), 120)


@pytest.mark.parametrize("bucket", [False, True], ids=["table", "bucket"], indirect=True)
def test_commands_work_on_sealed_runs_after_a_rotation_and_a_restore(scripts, tmp_path, bucket):
    scripts.write(TOOLS.read_text(), TOOLS.name)
    script, env, file = scripts.write(ASKS), scripts.sim.env(tmp_path.name), tmp_path / "store.backup"
    with (
        closing(Replicas()) as replicas,
        hasty_cluster(tmp_path / "cluster", bucket, postgres=replicas.conninfo("postgres")) as cluster,
    ):
        client = Client(cluster.config)
        first = client.run(script, ["one"], run_id=ODD, env=env)
        scripts.write("So the batch has another folder.", "note.txt")
        client.submit_batch(script, each=["good", "bad"], name="rows", env=env)
        client.wait_batch("rows")
        wait_for_sealing(client)
        cluster.command("backup", file)
        client.delete(ODD)
        client.delete_batch("rows")
        replicas.sql("DELETE FROM bundles")  # They would go a minute after their upload.
        wait_until(lambda: not (names_in(bucket.settings) if bucket else count(client, "objects")), 120)
        cluster.command("rotate-secret")
        cluster.command("stop", "gateway1")
        cluster.command("restore", file)
        cluster.command("start", "gateway1")

        client = Client(cluster.config)
        assert not count(client, "runs WHERE object IS NULL")
        assert client.wait(ODD).stdout == client.logs(ODD)[0] == first.stdout != b""
        assert client.show(ODD).starts == 1 and len(client.timeline(ODD)) == 1
        client.files(ODD, tmp_path / "files")
        assert (tmp_path / "files" / "made.txt").read_text() == "one"
        assert scripts.cli("verify", "--cluster", cluster.config, ODD, env=env).code == 0
        good, bad = client.results("rows")
        assert good.stdout and (good.error, bad.error) == (None, "it is bad")
        asked = len(scripts.sim.log(tmp_path.name))
        assert client.wait(client.retry(bad.run.id)).stdout == bad.stdout
        assert client.wait(client.retry(ODD)).stdout == first.stdout
        assert len(scripts.sim.log(tmp_path.name)) == asked
        if bucket:
            wait_for_sealing(client)
            client_of(bucket.settings).delete(names_in(bucket.settings))
            with pytest.raises(AssertionError, match="the bucket has lost or changed"):
                cluster.command("backup", file)


@pytest.mark.parametrize("bucket", [False, True], ids=["table", "bucket"], indirect=True)
def test_the_archive_and_a_backup_together_restore_sealed_runs(scripts, tmp_path, bucket):
    with hasty_cluster(tmp_path / "cluster", bucket) as cluster:
        client, script = Client(cluster.config), scripts.write("import sys; print(sys.argv[1])")
        client.run(script, ["deleted"], run_id="deleted")
        wait_for_sealing(client)
        cluster.command("backup", tmp_path / "store.backup")
        client.run(script, ["later"], run_id="later")
        client.delete("deleted")
        wait_for_sealing(client)
        wait_until(lambda: not count(client, "loose_objects"), 120)
        cluster.command("stop", "gateway1")
        wait_for_archive(client.config)
        assert "Restored to the end" in cluster.command("restore", tmp_path / "store.backup", "--replace")
        cluster.command("start", "gateway1")
        assert [client.logs(run)[0] for run in ("deleted", "later")] == [b"deleted\n", b"later\n"]


def test_runs_go_on_while_the_bucket_is_frozen_or_dead(scripts, tmp_path, bucket):
    with (
        closing(Replicas()) as replicas,
        hasty_cluster(tmp_path / "cluster", bucket, postgres=replicas.conninfo("postgres")) as cluster,
    ):
        client, script = Client(cluster.config), scripts.write("import sys; print(sys.argv[1])")
        client.run(script, ["before"], run_id="before")
        assert client.run(script, run_id="errored").code == 1
        wait_for_sealing(client)
        for run, fault in ("frozen", bucket.freeze), ("dead", bucket.close):
            fault()
            assert client.run(script, [run], run_id=run).stdout == client.logs(run)[0] == f"{run}\n".encode()
        assert len(client.list()) == 4 and client.show("before").state == "finished"
        with pytest.raises(Refused, match="the bucket runs"):
            client.logs("before")
        url = client.config.api_url(client.config.node("gateway1"))
        login = {"Authorization": f"Bearer {client.config.secret}"}
        with httpx.Client(base_url=url, headers=login, timeout=None, trust_env=False) as web:
            assert [web.get(path).status_code for path in ("/failures", "/run?id=before")] == [200, 503]
            with pytest.raises(httpx.TransportError):  # A stream that fails is cut off.
                web.get("/v1/runs/before/stdout")
        bucket.start()
        wait_for_sealing(client)
        assert all(client.logs(run)[0] == f"{run}\n".encode() for run in ("before", "frozen", "dead"))


@pytest.mark.parametrize("release", ["0.1.0", "0.2.0", "0.3.0"])
def test_a_released_store_and_its_backup_are_sealed_while_the_cluster_serves(scripts, tmp_path, release):
    file = RELEASED / f"{release}.backup"
    with closing(Replicas()) as replicas:
        store = replicas.conninfo("postgres")
        if file.exists():
            subprocess.run([postgres_folder() / "pg_restore", "--no-owner", f"--dbname={store}", file], check=True)
        else:
            replicas.sql(gzip.decompress((RELEASED / f"{release}.sql.gz").read_bytes()).decode())
            options = ["--format=custom", "--schema=lookahead", "--file", file := tmp_path / "released.backup"]
            subprocess.run([postgres_folder() / "pg_dump", *options, store], check=True)
        stored = replicas.sql("SELECT kind, key, number, data FROM records WHERE run = 'finished'")
        with hasty_cluster(tmp_path / "cluster", postgres=store) as cluster:
            client = Client(cluster.config)
            cipher = Cipher(client.config.key("records"))
            record = Record(cipher.open_row("finished", Row(*row)) for row in stored)
            for is_restored in False, True:
                if is_restored:
                    cluster.command("stop", "gateway1")
                    cluster.command("restore", file, "--replace")
                    cluster.command("start", "gateway1")
                assert client.run(scripts.write("print('new')")).stdout == b"new\n"
                wait_for_sealing(client)
                assert not count(client, "records WHERE run IN ('finished', 'exited')")
                now = client.record("finished")
                assert (now.trail, now.parts, now.output) == (record.trail, record.parts, record.output)
                assert now.parts and (now.intents, now.timeline) == (record.intents, record.timeline)
