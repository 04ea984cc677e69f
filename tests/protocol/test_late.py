"""Writes and requests that reach the store late, and runs whose faults must stay their own."""

import asyncio
import signal
from collections import Counter

import pytest
from support.stand_in_runner import JOB
from support.stores import joined
from support.waiting import until

from lookahead.calls.saver import Saver
from lookahead.calls.saving import Save
from lookahead.core import relaying
from lookahead.core.api import Conflict, UnknownRun
from lookahead.core.limits import PASSED
from lookahead.core.messages import ALONE, Call, Exit, Head, Need, Park, Part, Request, Trail
from lookahead.dialects.hints import hints_of
from lookahead.dialects.reader import Reader
from lookahead.record import trail
from lookahead.store.base import Batch, Ending, Kind, Row
from lookahead.store.cleanup import Cleanup
from lookahead.store.files import Files
from lookahead.store.primary import Lane
from lookahead.store.queue import Superseded

FINISHED = Ending(0, None, {})
OUTCOME = Row(Kind.OUTCOME, "effect", 0, b"late")


@pytest.fixture
async def store(replicas, database):
    async with joined(replicas.conninfo(database)) as store:
        yield store


def intent(epoch, kind=Kind.INTENT):
    return Row(kind, "effect", epoch, b"")


async def move(store):
    await store.queue.release([("run", (await store.run("run")).epoch)])
    return (await store.queue.claim(1))[0].epoch


async def finish_and_delete(store, epoch):
    await store.write([Batch("run", epoch, [], ending=FINISHED)])
    await Cleanup(store, list).delete("run")


@pytest.mark.parametrize(
    ("since", "with_it", "counts"),
    [
        ([], [], True),
        ([intent(1, Kind.UNSENT)], [], False),
        ([], [intent(1, Kind.UNSENT)], False),
        ([intent(1, Kind.UNSENT), intent(2)], [], False),
    ],
    ids=["open", "taken back", "never left", "sent by the next"],
)
@pytest.mark.parametrize("writer", [1, -1], ids=["gateway", "runner"])
async def test_a_late_outcome_counts_only_for_its_own_intent(store, since, with_it, counts, writer):
    await store.queue.submit("run", JOB, {}, take=True)
    await store.write([Batch("run", 1, [intent(1)])])
    await store.write([Batch("run", await move(store), since)])
    assert await store.write([Batch("run", writer, [OUTCOME, *with_it])])
    assert (OUTCOME in await store.rows("run")) == counts


@pytest.mark.parametrize("take", [True, False])
async def test_a_deleted_runs_successor_takes_none_of_its_writes(store, take):
    await store.queue.submit("run", JOB, {}, take=True)
    await finish_and_delete(store, await move(store))
    _, claim = await store.queue.submit("run", JOB, {}, take)
    claim = claim or (await store.queue.claim(1))[0]
    assert await store.queue.owned() == {"run": claim.epoch} and (await store.run("run")).attempts == 1
    await store.write([Batch("run", claim.epoch, [intent(claim.epoch)])])
    for epoch in (1, 2, -1):
        late = [OUTCOME, Row(Kind.OUTPUT, "1", 0, b"old"), Row(Kind.GONE, "", 1, b"")]
        assert await store.write([Batch("run", epoch, late, ending=FINISHED)])
    await (files := Files(store.primary)).put("run", 1, 1, b"old")
    assert await store.rows("run") == [intent(claim.epoch)] and await files.get("run", 1, 1) is None
    assert (await store.run("run")).state == "running"


async def test_a_late_submit_does_not_bring_a_deleted_run_back(store):
    await store.queue.submit("run", JOB, {}, take=True, base=0)
    await finish_and_delete(store, 1)
    with pytest.raises(Superseded) as refusal:
        await store.queue.submit("run", JOB, {}, take=True, base=0)
    assert await store.run("run") is None
    assert (await store.queue.submit("run", JOB, {}, take=True, base=refusal.value.base))[0]


async def test_a_late_cancel_or_delete_leaves_a_resumed_or_new_run_alone(store):
    await store.queue.submit("run", JOB, {}, take=False)
    seen, asked = await store.run("run"), await Cleanup(store, list).now()
    await store.queue.cancel("run", seen.turn)
    await store.queue.reopen("run", 0)
    await store.queue.cancel("run", seen.turn)
    assert await store.queue.cancel_all(None, None, None, asked) == []
    await store.write([Batch("run", (await store.queue.claim(1))[0].epoch, [], ending=FINISHED)])
    await Cleanup(store, list).delete("run", seen.turn)
    assert await Cleanup(store, list).prune(0, ["finished"], None, False, asked) == {}
    assert (await store.run("run")).state == "finished"


