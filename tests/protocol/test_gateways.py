"""Gateway processes that are killed, paused and drained, seen from a runner, a client and the tool server.

The simulator starts first: starting it blocks the event loop, and the runner would fall silent meanwhile.
"""

import asyncio
import signal
import socket
from contextlib import suppress
from hashlib import sha256

import pytest
from support.stand_in_runner import JOB
from support.waiting import until

from lookahead.calls.saving import Stored
from lookahead.core.api import Conflict, UnknownRun
from lookahead.core.messages import Call, Head, Need, Output, Park, Part, Trail
from lookahead.core.nodes import Outcome, OutcomeKept

IMPATIENT = "outcomes.PATIENCE_SECONDS = salvage.PATIENCE_SECONDS = 0"


def running(sim):
    return sum(call["status"] == "running" for call in sim.log())


async def held_effect(rig, sim):
    sim.script(["hold"], tool="notify")
    attempt = await rig.begin("run")
    attempt.notify(sim.url)
    await until(sim.log)
    return attempt


async def test_a_run_submitted_everywhere_runs_once_and_is_followed_anywhere(start_rig, start_sim):
    sim, rig = start_sim(), await start_rig(2)
    await asyncio.gather(*(rig.submit("run", at, env={"KEY": "value"}) for at in rig.names * 3))
    followers = asyncio.gather(*(rig.result("run", at) for at in rig.names))
    attempt = await rig.next_attempt()
    assert attempt.assign.env == {"KEY": "value"}
    attempt.send(Output(1, 0, b"one "))
    assert b"choices" in await attempt.ask(sim.url, "key")
    attempt.send(Output(1, 4, b"two"))
    attempt.finish()
    assert [(run.state, run.epoch, text) for run, text in await followers] == [("finished", 1, b"one two")] * 2
    assert rig.attempts.empty()
    with pytest.raises(Conflict):
        await rig.submit("run", job=JOB._replace(code="two"))
    with pytest.raises(UnknownRun):
        await rig.result("other")


async def test_runs_wait_in_the_queue_for_room(start_rig):
    rig = await start_rig(capacity=2)
    for number in range(5):
        await rig.submit(f"run{number}")
    first = [await rig.next_attempt() for _ in range(2)]
    assert len(await rig.ask("runs", 10, "queued")) == 3
    for attempt in first:
        attempt.finish()
    assert {(await rig.next_attempt()).assign.run for _ in range(2)} == {"run2", "run3"}


NO_VERDICT_UNTIL_TOLD = """
import os
from lookahead.gateway.members.fleet import Fleet
is_lost = Fleet._is_lost
Fleet._is_lost = lambda *args: os.path.exists(f"{sys.argv[1]}/judge") and is_lost(*args)
"""


@pytest.mark.parametrize("how", ["dead", "silent"])
async def test_a_lost_runners_guesses_drop_and_its_run_goes_on_elsewhere(start_rig, start_sim, how):
    sim = start_sim(hang_up="at-once")
    quotas = {"model": {"slots": 10, "cancellable": True}}
    rig = await start_rig(patch=NO_VERDICT_UNTIL_TOLD, quotas=quotas, minds_silence=True)
    first = await rig.begin("run")
    first.send(Trail(0, (b"entry",)))
    first.send(Output(1, 0, b"one "))
    answer = await first.ask(sim.url, "key")
    sim.script(["hold"] * 4)
    first.notify(sim.url)
    first.guess(sim.url, "abc")
    await until(lambda: running(sim) == 4)
    spare = await rig.add_runner()
    if how == "dead":
        first.runner.die()
    first.runner.silent = True
    await until(lambda: running(sim) == 1)
    assert how == "dead" or rig.attempts.empty()
    (rig.folder / "judge").touch()  # Silence alone has ended its guesses.
    second = await rig.next_attempt()
    assert (second.runner, second.assign.epoch, second.assign.trail) == (spare, 2, (b"entry",))
    assert second.assign.written[0] == (4, sha256(b"one ").hexdigest())
    assert await second.ask(sim.url, "key") == answer
    effect = second.notify(sim.url)
    sim.release()
    assert type(await effect) is bytes
    second.finish(b"two")
    assert (await rig.result("run"))[1] == b"one two"
    assert len(sim.log()) == 5


