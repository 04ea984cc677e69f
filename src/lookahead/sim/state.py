"""What a simulator remembers, and the decisions that it makes about each call."""

from __future__ import annotations

import json
import math
import time
from collections import Counter, defaultdict, deque
from dataclasses import dataclass, field
from random import Random
from typing import Any, Literal

import msgspec

from lookahead.sim.limits import PrefixCache, Window
from lookahead.sim.settings import REAL_LATENCY, Settings, Tool

Entry = dict[str, Any]
"""One call in the log. docs/simulators.md lists its fields."""

Fault = Literal["drop", "drop-after", "cut", "hold", "stall"]


class Step(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """What happens to one call."""

    status: int = 200
    headers: dict[str, str] = {}
    seconds: float | None = None
    fault: Fault | None = None


class Script(msgspec.Struct, forbid_unknown_fields=True):
    """Steps for the next calls that match."""

    steps: list[int | Fault | Step]
    match: str = ""
    tool: Tool | None = None
    run: str | None = None

    def applies(self, run: str, tool: Tool, args: dict[str, Any]) -> bool:
        wanted = self.run in (None, run) and self.tool in (None, tool)
        return wanted and (not self.match or any(self.match in str(value) for value in args.values()))

    def take(self) -> Step:
        step = self.steps.pop(0)
        return Step(status=step) if isinstance(step, int) else Step(fault=step) if isinstance(step, str) else step


@dataclass
class Account:
    """All that belongs to one run, which the caller's API key names."""

    log: deque[Entry] = field(default_factory=deque)
    files: dict[str, str] = field(default_factory=dict)
    arrivals: Counter[int] = field(default_factory=Counter)
    cache: PrefixCache = field(default_factory=PrefixCache)


class State:
    def __init__(self, settings: Settings) -> None:
        self.settings = settings
        self.accounts: defaultdict[str, Account] = defaultdict(Account)
        self.scripts: list[Script] = []
        self.stats = dict.fromkeys(("in_flight", "peak", "refused", "cancelled", "calls"), 0)
        self._latency = REAL_LATENCY | settings.latency
        self._requests = Window(settings.requests_per_minute, settings.minute)
        self._tokens = Window(settings.tokens_per_minute, settings.minute)
        self._dice = Random(settings.seed)

    def seeded(self, *key: object) -> Random:
        return Random(json.dumps([self.settings.seed, *key], sort_keys=True))

    def latency(self, run: str, tool: Tool, args: dict[str, Any]) -> float:
        """Seeded by the call and its occurrence, so that two runs of one script meet the same latencies."""
        seconds = self._latency[tool]
        if isinstance(seconds, tuple):
            median, sigma, low, high = seconds
            call, arrivals = json.dumps([tool, args], sort_keys=True), self.accounts[run].arrivals
            arrivals[hash(call)] += 1
            seconds = min(high, max(low, median * math.exp(self.seeded(call, arrivals[hash(call)]).gauss(0, sigma))))
        return seconds * self.settings.scale

    def step(self, run: str, tool: Tool, args: dict[str, Any]) -> Step:
        self.scripts = [script for script in self.scripts if script.steps]
        for script in self.scripts:
            if script.applies(run, tool, args):
                return script.take()
        if tool in ("ask", "search"):
            if self._dice.random() < self.settings.failure_rate:
                return Step(status=503)
            if self._dice.random() < self.settings.drop_rate:
                return Step(fault="drop")
        return Step()

    def refusal(self, tokens: int) -> tuple[str, float] | None:
        """Take a model slot and charge the rates, or return the limit that forbids it and the time to wait."""
        now, stats = time.monotonic(), self.stats
        full = stats["in_flight"] >= (self.settings.quota or math.inf)
        for limit, wait in (
            ("concurrent calls", 0.1 * full),
            ("requests a minute", self._requests.wait(1, now)),
            ("tokens a minute", self._tokens.wait(tokens, now)),
        ):
            if wait:
                stats["refused"] += 1
                return limit, wait
        self._requests.spend(1, now)
        self._tokens.spend(tokens, now)
        stats["in_flight"] += 1
        stats["peak"] = max(stats["peak"], stats["in_flight"])
        return None

    def begin(self, run: str, tool: Tool, args: dict[str, Any]) -> Entry:
        entry = {"run": run, "tool": tool, "args": args, "start": time.time(), "seconds": 0.0, "status": "running"}
        self.accounts[run].log.append(entry)
        self.stats["calls"] += 1
        return entry

    def end(self, entry: Entry, status: str) -> None:
        entry.update(status=status, end=time.time())
        self.stats["cancelled"] += status == "cancelled"
        self.stats["in_flight"] -= entry["tool"] == "ask" and status != "refused"
        if self.settings.log_file:
            with open(self.settings.log_file, "ab", buffering=0) as log:
                log.write(json.dumps({"version": 1, **entry}).encode() + b"\n")
