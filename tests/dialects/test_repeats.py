"""Leaving out the events that differ from the last only in their words changes nothing that a reader finds."""

import base64
import json
import random

import pytest

from lookahead.core.messages import Head, Part
from lookahead.dialects import bedrock, events
from lookahead.dialects.reader import Reader

pytestmark = pytest.mark.quick

HOSTILE = [
    *("", " the", "\n", "\r\n\r\n", "\\", '"', '\\"', "\0", "é", "今天", "🙂", "\u2028", "[DONE]", "error", "abort"),
    '"},"finish_reason":"abort"}]}',
    '","usage":{"prompt_tokens":7,"completion_tokens":900},"content":"',
    '\n\ndata: {"error":{"type":"overloaded_error"}}\n\n',
    "\nevent: error\n",
    '{"type":"message_stop"}',
    '"done":true',
    '"content":"',
    '"sequence_number":1',
    "[" + "1," * 600 + "1]",
]
ERRORS = [
    {"error": {"type": "overloaded_error", "content": "busy"}},
    {"error": {"code": "invalid_request", "text": "no"}},
    {"error": "rate limit: wait"},
    {"error": ""},
    {"type": "error"},
]


def chat(draw, words):
    delta = draw.choice([{"content": words}, {"reasoning_content": words}, {"tool_calls": [{"arguments": words}]}])
    event = {"id": "c", "choices": [{"delta": delta, "finish_reason": None}], "usage": None, "obfuscation": words}
    reason = draw.choice(["stop", "abort", "error", "tomorrow", "malformed_tool_use"])
    ending = event | {"choices": [{"delta": delta, "finish_reason": reason}]}
    return event, [ending, event | {"usage": {"prompt_tokens": 5, "completion_tokens": draw.randrange(99)}}, "[DONE]"]


def responses(draw, words):
    event = {"type": "response.output_text.delta", "sequence_number": draw.randrange(999), "delta": words}
    status = draw.choice(["in_progress", "completed", "failed", "incomplete"])
    response = {"status": status, "output": [{"text": words}], "usage": {"input_tokens": draw.randrange(3)}}
    return event, [{"type": f"response.{status}", "response": response}, event | {"status": status}]


def anthropic(draw, words):
    delta = {draw.choice(["text", "thinking", "partial_json"]): words}
    event = {"type": "content_block_delta", "index": 0, "delta": delta}
    ending = {"stop_reason": draw.choice(["end_turn", "server_timeout", None])}
    usage = {"input_tokens": 4, "output_tokens": draw.randrange(9), "iterations": [{"type": "compaction", **ending}]}
    return event, [{"type": "message_delta", "delta": ending | delta, "usage": usage}, {"type": "message_stop"}]


def gemini(draw, words):
    candidate = {"content": {"parts": [{"text": words}]}}
    event = {"candidates": [candidate]}
    ending = {"candidates": [candidate | {"finishReason": draw.choice(["STOP", "OTHER", "TOMORROW"])}]}
    return event, [ending, event | {"usageMetadata": {"promptTokenCount": 3, "totalTokenCount": draw.randrange(99)}}]


def interactions(draw, words):
    event = {"event_type": "content.delta", "delta": {"text": words}}
    status = draw.choice(["in_progress", "completed", "failed"])
    return event, [
        event | {"status": status},
        {"event_type": "interaction.complete", "interaction": {"status": status}},
    ]


def ollama(draw, words):
    said = draw.choice([{"response": words}, {"message": {"content": words}}])
    event = {"created_at": str(draw.random()), **said, "done": False}
    return event, [event | {"done": True, "done_reason": "stop", "prompt_eval_count": 2, "eval_count": 3}]


def converse(draw, words):
    event = {"contentBlockIndex": 0, "delta": {"text": words}, "p": "abcdef"[: draw.randrange(6)]}
    return event, [{"stopReason": "end_turn", "p": "a"}, {"usage": {"inputTokens": 1, "outputTokens": 2}}]


SSE, LINES = "text/event-stream", "application/x-ndjson"
DIALECTS = {
    "chat": (chat, "/v1/chat/completions", SSE),
    "responses": (responses, "/v1/responses", SSE),
    "anthropic": (anthropic, "/v1/messages", SSE),
    "gemini": (gemini, "/v1beta/models/m:streamGenerateContent", SSE),
    "interactions": (interactions, "/v1beta/interactions", SSE),
    "ollama": (ollama, "/api/chat", LINES),
    "converse": (converse, "/model/m/converse-stream", bedrock.EVENT_STREAM),
    "invoke": (anthropic, "/model/m/invoke-with-response-stream", bedrock.EVENT_STREAM),
}


