"""A failure that guesses may have caused never reaches a script, whoever sent them. On a virtual clock."""

import asyncio
import json

import pytest
from support.providers import CALL, Provider

from lookahead.core.messages import Arrived, Failure, Head, Need, Park, Part, Plan, Request
from lookahead.dialects.endings import is_complaint
from lookahead.local import guess_log
from lookahead.quota.limit import Limit

from .test_refusals import STREAM, Run, Scripted, minute_of_ten, play

pytestmark = pytest.mark.quick

TOO_MANY = 429, (("Retry-After", "20"),), {}
ORDER = Request("POST", "http://provider/v1/orders", (), b"one", read_timeout=4)


def chat(**fields):
    return Request("POST", "http://provider/v1/chat/completions", (), json.dumps({"model": "m", **fields}).encode())


async def outcome(run, key, request=ORDER, effect=True, quota=None):
    """Return the status or the kind of failure that the script gets, or "parked"."""
    heard = []
    run.script.session._send = heard.append
    run.script.session.receive(Need(key, CALL._replace(quota=quota), request, effect))
    while not any(type(message) is Park for message in heard):
        parts = [message.part for message in heard if type(message) is Arrived and message.part.key == key]
        if parts and parts[-1].last:
            return parts[-1].failure.kind.replace("ours", "parked") if parts[-1].failure else parts[0].head.status
        await asyncio.sleep(0.05)
    return "parked"


async def guess_wrongly(fleet, count, seconds):
    run = Run(fleet, "run")
    run.guess(keys := run.keys(count))
    await asyncio.sleep(seconds)
    run.script.session.receive(Plan((), {}, tuple(keys)))
    return run


EITHER = pytest.mark.parametrize(("effect", "expected"), [(False, 200), (True, "parked")])


@EITHER
@pytest.mark.parametrize("gateways", [1, 2])
def test_guesses_under_a_quota_count_for_the_other_calls_to_their_host(effect, expected, gateways):
    async def scenario(fleet):
        run = await guess_wrongly(fleet, 10, 10)
        request = ORDER if gateways == 1 else run.script._request("needed")
        return await outcome(run if gateways == 1 else Run(fleet, "other"), "needed", request, effect)

    assert play(scenario, minute_of_ten(TOO_MANY), gateways, Limit(16)) == expected


@EITHER
def test_the_guesses_of_a_gateway_that_is_gone_count_for_a_minute(effect, expected):
    async def scenario(fleet):
        await guess_wrongly(fleet, 10, 10)
        fleet._beating.cancel()
        fleet.hubs[1].hear("1", {})
        got = await outcome(Run(fleet, "run"), "needed", effect=effect)
        await asyncio.sleep(60)
        return got, any(signal.guessed for signal in fleet.hubs[1].signals().values())

    assert play(scenario, minute_of_ten(TOO_MANY), gateways=2) == (expected, False)


@pytest.mark.parametrize(("seconds", "expected"), [(10, "parked"), (70, 429)])
def test_a_local_resume_knows_of_its_earlier_guesses(tmp_path, monkeypatch, seconds, expected):
    async def scenario(fleet):
        fleet._beating.cancel()
        first = Run(fleet, "run")
        first.script.session.on_guess = guess_log.GuessLog("run").note
        first.guess(first.keys(10))
        await asyncio.sleep(seconds)
        guess_log.GuessLog("run").recall(fleet.hubs[1])
        return await outcome(Run(fleet, "run"), "needed")

    monkeypatch.setattr(guess_log, "run_folder", lambda _: tmp_path)
    assert play(scenario, Scripted(lambda key: key == "needed" and TOO_MANY), gateways=2) == expected


@EITHER
def test_a_503_for_guesses_that_were_hung_up_on_is_not_shown(effect, expected):
    async def scenario(fleet):
        return await outcome(await guess_wrongly(fleet, 4, 0.5), "needed", effect=effect)

    provider = Provider(latency=(4, 4), slots=4, status=503, retry_after=0, frees_slots=False)
    assert play(scenario, provider) == expected


class Queue(Provider):
    """Two workers, which take `work` seconds for a guess and `own` for anything else, and never see a hang-up."""

    workers = None

    async def _work(self, key):
        self.workers = self.workers or asyncio.Semaphore(2)
        async with self.workers:
            await asyncio.sleep(self.work if key.startswith("run") else self.own)

    async def send(self, key, request, *_, may_time_out, **__):
        self.log.append(key)
        await asyncio.wait([job := asyncio.create_task(self._work(key))], timeout=request.read_timeout)
        while not (job.done() or may_time_out()):
            await asyncio.wait([job], timeout=0.05)
        answer = (Head(200, "", ()), None) if job.done() else (None, Failure("read_timeout", ""))
        yield Part(key, 0, b"", True, *answer)