async def test_a_run_that_always_crashes_fails_but_one_that_gets_further_does_not(start_rig):
    rig = await start_rig()
    attempt = await rig.begin("run")
    for number in range(5):
        attempt.send(Trail(number, (b"entry",)))
        attempt.crash("it was killed", blame=True)
        attempt = await rig.next_attempt()
    for crash in range(3):
        attempt = await rig.next_attempt() if crash else attempt
        attempt.crash("it was killed", blame=True)
    run, _ = await rig.result("run")
    assert run.state == "failed"
    assert "it was killed" in run.ending.notes["error"]
    await rig.ask("resume", "run", run.epoch, None)
    (await rig.next_attempt()).finish()
    assert (await rig.result("run"))[0].state == "finished"


async def test_a_runner_that_cannot_start_a_run_does_not_get_it_again(start_rig):
    rig = await start_rig()
    first = await rig.begin("run")
    spare = await rig.add_runner()
    await rig.begin("other")
    first.crash("its disk is full", blame=False)
    assert (await rig.next_attempt()).runner is spare


async def test_a_cancel_at_any_gateway_ends_the_script_and_frees_its_slot(start_rig, start_sim):
    sim = start_sim(hang_up="at-once", quota=1)
    rig = await start_rig(2, quotas={"model": {"slots": 1, "cancellable": True}})
    sim.script(["hold"])
    attempt = await rig.begin("run")
    attempt.ask(sim.url, "key")
    await until(sim.log)
    await rig.ask("cancel", "run", at="gateway2")
    assert (await rig.result("run"))[0].state == "cancelled"
    await until(lambda: attempt.revoked)
    assert b"choices" in await (await rig.begin("next", "gateway2")).ask(sim.url, "key")


async def test_a_killed_gateways_side_effect_parks_until_it_is_settled(start_rig, start_sim):
    sim, rig = start_sim(), await start_rig(2)
    await held_effect(rig, sim)
    rig.processes["gateway1"].kill()
    assert type(await (await rig.next_attempt()).notify(sim.url)) is Park
    run, _ = await rig.result("run", "gateway2")
    assert (run.state, run.ending.code, len(sim.log())) == ("parked", 75, 1)
    for _ in range(2):
        await rig.ask("resume", "run", run.epoch, b"settled", at="gateway2")
    assert (await rig.next_attempt()).assign.trail == (b"settled",)


async def test_a_side_effect_whose_intent_was_saved_and_that_never_left_is_sent_by_the_next_attempt(
    start_rig, start_sim, replicas, database
):
    sim, rig = start_sim(), await start_rig(2)
    first = await rig.begin("run")
    first.line.on(Stored, lambda _: None)  # Its runner dies before it hears of the commit.
    first.notify(sim.url)
    await until(lambda: replicas.sql("SELECT 1 FROM records WHERE kind = 3", database))
    await rig.add_runner()
    first.runner.die()
    assert type(await (await rig.next_attempt()).notify(sim.url)) is bytes
    assert len(sim.log()) == 1


async def test_a_runner_takes_back_an_intent_at_any_gateway(start_rig, start_sim, replicas, database):
    sim, rig = start_sim(), await start_rig(2)
    first = await rig.begin("run")
    first.line.on(Stored, lambda _: None)
    first.send(Need("effect.1.0", Call("tool", None, "script.py:1"), None, effect=True))
    await until(lambda: replicas.sql("SELECT 1 FROM records WHERE kind = 3", database))
    rig.processes["gateway1"].kill()
    assert type(await (await rig.next_attempt()).notify(sim.url)) is bytes
    assert len(sim.log()) == 1


