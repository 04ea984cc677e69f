"""A run that starts in a crowd, and so has no sidecar until it needs one or can afford one."""

import json
import os
import signal
import sys

import pytest
from support.waiting import wait_until
from transport.odd_server import OddServer, reply

from lookahead.local import crowd

CROWDED = """
import sys
from lookahead.__main__ import main
from lookahead.local.crowd import Crowd
Crowd.is_here = lambda _: True
Crowd.take_turn = lambda _, __, answer=sys.argv.pop(1): answer == "idle"
main()
"""


def in_crowd(cores):
    return {"program": [sys.executable, "-c", CROWDED, cores]}


def shown(scripts):
    (run,) = json.loads(scripts.cli("list", "--json").stdout)
    return run["state"]


@pytest.fixture
def server():
    """It sends each answer in one write. One whose body lags is handed over as a stream, which needs the sidecar."""
    with OddServer() as server:
        server.answers["ask"] = lambda *_: reply(os.urandom(8).hex().encode())
        yield server


def test_a_run_that_never_needs_its_sidecar_is_recorded_all_the_same(scripts, server):
    path = scripts.write(f"""
        import urllib.request
        from lookahead import tool

        @tool(prefetch=True, quota="model")
        def ask(text):
            return urllib.request.urlopen("{server.url}/ask", text).read()

        print(ask(ask(b"one"))); exit(3)
    """)
    first = scripts.ahead(path, options=["--run-id=r"], **in_crowd("busy"))
    assert (first.code, first.stderr) == (3, "")
    assert not (scripts.state / "runs" / "r" / "record.db").exists()
    assert json.loads(scripts.cli("explain", "--json").stdout)["calls"] == 2
    assert shown(scripts) == "finished"
    again = scripts.ahead(path, options=["--run-id=r"])
    assert (again.code, again.stdout, len(server.seen)) == (3, first.stdout, 2)


@pytest.mark.parametrize("looks", [True, False])
def test_it_is_listed_while_it_runs_and_resumes_after_a_kill(scripts, start_sim, looks):
    scripts.sim = sim = start_sim()
    sim.script(["hold"], match="two")
    path = scripts.write("from agent_tools import ask, notify; ask('one'), ask('two'), notify('c', 'x'), print('done')")
    process = scripts.start("run", "--run-id=r", path, run="r", **in_crowd("busy"))
    sim.wait_for(lambda log: len(log) == 2)
    assert not looks or shown(scripts) == "running"
    process.send_signal(signal.SIGKILL)
    process.communicate()
    if looks:
        wait_until(lambda: shown(scripts) == "interrupted")
    assert scripts.ahead(path, options=["--run-id=r", "--sequential"], run="r").stdout == "done\n"
    assert [call["tool"] for call in sim.log()] == ["ask", "ask", "ask", "notify"]
    assert shown(scripts) == "finished"


def test_a_side_effect_wakes_the_sidecar(scripts):
    path = scripts.write("from agent_tools import ask, notify; notify('c', ask('one')); print('done')")
    outcome = scripts.ahead(path, options=["--run-id=r"], **in_crowd("busy"))
    assert (outcome.stdout, outcome.stderr, len(scripts.effects(outcome))) == ("done\n", "", 1)
    assert json.loads(scripts.cli("explain", "--json").stdout)["calls"] == 2
    assert not (scripts.state / "runs" / "r" / "sidecar.log").read_text()


def test_it_looks_ahead_once_the_cores_are_idle(scripts, start_sim):
    scripts.sim = sim = start_sim()
    sim.script(["hold"])
    process = scripts.start("run", scripts.write("from agent_tools import ask; ask('a'), ask('b')"), **in_crowd("idle"))
    sim.wait_for(lambda log: len(log) == 2)
    sim.release()
    assert process.communicate() == ("", "") and len(sim.log()) == 2


@pytest.fixture
def machine(tmp_path, monkeypatch):
    """Two cores, for which this process has waited eight times as long as it has run."""
    machine = {"now": 0.0, "idle": 0.0, "cpu": (0.5, 4.0)}
    monkeypatch.setenv("LOOKAHEAD_STATE", str(tmp_path))
    monkeypatch.setattr(crowd, "monotonic", lambda: machine["now"])
    monkeypatch.setattr(crowd, "time", lambda: 1000 + machine["now"])
    monkeypatch.setattr(crowd, "cpu_seconds", lambda _: machine["cpu"])
    monkeypatch.setattr(crowd, "_idle_seconds", lambda _: machine["idle"])
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: {0, 1})
    return machine


@pytest.mark.quick
def test_a_crowd_takes_both_company_and_a_lack_of_cpu(machine, tmp_path):
    first = crowd.Crowd()
    assert not first.is_here()
    os.utime(tmp_path / "crowd", (0, 999))
    assert first.is_here() and crowd.Crowd().is_here()
    machine["cpu"] = 0.5, 0.1
    assert not first.is_here()


@pytest.mark.quick
def test_when_a_run_in_a_crowd_gets_its_turn(machine, tmp_path):
    def gets_turn(silent_for=0.0, arrival=0, start=0, **changes):
        """After a second on busy cores, and then another with these changes."""
        machine.update(now=0.0, idle=0.0, cpu=(0.5, 4.0))
        run = crowd.Crowd()
        os.utime(tmp_path / "crowd", (0, 0))
        machine["now"] = 1.0
        assert not run.take_turn(0.0)
        machine.update({"now": 2.0} | changes)
        os.utime(tmp_path / "crowd", (start, arrival))
        return run.take_turn(silent_for)

    assert not gets_turn() and not gets_turn(silent_for=1.0)
    assert not gets_turn(idle=2.0, arrival=1001.9)
    assert not gets_turn(idle=2.0, start=1001) and gets_turn(idle=2.0, start=1001, silent_for=1.0)
    assert gets_turn(cpu=(11.0, 90.0)) and gets_turn(cpu=(0.5, 0.5)) and gets_turn(now=40.0)
    assert gets_turn(idle=2.0) and os.stat(tmp_path / "crowd").st_atime == 1002
