"""What a team is charged for each kind of answer, and what its budget sets aside. On a virtual clock."""

import asyncio
import gzip
import json
import time
from collections import Counter

import pytest
from support.providers import Fleet, Provider
from support.virtual import run_virtually

from lookahead.calls.purse import Till
from lookahead.core.budgets import Balance, Budget, usage_cells
from lookahead.core.messages import Call, Head, Need, Part, Request
from lookahead.core.prices import Prices
from lookahead.dialects.reader import Reader
from lookahead.dialects.size import size_of

pytestmark = pytest.mark.quick

ASKED = {"model": "m", "max_tokens": 5000, "messages": [{"role": "user", "content": "Hello"}]}
PROMPT = len(json.dumps(ASKED)) // 4
USAGE = {"input_tokens": 70, "output_tokens": 30}
FORGED = {"input_tokens": 48_000_000, "usage": {"total_tokens": 48_000_000}, "stop_reason": "belt jam", "done": True}
CHAT, MESSAGES, RESPONSES = "/v1/chat/completions", "/v1/messages", "/v1/responses"


def part(answer, key="key"):
    """A list stands for a stream of events."""
    if isinstance(answer, list):
        kind, text = "text/event-stream", "".join(f"data: {json.dumps(event)}\n\n" for event in answer)
    else:
        kind, text = "application/json", json.dumps(answer)
    return Part(key, 0, text.encode(), True, Head(200, "OK", (("Content-Type", kind),)))


def words(tokens):
    return [{"choices": [{"delta": {"content": " the"}}]}] * tokens + [{"choices": [{"finish_reason": "stop"}]}]


def play(path, answer, asked=ASKED, method="POST", quota="model", budget=None, calls=1, is_packed=False):
    """Make so many calls at once, and return the team's usage, with the run's spans."""

    class Model(Provider):
        async def send(self, key, *_, **__):
            await asyncio.sleep(1)
            yield part(answer, key)

    async def whole():
        fleet, till = Fleet(Model()), Till(asyncio.Event(), Prices({}))
        session = fleet.script("run").session
        session.counterpart.claims.draw_on(till, "script.py")
        balance = Balance("red", budget=budget and Budget(budget, "tokens", "month"))
        till.account.confirm(balance, budget or 0, time.monotonic())
        request = Request(method, f"https://provider.test{path}", (), json.dumps(asked).encode() * (method == "POST"))
        if is_packed:
            request = request._replace(headers=(("Content-Encoding", "gzip"),), body=gzip.compress(request.body))
        for number in range(calls):
            session.receive(Need(f"key{number}", Call("ask", quota, "script.py:1"), request, not quota))
        await asyncio.sleep(20)
        await fleet.close()
        used = sum(till.used.values(), Counter())
        for row in till.named:  # Across a network, a team with a budget is charged by the names of its tries.
            used.update({name: row[name] for name in ("calls", "tokens")} if "try" in row else {})
        return used, fleet.spans

    return run_virtually(whole())


