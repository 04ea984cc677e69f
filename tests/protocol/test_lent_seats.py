"""A real gateway lends the seats of runs that sleep, or whose program does not use the quota."""

from support.waiting import until

from lookahead.core.messages import Asleep, Marked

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


async def test_guesses_get_the_seats_of_a_program_that_names_no_such_quota(start_rig, start_sim):
    sim, rig = start_sim(quota=4), await start_rig(quotas=QUOTAS)
    first = await rig.begin("first")
    first.send(Marked(("search",)))
    first.finish()
    await rig.result("first")
    others = [await rig.begin(f"run{number}") for number in range(5)]
    sim.script(["hold"] * 3)
    others[0].guess(sim.url, "abc")
    await until(lambda: sim.stats()["in_flight"] == 3)
    assert b"choices" in await others[1].ask(sim.url, "after all")
    sim.release()
