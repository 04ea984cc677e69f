"""The shadow gets a finished stream in a few events, from which a library makes the same answer."""

import base64
import gzip
import json
import zlib

import pytest
from botocore.eventstream import EventStreamBuffer

from lookahead.agent.condense import condensed
from lookahead.agent.knowledge import Knowledge
from lookahead.core.messages import Failure, Head, Part

pytestmark = pytest.mark.quick

PIECES = ["plain", ' "text": "quoted" ', "back\\", "\n\ndata: x", "é", "😀", *map(str, range(30))]
SSE, LINES, FRAMES = "text/event-stream; charset=utf-8", "application/x-ndjson", "application/vnd.amazon.eventstream"
EVENTS = {  # With T for a piece of text, and N for a number that differs from event to event.
    "chat": (SSE, '{"choices":[{"index":0,"delta":{"content":T},"finish_reason":null}],"obfuscation":"xN"}'),
    "chat tool": (SSE, '{"created":N,"choices":[{"delta":{"tool_calls":[{"index":0,"function":{"arguments":T}}]}}]}'),
    "responses": (SSE, '{"type":"response.output_text.delta","sequence_number":N,"item_id":"m","delta":T}'),
    "anthropic": (SSE, '{"type": "content_block_delta", "index": 0, "delta": {"type": "text_delta", "text": T}}'),
    "anthropic tool": (SSE, '{"index":1,"delta":{"type":"input_json_delta","partial_json":T}}'),
    "gemini": (SSE, '{"candidates": [{"content": {"parts": [{"text": T}]}}], "usageMetadata": {"totalTokenCount": N}}'),
    "ollama": (LINES, '{"created_at":"00:N","message":{"role":"assistant","content":"","thinking":T},"done":false}'),
    "converse": (FRAMES, '{"contentBlockIndex":0,"delta":{"text":T},"p":"abcN"}'),
    "invoke": (FRAMES, '{"generation":T,"generation_token_count":N}'),
}


def event(dialect, number, text):
    return EVENTS[dialect][1].replace("N", str(number)).replace("T}", "%s}").replace("T,", "%s,") % json.dumps(text)


def frame(payload):
    headers = b"\x0b:event-type\x07\x00\x05chunk"
    start = (16 + len(headers) + len(payload)).to_bytes(4) + len(headers).to_bytes(4)
    start += zlib.crc32(start).to_bytes(4) + headers + payload
    return start + zlib.crc32(start).to_bytes(4)


def body_of(dialect, events):
    events = [each.encode() for each in events]
    if dialect == "invoke":
        events = [b'{"bytes":"%s","p":"abc"}' % base64.b64encode(each) for each in events]
    if EVENTS[dialect][0] == FRAMES:
        return b"".join(map(frame, events))
    form = {"ollama": b"%s\n", "gemini": b"data: %s\r\n\r\n"}.get(dialect, b"event: piece\ndata: %s\n\n")
    return b"".join(form % each for each in events)


def events_in(dialect, body):
    if EVENTS[dialect][0] != FRAMES:
        return [json.loads(line.removeprefix(b"data: ")) for line in body.splitlines() if line.endswith(b"}")]
    (buffer := EventStreamBuffer()).add_data(body)
    events = [json.loads(message.payload) for message in buffer]
    return [json.loads(base64.b64decode(each["bytes"])) for each in events] if dialect == "invoke" else events


def parts_of(body, kind=SSE, headers=(), key="d.0.0.0"):
    head = Head(200, "OK", (("Content-Type", kind), *headers))
    return Part(key, 0, body[:50], False, head), Part(key, 1, body[50:], True)


CHAT = body_of("chat", [event("chat", *piece) for piece in enumerate(PIECES)])


@pytest.mark.parametrize("dialect", EVENTS)
def test_like_events_become_the_last_of_them_with_the_text_of_all(dialect):
    events = ['{"begins": 1}', *(event(dialect, *piece) for piece in enumerate(PIECES)), '{"ends": 1}']
    [part] = condensed(parts_of(body_of(dialect, events), EVENTS[dialect][0]))
    whole = json.loads(event(dialect, len(PIECES) - 1, "".join(PIECES)))
    assert events_in(dialect, part.data) == [{"begins": 1}, whole, {"ends": 1}]
    assert (part.number, part.last, part.head.status) == (0, True, 200)


def test_a_compressed_stream_is_condensed_under_headers_that_fit():
    packed = gzip.compress(CHAT)
    [part] = condensed(parts_of(packed, headers=(("Content-Encoding", "gzip"), ("Content-Length", str(len(packed))))))
    assert part.data == condensed(parts_of(CHAT))[0].data
    assert dict(part.head.headers) == {"Content-Type": SSE, "Content-Length": str(len(part.data))}


@pytest.mark.parametrize(
    "parts",
    [
        parts_of(body_of("chat", [json.dumps({"index": n % 2, "delta": {"content": "x"}}) for n in range(9)])),
        parts_of(body_of("chat", [json.dumps({"content": "x", "logprob": n}) for n in range(9)])),
        parts_of(CHAT, "application/json"),
        parts_of(CHAT, FRAMES),
        parts_of(CHAT, headers=(("Content-Encoding", "gzip"),)),
        (parts_of(CHAT)[0], parts_of(CHAT)[1]._replace(failure=Failure("reset", "by the server"))),
    ],
    ids=["two choices", "odds of each token", "a document", "damaged frames", "damaged gzip", "cut short"],
)
def test_anything_else_stays_as_it_came(parts):
    assert condensed(parts) is parts


def test_lookups_are_not_condensed_and_nothing_is_once_that_has_misled_the_shadow():
    knowledge, parts = Knowledge(None), parts_of(CHAT)
    for key in "d.0.0.0", "feed.0l.0.0":
        knowledge.add_result(key, parts)
    assert [len(result) for result in knowledge.all.results.values()] == [1, 2]
    assert knowledge.stop_condensing() and not knowledge.stop_condensing()
    knowledge.add_result("d.0.0.1", parts)
    assert list(knowledge.all.results.values()) == [parts] * 3
