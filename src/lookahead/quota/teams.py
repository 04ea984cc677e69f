"""How teams divide one quota by their weights. It has no clock and does no I/O.

At a gateway, the team that has least for its weight goes next. What it "has" is measured in whatever the quota last ran
short of: slots, or one of its limits by the minute. A team that asks for nothing is never in line, so its share goes to
the others. Between gateways, a team's weight is split as its calls are. journal/teams-shares.md has the figures.
"""

from __future__ import annotations

import math
from collections import Counter, defaultdict
from collections.abc import Hashable, Mapping, Sequence
from typing import NamedTuple, TypeVar

from lookahead.quota.meter import MINUTE

K = TypeVar("K", bound=Hashable)

_MEMORY_SECONDS = 15.0  # What a team has used fades by a factor of e in this time.
_PAST_OVER_PRESENT = 3  # Slots are whole, so a part such as 2.5 can only be met on average.
_RISING_SECONDS, _FADING_SECONDS = 4.0, 20.0  # A batch gives room back only as its runs end, so a pause counts little.
_TRACE, _BURSTS = 0.05, 4
_GROWTH = 2  # A team whose calls wait for a rate asks for this many times what it has lately got.


class Ask(NamedTuple):
    """What one team asks of one limit at one gateway."""

    team: str
    needed_calls: int  # In flight or waiting.
    calls: int  # The same with its guesses.
    needed: float  # In slots, or in an amount a minute.
    wanted: float  # The same with its guesses.


def fill(total: float, demands: Mapping[K, float], weights: Mapping[K, float]) -> dict[K, float]:
    """Divide `total` by weight, giving none more than its demand. A missing weight is 1."""
    parts, weight_left = {}, sum(weights.get(key, 1.0) for key in demands)
    for key in sorted(demands, key=lambda key: demands[key] / weights.get(key, 1.0)):
        weight = weights.get(key, 1.0)
        parts[key] = min(demands[key], total * (weight / max(weight, weight_left)))
        total, weight_left = total - parts[key], weight_left - weight
    return parts


def split_weights(
    asks: Mapping[str, Sequence[Ask]], weights: Mapping[str, float], with_guesses: bool
) -> dict[tuple[str, str], float]:
    """Split each team's weight between the gateways as its needed calls are, or as all its calls are."""
    counts = {(at, it.team): it.calls if with_guesses else it.needed_calls for at in asks for it in asks[at]}
    totals: Counter[str] = Counter()
    for (_, team), count in counts.items():
        totals[team] += count
    return {key: weights.get(key[1], 1.0) * count / totals[key[1]] for key, count in counts.items() if count}


def dues(
    total: int, asks: Mapping[str, Sequence[Ask]], weights: Mapping[str, float], with_guesses: bool
) -> dict[str, int]:
    """Return how much of a limit is due to the teams at each gateway, for their needed calls or for all."""
    demands = {(at, it.team): it.wanted if with_guesses else it.needed for at in asks for it in asks[at]}
    if sum(demands.values()) > total:
        demands = fill(total, demands, split_weights(asks, weights, with_guesses))
    sums = dict.fromkeys(asks, 0.0)
    for (gateway, _), part in demands.items():
        sums[gateway] += part
    return {gateway: round(part) for gateway, part in sums.items()}


class Guessers:
    """How many slots each team's guesses have lately wanted, at all gateways."""

    def __init__(self) -> None:
        self.levels: dict[str, tuple[float, float]] = {}  # The mean, and a level that rises faster than it fades.
        self._at = -math.inf

    def note(self, guesses: Mapping[str, int], now: float) -> None:
        seconds, self._at = min(1.0, now - self._at), now
        rising, fading = math.exp(-seconds / _RISING_SECONDS), math.exp(-seconds / _FADING_SECONDS)
        for team in {*self.levels, *guesses}:
            (mean, level), count = self.levels.pop(team, (0.0, 0.0)), guesses.get(team, 0)
            level = count + (level - count) * (rising if count > level else fading)
            if count or level > _TRACE:
                self.levels[team] = count + (mean - count) * fading, level

    def room(self, spare: float, but: str) -> dict[str, float]:
        """Return the slots to leave for each other team's guesses: its mean, and up to `spare` in all for bursts."""
        others = {team: levels for team, levels in self.levels.items() if team != but}
        bursts = {team: level - mean + _BURSTS * math.sqrt(level) for team, (mean, level) in others.items()}
        part = spare / max(spare, sum(bursts.values()))
        return {team: mean + part * bursts[team] for team, (mean, _) in others.items()}


class _Use:
    """What one team has of a quota at this gateway."""

    def __init__(self) -> None:
        self.held = 0
        self.recent: defaultdict[str, float] = defaultdict(float)  # Average slots, and amounts a minute, by kind.
        self._at = -math.inf

    def advance(self, now: float) -> _Use:
        if now > self._at:
            kept, self._at = math.exp((self._at - now) / _MEMORY_SECONDS), now
            for kind in self.recent:
                self.recent[kind] *= kept
            self.recent["slots"] += (1 - kept) * self.held
        return self


class TeamUse:
    """Tells which team has least of one quota, for its weight at this gateway."""

    def __init__(self) -> None:
        self.weights: Mapping[str, float] = {}  # It is empty if the cluster has no teams.
        self._scarce_rate, self._scarce_until = "", -math.inf
        self.now = 0.0
        self._uses: defaultdict[str, _Use] = defaultdict(_Use)

    @property
    def is_short_of_rate(self) -> bool:
        return self.now < self._scarce_until

    def note_short_of(self, kind: str) -> None:
        """Note that a needed call has to wait for this limit by the minute."""
        self._scarce_rate, self._scarce_until = kind, self.now + MINUTE

    def hold(self, team: str, change: int, now: float) -> None:
        """Count one more call of a team as in flight, or one fewer."""
        use = self._uses[team]
        if self.weights:
            use.advance(now)
        use.held += change

    def spend(self, team: str, amounts: Mapping[str, int], now: float) -> None:
        """Count amounts against the limits by the minute. A correction may be negative."""
        recent = self._uses[team].advance(now).recent
        for kind, amount in amounts.items():
            recent[kind] += amount * MINUTE / _MEMORY_SECONDS

    def load(self, team: str) -> float:
        """Return a number that is lowest for the team whose turn it is."""
        if not self.weights:
            return 0.0
        use = self._uses[team].advance(self.now)
        if self.is_short_of_rate:
            return use.recent[self._scarce_rate] / self.weights.get(team, 1.0)
        # The past only settles the last slot, so no team pays back what it has borrowed while others were idle.
        past = min(max(use.recent["slots"], use.held - 1), use.held + 1)
        return (use.held / _PAST_OVER_PRESENT + past) / self.weights.get(team, 1.0)

    def appetite(self, team: str, kind: str, waiting: float) -> float:
        """Return how much of a limit by the minute a team could use, if calls for this amount are waiting."""
        recent = max(0.0, self._uses[team].advance(self.now).recent[kind])
        return _GROWTH * recent + waiting if waiting else recent
