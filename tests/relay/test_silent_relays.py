"""A stream that has begun waits for a silent relay. On a virtual clock."""

import asyncio

import pytest
from support.relay_world import REQUEST, Script, World
from support.virtual import run_virtually

pytestmark = pytest.mark.quick


def read_through(seed, strike):
    """Strike the relay after a stream's first part. Return the numbers of the others."""

    async def scenario():
        world = World(seed)
        for name in "gateway", "relay1", "runner1":
            world.boot(name)
        await asyncio.sleep(2 + world.rng.random())
        outlets = Script(world, world.parts["runner1"], 1).outlets

        async def read():
            parts = outlets.passage("stream", REQUEST, must_outlive=True).send(REQUEST, "name")
            await anext(parts)
            strike(world)
            return [part.number async for part in parts]

        outcome = await world.nodes["runner1"].start(read())
        assert not world.errors and world.served["stream"] == 1
        world.end()
        return outcome

    return run_virtually(scenario())


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize(
    "strike",
    [
        pytest.param(lambda world: world.cut("relay1", 40), id="cut off"),
        pytest.param(lambda world: world.pause("relay1", 40), id="paused"),
        pytest.param(lambda world: world.cut("relay1", 40, "runner1"), id="heard by the gateway alone"),
    ],
)
def test_it_is_finished_by_its_relay(seed, strike):
    assert read_through(seed, strike) == [1, 2]
