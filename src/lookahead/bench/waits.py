"""Splits a run's wait into parts that add up, from the script's trace and the simulator's log."""

from __future__ import annotations

from collections.abc import Sequence

from lookahead.bench.judge import Traced
from lookahead.sim.settings import EFFECTS
from lookahead.sim.state import Entry

PARTS = {
    "start": "from submit to the first call",
    "local": "computing, or waiting for a core",
    "out": "calls on their way out, or waiting for a slot",
    "needed": "at the server: calls that began once needed",
    "early": "at the server: the rest of early calls",
    "effect": "at the server: side effects",
    "back": "results on their way back",
    "end": "from the last result to the client",
}
_CLOCK_ERROR = 0.05


def split(
    trace: Sequence[Traced], served: Sequence[Entry], due: float, ended: float, server_ahead: float
) -> tuple[dict[str, float], list[float]]:
    """Return the seconds of each part, and how much longer than its server each call took that was not early.

    The runner's clock must agree with this machine's. The simulator's is `server_ahead` of it.
    """
    parts = dict.fromkeys(PARTS, 0.0) | {"start": trace[0].asked - due, "end": ended - trace[-1].got}
    added, got = [], trace[0].asked
    for call, entry in zip(trace, served, strict=True):
        sent, answered = (min(max(entry[key] - server_ahead, call.asked), call.got) for key in ("start", "end"))
        is_early = entry["start"] - server_ahead < call.asked - _CLOCK_ERROR
        kind = "effect" if entry["tool"] in EFFECTS else "early" if is_early else "needed"
        parts["local"] += call.asked - got
        parts["out"] += sent - call.asked
        parts[kind] += answered - sent
        parts["back"] += call.got - answered
        got = call.got
        if kind != "early":
            added.append(call.got - call.asked - (entry["end"] - entry["start"]))
    return parts, added


def longest_stall(
    trace: Sequence[Traced], served: Sequence[Entry], due: float, ended: float, server_ahead: float
) -> float:
    """Return the longest time in which the script neither awaited a server nor took a result. Local work counts.

    A fault shows as one such stall, or as several where each of a run's next steps is slow.
    """
    edges = [due]
    for call, entry in zip(trace, served, strict=True):
        if entry["end"] - server_ahead > call.asked:
            edges += [min(max(entry[key] - server_ahead, call.asked), call.got) for key in ("start", "end")]
        else:
            edges += [call.got, call.got]
    edges.append(ended)
    return max(until - since for since, until in zip(edges[::2], edges[1::2], strict=True))
