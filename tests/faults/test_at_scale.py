"""The three failures at scale, small. They assert on order and counts; benchmarks/failures.py has the times."""

import signal

import pytest

from lookahead.chaos import scale
from lookahead.chaos.deaths import Signalled, deaths

HELD = 60.0
"""Guesses take this long, so a needed call that waited for one could not end before it."""


@pytest.mark.parametrize("hang_up", ["at-once", "never"])
def test_needed_calls_pass_guesses_that_want_three_times_the_quota(own_cluster, start_sim, tmp_path, hang_up):
    sim = start_sim(quota=24, hang_up=hang_up)
    sim.script([{"seconds": HELD}] * 500, match="wide")
    cancellable = ["--cancellable", "model"] * (hang_up == "at-once")
    with own_cluster("--runners", "2", "--gateways", "3", "--quota", "model=24", *cancellable) as cluster:
        seen = scale.flood(scale.Stage(cluster, sim, tmp_path), chains=6, length=15, wide=3, width=24, lead=6)
    assert seen.refused == 0 and seen.peak <= 24
    assert len(seen.flood_calls) > 3, "no guess was launched, so this shows nothing"
    assert len(seen.chain_calls) == 6 * 16
    assert max(call["end"] for call in seen.chain_calls) < min(call["start"] for call in seen.flood_calls) + HELD


@pytest.mark.parametrize(("limit", "setting"), [("300rpm", "requests_per_minute"), ("30000tpm", "tokens_per_minute")])
def test_needed_calls_pass_guesses_under_a_limit_a_minute(own_cluster, start_sim, tmp_path, limit, setting):
    sim = start_sim(**{setting: int(limit[:-3])})
    with own_cluster("--runners", "2", "--gateways", "3", "--quota", f"model={limit}") as cluster:
        seen = scale.flood(scale.Stage(cluster, sim, tmp_path), chains=2, length=8, wide=1, width=900, lead=4)
    assert seen.refused == 0
    assert len(seen.flood_calls) > 1
    assert max(seen.gaps) < 30, "a chain waited for the minute to pass"


def test_a_loop_of_equal_random_calls_survives_a_kill_at_every_point(own_cluster, start_sim, tmp_path):
    with own_cluster("--runners", "2", "--gateways", "2") as cluster:
        runs, faults = scale.votes(scale.Stage(cluster, start_sim(), tmp_path), copies=1)
    assert (runs, faults) == (30, [])


@pytest.mark.parametrize(
    ("death", "hang_up"), [(signal.SIGKILL, "at-once"), (signal.SIGSTOP, "at-once"), (signal.SIGKILL, "never")]
)
def test_scripts_that_die_at_once_lose_their_guesses_and_run_again(own_cluster, start_sim, tmp_path, death, hang_up):
    sim = start_sim(quota=120, hang_up=hang_up)
    cancellable = ["--cancellable", "model"] * (hang_up == "at-once")
    with own_cluster("--runners", "4", "--gateways", "2", "--quota", "model=120", *cancellable) as cluster:
        stage = scale.Stage(cluster, sim, tmp_path)
        seen = deaths(stage, Signalled(stage, death), scripts=12, width=4, chains=4, length=30)
    assert seen.guesses == 36 and seen.guesses_freed < float("inf") and len(seen.resumed) == 12
    assert seen.survivors_gaps and seen.refused == 0
