"""What a simulator remembers, and the decisions that it makes about each call."""

from __future__ import annotations

import json
import math
import time
from collections import Counter, defaultdict, deque
from dataclasses import dataclass, field
from random import Random
from typing import Any, Literal, NamedTuple

import msgspec

from lookahead.sim.limits import Bucket, PrefixCache, Window
from lookahead.sim.settings import LIMITS, REAL_LATENCY, Settings, Tool

Entry = dict[str, Any]
"""One call in the log. `SimClient.log` lists its fields."""

Fault = Literal["drop", "drop-after", "cut", "cut-stream", "hold", "stall"]

FIRST_TOKEN = 0.2
"""The share of a call's latency after which its stream begins, or its failure shows."""
_JITTER = 0.05
_RATES = "requests", "tokens", "input-tokens", "output-tokens"


class Refusal(NamedTuple):
    status: int
    message: str
    wait: float  # For `Retry-After`. With 0 there is no such header.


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
    stored: dict[str, list[dict[str, Any]]] = field(default_factory=dict)  # See `dialects.Responses`.
    arrivals: Counter[int] = field(default_factory=Counter)
    told_to_wait: dict[int, float] = field(default_factory=dict)  # Until when, for each call that was refused.
    cache: PrefixCache = field(default_factory=PrefixCache)


class State:
    def __init__(self, settings: Settings) -> None:
        self.settings = settings
        self.accounts: defaultdict[str, Account] = defaultdict(Account)
        self.scripts: list[Script] = []
        self.stats = dict.fromkeys(("in_flight", "peak", "refused", "too_soon", "cancelled", "calls", "billed"), 0)
        self._first_call = math.inf
        self._latency = REAL_LATENCY | settings.latency
        self._rates: dict[tuple[str, ...], dict[str, Window]] = {}
        self._dice = Random(settings.seed)

    def seeded(self, *key: object) -> Random:
        return Random(json.dumps([self.settings.seed, *key], sort_keys=True))

    def change(self, limits: dict[str, Any]) -> None:
        if unknown := limits.keys() - set(LIMITS):
            raise ValueError(f"{', '.join(unknown)} cannot be changed; {', '.join(LIMITS)} can")
        self.settings = msgspec.convert(msgspec.to_builtins(self.settings) | limits, Settings)

    def latency(self, run: str, tool: Tool, args: dict[str, Any]) -> tuple[float, int]:
        """The seconds of a call, and the tokens that a model spends on thinking in them.

        They are seeded by the call and its occurrence, so that two runs of one script meet the same latencies. Where
        latency follows length, a call at temperature 0 has one length, so a second copy of it is hardly any quicker.
        """
        settings, seconds = self.settings, self._latency[tool]
        call, arrivals = json.dumps([tool, args], sort_keys=True), self.accounts[run].arrivals
        arrivals[hash(call)] += 1
        rate, luck = settings.tokens_per_second if tool == "ask" else None, self.seeded(call, arrivals[hash(call)])
        if isinstance(seconds, tuple):
            median, sigma, low, high = seconds
            length = self.seeded(call) if rate and not args["temperature"] else luck
            seconds = min(high, max(low, median * math.exp(length.gauss(0, sigma))))
        thought = int(seconds * (1 - FIRST_TOKEN) * rate) if rate else 0
        if rate:
            seconds *= luck.uniform(1 - _JITTER, 1 + _JITTER)
        if tool == "ask" and luck.random() < settings.stall_rate:
            seconds += settings.stall_seconds
        return seconds * settings.scale, thought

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
        if tool == "ask" and self.settings.cut_rate and self._dice.random() < self.settings.cut_rate:
            return Step(fault="cut-stream")
        return Step()

    def refusal(self, entry: Entry, input_tokens: int, output_tokens: int) -> Refusal | None:
        """Take a model slot and charge the rates, or say which limit forbids that."""
        now, stats = time.monotonic(), self.stats
        self._first_call = min(self._first_call, now)
        if self.settings.shrink and now - self._first_call >= self.settings.shrink[0]:
            self.settings = msgspec.structs.replace(self.settings, quota=self.settings.shrink[1], shrink=None)
        settings, told = self.settings, self.accounts[entry["run"]].told_to_wait
        call = hash(json.dumps(entry["args"]))
        stats["too_soon"] += now < told.pop(call, 0.0)
        rates = self._rates_of(entry)
        amounts = dict(zip(_RATES, (1, input_tokens + output_tokens, input_tokens, output_tokens), strict=True))
        wait, what = max((rates[what].wait(amount, now), what) for what, amount in amounts.items())
        refusal = None
        if settings.overloaded:
            refusal = Refusal(529, "overloaded", settings.retry_after)
        elif stats["in_flight"] >= (settings.quota or math.inf):
            refusal = Refusal(settings.refuse_with, "over the limit on concurrent calls", settings.retry_after)
        elif wait:
            refusal = Refusal(429, f"over the limit on {what.replace('-', ' ')} a minute", wait)
        if refusal:
            stats["refused"] += 1
            told[call] = now + refusal.wait
            return refusal
        for what, amount in amounts.items():
            rates[what].spend(amount, now)
        stats["in_flight"] += 1
        stats["peak"] = max(stats["peak"], stats["in_flight"])
        return None

    def rate_headers(self, entry: Entry) -> dict[str, str]:
        found: dict[str, str] = {}
        for what, rate in self._rates_of(entry).items() if self.settings.rate_headers else ():
            found |= rate.headers(what, time.monotonic())
        return found

    def _rates_of(self, entry: Entry) -> dict[str, Window]:
        """Return the limits by the minute that a model call counts against."""
        settings = self.settings
        scope = (entry["run"], entry["model"]) if settings.rates_apart else ()
        if scope not in self._rates:
            kinds = [Bucket if settings.refill else Window] * 2 + [Bucket] * 2
            self._rates[scope] = {what: kind(None, settings.minute) for what, kind in zip(_RATES, kinds, strict=True)}
        for what, rate in self._rates[scope].items():
            rate.limit = getattr(settings, f"{what.replace('-', '_')}_per_minute")
        return self._rates[scope]

    def begin(self, run: str, tool: Tool, args: dict[str, Any]) -> Entry:
        entry = {"run": run, "tool": tool, "args": args, "start": time.time(), "seconds": 0.0, "status": "running"}
        self.accounts[run].log.append(entry)
        self.stats["calls"] += 1
        return entry

    def end(self, entry: Entry, status: str) -> None:
        entry.update(status=status, end=time.time())
        self.stats["cancelled"] += status == "cancelled"
        self.stats["in_flight"] -= entry["tool"] == "ask" and status != "refused"
        if "usage" in entry and status in ("done", "cancelled"):
            # A call that is cancelled pays for its prompt, and for as much of its answer as was written.
            written = 1.0 if status == "done" else min(1.0, (entry["end"] - entry["start"]) / (entry["seconds"] or 1))
            entry["billed"] = entry["usage"]["prompt"] + int(entry["usage"]["completion"] * written)
            self.stats["billed"] += entry["billed"]
        if self.settings.log_file:
            with open(self.settings.log_file, "ab", buffering=0) as log:
                log.write(json.dumps({"version": 1, **entry}).encode() + b"\n")
