"""Running and judging unmarked scripts. They leave no trace, so each is run again by plain Python, with no latency."""

from __future__ import annotations

import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path
from urllib.parse import urlsplit

from lookahead.bench.judge import Verdict
from lookahead.core import fixed_models
from lookahead.sim.client import SimClient
from lookahead.sim.settings import EFFECTS
from lookahead.sim.state import Entry


def env_for(sim: SimClient, run: str) -> dict[str, str]:
    return sim.env(run) | {"SEARCH_URL": f"{sim.url}/tools/search", "HOOK_URL": sim.hook_url(run)}


def marks_for(sim: SimClient) -> tuple[str, ...]:
    """Return what a company would set once for all its scripts: its model gateway and its search service."""
    return "models", "POST */tools/search", *fixed_models.marks([urlsplit(sim.url).netloc])


def judge(script: Path, args: Sequence[str], stdout: str, log: list[Entry], instant: SimClient) -> Verdict:
    """Compare a run's output and its simulator's `log` with those of a plain run on the `instant` one."""
    run = os.urandom(12).hex()
    with tempfile.TemporaryDirectory(prefix="rerun-") as folder:
        shutil.copytree(script.parent, folder, dirs_exist_ok=True)
        plain = subprocess.run(
            [sys.executable, script.name, *args],
            env=os.environ | env_for(instant, run) | {"PYTHONHASHSEED": "0", "no_proxy": "*"},
            cwd=folder,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
        )
        ended = time.time()
    expected = instant.log(run, forget=True)
    if plain.returncode or not expected:
        return Verdict([f"a plain run failed, or made no call: {plain.stderr[-200:]}"])
    consumed = _served(expected, log)
    if len(consumed) < len(expected):
        return Verdict([f"call {len(consumed)} of a plain run was not made"], len(expected))
    faults = ["output differs from a plain run"] * (plain.stdout != stdout) + _against_server(consumed, log)
    return Verdict(
        faults,
        len(consumed),
        plain=ended - expected[0]["start"] + sum(entry["seconds"] for entry in consumed),
        tokens_needed=sum(entry.get("billed", 0) for entry in consumed),
        model_needed=sum(entry["end"] - entry["start"] for entry in consumed if entry["tool"] == "ask"),
        model_spent=sum(entry.get("end", time.time()) - entry["start"] for entry in log if entry["tool"] == "ask"),
    )


def _request(entry: Entry) -> str:
    return json.dumps([entry["tool"], entry["args"]], sort_keys=True)


def _served(expected: list[Entry], log: list[Entry]) -> list[Entry]:
    """Return the first unused answer to each expected call, up to the first that has none."""
    unused = defaultdict(list)
    for entry in sorted((entry for entry in log if entry["status"] == "done"), key=lambda entry: -entry["end"]):
        unused[_request(entry)].append(entry)
    consumed = []
    for call in expected:
        if not (answers := unused[_request(call)]):
            break
        consumed.append(answers.pop())
    return consumed


def _against_server(consumed: list[Entry], log: list[Entry]) -> list[str]:
    faults, answered = [], 0.0
    for number, entry in enumerate(consumed):
        if entry["tool"] in EFFECTS and entry["start"] < answered:
            faults.append(f"call {number} ({entry['tool']}) started before the script reached it")
        answered = max(answered, entry["end"])
    if [entry for entry in log if entry["tool"] in EFFECTS] != [e for e in consumed if e["tool"] in EFFECTS]:
        faults.append("the server's side effects differ from the script's")
    return faults
