"""The `cluster` commands, as an operator uses them."""

import os
import signal
import socket
import subprocess
from contextlib import suppress
from pathlib import Path

import psutil
import pytest
import trustme
from support.clusters import Cluster, discard_disks
from support.scripts import LOOKAHEAD
from support.store_nodes import StoreNodes
from support.waiting import wait_until

from lookahead import Client
from lookahead.cluster import control
from lookahead.core.config import load

CHAIN = """
import os, sys
from agent_tools import ask, notify
answer = "start"
for step in range(int(sys.argv[1])):
    answer = ask(f"step {step} after {answer}")
    notify("log", f"did {step}")
    print(step, flush=True)
"""


def processes_in(folder):
    found = []
    for process in psutil.process_iter():
        with suppress(psutil.Error):
            if Path(process.cwd()).is_relative_to(folder):
                found.append(process)
    return found


def test_each_role_dies_whole_and_starts_again_and_down_leaves_nothing(start_cluster, scripts):
    cluster = start_cluster("--gateways=2", "--runners=1", "--quota=model=4")
    nodes = cluster.nodes()
    roles = ["etcd"] * 3 + ["store"] * 3 + ["gateway"] * 2 + ["relay"] * 2 + ["runner", "archive"]
    assert [node["role"] for node in nodes] == roles
    assert all(os.getpgid(node["pid"]) == node["pid"] and node["ready"] for node in nodes)
    assert sum(node["primary"] for node in nodes) == 1

    kills = {"store1": os.kill, "store2": os.killpg, "etcd1": os.kill, "gateway1": os.killpg, "relay1": os.kill}
    for name, kill in kills.items():
        leader = psutil.Process(next(node["pid"] for node in nodes if node["name"] == name))
        family = [leader, *leader.children(recursive=True)]
        kill(leader.pid, signal.SIGKILL)
        wait_until(lambda family=family: not any(process.is_running() for process in family))
        assert [node["pid"] for node in cluster.nodes() if node["name"] == name] == [None]
        cluster.command("start", name)
    assert scripts.submit(cluster, scripts.write(CHAIN), "1", options=["--run-id=kept"]).stdout == "0\n"

    os.killpg(cluster.nodes("store")[2]["pid"], signal.SIGSTOP)
    cluster.command("down")
    assert processes_in(cluster.dir) == []
    assert [node["pid"] for node in cluster.nodes()] == [None] * 12

    cluster.command("up", "--quota=model=7", "--runners=2")
    assert load(cluster.dir).quotas["model"].slots == 7
    assert len(cluster.nodes("runner")) == 2
    assert Client(cluster.config).logs("kept")[0] == b"0\n"


def test_after_a_power_loss_nodes_may_be_started_one_by_one_in_any_order(start_cluster, scripts):
    cluster = start_cluster("--gateways=1", "--runners=1")
    assert scripts.submit(cluster, scripts.write(CHAIN), "1", options=["--run-id=kept"]).code == 0
    for node in cluster.nodes():
        os.killpg(node["pid"], signal.SIGKILL)
    cluster.command("start", "store1", "store2", "etcd1", "etcd2", "runner1")
    wait_until(lambda: [node["state"] for node in cluster.nodes("store")] == ["waiting for store3"] * 2 + ["down"])
    for name in ("gateway1", "store3", "etcd3"):
        cluster.command("start", name)
    assert Client(cluster.config).logs("kept")[0] == b"0\n"


def test_a_rolling_restart_and_a_change_of_runners_lose_no_run(start_cluster, scripts):
    cluster = start_cluster("--gateways=2", "--runners=1", "--quota=model=4", "--tls")
    before = {node["name"]: node["pid"] for node in cluster.nodes()}
    script = scripts.write(CHAIN)
    assert scripts.submit(cluster, script, "0").code == 0
    shipped = [f"--env={name}={value}" for name, value in scripts.sim.env("rolling").items()]
    waiting = scripts.start("submit", "--cluster", cluster.config, "--wait", *shipped, script, "60")
    assert waiting.stdout.readline() == "0\n"

    assert cluster.command("add-runners") == "runner2\n"
    cluster.command("restart", "gateway1", "gateway2", "store1", "store2", "store3", "etcd1", "etcd2", "etcd3")
    cluster.command("restart", "archive1", "relay1", "relay2")
    cluster.command("remove", "runner1")

    assert waiting.stdout.read().split() == [str(step) for step in range(1, 60)]
    assert waiting.wait() == 0
    assert sum(call["tool"] == "notify" for call in scripts.sim.log("rolling")) == 60
    after = cluster.nodes()
    assert [node["name"] for node in after if node["role"] == "runner"] == ["runner2"]
    assert all(node["ready"] and node["pid"] != before.get(node["name"]) for node in after)


def test_neither_an_endless_script_nor_a_dying_node_makes_a_command_hang(start_cluster, scripts, monkeypatch):
    cluster = start_cluster("--gateways=1", "--runners=1")
    script = scripts.write("import time\nprint('up', flush=True)\ntime.sleep(1000)")
    waiting = scripts.start("submit", "--cluster", cluster.config, "--wait", "--run-id=endless", script)
    assert waiting.stdout.readline() == "up\n"
    assert "runner1 is waiting for endless" in cluster.command("restart", "runner1", "--timeout=8")
    Client(cluster.config).cancel("endless")

    launch, dying = control._launch, cluster.nodes("runner")[0]["pid"]

    def launch_just_before_it_dies(config, nodes):
        monkeypatch.setattr(control, "_launch", launch)
        keepers = launch(config, nodes)
        os.killpg(dying, signal.SIGKILL)
        wait_until(lambda: not psutil.pid_exists(dying))
        return keepers

    monkeypatch.setattr(control, "_launch", launch_just_before_it_dies)
    assert control.start(load(cluster.dir), "runner1")["runner1"].ready
    assert cluster.nodes("runner")[0]["pid"] not in (None, dying)


