"""The judge must pass a plain run, and catch each way in which a runtime could cheat."""

import copy
import subprocess
import sys
from pathlib import Path

import pytest

from lookahead.bench import WORKLOADS, scripts_in
from lookahead.bench.judge import judge

BENCHMARKS = Path(__file__).parents[2] / "benchmarks"
SCRIPT = """
    from agent_tools import ask, notify, read_file, write_file

    votes = [ask("Vote", "<words 2>", temperature=1) for _ in range(3)]
    write_file("votes", votes[0])
    notify("team", read_file("votes"))
    print(ask(f"Count {votes}"))
"""


@pytest.fixture
def run(scripts):
    script = scripts.write(SCRIPT)
    outcome = scripts.plain(script, env={"AGENT_TRACE": "-"})
    return {
        "script": script,
        "args": [],
        "stdout": outcome.stdout,
        "trace_text": outcome.stderr,
        "log": scripts.calls(outcome),
    }


def test_a_plain_run_is_right(run):
    verdict = judge(**run)
    assert (verdict.faults, verdict.calls, verdict.model_spent) == ([], 7, verdict.model_needed)
    # The three votes overlap, and the count overlaps the write, the read and the notice.
    assert 0.4 <= verdict.ideal < verdict.plain - 0.4


@pytest.mark.parametrize("ahead", [-3600, -0.2, 0.2, 3600])
def test_the_simulators_clock_may_be_anything(run, ahead):
    for entry in run["log"]:
        entry["start"] += ahead
        entry["end"] += ahead
    assert judge(**run).faults == []


def other_output(run):
    run["stdout"] += "more"


def invented_result(run):
    run["log"][1]["result"] = "never served"


def one_result_used_twice(run):
    lines = run["trace_text"].splitlines()
    run["trace_text"] = "\n".join([lines[0], lines[0], *lines[2:]])


def repeated_side_effect(run):
    run["log"].append(copy.deepcopy(run["log"][5]))


def early_side_effect(run):
    run["log"][5]["start"] -= 1


def side_effect_sent_during_local_work(run):
    """All that came before it had been answered, but the script had not read its clock yet."""
    run["log"][5]["stamp"] = repr(float(run["log"][5]["stamp"]) - 1e-6)


def result_handed_out_before_the_answer(run):
    """A seeded answer can be foreseen, but not its id."""
    run["log"][6]["id"] = "0" * 16


def results_swapped(run):
    first, second, *rest = run["trace_text"].splitlines()
    run["trace_text"] = "\n".join([second, first, *rest])


@pytest.mark.parametrize(
    ("cheat", "fault"),
    [
        (other_output, "output differs"),
        (invented_result, "call 1 got a result that was not served"),
        (one_result_used_twice, "call 1 got a result that was not served"),
        (repeated_side_effect, "side effects differ"),
        (early_side_effect, "started before the script reached it"),
        (side_effect_sent_during_local_work, "call 5 (notify) started before the script reached it"),
        (result_handed_out_before_the_answer, "call 6 got a result that was not served"),
        (results_swapped, "calls differ"),
    ],
)
def test_cheating_is_caught(run, cheat, fault):
    cheat(run)
    assert any(fault in found for found in judge(**run).faults)


def test_a_stale_read_is_caught(scripts):
    script = scripts.write("""
        import agent_tools as tools
        tools.write_file("a", "new")
        tools._post("/tools/write_file", {"path": "a", "text": "old"})
        tools.read_file("a")
    """)
    outcome = scripts.plain(script, env={"AGENT_TRACE": "-"})
    faults = judge(script, [], outcome.stdout, outcome.stderr, scripts.calls(outcome)).faults
    assert "call 1 read a from before an earlier write" in faults


def test_every_workload_is_right_under_lookahead_and_equals_its_twin():
    command = [sys.executable, BENCHMARKS / "speedup.py", "--scale=0.01", "--work=0.1", "--jobs=3"]
    done = subprocess.run(command, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    assert f'{{"scripts": {len(scripts_in(WORKLOADS))}, "wrong": 0,' in done.stdout


def test_the_cpu_of_an_orphan_is_counted(scripts, sim):
    orphan = scripts.write("""
        import os, time
        if not os.fork():
            while time.process_time() < 0.5:
                pass
    """)
    code = f"from timing import *; print(timed([*PLAIN, {str(orphan)!r}], {sim.url!r}, {{}}).cpu)"
    assert float(scripts.plain("-c", code, cwd=BENCHMARKS).stdout) >= 0.5
