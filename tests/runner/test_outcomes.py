"""What a script on a runner waits for, and what is recorded of it."""

import asyncio
import os
import signal

import pytest
from support.scripts import NO_STALLS

from lookahead.calls.line import Question, Reply
from lookahead.core.messages import Arrived, Exit, Head, Kept, Need, Part, Trail
from lookahead.core.nodes import ShowFlights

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
    attempt.send(Question(0, ShowFlights()))  # It is answered once those have come.
    await attempt.first(Reply)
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
