"""A cluster's quota when it is full, crowded by a batch, or holds the calls of lost runners. All on a virtual clock."""

import asyncio
import functools
import math
import time
from statistics import fmean, median, quantiles

import pytest
from support.providers import later
from support.slot_cluster import Cluster, Shape
from support.virtual import run_virtually

from lookahead.quota.fairness import Owner
from lookahead.quota.limit import Limit, reserve_of
from lookahead.quota.machine import Quota, Start

pytestmark = pytest.mark.quick

TEAMS = {"batch": 1, "light": 1, "idle": 1}
SMALL, ROW = Shape("small", 1, 8, 1, seconds=4, spread=0), Shape("row", 2, 6, 1, seconds=5)
RESTART_SECONDS = 4.0  # From the loss of a zone until a script has replayed, on a cluster with room.


@pytest.fixture(autouse=True)
def no_time_passes_in_a_turn(monkeypatch):
    """A gate starts fewer guesses after a turn of the loop that took much CPU time."""
    monkeypatch.setattr("time.thread_time", lambda: 0.0)


def started(todo):
    return [it.holder for it in todo if isinstance(it, Start)]


@pytest.mark.parametrize("seed", range(2))
def test_most_of_a_large_quotas_reserve_goes_to_guesses_and_no_needed_call_waits_for_that(seed):
    async def scenario():
        cluster = Cluster(800, 2, seed=seed, gap=0.1)
        await asyncio.sleep(1)
        runs = await cluster.arrive(5, [Shape("wide", 2, 20, other_seconds=2), Shape("chain", 9, other_seconds=4)], 60)
        return cluster, runs

    cluster, runs = run_virtually(scenario())
    full = [look for look in cluster.looks[-60:] if look.guesses_waiting > 50]
    assert len(full) > 20
    assert fmean(800 - look.busy - look.empty_seats for look in full) < 0.5 * reserve_of(800)
    assert not cluster.waits_behind_guesses
    assert max(run.first_call for run in runs[:-5] if run.shape.name == "chain") < 0.25


def test_the_reserve_is_whole_while_no_call_ends():
    quota = Quota(Limit(100))
    for number in range(50):
        quota.join(f"silent{number}")
    for tick in range(100):
        quota.need(tick, "busy", tick / 20)
        quota.step(tick / 20)
        quota.release(tick, tick / 20, tokens=0)
    assert (quota.credit(5), quota.credit(6)) == (10, 0)


def test_of_two_programs_the_run_with_fewer_guesses_waiting_goes_first():
    quota = Quota(Limit(4))
    for program, width in ("wide", 20), ("narrow", 3):
        for number in range(width):
            quota.guess((program, number), program, 0, 1.0, owner=Owner(program=program))
    assert [program for program, _ in started(quota.step(0))] == ["narrow"] * 3 + ["wide"]


async def beside_a_batch(cancellable, seed, batch_at, light_at, seconds, row=ROW):
    """Return the cluster, and the runs of a team that submits one now and then."""
    cluster = Cluster(200, 2, cancellable, TEAMS, seed, gap=0.1)
    arriving = asyncio.create_task(later(light_at, lambda: cluster.arrive(0.5, [SMALL], seconds, "light")))
    await asyncio.sleep(batch_at)
    for _ in range(1000):
        cluster.submit(row, "batch", is_batch=True)
    await cluster.finish(runs := await arriving)
    return cluster, runs


@pytest.mark.parametrize(("cancellable", "seed"), [(False, 0), (True, 1)])
def test_a_batch_leaves_room_for_another_teams_guesses(cancellable, seed):
    cluster, runs = run_virtually(beside_a_batch(cancellable, seed, batch_at=25, light_at=1, seconds=100))
    assert max(run.first_call for run in runs) < 2 and median(run.took for run in runs) < 7  # In order it is 36 s.
    assert fmean(look.busy for look in cluster.looks[140:]) > 0.9 * 200
    assert not cluster.waits_behind_guesses


def test_a_team_that_comes_after_a_batch_looks_ahead_once_runs_of_that_have_ended():
    cluster, runs = run_virtually(beside_a_batch(False, 0, batch_at=1, light_at=15, seconds=150))
    assert max(look.live for look in cluster.looks[:60]) < 1.5 * 200
    assert fmean(look.busy for look in cluster.looks[8:60]) > 0.99 * 200
    assert median(run.took for run in runs[:5]) > 30 and median(run.took for run in runs[-15:]) < 7


@pytest.mark.xfail(reason="its guesses would keep the batch's needed calls waiting", strict=True)
def test_a_team_that_comes_after_a_batch_looks_ahead_at_once():
    _, runs = run_virtually(beside_a_batch(False, 0, batch_at=1, light_at=10, seconds=5))
    assert median(run.took for run in runs) < 7


