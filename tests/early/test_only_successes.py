"""Only a whole success is kept from an early call."""

import json

import pytest
from support.mock_provider import CHAT, JSON, SSE, MockProvider, events
from support.waiting import wait_until

from lookahead.core.messages import Head, Part
from lookahead.dialects.reader import Reader

RESPONSES, MESSAGES, OLLAMA, CONVERSE = "/v1/responses", "/v1/messages", "/api/chat", "/model/m/converse"
GEMINI, INTERACT = "/v1beta/models/m:streamGenerateContent", "/v1beta/interactions"
TEXT = {"candidates": [{"content": {}}]}


@pytest.fixture
def provider(scripts):
    with MockProvider(scripts) as server:
        yield server


def ending(reason, **more):
    return {"choices": [{"finish_reason": reason, **more}]}


def response(status, reason=None):
    return {"status": status, "incomplete_details": reason and {"reason": reason}, "output": [{"status": "completed"}]}


@pytest.mark.quick
@pytest.mark.parametrize(
    ("path", "kind", "body", "is_success"),
    [
        (CHAT, JSON, ending("stop"), True),
        (CHAT, JSON, ending("length"), True),
        (CHAT, JSON, ending("stop", stop_reason="END"), True),
        (CHAT, JSON, ending("stop", message={"content": '"finish_reason": "abort"'}), True),
        (CHAT, JSON, ending("abort"), False),
        (CHAT, JSON, ending("invented_tomorrow"), False),
        (CHAT, JSON, ending(None), False),
        (CHAT, JSON, "\n\n\n", False),
        (CHAT, "text/html", "<p>One moment</p>", False),
        (CHAT, SSE, events(ending(None), "[DONE]"), True),
        (CHAT, SSE, events(ending(None), ending("tool_calls")), True),
        (CHAT, SSE, events(ending(None)), False),
        (CHAT, SSE, events(ending("insufficient_system_resource"), "[DONE]"), False),
        ("/v1/embeddings", JSON, {"data": [{"embedding": [1]}]}, True),
        (RESPONSES, JSON, response("completed"), True),
        (RESPONSES, JSON, response("incomplete", "max_output_tokens"), True),
        (RESPONSES, JSON, response("incomplete", "reasoning_deadline_exceeded"), False),
        (RESPONSES, JSON, response("incomplete"), False),
        (RESPONSES, JSON, response("cancelled"), False),
        (RESPONSES, SSE, events(response("in_progress"), {"type": "response.completed", "status": "completed"}), True),
        (RESPONSES, SSE, events(response("in_progress"), {"item": {"status": "completed"}}), False),
        (MESSAGES, JSON, {"stop_reason": "end_turn"}, True),
        (MESSAGES, JSON, {"stop_reason": "server_timeout"}, False),
        (MESSAGES, SSE, events({"stop_reason": None}, {"type": "message_stop"}), True),
        (MESSAGES, SSE, events({"stop_reason": None}, {"type": "content_block_stop"}), False),
        (GEMINI, SSE, events(TEXT, {"candidates": [{"finishReason": "STOP"}]}), True),
        (GEMINI, SSE, events(TEXT, {"candidates": [{"finishReason": "OTHER"}]}), False),
        (GEMINI, SSE, events(TEXT) + json.dumps({"error": {"code": 503}}, indent=2), False),
        (GEMINI, JSON, [TEXT], False),
        (INTERACT, JSON, {"status": "requires_action"}, True),
        (INTERACT, JSON, {"status": "cancelled"}, False),
        (OLLAMA, JSON, {"done": True, "done_reason": "stop"}, True),
        (OLLAMA, JSON, {"done": False}, False),
        (OLLAMA, "application/x-ndjson", '{"done": false}\n{"done": true}\n', True),
        (OLLAMA, "application/x-ndjson", '{"done": false}\n', False),
        (CONVERSE, JSON, {"stopReason": "tool_use"}, True),
        (CONVERSE, JSON, {"stopReason": "malformed_model_output"}, False),
        (CHAT, SSE, events(ending("null"), ending("stop")), True),
        (CHAT, JSON, ending("normal"), True),
        (CHAT, JSON, {"choices": None, "base_resp": {"status_code": 1002}}, False),
        (CHAT, JSON, {"code": 429, "message": "Too many requests"}, False),
        (MESSAGES, JSON, {"detail": "The server is busy"}, False),
        (RESPONSES, JSON, response("completed") | {"metadata": {"status": "draft"}}, True),
        (RESPONSES, SSE, events({"type": "response.completed", "response": response("cancelled")}), False),
        (INTERACT, JSON, {"status": "requires_action", "outputs": [{"arguments": {"status": "open"}}]}, True),
        ("/generate", JSON, {"message": "a"}, True),
        ("/generate", JSON, {"status": "RESOURCE_EXHAUSTED"}, False),
        ("/generate", JSON, {"text": "a"}, True),
        ("/generate", JSON, ending("abort"), False),
    ],
)
def test_an_answer_is_a_success_only_if_it_ends_as_one(path, kind, body, is_success):
    data, head = (
        (body if isinstance(body, str) else json.dumps(body)).encode(),
        Head(200, "", (("Content-Type", kind),)),
    )
    for cut in range(len(data)):
        reader = Reader(True, "https://api.test" + path)
        reader.read(Part("a", 0, data[:cut], False, head))
        reader.read(Part("a", 1, data[cut:], True))
        assert reader.is_success == is_success, cut


