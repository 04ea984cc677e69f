"""A gateway that is stopped after its store, as when a whole machine shuts down."""

import asyncio


async def test_a_gateway_stops_without_its_store_and_its_run_goes_on_later(start_rig, start_sim, replicas):
    patch = "node.STORE_PATIENCE_SECONDS = 0.2"
    sim, rig = start_sim(), await start_rig(1, patch=patch)
    answer = await (await rig.begin("run")).ask(sim.url, "key")
    await asyncio.to_thread(replicas.stop, "standby")
    try:
        rig.processes["gateway1"].terminate()
        assert await asyncio.to_thread(rig.processes["gateway1"].wait) == 0
    finally:
        await asyncio.to_thread(replicas.start, "standby")
    rig.start("gateway1")
    await rig.add_runner()
    assert await (await rig.next_attempt()).ask(sim.url, "key") == answer
    assert len(sim.log()) == 1