@pytest.mark.parametrize("gateways", [2, 3])
def test_a_batch_that_lands_on_an_idle_quota_does_not_wait_behind_its_first_runs_guesses(gateways):
    async def scenario():
        cluster = Cluster(200, gateways)
        await asyncio.sleep(2)
        for _ in range(1000):
            cluster.submit(ROW, is_batch=True)
        await asyncio.sleep(15)
        return cluster

    cluster = run_virtually(scenario())
    assert not cluster.waits_behind_guesses and cluster.looks[11].busy == 200


def test_a_batch_that_stops_short_of_the_quota_soon_guesses_and_others_never_stop():
    quota, batch = Quota(Limit(100)), Owner(program="batch")
    quota.guess("row", "row", 0, 1.0, owner=batch)
    quota.guess("other", "other", 0, 1.0)
    for now, live in (0, 0), (1, 10), (2, 14):
        quota.landing.note([batch], live, 100, now)
        assert started(quota.step(now)) == ["other"] * (now == 0)
    assert quota.wake_at(2) == 2.5 and started(quota.step(2.5)) == ["row"]


async def chains_beside(slots, teams):
    """Return a cluster in which a batch of chains lands beside teams that each submit a small run every 20 s."""
    cluster = Cluster(slots, 1, weights={"batch": 1} | {f"team{n}": 1 for n in range(teams)}, gap=0.25)
    for second in range(1, 45):
        await asyncio.sleep(1)
        for number in range(teams):
            if (second + number) % 20 == 2:
                cluster.submit(SMALL._replace(name=f"small{number}"), f"team{number}")
        for _ in range(1000 * (second == 15)):
            cluster.submit(Shape("chain", 3, seconds=4), "batch", is_batch=True)
    return cluster


@pytest.mark.parametrize(("slots", "teams", "used"), [(8, 1, 0.95), (40, 5, 0.95), (160, 20, 0.7)])
def test_little_of_a_quota_idles_as_room_for_other_teams(slots, teams, used):
    cluster = run_virtually(chains_beside(slots, teams))
    assert fmean(look.busy for look in cluster.looks[100:]) > used * slots


def test_a_batch_keeps_its_own_share_though_that_is_less_than_the_reserve():
    async def scenario():
        cluster = Cluster(160, 1, weights={"batch": 1, "wide": 30}, gap=0.25)
        await asyncio.sleep(1)
        cluster.submit(Shape("wide", 1, 1500, seconds=4), "wide")
        await asyncio.sleep(15)
        rows = [cluster.submit(Shape("chain", 3), "batch", is_batch=True) for _ in range(100)]
        await asyncio.sleep(5)
        return rows

    assert sum(row.first_call < 2 for row in run_virtually(scenario())) == 5


def test_a_batch_that_mostly_does_other_work_still_fills_the_quota():
    cluster, _ = run_virtually(beside_a_batch(False, 0, 10, 1, 60, Shape("slow", 30, other_seconds=10)))
    assert fmean(look.busy for look in cluster.looks[200:]) > 0.95 * 200


@pytest.mark.parametrize(("gateways", "seed"), [(1, 0), (3, 1)])
def test_runs_that_outlive_a_lost_runner_keep_their_seats(gateways, seed):
    async def scenario():
        cluster = Cluster(300, gateways, seed=seed, gap=0.1)
        await asyncio.sleep(1)
        runs = await cluster.arrive(18, [Shape("long", 40, 6, 1, seconds=5)], 10)
        await asyncio.sleep(15)
        lost = [run for number, run in enumerate(runs) if number % 3]
        for run in lost:
            run.lose_runner(longest=45)
        await asyncio.sleep(50)
        return runs[::3], lost

    survivors, lost = run_virtually(scenario())
    assert max(run.longest_wait for run in survivors) < 1
    assert 5 < max(run.longest_wait for run in lost) < 45


async def lose_a_zone(cluster):
    """Return the seconds that each restarted run has lost a minute later, and each live run's longest slot wait."""
    live, lost_at = [run for gateway in cluster.gateways for run in gateway.runs], time.monotonic()
    calls = {run: run.awaited for run in live if run.awaited in run.flying}
    restarted = cluster.lose_zone(longest=45, lease=15, restart=RESTART_SECONDS)
    extra = {run: RESTART_SECONDS + (lost_at - calls[run].started if run in calls else 0) for run in restarted}
    for run in live:
        run.longest_wait = 0.0
    await asyncio.sleep(60)
    await cluster.finish([])
    return [extra[run] + run.longest_wait for run in restarted], [run.longest_wait for run in live]


