"""A run that was killed has not ended well, so the next run of its code does not start wide."""

import os
import signal
import subprocess
import sys

from support.waiting import until

from lookahead.core import learning

SCRIPT = """
import os, sys, time
from lookahead import tool

@tool(prefetch=True, quota="model")
def ask(number):
    time.sleep(0.02)

for number in range(3):
    ask(number)
os.kill(os.getpid(), int(sys.argv[1]))
"""


async def test_a_killed_script_forfeits_the_width_of_its_last_run(tmp_path):
    (script := tmp_path / "script.py").write_text(SCRIPT)

    def run(signal_number):
        command = [sys.executable, "-m", "lookahead", "run", "--quota=model=4", script, str(int(signal_number))]
        return subprocess.run(command, env=os.environ | {"LOOKAHEAD_STATE": str(tmp_path / "state")}).returncode

    def widths():
        files = [file for file in (tmp_path / "state").rglob("program-*") if not file.suffix]
        return [learning.unpack(file.read_bytes()).calls.get("model", 0) for file in files]

    assert run(0) == 0
    await until(lambda: 3 in widths())
    assert run(signal.SIGKILL) == -signal.SIGKILL
    await until(lambda: set(widths()) == {0})
