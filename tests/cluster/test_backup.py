"""A backup has all that was confirmed, and a restore changes nothing until it has proved its file."""

import fcntl
import gzip
import os
import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from io import FileIO
from pathlib import Path

import psutil
import psycopg
import pytest
from support.clusters import running_cluster
from support.replicas import Replicas
from support.store_nodes import STORES, StoreNodes
from support.waiting import wait_until

from lookahead import Client
from lookahead.cluster import layout
from lookahead.cluster.backup import Login, backup, check_target, restore
from lookahead.cluster.programs import postgres_folder
from lookahead.core.api import Conflict
from lookahead.core.config import load
from lookahead.core.errors import UsageError
from lookahead.store.schema import Schema

RELEASED = gzip.decompress((Path(__file__).with_name("released") / "0.1.0.sql.gz").read_bytes()).decode()
MARKS = """
import os, sys, time
with open(sys.argv[1], "a") as file:
    print("ran", file=file)
print("marked", flush=True)
while sys.argv[2:] and not os.path.exists(sys.argv[2]):
    time.sleep(0.1)
"""
# Or a standby that lags would be restarted after 15 s, and catch up.
NEVER_STUCK = """
import sys
if any(word.startswith("store") for word in sys.orig_argv):
    from lookahead.cluster import store
    store._STUCK_TICKS *= 1000
"""


@pytest.fixture(scope="module")
def replicas():
    with closing(Replicas()) as running:
        yield running


def dump(replicas, database, *options):
    command = [postgres_folder() / "pg_dump", "--format=custom", *options, replicas.conninfo(database, "primary")]
    return subprocess.check_output(command)


