"""A gateway collects by the clock, so a call must not leave its request for the collector."""

import asyncio
import gc
import weakref

import pytest
from support.virtual import run_virtually
from support.waiting import until

from lookahead.core import garbage


class Cycle:
    def __init__(self):
        self.itself = self


@pytest.mark.quick
def test_young_and_old_cycles_are_freed_and_python_collects_again_afterwards():
    async def scenario():
        old = Cycle()
        async with garbage.collected():
            await asyncio.sleep(0.15)
            young, old = weakref.ref(Cycle()), weakref.ref(old)
            await asyncio.sleep(0.1)
            assert (young(), old() is None, gc.isenabled()) == (None, False, False)
            await asyncio.sleep(10)
            assert old() is None

    run_virtually(scenario())
    assert gc.isenabled()


@pytest.mark.parametrize("wanted", [True, False])
async def test_a_guess_is_freed_without_a_collection(attempt, sim, run, wanted):
    sim.script([200 if wanted else "hold"], run=run)
    script = await attempt()
    gc.disable()
    try:
        script.guess("a")
        flight = weakref.ref(*script.session.flights)
        await until(lambda: sim.log(run))
        if wanted:
            await script.get("a")
        else:
            script.drop("a")
        await until(lambda: flight() is None)
    finally:
        gc.enable()
