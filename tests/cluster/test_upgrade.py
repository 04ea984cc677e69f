"""A store from an earlier release, a rolling upgrade to a later one, and a restore from a backup."""

import asyncio
import gzip
import os
import shutil
import signal
import subprocess
from contextlib import closing
from pathlib import Path

import psycopg
import pytest
from support.clusters import Cluster, discard_disks
from support.replicas import Replicas
from support.scripts import TOOLS
from support.stores import joined
from support.waiting import wait_until

import lookahead
from lookahead import Client
from lookahead.cluster import layout
from lookahead.cluster.programs import postgres_folder
from lookahead.core.config import load
from lookahead.store.base import Kind, Row
from lookahead.store.cipher import Cipher
from lookahead.store.history import History
from lookahead.store.old_runs import OldRuns
from lookahead.store.search import Query, Search

RELEASED = sorted(Path(__file__).with_name("released").glob("*.sql.gz"))
SECRET = "the-secret-of-the-stored-cluster"  # As in released/make.py.
CHAIN = """
import os, sys
from agent_tools import ask, notify
step = 0
while not os.path.exists(sys.argv[1]):
    ask(f"step {step}")
    notify("log", f"did {step}")
    print(step := step + 1, flush=True)
"""
WAITS = """
import os, sys, time
print(os.environ["WORD"], flush=True)
while not os.path.exists(sys.argv[1]):
    time.sleep(0.1)
"""
# Each kind of change that a release may make without a stop.
LATER = {
    "core/channel.py": (
        "        self._outbox.append(wire.pack(message))",
        "        hint = {b'': ['Hint', 1]}\n"
        "        fields = [type(message).__name__, *message]\n"
        "        self._outbox += wire.pack(hint), wire.pack({b'': [*fields, hint]})\n"
        "        if fields[0] == 'Envelope':\n"
        "            self._outbox.append(wire.pack(message._replace(message=hint)))",
    ),
}
STEP = "ALTER TABLE runs ADD colour text DEFAULT 'red'; ALTER TABLE gateways ADD size int NOT NULL DEFAULT 0;"


@pytest.mark.parametrize("dump", RELEASED, ids=lambda path: path.name)
def test_a_released_store_opens_whole_and_its_unfinished_runs_go_on(tmp_path, dump):
    """The server that these runs called is gone, so they can end only on their saved results."""
    cluster = Cluster(tmp_path)
    with closing(Replicas()) as replicas:
        replicas.sql(gzip.decompress(dump.read_bytes()).decode())
        rows = "SELECT run, kind, key, number, data FROM records"
        stored = set(replicas.sql(rows))
        options = ["--format=custom", "--schema=lookahead", "--file", tmp_path / "released.backup"]  # As it did.
        subprocess.run([postgres_folder() / "pg_dump", *options, replicas.conninfo("postgres", "primary")], check=True)
        cluster.command("init", "--gateways=1", "--runners=1", "--postgres", replicas.conninfo("postgres"))
        as_rows = "seal_after_minutes = inf\nkeep_runs_hours = inf\n"  # test_sealed_runs.py seals the same stores.
        cluster.config.write_text(as_rows + cluster.config.read_text().replace(load(tmp_path).secret, SECRET))
        try:
            cluster.command("up")
            client = Client(cluster.config)
            assert [client.show(run).ending.code for run in ("finished", "exited", "parked")] == [0, 3, 75]
            assert [span.tool for span in client.timeline("finished")] == ["ask"] * 3 + ["notify"]
            before = {run.id: client.logs(run.id)[0] for run in client.list()}
            assert len(before) == 6 and before["finished"].endswith(b"told\nended\n")
            client.resume("cancelled")
            client.settle("parked", done=True, value={})
            for run in ("running", "cancelled", "parked"):
                result = client.wait(run)
                assert (result.code, result.stdout) == (0, before[run].splitlines()[0] + b"\ntold\nended\n")
            assert client.wait("queued").stdout == b"sealed\nended\n"
            wait_until(lambda: not any(Cipher().is_clear(title) for (title,) in replicas.sql("SELECT title FROM runs")))
            cipher, now = Cipher(client.config.key("records")), set(replicas.sql(rows))
            assert stored <= {(run, *cipher.open_row(run, Row(*row))) for run, *row in now}
            assert not any(row[-1] for row in stored & now)
            wait_until(lambda: not replicas.sql("SELECT hash FROM bundles WHERE substring(data FOR 1) = 'x'"))

            cluster.command("stop", "gateway1")
            cluster.command("restore", tmp_path / "released.backup", "--replace")
            cluster.command("start", "gateway1")
            assert {run.id for run in client.list()} == before.keys()
            assert client.logs("finished")[0] == before["finished"] and client.show("running").state == "parked"
            client.settle("queued", done=False)
            assert client.wait("queued").stdout == b"sealed\nended\n"
        finally:
            cluster.command("down")
            discard_disks(tmp_path)