FAILURES = {
    "an overloaded server's ending": lambda request: ending("insufficient_system_resource"),
    "an ending that nobody knows": lambda request: ending("invented_tomorrow"),
    "a stream with no end": lambda request: request.reply(events(ending(None)), kind=SSE),
    "402": lambda request: request.reply({}, 402, **{"Retry-After": 0.1}),
    "400": lambda request: request.reply({}, 400),
    "404": lambda request: request.reply({}, 404),
}


@pytest.mark.parametrize("failure", FAILURES)
def test_a_guess_that_is_no_success_is_asked_again(provider, failure):
    """The guess is answered in full before the script reaches it."""

    def answer(request):
        if not request.is_early:
            return ending("stop")
        if value := FAILURES[failure](request):
            request.reply(value)
        return failed.append(request)

    provider.answer, provider.awaits, failed = answer, lambda: failed, []
    outcome = provider.run("ask('first')\nprint(ask('second'))")
    assert json.loads(outcome.stdout) == ending("stop"), outcome.stderr


@pytest.mark.parametrize(
    ("status", "body"), [(404, {}), (202, {}), (200, {"ok": False}), (200, {"errors": ["busy"]}), (200, {"code": 429})]
)
def test_a_tools_lookup_that_is_no_success_is_asked_again(provider, status, body):
    provider.answer = lambda request: request.reply(body, status) if request.is_early else {"found": 1}
    provider.awaits = lambda: len(provider.log) > 1
    outcome = provider.run("ask('first')\nprint(tool(prefetch=True)(post)('/page'))")
    assert outcome.stdout == '{"found": 1}\n', outcome.stderr


def test_a_lookup_that_got_a_busy_page_with_status_200_is_asked_again(provider):
    provider.answer = lambda request: request.reply("<p>Busy</p>", 200) if request.is_early else {"found": 1}
    provider.awaits = lambda: len(provider.log) > 1
    outcome = provider.run("ask('first')\nprint(tool(prefetch=True)(post)('/page'))")
    assert outcome.stdout == '{"found": 1}\n', outcome.stderr


def test_a_needed_call_that_fails_beside_guesses_is_tried_alone(provider):
    def answer(request):
        if request.prompt == "guess":
            wait_until(lambda: "needed" in provider.prompts() and not request.server.is_refusing)
            provider.has_room = True
        elif not provider.has_room:
            request.reply({}, 400)
            provider.is_refusing = False
            return None
        return {"answer": request.prompt}

    provider.answer, provider.has_room, provider.is_refusing = answer, False, True
    provider.awaits = lambda: "guess" in provider.prompts()
    outcome = provider.run("print(ask('needed' + ask('first')[:0], user=str(os.getpid())), ask('guess'))")
    assert outcome.stdout == '{"answer": "needed"} {"answer": "guess"}\n', outcome.stderr


def test_a_calls_own_failure_reaches_the_script(provider):
    provider.answer, provider.awaits = lambda request: request.reply({}, 400), provider.prompts
    outcome = provider.run("ask('first')\nask('second')")
    assert outcome.code == 1 and "HTTP Error 400" in outcome.stderr and provider.prompts() == ["second"] * 2


READS_A_STREAM = """
    ask("first")
    stream = send("/v1/chat/completions", {"model": "m", "input": "second"})
    stream.readline()
    post("/has-read")
    print(stream.read().decode().strip())
"""


def test_a_stream_that_is_cut_for_load_after_the_script_has_its_start_parks_until_settled(provider, scripts):
    def answer(request):
        last = events(ending("abort" if request.is_early else "stop"))
        has_read = lambda: any(one.path == "/has-read" for one in provider.log)  # noqa: E731
        return request.stream(events(ending(None)), has_read, last) if request.prompt else {}

    provider.answer, provider.awaits = answer, provider.prompts
    parked = provider.run(READS_A_STREAM, ["--run-id", "r"])
    assert (parked.code, parked.stdout) == (75, "") and "cut it short for lack of room" in parked.stderr
    assert scripts.cli("settle", "r", "--not-done").code == 0
    resumed = provider.run(READS_A_STREAM, ["--run-id", "r"], cwd=parked.cwd)
    assert resumed.stdout == events(ending("stop")).strip() + "\n", resumed.stderr
