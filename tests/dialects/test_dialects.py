"""Each provider's requests and responses, in the forms that its SDK sends and reads."""

import base64
import gzip
import json
import random

import pytest

from lookahead.core.messages import Head, Part, Request
from lookahead.dialects import has_prompt, has_side_effects, hazards, is_model_route, looked_up
from lookahead.dialects.hints import Budget, hints_of
from lookahead.dialects.reader import Reader, Trouble
from lookahead.dialects.size import size_of

pytestmark = pytest.mark.quick

CHAT, RESPONSES, MESSAGES = "/v1/chat/completions", "/openai/v1/responses", "/v1/messages?beta=true"
GEMINI, INTERACT = "/v1beta/models/m:streamGenerateContent?alt=sse", "/v1beta/interactions"
CONVERSE, INVOKE, OLLAMA, PROXY = "/model/m/converse", "/model/m/invoke", "/api/chat", "/anything"
FUNCTION, CODE = {"type": "function", "function": {"name": "f"}}, {"type": "code_execution_20260521", "name": "c"}
SSE, JSON, FRAMES = "text/event-stream", "application/json", "application/vnd.amazon.eventstream"


def post(path, fields):
    return Request("POST", "https://api.test" + path, (), json.dumps({"model": "m", **fields}).encode())


def added(tool):
    return {"messages": [{"content": [{"type": "tool_addition", "tool": {"definition": tool}}]}]}


@pytest.mark.parametrize(
    ("path", "fields"),
    [
        (CHAT, {"tools": [FUNCTION], "store": False, "conversation": None, "top_a": 0.1, "provider": {}}),
        (CHAT, {"messages": [{"content": 'the "conversation": "so far"'}], "metadata": {"store": "x"}}),
        (RESPONSES, {"input": ["hi", {"type": "additional_tools", "tools": [{"type": "function"}]}]}),
        (RESPONSES, {"tools": [{"type": "shell", "environment": {"type": "local"}}]}),
        (MESSAGES, {"tools": [{"name": "f", "input_schema": {}}, {"type": "bash_20250124", "name": "bash"}]}),
        (MESSAGES, added({"name": "f"})),
        (GEMINI, {"contents": [], "tools": [{"functionDeclarations": [{"name": "f"}]}], "generationConfig": {}}),
        (INTERACT, {"input": "x", "tools": [{"type": "function", "name": "f"}]}),
        (CONVERSE, {"model": None, "toolConfig": {"tools": [{"toolSpec": {"name": "f"}}, {"cachePoint": {}}]}}),
        (INVOKE, {"anthropic_version": "bedrock-2023-05-31", "tools": [{"name": "f", "input_schema": {}}]}),
        (OLLAMA, {"tools": [FUNCTION], "options": {"seed": 1}, "think": True}),
        (PROXY, {"prompt": "x", "team": "red", "tools": [FUNCTION, {"functionDeclarations": []}]}),
    ],
)
def test_a_request_with_only_harmless_parts_may_start_early(path, fields):
    assert list(hazards(post(path, fields))) == []


@pytest.mark.parametrize(
    ("path", "fields"),
    [
        (CHAT, {"web_search_options": {}}),
        (CHAT, {"data_sources": [{"type": "azure_search"}]}),
        (CHAT, {"tools": [{"type": "not_invented_yet"}]}),
        (CHAT, {"tools": "all"}),
        (RESPONSES, {"tools": [FUNCTION, {"type": "mcp"}]}),
        (RESPONSES, {"tools": [{"type": "namespace", "tools": [{"type": "mcp"}]}]}),
        (RESPONSES, {"tools": [{"type": "shell", "environment": {"type": "container_auto"}}]}),
        (RESPONSES, {"input": [{"type": "tool_search_output", "tools": [{"type": "code_interpreter"}]}]}),
        (RESPONSES, {"input": [{"type": "mcp_approval_response", "approve": True}]}),
        (RESPONSES, {"agent_reference": {"name": "mailer"}}),
        (RESPONSES, {"conversation": "conv_1"}),
        (RESPONSES, {"previous_response_id": "resp_1"}),
        (RESPONSES, {"background": True}),
        (MESSAGES, {"tools": [CODE]}),
        (MESSAGES, added({"type": "web"})),
        (MESSAGES, {"container": "c"}),
        (MESSAGES, {"thread": {"type": "create"}}),
        (GEMINI, {"tools": [{"functionDeclarations": [], "codeExecution": {}}]}),
        (GEMINI, {"tools": {"google_search": {}}}),
        (GEMINI, {"cachedContent": "c"}),
        (INTERACT, {"agent": "mailer"}),
        (INTERACT, {"previous_interaction_id": "1"}),
        (CONVERSE, {"model": None, "toolConfig": {"tools": [{"systemTool": {"name": "nova_code_interpreter"}}]}}),
        (CONVERSE, {"model": None, "additionalModelRequestFields": {"tools": [CODE]}}),
        (INVOKE, {"tools": [CODE]}),
    ],
)
def test_hosted_tools_and_server_state_are_side_effects_on_any_route(path, fields):
    assert has_side_effects(post(path, fields))
    assert has_side_effects(post(PROXY, fields))


