"""What a restore tells its operator, and what it refuses after an earlier one to the wrong backup."""

import os
import signal

import pytest
from support.clusters import running_cluster, wait_for_archive
from support.waiting import wait_until

from lookahead import Client
from lookahead.core.config import load
from lookahead.core.errors import UsageError

WAITS = """
import os, sys, time
print("began", flush=True)
while not os.path.exists(sys.argv[1]):
    time.sleep(0.05)
"""
ONE_OF_EACH = "--gateways=1", "--runners=1"


def restore(cluster, *arguments):
    cluster.command("stop", "gateway1")
    wait_for_archive(load(cluster.config))
    try:
        return cluster.command("restore", "--replace", *arguments)
    finally:
        cluster.command("start", "gateway1")


def test_a_later_backup_is_not_lost_to_an_archive_that_has_followed_the_restore_of_an_older_one(scripts, tmp_path):
    with running_cluster(tmp_path / "cluster", *ONE_OF_EACH) as cluster:
        client, older, later = Client(cluster.config), tmp_path / "older", tmp_path / "later"
        client.submit(script := scripts.write(WAITS), [str(tmp_path / "go")], run_id="r")
        wait_until(lambda: client.logs("r")[0])
        cluster.command("backup", older)
        (tmp_path / "go").touch()
        assert client.wait("r").code == 0 and client.show("r").restored is None
        cluster.command("backup", later)
        assert "parked until you settle" in restore(cluster, older, "--backup-only")
        assert (client.show("r").state, client.show("r").restored_from) == ("parked", "a backup")
        with pytest.raises(AssertionError, match="has set back r in the archive"):
            restore(cluster, later)
        restore(cluster, later, "--backup-only")
        assert client.show("r").state == "finished"
        restore(cluster, older)
        client.run(script, [str(tmp_path / "go")], run_id="new")
        shown = scripts.cli("show", "--cluster", cluster.config, "r").stdout
        assert "finished" in shown and "from a backup and the archive" in shown
        assert client.show("new").restored is None


def test_a_batch_that_was_cancelled_at_the_backup_says_that_its_rows_may_have_run(scripts, tmp_path):
    with running_cluster(tmp_path / "cluster", *ONE_OF_EACH) as cluster:
        client, go = Client(cluster.config), tmp_path / "go"
        client.submit_batch(scripts.write(WAITS), [], each=[str(go)] * 3, name="b", max_live=1)
        client.cancel_batch("b")
        cluster.command("backup", tmp_path / "store.backup")
        go.touch()
        client.resume_batch("b")
        assert client.wait_batch("b").has_succeeded
        cluster.command("stop", "gateway1")
        (cluster.dir / "data/gateway1/mark").unlink()  # So it cannot tell that the store has gone back.
        restore(cluster, tmp_path / "store.backup", "--backup-only")
        assert "may have run" in client.batch("b").reason


def test_a_retry_parks_before_what_a_restored_run_may_have_done_though_that_run_was_cancelled(scripts, tmp_path):
    script = scripts.write(WAITS + "os.system(f'echo paid >> {sys.argv[2]}')\n")
    with running_cluster(tmp_path / "cluster", *ONE_OF_EACH) as cluster:
        client, paid = Client(cluster.config), tmp_path / "paid"
        client.submit(script, [str(tmp_path / "go"), str(paid)], run_id="r")
        wait_until(lambda: client.logs("r")[0])
        cluster.command("backup", tmp_path / "store.backup")
        (tmp_path / "go").touch()
        assert client.wait("r").code == 0
        restore(cluster, tmp_path / "store.backup", "--backup-only")
        with pytest.raises(UsageError, match="no call to count as done"):
            client.settle("r", done=True, force=True)
        client.cancel("r")
        assert scripts.cli("retry", "--cluster", cluster.config, "--wait", "r").code == 75
        assert paid.read_text() == "paid\n"


def test_the_store_can_be_restarted_while_the_archive_is_frozen(tmp_path):
    with running_cluster(tmp_path / "cluster", "--gateways=1", "--runners=0") as cluster:
        os.killpg(cluster.nodes("archive")[0]["pid"], signal.SIGSTOP)
        standby = next(node for node in cluster.nodes("store") if not node["primary"])
        cluster.command("restart", standby["name"])
        assert standby["pid"] not in [node["pid"] for node in cluster.nodes("store") if node["ready"]]
