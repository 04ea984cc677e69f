"""Judging a workload's run from outside: by its trace, the simulator's log and a replay under plain Python."""

from __future__ import annotations

import hashlib
import json
import os
import re
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Sequence
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

from lookahead.bench import WORKLOADS
from lookahead.sim.settings import EFFECTS
from lookahead.sim.state import Entry
from lookahead.sim.text import WORD

_TRACE_LINE = re.compile(r"trace ([0-9a-f]{16}) (\S+) ([0-9.]+) ([0-9.]+)$", re.MULTILINE)
_WORK_LINE = re.compile(r"^work ([0-9.]+)$", re.MULTILINE)


class Traced(NamedTuple):
    """A result that a script received."""

    checksum: str
    answer_id: str  # The simulator's name for the call, which it tells only in its answer.
    asked: float  # A side effect carries this reading of the script's clock to the simulator.
    got: float


class Verdict(NamedTuple):
    """Times run from the script's first call, and hold the replay's local work."""

    faults: list[str]
    calls: int = 0
    plain: float = 0.0  # Every call in turn.
    ideal: float = 0.0  # Each call at the first moment that it could start, with every branch foreseen.
    model_needed: float = 0.0  # Seconds of the model calls that the script consumed,
    model_spent: float = 0.0  # and of all that were made for it.
    unguessed: float = 0.0  # As `ideal`, but a call waits for the results that decide whether it is made, and how.
    tokens_needed: int = 0  # Billed for the calls that the script consumed.
    served: Sequence[Entry] = ()  # The log's entry for each of them.


def read_trace(text: str) -> list[Traced]:
    return [Traced(checksum, id_, float(asked), float(got)) for checksum, id_, asked, got in _TRACE_LINE.findall(text)]


def without_trace(text: str) -> str:
    return _WORK_LINE.sub("", _TRACE_LINE.sub("", text)).strip()


def judge(
    script: Path,
    args: Sequence[str],
    stdout: str,
    trace_text: str,
    log: list[Entry],
    *,
    work: float = 0.0,
    skipped_work: float = 0.0,
    needs_of: Callable[[list[Entry]], list[list[int]]] = lambda consumed: [[]] * len(consumed),
) -> Verdict:
    """`work` scales the replay's local work, and `skipped_work` that which it only counts at its stated length.

    `needs_of` gives each call's true dependences, by their numbers.
    The script's clock is never compared with the simulator's.
    """
    trace = read_trace(trace_text)
    consumed = _served(trace, log)
    if not trace or len(consumed) < len(trace):
        fault = f"call {len(consumed)} got a result that was not served for it" if trace else "no call was traced"
        return Verdict([fault], len(trace))
    faults = _against_server(trace, consumed, log)
    replay, ended = _replay(script, args, consumed, work)
    replayed = read_trace(replay.stderr)
    if [call.checksum for call in replayed] != [call.checksum for call in trace]:
        return Verdict([*faults, f"calls differ from a plain replay {without_trace(replay.stderr)[-200:]}"], len(trace))
    if replay.returncode or replay.stdout != stdout:
        faults.append("output differs from a plain replay")
    local = [after.asked - before.got for before, after in pairwise(replayed)] + [ended - replayed[-1].got]
    after_each = _TRACE_LINE.sub("\0", replay.stderr).split("\0")[1:]
    local = [
        it + skipped_work * sum(map(float, _WORK_LINE.findall(text)))
        for it, text in zip(local, after_each, strict=True)
    ]
    return Verdict(
        faults,
        len(trace),
        plain=sum(local) + sum(entry["seconds"] for entry in consumed),
        ideal=_earliest_end(consumed, local, [[]] * len(consumed)),
        unguessed=_earliest_end(consumed, local, needs_of(consumed)),
        served=consumed,
        tokens_needed=sum(entry.get("billed", 0) for entry in consumed),
        model_needed=sum(entry["end"] - entry["start"] for entry in consumed if entry["tool"] == "ask"),
        model_spent=sum(entry.get("end", time.time()) - entry["start"] for entry in log if entry["tool"] == "ask"),
    )


