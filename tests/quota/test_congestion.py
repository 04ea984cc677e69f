"""The congestion controller alone: given events, and seeded schedules of them."""

import math
import random

import pytest

from lookahead.dialects.hints import Budget
from lookahead.quota.congestion import Congestion, Phase, Scope, Signal

pytestmark = pytest.mark.quick


def fill(congestion, now, most=1000, name="guess"):
    """Send as many guesses as it admits."""
    sent = []
    while len(sent) < most and congestion.admits_guess(now, "batch", 100, False):
        sent.append((name, now, len(sent)))
        congestion.sent(sent[-1], "batch", now, True, 100)
    return sent


def refuse(congestion, calls, now, retry_after=None):
    for call in calls:
        congestion.refused(call, now, retry_after)
        congestion.ended(call, now, answered=False)


def answer(congestion, calls, now):
    for call in calls:
        congestion.ended(call, now, answered=True)


def test_a_refusal_stops_guesses_until_retry_after_and_they_return_below_the_limit_that_it_showed():
    congestion = Congestion()
    calls = fill(congestion, 0, 100)
    refuse(congestion, calls[40:], 0.01, retry_after=5)
    answer(congestion, calls[:40], 1)
    assert not fill(congestion, 5) and congestion.wake_at(5) == 5.01
    assert len(fill(congestion, 5.01)) == 36


def test_after_a_limit_shrinks_guesses_in_flight_give_way_only_to_an_exposed_run():
    for credit, surplus in (0, 19), (60, 0):
        congestion = Congestion()
        answer(congestion, fill(congestion, 0, 20), 1)
        calls = fill(congestion, 1, 20)
        congestion.relied_on("chain", 1, credit)
        refuse(congestion, calls[-1:], 1.01, retry_after=1)
        assert congestion.surplus(1.01) == surplus


def test_a_run_that_has_gained_sits_out_a_pause_and_one_that_has_not_goes_on():
    congestion = Congestion()
    refuse(congestion, fill(congestion, 0, 10)[5:], 0, retry_after=8)
    assert [congestion.hold(1, credit) for credit in (0, 3, math.inf)] == [0, 3, 7]


def test_scattered_failures_are_no_refusal_but_several_in_a_row_are():
    congestion = Congestion()
    calls = fill(congestion, 0, 100)
    assert not any(congestion.doubted(call, 0) for call in calls[:80:10])
    assert [congestion.doubted(call, 0) for call in calls[90:94]] == [False, False, False, True]


def test_another_gateways_refusal_stops_guesses_here_once():
    congestion = Congestion()
    congestion.hear("a", {"b": Signal(alarms=1, pause=3, shrank=True, guessed=True)}, 0)
    assert not fill(congestion, 2.9) and congestion.footprint.has_guessed(2.9)
    congestion.hear("a", {"b": Signal(alarms=1)}, 3)
    assert len(fill(congestion, 3)) == 2 and congestion.phase is Phase.RETURNING


@pytest.mark.parametrize(("name", "each"), [("requests", 1), ("tokens", 100)])
def test_guesses_leave_a_quarter_of_what_the_headers_state(name, each):
    congestion = Congestion()
    [first] = fill(congestion, 0, 1)
    congestion.told(first, 1, (Budget(name, 60 * each, 100 * each, 30),))
    assert len(fill(congestion, 1)) == 35
    assert not fill(congestion, 30) and len(fill(congestion, 31)) == 40, "the reset pays back none of those 35"
    assert len(fill(congestion, 200)) == 75


class Strays:
    """Works out from the events alone which refusals may leave the other guesses going."""

    def __init__(self):
        self.levels, self._refused, self._counted = [], set(), []  # A call is its place among those that were sent.
        self._trouble, self._are_shown = None, False

    def stopped(self, call, level):
        self._trouble, self._are_shown = self._trouble or (call, level, len(self._refused)), False

    def is_calm(self):
        """Strays are shown by 8 later calls that were taken with as many at once, and by 4 for each refusal."""
        if self._trouble:
            (first, level, before), self._trouble = self._trouble, None
            later = range(first + 1, len(self.levels))
            taken = sum(self.levels[call] >= 0.9 * level and call not in self._refused for call in later)
            self._are_shown = taken >= max(8, 4 * (len(self._refused) - before))

    def binds(self, call, wait):
        if self._are_shown and wait <= 2:
            self._counted = [*self._counted[-7:], call]
        if binds := not self._are_shown or wait > 2 or sum(abs(call - it) < 8 for it in self._counted) >= 4:
            self.stopped(call, self.levels[call])
        self._refused.add(call)
        return binds


