"""A run's seats, where there are many quotas and each run uses few. On a virtual clock."""

import asyncio

import pytest
from support.providers import Provider

from lookahead.quota.fairness import Owner
from lookahead.quota.limit import Limit
from lookahead.quota.patrons import Patrons

from .test_refusals import play

pytestmark = pytest.mark.quick

LIMIT = Limit(12)


def declare(fleet):
    fleet.hubs[0].declare(dict.fromkeys(["model", *"abcd"], LIMIT))


def test_runs_that_use_other_quotas_keep_no_seats_from_guesses():
    async def scenario(fleet):
        declare(fleet)
        for number in range(20):
            await fleet.script(f"idle{number}", owner=Owner(program="other")).session.open(fresh=True)
        return await fleet.script("batch", owner=Owner(program="batch")).batch(10)

    assert play(scenario, Provider(latency=(1, 1)), limit=LIMIT) < 1.2


def test_a_new_run_has_a_seat_in_the_quota_that_its_program_has_used():
    async def scenario(fleet):
        declare(fleet)
        await fleet.script("first", owner=Owner(program="chain")).chain(1)
        await (second := fleet.script("second", owner=Owner(program="chain"))).session.open(fresh=True)
        wide = asyncio.create_task(fleet.script("wide").batch(40))
        await asyncio.sleep(0.2)
        await second.ask("late")
        await wide
        return fleet.hubs[0].counters["needed_waited"]

    assert play(scenario, Provider(latency=(1, 1)), limit=LIMIT) == 0


def test_one_run_in_many_earns_its_program_no_seats():
    patrons = Patrons()
    for _ in range(10):
        patrons.opened("program")
    patrons.came("program")
    assert not patrons.expects("program")
