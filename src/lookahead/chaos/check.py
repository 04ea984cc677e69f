"""Holds a record against the promises. It reads files only, and knows nothing of how the runtime works."""

from __future__ import annotations

import json
import os
import subprocess
import sys
import tempfile
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise, zip_longest
from pathlib import Path
from typing import Any, NamedTuple

import msgspec

from lookahead.chaos.record import Answer, Fault, Received, Record, Run, Served, read_traces
from lookahead.core.errors import PARKED

_STREAM_CUT = "this streamed answer was cut off"
_CALL_CUT = "Find out whether it took effect"
PROMISES = {
    "sequential": "1. Output and exit code equal a sequential run's, each byte once",
    "effects": "2. Side effects run in program order, once each",
    "saved": "3. A consumed result is never lost, changed or asked for again",
    "quota": "4. The server never sees more than its quota",
    "recovery": "Every run ends, and parks only if its relay was lost, or a runner during a commit",
}
EFFECTS = ("write_file", "notify")
_LOSSLESS, _FATAL = ("drain:", "skew:"), ("kill:", "unplug:")
STRAGGLING_SECONDS = 10.0
"""How long after a fault a relay that it hit may still send what it had queued."""


class Violation(NamedTuple):
    promise: str
    run: str
    detail: str


class Hits(NamedTuple):
    runs: int
    hit: int
    parked: int  # Of those that were hit.


Finding = tuple[str, str]


def check(folder: Path) -> list[Violation]:
    record, traces = Record.load(folder), read_traces(folder / "traces")

    def judge(name: str) -> list[Violation]:
        run, files = record.runs[name], (folder / "traces").rglob(f"{name}@*.jsonl")
        runners = {file.stem.partition("@")[2].rpartition("-")[0] for file in files}
        found = *_check_run(folder / "script", run, traces[name], record.faults), *_parks(run, runners, record.faults)
        return [Violation(promise, name, detail) for promise, detail in found]

    with ThreadPoolExecutor(4) as pool:
        violations = [violation for found in pool.map(judge, record.runs) for violation in found]
    if record.refused or (record.quota is not None and record.peak > record.quota):
        detail = f"it held {record.peak} calls at once and refused {record.refused}, with a quota of {record.quota}"
        violations.append(Violation("quota", "", detail))
    if not record.runs:
        violations.append(Violation("recovery", "", "the record has no runs"))
    return violations + [Violation("recovery", "", f"{node} did not come back") for node in record.unrecovered]


def _check_run(
    scripts: Path, run: Run, attempts: list[list[Received]], faults: list[Fault] | None
) -> Iterator[Finding]:
    last = run.answers[-1]
    finished = last.code not in (None, PARKED)
    whole = max(attempts, key=len, default=[])
    calls = _calls(whole)
    if not finished:
        yield "recovery", f"it never finished: {last.stderr.strip()[-300:]}"
    else:
        yield from _plain_replay(scripts, run, whole)
    if run.was_lost:
        yield "saved", "the cluster had confirmed it, and later did not know it"
    yield from _true_results(calls, run.served)
    yield from _effects(calls, run.served, finished)
    yield from _rows(calls, run.rows, finished)
    yield from _same_in_every_attempt(calls, attempts)
    yield from _not_asked_again(calls, run.served, faults)


def _calls(attempt: list[Received]) -> list[Received]:
    """Local draws are left out: one that no call or output has used yet may be drawn afresh."""
    return [entry for entry in attempt if entry.tool != "local"]


def _plain_replay(scripts: Path, run: Run, whole: list[Received]) -> Iterator[Finding]:
    with tempfile.NamedTemporaryFile() as trace, tempfile.TemporaryDirectory() as empty:
        trace.write(msgspec.json.Encoder().encode_lines(whole))
        trace.flush()
        plain = subprocess.run(
            [sys.executable, "-B", str(scripts.resolve() / run.script), *run.args],
            env={**os.environ, "WITNESS_REPLAY": trace.name},
            cwd=empty,
            capture_output=True,
            text=True,
        )
    *earlier, last = run.answers
    printed = _without_cut_lines(last.stdout, plain.stdout, earlier)
    if (printed, last.code) != (plain.stdout, plain.returncode):
        yield (
            "sequential",
            f"{_difference(printed, plain.stdout)}; exit code {last.code}, replay's {plain.returncode}; "
            f"stderr {last.stderr[-300:]!r}, replay's {plain.stderr[-300:]!r}",
        )
    has_cut_stream = any(answer.code == PARKED and _STREAM_CUT in answer.stderr for answer in earlier)
    for answer in earlier:
        # A client that comes after the run has finished is not given the start of a stream that was cut off.
        kept = _without(run.superseded if has_cut_stream else [], answer.stdout)
        if not last.stdout.startswith((answer.stdout, kept)):
            yield "saved", f"output was shown and then changed: {_difference(answer.stdout, last.stdout)}"
    if run.reread and (run.reread.stdout, run.reread.code) != (printed, last.code):
        yield "saved", f"asked again, it exits {run.reread.code}: {_difference(run.reread.stdout, printed)}"


