"""When a gateway gives up on a runner or a gateway, and where it puts the runs."""

import asyncio
from bisect import bisect
from itertools import accumulate, count
from unittest.mock import Mock

import pytest
from support.virtual import run_virtually

from lookahead.core.job import Job
from lookahead.core.nodes import LOST_SECONDS, Beat, Evict, Hello, Prepare
from lookahead.core.presence import Acknowledgements
from lookahead.gateway.members.fleet import CHECK_SECONDS, Fleet
from lookahead.gateway.members.ownership import Depose, Watch
from lookahead.record import facts, trail
from lookahead.record.steps import Steps
from lookahead.runner.links import Redial
from lookahead.store.members import Member, Report


def fleet_in(*zones, load=0.0):
    fleet = Fleet(lambda runner, message: None)
    for number, zone in enumerate(zones):
        link = Mock(heard=0.0, backlog=0, closed=asyncio.get_running_loop().create_future())
        fleet._greet(link, Hello(f"runner{number}", "machine", 10, f"boot{number}", zone=zone))
        fleet._hear(fleet.runners[-1], Beat(0, load=load))
        fleet.runners[-1].guests["run"] = Mock()
    return fleet


@pytest.mark.parametrize(
    ("kernel", "other_is_heard", "seconds"),
    [
        pytest.param(Acknowledgements(3, 1.5), True, 2, id="its machine is gone"),
        pytest.param(Acknowledgements(0, 0.2), True, LOST_SECONDS, id="it may be starved"),
        pytest.param(Acknowledgements(3, 1.5), False, LOST_SECONDS, id="the gateway is cut off"),
    ],
)
async def test_on_crowded_machines_only_evidence_hastens_the_verdict(kernel, other_is_heard, seconds):
    fleet, checks = fleet_in("", "", load=100), 0
    silent, other = (runner.channel for runner in fleet.runners)
    silent.acknowledgements = other.acknowledgements = kernel
    while not silent.abort.called:
        checks += 1
        other.heard += CHECK_SECONDS * (other_is_heard or checks < 3)
        for runner in fleet.runners:
            fleet.check(runner)
    assert checks * CHECK_SECONDS == seconds


async def test_a_standby_is_in_another_zone_and_so_is_a_run_whose_runner_has_vanished():
    fleet = fleet_in(*"a" * 30, "b")
    lost, *_, far = fleet.runners
    fleet.prepare_standby(lost, Job("bundle", "script.py"), {})
    assert type(far.channel.send.call_args.args[0]) is Prepare
    while not lost.channel.abort.called:
        fleet.check(lost)
    assert {fleet.choose(lost.name) for _ in range(50)} == {far}


@pytest.mark.parametrize(
    ("own", "other", "moves"),
    [
        pytest.param(Beat(1, is_slow=True), Beat(1), True, id="slow"),
        pytest.param(Beat(1, is_slow=True), Beat(1, is_slow=True), False, id="both slow"),
        pytest.param(Beat(1, is_slow=True), Beat(1, load=9), False, id="on the same crowded cores"),
        pytest.param(Beat(1, draining=True), Beat(1, is_slow=True), True, id="stopping"),
        pytest.param(Beat(1, draining=True), Beat(10), False, id="stopping with no room elsewhere"),
    ],
)
async def test_a_script_is_evicted_only_to_a_better_place(own, other, moves):
    fleet = fleet_in("", "")
    for runner, beat in zip(fleet.runners, (own, other), strict=True):
        fleet._hear(runner, beat)
    fleet._hear(fleet.runners[0], Evict(("run", "one that has ended")))
    assert fleet.runners[0].guests["run"].evict.called == moves
    assert not moves or fleet.choose(None) is fleet.runners[1]


@pytest.mark.parametrize(("gap", "beat", "is_deposed"), [(0.5, 1, True), (0.5, 2, False), (4, 2, True)])
def test_an_absent_gateway_is_deposed_with_the_next_beat_unless_it_has_just_beaten(gap, beat, is_deposed):
    watch, other = Watch({}, 30), Member("other", "live", 1, 0, {}, Report("other", None, {}))
    watch.observe([other], (), 0)
    orders = watch.observe([other._replace(beat=beat)], (), gap, absent={"other"})
    assert orders == [Depose("other", beat, dead=False)] * is_deposed


async def test_a_runner_that_alone_stays_slow_on_crowded_cores_is_relieved_in_the_end():
    slow = (fleet := fleet_in("", "", load=9)).runners[0]
    slow.well_at -= 60
    fleet._hear(slow, Beat(1, load=9, is_slow=True))
    fleet._hear(slow, Evict(("run",)))
    assert slow.guests["run"].evict.called