@pytest.mark.parametrize("limit", [None, Limit(16)], ids=["hung up on", "drained"])
@pytest.mark.parametrize(
    ("guesses", "work", "own", "expected"), [(6, 3, 0, 200), (6, 30, 0, "parked"), (0, 0, 5, "read_timeout")]
)
def test_a_side_effect_does_not_time_out_behind_guesses(limit, guesses, work, own, expected):
    async def scenario(fleet):
        return await outcome(await guess_wrongly(fleet, guesses, 0.5), "order")

    provider = Queue(work=work, own=own)
    assert (play(scenario, provider, limit=limit), provider.log.count("order")) == (expected, 1)


@pytest.mark.parametrize(("missed", "expected"), [((), "read_timeout"), ((7, 8, 9), 200)])
def test_a_request_does_not_time_out_while_its_gateway_is_cut_off_from_the_runner(missed, expected):
    async def scenario(fleet):
        fleet.at_runners = True
        got = asyncio.create_task(outcome(run := Run(fleet, "run"), "order"))
        for beat in range(20):
            run.script.connection.hold(beat in missed)
            await asyncio.sleep(0.5)
        return await got

    assert play(scenario, Queue(work=0, own=5.5)) == expected


class Dropping(Provider):
    async def send(self, key, request, *_, **__):
        self.log.append(key)
        await asyncio.sleep(3)
        if key.startswith("run"):
            yield Part(key, 0, b"", True, Head(200, "", ()))
        elif self.kind == 500:
            yield Part(key, 0, b"", True, Head(500, "", ()))
        elif self.kind == "garbled":
            yield Part(key, 0, b"SSH-2.0", True, Head(502, "", (), ""))
        else:
            yield Part(key, 0, b"", True, None, Failure(self.kind, ""))


@pytest.mark.parametrize("guesses", [1, 10])
@pytest.mark.parametrize(("kind", "alone"), [("disconnected", "disconnected"), ("garbled", 502), (500, 500)])
def test_a_side_effect_fails_beside_guesses_with_no_word_of_load(kind, alone, guesses):
    async def scenario(fleet):
        (run := Run(fleet, "run")).guess(run.keys(guesses))
        await asyncio.sleep(1)
        return await outcome(run, "order")

    assert play(scenario, Dropping(kind=kind)) == (alone if guesses == 1 else "parked")


@pytest.mark.parametrize("kind", ["connect", "connect_timeout"])
def test_a_side_effect_that_guesses_kept_from_connecting_goes_again(kind):
    class Full(Provider):
        async def send(self, key, request, *args, **options):
            if key == "order" and self.live:
                await asyncio.sleep(1)
                yield Part(key, 0, b"", True, None, Failure(kind, ""))
                return
            async for part in super().send(key, request, *args, **options):
                yield part

    async def scenario(fleet):
        (run := Run(fleet, "run")).guess(run.keys(10))
        await asyncio.sleep(2.5)
        return await outcome(run, "order")

    provider = Full(latency=(3, 3))
    assert (play(scenario, provider), [each.key for each in provider.log].count("order")) == (200, 1)


@pytest.mark.parametrize("gateways", [1, 2])
@pytest.mark.parametrize(("timeouts", "expected"), [(5, (200, 1)), (100, ("parked", 0))])
def test_a_side_effect_that_keeps_timing_out_as_it_connects_goes_again_rather_than_park(timeouts, expected, gateways):
    tries = []

    class Starved(Provider):
        async def send(self, key, request, *args, **options):
            if key == "order" and len(tries) < timeouts:
                tries.append(key)
                await asyncio.sleep(5)
                yield Part(key, 0, b"", True, None, Failure("connect_timeout", ""))
                return
            async for part in super().send(key, request, *args, **options):
                yield part

    async def scenario(fleet):
        (run := Run(fleet, "run")).guess(run.keys(4))
        await asyncio.sleep(2.5)
        return await outcome(Run(fleet, "other"), "order", ORDER._replace(read_timeout=600))

    provider = Starved(latency=(30, 30))
    assert (play(scenario, provider, gateways), [each.key for each in provider.log].count("order")) == expected


