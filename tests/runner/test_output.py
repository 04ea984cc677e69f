"""What is new in the output of an attempt that replays, its files' way to the store, and its time limit."""

import asyncio
from unittest.mock import Mock

import pytest
from hypothesis import given
from hypothesis import strategies as st
from support.virtual import run_virtually

from lookahead.core.nodes import Saved
from lookahead.core.superseded import SUPERSEDED, last_try
from lookahead.runner.courier import Courier
from lookahead.runner.harvest import Harvester
from lookahead.runner.output import Logged, Printed, stream_of
from lookahead.runner.stopwatch import SERVING_SECONDS, Stopwatch
from lookahead.store.base import Ending

pytestmark = pytest.mark.quick

ANEW = object()


def replay(stream, saved, pieces, size):
    """The saved bytes after an attempt has written these pieces, so many bytes at a time."""
    data, loose = saved.data, saved.loose
    for piece in [*pieces, None]:
        if piece is ANEW:
            loose += tuple(filter(None, [stream.loosen()]))
            continue
        cuts = range(0, len(piece or b""), size)
        for output in [stream.take(piece[at : at + size]) for at in cuts] if piece is not None else [stream.finish()]:
            assert output is None or output.offset == len(data)
            data += output.data if output else b""
    return Saved(saved.stream, data, loose)


@pytest.mark.parametrize("size", [1, 100])
@pytest.mark.parametrize(
    ("saved", "pieces", "final"),
    [
        (b"a\nb", [b"a\nb\nc\n"], b"a\nb\nc\n"),
        (b"a\nA1\nA2\n", [b"a\n", ANEW, b"B1\nB2\n"], b"a\nA1\nA2\nB1\nB2\n"),
        (b"a\nA1\nA2\n", [ANEW, b"a\nA1\nA2\nA3\n"], b"a\nA1\nA2\nA3\n"),
        (b"say: it is 4", [b"say: ", ANEW, b"it is 5\n"], b"say: it is 4\nsay: it is 5\n"),
        (b"a\nA1\n", [b"a\n", ANEW], b"a\nA1\n"),
        (b"a\nA1 A2", [b"a\n", ANEW, b"A1"], b"a\nA1 A2\nA1"),
    ],
)
def test_what_a_step_printed_before_it_was_made_again_stays(saved, pieces, final, size):
    stream = Printed(before := Saved(1, saved))
    assert replay(stream, before, pieces, size).data == final and not (stream.differs or stream.replaying)


def test_other_text_before_such_a_step_is_a_difference():
    stream = Printed(before := Saved(1, b"a\nA1\n"))
    assert replay(stream, before, [b"b\n", ANEW, b"A1\n"], 100) == before and stream.differs


TEXT = st.text("ab\n", max_size=8).map(str.encode)


@given(TEXT, st.lists(TEXT, min_size=2, max_size=4), TEXT, st.integers(1, 4))
def test_every_later_replay_finds_the_same_way_through_the_saved_output(start, tries, end, size):
    saved = Saved(1, start + tries[0])
    for text in tries[1:-1]:
        saved = replay(Printed(saved), saved, [start, ANEW, text], size)
    final = replay(last := Printed(saved), saved, [start, ANEW, tries[-1], end + b"!"], size)
    assert final.data.startswith(saved.data)
    again = Printed(final)
    assert replay(again, final, [start + tries[-1] + end + b"!"], 3) == final and not (again.differs or again.replaying)
    for stream in last, again:
        ending = Ending(0, None, {SUPERSEDED[1]: stream.superseded})
        assert last_try(ending, final.data) == start + tries[-1] + end + b"!"


@pytest.mark.parametrize("size", [1, 100])
@pytest.mark.parametrize(
    ("saved", "written", "final"),
    [
        (b"a\nb", b"a\nbc\n", b"a\nbc\n"),
        (b"10%\r20%\r", b"Traceback\n", b"10%\r20%\rTraceback\n"),
        (b"a\nexport failed\nb\n", b"a\nb\nerror", b"a\nexport failed\nb\nerror"),
        (b"one\ntwo\n", b"two\none\none\n", b"one\ntwo\none\n"),
        (b"the first ans", b"the second answer\n", b"the first ans\nthe second answer\n"),
    ],
)
def test_standard_error_loses_no_new_line_and_repeats_no_old_one(saved, written, final, size):
    assert replay(Logged(before := Saved(2, saved)), before, [written], size).data == final


def test_time_counts_against_a_limit_only_while_the_gateway_is_serving():
    async def scenario():
        stopwatch = Stopwatch(3, lambda: None)
        stopwatch.start(2**30)
        for seconds, expired in (2, False), (2, True):
            for _ in range(round(seconds / SERVING_SECONDS)):
                stopwatch.served()
                await asyncio.sleep(SERVING_SECONDS)
            await asyncio.sleep(100)
            assert stopwatch.has_expired == expired

    run_virtually(scenario())


def test_a_piece_of_a_file_is_offered_soon_after_any_outage():
    async def scenario():
        channels = []
        saving = asyncio.create_task(Harvester(Courier(lambda _: next(iter(channels), None)))._save("run", 1, 0, b""))
        await asyncio.sleep(520)
        channels.append(Mock(backlog=0))
        await asyncio.sleep(5)
        assert channels[0].send.called
        saving.cancel()

    run_virtually(scenario())


def test_a_line_that_the_script_knows_to_be_new_is_kept_though_it_equals_a_saved_one():
    stream = Logged(Saved(2, b"export failed\n"))
    assert stream.take_new(b"export failed\n") == (2, 14, b"export failed\n")


@pytest.mark.parametrize("size", [1, 7, 1000])
def test_past_its_limit_standard_error_keeps_the_end_of_each_attempt(monkeypatch, size):
    monkeypatch.setattr("lookahead.runner.output.MAX_OUTPUT", 20)
    monkeypatch.setattr("lookahead.runner.output._END_BYTES", 10)
    saved = b""
    for lines in range(100, 110), range(200, 203), range(300, 301):
        stream, data = stream_of(2, Saved(2, saved) if saved else None), b"".join(b"%d.\n" % n for n in lines)
        pieces = [stream.take(data[at : at + size]) for at in range(0, len(data), size)]
        for piece in filter(None, [*pieces, stream.finish(), stream.take_end()]):
            assert piece.offset == len(saved)
            saved += piece.data
    start, notice, rest = saved.decode().partition("The script goes on, and only its end will follow\n")
    gap = "lookahead: {} bytes of standard error are left out here\n".format
    assert start.startswith("100.\n101.\n102.\n103.\n\nlookahead: ") and notice
    assert rest == f"{gap(20)}108.\n109.\n{gap(5)}201.\n202.\n300.\n"