def frame(payload, headers=b""):
    sizes = (16 + len(headers) + len(payload)).to_bytes(4, "big") + len(headers).to_bytes(4, "big")
    return sizes + bytes(4) + headers + payload + bytes(4)


def body_of(draw, name, length, odd_share):
    """Return a stream in which that share of the events are endings, usage, errors, or spread or damaged."""
    make, _, kind = DIALECTS[name]
    style = {"ensure_ascii": draw.random() < 0.5, "separators": draw.choice([(",", ":"), (", ", ": ")])}
    newline, has_names, body = draw.choice([b"\n", b"\r\n", b"\r"]), draw.random() < 0.5, b""
    for _ in range(length):
        event, others = make(draw, "".join(draw.choices(HOSTILE, k=draw.randint(1, 2))))
        event = draw.choice([*others * 5, *ERRORS]) if draw.random() < odd_share else event
        indent = 1 if draw.random() < odd_share / 4 else None
        text = (event if isinstance(event, str) else json.dumps(event, indent=indent, **style)).encode()
        text = text[: draw.randrange(len(text))] if draw.random() < odd_share / 4 else text
        if kind == bedrock.EVENT_STREAM:
            body += frame(b'{"bytes":"%s"}' % base64.b64encode(text) if name == "invoke" else text)
            body += frame(b"{}", b":exception-type\7\0\x09throttled") * (draw.random() < odd_share / 8)
        elif kind == LINES:
            body += text + newline
        else:
            label = b"event: " + (b"error" if draw.random() < odd_share / 8 else b"chunk") + newline
            body += label * has_names + b"".join(b"data: " + line + newline for line in text.split(b"\n")) + newline
    return body


def findings(name, body, cuts):
    """Return all that a reader says after each part."""
    _, path, kind = DIALECTS[name]
    reader, found = Reader(True, "https://api.test" + path), []
    for number, (start, end) in enumerate(zip([0, *cuts], [*cuts, len(body)], strict=True)):
        head = None if number else Head(200, "OK", (("Content-Type", kind),))
        reader.read(Part("key", number, body[start:end], number == len(cuts), head))
        verdicts = reader.is_success, reader.has_odd_ending, reader.was_cut_for_load, reader.trouble, reader.cause
        found.append((*verdicts, reader.is_pending, reader.usage, reader.tokens, reader.cache_read, reader.written))
    return found


@pytest.mark.parametrize("name", DIALECTS)
def test_a_reader_finds_what_it_would_by_parsing_every_event(name, monkeypatch):
    outcomes = set()
    for seed in range(150):
        draw = random.Random(seed)
        body = body_of(draw, name, 30, draw.choice([0.05, 0.2, 0.8]))
        cuts = sorted(draw.choices(range(len(body)), k=draw.choice([0, 3, 60])))
        found = findings(name, body, cuts)
        with monkeypatch.context() as patch:
            patch.setattr(events, "_MOST_KNOWN", 0)
            assert found == findings(name, body, cuts), seed
        outcomes.add(found[-1][:2])
    assert outcomes >= {(True, False), (False, False)}


@pytest.mark.parametrize("name", DIALECTS)
def test_words_alone_are_parsed_once_and_pose_as_nothing(name, monkeypatch):
    parsed, parse = [], events.parsed
    monkeypatch.setattr(events, "parsed", lambda text: parsed.append(text) or parse(text))
    draw = random.Random(0)
    monkeypatch.setattr(draw, "choice", lambda items: items[0])
    body = body_of(draw, name, 300, odd_share=0)
    *early, last = findings(name, body, list(range(100, len(body), 1000)))
    assert len(parsed) == 1
    assert early[-1][:-1] == (True, False, False, None, Reader(True).cause, False, (), 0, None)
    assert last[:2] == (False, True) and last[-1] >= 290


def test_an_escaped_letter_counts_as_one():
    body = b"data: %s\n\n" % json.dumps({"choices": [{"delta": {"content": "今天很暖和" * 80}}]}).encode()
    assert findings("chat", body, [])[-1][-1] == 300
