"""Requests that reach their server late, or fail, since the node that sends them was away. On a virtual clock."""

import asyncio
import time

import pytest
from support.providers import CALL, Fleet, Provider
from support.virtual import run_virtually

from lookahead.core.messages import Arrived, Failure, Granted, Head, Leave, Need, Part
from lookahead.quota.limit import Limit

pytestmark = pytest.mark.quick

RATE, PAUSE = 20, 4.0


class SlowToConnect(Provider):
    ready_at = 0.0

    async def send(self, key, request, *_, leaving=bool, **__):
        await asyncio.sleep(self.ready_at - time.monotonic())
        async for part in super().send(key, request, leaving=leaving):
            yield part


@pytest.mark.parametrize("at_runners", [True, False])
def test_a_rate_counts_a_request_from_when_it_is_written(at_runners):
    async def scenario():
        fleet = Fleet(provider, limit=Limit(requests=RATE), at_runners=at_runners)
        script, provider.ready_at = fleet.script("run"), time.monotonic() + PAUSE
        await script.session.open(fresh=True)
        await asyncio.gather(*map(script.ask, script.keys(2 * RATE)))
        await fleet.close()

    provider = SlowToConnect()
    run_virtually(scenario())
    times = sorted(arrival.at for arrival in provider.log)
    assert len(times) == 2 * RATE
    assert all(60 < later - earlier < 61.5 for earlier, later in zip(times, times[RATE:], strict=False))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no node sees when a tool writes to its own socket")
def test_a_rate_counts_a_paused_scripts_own_request_from_when_it_is_written():
    async def scenario():
        fleet, times = Fleet(Provider(), limit=Limit(requests=1)), []
        script, granted = fleet.script("run"), asyncio.Queue()
        script.session._send = lambda message: type(message) is Granted and granted.put_nowait(message)
        await script.session.open(fresh=True)
        for key, pause in ("first", PAUSE), ("second", 0):
            script.session.receive(Need(key, CALL, None))
            await granted.get()
            await asyncio.sleep(pause)
            times.append(time.monotonic())
            script.session.receive(Leave(key))
        await fleet.close()
        return times

    first, second = run_virtually(scenario())
    assert second - first > 60


@pytest.mark.parametrize("kind", ["read_timeout", "disconnected"])
@pytest.mark.parametrize("fault", ["cut off", "only moved"])
def test_an_adopted_streams_failure_is_not_its_result_if_its_runner_has_connected_anew_since(kind, fault):
    class Breaking(Provider):
        async def send(self, key, *_, **__):
            yield Part(key, 0, b"data: {}\n\n", False, Head(200, "OK", (("Content-Type", "text/event-stream"),)))
            await asyncio.sleep(5)
            yield Part(key, 1, b"", True, None, Failure(kind, "failed"))

    async def scenario():
        fleet, seen = Fleet(Breaking(), at_runners=True), []
        script = fleet.script("run")
        script.session._send = lambda said: type(said) is Arrived and said.part.failure and seen.append(kind)
        script.session.on_stream_cut = lambda: seen.append("start again")
        await script.session.open(fresh=True)
        script.session.receive(Need("key", CALL, script._request("key")))
        await asyncio.sleep(2)
        script.connection.cut() if fault == "cut off" else script.connection.release()
        await script.move_to(fleet.hubs[0])
        await asyncio.sleep(5)
        await fleet.close()
        return seen

    assert run_virtually(scenario()) == ["start again" if fault == "cut off" else kind]
