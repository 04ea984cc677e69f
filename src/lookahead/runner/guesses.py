"""The calls that are under way before the script has reached them."""

from __future__ import annotations

import time
from collections.abc import Callable
from typing import Any, NamedTuple

from lookahead.core.identity import fences_of
from lookahead.core.messages import Call, Guess, Plan, Request
from lookahead.runner.policy import SURE, Policy
from lookahead.shadow.protocol import Report

_MOST_CLOSED = 64
"""Closed functions at once. Each is a process."""


class Started(NamedTuple):
    call: Call
    odds: float
    at: float
    snapshot: int  # Which of the run's snapshots last wanted it.


class Guesses:
    def __init__(self, to_gateway: Callable[[Any], None]) -> None:
        self._to_gateway = to_gateway
        self.policy = Policy()
        self.recipes: dict[str, Request | bytes] = {}  # By digest: the request, or the packed call.
        self.started: dict[str, Started] = {}
        self.written = 0
        self.count = 0
        self.saved = 0.0  # Seconds that the script did not have to wait.
        self._ended: dict[str, float] = {}
        self._taken: set[str] = set()  # Keys that the script has reached, or whose result is here.
        self._rounds: dict[str, int] = {}
        self._seconds: dict[str, float] = {}  # For each tool, how long its calls tend to take.

    def needed(self, key: str, call: Call) -> bool:
        """The script has reached a call. Returns whether it was started early."""
        asked, _, round_ = fences_of(key)
        if round_:
            self._rounds[asked] = round_
        self._taken.add(key)
        self.policy.needed(call)
        guess = self.started.pop(key, None)
        if guess:
            self.saved += self._ended.pop(key, time.monotonic()) - guess.at
        return guess is not None

    def arrived(self, key: str) -> None:
        self._taken.add(key)
        if guess := self.started.get(key):
            self._ended[key] = now = time.monotonic()
            self._seconds[guess.call.tool] = 0.8 * self._seconds.get(guess.call.tool, now - guess.at) + 0.2 * (
                now - guess.at
            )

    def sure(self, key: str, call: Call, snapshot: int) -> None:
        if guess := self._start(key, call, 1.0, snapshot):
            self._to_gateway(Plan((guess,), {}, ()))

    def follow(self, report: Report, snapshot: int) -> int:
        """Bring the gateway in line with a pass. Returns how many calls it had taken for sure, and has given up."""
        wanted = {key: entry for key, entry in report.wanted.items() if key not in self._taken and self._may_start(key)}
        chosen = self.policy.choose(wanted, report.foreseen, self.started)
        alive = {*report.reached, *(early for _, early, _ in report.probes)}
        drop, odds = [], {}
        for key, guess in self.started.items():
            if key in chosen:
                self.started[key] = guess._replace(odds=chosen[key], snapshot=snapshot)
                if abs(chosen[key] - guess.odds) > 0.02:
                    odds[key] = chosen[key]
            elif key in wanted or not (key in alive or report.cut_short):
                # A newer snapshot may see less than an older one did, which says nothing against a sure call.
                drop += [key] * (guess.snapshot == snapshot or guess.odds < SURE)
        retracted = sum(self.started[key].odds == 1 and not key.endswith("early") for key in drop)
        self._forget(drop)
        add = [new for key, p in chosen.items() if (new := self._start(key, wanted[key][0], p, snapshot))]
        if add or odds or drop:
            self._to_gateway(Plan(tuple(add), odds, tuple(drop)))
        return retracted

    def drop(self, keys: list[str]) -> None:
        if keys := [key for key in keys if key in self.started]:
            self._forget(keys)
            self._to_gateway(Plan((), {}, tuple(keys)))

    def doubt(self) -> None:
        """The shadow was wrong about a sure call, so the next pass has to vouch for the others again."""
        self.started = {key: guess._replace(odds=min(guess.odds, 0.9)) for key, guess in self.started.items()}

    def refuse(self, key: str) -> None:
        """It cannot be run early after all."""
        self._taken.add(key)
        self.drop([key])

    def _forget(self, keys: list[str]) -> None:
        for key in keys:
            guess = self.started.pop(key)
            ran = self._ended.pop(key, time.monotonic()) - guess.at
            self.policy.wasted(guess.call, min(1.5, ran / max(self._seconds.get(guess.call.tool, ran), 1e-6)))

    def _may_start(self, key: str) -> bool:
        """Whatever the shadow says, nothing starts before the write or the sleep that its key says it follows."""
        asked, write, round_ = fences_of(key)
        return write <= self.written and round_ <= self._rounds.get(asked, 0) and asked in self.recipes

    def _start(self, key: str, call: Call, odds: float, snapshot: int) -> Guess | None:
        if key in self.started or key in self._taken or not self._may_start(key):
            return None
        recipe = self.recipes[fences_of(key)[0]]
        if type(recipe) is bytes and len(self.started) - len(self._ended) >= _MOST_CLOSED:
            return None
        self.started[key] = Started(call, odds, time.monotonic(), snapshot)
        self.count += 1
        return Guess(key, call, recipe if isinstance(recipe, Request) else None, odds)
