"""A run whose runner has died is under suspicion only until it has got further."""


async def test_a_cleared_run_stays_cleared_when_it_starts_again_for_another_reason(start_rig, start_sim):
    sim, rig = start_sim(), await start_rig()
    first = await rig.begin("run")
    await rig.add_runner()
    first.runner.die()
    second = await rig.next_attempt()
    assert second.assign.suspect
    await second.ask(sim.url, "key")
    second.crash("its runner had no room", blame=False)
    assert not (await rig.next_attempt()).assign.suspect