@pytest.mark.parametrize(("others", "wait", "goes_on"), [(0, 2, True), (2, 2, True), (3, 2, False), (0, 2.1, False)])
def test_after_stray_refusals_only_a_few_brief_ones_leave_guesses_going(others, wait, goes_on):
    congestion = Congestion()
    calls = fill(congestion, 0, 40)
    refuse(congestion, calls[20:21], 0.01, retry_after=1)
    assert not fill(congestion, 1)
    calls = fill(congestion, 1.01, 40)
    assert len(calls) == 40
    refuse(congestion, calls[: others + 1], 2, wait)
    assert bool(fill(congestion, 1.99 + wait, 1)) == goes_on


@pytest.mark.parametrize("longest_wait", [2, 3])
@pytest.mark.parametrize("seed", range(30))
def test_under_any_schedule_retry_after_is_obeyed_and_calm_comes_back(seed, longest_wait):
    dice, congestion, strays = random.Random(seed), Congestion(), Strays()
    now, quiet_until, flying, alarms = 0.0, 0.0, {}, 0
    for _ in range(1500):
        now, number = now + dice.expovariate(20), len(strays.levels)
        congestion.wake_at(now)
        if congestion.phase is Phase.CALM:
            strays.is_calm()
        roll, run = dice.random(), f"run{dice.randrange(4)}"
        call = dice.choice(list(flying)) if flying else None
        if roll < 0.4:
            if congestion.admits_guess(now, run, 10, dice.random() < 0.5):
                assert now >= quiet_until
                congestion.sent(number, run, now, guess := True, 10)
                flying[number] = guess
                strays.levels.append(len(flying))
            else:
                assert congestion.wake_at(now) > now
        elif roll < 0.55 or call is None:
            congestion.relied_on(run, now, dice.uniform(0, 10))
            congestion.sent(number, run, now, False, 10)
            flying[number] = False
            strays.levels.append(len(flying))
        elif roll < 0.6 and flying[call]:
            congestion.promoted(call)
            flying[call] = False
        elif roll < 0.61:
            refuse(congestion, [call], now, wait := dice.uniform(0, longest_wait))
            if strays.binds(call, wait):
                quiet_until = max(quiet_until, now + wait)
            assert (congestion.phase is Phase.STOPPED) == (quiet_until > now)
            del flying[call]
        elif roll < 0.615:
            alarms, wait = alarms + 1, dice.uniform(0.1, 2)
            congestion.hear("a", {"b": Signal(alarms, wait, dice.random() < 0.5)}, now)
            strays.stopped(number - 1, len(flying))
            quiet_until = max(quiet_until, now + wait)
        else:
            answer(congestion, [call], now)
            del flying[call]
        assert 0 <= congestion.surplus(now) <= sum(flying.values())
        assert congestion.hold(now, math.inf) <= max(congestion.typical, quiet_until - now) + 1e-9
    answer(congestion, flying, now)
    congestion.wake_at(now + 10)
    assert congestion.is_idle(now + 200) and len(fill(congestion, now + 200)) == 1000


def test_a_signal_names_the_keys_of_guesses_until_each_is_reached_or_refused():
    congestion = Congestion()
    for call, key in ("a", 1), ("b", 1), ("c", 2):
        congestion.sent(call, "run", 0, True, 0, Scope(key))
    congestion.promoted("a")
    congestion.ended("a", 1, answered=True)
    assert sorted(congestion.signal(1, False).surplus) == [1, 2]
    congestion.promoted("b")
    assert congestion.signal(1, False).surplus == (2,)
    congestion.refused("c", 1, None)
    congestion.ended("c", 1, answered=False)
    assert congestion.signal(1, False).surplus == ()