async def test_a_paused_gateways_side_effect_is_waited_for_and_its_late_writes_are_fenced(start_rig, start_sim):
    sim, rig = start_sim(), await start_rig(2, minds_silence=True)
    first = await held_effect(rig, sim)
    rig.processes["gateway1"].send_signal(signal.SIGSTOP)
    first.notify(sim.url, "effect.2.0")
    first.ask(sim.url, "key")
    first.finish(b"stale")
    second = await rig.next_attempt()
    effect = second.notify(sim.url)
    assert not (await asyncio.wait([effect], timeout=4))[0]
    rig.processes["gateway1"].send_signal(signal.SIGCONT)
    assert not (await asyncio.wait([effect], timeout=4))[0]
    sim.release()
    assert type(await effect) is bytes
    second.finish(b"fresh")
    assert (await rig.result("run"))[1] == b"fresh"
    assert len(sim.log()) == 1
    assert (await rig.begin("next")).gateway == "gateway1"


async def test_a_parked_run_goes_on_when_its_outcome_turns_up(start_rig, start_sim):
    sim, rig = start_sim(), await start_rig(2, patch=IMPATIENT, minds_silence=True)
    await held_effect(rig, sim)
    rig.processes["gateway1"].send_signal(signal.SIGSTOP)
    assert type(await (await rig.next_attempt()).notify(sim.url)) is Park
    assert (await rig.result("run", "gateway2"))[0].state == "parked"
    sim.release()
    rig.processes["gateway1"].send_signal(signal.SIGCONT)
    assert type(await (await rig.next_attempt()).notify(sim.url)) is bytes
    assert len(sim.log()) == 1


async def test_an_outcome_from_a_runner_is_taken_by_any_gateway(start_rig, start_sim, replicas, database):
    sim, rig = start_sim(), await start_rig(2)
    first = await rig.begin("run")
    first.send(Need("effect.1.0", Call("tool", None, "script.py:1"), None, effect=True))
    await until(lambda: first.granted)
    rig.processes["gateway1"].kill()
    second = await rig.next_attempt()
    effect = second.notify(sim.url)
    second.runner.owe(Outcome("run", (Part("effect.1.0", 0, b"done", True, Head(200, "OK", ())),), 1))
    assert await effect == b"done"
    await until(lambda: OutcomeKept("run", "effect.1.0", -1) in second.runner.messages)


async def test_a_draining_gateway_hands_over_with_nothing_asked_twice(start_rig, start_sim):
    sim, rig = start_sim(quota=1), await start_rig(2, quotas={"model": {"slots": 1}})
    sim.script(["hold"], tool="ask")
    first = await rig.begin("run")
    first.ask(sim.url, "key")
    await until(sim.log)
    rig.processes["gateway1"].terminate()
    while {node["state"] for node in await rig.ask("nodes", "gateway", at="gateway2")} == {"live"}:
        await asyncio.sleep(0.1)
    sim.release()
    second = await rig.next_attempt()
    assert second.gateway == "gateway2"
    await second.ask(sim.url, "key")
    assert await asyncio.to_thread(rig.processes["gateway1"].wait) == 0
    await asyncio.wait_for(second.ask(sim.url, "next"), 20)  # Sooner than a crashed gateway's share is freed.
    assert [call["status"] for call in sim.log()] == ["done", "done"]


@pytest.mark.parametrize("slots", [1, 2, 10])
async def test_three_gateways_stay_within_the_quota_and_fill_it(start_rig, start_sim, slots):
    sim, rig = start_sim({"ask": 0.1}, quota=slots), await start_rig(3, quotas={"model": {"slots": slots}})

    async def script(attempt):
        keys = [f"key{number}" for number in range(2 * slots + 2)]
        attempt.guess(sim.url, keys)
        for key in keys:
            assert b"choices" in await attempt.ask(sim.url, key)
        attempt.finish()

    for at in rig.names:  # A program that seems to need no quota is not held back, so all six runs are live at once.
        (await rig.begin(f"idle at {at}", at)).finish()
        await rig.result(f"idle at {at}", at)
    attempts = [await rig.begin(f"run{number}", at) for number, at in enumerate(rig.names * 2)]
    sim.script(["hold"] * slots)  # Short calls could all be over before the shares have settled.
    working = asyncio.gather(*map(script, attempts))
    await until(lambda: running(sim) == slots)
    sim.release()
    await working
    assert (sim.stats()["peak"], sim.stats()["refused"]) == (slots, 0)