@pytest.mark.parametrize("seed", range(2))
def test_a_lost_zone_does_not_look_like_room_for_a_batch(seed):
    async def scenario():
        cluster = Cluster(150, 3, seed=seed, gap=0.19)
        await asyncio.sleep(1)
        for _ in range(1000):
            cluster.submit(ROW, is_batch=True)
        await asyncio.sleep(40)
        before = cluster.looks[-1]
        cluster.looks.clear()
        await lose_a_zone(cluster)
        await asyncio.sleep(120)
        return before, cluster.looks

    before, looks = run_virtually(scenario())
    assert max(look.live for look in looks[:160]) <= before.live
    assert fmean(look.busy for look in looks[60:160]) > 0.6 * 150
    assert fmean(look.busy for look in looks[260:]) > 0.95 * 150 and looks[-1].queued < before.queued - 100


@functools.cache
def losses_at_peak():
    """Return what `lose_a_zone` does, for a quota that is nearly full, and mostly of guesses."""

    async def scenario():
        cluster = Cluster(450, 3, gap=0.19)
        await asyncio.sleep(1)
        arriving = asyncio.create_task(cluster.arrive(1, [Shape("wide", 4, 12, 1), Shape("long", 8, 5)], 200))
        await asyncio.sleep(120)
        assert fmean(look.busy for look in cluster.looks[-80:]) > 0.85 * 450
        losses = await lose_a_zone(cluster)
        arriving.cancel()
        return losses

    return run_virtually(scenario())


def test_guesses_bear_the_slots_that_a_lost_zone_holds():
    assert max(losses_at_peak()[1]) < 1


@pytest.mark.xfail(reason="a call that dies with its runner is made again", raises=AssertionError, strict=True)
def test_a_lost_zones_runs_lose_under_ten_seconds():
    assert quantiles(losses_at_peak()[0], n=100, method="inclusive")[-1] < 10


def with_a_lost_call():
    quota = Quota(Limit(2))
    quota.need("lost", "resumed", 0)
    quota.need("first", "survivor", 0)
    quota.step(0)
    quota.need("again", "resumed", 1)
    quota.lose_sight("lost")
    quota.release("first", 2, tokens=0)
    return quota


def test_a_displaced_run_gets_the_seat_of_one_that_stays_silent():
    quota = with_a_lost_call()
    assert quota.step(2) == [] and quota.wake_at(2) == 4
    assert started(quota.step(4)) == ["again"]


def test_a_run_has_its_place_in_line_back_once_its_lost_call_has_ended():
    quota = with_a_lost_call()
    for holder in "second", "third":
        quota.need(holder, "survivor", 2, owner=Owner(priority=-1))
    assert started(quota.step(2)) == ["second"]
    quota.release("lost", 3)
    assert started(quota.step(3)) == ["again"]


@pytest.mark.parametrize(("rate", "slowdown", "seed"), [(4, 1, 0), (1.3, 3, 1)])
def test_three_times_what_the_provider_serves_keeps_live_runs_and_waiting_guesses_level(rate, slowdown, seed):
    async def scenario():
        cluster = Cluster(140, 2, seed=seed, gap=0.1)
        cluster.slowdown = slowdown
        await asyncio.sleep(1)
        runs = await cluster.arrive(rate, [Shape("fan", 1, 12)], 100 * slowdown)
        settled, ended = len(cluster.looks), sum(run.ended < math.inf for run in runs)
        runs += await cluster.arrive(rate, [Shape("fan", 1, 12)], 120 * slowdown)
        return cluster, cluster.looks[settled:], sum(run.ended < math.inf for run in runs) - ended

    cluster, looks, ended = run_virtually(scenario())
    assert looks[-1].queued > 400 and ended > 0.85 * 120 * 140 / (13 * 7.7)  # A call takes 7.7 s on average.
    assert max(look.live for look in looks) < 140 / 2 and max(look.guesses_waiting for look in looks) < 3 * 140
    assert min(len(gateway.runs) for gateway in cluster.gateways) > cluster.live / 4


def test_a_slow_providers_backlog_stays_queued_but_no_chain_waits_there():
    async def scenario():
        cluster, fan = Cluster(120, 1, gap=0.1), Shape("fan", 2, 12, seconds=5)
        await asyncio.sleep(1)
        arriving = asyncio.create_task(cluster.arrive(0.6, [fan], 240))
        await asyncio.sleep(100)
        cluster.slowdown = 5
        await asyncio.sleep(60)
        cluster.slowdown, chain = 1, cluster.submit(Shape("chain", 2))
        await cluster.finish(runs := await arriving)
        return cluster, runs, chain

    cluster, runs, chain = run_virtually(scenario())
    worst = max(cluster.looks, key=lambda look: look.live + look.queued)
    assert worst.queued > worst.live / 3 and worst.busy > 100
    assert chain.first_call < 2 and all(run.took < run.in_order for run in runs)
