"""What a runner can tell of a side effect whose gateway is lost."""

import asyncio
import os
import signal

import pytest
from support.scripts import NO_STALLS

from lookahead.core.messages import Arrived, Exit, Head, Kept, Need, Part, Trail
from lookahead.core.nodes import GoAhead, Hello, Outcome, Unsent

NOTIFY = """
    import httpx, os
    httpx.post(os.environ["AGENT_URL"] + "/tools/notify", json={}, timeout=600, trust_env=False)
    print("went on")
"""


async def test_an_outcome_that_the_lost_gateway_had_not_saved_goes_to_the_next(gateway, sim):
    head = Head(200, "OK", ())
    unsaved, saved, cut = attempts = [gateway.start(NOTIFY, env={"AGENT_URL": sim.url}) for _ in range(3)]
    keys = [(await attempt.first(Need)).key for attempt in attempts]
    parts = Part(keys[0], 0, b"o", False, head), Part(keys[0], 1, b"k", True)
    for message in (*map(Arrived, parts), Kept(keys[0], 0)):
        unsaved.send(message)
    cut.send(Arrived(Part(keys[2], 0, b"o", False, head)))
    saved.send(Arrived(Part(keys[1], 0, b"ok", True, head)))
    saved.send(Kept(keys[1], 0))
    assert await saved.output() == "went on\n"
    gateway.channel.abort()
    await gateway.until(lambda: len(gateway.messages[Hello]) == 2 and len(gateway.messages[Outcome]) >= 2)
    assert set(gateway.messages[Outcome]) == {Outcome(unsaved.assign.run, parts, unsaved.assign.epoch)}
    assert not unsaved.text()


async def test_it_vouches_that_a_side_effect_never_left_only_if_it_gave_no_go_ahead(gateway, sim):
    held, let_go = attempts = [gateway.start(NOTIFY, env={"AGENT_URL": sim.url}) for _ in range(2)]
    keys = [(await attempt.first(Need)).key for attempt in attempts]
    let_go.send(GoAhead(keys[1]))
    assert await let_go.first(GoAhead) == GoAhead(keys[1])
    gateway.channel.abort()
    await gateway.until(lambda: len(gateway.messages[Hello]) == 2 and len(gateway.messages[Unsent]) >= 2)
    assert set(gateway.messages[Unsent]) == {Unsent(held.assign.run, keys[0], held.assign.epoch)}


ASK = """
    import httpx, os, time, lookahead
    ask = lookahead.tool(prefetch=True)(lambda text: httpx.get(os.environ["AGENT_URL"] + "/" + text, trust_env=False))
    ask({})
    os._exit(0)
"""


@pytest.mark.parametrize(
    ("argument", "is_early"), [("'plain'", False), ("str(time.time())", False), ("str(time.time())", True)]
)
async def test_a_script_waits_for_a_second_commit_only_if_a_lookup_was_saved_without_its_step(
    gateway, sim, argument, is_early
):
    attempt = gateway.start(ASK.format(argument), env={"AGENT_URL": sim.url})
    key = (await attempt.first(Need)).key
    attempt.messages.clear()
    attempt.send(Arrived(Part(key, 0, b"", True, Head(200, "OK", (("Content-Length", "0"),)))))
    attempt.send(Kept(key, 0, is_early=is_early))
    await attempt.output()
    assert any(trail.awaited for trail in attempt.of(Trail)) == is_early


TOLD = f"""
    {NO_STALLS}  # Or a stall in one attempt would give its lookup another key.
    import httpx, os, signal, lookahead
    ask = lookahead.tool(prefetch=True)(lambda: httpx.get(os.environ["AGENT_URL"], trust_env=False))
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
    print(os.getpid())
    signal.sigwait([signal.SIGUSR1])
    ask()
    os._exit(0)
"""


async def test_an_early_lookup_is_taken_only_once_its_step_is_saved(gateway, sim):
    """Otherwise a resume would take it for unused, and ask it afresh."""
    first, attempt = (gateway.start(TOLD, env={"AGENT_URL": sim.url}) for _ in range(2))
    os.kill(int(await first.line()), signal.SIGUSR1)
    key, script = (await first.first(Need)).key, int(await attempt.line())
    for message in Arrived(Part(key, 0, b"", True, Head(200, "OK", (("Content-Length", "0"),)))), Kept(key, 0):
        attempt.send(message)
    attempt.send(GoAhead("echoed once those have come"))
    await attempt.first(GoAhead)
    attempt.messages.clear()
    send, attempt.send = attempt.send, (withheld := []).append
    os.kill(script, signal.SIGUSR1)
    await attempt.first(Need)
    await asyncio.sleep(1)
    assert not attempt.of(Exit), "it went on though no save was confirmed"
    attempt.send = send
    for message in withheld:
        send(message)
    await attempt.output()


AT_EXIT = """
    import httpx, logging, os
    class Digest(logging.Handler):
        def flush(self):
            httpx.post(os.environ["AGENT_URL"] + "/tools/notify", json={}, timeout=600, trust_env=False)
    logging.getLogger().addHandler(Digest())
"""


async def test_what_a_warm_library_sends_at_exit_is_recorded(gateway, sim):
    attempt = gateway.start(AT_EXIT, env={"AGENT_URL": sim.url})
    assert type(await attempt.first(Need, Exit)) is Need


async def test_a_warm_library_has_the_runs_stand_ins(gateway):
    script = "import langchain_openai, sys, uuid_utils.compat\n"
    attempt = gateway.start(script + "sys.exit(uuid_utils.compat._uuid7_int is not uuid_utils._uuid7_int)")
    assert (await attempt.first(Exit)).code == 0
