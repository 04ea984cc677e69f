"""Deleting and pruning runs, on this machine and on a cluster, and rotating logs."""

import fcntl
import json
import os
import subprocess
import sys
import time

import pytest
from support.waiting import wait_until

from lookahead.client import Client, Conflict, UnknownRun
from lookahead.cluster import logs
from lookahead.core.errors import UsageError
from lookahead.store import sqlite

ENDINGS = """
    import os, sys, time
    print("began", flush=True)
    if sys.argv[1] == "interrupted":
        raise KeyboardInterrupt
    if sys.argv[1] == "killed":
        os.kill(os.getpid(), 9)
    if sys.argv[1] == "slow":
        time.sleep(600)
"""


def states(scripts, *flags):
    return {run["id"]: run["state"] for run in json.loads(scripts.cli("list", "--json", *flags).stdout)}


@pytest.mark.processes
def test_local_runs_that_could_be_resumed_go_only_when_named(scripts):
    script = scripts.write(ENDINGS)
    for name in ("finished", "interrupted", "killed"):
        scripts.cli("run", "--run-id", name, script, name)
    before = states(scripts)
    assert scripts.cli("prune", "--older-than", "1d").stdout == "Deleted no runs.\n"
    assert "Would delete 1 finished run." in scripts.cli("prune", "--older-than", "0", "--dry-run").stdout
    assert states(scripts) == before
    assert "Kept 2 interrupted runs" in scripts.cli("prune", "--older-than", "0").stdout
    refused = scripts.cli("delete", "killed", "unknown")
    assert refused.code == 2 and "--force" in refused.stderr and "no run unknown" in refused.stderr
    assert scripts.cli("delete", "--force", "killed").code == 0
    assert states(scripts) == {"interrupted": "interrupted"}
    assert "Deleted 1 interrupted run." in scripts.cli("prune", "--older-than=0", "--state=interrupted").stdout
    assert states(scripts) == {}


@pytest.mark.processes
def test_a_run_that_ctrl_c_or_a_limit_ended_does_not_expire(scripts, monkeypatch):
    monkeypatch.setenv("LOOKAHEAD_STATE", str(scripts.state))
    script = scripts.write(ENDINGS)
    for name in ("finished", "interrupted"):
        scripts.cli("run", "--run-id", name, script, name)
    assert scripts.cli("run", "--run-id", "slow", "--time-limit", "1", script, "slow").code == 124
    for path in scripts.state.glob("runs/*/lock"):
        with path.open() as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)  # Its sidecar has written its last.
    assert len(states(scripts)) == 3
    for path in scripts.stored():
        os.utime(path, (0, time.time() - sqlite.KEEP_SECONDS - 1))
    sqlite.expire(60)
    assert states(scripts) == {"interrupted": "interrupted", "slow": "finished"}


@pytest.mark.parametrize("where", ["local", "cluster"])
def test_a_run_that_passed_a_limit_is_deleted_only_like_one_that_can_be_resumed(start_cluster, scripts, where):
    flags = ["--cluster", start_cluster("--gateways=1", "--runners=1").config] if where == "cluster" else []
    start, script = ["submit", *flags, "--wait"] if flags else ["run"], scripts.write(ENDINGS)
    assert scripts.cli(*start, "--run-id", "slow", "--time-limit", "1", script, "slow").code == 124
    assert scripts.cli(*start, "--run-id", "own", scripts.write("raise SystemExit(124)", "own.py")).code == 124
    wait_until(lambda: set(states(scripts, *flags).values()) == {"finished"})
    prune = ["prune", *flags, "--older-than=0", "--json"]
    wait_until(lambda: json.loads(scripts.cli(*prune, "--dry-run").stdout)["resumable"] == {"interrupted": 1})
    wait_until(lambda: scripts.cli(*prune).code == 0 and "own" not in states(scripts, *flags))
    assert "--force" in scripts.cli("delete", *flags, "slow").stderr
    assert list(states(scripts, *flags)) == ["slow"]
    wait_until(lambda: scripts.cli(*prune, "--state=interrupted").code == 0 and not states(scripts, *flags))


def test_a_cluster_deletes_and_prunes_and_the_id_is_free_again(start_cluster, scripts):
    cluster = start_cluster("--gateways=2", "--runners=1")
    client, script = Client(cluster.config), scripts.write(ENDINGS)
    for name in ("ann", "bob", "cy"):
        assert client.run(script, ["ok"], run_id=name, submitter=name).code == 0
    client.submit(script, ["slow"], run_id="slow")
    wait_until(lambda: client.logs("slow")[0])
    with pytest.raises(Conflict, match="cancel"):
        client.delete("slow", force=True)
    with pytest.raises(UsageError, match="cannot be pruned"):
        client.prune(0, states=["running"])
    assert client.prune(3600) == client.prune(float("inf")) == {}
    assert client.prune(0, submitter="ann") == {"finished": 1}
    client.delete("bob")
    with pytest.raises(UnknownRun):
        client.show("bob")
    client.cancel("slow")
    pruned = scripts.cli("prune", "--cluster", cluster.config, "--older-than", "0", "--json")
    assert json.loads(pruned.stdout) == {"deleted": {"finished": 1}, "resumable": {"cancelled": 1}}
    client.delete("slow", force=True)
    assert client.list() == []
    assert client.run(scripts.write("print('anew')", "other.py"), run_id="slow").stdout == b"anew\n"


@pytest.mark.processes
def test_a_nodes_log_is_rotated_while_it_writes(tmp_path):
    log = tmp_path / "node.log"
    node = f"""
import os, time
for letter in b"abcde":
    os.write(1, bytes([letter]) * {logs.LARGEST_BYTES})
    while os.fstat(1).st_size:
        time.sleep(0.02)
print("last")
"""
    with log.open("ab") as file:
        keeper = [sys.executable, "-m", "lookahead.cluster.keeper", tmp_path / "lock"]
        subprocess.run([*keeper, sys.executable, "-c", node], stdout=file, check=True, timeout=120)
    assert log.read_text() == "last\n"
    kept = {path.name: path.read_bytes() for path in tmp_path.glob("node.log.*")}
    assert kept == {f"node.log.{n}": letter * logs.LARGEST_BYTES for n, letter in [(1, b"e"), (2, b"d"), (3, b"c")]}
