"""The runner of an earlier release asks for guesses whose answers the provider would store."""

STORED, PLAIN = "a.s_0.0.0", "b.0.0.0"


async def test_such_a_guess_is_sent_only_when_the_script_reaches_it(attempt, sim, run):
    script = await attempt()
    script.earn(2)
    script.guess(STORED, PLAIN)
    await script.result(PLAIN)
    await script.session.idle()
    assert len(sim.log(run)) == 1
    assert (await script.get(STORED))[0].head.status == 200
    assert len(sim.log(run)) == 2
