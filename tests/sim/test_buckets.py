"""The simulator's limits that refill, for input and output, and for each key and model."""

import httpx
import pytest

from lookahead.sim.limits import Bucket

LONG_MINUTE = 36000  # Nothing refills during a test.


def ask(sim, words=1, answer=1, path="/v1/messages", model="big", key="one"):
    body = {
        "model": model,
        "messages": [{"role": "user", "content": " ".join(["word"] * (words - 1) + [f"n{answer}"])}],
    }
    return httpx.post(sim.url + path, json=body, headers={"Authorization": f"Bearer {key}"}, timeout=60)


def start(start_sim, **limits):
    rules = {"n1$": "<words 1>", "n60$": "<words 60>"}
    return start_sim(latency={"ask": 0}, minute=LONG_MINUTE, rules=rules, **limits)


@pytest.mark.quick
def test_a_bucket_refills_evenly():
    bucket = Bucket(60, 60)
    bucket.spend(60, now=0)
    assert [bucket.wait(10, 4), bucket.wait(10, 10), bucket.wait(61, 500)] == [6, 0, 1]


def test_input_and_output_are_limited_apart(start_sim):
    sim = start(start_sim, input_tokens_per_minute=1000, output_tokens_per_minute=100, rate_headers=True)
    first = ask(sim, 600, 60)
    assert first.headers["anthropic-ratelimit-input-tokens-limit"] == "1000"
    assert "output tokens" in ask(sim, 1, 60).text and "input tokens" in ask(sim, 600, 1).text
    assert ask(sim, 300, 1).status_code == 200


def test_cached_input_is_free_only_in_anthropics_dialect(start_sim):
    sim = start(start_sim, input_tokens_per_minute=3000, prefix_cache=True)
    assert [ask(sim, 2050).status_code for _ in range(4)] == [200] * 4
    assert ask(sim, 2050, path="/v1/chat/completions").status_code == 429


def test_each_key_and_model_can_have_rates_of_its_own(start_sim):
    sim = start(start_sim, requests_per_minute=1, rates_apart=True, refill=True)
    answers = ask(sim), ask(sim, model="small"), ask(sim, key="two"), ask(sim)
    assert [answer.status_code for answer in answers] == [200, 200, 200, 429]
