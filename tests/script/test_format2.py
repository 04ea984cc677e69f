"""The local runs that 0.2.0 stored, in clear, open whole and go on."""

import json
import shutil
from pathlib import Path

import pytest

from lookahead.core import vault
from lookahead.record import spool, trail

STORED = Path(__file__).with_name("format2")
RUNS = "finished", "interrupted", "parked"
STORED_BOOT, THIS_BOOT = b"6497bcd1-f67e-4bac-baf3-95da1c920a52\n", Path("/proc/sys/kernel/random/boot_id").read_bytes()


def restore(scripts, boot):
    """The runs, as a machine with this boot id would have left them."""
    shutil.copytree(STORED, runs := scripts.state / "runs", ignore=shutil.ignore_patterns("*.txt"))
    (runs / "finished/done").touch()
    for path in runs.glob("*/trail"):
        assert STORED_BOOT in path.read_bytes()
        path.write_bytes(b"".join(vault.frame(entry.replace(STORED_BOOT, boot)) for entry in spool.read(str(path))))


def resume(scripts, run):
    script = scripts.write((STORED / "script.txt").read_text())
    return scripts.ahead(script, run, options=["--run-id", run], env={"PYTHONHASHSEED": "1"}, cwd="/")


def settle(scripts, monkeypatch, run, done):
    monkeypatch.setenv("LOOKAHEAD_STATE", str(scripts.state))
    key = json.loads(scripts.cli("show", run, "--json").stdout)["unknown_call"]
    spool.append(run, trail.settlement(key, done=done))


def whole_output(run):
    return (STORED / run / "stdout").read_text().splitlines()[0] + "\nended\n"


@pytest.mark.parametrize("run", RUNS)
def test_it_is_listed_read_and_resumed(scripts, monkeypatch, run):
    restore(scripts, THIS_BOOT)
    listed = json.loads(scripts.cli("list", "--json").stdout)
    assert {each["id"]: each["state"] for each in listed} == dict(zip(RUNS, RUNS, strict=True))
    printed = (STORED / run / "stdout").read_text()
    assert scripts.cli("logs", run).stdout == printed
    if run == "parked":
        settle(scripts, monkeypatch, run, done=True)
    for _ in range(2):
        outcome = resume(scripts, run)
        assert outcome[:2] == (0, whole_output(run)), outcome.stderr
    assert scripts.cli("logs", run).stdout == outcome.stdout


def test_after_a_reboot_only_a_run_that_may_have_lost_power_needs_settling(scripts, monkeypatch):
    restore(scripts, THIS_BOOT[::-1])
    assert resume(scripts, "finished")[:2] == (0, whole_output("finished"))
    parked = resume(scripts, "interrupted")
    assert parked.code == 75 and "the machine went down" in parked.stderr
    settle(scripts, monkeypatch, "interrupted", done=False)
    assert resume(scripts, "interrupted")[:2] == (0, whole_output("interrupted"))
