"""What guesses may add to the bill: long answers, and prompts that miss the provider's cache. On a virtual clock."""

import asyncio
import json

import pytest
from support.providers import Fleet, Provider
from support.virtual import run_virtually

from lookahead.calls.waste import FIRST_TOKENS
from lookahead.core.messages import Head, Part, Request
from lookahead.report.explain import findings
from lookahead.report.summary import summarise

pytestmark = pytest.mark.quick

RULES, DOCUMENT = "Judge it by this rule. " * 400, "The minutes say so. " * 3000
TOOLS = [{"type": "function", "name": f"tool{n}", "description": "It does a thing. " * 20} for n in range(20)]


class Model(Provider):
    """Answers after a second. `usage` is given each request's fields as it arrives, and returns what to state."""

    def __init__(self, usage):
        super().__init__()
        self._usage, self.answered = usage, []

    async def send(self, key, request, *_, **__):
        self.log.append(usage := self._usage(fields := json.loads(request.body)))
        await asyncio.sleep(1)
        self.answered.append(fields)
        yield Part(key, 0, json.dumps({"usage": usage}).encode(), True, Head(200, "OK", ()))


def play(provider, fields, scenario, path="/v1/chat/completions"):
    """Run a script whose request for a key has `fields(key)`. Returns the scenario's result, and the run's spans."""

    async def whole():
        fleet = Fleet(provider)
        script = fleet.script("run")
        script._request = lambda key: Request("POST", f"https://provider{path}", (), json.dumps(fields(key)).encode())
        try:
            return await scenario(script), fleet.spans
        finally:
            await fleet.close()

    return run_virtually(whole())


def turn(text):
    return [{"role": "user", "content": text}]


@pytest.mark.parametrize(
    "settings",
    [
        {"reasoning_effort": "high", "max_completion_tokens": 32_000},
        {"reasoning": {"effort": "high"}},
        {"thinking": {"type": "enabled", "budget_tokens": 18_000}, "max_tokens": 20_000},
        {"generationConfig": {"thinkingConfig": {"thinkingBudget": -1}}},
        {"generationConfig": {"candidateCount": 8, "maxOutputTokens": 2500}},
        {"n": 20, "max_tokens": 1000},
        {"model": "o3"},
        pytest.param(
            {"model": "in-house"},
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing shows that it reasons"),
        ),
    ],
    ids=str,
)
@pytest.mark.parametrize("stop_after", [0, 5])
def test_a_run_that_stops_early_wastes_no_more_than_its_limit_on_long_answers(settings, stop_after):
    provider = Model(lambda _: {"total_tokens": 20_000})
    play(provider, lambda key: {"messages": turn(key), **settings}, lambda script: script.batch(200, stop_after))
    used = 20_000 * (1 + stop_after)
    assert 0 < 20_000 * len(provider.log) - used <= FIRST_TOKENS + 2 * used


def test_short_answers_to_other_requests_do_not_vouch_for_long_ones():
    async def scenario(script):
        await script.session.open(fresh=True)
        for key in script.keys(20, "short"):
            await script.ask(key)
        script.guess(script.keys(100, "long"))
        await asyncio.sleep(10)

    provider = Model(lambda fields: {"total_tokens": fields["max_tokens"]})
    play(provider, lambda key: {"messages": turn(key), "max_tokens": 50 if "short" in key else 20_000}, scenario)
    assert sum(usage["total_tokens"] for usage in provider.log[20:]) <= FIRST_TOKENS + 2 * 20 * 50


@pytest.mark.parametrize(
    ("settings", "rounds"), [({}, 3), ({"max_tokens": 1024}, 3), ({"max_tokens": 32_000}, 6), ({"model": "o3"}, 6)]
)
def test_a_loop_of_short_answers_soon_overlaps_whatever_its_requests_allow(settings, rounds):
    provider = Model(lambda _: {"total_tokens": 300})
    seconds, _ = play(provider, lambda key: {"messages": turn(key), **settings}, lambda script: script.batch(100))
    assert seconds < rounds + 0.9


@pytest.mark.parametrize(
    "fields",
    [
        lambda key: {"messages": turn(key), "system": RULES},
        lambda key: {"input": key, "instructions": RULES},
        lambda key: {"contents": turn(key), "system_instruction": {"parts": [{"text": RULES}]}},
        lambda key: {"messages": turn(key), "tools": TOOLS},
        lambda key: {"metadata": {"case": key}, "messages": turn(RULES + key)},
    ],
    ids=["system", "instructions", "system_instruction", "tools", "after other fields"],
)
def test_a_shared_prefix_is_written_to_the_cache_once(fields):
    provider = Model(lambda _: {"is_hit": bool(provider.answered)})
    seconds, _ = play(provider, fields, lambda script: script.batch(20))
    assert [usage["is_hit"] for usage in provider.log] == [False] + [True] * 19 and seconds < 2.5


def test_a_new_document_behind_cached_tools_is_written_once():
    async def scenario(script):
        await script.ask("first")
        await script.batch(6)

    provider = Model(lambda _: {"is_hit": len(provider.answered) > 1})
    play(provider, lambda key: {"tools": TOOLS, "messages": turn(DOCUMENT * (key != "first") + key)}, scenario)
    assert [usage["is_hit"] for usage in provider.log] == [False] * 2 + [True] * 5


@pytest.mark.parametrize(
    "fields",
    [lambda key: {"messages": turn(key + RULES)}, lambda key: {"model": key, "messages": turn(RULES)}],
    ids=["other prompts", "other models"],
)
def test_guesses_that_share_no_cache_do_not_wait_for_each_other(fields):
    seconds, _ = play(Model(lambda _: {}), fields, lambda script: script.batch(10))
    assert seconds < 1.5


@pytest.mark.parametrize(("read", "missed"), [(0, True), (2000, False)])
def test_explain_reports_early_calls_that_missed_the_cache(read, missed):
    provider = Model(lambda _: {"total_tokens": 2400, "prompt_tokens_details": {"cached_tokens": read}})
    _, spans = play(provider, lambda key: {"messages": turn(key), "system": RULES}, lambda script: script.batch(11))
    assert ("at least 20,480 tokens missed the prompt cache" in str(summarise(spans, 1))) == missed
    assert any(finding.kind == "cache" for finding in findings(spans, {})) == missed