async def test_times_by_a_primary_whose_clock_was_ahead_keep_no_run_from_being_cancelled_or_deleted(store):
    lane, cleanup = Lane(store.primary), Cleanup(store, list)
    await store.queue.submit("run", JOB, {}, take=True)
    await lane.run("UPDATE runs SET submitted = now() + '1 day'")
    assert await store.queue.cancel_all(None, None, None, await cleanup.now()) == ["run"]
    await lane.run("UPDATE runs SET ended = now() + '1 day'")
    await cleanup.delete("run")
    assert await store.run("run") is None


@pytest.mark.parametrize(("limit", "higher"), [("time", 20), ("time", None), ("memory", 20)])
async def test_a_run_that_passed_a_limit_goes_on_with_a_higher_one(store, limit, higher):
    def submit(value):
        return store.queue.submit("run", JOB._replace(**{f"{limit}_limit": value}), {}, take=True)

    await submit(10)
    await store.write([Batch("run", 1, [], ending=Ending(124, None, {PASSED: limit}))])
    await submit(10)
    with pytest.raises(Conflict):
        await submit(5)
    assert (await store.run("run")).state == "finished"
    await submit(higher)
    [claim] = await store.queue.claim(1)
    assert getattr(claim.job, f"{limit}_limit") == higher


@pytest.mark.parametrize("seconds", [float("inf"), 99999999 * 3600.0])
async def test_runs_can_be_kept_for_ever(store, seconds):
    await store.queue.submit("run", JOB, {}, take=True)
    await store.write([Batch("run", 1, [], ending=FINISHED)])
    await store.expire(seconds)
    assert await store.run("run")


@pytest.mark.parametrize("refused", [("a\0b", 0), ("key", 1 << 63)], ids=["key", "number"])
async def test_a_write_that_the_store_refuses_holds_up_no_other_run(store, refused):
    saver, told = Saver(store, Counter()), {}
    saver.on_unsavable = store.queue.fail
    for run, place in {"bad": refused, "good": ("key", 0)}.items():
        await store.queue.submit(run, JOB, {}, take=True)
        told[run] = Row(Kind.RESULT, *place, b"")
    for run, row in list(told.items()):
        (draft := saver.draft(run, 1)).rows.append(row)
        draft.waiters.append(lambda fenced, run=run: told.update({run: fenced}))
    await until(lambda: told == {"bad": True, "good": False})
    assert [(await store.run(run)).state for run in told] == ["failed", "running"]


async def test_one_runs_large_results_are_saved_in_several_writes_in_order():
    class Store(list):
        async def write(self, batches):
            self.extend(batches)
            return ()

    saver, saved = Saver(writes := Store(), Counter()), asyncio.Event()
    draft = saver.draft("run", 1)
    draft.rows += (rows := [Row(Kind.RESULT, "key", number, bytes(10 << 20)) for number in range(4)])
    draft.ending, draft.waiters = FINISHED, [lambda _: saved.set()]
    await saved.wait()
    assert [batch.rows for batch in writes] == [[row] for row in rows]
    assert [batch.ending for batch in writes] == [None, None, None, FINISHED]


def test_no_number_in_a_header_is_unbounded():
    huge, reader = "9" * 400, Reader(False)
    headers = ("x-amzn-bedrock-input-token-count", huge), ("ratelimit", f"r={huge}"), ("retry-after", f"{huge}h")
    reader.read(Part("key", 0, b"", True, head := Head(200, "OK", headers)))
    assert reader.tokens == 0 and hints_of(head, b"", 0) == (None, ())


async def test_of_two_settlements_the_second_is_refused_and_a_repeat_is_not(start_rig):
    rig = await start_rig()
    (await rig.begin("run")).send(Park("why", "", "effect.1.0"))
    run, _ = await rig.result("run")

    def settle(done, ticket):
        return rig.ask("resume", "run", run.epoch, trail.settlement("effect.1.0", done), False, run.turn, ticket)

    await settle(False, b"first")
    with pytest.raises(Conflict, match="not settled"):
        await settle(True, b"second")
    await settle(False, b"first")


