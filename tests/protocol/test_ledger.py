"""No call starts that the store's ledger does not cover, and a lost gateway keeps only what its ledger may hold."""

import asyncio
import random
from collections import Counter

import pytest
from support.virtual import run_virtually

from lookahead.calls.couriers import Couriers
from lookahead.calls.ledger import OWN, Account, Audit, Ledger
from lookahead.core.machine import Process
from lookahead.core.orders import Counted, Recount
from lookahead.gateway.members.ownership import Reclaim, Watch
from lookahead.gateway.members.shares import Pool
from lookahead.store.members import Member, Report

pytestmark = pytest.mark.quick


@pytest.mark.parametrize("seed", range(10))
def test_the_stored_ledger_covers_every_call_in_flight(seed):
    rng, flying, stored, finished = random.Random(seed), Counter(), Counter(), []

    async def write(bounds):
        await asyncio.sleep(rng.choice([0.005, 0.005, 2]))
        if is_taken := rng.random() < 0.8:
            stored.clear()
            stored.update(bounds)
            assert flying <= stored
        await asyncio.sleep(rng.choice([0.005, 1]))
        return is_taken

    async def call(ledger):
        await asyncio.sleep(rng.uniform(0, 60))
        entry, started = ("model", rng.choice([OWN, "a", "b"])), asyncio.Event()
        ledger.take(started, entry, started.set)
        await started.wait()
        flying[entry] += 1
        assert flying <= stored
        await asyncio.sleep(rng.uniform(0, 5))
        flying[entry] -= 1
        ledger.give_back(started, entry)
        finished.append(entry)

    async def scenario():
        ledger = Ledger()
        keeping = asyncio.create_task(ledger.keep(lambda: ["model"], write))
        await asyncio.wait_for(asyncio.gather(*(call(ledger) for _ in range(200))), 600)
        await asyncio.sleep(60)
        assert keeping.cancel()

    run_virtually(scenario())
    assert len(finished) == 200 and not stored


def lost(state):
    return Member("lost", state, 1, 1, {"slots:model": 50}, Report("gateway1", Process.current(), {}))


def test_an_audit_counts_what_runners_say_and_the_whole_bound_for_one_that_is_silent():
    ledger = {("model", OWN): 1, ("model", "a/1/0"): 10, ("model", "b/1/0"): 7, ("model", "c/1/0"): 2}

    async def scenario():
        couriers, asked = Couriers(), []
        for link in "a/1/1", "b/1/1", "c/2/0":
            couriers.open(link, asked.append)
        audit = Audit(couriers, lambda _: asyncio.sleep(0, ledger))
        assert await audit.accounts([lost("deposed")], 30) == {"lost": {"model": Account(own=1, unheard=19)}}
        assert asked == [Recount("a/1/0"), Recount("b/1/0"), Recount("c/1/0")]
        couriers.hear(Counted("a/1/0", {4: "model", 5: "other"}))
        couriers.hear(Counted("c/1/0", {}, has_died=True))
        assert await audit.accounts([lost("deposed")], 30) == {"lost": {"model": Account(own=1, unheard=9, heard=1)}}

    run_virtually(scenario())


def test_a_gateways_death_frees_no_cancellable_slot_that_a_runner_may_be_using():
    watch = Watch({"slots:model": Pool("model", "slots", 100, cancellable=True)}, longest_call=30)
    watch.accounts = {"lost": {"model": Account(own=20, unheard=7, heard=3)}}
    kept = [watch.observe([lost("dead")], (), now) for now in (0, 1, 40)]
    assert kept == [[Reclaim("lost", 1, "slots:model", keep)] for keep in (30, 10, 3)]