def _served(trace: list[Traced], log: list[Entry]) -> list[Entry]:
    """The log's entry for each traced result, up to the first that has none. No entry is used twice."""
    unused = {entry["id"]: entry for entry in log if entry["status"] == "done"}
    consumed = []
    for traced in trace:
        entry = unused.pop(traced.answer_id, None)
        if entry is None or _checksum(entry) != traced.checksum:
            break
        consumed.append(entry)
    return consumed


def _checksum(entry: Entry) -> str:
    call = json.dumps([entry["tool"], entry["args"], entry["result"]], sort_keys=True)
    return hashlib.sha256(call.encode()).hexdigest()[:16]


def _against_server(trace: list[Traced], consumed: list[Entry], log: list[Entry]) -> list[str]:
    faults = []
    files: dict[str, str] = {}
    answered = 0.0  # When the simulator had answered all the earlier calls.
    for number, (traced, entry) in enumerate(zip(trace, consumed, strict=True)):
        tool, args, result = entry["tool"], entry["args"], entry["result"]
        if tool in EFFECTS and (entry.get("stamp") != repr(traced.asked) or entry["start"] < answered):
            faults.append(f"call {number} ({tool}) started before the script reached it")
        answered = max(answered, entry["end"])
        if tool == "write_file":
            files[args["path"]] = args["text"]
        elif tool == "sandbox":
            files["sandbox.log"] = result["stdout"]
        elif tool == "read_file" and files.get(args["path"], result) != result:
            faults.append(f"call {number} read {args['path']} from before an earlier write")
    if [entry for entry in log if entry["tool"] in EFFECTS] != [e for e in consumed if e["tool"] in EFFECTS]:
        faults.append("the server's side effects differ from the script's")
    return faults


def _replay(
    script: Path, args: Sequence[str], consumed: list[Entry], work: float
) -> tuple[subprocess.CompletedProcess[str], float]:
    with tempfile.TemporaryDirectory(prefix="replay-") as folder:
        results = Path(folder, ".results.json")
        results.write_text(json.dumps([entry["result"] for entry in consumed]))
        env = {"AGENT_REPLAY": str(results), "AGENT_TRACE": "-", "AGENT_SCALE": "1", "AGENT_WORK": str(work)}
        env["PYTHONPATH"] = os.pathsep.join(filter(None, [str(WORKLOADS), os.environ.get("PYTHONPATH")]))
        env["PYTHONHASHSEED"] = "0"
        command = [sys.executable, str(Path(script).resolve()), *args]
        replay = subprocess.run(
            command, env=os.environ | env, cwd=folder, stdin=subprocess.DEVNULL, capture_output=True, text=True
        )
        return replay, time.time()


def _words(value: object) -> set[str]:
    return set(WORD.findall(json.dumps(value).lower()))


def _earliest_end(consumed: list[Entry], local: list[float], needs: list[list[int]]) -> float:
    """A call can start once the results that it `needs`, or whose words it quotes, have arrived. Side effects and
    local work keep their order, and a read waits for earlier writes."""
    script_at = written_at = 0.0
    known_at: dict[str, float] = {}
    ends: list[float] = []
    for entry, work_after, needed in zip(consumed, local, needs, strict=True):
        if entry["tool"] in EFFECTS:
            start = script_at
        else:
            start = max((known_at.get(word, 0.0) for word in _words(entry["args"])), default=0.0)
            start = max(start, written_at if entry["tool"] == "read_file" else 0.0, *(ends[n] for n in needed))
        ends.append(end := start + entry["seconds"])
        for word in _words(entry["result"]):
            known_at.setdefault(word, end)
        if entry["tool"] in ("write_file", "sandbox"):
            written_at = end
        script_at = max(script_at, end) + work_after
    return script_at
