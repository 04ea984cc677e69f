"""A stream that breaks, or stops short with no error, after the script has read its start. On a virtual clock."""

import asyncio
import json

import pytest
from support.providers import CALL, Fleet, Provider
from support.virtual import run_virtually

from lookahead.core.messages import Arrived, Failure, Head, Need, Output, Part, Request
from lookahead.quota.limit import Limit

pytestmark = pytest.mark.quick


def chunk(reason):
    return b"data: %s\n\n" % json.dumps({"choices": [{"finish_reason": reason}]}).encode()


WHOLE = chunk("stop")
BROKEN = Failure("disconnected", "cut")
OVERLOADED = b'data: {"error": {"type": "overloaded_error"}}\n\n'
CUTS = {"for load": chunk("abort"), "for an unknown reason": chunk("evicted"), "with no word": b""}


class Streams(Provider):
    """The script's own stream ends after 3 s, and each guess after 5 s."""

    async def send(self, key, request, *_, **__):
        self.log.append(key)
        is_in_burst = self.log.count(key) == 1
        await asyncio.sleep(0.4)
        yield Part(key, 0, chunk(None), False, Head(200, "OK", (("Content-Type", "text/event-stream"),)))
        await asyncio.sleep(3 if key == "own" else 5)
        ending = self.own if key == "own" else self.others if is_in_burst else self.alone
        yield Part(key, 1, b"", True, None, ending) if ending is BROKEN else Part(key, 1, ending, True)


def last_part(own, others, alone, guesses=3, is_early=False, limit=None, server=Streams, gap=0):
    """Return the last part that the script gets of its own stream."""

    async def scenario():
        provider, parts = server(), []
        provider.own, provider.others, provider.alone = own, others, alone
        fleet = Fleet(provider, limit=limit)
        script = fleet.script("run")
        body = b'{"model": "m", "messages": "%s"}'
        script._request = lambda key: Request("POST", "http://provider/v1/chat/completions", (), body % key.encode())
        script.session._send = lambda message: type(message) is Arrived and parts.append(message.part)
        if is_early:
            script.guess(["own"])
            await asyncio.sleep(1)
        script.session.receive(Need("own", CALL, script._request("own")))
        for keys in [[key] for key in script.keys(guesses)] if gap else [script.keys(guesses)]:
            script.guess(keys)
            await asyncio.sleep(gap)
        await asyncio.sleep(15)
        await fleet.close()
        return [part for part in parts if part.key == "own"][-1]

    return run_virtually(scenario())


@pytest.mark.parametrize("cut", CUTS.values(), ids=CUTS)
def test_a_stream_that_is_cut_beside_guesses_is_no_answer(cut):
    assert last_part(cut, WHOLE, WHOLE).failure.kind == "ours"
    assert last_part(cut, cut, WHOLE).failure.kind == "ours"


@pytest.mark.parametrize("cut", CUTS.values(), ids=CUTS)
def test_a_lone_guess_that_is_cut_is_no_answer(cut):
    assert last_part(cut, WHOLE, WHOLE, guesses=0, is_early=True).failure.kind == "ours"


@pytest.mark.parametrize("is_early", [False, True])
def test_a_server_that_never_states_an_ending_is_believed(is_early):
    part = last_part(b"", b"", b"", is_early=is_early)
    assert part.last and part.failure is None


@pytest.mark.parametrize(
    ("own", "others", "guesses"),
    [
        *((cut, WHOLE, 0) for cut in CUTS.values()),
        (chunk("all_done"), chunk("all_done"), 3),
        (chunk("MALFORMED_FUNCTION_CALL"), WHOLE, 3),
    ],
)
def test_an_ending_that_guesses_did_not_cause_reaches_the_script(own, others, guesses):
    part = last_part(own, others, others, guesses)
    assert (part.data, part.last, part.failure) == (own, True, None)


@pytest.mark.parametrize("is_early", [False, True])
@pytest.mark.parametrize(
    ("cut", "limit"), [(BROKEN, None), *((cut, Limit(16)) for cut in (BROKEN, OVERLOADED, *CUTS.values()))]
)
def test_a_stream_that_fails_while_its_neighbours_succeed_reaches_the_script(cut, limit, is_early):
    part = last_part(cut, WHOLE, WHOLE, is_early=is_early, limit=limit)
    assert (part.failure or part.data) == cut


@pytest.mark.parametrize("limit", [None, Limit(16)])
@pytest.mark.parametrize("cut", [BROKEN, OVERLOADED, *CUTS.values()])
def test_streams_that_fail_together_are_no_answer_even_under_a_quota(cut, limit):
    assert last_part(cut, cut, WHOLE, limit=limit).failure.kind == "ours"


@pytest.mark.parametrize("has_printed", [False, True])
def test_a_cluster_asks_again_for_a_spoilt_stream_that_has_had_no_consequence(has_printed):
    async def scenario():
        provider, parts, cuts = Streams(own=BROKEN, others=BROKEN, alone=WHOLE), [], []
        fleet = Fleet(provider)
        session = (script := fleet.script("run")).session
        session.asks_first, session.on_stream_cut = True, lambda: cuts.append(True)
        session._send = lambda message: type(message) is Arrived and parts.append(message.part)
        session.receive(Need("own", CALL, script._request("own")))
        script.guess(script.keys(3))
        await asyncio.sleep(1)
        if has_printed:
            session.receive(Output(1, 0, b"Once upon"))
        await asyncio.sleep(15)
        await fleet.close()
        return bool(cuts), [part.failure.kind for part in parts if part.key == "own" and part.last]

    assert run_virtually(scenario()) == ((False, ["ours"]) if has_printed else (True, []))


def test_streams_that_are_cut_together_are_no_answer_in_whatever_order_they_end():
    class Gathered(Provider):
        """A guess comes in one piece, as through a runner, and the first to leave is the last to end."""

        async def send(self, key, request, *_, **__):
            self.log.append(key)
            head = Head(200, "OK", (("Content-Type", "text/event-stream"),))
            await asyncio.sleep(0.4 if key == "own" else 5 - 0.1 * len(self.log))
            if key == "own":
                yield Part(key, 0, chunk(None), False, head)
                await asyncio.sleep(3)
                yield Part(key, 1, b"", True)
            else:
                yield Part(key, 0, chunk(None) + WHOLE * (self.log.count(key) > 1), True, head)

    assert last_part(b"", b"", WHOLE, guesses=4, server=Gathered, gap=0.01).failure.kind == "ours"
