"""Real scripts on a real cluster, whose gateway or runner is killed, paused or drained under them."""

import os
import signal

import pytest
from support.clusters import running_cluster
from support.scripts import TOOLS
from support.waiting import wait_until

from lookahead import Client
from lookahead.core.api import Conflict
from lookahead.store.base import Kind

CHAIN = """
from agent_tools import ask, notify
print("started", flush=True)
answer = ask("first")
notify("log", "once")
for later in [ask(f"{number} after {answer}") for number in range(6)]:
    print(later)
"""
COMMAND = """
import subprocess, sys
wait = f"touch {sys.argv[1]}/began; until [ -e {sys.argv[1]}/go ]; do sleep 0.1; done"
subprocess.run(f"{wait}; echo deployed >> {sys.argv[1]}/ledger", shell=True)
print("done")
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with running_cluster(tmp_path_factory.mktemp("cluster"), "--runners=2", "--gateways=2") as running:
        yield running


@pytest.fixture
def client(cluster):
    yield Client(cluster.config)
    for node in cluster.nodes():
        if node["pid"]:
            os.killpg(node["pid"], signal.SIGCONT)
    cluster.command("start", "gateway1", "gateway2", "runner1", "runner2")


def pid_of(cluster, name):
    return next(node["pid"] for node in cluster.nodes() if node["name"] == name)


def owner_of(client):
    def busy():
        return [node["name"] for node in client._backend._gateways.ask("nodes", "gateway") if node["running"]]

    return wait_until(lambda: len(names := busy()) == 1 and names[0])


@pytest.mark.parametrize("how", [signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM], ids=lambda how: how.name)
def test_a_script_and_its_shadow_outlive_their_gateway(cluster, client, scripts, how):
    sim, run = scripts.sim, f"moved-{how.name}"
    sim.script([{}, *["hold"] * 6], run=run, tool="ask")
    scripts.write(TOOLS.read_text(), TOOLS.name)
    client.submit(scripts.write(CHAIN), run_id=run, env=sim.env(run))

    def flying():
        return [call for call in sim.log(run) if call["tool"] == "ask"][1:]

    wait_until(lambda: len(flying()) == 6)
    os.killpg(pid_of(cluster, owner_of(client)), how)
    wait_until(lambda: client.show(run).epoch > 1)
    sim.release()
    result = client.wait(run)
    assert (result.code, len(result.stdout.splitlines())) == (0, 7)
    assert len(client.record(run, [Kind.PLACE]).places) == 1
    assert len(flying()) == 6
    assert sum(call["tool"] == "notify" for call in sim.log(run)) == 1


def test_a_command_in_flight_is_finished_whatever_becomes_of_every_gateway(cluster, client, scripts, tmp_path):
    run = client.submit(scripts.write(COMMAND), [str(tmp_path)])
    wait_until((tmp_path / "began").exists)
    for name in ("gateway1", "gateway2"):
        os.killpg(pid_of(cluster, name), signal.SIGKILL)
    (tmp_path / "go").touch()
    cluster.command("start", "gateway1")
    assert client.wait(run).stdout == b"done\n"
    assert (tmp_path / "ledger").read_text() == "deployed\n"


@pytest.mark.parametrize("then", ["wakes", "dies", "is gone for good"])
def test_a_run_cannot_be_settled_while_its_paused_runner_could_still_act(cluster, client, scripts, tmp_path, then):
    run = client.submit(scripts.write(COMMAND), [str(tmp_path)])
    wait_until((tmp_path / "began").exists)
    [place] = client.record(run, [Kind.PLACE]).places.values()
    os.killpg(paused := pid_of(cluster, place.runner), signal.SIGSTOP)
    assert client.wait(run).run.state == "parked"
    with pytest.raises(Conflict, match=rf"{place.runner} may be only paused.*--force"):
        client.settle(run, done=False)
    if then == "is gone for good":
        client.settle(run, done=False, force=True)
    os.killpg(paused, signal.SIGCONT if then == "wakes" else signal.SIGKILL)
    if then == "wakes":
        wait_until(lambda: 1 in client.record(run, [Kind.GONE]).gone)
    if then != "is gone for good":
        client.settle(run, done=False)
    (tmp_path / "go").touch()
    assert client.wait(run).stdout == b"done\n"
    assert (tmp_path / "ledger").read_text() == "deployed\n"