@pytest.mark.parametrize("dump", RELEASED, ids=lambda path: path.name)
async def test_what_an_earlier_release_stored_is_encrypted_under_its_own_secret_alone(tmp_path, monkeypatch, dump):
    config = layout.create(tmp_path)._replace(secret=SECRET)
    with closing(Replicas()) as replicas:
        replicas.sql(gzip.decompress(dump.read_bytes()).decode())
        async with joined(replicas.conninfo("postgres"), "gateway1/new", config.key("records")) as store:
            with monkeypatch.context() as patch:  # In clear, as 0.2.0 indexed them.
                patch.setattr(store.cipher, "blind", lambda word: [])
                await Search(store).fill_in()
            await store.queue.reopen("parked", (await store.run("parked")).epoch)  # Its history now has its ending.
            history, search = History(store), Search(store)

            async def everything():
                runs = [run.id for run in await store.runs()]
                found = [
                    (await history.life(run), await store.queue.job(run), set(await store.rows(run))) for run in runs
                ]
                return found, await search.page(Query("exit", "argument"), 10)

            def in_clear():
                places = {
                    "records": "position('told' IN data) > 0",
                    "runs": "position('script.py' IN title || job) > 0 OR position('Ending' IN ending) > 0",
                    "runs AS history": f"position('{b'Park'.hex()}' IN changes::text) > 0",
                    "words": "words @@ '2exited'",
                }
                return [bool(replicas.sql(f"SELECT 1 FROM {table} WHERE {test}")) for table, test in places.items()]

            before = await everything()
            assert not await OldRuns(store, b"another secret's".ljust(32)).go_through() and all(in_clear())
            twice = [OldRuns(store, config.key("environment")) for _ in range(2)]
            assert any(await asyncio.gather(*(one.go_through() for one in twice)))
            assert not any(in_clear()) and not await twice[0].go_through()
            assert await everything() == before and before[1][0]


def test_a_rolling_upgrade_and_a_step_back_disturb_no_run(start_cluster, scripts, tmp_path, monkeypatch):
    later = shutil.copytree(Path(lookahead.__file__).parent, tmp_path / "later" / "lookahead")
    for name, (old, new) in LATER.items():
        text = (later / name).read_text()
        assert old in text
        (later / name).write_text(text.replace(old, new))
    (later / "store/migrations/postgres/999_later.sql").write_text(STEP)
    cluster, sim = start_cluster("--gateways=2", "--runners=1", "--quota=model=20"), scripts.sim
    client, runs, cue = Client(cluster.config), [], tmp_path / "enough"
    scripts.write(TOOLS.read_text(), TOOLS.name)

    def submit_and_see_all_go_on():
        for run in [f"upgrade{len(runs)}", f"upgrade{len(runs) + 1}"]:
            runs.append(client.submit(scripts.write(CHAIN), [str(cue)], run_id=run, env=sim.env(run)))
        lengths = {run: len(client.logs(run)[0]) for run in runs}
        wait_until(lambda: all(len(client.logs(run)[0]) > length for run, length in lengths.items()))

    submit_and_see_all_go_on()
    with monkeypatch.context() as upgraded:
        upgraded.setenv("PYTHONPATH", str(later.parent))
        for words in ("restart gateway1", "add-runners", "restart gateway2"):
            cluster.command(*words.split())
            submit_and_see_all_go_on()
    cluster.command("restart", "gateway1")
    submit_and_see_all_go_on()

    cue.touch()
    for run in runs:
        result, told = client.wait(run), [call["args"]["text"] for call in sim.log(run) if call["tool"] == "notify"]
        assert result.code == 0 and told == [f"did {step}" for step in range(len(result.stdout.split()))]
        assert len(client.record(run, [Kind.PLACE]).places) == 1
    assert "of the kind Hint" in (cluster.dir / "logs" / "runner1.log").read_text()
    with psycopg.connect(load(cluster.dir).conninfo()) as store:
        assert store.execute("SELECT DISTINCT colour FROM lookahead.runs").fetchall() == [("red",)]


def test_a_store_that_has_lost_every_disk_is_restored_from_a_backup(start_cluster, scripts, tmp_path):
    cluster, file = start_cluster("--gateways=1", "--runners=1"), tmp_path / "store.backup"
    client, go = Client(cluster.config), tmp_path / "go"
    client.run(scripts.write("print('kept')"), run_id="finished")
    client.submit(scripts.write(WAITS, "waits.py"), [str(go)], run_id="unfinished", env={"WORD": "sealed"})
    wait_until(lambda: client.logs("unfinished")[0])
    cluster.command("backup", file)
    client.run(scripts.write("print('lost')"), run_id="later")
    with pytest.raises(AssertionError, match="stop every gateway"):
        cluster.command("restore", file, "--replace")

    for node in cluster.nodes():
        os.killpg(node["pid"], signal.SIGKILL)
    cluster.command("down")
    discard_disks(cluster.dir)
    cluster.command("start", *(f"{role}{number}" for role in ("etcd", "store") for number in (1, 2, 3)))
    cluster.command("restore", file)
    (tmp_path / "cut.backup").write_bytes(file.read_bytes()[:-200])
    with pytest.raises(AssertionError, match="not a whole backup"):
        cluster.command("restore", tmp_path / "cut.backup", "--replace")
    with pytest.raises(AssertionError, match="add --replace"):
        cluster.command("restore", file)
    cluster.command("up")

    assert {run.id: run.state for run in client.list()} == {"finished": "finished", "unfinished": "parked"}
    assert client.logs("finished")[0] == b"kept\n" and file.stat().st_mode & 0o077 == 0
    assert "going on would do it again" in client.show("unfinished").ending.park.reason
    go.touch()
    assert client.resume("unfinished").state == "parked"
    client.settle("unfinished", done=False)
    assert client.wait("unfinished")[1:3] == (0, b"sealed\n")
