"""A gateway may stall with all that it holds, so it gets no seat that another's run could want before that is freed."""

import pytest

from lookahead.gateway.shares import Pool, divide, want_of
from lookahead.quota.limit import Limit
from lookahead.quota.machine import Quota
from lookahead.store.members import Want

POOL, RUNS = Pool("model", "slots", 40, cancellable=True), [f"run{number}" for number in range(24)]


def after_one_call_each():
    quota = Quota(Limit(40, cancellable=True))
    for run in RUNS:
        quota.join(run)
        quota.need(run, run, 0)
    quota.step(0)
    for run in RUNS:
        quota.release(run, 1, tokens=0)
    return quota


def part_beside(other, quota, now):
    return divide(POOL.total, {"home": want_of(POOL, quota.demand(now)), "other": other}, POOL.reserve)[1]["home"]


GUESSER = Want(seats=1, guesses=100, scripts=1)


def test_silent_runs_keep_their_seats_at_their_gateway():
    quota = after_one_call_each()
    for now in range(1, 10):
        assert part_beside(GUESSER, quota, now) >= len(RUNS)
    assert quota.seats.kept == len(RUNS)


@pytest.mark.parametrize(("left", "is_kept"), [(3000, False), (650, True), (20, True)])
def test_a_sleepers_seat_comes_home_in_time_to_outwait_a_lost_gateway(left, is_kept):
    quota = after_one_call_each()
    for run in RUNS:
        quota.sleep(run, 3600, longest_call=30)
    assert (part_beside(GUESSER, quota, 3600 - left) >= len(RUNS)) == is_kept
    assert quota.seats.kept == 0


def test_runs_that_are_awake_elsewhere_come_before_lent_seats():
    quota = after_one_call_each()
    for run in RUNS:
        quota.sleep(run, 100, longest_call=30)
    assert part_beside(Want(seats=30, guesses=30, scripts=30), quota, 2) <= 10


def test_a_sleeper_does_not_wait_for_a_guess_that_is_longer_than_any_call_before():
    quota = Quota(Limit(1))
    quota.join("sleeper")
    quota.step(0)
    quota.sleep("sleeper", 50, longest_call=30)
    quota.guess("slow", "other", 0, odds=1.0)
    quota.step(0)
    quota.need("awake", "sleeper", 50)
    assert quota.step(50)
