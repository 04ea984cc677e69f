"""The figures of one load, from the outcomes of its runs."""

from __future__ import annotations

import math
from collections import defaultdict
from collections.abc import Iterable, Sequence
from statistics import median
from typing import TYPE_CHECKING, Any

from lookahead.sim.client import most_at_once

if TYPE_CHECKING:
    from lookahead.bench.load import Outcome
    from lookahead.bench.usage import Sample

Figures = dict[str, Any]


def quantile(values: Iterable[float], share: float) -> float | None:
    """The least value that this share of them does not exceed."""
    ordered = sorted(values)
    return ordered[max(0, math.ceil(share * len(ordered)) - 1)] if ordered else None


def of_runs(outcomes: Sequence[Outcome], start: float, end: float, slots: int | None) -> Figures:
    """Every run is checked, but only those that arrived between `start` and `end` are timed."""
    right = [outcome for outcome in outcomes if not outcome.faults]
    timed = [outcome for outcome in right if start <= outcome.at < end]
    needed, spent = sum(o.model_needed for o in timed), sum(o.model_spent for o in timed)
    tokens = sum(outcome.tokens_needed for outcome in timed)
    waits = [wait for outcome in timed for wait in outcome.quota_waits]
    model_calls = ({"start": s, "end": e, "status": "done"} for outcome in outcomes for s, e in outcome.model_calls)
    ended = sum(start <= ended_at < end for outcome in outcomes for _, ended_at in outcome.model_calls)
    return {
        "runs": len(outcomes),
        "runs_timed": len(timed),
        "runs_wrong": len(outcomes) - len(right),
        "runs_resumed": sum(outcome.attempts > 1 for outcome in outcomes),
        "offered_an_hour": round(3600 * sum(start <= outcome.at < end for outcome in outcomes) / (end - start)),
        "finished_an_hour": round(3600 * sum(start <= o.at + o.wait < end for o in right) / (end - start)),
        "last_result_s": max((outcome.at + outcome.wait for outcome in right), default=None),
        "wait_median_s": quantile((outcome.wait for outcome in timed), 0.5),
        "wait_p99_s": quantile((outcome.wait for outcome in timed), 0.99),
        "first_call_median_s": quantile((outcome.first_call for outcome in timed), 0.5),
        "first_call_p99_s": quantile((outcome.first_call for outcome in timed), 0.99),
        "result_saved_p99_s": quantile((seconds for outcome in timed for seconds in outcome.saving), 0.99),
        "needed_calls": sum(outcome.calls for outcome in timed),
        "of_them_in_timelines_read": sum(outcome.spans for outcome in timed),
        "needed_calls_that_waited": len(waits),
        "of_them_behind_a_guess": sum(outcome.behind_guess for outcome in timed),
        "side_effects_behind_own_lookups": sum(outcome.effects_held for outcome in timed),
        "longest_quota_wait_s": max(waits, default=0.0),
        "needed_share_of_quota": needed / slots / (end - start) if slots else None,
        "extra_model_time": spent / needed - 1 if needed else None,
        "extra_tokens": sum(o.tokens_billed for o in timed) / tokens - 1 if tokens else None,
        "model_calls_a_second": ended / (end - start),
        "most_model_calls_at_once": most_at_once(model_calls),
        "calls_refused_by_server": sum(outcome.refused for outcome in outcomes),
        "generator_late_p99_s": quantile((outcome.late for outcome in outcomes), 0.99),
    }


def of_speedups(outcomes: Sequence[Outcome], plain: Sequence[float | None], start: float, end: float) -> Figures:
    """`plain` has the baseline's wait for each arrival, or None where that run went wrong."""
    by_script = defaultdict(list)
    for outcome, wait in zip(outcomes, plain, strict=True):
        if wait and not outcome.faults and start <= outcome.at < end:
            by_script[outcome.script].append(wait / outcome.wait)
    speedups = [speedup for own in by_script.values() for speedup in own]
    return {
        "median": quantile(speedups, 0.5),
        "worst_1_percent": quantile(speedups, 0.01),
        "worst": min(speedups, default=None),
        "median_by_script": {script: median(own) for script, own in sorted(by_script.items())},
    }


def of_roles(samples: Sequence[Sample], began: float = 0.0, outcomes: Sequence[Outcome] = ()) -> Figures:
    """What the nodes on this machine used. Memory for a script is that of the runners above their idle level."""
    figures: Figures = {}
    for role in sorted({role for sample in samples for role in sample.roles}):
        uses = [sample.roles[role] for sample in samples if role in sample.roles]
        figures[f"{role}_cpu_s"] = uses[-1].cpu
        figures[f"{role}_cores"] = uses[-1].cpu / (samples[-1].time - samples[0].time)
        figures[f"{role}_peak_mb"] = max(use.megabytes for use in uses)
        figures[f"{role}_peak_descriptors"] = max(use.descriptors for use in uses)
    live = [
        (sum(o.at + o.first_call <= sample.time - began < o.at + o.wait for o in outcomes), sample.roles["runner"])
        for sample in samples
        if "runner" in sample.roles
    ]
    if live and (busiest := max(live, key=lambda pair: pair[0]))[0]:
        figures["most_live_scripts"] = busiest[0]
        figures["mb_for_a_live_script"] = (busiest[1].megabytes - live[0][1].megabytes) / busiest[0]
    return figures
