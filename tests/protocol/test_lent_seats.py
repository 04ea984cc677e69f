"""A real gateway lends the seats of runs that sleep, and no others."""

from support.waiting import until

from lookahead.core.messages import Asleep

QUOTAS = {"model": {"slots": 4}}


async def test_guesses_get_the_seats_of_runs_that_sleep_for_longer_than_any_call(start_rig, start_sim):
    sim, rig = start_sim(quota=4), await start_rig(quotas=QUOTAS, longest_call_seconds=1000)
    sim.script(["hold"] * 3)
    for run, seconds in ("brief", 900), ("long", 9000), ("longer", 90_000):
        (sleeper := await rig.begin(run)).send(Asleep(seconds))
    (await rig.begin("wide")).guess(sim.url, "abc")
    await until(lambda: sim.stats()["in_flight"] == 2)
    answer = sleeper.ask(sim.url, "key")
    await until(lambda: sim.stats()["in_flight"] == 3)
    assert sim.stats()["peak"] == 3
    sim.release()
    assert b"choices" in await answer


async def test_runs_keep_their_seats_though_their_program_has_never_used_the_quota(start_rig, start_sim):
    sim, rig = start_sim(quota=4), await start_rig(quotas=QUOTAS)
    first = await rig.begin("first")
    first.finish()
    await rig.result("first")
    others = [await rig.begin(f"run{number}") for number in range(3)]
    sim.script(["hold"] * 4)
    others[0].guess(sim.url, "abc")
    await until(lambda: sim.stats()["in_flight"] == 1)
    answers = [each.ask(sim.url, "after all") for each in others]
    await until(lambda: sim.stats()["in_flight"] == 4)
    assert sum("after all" in str(call) for call in sim.log()) == 3
    sim.release()
    assert all([b"choices" in await answer for answer in answers])
