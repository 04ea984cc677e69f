"""A restore can lose the row that says on which runner a script is alive."""

import os
import signal

import pytest
from support.clusters import primary
from support.waiting import wait_until

from lookahead import Client
from lookahead.client import Conflict

SESSIONS = "SELECT 1 FROM pg_stat_activity WHERE application_name LIKE 'gateway%'"


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="See docs/known-issues.md.")
def test_a_restored_run_is_not_settled_while_its_script_lives_on_a_silent_runner(start_cluster, scripts, tmp_path):
    cluster, file = start_cluster("--gateways=1", "--runners=1"), tmp_path / "store.backup"
    client = Client(cluster.config)
    cluster.command("stop", "runner1")
    run = client.submit(scripts.write("import time\nprint('on', flush=True)\ntime.sleep(600)"))
    cluster.command("backup", file)
    cluster.command("start", "runner1")
    wait_until(lambda: client.logs(run)[0])
    [runner] = cluster.nodes("runner")
    os.kill(runner["pid"], signal.SIGSTOP)
    try:
        cluster.command("stop", "gateway1", "--timeout=0")
        with primary(client.config) as store:
            wait_until(lambda: not store.execute(SESSIONS).fetchall())
        cluster.command("restore", file, "--replace", "--backup-only")
        cluster.command("start", "gateway1")
        assert client.show(run).state == "parked"
        with pytest.raises(Conflict):
            client.settle(run, done=False)
    finally:
        os.kill(runner["pid"], signal.SIGCONT)
