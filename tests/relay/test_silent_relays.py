"""How long a stream that has begun waits for a silent relay. On a virtual clock."""

import asyncio
from types import SimpleNamespace

import pytest
from support.relay_world import REQUEST, Script, World
from support.virtual import run_virtually

from lookahead.calls.machine import Machine
from lookahead.calls.outlets import Undelivered
from lookahead.calls.states import Answered, On, Reached
from lookahead.core.messages import Part
from lookahead.runner.stay import Stay

pytestmark = pytest.mark.quick


def read_through(seed, strike, may_restart):
    """Strike the relay after a stream's first part. Return whether the rest came, and after how many seconds."""

    async def scenario():
        world = World(seed)
        for name in "gateway", "relay1", "runner1":
            world.boot(name)
        await asyncio.sleep(2 + world.rng.random())
        outlets = Script(world, world.parts["runner1"], 1).outlets
        outlets.may_restart = lambda: may_restart

        async def read():
            parts = outlets.passage("stream", REQUEST, must_outlive=True).send(REQUEST, "name")
            await anext(parts)
            strike(world)
            began = world.loop.time()
            try:
                return [part.number async for part in parts] == [1, 2], world.loop.time() - began
            except Undelivered as lost:
                assert lost.has_left and lost.may_go_on  # So its slot stays taken.
                return False, world.loop.time() - began

        outcome = await world.nodes["runner1"].start(read())
        assert not world.errors and world.served["stream"] == 1
        world.end()
        return outcome

    return run_virtually(scenario())


@pytest.mark.parametrize("seed", range(5))
def test_one_that_can_be_asked_again_is_given_up_as_soon_as_its_relay_is_found_gone(seed):
    is_whole, seconds = read_through(seed, lambda world: world.cut("relay1", 100), may_restart=True)
    assert not is_whole and 3 < seconds < 4.5


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize(
    ("strike", "may_restart"),
    [
        pytest.param(lambda world: world.cut("relay1", 40), False, id="a resume could park"),
        pytest.param(lambda world: world.pause("relay1", 40), True, id="the relay is only late"),
        pytest.param(lambda world: world.cut("relay1", 40, "runner1"), True, id="the gateway hears the relay"),
    ],
)
def test_any_other_is_finished_by_its_relay(seed, strike, may_restart):
    assert read_through(seed, strike, may_restart)[0]


def test_a_resume_asks_again_only_until_the_script_acts_on_a_stream():
    machine = Machine("key")
    for event in Reached(False, False, False), On.CLEARED, Answered([Part("key", 0, b"word", False)], may_defer=True):
        machine.handle(event, 0.0)
    stream = SimpleNamespace(by_node=True, effect=False, owner=SimpleNamespace(machine=machine))
    stay = SimpleNamespace(_needed_flights=lambda: [stream], _is_replayable=True, _may_restart=True)
    assert Stay.may_ask_again(stay)
    machine.handle(On.ACTED, 1.0)
    assert not Stay.may_ask_again(stay)
