"""Each request counts against the quota that covers it as it leaves. On a virtual clock."""

import asyncio
import time

import pytest
from support.providers import CALL, Provider

from lookahead.core.messages import Granted, Head, Leave, Need, Part
from lookahead.dialects.size import size_of
from lookahead.quota.limit import Limit

from .test_blame import chat, outcome
from .test_refusals import STREAM, Run, Scripted, play

pytestmark = pytest.mark.quick


@pytest.mark.parametrize(
    ("path", "model"),
    [
        ("/model/vendor.large-v1%3A0/converse", "vendor.large-v1:0"),
        ("/models/chat/completions?api-version=1", "m"),
        ("/openai/deployments/chat/chat/completions", "chat"),
    ],
)
def test_a_model_is_named_as_its_user_knows_it(path, model):
    assert size_of(chat().body, f"https://provider{path}").model == model


@pytest.mark.parametrize("before", [None, Limit(3)], ids=["unlimited", "in line for a quota that is lifted"])
def test_a_new_quota_binds_the_calls_that_were_foreseen_before_it(before):
    async def scenario(fleet):
        (run := Run(fleet, "run")).guess(keys := run.keys(100))
        await asyncio.sleep(0.5)
        fleet.hubs[0].declare({"model[large]": Limit(2)})
        await asyncio.sleep(0.6)
        provider.peak = provider.live
        for key in keys:
            await run.ask(key)

    play(scenario, provider := Provider(latency=(1, 1)), limit=before)
    assert provider.peak == 2


def grants(limits, *steps):
    """Return the keys that have been granted a second after each message."""

    async def scenario(fleet):
        fleet.hubs[0].declare(limits)
        session, heard, found = fleet.script("run").session, [], []
        session._send = heard.append
        for message in steps:
            session.receive(message)
            await asyncio.sleep(1)
            found.append([each.key for each in heard if type(each) is Granted])
        return found

    return play(scenario, Provider())


def test_a_tool_that_is_about_to_make_a_request_does_not_wait_for_other_models():
    needs = [Need(f"slot.{n}", CALL, None, will_request=n == 2) for n in range(3)]
    assert grants({"model[m]": Limit(1), "model[other]": Limit(1)}, *needs)[-1] == ["slot.0", "slot.2"]


def test_a_stream_that_states_no_usage_counts_for_its_length():
    async def scenario(fleet):
        run, until = Run(fleet, "run"), time.monotonic() + 60
        for number in range(16):
            await outcome(run, str(number), chat(messages=number), False, "model")
            if time.monotonic() > until:
                return number
        return 16

    words = b'data: {"choices": [{"delta": {"content": " word"}}]}\n\n' * 3000 + b"data: [DONE]\n\n"
    assert play(scenario, Scripted(lambda _: (200, STREAM, words)), limit=Limit(tokens=10_000)) == 3


class Slow(Provider):
    async def send(self, key, request, *_, **__):
        self.log.append(key)
        await asyncio.sleep(1)
        yield Part(key, 0, b"data: word\n\n", False, Head(200, "", STREAM))
        await asyncio.sleep(20)
        yield Part(key, 1, b"data: [DONE]\n\n", True)


@pytest.mark.parametrize(
    "streams",
    [1, pytest.param(2, marks=pytest.mark.xfail(strict=True, reason="each drains in a slot, and one is spare"))],
)
def test_a_call_after_a_stream_that_was_left_does_not_wait_for_guesses(streams):
    async def scenario(fleet):
        session = (run := Run(fleet, "run")).script.session
        await session.open(fresh=True)
        for number in range(streams):
            session.receive(Need(f"stream{number}", CALL, chat(stream=True)))
            run.guess(run.keys(3))
            await asyncio.sleep(2)
            session.receive(Leave(f"stream{number}"))
        session.receive(Need("next", CALL, chat()))
        await asyncio.sleep(1)

    play(scenario, provider := Slow(), limit=Limit(4))
    assert "next" in provider.log
