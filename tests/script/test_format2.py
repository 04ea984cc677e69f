"""The local runs that 0.2.0 stored, in clear, open whole and go on."""

import json
import shutil
from pathlib import Path

import pytest

from lookahead.script.journal import spool, trail

STORED = Path(__file__).with_name("format2")
RUNS = "finished", "interrupted", "parked"


@pytest.mark.parametrize("run", RUNS)
def test_it_is_listed_read_and_resumed(scripts, monkeypatch, run):
    shutil.copytree(STORED, scripts.state / "runs", ignore=shutil.ignore_patterns("*.txt"))
    listed = json.loads(scripts.cli("list", "--json").stdout)
    assert {each["id"]: each["state"] for each in listed} == dict(zip(RUNS, RUNS, strict=True))
    printed = (STORED / run / "stdout").read_text()
    assert scripts.cli("logs", run).stdout == printed
    if run == "parked":
        monkeypatch.setenv("LOOKAHEAD_STATE", str(scripts.state))
        [key] = (each["unknown_call"] for each in listed if each["id"] == run)
        spool.append(run, trail.settlement(key, done=True))
    script = scripts.write((STORED / "script.txt").read_text())
    for _ in range(2):
        outcome = scripts.ahead(script, run, options=["--run-id", run], env={"PYTHONHASHSEED": "1"}, cwd="/")
        assert outcome[:2] == (0, printed.splitlines()[0] + "\nended\n"), outcome.stderr
    assert scripts.cli("logs", run).stdout == outcome.stdout
