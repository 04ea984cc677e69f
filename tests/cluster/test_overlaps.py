"""Commands that overlap, or are given twice."""

import subprocess
from concurrent.futures import ThreadPoolExecutor

import psutil
from support.clusters import Cluster, running_cluster
from support.scripts import LOOKAHEAD
from support.waiting import wait_until

from lookahead import Client
from lookahead.cluster import layout
from lookahead.core.config import load
from lookahead.core.errors import UsageError

WAITS = "import os, sys, time\nprint('on', flush=True)\nwhile not os.path.exists(sys.argv[1]): time.sleep(0.1)"


def test_a_second_stop_waits_like_the_first(start_cluster, scripts, tmp_path):
    cluster, go = start_cluster("--gateways=1", "--runners=1"), tmp_path / "go"
    client = Client(cluster.config)
    run = client.submit(scripts.write(WAITS), [str(go)])
    wait_until(lambda: client.logs(run)[0])
    for _ in range(2):
        command = [*LOOKAHEAD, "cluster", "stop", "runner1", "--dir", cluster.dir]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as stop:
            assert "runner1 is" in stop.stderr.readline()
            stop.kill()
    go.touch()
    assert client.wait(run).run.attempts == 1


def test_two_ups_give_each_node_one_keeper(tmp_path):
    cluster = Cluster(tmp_path / "cluster")
    cluster.command("init", "--gateways=1", "--runners=1")
    with ThreadPoolExecutor(1) as pool:
        other = pool.submit(cluster.command, "up")
        with running_cluster(cluster.dir):
            other.result()
            commands = [process.info["cmdline"] or [] for process in psutil.process_iter(["cmdline"])]
            assert sum("lookahead.cluster.keeper" in one and str(cluster.config) in one for one in commands) == 10


def test_edits_of_cluster_toml_take_turns(tmp_path):
    def create(_):
        try:
            return layout.create(tmp_path / "cluster", runners=0).secret
        except UsageError:
            return None

    with ThreadPoolExecutor(8) as pool:
        [secret] = filter(None, pool.map(create, range(8)))
        config = load(tmp_path / "cluster")
        assert config.secret == secret
        added = {one.nodes[-1].name for one in pool.map(lambda _: layout.add_nodes(config, "runner", 1), range(16))}
    assert added == {node.name for node in load(config.path).of_role("runner")} and len(added) == 16
