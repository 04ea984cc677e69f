"""Real scripts leave a node that is slow or about to be gone, and outlive a zone."""

import os
import re
import signal
import socket
import threading
from contextlib import contextmanager

import pytest
from support.clusters import running_cluster
from support.scripts import TOOLS
from support.waiting import wait_until
from transport.holding_server import HoldingServer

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
UNREPLAYABLE = {
    "prints": "print(os.getpid(), flush=True)",
    "sends": 'notify("log", str(os.getpid()))',
    "socket": 'socket.socket(type=socket.SOCK_DGRAM).sendto(b"once", ("127.0.0.1", int(sys.argv[1])))',
    "raises": 'open("pid", "w").write(str(os.getpid())); os.system("cp pid copy"); '
    'assert open("copy").read() == str(os.getpid())',
}
AROUND = """
import os, socket, sys
from agent_tools import ask, notify
{}
print(ask("second after " + ask("first")))
"""
HAS_A_TEMPORARY_FILE = """
import tempfile
from agent_tools import ask
with tempfile.NamedTemporaryFile("w") as file:
    print("second after ", end="", file=file, flush=True)
    answer = ask("first")
    print(ask(open(file.name).read() + answer))
"""
ALERTS_ONLY_IN_A_TRYOUT = """
import logging.handlers, sys
from agent_tools import ask
from lookahead.core import marks
logging.getLogger().addHandler(logging.handlers.HTTPHandler(sys.argv[1], "/alert", "POST"))
answer = ask("first")
if marks.runtime.steps.is_tryout:  # As a thread does that gets further there than in the script that is held.
    logging.error("alert")
print(ask("second after " + answer))
"""
REPEATS_UNTIL_TOLD = """
import itertools, os, sys
from agent_tools import ask, notify
os.system("head -c {size} /dev/urandom > data")
answer = ask("first")
for number in itertools.takewhile(lambda _: not os.path.exists(sys.argv[1]), itertools.count()):
    notify("log", str(number))
assert os.path.getsize("data") == {size}
print(ask("last after " + answer))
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
        self.client, self.sim, self.name = Client(cluster.config), scripts.sim, "run" + re.sub(r"\W", "", name)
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

    def finish(self, skipped_lines=0):
        self.sim.release()
        result, log = self.client.wait(self.name), self.sim.log(self.name)
        assert result.run.state == "finished"
        printed = result.stdout.decode().split("\n", skipped_lines)[-1]
        assert printed in [f"{call.get('result')}\n" for call in log if " after " in str(call["args"])]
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


@pytest.mark.parametrize("size", [10, 3_000_000])
def test_a_runner_that_is_told_to_stop_hands_over_a_script_before_its_next_call(cluster, begin, tmp_path, size):
    run = begin(REPEATS_UNTIL_TOLD.format(size=size), tmp_path / "enough")
    run.await_call()
    runner = run.stop_runner()
    run.sim.release()
    await_exit(cluster, runner)
    (tmp_path / "enough").touch()
    count, log = run.finish().count("notify"), run.sim.log(run.name)
    assert [call["args"]["text"] for call in log if call["tool"] == "notify"] == [*map(str, range(count))]
    assert sum(call["args"].get("prompt") == "first" for call in log) == 1 and run.runners()[-1] != runner


def test_a_tryout_sends_no_log_record(cluster, begin):
    with HoldingServer() as server:
        (run := begin(ALERTS_ONLY_IN_A_TRYOUT, server.url.removeprefix("http://"))).await_call()
        runner = run.stop_runner()
        assert run.finish() == ["ask", "ask"] and not server.events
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


@pytest.mark.parametrize("how", UNREPLAYABLE)
def test_a_script_that_cannot_be_replayed_is_left_to_finish(cluster, begin, how):
    with socket.socket(type=socket.SOCK_DGRAM) as server:
        server.bind(("127.0.0.1", 0))
        (run := begin(AROUND.format(UNREPLAYABLE[how]), server.getsockname()[1])).await_call()
        runner = run.stop_runner()
        assert run.finish(skipped_lines=how == "prints") == ["notify"] * (how == "sends") + ["ask", "ask"]
        server.sendto(b"end", server.getsockname())
        assert list(iter(lambda: server.recv(9), b"end")) == [b"once"] * (how == "socket")
    assert run.runners() == [runner]
    await_exit(cluster, runner)


def test_a_tryout_on_the_same_machine_spares_a_temporary_file(cluster, begin):
    (run := begin(HAS_A_TEMPORARY_FILE)).await_call()
    runner = run.stop_runner()
    assert run.finish() == ["ask", "ask"] and run.runners() == [runner]
    await_exit(cluster, runner)


def test_a_script_leaves_a_slow_runner(begin, tmp_path):
    (run := begin(ASKS_UNTIL_TOLD, tmp_path / "enough")).await_call()
    run.sim.release()
    [runner] = wait_until(run.runners)
    with stuttering(run.pids[runner]):
        wait_until(lambda: run.runners()[-1] != runner)
    (tmp_path / "enough").touch()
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