async def test_one_script_gets_most_of_an_idle_quota_and_gives_way_to_needed_calls(start_rig, start_sim):
    sim = start_sim(hang_up="at-once", quota=10)
    rig = await start_rig(3, quotas={"model": {"slots": 10, "cancellable": True}})
    sim.script(["hold"] * 100, run="greedy")
    (await rig.begin("greedy")).guess(sim.url, [f"key{number}" for number in range(30)])
    await until(lambda: running(sim) == 9)
    others = [await rig.begin(f"run{number}", "gateway2") for number in range(5)]
    assert all(b"choices" in body for body in await asyncio.gather(*(each.ask(sim.url, "key") for each in others)))
    assert sim.stats()["refused"] == 0


@pytest.mark.parametrize("cancellable", [True, False])
async def test_a_killed_gateways_share_is_reused_once_its_calls_have_ended(start_rig, start_sim, cancellable):
    quotas = {"model": {"slots": 1, "cancellable": cancellable}}
    sim = start_sim(hang_up="at-once" if cancellable else "never", quota=1)
    rig = await start_rig(2, quotas=quotas, longest_call_seconds=600 if cancellable else 4)
    sim.script([{"seconds": 4.0}])
    (await rig.begin("run")).ask(sim.url, "key")
    await until(sim.log)
    rig.processes["gateway1"].kill()
    assert b"choices" in await asyncio.wait_for((await rig.next_attempt()).ask(sim.url, "key"), 60)
    assert sim.stats()["refused"] == 0


async def test_a_rate_moves_to_the_gateway_that_needs_it_but_not_what_is_spent(start_rig, start_sim):
    sim, rig = start_sim({"ask": 0.01}), await start_rig(2, quotas={"model": {"requests_per_minute": 10}})
    first, second = await rig.begin("first"), await rig.begin("second", "gateway2")
    for number in range(7):
        await first.ask(sim.url, f"key{number}")
    first.finish()
    for number in range(3):
        await second.ask(sim.url, f"key{number}")
    assert not (await asyncio.wait([second.ask(sim.url, "eleventh")], timeout=2))[0]


async def test_calls_larger_than_a_share_of_tokens_do_not_pass_the_limit_together(start_rig, start_sim):
    sim, rig = start_sim({"ask": 0.01}), await start_rig(2, quotas={"model": {"tokens_per_minute": 10_000}})
    attempts = [await rig.begin(at, at) for at in rig.names]
    answers = [attempt.ask(sim.url, "key", text="word " * 4500) for attempt in attempts]
    await asyncio.wait(answers, timeout=30, return_when=asyncio.FIRST_COMPLETED)
    await asyncio.sleep(2)
    assert len(sim.log()) == 1


async def test_a_store_stall_ends_no_run_and_stops_no_call(start_rig, start_sim, replicas):
    sim, rig = start_sim(), await start_rig(2, quotas={"model": {"slots": 10}}, minds_silence=True)
    attempts = [await rig.begin(at, at) for at in rig.names]
    await asyncio.gather(*(attempt.ask(sim.url, "before") for attempt in attempts))
    await asyncio.to_thread(replicas.stop, "standby")
    try:
        await asyncio.sleep(8)
        answers = asyncio.gather(*(attempt.ask(sim.url, "during") for attempt in attempts))
        await until(lambda: [call["status"] for call in sim.log()] == ["done"] * 4)
        assert not answers.done()
    finally:
        await asyncio.to_thread(replicas.start, "standby")
    await answers
    for attempt in attempts:
        attempt.finish()
        assert (await rig.result(attempt.assign.run))[0].epoch == 1