@pytest.mark.parametrize("path", [CHAT, RESPONSES, MESSAGES, GEMINI, INTERACT, CONVERSE, INVOKE, OLLAMA])
@pytest.mark.parametrize("value", [True, "x", {}, ["x"]])
def test_a_field_that_nobody_knows_is_a_side_effect_unless_it_is_vouched_for(path, value):
    request = post(path, {"model": None, "tomorrow": value})
    assert list(hazards(request)) == ["tomorrow"]
    assert not has_side_effects(request, harmless=["tomorrow"])


def test_tools_that_the_route_or_the_model_brings_are_side_effects():
    assert has_side_effects(post("/applications/mailer/protocols/openai/responses", {"input": "x"}))
    assert has_side_effects(post("/agents/a/agentAliases/b/sessions/c/text", {}))
    assert has_side_effects(post(CHAT, {"model": "gpt-4o-search-preview"}))
    assert has_side_effects(post(RESPONSES, {"prompt": {"id": "saved"}}))
    assert has_side_effects(post(CHAT, {})._replace(body=gzip.compress(b"{}")))


@pytest.mark.parametrize("path", [OLLAMA, "/api/generate", "/api/embed", CHAT, PROXY])
@pytest.mark.parametrize(
    ("fields", "is_effect"),
    [
        ({"messages": [], "keep_alive": 0}, True),
        ({"prompt": "", "keep_alive": -1}, True),
        ({"keep_alive": "1h"}, True),
        ({"prompt": "Hello", "keep_alive": 0}, True),
        ({"prompt": "Hello", "keep_alive": "0m"}, True),
        ({"prompt": "Hello", "keep_alive": "10m"}, False),
        ({"prompt": "Hello", "keep_alive": None}, False),
    ],
    ids=str,
)
def test_a_request_that_loads_or_unloads_a_model_is_a_side_effect(path, fields, is_effect):
    assert has_side_effects(post(path, fields)) is is_effect


@pytest.mark.parametrize("fields", [{"messages": []}, {"prompt": ""}, {"input": []}, {"prompt": None}], ids=str)
def test_an_empty_prompt_is_no_prompt(fields):
    assert not has_prompt(post(OLLAMA, fields))


def test_the_rest_of_a_long_answer_may_be_asked_for_early():
    assert not has_side_effects(post(GEMINI, {"contents": [], "continuationToken": "bW9yZQ=="}))


def test_other_requests_are_left_to_their_marks():
    assert not has_side_effects(Request("POST", "https://a.test/search", (), b'{"store": "Berlin"}'))
    assert not any(is_model_route("https://a.test" + path) for path in ("/chain/invoke", "/crm/interactions"))


def frame(kind, name, payload):
    fields = {":message-type": kind, f":{kind}-type": name}.items()
    headers = b"".join(bytes([len(k)]) + k.encode() + b"\7" + len(v).to_bytes(2, "big") + v.encode() for k, v in fields)
    sizes = (16 + len(headers) + len(payload)).to_bytes(4, "big") + len(headers).to_bytes(4, "big")
    return sizes + bytes(4) + headers + payload + bytes(4)


def chunk(event):
    return frame("event", "chunk", b'{"bytes":"%s"}' % base64.b64encode(event))