def test_a_request_that_always_fails_stops_no_guesses():
    async def scenario(fleet):
        (run := Run(fleet, "run")).guess(keys := run.keys(16))
        answers = [await run.ask(key) for key in keys]
        return [status for status, _ in answers], sum(seconds for _, seconds in answers)

    statuses, seconds = play(scenario, Scripted(lambda key: int(key.split()[1]) % 4 == 2 and (502, (), {})))
    assert statuses == [200, 200, 502, 200] * 4 and seconds < 1


def test_a_read_that_times_out_long_after_another_gateways_guesses_goes_only_once_more():
    async def scenario(fleet):
        run = await guess_wrongly(fleet, 3, 20)
        return await outcome(Run(fleet, "other"), "needed", run.script._request("needed"), False, "model")

    provider = Dropping(kind="read_timeout")
    assert (play(scenario, provider, 2, Limit(16)), provider.log.count("needed")) == ("read_timeout", 2)


def test_old_guesses_under_another_quota_earn_each_read_that_is_cut_only_one_more_try():
    async def scenario(fleet):
        fleet.hubs[1].declare({"model": Limit(16), "single": Limit(1)})
        await guess_wrongly(fleet, 3, 20)
        run = Run(fleet, "other")
        return {await outcome(run, key, run.script._request(key), False, "single") for key in "abc"}

    provider = Dropping(kind="disconnected")
    assert (play(scenario, provider, 2, Limit(16)), provider.log[3:]) == ({"disconnected"}, list("aabbcc"))


class Cutting(Provider):
    async def send(self, key, request, *_, **__):
        yield Part(key, 0, b'data: {"choices": [{"finish_reason": null}]}\n\n', False, Head(200, "", STREAM))
        await asyncio.sleep(3)
        yield Part(key, 1, self.ending, True, None, None if self.ending else Failure("disconnected", ""))


ENDINGS = b'data: {"choices": [{"finish_reason": "abort"}]}\n\n', b'data: {"error": {"type": "overloaded"}}\n\n', b""


@pytest.mark.parametrize("ending", ENDINGS)
@pytest.mark.parametrize("effect", [False, True])
@pytest.mark.parametrize("guesses", [0, 3])
def test_a_stream_that_breaks_beside_another_runs_guesses_parks(ending, effect, guesses):
    async def scenario(fleet):
        reading = asyncio.create_task(outcome(Run(fleet, "reader"), "story", chat(messages="story"), effect))
        await asyncio.sleep(1)
        await guess_wrongly(fleet, guesses, 1)
        return await reading

    assert (play(scenario, Cutting(ending=ending), gateways=2) == "parked") == bool(guesses)


@pytest.mark.parametrize(
    ("document", "is_error"),
    [
        ([{"data": 1}, {"errors": [{"message": "slow down"}]}], True),
        ({"id": 1, "result": {"isError": True}}, True),
        ({"status": "OVER_QUERY_LIMIT", "results": []}, True),
        ({"errorMessage": "slow down"}, True),
        ({"id": 1, "result": {"isError": False}, "errors": [], "errcode": 0}, False),
        ([{"title": "errors"}, 3], False),
    ],
)
def test_an_error_in_json_is_no_success(document, is_error):
    assert is_complaint(json.dumps(document).encode(), is_model=False) == is_error


def test_a_limit_on_tokens_hides_no_refusal_that_nothing_of_ours_caused():
    async def scenario(fleet):
        return await outcome(Run(fleet, "run"), "first", chat(messages="hello"), False, "model")

    provider = Scripted(lambda _: (429, (), {}))
    assert (play(scenario, provider, limit=Limit(tokens=10**7)), provider.log) == (429, ["first"])


@pytest.mark.parametrize(("status", "most"), [(400, 1), (500, 65)])
def test_a_prompt_that_fails_does_not_stop_its_quota(status, most):
    async def scenario(fleet):
        await outcome(run := Run(fleet, "run"), "long", chat(messages="word " * 600_000), False, "model")
        async with asyncio.timeout(most):
            return await outcome(run, "short", chat(messages="word " * 600), False, "model")

    provider = Scripted(lambda key: key == "long" and (status, (), {}))
    assert play(scenario, provider, limit=Limit(input_tokens=30_000)) == 200


def test_a_spent_models_pause_is_not_sat_out_for_guesses_that_were_all_used():
    async def scenario(fleet):
        run = Run(fleet, "run")
        run.script._request = lambda key: chat(messages=key, model=key.split()[0])
        run.guess(keys := [f"{model} {n}" for model in ("healthy", "spent") for n in range(3)])
        return [await run.ask(key) for key in keys[:4]][-1]

    status, seconds = play(scenario, Scripted(lambda key: key.startswith("spent") and TOO_MANY))
    assert status == 429 and seconds < 3