async def test_the_runs_of_a_lost_runner_do_not_all_go_to_the_emptiest(monkeypatch):
    monkeypatch.setattr("lookahead.gateway.members.fleet._SHOWING_SECONDS", 1e9)
    fleet = fleet_in(*[""] * 5)
    for runner in fleet.runners[2:]:
        fleet._hear(runner, Beat(8))
    assert {fleet.choose(None, resumed="program") for _ in range(5)} == set(fleet.runners)


def crossing(name):
    return trail.Step(1, 0, True, trail.CROSSING, name, "", "", "", "", 0)


@pytest.mark.parametrize(
    ("entry", "may_restart"),
    [
        (crossing("subprocess"), True),
        (crossing("psycopg"), False),
        (facts.KEPT_CONNECTION.entry("script.py:1"), False),
        (facts.ACCEPTED.entry("script.py:1"), False),
        (facts.SUMS.entry("kept"), True),
    ],
)
def test_a_script_with_a_connection_of_its_own_stays(entry, may_restart):
    (steps := Steps()).add([trail.encode(entry)])
    assert steps.may_restart == may_restart


@pytest.mark.parametrize(
    ("kernel", "first", "seconds"),
    [
        pytest.param(Acknowledgements(3, 1.5), 60, 0, id="their zone is gone"),
        pytest.param(Acknowledgements(0, 0.2), 10, 10, id="they are only silent"),
    ],
)
def test_few_runners_are_given_up_at_once_unless_there_is_evidence(kernel, first, seconds):
    async def main():
        fleet, loop, lost_at = fleet_in(*[""] * 100), asyncio.get_running_loop(), {}
        for runner in fleet.runners:
            runner.channel.acknowledgements = kernel
            runner.channel.abort = lambda it=runner: (lost_at.setdefault(it, loop.time()), fleet.runners.remove(it))
        heard, watching = fleet.runners[60:], asyncio.create_task(fleet.watch())
        while len(lost_at) < 60:
            await asyncio.sleep(CHECK_SECONDS / 2)
            for runner in heard:
                runner.channel.heard = loop.time()
        watching.cancel()
        return [*lost_at.values()]

    times = run_virtually(main())
    assert times.count(times[0]) == first and seconds <= times[-1] - times[0] <= 2 * seconds


def test_a_late_gateway_gives_up_no_silent_runner_and_is_itself_heard_on_time():
    async def main():
        fleet, loop = fleet_in("", ""), asyncio.get_running_loop()
        silent, heard = (runner.channel for runner in fleet.runners)
        silent.acknowledgements = Acknowledgements()
        watching = asyncio.create_task(fleet.watch())
        while loop.time() < 121:
            await asyncio.sleep(0)
            loop.now += 0.5  # A long turn of the event loop.
            heard.heard = loop.time()
        assert not silent.abort.called and heard.send.call_count >= 55
        await asyncio.sleep(LOST_SECONDS + 1)
        assert silent.abort.called
        watching.cancel()

    run_virtually(main())


def deposed_after(own_gap, their_gaps):
    """Return for how long another gateway, which has beaten at these gaps, may then be silent."""
    watch, other = Watch({}, 30), Member("other", "live", 0, 0, {}, Report("other", None, {}))
    beats = [*accumulate([0.5] * 20 + their_gaps)]
    for step in count():
        now = step * own_gap
        if watch.observe([other._replace(beat=bisect(beats, now))], (), now):
            return now - beats[-1]


def test_a_gateway_whose_beats_have_been_late_has_longer_and_a_late_one_is_slow_to_judge():
    assert deposed_after(0.5, []) == 5
    assert 14 <= deposed_after(0.5, [1, 2, 4, 7, 10]) <= 15
    assert deposed_after(0.5, [4] + [0.5] * 400) <= 5.5
    assert deposed_after(2, [0.5] * 40) >= 20


def test_handshakes_that_come_to_nothing_are_spread_ever_wider():
    runners = [Redial() for _ in range(200)]
    timed_out = [max(each.after_failure(TimeoutError()) for each in runners) for _ in range(6)]
    assert timed_out[0] <= 1 and 2 < timed_out[-1] <= 4
    assert max(each.after_link(1.0) for each in runners) > 2
    assert max(each.after_failure(ConnectionRefusedError()) for each in runners) <= 1
