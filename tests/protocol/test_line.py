"""The line between a session and its gateway, and what the gateway takes from it."""

import asyncio
from unittest.mock import AsyncMock, MagicMock

import pytest
from support.attempts import MemoryStore
from support.stand_in_runner import JOB
from support.virtual import run_virtually

from lookahead.calls import line as lines
from lookahead.calls.bookings import Ask, Where
from lookahead.calls.hub import Hub
from lookahead.calls.line import Leg, Line, Question, Reply
from lookahead.calls.recorder import Recorder
from lookahead.calls.saving import Counts, Read, Save, Stored
from lookahead.core.handover import Adopt, seal_of
from lookahead.core.messages import Call, Need, Output, Trail
from lookahead.core.nodes import AwaitAlone, Doing, LateRows, Quit, receipt_for
from lookahead.core.wire import Unknown
from lookahead.gateway.runs.attempt import Attempt
from lookahead.gateway.runs.late_rows import save_late
from lookahead.gateway.runs.programs import Program
from lookahead.gateway.runs.witness import Witness
from lookahead.quota.limit import Limit
from lookahead.store.base import SEALED, Ending, Kind, Row
from lookahead.store.queue import Claim, Crashes
from lookahead.store.record import Place, Record, Span, place_row

pytestmark = pytest.mark.quick

SPAN = Span("key", "ask", "", None, False, 1.0, 0.0, 1.0, None, "needed", 0.0, False, 0.0)
BAD_NOTES = [
    *({"files": files} for files in (5, (1,), ("a",) * 6)),
    *({"superseded": ranges} for ranges in (5, (5,), (("a", "b"),))),
    *({name: b"not text"} for name in ("error", "passed_limit")),
]


def save(kind, key="key", number=0, data=b"\x01"):
    return Save(0, ((int(kind), key, number, data),), True)


def started(hub, run):
    hub.store.epochs[run] = 2
    attempt = Attempt(hub, Claim(run, 2, JOB, {}, Crashes()), AsyncMock(), Witness(Program(), Crashes()))
    runner = MagicMock(boot="boot", home=((), ""), local=False, silent=False, guests={}, courier=None)
    runner.name = "runner"
    attempt.start(runner, Record(), (), {}, True)
    return attempt


@pytest.mark.parametrize(
    "messages",
    [
        *([save(kind)] for kind in (Kind.PLACE, Kind.GONE, Kind.SETTLED, Kind.WARNED, Kind.LEFT, 99)),
        [save(Kind.UNSENT, number=1)],  # That would take back an earlier script's intent.
        [save(Kind.INTENT, number=3)],
        [save(Kind.TIMELINE, key="1")],
        [save(Kind.OUTPUT, key="3")],
        [save(Kind.LOOSE, key="end")],
        [save(Kind.RESULT, number=-1)],
        [save(Kind.RESULT, key="a\0")],
        [save(Kind.RESULT, data=SEALED)],
        [save(Kind.RESULT, data="text")],
        [Counts((tuple(SPAN._replace(fate="made up")),))],
        [Counts((tuple(SPAN._replace(ended=float("nan"))),))],
        [Counts((tuple(SPAN._replace(ended=1e308)),))],  # Two of these would make a total infinite.
        [Counts(((1,),))],
        *([Save(0, (), True, (), Ending(0, None, notes))] for notes in BAD_NOTES),
        [Counts((), 0.0, ("made up",))],
        [Doing(reads="many")],
        [Quit("no reason")],
        [Question(0, Read(7))],
        [Question(0, "anything")],
        [Question(number, AwaitAlone()) for number in range(lines.MOST_QUESTIONS + 1)],
        [Need("key", Call("ask", None, ""), None)],
        [None],
    ],
)
def test_a_bad_message_ends_its_own_attempt_and_saves_nothing(messages):
    async def main():
        hub = Hub(MemoryStore(), {})
        bad, good = started(hub, "bad"), started(hub, "good")
        for message in messages:
            bad.hear(2, message)
        good.hear(2, save(Kind.OUTPUT, "1", data=b"fine"))
        await asyncio.sleep(1)
        assert bad.cut.done() and not good.cut.done() and hub.store.record("good").output[1] == b"fine"
        assert [kind for kind, *_ in hub.store.saved["bad"]] == [Kind.PLACE] and not hub.counters["calls_needed"]

    run_virtually(main())