async def test_a_follower_does_not_go_on_with_another_run_of_the_same_id(start_rig):
    rig = await start_rig()
    for text in (b"old", b"a new one"):
        (await rig.begin("run")).finish(text)
        run, output = await rig.result("run")
        assert output == text
        if text == b"old":
            await rig.ask("delete", "run")
    with pytest.raises(UnknownRun):
        await rig.ask("follow", "run", (3, 0), 0)
    assert await rig.ask("follow", "run", (3, 0), run.base) == run


async def test_a_new_run_gets_no_answer_of_a_deleted_runs_side_effect(start_rig, start_sim, replicas, database):
    sim, rig = start_sim(), await start_rig()
    sim.script(["hold"], tool="notify")
    old = await rig.begin("run")
    old.notify(sim.url)
    await until(sim.log)
    old.finish()
    await rig.result("run")
    replicas.sql("DELETE FROM records; DELETE FROM runs", database)  # Before its gateway has said that it is busy.
    assert type(await (await rig.begin("run")).notify(sim.url)) is bytes
    assert len(sim.log()) == 2


async def test_notes_that_every_attempt_adds_are_no_progress(start_rig):
    rig = await start_rig()
    await rig.submit("run")
    for number in range(3):
        attempt = await rig.next_attempt()
        attempt.send(Trail(number, (trail.encode(trail.Attempt(trail.VERSION)),)))
        attempt.crash("it was killed", blame=True)
    assert (await asyncio.wait_for(rig.result("run"), 100))[0].state == "failed"


async def test_a_fault_in_one_attempt_leaves_its_runners_other_runs_alone(start_rig):
    rig = await start_rig(patch="import logging; logging.getLogger('lookahead.gateway.runs.attempt').disabled = True")
    bad, good = await rig.begin("bad"), await rig.begin("good")
    bad.line.tell(Save(0, ((int(Kind.PLACE), "", 9, b""),), True))
    assert (await rig.next_attempt()).assign.run == "bad"
    good.finish(b"fine")
    run, output = await rig.result("good")
    assert (run.epoch, output) == (1, b"fine")


@pytest.fixture
async def server():
    """Its `peers` are the connections that have sent a request."""

    async def serve(reader, writer):
        await reader.readuntil(b"\r\n\r\n")
        server.peers.append((reader, writer))

    server = await asyncio.start_server(serve, "127.0.0.1", 0)
    server.peers, url = [], f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}/"
    request = Request("POST", url, (("Host", "here"), ("Content-Length", "0")), b"")
    server.need = Need("effect.1.0", Call("pay", None, "script.py:1"), request, effect=True)
    yield server
    server.close()


def ask(attempt, server, **timeouts):
    attempt.send(server.need._replace(request=server.need.request._replace(**timeouts)))
    return attempt._wait(server.need.key)


async def test_a_paused_gateway_reads_the_answer_before_it_declares_a_timeout(start_rig, server):
    rig = await start_rig(minds_silence=True)
    answer = ask(await rig.begin("run"), server, read_timeout=8)
    await until(lambda: server.peers)
    rig.processes["gateway1"].send_signal(signal.SIGSTOP)
    server.peers[0][1].write(b"HTTP/1.1 200 OK\r\nContent-Length: 4\r\n\r\npaid")
    await asyncio.sleep(9)
    rig.processes["gateway1"].send_signal(signal.SIGCONT)
    assert await answer == b"paid"


async def test_a_deposed_gateways_broken_connection_is_no_outcome(start_rig, server):
    rig = await start_rig(2, minds_silence=True)
    ask(await rig.begin("run"), server)
    await until(lambda: server.peers)
    rig.processes["gateway1"].send_signal(signal.SIGSTOP)
    answer = ask(await rig.next_attempt(), server)
    await asyncio.sleep(relaying.LOST_SECONDS + 1)  # A shorter pause breaks no connection.
    server.peers[0][1].transport.abort()
    rig.processes["gateway1"].send_signal(signal.SIGCONT)
    assert type(await answer) is Park and len(server.peers) == 1


async def test_an_idempotent_request_is_not_repeated_while_its_sender_is_only_silent(start_rig, server):
    rig = await start_rig(2, patch="outcomes.PATIENCE_SECONDS = salvage.PATIENCE_SECONDS = 0", minds_silence=True)
    server.need = server.need._replace(may_repeat=True)
    ask(await rig.begin("run"), server)
    await until(lambda: server.peers)
    rig.processes["gateway1"].send_signal(signal.SIGSTOP)
    assert "may still be carrying it out" in (await ask(await rig.next_attempt(), server)).reason


