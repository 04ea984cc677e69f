"""Real scripts leave a node that is slow or about to be gone, and outlive a zone."""

import os
import signal
import threading
from contextlib import contextmanager

import pytest
from support.clusters import running_cluster
from support.scripts import TOOLS
from support.waiting import wait_until

from lookahead import Client
from lookahead.store.base import Kind

CHAIN = """
from agent_tools import ask, notify
notify("log", "once")
print(ask("second after " + ask("first")))
"""
ASKS_UNTIL_TOLD = """
import os, sys, time
from agent_tools import ask, notify
notify("log", "once")
answer = "first"
while not os.path.exists(sys.argv[1]):
    answer = ask(answer)
    time.sleep(0.1)
print(ask("last after " + answer))
"""
COMMAND = """
import subprocess, sys
from agent_tools import ask
wait = f"touch {sys.argv[1]}/began; until [ -e {sys.argv[1]}/go ]; do sleep 0.1; done"
subprocess.run(f"{wait}; echo deployed >> {sys.argv[1]}/ledger", shell=True)
print(ask("second after " + ask("first")))
"""
SHARES_A_FILE = """
import sys
from agent_tools import ask
with open(sys.argv[1], "a", buffering=1) as ledger:
    print("before", file=ledger)
    print(ask("second after " + ask("first")))
    print("after", file=ledger)
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with running_cluster(tmp_path_factory.mktemp("cluster"), "--zones=3") as running:
        yield running


@pytest.fixture
def begin(cluster, scripts, request):
    """Submit a script whose first model call is held until the test releases it."""
    yield lambda source, *args: Run(cluster, scripts, request.node.name[-40:], source, [*map(str, args)])
    for node in (nodes := cluster.nodes()):
        if node["pid"]:
            os.killpg(node["pid"], signal.SIGCONT)
    cluster.command("start", *(node["name"] for node in nodes))


class Run:
    def __init__(self, cluster, scripts, name, source, args):
        self.client, self.sim, self.name = Client(cluster.config), scripts.sim, "run" + name
        self.pids = {node["name"]: node["pid"] for node in cluster.nodes()}
        self.sim.script(["hold"], run=self.name, tool="ask")
        scripts.write(TOOLS.read_text(), TOOLS.name)
        self.client.submit(scripts.write(source), args, run_id=self.name, env=self.sim.env(self.name))

    def await_call(self):
        wait_until(lambda: any(call["tool"] == "ask" for call in self.sim.log(self.name)))

    def runners(self):
        return [place.runner for _, place in sorted(self.client.record(self.name, [Kind.PLACE]).places.items())]

    def states(self, role):
        return {node["name"]: node for node in self.client._backend._gateways.ask("nodes", role)}

    def gateway(self):
        def busy():
            return [name for name, node in self.states("gateway").items() if node["running"]]

        return wait_until(lambda: len(names := busy()) == 1 and names[0])

    def stop_runner(self):
        [runner] = wait_until(self.runners)
        os.kill(self.pids[runner], signal.SIGTERM)
        wait_until(lambda: self.states("runner").get(runner, {}).get("state") in ("draining", None))
        return runner

    def finish(self):
        self.sim.release()
        result, log = self.client.wait(self.name), self.sim.log(self.name)
        assert result.run.state == "finished"
        assert result.stdout.decode() in [f"{call.get('result')}\n" for call in log if " after " in str(call["args"])]
        return [call["tool"] for call in log]


@contextmanager
def stuttering(pid):
    def stutter():
        while not over.wait(0.1):
            os.killpg(pid, signal.SIGSTOP)
            over.wait(0.9)
            os.killpg(pid, signal.SIGCONT)

    over, thread = threading.Event(), threading.Thread(target=stutter)
    thread.start()
    try:
        yield
    finally:
        over.set()
        thread.join()


def await_exit(cluster, name):
    wait_until(lambda: not next(node["pid"] for node in cluster.nodes() if node["name"] == name))


def test_a_runner_that_is_told_to_stop_hands_over_a_script_in_the_middle_of_a_call(cluster, begin):
    (run := begin(CHAIN)).await_call()
    runner = run.stop_runner()
    wait_until(lambda: run.runners()[-1] != runner)
    assert sorted(run.finish()) == ["ask", "ask", "notify"]
    await_exit(cluster, runner)


def test_a_runner_that_is_told_to_stop_lets_a_command_end(cluster, begin, tmp_path):
    run = begin(COMMAND, tmp_path)
    wait_until((tmp_path / "began").exists)
    runner = run.stop_runner()
    (tmp_path / "go").touch()
    run.await_call()
    assert run.finish() == ["ask", "ask"] and (tmp_path / "ledger").read_text() == "deployed\n"
    await_exit(cluster, runner)


def test_a_script_that_writes_outside_its_folder_is_left_to_finish(cluster, begin, tmp_path):
    (run := begin(SHARES_A_FILE, tmp_path / "ledger")).await_call()
    runner = run.stop_runner()
    assert run.finish() == ["ask", "ask"] and run.runners() == [runner]
    assert (tmp_path / "ledger").read_text() == "before\nafter\n"
    await_exit(cluster, runner)


def test_a_script_leaves_a_slow_runner(begin):
    (run := begin(CHAIN)).await_call()
    [runner] = wait_until(run.runners)
    with stuttering(run.pids[runner]):
        wait_until(lambda: run.runners()[-1] != runner)
    assert run.finish().count("notify") == 1


def test_a_run_leaves_a_slow_gateway(begin, tmp_path):
    (run := begin(ASKS_UNTIL_TOLD, tmp_path / "enough")).await_call()
    run.sim.release()
    with stuttering(run.pids[gateway := run.gateway()]):
        wait_until(lambda: run.gateway() != gateway)
    (tmp_path / "enough").touch()
    assert run.finish().count("notify") == 1


def test_a_run_outlives_a_zone_with_the_primary_and_its_runner_and_gateway(cluster, begin):
    (run := begin(CHAIN)).await_call()
    cluster.command("wait")
    [zone] = [node["zone"] for node in cluster.nodes("store") if node["primary"]]
    lost = {node["name"] for node in cluster.nodes() if node["zone"] == zone}
    for name in lost | {*wait_until(run.runners), run.gateway()}:
        os.killpg(run.pids[name], signal.SIGSTOP)
    assert run.finish().count("notify") == 1