def _without(ranges: list[tuple[int, int]], output: str) -> str:
    data = bytearray(output.encode())
    for start, end in reversed(ranges):
        del data[start:end]
    return data.decode(errors="replace")


def _without_cut_lines(output: str, plain: str, earlier: list[Answer]) -> str:
    """The start of a stream that was printed, cut off and settled stays in a live reader's output, on its own line."""
    lines, wanted, removed = output.split("\n"), plain.split("\n"), 0
    for answer in earlier:
        *whole, half = answer.stdout.split("\n")
        at, is_cut = len(whole) - removed, answer.code == PARKED and _STREAM_CUT in answer.stderr
        if is_cut and half and lines[at : at + 1] == [half] != wanted[at : at + 1]:
            del lines[at]
            removed += 1
    return "\n".join(lines)


def _difference(got: str, wanted: str) -> str:
    for number, (one, other) in enumerate(zip_longest(got.split("\n"), wanted.split("\n")), 1):
        if one != other:
            return f"line {number} is {one!r}, not {other!r}"
    return "the output is the same"


def _parks(run: Run, runners: set[str], faults: list[Fault] | None) -> Iterator[Finding]:
    for answer in run.answers:
        if answer.code != PARKED:
            continue
        if faults is None:
            if not (_CALL_CUT in answer.stderr or _STREAM_CUT in answer.stderr):
                yield "recovery", f"it parked for something that no fault explains: {answer.stderr.strip()[-300:]}"
        elif not any(_explains(fault, run, runners, answer) for fault in _during(run, answer, faults)):
            yield "recovery", f"it parked though its relay was not lost: {answer.stderr.strip()[-300:]}"


def _explains(fault: Fault, run: Run, runners: set[str], park: Answer) -> bool:
    """Only a lost relay can leave a request's outcome unknown, and only a lost runner that of a commit.

    The server has to have heard from that very relay at the run's last side effect or since, and the run must not
    have gone on to make side effects after the fault.
    """
    effects = [call.start for call in _served_effects(run.served) if call.start < park.ended]
    if fault.name.startswith(_LOSSLESS) or sum(start > fault.ended for start in effects) > 1:  # One may land late.
        return False
    if "a commit" in park.stderr and not runners.isdisjoint(fault.nodes):
        return True
    latest = [call for call in run.served if max(effects, default=0) <= call.start < park.ended]
    return _has_relay(fault) and (any(map(fault.hit_sender_of, latest)) if latest else "relay" in fault.roles)


def _has_relay(fault: Fault) -> bool:
    """Tell whether it hit a node that can relay. A gateway does while no relay node serves."""
    return "relay" in fault.roles or "gateway" in fault.roles


def _during(run: Run, answer: Answer, faults: list[Fault]) -> list[Fault]:
    began = run.answers[0].began - STRAGGLING_SECONDS
    return [fault for fault in faults if fault.began < answer.ended and fault.ended > began]


def count_hits(folder: Path) -> dict[str, Hits]:
    """For each script. A run was hit if it began again or parked while a runner had a fault."""
    record, traces = Record.load(folder), read_traces(folder / "traces")
    counts: dict[str, Hits] = {}
    for name, run in sorted(record.runs.items(), key=lambda item: item[1].script):
        parked = any(answer.code == PARKED for answer in run.answers)
        faults = _during(run, run.answers[-1], record.faults or [])
        hit = (parked or len(traces[name]) > 1) and (record.faults is None or any("runner" in f.roles for f in faults))
        runs, hits, parks = counts.get(run.script, (0, 0, 0))
        counts[run.script] = Hits(runs + 1, hits + hit, parks + (hit and parked))
    return counts