async def test_a_step_whose_earlier_script_stays_silent_parks_and_can_be_settled_by_force(start_rig):
    rig = await start_rig(patch="outcomes.PATIENCE_SECONDS = salvage.PATIENCE_SECONDS = 0", minds_silence=True)
    first = await rig.begin("run")
    first.send(Trail(0, (b"entry",)))
    await rig.add_runner()
    first.runner.silent = True
    (await rig.next_attempt()).send(Need(ALONE + "step.1", Call("deploy", None, "script.py:1"), None))
    run, _ = await rig.result("run")
    assert run.ending.park.key == "step.1"
    await rig.ask("resume", "run", run.epoch, trail.settlement("step.1", False), True)
    assert (await rig.next_attempt()).assign.epoch == run.epoch + 1


async def test_a_run_with_a_call_in_flight_starts_again_as_soon_as_a_runner_has_room(start_rig, server):
    rig = await start_rig(patch="from lookahead.gateway.runs import host; host.ROOM_WAIT_SECONDS = 0.25")
    first = await rig.begin("run")
    await rig.add_runner(capacity=0)
    ask(first, server)
    await until(lambda: server.peers)
    first.runner.die()
    while (await rig.ask("run", "run")).epoch == 1:
        await asyncio.sleep(0.1)
    await asyncio.sleep(1)
    await rig.add_runner()
    answer = ask(await rig.next_attempt(), server)
    server.peers[0][1].write(b"HTTP/1.1 200 OK\r\nContent-Length: 4\r\n\r\npaid")
    assert await answer == b"paid" and len(server.peers) == 1


async def begin_stream(rig, server):
    attempt = await rig.begin("run")
    answer = ask(attempt, server)
    await until(lambda: server.peers)
    server.peers[0][1].write(b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n")
    await until(lambda: attempt._parts)
    return attempt, answer


async def test_a_stream_that_a_script_leaves_open_ends_with_it(start_rig, server):
    attempt, _ = await begin_stream(await start_rig(), server)
    attempt.send(Exit(0, {}))
    assert await asyncio.wait_for(server.peers[0][0].read(), 60) == b""


@pytest.mark.parametrize("ends", [True, False])
async def test_a_draining_gateway_serves_a_stream_and_yet_ends(start_rig, server, ends):
    patch = "" if ends else "from lookahead.relay import node as relay; relay.DRAIN_SECONDS = 1"
    rig = await start_rig(2, patch=patch, keeps_scripts=True, longest_call_seconds=1)
    attempt, answer = await begin_stream(rig, server)
    rig.processes["gateway1"].terminate()
    await until(lambda: attempt.epoch == 2)
    if ends:
        server.peers[0][1].write(b"1\r\nb\r\n0\r\n\r\n")
        assert await answer == b"ab"
    assert await asyncio.to_thread(rig.processes["gateway1"].wait, 100) == 0


@pytest.mark.parametrize("step", ["request", "command"])
async def test_the_last_gateway_lets_a_script_begin_no_other_side_effect(start_rig, start_sim, step):
    sim, rig = start_sim(), await start_rig()
    attempt = await rig.begin("run")
    rig.processes["gateway1"].terminate()
    while (await rig.ask("nodes", "gateway"))[0]["state"] != "draining":
        await asyncio.sleep(0.1)
    command = trail.encode(trail.Step(2, 0, True, trail.CROSSING, "subprocess", "", "", "", "", 2))
    last_end = trail.encode(trail.End(1, trail.SKIP))
    attempt.notify(sim.url) if step == "request" else attempt.send(Trail(0, (last_end, command)))
    await asyncio.to_thread(rig.processes["gateway1"].wait, 100)
    rig.start("gateway1")
    await rig.add_runner()
    assert (await rig.next_attempt()).assign.trail == (last_end,) * (step == "command") and not sim.log()


async def test_an_earlier_attempt_adds_to_the_timeline_and_not_to_the_results(store):
    await store.queue.submit("run", JOB, {}, take=True)
    await move(store)
    spans, result = Row(Kind.TIMELINE, "1", 0, b"late"), Row(Kind.RESULT, "call", 0, b"late")
    assert list(await store.write([Batch("run", 1, [spans, result])])) == [("run", 1)]
    assert list(await store.rows("run")) == [spans]
