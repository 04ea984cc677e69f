"""Requests that reach their server late, or fail, since the node that sends them was away. On a virtual clock."""

import asyncio
import time

import pytest
from support.providers import CALL, Fleet, Provider
from support.virtual import run_virtually

from lookahead.calls.couriers import Courier
from lookahead.core.messages import Arrived, Failure, Granted, Head, Leave, Need, Part
from lookahead.core.orders import Accepted, Came, Flying, Send
from lookahead.quota.limit import Limit
from lookahead.runner.leeway import Leeway
from lookahead.runner.sender import Line

pytestmark = pytest.mark.quick

RATE, PAUSE = 20, 4.0


class SlowToConnect(Provider):
    ready_at = 0.0

    async def send(self, key, request, *_, leaving=bool, **__):
        await asyncio.sleep(self.ready_at - time.monotonic())
        async for part in super().send(key, request, leaving=leaving):
            yield part


def give_a_runner(script, provider):
    """It sends the script's requests. Return its way to tell the gateway, and a list of the parts that are shown."""
    latest, shown = {}, []

    def obey(order):
        if type(order) is Send:
            line.start(order, script._request(order.key), Leeway(0))

    def tell(news):
        if type(news) is Came:
            latest[news.part.key] = news.part
        courier.note_word()
        courier.hear(news)

    def pass_on(message):
        message = Arrived(latest[message.key]) if type(message) is Accepted else message
        if type(message) is Arrived:
            shown.append(message.part)
        script._hear(message)

    courier = Courier("disk/boot/0", obey)
    line, script.session.courier, script.session._send = Line(courier.link, tell, provider), courier, pass_on
    return tell, shown


@pytest.mark.parametrize("sender", ["runner", "gateway"])
def test_a_rate_counts_a_request_from_when_it_is_written(sender):
    async def scenario():
        fleet = Fleet(provider, limit=Limit(requests=RATE))
        script, provider.ready_at = fleet.script("run"), time.monotonic() + PAUSE
        if sender == "runner":
            give_a_runner(script, provider)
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
@pytest.mark.parametrize("was_cut_off", [True, False], ids=["cut off", "only moved"])
def test_an_adopted_streams_failure_is_not_its_result_if_its_runner_has_connected_anew_since(kind, was_cut_off):
    async def scenario():
        fleet, cuts = Fleet(provider := Provider()), []
        script = fleet.script("run")
        tell, shown = give_a_runner(script, provider)
        script.session.on_stream_cut = lambda: cuts.append("start again")
        await script.session.open(fresh=True)
        await asyncio.sleep(0.2)
        age = 5.0 if was_cut_off else 0.1
        start = Part("key", 0, b"data: {}\n\n", False, Head(200, "OK", (("Content-Type", "text/event-stream"),)))
        flying = Flying(-1, "key", CALL, script._request("key"), age, False, True, (start,))
        script.session.take_over(flying, script.session.courier.expect(-1, age))
        tell(Came(-1, Part("key", 1, b"", True, None, Failure(kind, "failed"))))
        await asyncio.sleep(1)
        await fleet.close()
        return cuts + [part.failure.kind for part in shown if part.failure]

    assert run_virtually(scenario()) == ["start again" if was_cut_off else kind]
