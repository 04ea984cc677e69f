"""Ordinary scripts whose result a prefetch could change. The docstring of each says how."""

import json
import os
import select
import signal
from pathlib import Path

import pytest
from support.waiting import wait_until

HERE = Path(__file__).parent
SIGNALLED = {"ctrl_c.py", "killed.py"}
SCRIPTS = [path for path in sorted(HERE.glob("*/*.py")) if path.name not in SIGNALLED]


@pytest.mark.parametrize("path", SCRIPTS, ids=lambda path: f"{path.parent.name}-{path.stem}")
def test_gives_the_output_and_exit_code_of_plain_python(scripts, start_sim, path):
    if path.parent.name == "cases":
        scripts.sim = start_sim(output="seeded", latency={"ask": 0.05})
    assert scripts.same(path).code == 0


def until_ready(process):
    while (line := process.stdout.readline()) != "ready\n":
        assert line


def test_ctrl_c_interrupts_the_tool_which_cleans_up(scripts):
    process = scripts.start("run", HERE / "traps/ctrl_c.py")
    until_ready(process)
    assert (process.cwd / "scratch2").exists()
    os.killpg(process.pid, signal.SIGINT)
    assert process.communicate() == ("interrupted; scratch files: []\n", "")
    assert process.returncode == 130


def test_nothing_outlives_a_killed_script(scripts):
    process = scripts.start("run", HERE / "traps/killed.py")
    until_ready(process)

    def ours():
        found = []
        for folder in Path("/proc").glob("[0-9]*"):
            try:
                if (folder / "cwd").readlink() == process.cwd:
                    found.append(folder.name)
            except OSError:
                pass
        return found

    wait_until(lambda: len(ours()) > 1)
    process.kill()
    assert select.select([process.stdout], [], [], 60)[0] and process.stdout.read() == ""
    wait_until(lambda: not ours())


def test_explain_counts_calls_that_ran_in_order_without_http(attempts):
    attempts.write("""
        @tool(prefetch=True)
        def step(n):
            time.sleep(0.06)
            return n + 1
        print(step(step(step(0))))
    """)
    attempts.finish("--sequential")
    report = json.loads(attempts.cli("explain", "r", "--json").stdout)
    assert (report["calls"], report["early"]) == (3, 0)
    [stop] = [found for found in report["findings"] if found["kind"] == "stop"]  # A stall may add a dearer one.
    assert "3 calls" in stop["what"]
