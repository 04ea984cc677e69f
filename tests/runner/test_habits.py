"""Which places in a script are found safe for a runner to send from."""

import pytest

from lookahead.core.messages import Call, Head, Output, Part, Request, Trail
from lookahead.dialects.streaming import asks_for_stream, place_of
from lookahead.record import notes, trail
from lookahead.runner.habits import Habits

pytestmark = pytest.mark.quick

CALL = Call("ask", "model", "script.py:1")
STREAM = Request("POST", "http://model/v1/chat/completions", (), b'{"stream": true}')
PAGE = Request("GET", "http://site/page", (), b"")


PRINTED = Output(1, 0, b"word")
STEP = trail.Step(2, 0, True, trail.HTTP, "POST", "", "", "script.py:2", "other", 0)


def recorded(*entries):
    return Trail(0, tuple(map(trail.encode, entries)), False)


def read(habits, request, *, seconds=1.0, acts=False, does=PRINTED, status=200, headers=()):
    for number in range(4):
        head = None if number else Head(status, "", headers)
        habits.note_given(CALL, request, Part("key", number, b"word", number == 3, head), number * seconds)
        if acts or number == 3:
            habits.note_written(does)
    return place_of(CALL, request) in habits.safe


def test_a_place_that_gathers_streams_is_safe_until_it_acts_on_one():
    habits = Habits()
    assert [read(habits, STREAM, acts=acts) for acts in (False, True, False)] == [True, False, False]


@pytest.mark.parametrize(
    ("entry", "is_act"),
    [
        (trail.Observed(), False),
        (trail.Input(0, 1, "clock.monotonic", 5), False),
        (trail.Tally("news", ()), False),
        (trail.End(1, trail.RERUN), False),
        (trail.Woke((1, "part", 4), 0), False),
        (trail.Files([(notes.QUIET, 1, 1)]), False),
        (trail.Files([(notes.WAKES, 1)]), True),
        (trail.Files([(notes.MARK,)]), True),
        (trail.Strayed(1, "a socket"), True),
        (STEP, True),
    ],
    ids=lambda it: type(it).__name__,
)
def test_the_runtimes_own_entries_are_no_acts_of_the_script(entry, is_act):
    assert read(Habits(), STREAM, acts=True, does=recorded(trail.Observed(), entry)) is not is_act


@pytest.mark.parametrize("how", [{"seconds": 0.01}, {"status": 429}], ids=str)
def test_a_stream_that_came_all_at_once_or_failed_proves_nothing(how):
    assert not read(Habits(), STREAM, **how)


def test_a_lookup_is_safe_only_if_its_server_sends_documents():
    assert read(Habits(), PAGE, headers=(("Content-Length", "16"),))
    assert not read(Habits(), PAGE, headers=(("Content-Type", "text/event-stream"),))


@pytest.mark.parametrize(
    ("path", "body", "expected"),
    [
        ("/v1/messages", b'{"stream":true}', True),
        ("/v1/messages", b'{"stream": false}', False),
        ("/v1/chat/completions", rb'{"messages": "say \"stream\": true"}', False),
        ("/v1beta/models/m:streamGenerateContent?alt=sse", b"{}", True),
        ("/v1beta/models/m:generateContent", b"{}", False),
        ("/model/m/converse-stream", b"{}", True),
        ("/api/chat", b"{}", True),
        ("/api/chat", b'{"stream": false}', False),
        ("/api/embed", b"{}", False),
        ("/search", b"{}", None),
    ],
)
def test_a_request_tells_whether_it_asks_a_model_for_a_stream(path, body, expected):
    assert asks_for_stream(Request("POST", "http://server" + path, (), body)) is expected