def test_a_long_read_on_a_standby_harms_neither_itself_nor_the_replica(tmp_path):
    with StoreNodes(tmp_path) as store:
        primary, standby, _ = store.roles()
        with store.connect(primary) as writer, store.connect(standby) as reader, store.connect(standby) as watcher:

            def replayed():
                [(end,)] = writer.execute("select pg_current_wal_lsn()")
                wait_until(lambda: watcher.execute("select pg_last_wal_replay_lsn() >= %s", [end]).fetchone()[0])

            writer.execute("alter table marks set (vacuum_truncate = off); insert into marks values (1)")
            replayed()
            reader.execute("begin isolation level repeatable read")
            [(snapshot,)] = reader.execute("select pg_snapshot_xmin(pg_current_snapshot())::text::int from marks")
            held = "select min(backend_xmin::text::int) <= %s from pg_stat_replication where application_name = %s"
            wait_until(lambda: writer.execute(held, [snapshot, standby]).fetchone()[0])
            writer.execute("delete from marks")
            writer.execute("vacuum marks")
            replayed()
            assert reader.execute("select * from marks").fetchall() == [(1,)]

            writer.execute("drop table marks")  # Now the reader has to give way, and the watcher stays connected.
            replayed()
            reader.close()


def test_the_users_settings_for_another_postgresql_do_not_apply(tmp_path, monkeypatch, start_cluster, scripts):
    (tmp_path / ".postgresql").mkdir()
    trustme.CA().cert_pem.write_to_path(tmp_path / ".postgresql" / "root.crt")
    monkeypatch.setenv("HOME", str(tmp_path))
    monkeypatch.setenv("PGSERVICE", "their-own")
    cluster = start_cluster("--gateways=1", "--runners=1", "--tls")
    assert scripts.submit(cluster, scripts.write(CHAIN), "1").stdout == "0\n"


def test_an_existing_postgresql_takes_the_place_of_the_store(tmp_path, start_cluster, scripts):
    with StoreNodes(tmp_path / "theirs") as theirs:
        cluster = start_cluster("--gateways=1", "--runners=1", "--postgres", theirs.config.conninfo())
        assert [node["role"] for node in cluster.nodes()] == ["gateway", "relay", "runner"]
        assert scripts.submit(cluster, scripts.write(CHAIN), "1").stdout == "0\n"
        cluster.command("down")

        with theirs.connect(theirs.primary()) as connection:
            connection.execute("alter system set synchronous_standby_names = ''")
            connection.execute("select pg_reload_conf()")
        with pytest.raises(AssertionError, match="Set synchronous_standby_names"):
            cluster.command("up")


def test_nodes_run_in_the_foreground_and_a_stray_server_does_not_block_the_next(tmp_path):
    cluster = Cluster(tmp_path)
    cluster.command("init", "--gateways=1", "--runners=1", *(f"--host=store{n}=127.0.0.{n + 1}" for n in (1, 2, 3)))

    def run(name):
        return subprocess.Popen([*LOOKAHEAD, "cluster", "node", name, "--dir", tmp_path], cwd=tmp_path)

    running = {node.name: run(node.name) for node in load(tmp_path).nodes}
    try:
        cluster.command("wait")
        assert {node["name"]: node["pid"] for node in cluster.nodes()} == {n: p.pid for n, p in running.items()}
        children = psutil.Process(running["store2"].pid).children()
        running["store2"].kill()
        running["store2"].wait()
        for child in children:
            if child.name() != "postgres":
                child.kill()
        running["store2"] = run("store2")
        cluster.command("wait")
    finally:
        cluster.command("down")
        discard_disks(tmp_path)
    assert [running[name].wait() for name in ("store1", "store2", "etcd1", "gateway1", "relay1")] == [0] * 5
    assert processes_in(tmp_path) == []


def test_a_taken_port_fails_up_with_its_cause_and_leaves_nothing(tmp_path):
    def cluster(*arguments):
        return subprocess.run([*LOOKAHEAD, "cluster", *arguments, "--dir", tmp_path], capture_output=True, text=True)

    assert cluster("init", "--gateways=1", "--runners=1").returncode == 0
    with socket.create_server(("127.0.0.1", load(tmp_path).node("store2").ports["sql"])):
        done = cluster("up")
    discard_disks(tmp_path)
    assert done.returncode != 0
    assert "store2 cannot listen" in done.stderr and "sql_port" in done.stderr
    assert processes_in(tmp_path) == []


def test_a_restart_that_runs_out_of_time_moves_a_script_between_its_commands(start_cluster, scripts, tmp_path):
    cluster, end = start_cluster("--gateways=1", "--runners=1"), tmp_path / "end"
    command = f"echo began; sleep 0.5; test -e {end}"
    run = (client := Client(cluster.config)).submit(scripts.write(f"import os\nwhile os.system({command!r}): pass"))
    wait_until(lambda: client.logs(run)[0])
    cluster.command("add-runners")
    cluster.command("restart", "runner1", "--timeout=0")
    end.touch()
    assert client.wait(run).code == 0  # A command that was cut short would have parked it.
