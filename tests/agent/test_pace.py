"""The horizon of early lookups, and the times at which guesses behind a sleep may start."""

from types import SimpleNamespace

import pytest
from hypothesis import given
from hypothesis import strategies as st

from lookahead.agent.pace import Pace, Started
from lookahead.core.messages import Call

pytestmark = pytest.mark.quick

CALL = Call("search", None, "a.py:1")


def play(steps):
    """Start each guess as soon as it may, then let the script come. Gives each call's start, end and horizon."""
    keys = [f"k{n}.0{'w' * is_lookup}.0.0" for n, (_, is_lookup, _) in enumerate(steps)]
    report = SimpleNamespace(reached=keys, pauses={n: (step[0], False) for n, step in enumerate(steps) if step[0]})
    pace, started, ends = Pace(0), {}, {}
    for now in range(200):
        for key in [key for key, end in ends.items() if end == now]:
            pace.arrived(key, key.encode(), now)
        held = pace.too_soon(report, dict.fromkeys(keys, CALL), started, (), now)
        for key, (*_, seconds) in zip(keys, steps, strict=True):
            if key not in held and key not in started:
                started[key], ends[key] = Started(CALL, 1.0, now, 0), now + seconds
    calls = []
    for key, (sleep, is_lookup, _) in zip(keys, steps, strict=True):
        if sleep:
            pace.waited(sleep, False, 1000)
        calls.append((started[key].at, ends[key], pace.reach_lookup(key, CALL.line, 1000) if is_lookup else 0))
    return calls


@given(st.lists(st.tuples(st.integers(0, 3), st.booleans(), st.integers(1, 9)), max_size=8))
def test_guesses_keep_the_sleeps_between_them_and_none_is_stale(steps):
    calls = play(steps)
    for later, (start, _, horizon) in enumerate(calls):
        assert start >= horizon
        for earlier in range(later):
            slept = sum(step[0] for step in steps[earlier + 1 : later + 1])
            if slept and steps[earlier][1] == steps[later][1]:
                assert start >= calls[earlier][steps[later][1]] + slept


def test_model_calls_between_paced_lookups_take_no_time():
    calls = play([(0, True, 1), (0, False, 9), (2, True, 1), (0, False, 9), (2, True, 1)])
    assert [start for start, _, _ in calls] == [0, 0, 3, 2, 6]


def test_a_wait_for_something_makes_every_earlier_start_stale():
    pace = Pace(0)
    pace.waited(0, True, 7)
    assert pace.reach_lookup("a.0w.0.0", "a.py:1", 9) == 7


def test_what_follows_polls_waits_for_their_answers():
    pace = Pace(0)
    pace.waited(1, False, 1)
    horizons = []
    for now, (key, line) in enumerate([("a.0w.0.0", "1"), ("b.0w.0.0", "1"), ("c.0w.0.0", "1"), ("d.0w.0.0", "2")], 2):
        horizons.append(pace.reach_lookup(key, line, now))
        pace.arrived(key, key.encode(), now + 0.5)
    assert horizons == [1, 2.5, 2.5, 4.5]


def test_a_call_on_both_sides_of_a_sleep_does_not_wait_for_itself():
    keys = ["a.0.0.0", "b.0.0.0", "a.0.0.0"]
    report = SimpleNamespace(reached=keys, pauses={1: (1.0, False)})
    assert Pace(0).too_soon(report, dict.fromkeys(keys, CALL), {}, (), 5) == {"b.0.0.0"}


@pytest.mark.parametrize("between", [[], ["model.0.0.0"]])
def test_a_lookup_behind_a_sleep_is_guessed_only_if_the_script_is_held_up_elsewhere(between):
    """Such a guess connects anew, so one that gains nothing would cost a handshake."""
    keys, pace = ["a.0w.0.0", *between, "b.0w.0.0"], Pace(0)
    pace.reach_lookup(keys[0], CALL.line, 0)
    pace.arrived(keys[0], b"", 1)
    report = SimpleNamespace(reached=keys, pauses={len(keys) - 1: (1.0, False)})
    assert bool(pace.too_soon(report, {keys[-1]: CALL}, {}, keys[:-1], 5)) == (not between)
