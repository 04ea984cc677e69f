"""The tables of where the time went, from the reports of one load's generators and watchers."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from itertools import pairwise
from statistics import mean, median
from typing import Any

import msgspec

from lookahead.bench.figures import quantile
from lookahead.bench.load import Outcome
from lookahead.bench.usage import Sample
from lookahead.bench.waits import PARTS

Table = dict[str, dict[str, float | None]]  # By row, and then by column.
Report = dict[str, Any]
_SHARES = {"1%": 0.01, "median": 0.5, "90%": 0.9, "99%": 0.99}
_MOST_SPANS = 24


def tables(reports: Sequence[Report]) -> dict[str, Table]:
    """Return each table that has rows, by its title. The first load's timed span holds for all the reports."""
    loads = [report for report in reports if "lookahead" in report]
    if not loads:
        return {}
    options, zero = loads[0]["options"], loads[0]["lookahead"]["began"]
    start, end = options["warm_up"], options["warm_up"] + options["seconds"]
    runs = []
    for load in (report["lookahead"] for report in loads):
        for run in msgspec.convert(load["runs"], list[Outcome]):
            run.at += load["began"] - zero
            runs.append(run)
    timed = [run for run in runs if run.parts and start <= run.at < end]
    finished = sum(start <= run.at + run.wait < end for run in runs if not run.faults)
    sides = [report.get("lookahead") or report["nodes"] for report in reports if report.keys() & {"lookahead", "nodes"}]
    by_machine = {side.get("machine", ""): msgspec.convert(side["usage"], list[Sample]) for side in sides}
    spans = [[it for it in samples if start <= it.time - zero <= end] for samples in by_machine.values()]
    spans = [samples for samples in spans if len(samples) > 1]
    found = {
        "a script's wait, s": _waits(timed),
        "by script, s": _by_script(timed),
        "a run's longest stall, s": _stalls(runs, end),
        "runners' machines": _tail(timed),
        "machines, in shares of their time": _machines(spans),
        "nodes": _roles(spans, finished / (end - start)),
        "by the second": _course(runs, loads[0]["lookahead"].get("pulse", []), zero),
    }
    return {title: table for title, table in found.items() if table}


def _spread(values: Iterable[float]) -> dict[str, float | None]:
    values = list(values)
    return {name: quantile(values, share) for name, share in _SHARES.items()} | {
        "mean": mean(values) if values else None
    }


def _grouped(runs: Sequence[Outcome], key: Callable[[Outcome], str]) -> dict[str, list[Outcome]]:
    groups = defaultdict(list)
    for run in runs:
        groups[key(run)].append(run)
    return dict(sorted(groups.items()))


def _waits(runs: Sequence[Outcome]) -> Table:
    if not runs:
        return {}
    return {
        "in order": _spread(run.latency for run in runs),
        "the limit": _spread(run.limit for run in runs),
        "its wait": _spread(run.wait for run in runs),
        **{f"  {meaning}": _spread(run.parts[part] for run in runs) for part, meaning in PARTS.items()},
        "speedup": _spread(run.latency / run.wait for run in runs),
        "speedup at the limit": _spread(run.latency / run.limit for run in runs),
        "added to a call that is not early": _spread(seconds for run in runs for seconds in run.added),
    }


def _by_script(runs: Sequence[Outcome]) -> Table:
    return {
        script: {
            "runs": len(own),
            "speedup": median(run.latency / run.wait for run in own),
            "limit": median(run.latency / run.limit for run in own),
            **{part: mean(run.parts[part] for run in own) for part in PARTS},
        }
        for script, own in _grouped(runs, lambda run: run.script).items()
    }


def _stalls(runs: Sequence[Outcome], end: float) -> Table:
    """Set the runs that ended within the timed span beside the later ones, which a fault after that span meets."""

    def kind(run: Outcome) -> str:
        if run.at + run.wait < end:
            return "ended in the timed span or before"
        when = "later arrivals" if run.at >= end else "live at its end"
        return f"{when}, {'moved or restarted' if run.attempts > 1 else 'in one place'}"

    groups = _grouped([run for run in runs if run.parts], kind)
    return {name: {"runs": len(own)} | _spread(run.stall for run in own) for name, own in groups.items()}


def _tail(runs: Sequence[Outcome]) -> Table:
    read = [run for run in runs if run.host]
    ratios = [median(run.wait / run.limit for run in own) for own in _grouped(read, lambda run: run.host).values()]
    return {"median wait over the limit": _spread(ratios) | {"worst": max(ratios)}} if ratios else {}


def _machines(spans: Sequence[Sequence[Sample]]) -> Table:
    """Group the machines by the roles that they have."""
    groups = defaultdict(list)
    for first, *_, last in spans:
        if first.machine and last.machine:
            rates = {
                name: (value - first.machine[name]) / (last.time - first.time) for name, value in last.machine.items()
            }
            groups[", ".join(sorted(last.roles)) or "no node"].append(rates)
    return {
        roles: {
            "machines": len(rows),
            **{name: mean(row[name] for row in rows) for name in rows[0]},
            "busiest": max(row["computing"] for row in rows),
        }
        for roles, rows in sorted(groups.items())
    }


def _roles(spans: Sequence[Sequence[Sample]], runs_a_second: float) -> Table:
    cores: defaultdict[str, float] = defaultdict(float)
    peak: defaultdict[str, float] = defaultdict(float)
    for samples in spans:
        for role in {role for sample in samples for role in sample.roles}:
            uses = [sample.roles[role] for sample in samples if role in sample.roles]
            cores[role] += (uses[-1].cpu - uses[0].cpu) / (samples[-1].time - samples[0].time)
            peak[role] += max(use.megabytes for use in uses)
    return {
        role: {"cores": used, "CPU s a script": used / runs_a_second if runs_a_second else None, "peak MB": peak[role]}
        for role, used in sorted(cores.items())
    }


def _course(runs: Sequence[Outcome], pulse: Sequence[dict[str, float]], zero: float) -> Table:
    table: Table = {}
    for before, after in pairwise(pulse[:: len(pulse) // _MOST_SPANS + 1]):
        start, end = before["time"] - zero, after["time"] - zero
        row: dict[str, float | None] = {
            "arrived/h": round(3600 * sum(start <= run.at < end for run in runs) / (end - start)),
            "finished/h": round(
                3600 * sum(start <= run.at + run.wait < end for run in runs if not run.faults) / (end - start)
            ),
        }
        row |= {name: round(value) for name, value in after.items() if name not in ("time", "commits", "log_bytes")}
        if "commits" in before and "commits" in after:
            row["commits/s"] = round((after["commits"] - before["commits"]) / (end - start))
            row["log MB/s"] = (after["log_bytes"] - before["log_bytes"]) / (end - start) / 1e6
        table[f"{end:.0f}"] = row
    return table
