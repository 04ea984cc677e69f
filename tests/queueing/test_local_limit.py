"""Waiting for quota does not count against the time limit of a local run."""

import os
import subprocess

from support.scripts import LOOKAHEAD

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
ask()
"""


def test_a_script_that_waits_for_its_rate_limit_outlives_its_time_limit(sim, tmp_path):
    (tmp_path / "script.py").write_text(SOURCE)
    command = [*LOOKAHEAD, "run", "--quota", "model=1rpm", "--time-limit", "4", tmp_path / "script.py", sim.url]
    env = os.environ | {"LOOKAHEAD_STATE": str(tmp_path / "state")}
    with subprocess.Popen(command, env=env, stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout.readline() == b"asked\n"
            code = process.wait(6)
        except subprocess.TimeoutExpired:
            code = "still waiting"
        finally:
            process.terminate()
    assert code == "still waiting"


def test_a_quota_with_two_numbers_of_slots_is_refused(scripts):
    outcome = scripts.ahead(scripts.write(""), options=["--quota", "model=16,600"])
    assert outcome.code == 2 and "slots twice" in outcome.stderr