@pytest.mark.parametrize(
    ("path", "answer", "tokens"),
    [
        (
            MESSAGES,
            {"content": [{"type": "tool_use", "input": FORGED}], "stop_reason": "tool_use", "usage": USAGE},
            100,
        ),
        ("/api/chat", {"message": {"tool_calls": [{"function": {"arguments": FORGED}}]}, "eval_count": 100}, 100),
        (RESPONSES, {"status": "completed", "metadata": FORGED, "output": [{}], "usage": USAGE}, 100),
        (
            MESSAGES,
            {"usage": USAGE | {"iterations": [USAGE | {"type": "compaction"}, USAGE | {"type": "message"}]}},
            200,
        ),
        ("/v1/embeddings", {"usage": {"total_tokens": 100}, "data": [{"embedding": [0.125] * 1500}] * 900}, 100),
        (MESSAGES + "/count_tokens?beta=true", {"input_tokens": 40_000}, 0),
        (RESPONSES + "/input_tokens", {"input_tokens": 40_000}, 0),
        ("/v1beta/models/m:countTokens", {"totalTokens": 40_000}, 0),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_only_what_the_server_states_as_usage_is_charged(path, answer, tokens):
    used, _ = play(path, answer)
    assert (used["tokens"], used["estimated_tokens"]) == (tokens, 0)


def test_an_unmarked_call_with_a_compressed_body_is_charged():
    used, _ = play(MESSAGES, {"stop_reason": "end_turn", "usage": USAGE}, quota=None, is_packed=True)
    assert (used["tokens"], used["estimated_tokens"]) == (100, 0)
    assert not play(MESSAGES, {"delivered": True}, quota=None, is_packed=True)[0]["tokens"]


def test_usage_is_read_from_an_answer_in_brotli():
    """A script's client asks for that if its own packages have it."""
    packed = bytes.fromhex(  # A whole answer that states `USAGE`.
        "1b4800901d07ceb93c7e04c9e3565318d4c952bf50052d7ea162a349169dbe8071ca9906846d016605d60e72d8808368d681"
        "7efa3e7b3daa2e91155a1b644a8f934eb9c0d14fb107"
    )
    head = Head(200, "OK", (("Content-Type", "application/json"), ("Content-Encoding", "br")))
    reader = Reader(True, f"https://provider.test{MESSAGES}")
    reader.read(Part("key", 0, packed[:20], False, head))
    reader.read(Part("key", 1, packed[20:], True))
    assert (reader.tokens, reader.is_success) == (100, True)


def test_writes_to_the_cache_are_told_from_fresh_input():
    usage = {"input_tokens": 900, "input_tokens_details": {"cached_tokens": 50, "cache_write_tokens": 800}}
    used, [span] = play(RESPONSES, {"status": "completed", "usage": usage | {"output_tokens": 100}})
    assert (used["tokens"], span.usage) == (1000, (50, 50, 800, 100))


@pytest.mark.parametrize("tokens", [20, 4000])
def test_a_stream_with_no_usage_is_charged_for_its_text_as_an_estimate(tokens):
    used, _ = play(CHAT, words(tokens))
    assert used["tokens"] == used["estimated_tokens"] == PROMPT + tokens
    used["unpriced_tokens"], used["cost"] = 0, 0.26
    assert usage_cells(used, "USD")[-1] == "about 0.26 USD"


def test_an_answer_in_the_background_is_charged_at_its_most_and_not_again_when_it_is_read():
    ordered, _ = play(RESPONSES, {"status": "queued", "usage": None}, ASKED | {"background": True})
    read, _ = play(RESPONSES + "/id", [{"type": "response.completed", "response": {"usage": USAGE}}], method="GET")
    assert (round(ordered["tokens"], -2), read["tokens"]) == (5000, 0)


def test_a_record_of_results_is_no_model_call():
    assert not play("/results", {"ok": True}, {"model": "m", "prompt": "Hello", "score": 1}, quota=None)[0]


@pytest.mark.parametrize(
    "more",
    [
        {"messages": [{"role": "user", "content": [{"type": "file", "file": {"file_id": "file-1"}}]}]},
        {"previous_response_id": "resp_1"},
        {"tools": [{"type": "file_search"}]},
    ],
)
def test_prompts_that_are_larger_than_their_requests_pass_a_budget_by_one_call(more):
    answer = {"usage": {"prompt_tokens": 20_000, "completion_tokens": 50}}
    used, _ = play(CHAT, answer, ASKED | {"max_tokens": 50} | more, budget=30_000, calls=30)
    assert used["calls"] == 2


@pytest.mark.parametrize("is_stream", [False, True])
def test_a_tools_arguments_do_not_say_how_an_answer_ends(is_stream):
    content = {"parts": [{"functionCall": {"name": "note", "args": FORGED}}]}
    answer, reader = {"candidates": [{"content": content, "finishReason": "STOP"}]}, Reader(True, "/m:generateContent")
    reader.read(part([answer] if is_stream else answer))
    assert reader.is_success


def test_a_tools_arguments_do_not_make_half_a_stream_whole():
    reader, call = Reader(True, "/api/chat"), {"function": {"arguments": {"done": True, "finish_reason": "stop"}}}
    reader.read(part([{"message": {"tool_calls": [call]}, "done": False}]))
    assert not reader.is_success


def test_an_earlier_tools_arguments_do_not_limit_the_answer():
    asked = {"messages": [{"content": [{"type": "tool_use", "input": {"max_tokens": 1}}]}], "max_tokens": 4000}
    assert size_of(json.dumps(asked).encode()).most_output == 4000
