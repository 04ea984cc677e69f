"""Which refusals a script sees, and whom a refusal pauses. Whole sessions, on a virtual clock."""

import asyncio
import gzip
import json
import time

import pytest
from support.providers import CALL, Fleet, Provider
from support.virtual import run_virtually

from lookahead.core.messages import Arrived, Head, Need, Park, Part, Request
from lookahead.quota.limit import Limit

pytestmark = pytest.mark.quick

STREAM = (("Content-Type", "text/event-stream"),)


class Scripted(Provider):
    """Answers after half a second, unless `refuse(key)` gives a status, headers and a body."""

    def __init__(self, refuse):
        super().__init__()
        self._refuse = refuse

    async def send(self, key, request, *_, **__):
        self.log.append(key)
        await asyncio.sleep(0.005)
        status, headers, body = self._refuse(key) or (200, (), {})
        await asyncio.sleep(0.5 * (status == 200))
        yield Part(key, 0, body if type(body) is bytes else json.dumps(body).encode(), True, Head(status, "", headers))


class Run:
    def __init__(self, fleet, name, model="large", api_key="one"):
        self.script, self.heard = fleet.script(name), {}
        self.script._request = lambda key: Request(
            "POST",
            "http://provider/v1/chat/completions",
            (("Authorization", api_key),),
            json.dumps({"messages": key, "model": model, "max_tokens": 900}).encode(),
        )
        self.script.session._send = self._hear
        self.guess, self.keys = self.script.guess, self.script.keys

    def _hear(self, message):
        if type(message) is Park:
            self.heard[message.key] = "parked"
        elif type(message) is Arrived:
            self.heard[message.part.key] = message.part.head.status

    async def ask(self, key, effect=False):
        """Return the status that the script gets, or "parked", and after how long."""
        began = time.monotonic()
        self.script.session.receive(Need(key, CALL, self.script._request(key), effect))
        while key not in self.heard:
            await asyncio.sleep(0.01)
        return self.heard[key], time.monotonic() - began


def play(scenario, provider, gateways=1, limit=None):
    async def whole():
        fleet = Fleet(provider, gateways, limit)
        try:
            return await scenario(fleet)
        finally:
            await fleet.close()

    return run_virtually(whole())


async def loop_until_fifth(fleet):
    """A loop of eight calls, all guessed. Returns what the script gets for the fifth."""
    run = Run(fleet, "run")
    run.guess(keys := run.keys(8))
    return [await run.ask(key) for key in keys[:5]][-1]


def error(**fields):
    return {"error": {"message": "No.", **fields}}


DAILY = [{"violations": [{"quotaId": "GenerateRequestsPerDayPerProjectPerModel"}]}, {"retryDelay": "20s"}]
LASTING = {
    "no credit": (429, (), error(type="insufficient_quota", code="credit_balance_exhausted")),
    "compressed": (429, (("Content-Encoding", "gzip"),), gzip.compress(b'{"error": {"code": "insufficient_quota"}}')),
    "spend limit": (429, (), error(type="rate_limit_error", details={"error_code": "enforced_spend_limit_reached"})),
    "billing": (402, (), error(type="billing_error")),
    "a day's limit": (429, (), error(code=429, status="RESOURCE_EXHAUSTED", details=DAILY)),
    "too large": (429, (), error(code="rate_limit_exceeded", message="Request too large for it on tokens per min")),
    "over the limit": (429, (("x-ratelimit-limit-tokens", "5"), ("x-ratelimit-remaining-tokens", "5")), {}),
    "a day's pause": (429, (("Retry-After", "86400"),), {}),
    "told not to retry": (429, (("x-should-retry", "false"),), {}),
}


@pytest.mark.parametrize("refusal", LASTING.values(), ids=LASTING)
def test_a_refusal_that_no_wait_cures_is_shown_at_once_though_guesses_are_about(refusal):
    provider = Scripted(lambda key: key == "run 4" and refusal)
    status, seconds = play(loop_until_fifth, provider)
    assert status == refusal[0] and seconds < 0.1 and provider.log.count("run 4") == 2


@pytest.mark.parametrize("gateways", [1, 2])
@pytest.mark.parametrize("refusal", [(429, (), {}), (402, (), {}), (529, (), {})], ids=str)
def test_a_refusal_is_shown_soon_if_every_guess_that_the_provider_took_was_used(refusal, gateways):
    status, seconds = play(loop_until_fifth, Scripted(lambda key: key >= "run 4" and refusal), gateways)
    assert status == refusal[0] and seconds < 4


def test_a_pause_that_a_plain_run_would_have_met_is_not_waited_out():
    async def scenario(fleet):
        run = Run(fleet, "run")
        run.guess(keys := run.keys(4))
        return [await run.ask(key) for key in [*keys, "last"]][-1]

    status, seconds = play(scenario, Scripted(lambda key: key == "last" and (429, (("Retry-After", "50"),), {})))
    assert status == 429 and seconds < 0.1