def test_a_file_that_is_damaged_or_not_this_clusters_changes_nothing(replicas, tmp_path):
    store, shop, file = replicas.new_database(), replicas.new_database(), tmp_path / "store.backup"
    replicas.sql(RELEASED, store)
    replicas.sql("CREATE TABLE public.scans AS SELECT lo_from_bytea(0, 'a page') AS scan", shop)
    config = layout.create(tmp_path / "cluster", postgres=replicas.conninfo(store))
    released = dump(replicas, store, "--schema=lookahead")
    file.write_bytes(released)
    restore(config, file, True)  # Earlier releases' backups have no checksum.
    backup(config, file)
    whole = file.read_bytes()
    backup(config._replace(secret="another cluster's"), file)
    wrong = [file.read_bytes(), dump(replicas, shop), whole[:-1], whole[:-83], b"", released[:-200]]
    wrong.append(dump(replicas, store, "--schema=lookahead", "--exclude-table-data=lookahead.records"))
    for place in *range(0, len(whole), len(whole) // 40), len(whole) - 2:
        wrong.append(whole[:place] + bytes([whole[place] ^ 1]) + whole[place + 1 :])
    replicas.sql("DELETE FROM records WHERE run = 'exited'", store)
    before = sorted(replicas.sql("SELECT * FROM records", store))
    for data in wrong:
        file.write_bytes(data)
        with pytest.raises(UsageError, match="nothing was changed"):
            restore(config, file, True)
        assert sorted(replicas.sql("SELECT * FROM records", store)) == before
    file.write_bytes(whole)
    restore(config, file, True)
    assert len(replicas.sql("SELECT * FROM records", store)) > len(before) > 0
    assert replicas.sql("UPDATE runs SET state = 'queued' WHERE state = 'cancelled' RETURNING 1", store)  # A resume.
    states = dict(replicas.sql("SELECT id, state FROM runs", store))
    assert {run for run in states if states[run] == "parked"} == {"running", "queued", "cancelled", "parked"}


def test_a_second_backup_to_one_file_is_refused(replicas, tmp_path):
    config, file = layout.create(tmp_path / "cluster", postgres=replicas.conninfo("postgres")), tmp_path / "b"
    file.write_text("the last one")
    (partial := tmp_path / "b.partial").write_text("the first half")
    with partial.open() as first:
        fcntl.flock(first, fcntl.LOCK_EX)
        with pytest.raises(UsageError, match="another backup"):
            backup(config, file)
    assert (file.read_text(), partial.read_text()) == ("the last one", "the first half")


def test_a_backup_follows_a_link_and_replaces_no_pipe_or_settings(replicas, tmp_path):
    replicas.sql(RELEASED, store := replicas.new_database())
    config = layout.create(tmp_path / "cluster", postgres=replicas.conninfo(store))
    os.mkfifo(pipe := tmp_path / "pipe")
    for path in pipe, Path(config.path):
        with pytest.raises(UsageError, match="no place for a backup"):
            backup(config, path)
    (link := tmp_path / "latest").symlink_to("elsewhere")
    backup(config, link)
    assert pipe.is_fifo() and link.is_symlink() and (tmp_path / "elsewhere").read_bytes().startswith(b"PGDMP")


def test_a_lagging_standby_is_not_copied_and_a_restore_runs_nothing_again(scripts, tmp_path, monkeypatch):
    (site := tmp_path / "site").mkdir()
    (site / "sitecustomize.py").write_text(NEVER_STUCK)
    monkeypatch.setenv("PYTHONPATH", str(site), prepend=os.pathsep)
    script, marks, go, file = scripts.write(MARKS), tmp_path / "marks", tmp_path / "go", tmp_path / "store.backup"
    with running_cluster(tmp_path / "cluster", "--gateways=1", "--runners=1") as cluster:
        client = Client(load(cluster.dir))
        standby = next(node for node in cluster.nodes("store") if not node["primary"])

        def find_receiver():
            for child in psutil.Process(standby["pid"]).children(recursive=True):
                with suppress(psutil.NoSuchProcess):  # Each query has a process, which may have ended.
                    if "walreceiver" in "".join(child.cmdline()):
                        return child
            return None

        (receiver := wait_until(find_receiver)).suspend()
        try:
            client.run(script, [str(marks)], run_id="before")
            client.submit(script, [str(marks), str(go)], run_id="cancelled")
            wait_until(lambda: client.logs("cancelled")[0])
            client.cancel("cancelled")
            client.delete(client.run(script, [str(tmp_path / "other")], run_id="after").run.id)
            assert client.run(scripts.write("while True: pass", "endless.py"), run_id="slow", time_limit=1).code == 124
            client.run(script, [str(tmp_path / "monday")], run_id="reused")
            cluster.command("backup", file)
        finally:
            receiver.resume()
        client.delete("reused")
        client.run(script, [str(tmp_path / "monday")], run_id="reused")
        client.run(script, [str(marks)], run_id="after")
        cluster.command("stop", "gateway1")
        cluster.command("restore", file, "--replace", "--backup-only")
        cluster.command("start", "gateway1")

        assert client.show("cancelled").state == "cancelled" and client.show("slow").ending.has_passed_limit
        with psycopg.connect(client.config.conninfo(), target_session_attrs="primary") as store:  # As any resume does.
            store.execute("UPDATE lookahead.runs SET state = 'queued' WHERE id IN ('cancelled', 'slow')")
        states = {run.id: run.state for run in client.list()}
        assert states == {"before": "finished", "cancelled": "parked", "slow": "parked", "reused": "parked"}
        assert "lost a later run" in client.show("reused").ending.park.reason and client.logs("reused")[0]
        again = client.run(script, [str(marks)], run_id="after")
        assert again.code == 75 and "lost an earlier run" in again.run.ending.park.reason
        assert marks.read_text() == "ran\n" * 3
        assert client.resume("after").state == "parked"
        client.settle("after", done=False)
        assert client.wait("after").code == client.run(script, [str(marks)], run_id="new").code == 0
        with psycopg.connect(client.config.conninfo(), target_session_attrs="primary") as store:
            assert not store.execute("SELECT id FROM lookahead.runs WHERE owners[epoch] IS NULL").fetchall()


def test_three_empty_disks_start_while_etcd_remembers_the_old_database(tmp_path):
    with StoreNodes(tmp_path / "cluster") as nodes:
        nodes.kill(*STORES)
        for name in STORES:
            nodes.swap_disk(name)
        nodes.start(*STORES)
        nodes.wait_until_ready()
        with nodes.connect(nodes.primary()) as connection:
            connection.execute("create table marks (number int primary key)")


def test_after_a_restore_no_submit_is_taken_before_every_gateway_has_told_its_ids(replicas, scripts, tmp_path):
    script, marks, file = scripts.write(MARKS), tmp_path / "marks", tmp_path / "store.backup"
    flags = "--gateways=2", "--runners=1", "--postgres", replicas.conninfo(database := replicas.new_database())
    with running_cluster(tmp_path / "cluster", *flags) as cluster:
        client = Client(cluster.config)
        cluster.command("stop", "gateway2")
        cluster.command("backup", file)
        client.run(script, [str(marks)], run_id="later")
        cluster.command("stop", "gateway1")
        replicas.sql("DROP SCHEMA lookahead CASCADE", database)
        cluster.command("restore", file)
        cluster.command("start", "gateway2")
        with pytest.raises(UsageError, match="gateway1 may know"):
            client.run(script, [str(marks)], run_id="later")
        cluster.command("start", "gateway1")
        cluster.command("stop", "gateway1")
        assert client.run(script, [str(marks)], run_id="later").code == 75
        assert client.run(script, [str(tmp_path / "other")], run_id="new").code == 0
    assert marks.read_text() == "ran\n"


def test_a_script_that_outlives_a_restore_leaves_no_side_effect_to_be_sent_again(replicas, scripts, tmp_path):
    source = """
        import os, sys, time
        from urllib.request import Request, urlopen
        def pause(word):
            print(word, flush=True)
            nap = 0.1
            while not os.path.exists(f"{sys.argv[1]}/{word}"):
                time.sleep(nap := 1.5 * nap)  # Each poll is saved, and a runner can make up for only 64 lost saves.
        pause("before")
        urlopen(Request(sys.argv[2], b"{}", {"Authorization": "Bearer outlives", "Content-Type": "application/json"}))
        pause("after")
        pause("adopted")
    """
    flags = "--gateways=1", "--runners=1", "--postgres", replicas.conninfo(database := replicas.new_database())
    with running_cluster(tmp_path / "cluster", *flags) as cluster:
        client, file = Client(cluster.config), tmp_path / "store.backup"
        client.submit(scripts.write(source), [str(tmp_path), f"{scripts.sim.url}/tools/notify"], run_id="r")
        wait_until(lambda: b"before" in client.logs("r")[0])
        cluster.command("backup", file)
        (tmp_path / "before").touch()
        wait_until(lambda: b"after" in client.logs("r")[0])
        os.killpg(cluster.nodes("gateway")[0]["pid"], signal.SIGKILL)
        cluster.command("stop", "gateway1")
        replicas.sql("DROP SCHEMA lookahead CASCADE", database)
        shutil.rmtree(cluster.dir / "data/gateway1")
        cluster.command("restore", file)
        # A settlement that beats the runner.
        replicas.sql("UPDATE runs SET state = 'queued', ending = NULL, lost_record = NULL", database)
        cluster.command("start", "gateway1")
        (tmp_path / "after").touch()
        wait_until(lambda: b"adopted" in client.logs("r")[0])
        client.cancel("r")
        (tmp_path / "adopted").touch()
        resumed = client.wait(client.resume("r").id)  # Its runner has sent the outcome again, so nothing is in doubt.
        assert (resumed.code, resumed.stdout) == (0, b"before\nafter\nadopted\n")
    assert len(scripts.sim.log("outlives")) == 1


def test_a_restore_waits_for_the_commit_of_a_gateway_that_has_gone(replicas, tmp_path):
    replicas.sql(Schema().program, store := replicas.new_database())
    config = layout.create(tmp_path / "cluster", postgres=replicas.conninfo(store, "primary"))
    replicas.sql("INSERT INTO gateways VALUES ('gateway1/1', 'live', 1, 0, '{}', '')", store)
    gateway = psycopg.connect(config.conninfo(), application_name="gateway1/1", autocommit=True)
    with pytest.raises(UsageError, match="stop every gateway"):
        check_target(config, True)
    with psycopg.connect(config.conninfo()) as disk, ThreadPoolExecutor() as pool:
        disk.execute("SELECT pg_advisory_xact_lock(1)")
        gateway.pgconn.send_query(b"SELECT pg_advisory_xact_lock(1)")
        wait_until(lambda: replicas.sql("SELECT 1 FROM pg_locks WHERE NOT granted"))
        gateway.close()
        checking = pool.submit(check_target, config, True)
        has_looked = "SELECT 1 FROM pg_stat_activity WHERE query ~ 'bool_and' AND pid <> pg_backend_pid()"
        wait_until(lambda: checking.done() or replicas.sql(has_looked))
        disk.commit()
        checking.result()


def test_a_settlement_waits_for_a_script_that_has_outlived_a_restore(replicas, scripts, tmp_path):
    marks, go, file = tmp_path / "marks", tmp_path / "go", tmp_path / "store.backup"
    source = f"import os, sys\nos.system(f'echo $PPID >> {{sys.argv[1]}}.pids')\n{MARKS}"
    flags = "--gateways=1", "--runners=1", "--postgres", replicas.conninfo(replicas.new_database())
    with running_cluster(tmp_path / "cluster", *flags) as cluster:
        client, runner = Client(cluster.config), cluster.nodes("runner")[0]["pid"]
        client.submit(scripts.write(source), [str(marks), str(go)], run_id="r")
        wait_until(lambda: client.logs("r")[0])
        old_script = psutil.Process(int((tmp_path / "marks.pids").read_text()))
        cluster.command("backup", file)
        os.kill(runner, signal.SIGSTOP)
        os.killpg(cluster.nodes("gateway")[0]["pid"], signal.SIGKILL)
        cluster.command("stop", "gateway1")
        cluster.command("restore", file, "--replace")
        cluster.command("start", "gateway1")
        with pytest.raises(Conflict, match="cannot be settled yet"):
            client.settle("r", done=False)
        os.kill(runner, signal.SIGCONT)
        wait_until(lambda: not old_script.is_running())
        go.touch()
        assert client.wait(client.settle("r", done=False).id).code == 0
    assert marks.read_text() == "ran\n"


def test_a_restored_run_does_not_repeat_what_it_did_after_the_backup(replicas, scripts, tmp_path):
    source = (
        f"import os, sys, time\nprint(flush=True)\nwhile not os.path.exists(sys.argv[2]):\n time.sleep(0.1)\n{MARKS}"
    )
    marks, go, file = tmp_path / "marks", tmp_path / "go", tmp_path / "store.backup"
    flags = "--gateways=1", "--runners=1", "--postgres", replicas.conninfo(replicas.new_database())
    with running_cluster(tmp_path / "cluster", *flags) as cluster:
        client = Client(cluster.config)
        client.submit(scripts.write(source), [str(marks), str(go)], run_id="r")
        wait_until(lambda: client.logs("r")[0])
        cluster.command("backup", file)
        go.touch()
        client.wait("r")
        cluster.command("stop", "gateway1")
        cluster.command("restore", file, "--replace")
        cluster.command("start", "gateway1")
        assert client.wait(client.resume("r").id).code == 75
    assert marks.read_text() == "ran\n"


def test_a_restore_is_whole_though_its_writes_are_cut_short(replicas, tmp_path, monkeypatch):
    """A write to a full pipe returns early if the process is stopped and continued, as by Ctrl-Z and `fg`."""

    class Interrupted(FileIO):
        def write(self, data):
            return super().write(data[:1000])

    def start(*arguments, start=Login.start, **options):
        process = start(*arguments, **options)
        if process.stdin:
            with process.stdin as pipe:
                process.stdin = Interrupted(os.dup(pipe.fileno()), "w")
        return process

    store, file = replicas.new_database(), tmp_path / "store.backup"
    config = layout.create(tmp_path / "cluster", postgres=replicas.conninfo(store))
    replicas.sql(Schema().program, store)
    replicas.sql("INSERT INTO forgotten VALUES ('kept', '')", store)
    backup(config, file)
    replicas.sql("DROP SCHEMA lookahead CASCADE", store)
    monkeypatch.setattr(Login, "start", start)
    restore(config, file, True)
    assert replicas.sql("SELECT id FROM forgotten", store) == [("kept",)]