def readings(kind, body):
    """The body is read whole, and then cut at random, with and without compression."""
    draw = random.Random(1)
    for turn in range(12):
        data = gzip.compress(body) if turn % 2 else body
        head = Head(200, "OK", (("Content-Type", kind), ("Content-Encoding", "gzip" if turn % 2 else "identity")))
        cuts = [0, *sorted(draw.choices(range(len(data)), k=turn // 2 * 3)), len(data)]
        reader = Reader(is_model=True)
        for n in range(len(cuts) - 1):
            reader.read(Part("a", n, data[cuts[n] : cuts[n + 1]], n == len(cuts) - 2, None if n else head))
        yield reader


@pytest.mark.parametrize(
    ("kind", "body", "trouble"),
    [
        (SSE, b'event: error\r\ndata: {"type":"error","error":{"type":"overloaded_error"}}\r\n\r\n', Trouble.BUSY),
        (SSE, b"event:error\rdata: no\r\r", Trouble.FAILED),
        (
            SSE,
            b'data: {"type":"response.failed","response":{"error":{"code":"rate_limit_exceeded"}}}\n\n',
            Trouble.BUSY,
        ),
        (SSE, b'data: {"id":"1","error":{"code":429},"choices":[]}\n\n', Trouble.BUSY),
        (SSE, b'data: {"choices":[{"finish_reason":"error"}]}\n\n', Trouble.FAILED),
        (SSE, b'data: {"event_type":"interaction.status_update","status":"failed"}\n\n', Trouble.FAILED),
        (JSON, b'[{\n"candidates": []\n}\n,\n{\n"error": {\n"status": "UNAVAILABLE"\n}\n}\n]', Trouble.BUSY),
        (JSON, b'{\n "object": "response",\n "status": "failed"\n}', Trouble.FAILED),
        ("application/x-ndjson", b'{"response":"a"}\n{"error":"server busy"}\n', Trouble.BUSY),
        (FRAMES, chunk(b"{}") + frame("exception", "throttlingException", b'{"message":"wait"}'), Trouble.BUSY),
        (FRAMES, chunk(b'{"type":"error"}'), Trouble.FAILED),
        (FRAMES, chunk(b'{"text":"an error"}'), None),
        (SSE, b'data: {"type":"response.created","response":{"error":null}}\n\n', None),
        (SSE, b'data: {"delta":"event: error\\n{\\"error\\":1} failed"}\n\n', None),
        (JSON, b'{"content":[{"type":"tool_use","input":\n{"error":"disk full"}\n}]}', None),
    ],
)
def test_a_failure_after_200_is_seen_wherever_the_body_is_cut(kind, body, trouble):
    assert {reader.trouble for reader in readings(kind, body)} == {trouble}


@pytest.mark.parametrize(
    ("kind", "body"),
    [
        (JSON, b'{"usage": {"prompt_tokens": 700, "completion_tokens": 200, "total_tokens": 900}}'),
        (SSE, b'data: {"message":{"usage":{"input_tokens":600,"cache_creation_input_tokens":100,"output_tokens":1}}}'
              b'\n\n'
              b'data: {"usage":{"output_tokens":200}}\n\n'),
        (SSE, b'data: {"usageMetadata": {"promptTokenCount": 700, "totalTokenCount": 900}}\r\n\r\n'),
        (JSON, b'{"usage": {"total_input_tokens": 700, "total_output_tokens": 150, "total_thought_tokens": 50}}'),
        (FRAMES, frame("event", "metadata", b'{"usage":{"inputTokens":700,"outputTokens":200,"totalTokens":900}}')),
        (FRAMES, chunk(b'{"amazon-bedrock-invocationMetrics":{"inputTokenCount":700,"outputTokenCount":200}}')),
        ("application/x-ndjson", b'{"done":true,"prompt_eval_count":700,"eval_count":200}\n'),
    ],
)  # fmt: skip
def test_usage_is_read_wherever_the_body_is_cut(kind, body):
    assert {reader.tokens for reader in readings(kind, body)} == {900}


PHOTO = base64.b64encode(random.Random(0).randbytes(300_000)).decode()


@pytest.mark.parametrize(
    "two_photos",
    [
        [{"image_url": {"url": "data:image/jpeg;base64," + PHOTO}}] * 2,
        [{"source": {"type": "base64", "data": PHOTO}}, {"inlineData": {"data": PHOTO}}],
        [{"image": {"source": {"bytes": PHOTO}}}] * 2,
        {"images": [PHOTO, PHOTO]},
    ],
)
def test_a_photo_counts_as_an_image_and_not_as_text(two_photos):
    assert 2000 < size_of(post(CHAT, {"messages": two_photos}).body).most < 4000


@pytest.mark.parametrize("text", ["Сегодня тепло. ", "今天很暖和。", "🙂 ", "\\u0041 é "])
def test_text_counts_alike_whether_or_not_it_is_escaped(text):
    fields = {"messages": [{"content": text * 1000}, {"image_url": "data:image/jpeg;base64," + PHOTO}]}
    escaped, plain = (json.dumps(fields, ensure_ascii=it, separators=(",", ":")).encode() for it in (True, False))
    assert size_of(escaped) == size_of(plain)


def test_text_counts_by_its_length():
    size = size_of(post(GEMINI, {"data": "word " * 4000, "generationConfig": {"maxOutputTokens": 50}}).body)
    assert (round(size.prompt, -2), size.most_output) == (5000, 50)


NOW = 1_800_000_000.0  # 2027-01-15 08:00:00 UTC


@pytest.mark.parametrize(
    ("headers", "body", "seconds"),
    [
        ({"Retry-After": "7"}, b"", 7),
        ({"retry-after": "1", "retry-after-ms": "250"}, b"", 0.25),
        ({"Retry-After": "Fri, 15 Jan 2027 08:00:30 GMT"}, b"", 30),
        ({"Retry-After": "Fri, 15 Jan 2027 09:00:30 GMT", "Date": "Fri, 15 Jan 2027 09:00:00 GMT"}, b"", 30),
        ({}, b'{"error": {"details": [{"retryDelay": "34s"}]}}', 34),
        *[({"Retry-After": nonsense}, b"", None) for nonsense in ("soon", "nan", "-1", "")],
    ],
)
def test_how_long_to_stay_away_is_read(headers, body, seconds):
    assert hints_of(Head(429, "", tuple(headers.items())), body, NOW).retry_after == seconds


@pytest.mark.parametrize(
    ("pattern", "reset"),
    [
        ("x-ratelimit-{}-tokens", "1m30s"),
        ("anthropic-ratelimit-requests-{}", "2027-01-15T08:01:30Z"),
        ("x-ratelimit-{}", "1800000090"),
        ("ratelimit-{}", "90"),
    ],
)
def test_what_is_left_of_a_limit_is_read(pattern, reset):
    headers = tuple((pattern.format(k), v) for k, v in {"limit": "100", "remaining": "5", "reset": reset}.items())
    assert hints_of(Head(200, "", headers), b"", NOW).budgets == (Budget(pattern.format("remaining"), 5, 100, 90),)


FILE = "https://files.test/a.png"


@pytest.mark.parametrize(
    ("block", "is_fetched"),
    [
        ({"type": "image_url", "image_url": {"url": FILE}}, True),
        ({"type": "input_image", "image_url": FILE}, True),
        ({"type": "input_file", "file_url": FILE}, True),
        ({"type": "tool_result", "content": [{"type": "image", "source": {"type": "url", "url": FILE}}]}, True),
        ({"document": {"source": {"s3Location": {"uri": FILE}}}}, True),
        ({"fileData": {"fileUri": FILE}}, True),
        ({"type": "image_url", "image_url": {"url": "data:image/png;base64,AA://"}}, False),
        ({"type": "text", "text": FILE}, False),
        ({"type": "tool_use", "input": {"url": FILE}}, False),
    ],
)
def test_a_model_call_looks_up_the_files_that_its_provider_would_fetch(block, is_fetched):
    request = post(CHAT, {"messages": [{"role": "user", "content": [block]}]})
    assert looked_up(request, None) == looked_up(request, "model") == (request.url, FILE) * is_fetched


@pytest.mark.parametrize(
    ("path", "fields", "is_lookup"),
    [
        (PROXY, {"messages": [{"role": "user", "content": "a"}]}, False),
        (RESPONSES, {"input": "a"}, False),
        (GEMINI, {"contents": [{"parts": []}]}, False),
        (PROXY, {"input": "stock"}, True),
        (PROXY, {"fields": ["prompt", "messages"]}, True),
        ("/search/completions", {"model": None, "input": "a"}, True),
    ],
)
def test_only_a_request_that_surely_asks_a_model_is_no_lookup(path, fields, is_lookup):
    assert bool(looked_up(post(path, fields), None)) == is_lookup


def test_usage_is_read_inside_a_proxys_wrapper():
    reader, head = Reader(True), Head(200, "OK", (("Content-Type", "application/json"),))
    reader.read(Part("key", 0, b'{"data": {"usage": {"prompt_tokens": 700, "completion_tokens": 200}}}', True, head))
    assert reader.tokens == 900