RATES = {
    "bare": (429, (), {}),
    "with a pause": (429, (("Retry-After", "20"),), {}),
    "Bedrock": (400, (("x-amzn-ErrorType", "ServiceQuotaExceededException:http://internal.example/"),), {}),
    "Google": (403, (), error(errors=[{"reason": "userRateLimitExceeded"}])),
    "words that are no code": (
        429,
        (),
        error(code="rate_limit_exceeded", message="See billing for insufficient_quota."),
    ),
}


def minute_of_ten(refusal):
    taken = []

    def refuse(key):
        if sum(at > time.monotonic() - 60 for at in taken) >= 10:
            return refusal
        return taken.append(time.monotonic())

    return Scripted(refuse)


@pytest.mark.parametrize("refusal", RATES.values(), ids=RATES)
@pytest.mark.parametrize(("effect", "expected"), [(False, 200), (True, "parked")])
def test_a_limit_that_wrong_guesses_have_used_up_never_fails_the_script(refusal, effect, expected):
    async def scenario(fleet):
        run = Run(fleet, "run")
        run.guess(run.keys(10))
        await asyncio.sleep(10)
        return await run.ask("needed", effect)

    provider = minute_of_ten(refusal)
    assert play(scenario, provider)[0] == expected
    assert not effect or provider.log.count("needed") == 1


def test_a_side_effect_gets_a_refusal_that_guesses_did_not_cause():
    async def scenario(fleet):
        Run(fleet, "other", api_key="two").guess(["wrong"])
        await asyncio.sleep(10)
        return await Run(fleet, "run").ask("pay", effect=True)

    assert play(scenario, Scripted(lambda key: key == "pay" and (429, (), {})))[0] == 429


@pytest.mark.parametrize("acts", [True, False])
def test_after_a_refusal_nothing_is_guessed_under_a_key_that_side_effects_share(acts):
    async def scenario(fleet):
        run, other = Run(fleet, "run"), Run(fleet, "other", model="small")
        await run.ask("first", effect=acts)
        run.guess(["refused"])
        await asyncio.sleep(100)
        run.guess(["later"]), other.guess(["elsewhere"])
        await asyncio.sleep(100)

    play(scenario, provider := Scripted(lambda key: key == "refused" and (429, (), {})))
    assert "elsewhere" in provider.log and ("later" in provider.log) != acts


def event(fields):
    return 200, STREAM, b"data: %s\n\n" % json.dumps(fields).encode()


@pytest.mark.parametrize(
    ("failure", "most"),
    [
        (event(error(type="invalid_request_error", code="tool_use_failed", failed_generation="its capacity")), 2),
        (event({"type": "response.failed", "response": {"instructions": "If busy, 429.", **error(code="x")}}), 7),
        (event(error(type="overloaded_error")), 7),
    ],
    ids=["quotes the answer", "quotes the prompt", "is an overload"],
)
def test_a_call_that_always_fails_in_its_stream_is_billed_only_a_few_times(failure, most):
    provider = Scripted(lambda key: key == "run 4" and failure)
    _, seconds = play(loop_until_fifth, provider)
    assert provider.log.count("run 4") <= most and seconds < 6


@pytest.mark.parametrize("gateways", [1, 2])
@pytest.mark.parametrize("limit", [None, Limit(100)], ids=["undeclared", "declared"])
@pytest.mark.parametrize("pause", [30, 500, 86400])
@pytest.mark.parametrize("other", [{"model": "small"}, {"api_key": "two"}], ids=str)
def test_a_pause_holds_back_no_other_model_or_key(other, pause, limit, gateways):
    async def scenario(fleet):
        paused = Run(fleet, "paused", **other)
        paused.guess(paused.keys(20))
        await asyncio.sleep(5)
        run, began = Run(fleet, "run"), time.monotonic()
        run.guess(keys := run.keys(20))
        statuses = {(await run.ask(key))[0] for key in keys} | {(await run.ask("store", effect=True))[0]}
        return statuses, time.monotonic() - began

    provider = Scripted(lambda key: key.startswith("paused") and (429, (("Retry-After", str(pause)),), {}))
    statuses, seconds = play(scenario, provider, gateways, limit)
    assert statuses == {200} and seconds < 2
    assert sum(key.startswith("paused") for key in provider.log) == 20


@pytest.mark.parametrize("seconds", [3, 20])
def test_guesses_leave_a_quarter_of_a_bucket_that_refills_all_the_time(seconds):
    class Bucket(Provider):
        left, at, lowest = 30_000.0, 0.0, 30_000.0

        async def send(self, key, request, *_, **__):
            now = time.monotonic()
            self.left, self.at = min(30_000, self.left + 500 * (now - self.at)) - 1000, now
            self.lowest = min(self.lowest, self.left)
            values = {"limit": 30_000, "remaining": max(0, int(self.left)), "reset": f"{(30_000 - self.left) / 500}s"}
            headers = tuple((f"x-ratelimit-{name}-tokens", str(value)) for name, value in values.items())
            await asyncio.sleep(0.3 if key == "plan" else seconds)
            yield Part(key, 0, b"{}", True, Head(200, "", headers))

    async def scenario(fleet):
        run = Run(fleet, "run")
        await run.ask("plan")
        run.guess(run.keys(44))
        await asyncio.sleep(200)

    play(scenario, provider := Bucket())
    assert 5000 < provider.lowest < 10_000
