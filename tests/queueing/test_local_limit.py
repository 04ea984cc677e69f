"""Waiting for quota does not count against the time limit of a local run."""

import os
import subprocess

import pytest
from support.scripts import LOOKAHEAD
from support.waiting import wait_until

from lookahead.local.keeper import _QUEUED

SOURCE = """
import os, sys, time, urllib.request
from lookahead import tool

@tool(quota="model")
def ask():
    body = b'{"messages": [{"role": "user", "content": "a"}]}'
    request = urllib.request.Request(sys.argv[1] + "/v1/chat/completions", body, {"Authorization": "Bearer limit"})
    urllib.request.urlopen(request).read()

ask()
print("asked", flush=True)
"""
# Only the code that enforces the limit gets this clock. It stands still until the file `late` exists, and is then
# two hours ahead. That code pauses after each look at the limit, and says so if it has looked by the late clock.
CLOCK = """
import os, time, types
from lookahead.local import keeper
from lookahead.runner import family

began, is_late = time.monotonic(), False

def pause(self):
    global is_late
    if is_late:
        print("spared", flush=True)
    is_late = os.path.exists("late")
    return 0.05

family.time = keeper.time = types.SimpleNamespace(monotonic=lambda: began + 7200 * is_late)
family.Family.pause = pause
"""


@pytest.mark.parametrize(("wait", "is_excused"), [("ask()", True), ("time.sleep(3600)", False)])
def test_only_a_script_that_waits_for_its_rate_limit_outlives_its_time_limit(sim, tmp_path, wait, is_excused):
    (tmp_path / "script.py").write_text(SOURCE + wait)
    (tmp_path / "sitecustomize.py").write_text(CLOCK)
    options = "--run-id", "slow", "--quota", "model=1rpm", "--time-limit", "1h"
    env = os.environ | {"LOOKAHEAD_STATE": str(tmp_path / "state"), "PYTHONPATH": str(tmp_path)}
    command = [*LOOKAHEAD, "run", *options, "script.py", sim.url]
    with subprocess.Popen(command, cwd=tmp_path, env=env, stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout.readline() == b"asked\n"
            if is_excused:
                wait_until(lambda: _QUEUED.unpack((tmp_path / "state/runs/slow/queued").read_bytes())[1])
            (tmp_path / "late").touch()
            assert process.stdout.readline() == (b"spared\n" if is_excused else b"")
            assert is_excused or process.wait() == 124
        finally:
            process.terminate()


def test_a_quota_with_two_numbers_of_slots_is_refused(scripts):
    outcome = scripts.ahead(scripts.write(""), options=["--quota", "model=16,600"])
    assert outcome.code == 2 and "slots twice" in outcome.stderr
