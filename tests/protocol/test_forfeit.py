"""A gateway that is cut off from the store for longer than the others will wait for its calls."""

import asyncio

from support.waiting import until

SHORT_LEASE = "from lookahead.gateway.members import ownership; ownership.LEASE_SECONDS = 3"


async def test_it_hangs_up_on_what_it_can_ask_again_and_not_on_a_side_effect(start_rig, start_sim, replicas):
    sim = start_sim(hang_up="at-once")
    rig = await start_rig(
        1, SHORT_LEASE, longest_call_seconds=2, quotas={"model": {"slots": 5, "cancellable": True}}, minds_silence=True
    )
    attempt = await rig.begin("run")
    sim.script(["hold"] * 100)
    effect = attempt.notify(sim.url, quota="model")
    await until(sim.log)
    answer = attempt.ask(sim.url, "needed")
    attempt.guess(sim.url, ["guess"])
    await until(lambda: sim.stats()["in_flight"] == 2)
    await asyncio.to_thread(replicas.stop, "standby")
    try:
        await until(lambda: sim.stats()["in_flight"] == 0)
    finally:
        await asyncio.to_thread(replicas.start, "standby")
    await until(lambda: sim.release() or (answer.done() and effect.done()))
    assert type(await answer) is bytes and type(await effect) is bytes
    assert [call["status"] for call in sim.log() if call["tool"] == "notify"] == ["done"]
    assert not any("hung_up" in call for call in sim.log() if call["tool"] == "notify")
