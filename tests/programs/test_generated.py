"""Generated programs give what a plain replay of their results gives, however often they are killed.

LOOKAHEAD_TEST_PROGRAMS=FIRST:LAST tries other seeds.
"""

import os
import random
import signal
import time

import pytest
from programs.generator import program
from support.scripts import overlap
from support.waiting import wait_until
from support.witnessed import Witnessed

SEEDS = range(*map(int, os.environ.get("LOOKAHEAD_TEST_PROGRAMS", "0:20").split(":")))
LATENCY = {"ask": (0.04, 0.5, 0.01, 0.15), "read_file": 0.01, "write_file": 0.02, "notify": 0.02}


@pytest.fixture
def witnessed(scripts, start_sim):
    scripts.sim = start_sim(latency=LATENCY, failure_rate=0.03, hang_up="never")
    return Witnessed(scripts)


def start(witnessed, path, options=()):
    return witnessed.scripts.start("run", "--run-id", "run", *options, path, env=witnessed.env("run"))


def finish(witnessed, path, process):
    stdout, stderr = process.communicate(timeout=200)
    witnessed.note("run", path, [], process.returncode, stdout, stderr)
    assert "Error" not in stderr, stderr


@pytest.mark.parametrize("seed", SEEDS)
def test_a_run_equals_its_plain_replay(witnessed, seed):
    path = witnessed.scripts.write(program(seed))
    quota = random.Random(seed).choice([1, 3, 64, 64])
    finish(witnessed, path, start(witnessed, path, ["--quota", f"model={quota}"]))
    assert witnessed.violations(quota=quota) == []
    assert witnessed.scripts.cli("verify", "run", env=witnessed.env("verify")).code == 0


@pytest.mark.parametrize("seed", SEEDS)
def test_a_killed_run_resumes_to_its_plain_replay(witnessed, seed):
    path, rng = witnessed.scripts.write(program(seed)), random.Random(seed)
    earlier = []
    for _ in range(3):
        point = witnessed.received("run") + rng.randint(1, 8)
        process = start(witnessed, path)
        wait_until(lambda: witnessed.received_by(process) >= point or process.poll() is not None)  # noqa: B023
        time.sleep(rng.uniform(0, 0.04))
        if process.poll() is None:
            os.killpg(process.pid, signal.SIGKILL)
        stdout, stderr = process.communicate(timeout=60)
        witnessed.note("run", path, [], process.returncode, stdout, stderr)
        witnessed.await_tidying()
        earlier += witnessed.attempts("run")
    finish(witnessed, path, start(witnessed, path))
    traces = witnessed.attempts("run")
    assert len(traces) > 1 and all(trace in traces for trace in earlier), "a resume has removed the evidence"
    assert witnessed.violations() == []


@pytest.mark.parametrize("seed", range(6))
def test_the_programs_leave_room_for_lookahead(witnessed, seed):
    """Without this, the tests above would pass on a runtime that never starts a call early."""
    scripts = witnessed.scripts
    # A side effect on anything may follow the first call, and would hold the next one back.
    source = "import witness\nwitness._ask.__lookahead_tool__.reads = ()\n" + program(seed)
    outcome = scripts.ahead(scripts.write(source), env=witnessed.env("run"), run="run", together=2)
    assert overlap(scripts.calls(outcome)) > 1


def test_the_checks_pass_on_plain_python(witnessed):
    for seed in range(3):
        name, path = f"run{seed}", witnessed.scripts.write(program(seed), f"program{seed}.py")
        outcome = witnessed.scripts.plain(path, env=witnessed.env(name))
        witnessed.note(name, path, [], outcome.code, outcome.stdout, outcome.stderr)
    assert witnessed.violations(quota=1) == []