FULL_ONCE_ASKED = """
import os
from lookahead.gateway.runs.strain import Strain
observe = Strain.observe
full = lambda: sys.argv[2] == "gateway1" and os.path.exists(sys.argv[1] + "/full")
Strain.observe = lambda self, late, busy: observe(self, *(([0.1], 1.0) if full() else ([0.0], 0.0)))
"""


async def test_a_full_gateway_sheds_runs_to_one_that_has_fewer(start_rig, tmp_path):
    rig = await start_rig(2, patch=FULL_ONCE_ASKED)
    first = [await rig.begin(f"run{number}") for number in range(4)]
    (tmp_path / "full").touch()
    moved = [await rig.next_attempt() for _ in range(2)]
    assert [attempt.gateway for attempt in moved] == ["gateway2"] * 2
    assert sum(attempt.revoked for attempt in first) == 2


CUT_OFF = """
import asyncio, os
from lookahead.gateway.runs import host
from lookahead.gateway.members import peers

def unless_cut_off(method):
    async def call(*args):
        while sys.argv[2] == "gateway1" and os.path.exists(f"{sys.argv[1]}/{method.__name__}"):
            await asyncio.sleep(0.1)
        return await method(*args)
    return call

peers.Peers.beat, host.Host.reconcile = unless_cut_off(peers.Peers.beat), unless_cut_off(host.Host.reconcile)
"""


async def test_a_runner_sends_no_request_for_a_script_whose_run_has_left_its_cut_off_gateway(start_rig):
    rig = await start_rig(2, patch=CUT_OFF, minds_silence=True)
    attempt = await rig.begin("run")
    with socket.create_server(("127.0.0.1", 0), backlog=0) as server, socket.create_connection(server.getsockname()):
        attempt.ask("http://{}:{}".format(*server.getsockname()), "key")  # The backlog is full, so it has to wait.
        (rig.folder / "beat").touch(), (rig.folder / "reconcile").touch()
        assert (await rig.next_attempt()).gateway == "gateway2"
        server.settimeout(5), server.accept()[0].close()
        with suppress(TimeoutError, ConnectionResetError), (await asyncio.to_thread(server.accept))[0] as late:
            late.settimeout(200)
            assert await asyncio.to_thread(late.recv, 100) == b""


@pytest.mark.xfail(
    raises=AssertionError, reason="calls go on through a stall of the store, which looks the same to both nodes"
)
async def test_a_gateway_that_is_cut_off_with_its_runner_sends_no_request_for_a_run_that_has_moved(
    start_rig, start_sim
):
    sim, rig = start_sim(), await start_rig(2, patch=CUT_OFF, minds_silence=True)
    attempt = await rig.begin("run")
    attempt.runner.channels["gateway2"].abort()
    await rig.add_runner(gateways=["gateway2"])
    (rig.folder / "beat").touch(), (rig.folder / "reconcile").touch()
    assert (await rig.next_attempt()).gateway == "gateway2"
    await asyncio.wait([attempt.ask(sim.url, "key")], timeout=5)
    assert not sim.log()


async def test_a_gateway_that_hears_of_a_takeover_gives_no_slot_until_it_has_let_go(start_rig, start_sim):
    sim, rig = start_sim(), await start_rig(2, patch=CUT_OFF, minds_silence=True)
    attempt = await rig.begin("run")
    attempt.runner.channels["gateway2"].abort()
    await rig.add_runner(gateways=["gateway2"])
    (rig.folder / "beat").touch(), (rig.folder / "reconcile").touch()
    assert (await rig.next_attempt()).gateway == "gateway2"
    (rig.folder / "beat").unlink()
    await until(lambda: "gave up on this one" in (rig.folder / "gateway1.log").read_text())
    await asyncio.wait([attempt.ask(sim.url, "key")], timeout=2)  # Nothing has to happen in this time.
    assert not sim.log()