def _rows(calls: list[Received], rows: list[tuple[int, int, str]] | None, finished: bool) -> Iterator[Finding]:
    """The database has each committed row once, and the script has counted them rightly."""
    inserted: list[tuple[int, int, str]] = []
    committed = 0
    for call in calls:
        if call.tool == "insert":
            inserted.append((call.args["batch"], call.args["place"], call.args["text"]))
        elif call.tool == "commit":
            committed = len(inserted)
        elif call.tool == "count" and call.result != len(inserted):
            yield "sequential", f"it counted {call.result} rows after inserting {len(inserted)}"
    if rows is not None and rows != inserted[:committed] and (finished or rows != inserted):
        yield "effects", f"the database has {rows}, and the script committed {inserted[:committed]}"


def _true_results(calls: list[Received], served: list[Served]) -> Iterator[Finding]:
    """Each occurrence has an answer of its own from the server, and each read saw the last write."""
    answers = Counter(_answer(call.args, call.result) for call in served if call.tool == "ask")
    files: dict[str, str] = {}
    first_contents = {(call.args["path"], call.result) for call in served if call.tool == "read_file"}
    written = {call.args["text"] for call in served if call.tool == "write_file"}
    for call in calls:
        if call.tool == "ask":
            answers[answer := _answer(call.args, call.result)] -= 1
            if answers[answer] < 0:
                yield "sequential", f"the script got {answer} more often than the server sent it"
        elif call.tool in ("write_file", "publish"):
            files[call.args["path"]] = call.args["text"]
        elif call.tool == "read_file":
            path = call.args["path"]
            unwritten = (path, call.result) in first_contents and call.result not in written
            if not (call.result == files[path] if path in files else unwritten):
                yield "sequential", f"a read of {path} gave {call.result!r}; its last write was {files.get(path)!r}"


def _answer(args: dict[str, Any], result: object) -> str:
    return json.dumps([args["prompt"], result])


def _requests(call: Received) -> list[tuple[str, str]]:
    tools = EFFECTS if call.tool == "publish" else (call.tool,) if call.tool in EFFECTS else ()
    return [(tool, call.args["text"]) for tool in tools]


def _served_effects(served: list[Served]) -> list[Served]:
    return sorted((call for call in served if call.tool in EFFECTS), key=lambda call: call.start)


def _effects(calls: list[Received], served: list[Served], finished: bool) -> Iterator[Finding]:
    effects = _served_effects(served)
    wanted = [request for call in calls for request in _requests(call)]
    seen = [(call.tool, call.args["text"]) for call in effects]
    under_way = 0 if finished else len(EFFECTS)  # The script has not been given the result of its last one.
    if seen[: len(wanted)] != wanted or len(seen) > len(wanted) + under_way:
        place, (got, made) = next((n, p) for n, p in enumerate(zip_longest(seen, wanted), 1) if p[0] != p[1])
        yield "effects", f"side effect {place} at the server is {got}, and in the script {made}"
    for (tool, call_id), times in Counter((call.tool, call.args["id"]) for call in effects).items():
        if times > 1 and call_id is not None:  # Plain Python gives none.
            yield "effects", f"the server got {tool} with call id {call_id} {times} times"
    for one, following in pairwise(effects):
        if one.end is None or following.start < one.end:
            yield "effects", f"{following.tool} {following.args} started before {one.tool} {one.args} had ended"


def _same_in_every_attempt(calls: list[Received], attempts: list[list[Received]]) -> Iterator[Finding]:
    for attempt in attempts:
        for number, (one, other) in enumerate(zip(_calls(attempt), calls, strict=False), 1):
            if one != other:
                yield "saved", f"call {number} was {one} in one attempt and {other} in another"
                break


def _not_asked_again(calls: list[Received], served: list[Served], faults: list[Fault] | None) -> Iterator[Finding]:
    """A side effect at the server proves that every call before it was consumed, so no clocks need to agree."""
    effects, made = _served_effects(served), 0
    consumed: dict[str, float] = {}
    for call in calls:
        if call.once and made < len(effects):
            consumed[call.args["prompt"]] = effects[made].start
        made += len(_requests(call))
    for request in served:
        prompt = request.args.get("prompt", "")
        late = request.start - consumed.get(prompt, float("inf"))
        if late > 0 and not any(_held_back(fault, request, consumed[prompt]) for fault in faults or ()):
            yield "saved", f"{prompt!r} was asked {late:.1f} s after it was consumed"


def _held_back(fault: Fault, request: Served, consumed: float) -> bool:
    """Whether it came from a relay that lived on, out of touch, from before the answer was consumed."""
    is_away = _has_relay(fault) and not fault.name.startswith(_LOSSLESS + _FATAL) and fault.began < consumed
    return is_away and fault.hit_sender_of(request) and request.start <= fault.ended + STRAGGLING_SECONDS
