"""What a gateway learns from a relay about a try whose runner is lost. On a virtual clock."""

import asyncio

import pytest
from support.relay_world import REQUEST, Script, World
from support.virtual import run_virtually

pytestmark = pytest.mark.quick


@pytest.mark.parametrize(
    ("fate", "is_seen"), [("goes on", True), ("has ended", True), ("is hung up on", False), ("dies too", False)]
)
def test_a_relay_vouches_for_a_servers_end_only_if_it_has_read_the_whole_answer(fate, is_seen):
    async def scenario():
        world = World(0)
        for name in "gateway", "relay1", "runner1":
            world.boot(name)
        await asyncio.sleep(2)

        async def read():
            passage = Script(world, world.parts["runner1"], 1).outlets.passage("stream", REQUEST, must_outlive=True)
            async for _ in passage.send(REQUEST, "name"):
                pass

        reading = world.nodes["runner1"].start(read())
        await asyncio.sleep(2 if fate == "has ended" else 0.1)
        if fate == "is hung up on":
            reading.cancel()
            await asyncio.sleep(0.1)
        world.kill("runner1", 1)
        if fate == "dies too":
            world.kill("relay1", 1)
        await asyncio.sleep(0.1)
        answer = await world.parts["gateway"].relays.ended("relay1", "name")
        world.end()
        return world.served["stream"], answer

    assert run_virtually(scenario()) == (1, is_seen)
