"""A run that an earlier release left unfinished resumes. Its server is gone, so no request can be sent again."""

import json
import pickle
import shutil
import sqlite3
from pathlib import Path

import pytest

from lookahead.core import vault
from lookahead.record import trail
from lookahead.record.older.tool_calls import PICKLED
from lookahead.record.trail import Leg
from lookahead.script.calls.outcomes import Differs, Outcomes

STORED = Path(__file__).with_name("format1")
REST = """running echo $ATTEMPT 69
[{'output': b'first\\n'}, {'output': b'second\\n'}] Counter({'echo': 2, 'exit': 1}) {1, 2, 3} 3 16
"""


@pytest.fixture
def resume(scripts):
    shutil.copytree(STORED, scripts.state / "runs/r", ignore=shutil.ignore_patterns("*.txt"))
    script = scripts.write((STORED / "script.txt").read_text())
    same = {"PYTHONHASHSEED": "1"}
    return lambda **env: scripts.ahead(script, options=["--run-id", "r"], env=same | env)


def test_it_goes_on_with_its_results_and_its_data(resume, scripts):
    assert resume(CRASH="", ATTEMPT="crashed again").code == -9
    second = resume(ATTEMPT="second")
    assert "another value of ATTEMPT" in resume(ATTEMPT="replayed").stderr
    how = {"env": {"PYTHONHASHSEED": "1", "ATTEMPT": "replayed"}}
    for outcome in second, scripts.cli("settle", "r", "--not-done", "--wait", **how):
        assert (outcome.code, outcome.stdout) == (0, (STORED / "stdout").read_text() + REST), outcome.stderr


def test_it_can_be_listed_and_shown(resume, scripts):
    assert [run["id"] for run in json.loads(scripts.cli("list", "--json").stdout)] == ["r"]
    assert scripts.cli("show", "r").code == 0 and scripts.cli("logs", "r").stdout.startswith("same-1 same-2")


def test_a_tool_that_could_reach_a_cursor_is_not_skipped():
    def restore(argument):
        leg = Leg(PICKLED, (pickle.dumps((0, "result", [])), ()))
        return Outcomes((abs, argument), None, "").restore(leg, lambda files: None)

    assert restore([]) == (0, "result")
    with pytest.raises(Differs, match="may have changed a Cursor"):
        restore(sqlite3.connect(":memory:").cursor())


def test_a_command_that_it_ran_outside_any_tool_is_not_run_again(attempts):
    (folder := attempts.scripts.state / "runs/r").mkdir(parents=True)
    step = trail.Step(
        1, 0, False, trail.OUTSIDE, "subprocess", "subprocess.0", "a subprocess", "script.py:1", "subprocess.0", 0
    )
    entries = trail.Start(1, bytes(32), "1", str(attempts.cwd)), step
    (folder / "trail").write_bytes(b"".join(vault.frame(trail.encode(entry)) for entry in entries))
    attempts.write("import subprocess\nsubprocess.run('echo ran >> $NOTES', shell=True)")
    assert "used before" in attempts.park() and attempts.notes() == []
    assert attempts.settle("--not-done").code == 0 and attempts.notes() == ["ran"]