def test_a_kind_of_message_that_a_later_release_added_is_skipped():
    async def main():
        attempt = started(Hub(MemoryStore(), {}), "run")
        attempt.hear(2, Unknown("Hint"))
        await asyncio.sleep(1)
        assert not attempt.cut.done()

    run_virtually(main())


@pytest.mark.parametrize(("kind", "is_saved"), [(Kind.UNSENT, True), (Kind.INTENT, False), (Kind.GONE, False)])
def test_any_gateway_takes_what_became_of_a_call_and_no_other_row(kind, is_saved):
    async def main():
        hub, runner = Hub(MemoryStore(), {}), MagicMock()
        save_late(hub, runner, late := LateRows("run", 2, 0, ((int(kind), "key", 2, b""),), Counts((tuple(SPAN),))))
        await asyncio.sleep(1)
        runner.channel.send.assert_called_once_with(receipt_for(late))
        assert len(hub.store.saved["run"]) == hub.counters["calls_needed"] == is_saved

    run_virtually(main())


async def test_a_question_is_put_again_to_the_next_gateway_unless_it_has_been_given_up():
    first, second = [], []
    line = Line(Leg(first.append, 1))
    kept, dropped = (asyncio.create_task(line.ask(Read(key))) for key in "ab")
    await asyncio.sleep(0)
    dropped.cancel()
    line.rejoin(Leg(second.append, 2))
    assert second == first[:1]
    line.hear(Reply(second[0].number, "answer"))
    assert await kept == "answer"


async def test_a_script_is_adopted_only_into_a_record_that_is_its_own():
    line = Line(Leg(lambda _: None, 1))
    recorder = Recorder(line, 1, print)
    recorder.resume_from(record := Record([Row(Kind.OUTPUT, "1", 0, b"old")]))
    for number in range(100):
        recorder.trail(Trail(number, (b"%d" % number,)), None)
        recorder.output(Output(1, 3 + number, b"x"))
        recorder.send_now()
    line.hear(Stored(97))

    def continues(count, last=None, written=103):
        return recorder.continues(Adopt("run", 2, 1, count, seal_of([last or b"%d" % (count - 1)]), (written, 0)))

    assert continues(100) and continues(98) and continues(90, written=93)
    assert not continues(100, b"another script's") and not continues(101)
    assert not continues(5) and not continues(98, written=len(record.output[1])), "it no longer has what is lacking"


def test_a_restart_is_logged_with_the_time_of_each_step(caplog):
    async def main():
        hub = Hub(MemoryStore(), {})
        hub.declare({"model": Limit(1)})
        (gate := hub.gates["model"]).resize(Limit(0))
        attempt = Attempt(hub, Claim("run", 2, JOB, {}, Crashes()), AsyncMock(), Witness(Program(), Crashes()))
        hub.store.epochs["run"] = 2
        runner = MagicMock(boot="boot", home=((), ""), local=False, silent=False, guests={}, courier=None)
        runner.name = "runner"
        await asyncio.sleep(1)
        attempt.start(runner, Record([place_row(1, Place("lost", "lost", (), "", ()))]), (), {}, True)
        await asyncio.sleep(2)
        for number in range(2):
            attempt.hear(2, Ask(number, "key", Where("model"), "ask", None))
        await asyncio.sleep(3)
        gate.resize(Limit(2))
        await asyncio.sleep(1)

    with caplog.at_level("INFO"):
        run_virtually(main())
    assert caplog.messages == ["run run goes on: 1.00 s for a runner, 2.00 s to replay, 3.00 s for a slot"]
