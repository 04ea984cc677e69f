"""A run that starts in a crowd, and so has no sidecar until it needs one or can afford one."""

import json
import signal
import sys

import pytest
from support.waiting import wait_until

from lookahead.core.messages import Began, Call, Exit, Need
from lookahead.local import dormant

CROWDED = """
import sys
from lookahead.__main__ import main
from lookahead.local import dormant
dormant.is_in_crowd = lambda *_: True
dormant.Dormant._is_affordable = lambda _, answer=sys.argv.pop(1): answer == "idle"
main()
"""


def in_crowd(cores):
    return {"program": [sys.executable, "-c", CROWDED, cores]}


def shown(scripts):
    (run,) = json.loads(scripts.cli("list", "--json").stdout)
    return run["state"]


def test_a_run_that_never_needs_its_sidecar_is_recorded_all_the_same(scripts):
    path = scripts.write("from agent_tools import ask; print(ask(ask('one'))); exit(3)")
    first = scripts.ahead(path, options=["--run-id=r"], **in_crowd("busy"))
    assert (first.code, first.stderr) == (3, "")
    assert not (scripts.state / "runs" / "r" / "record.db").exists()
    assert json.loads(scripts.cli("explain", "--json").stdout)["calls"] == 2
    assert shown(scripts) == "finished"
    again = scripts.ahead(path, options=["--run-id=r"])
    assert (again.code, again.stdout, scripts.calls(again)) == (3, first.stdout, [])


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


def test_when_the_sidecar_is_woken(tmp_path, monkeypatch):
    machine = {"now": 0.0, "idle": 0.0, "cpu": (0.5, 4.0)}
    monkeypatch.setattr(dormant, "monotonic", lambda: machine["now"])
    monkeypatch.setattr(dormant, "time", lambda: (tmp_path / "turns").stat().st_mtime + machine.get("turn", 1000))
    monkeypatch.setattr(dormant, "_cpu_seconds", lambda: machine["cpu"])
    monkeypatch.setattr(dormant.Dormant, "_idle_seconds", lambda _: machine["idle"])
    (tmp_path / "turns").touch()
    call = Call("ask", None, "")

    def wakes(*messages, **changes):
        """After a second on busy cores, and then another with these changes."""
        machine.update(now=0.0, idle=0.0, cpu=(0.5, 4.0), turn=1000)
        file = dormant.unrecorded.begin(str(tmp_path), "r", "script.py", ())
        sidecar = dormant.Dormant(file, str(tmp_path / "turns"), may_gain=True)
        machine["now"] = 1.0
        assert not sidecar.wake(is_waiting=True)
        machine.update({"now": 2.0} | changes)
        for message in messages:
            sidecar.keep(message, b"kept")
        return sidecar.wake(is_waiting=True) == b"\n" + b"kept" * len(messages)

    assert not wakes(Began(call, False))
    assert wakes(Began(call, False), Need("key", call, None))
    assert wakes(idle=1.0) and not wakes(Exit(0, {}), idle=1.0)
    assert not wakes(Began(call, False), idle=1.0, turn=0), "another run has just had its turn"
    assert wakes(idle=1.0, turn=0), "a long call waits for no turn"
    assert wakes(cpu=(11.0, 90.0)) and wakes(now=40.0)
