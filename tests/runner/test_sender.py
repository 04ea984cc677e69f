"""A runner's sender against a real server, with the test as its gateway."""

import asyncio
import socket

import pytest
from lookahead.runner.sender import Sender
from support.attempts import MemoryStore
from support.waiting import until

from lookahead.calls.couriers import Courier
from lookahead.calls.hub import Hub
from lookahead.calls.session import Session
from lookahead.core.messages import Arrived, Call, Need, Request
from lookahead.core.orders import READ_ON, Came, Landed, Overran, Send, Steer
from lookahead.dialects.streaming import place_of
from lookahead.runner.leeway import Leeway

ORDER = Send(7, "run", 1, "key", "model", is_early=False, drain_seconds=0.0, patience=None)


@pytest.fixture
async def server():
    """Give a request for it, and a queue of the writers of the requests that have come."""
    heard = asyncio.Queue()

    async def hear(reader, writer):
        if await reader.read(1 << 16):
            heard.put_nowait(writer)

    listening = await asyncio.start_server(hear, "127.0.0.1", 0)
    yield Request("GET", f"http://127.0.0.1:{listening.sockets[0].getsockname()[1]}/", (), b""), heard
    listening.close()


def answer(size):
    return b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (size, bytes(size))


async def test_a_call_that_overruns_the_scripts_timeout_is_still_seen_to_end(server):
    (request, heard), told = server, []
    line = Sender("disk", "boot").open_line(told.append)
    line.start(ORDER._replace(patience=600.0), request._replace(read_timeout=0.05), Leeway(0))
    await until(lambda: told)
    assert told == [Overran(7)] and list(line.granted) == [7]
    (await heard.get()).write(answer(1))
    await until(lambda: not line.granted)
    assert told[1].part.last and not told[1].part.failure


async def test_a_large_guess_is_read_only_as_fast_as_its_gateway_takes_it(server):
    (request, heard), told = server, asyncio.Queue()
    line = Sender("disk", "boot").open_line(told.put_nowait)
    sent = line.start(ORDER._replace(is_early=True), request, Leeway(0))
    (writer := await heard.get()).write(answer(4 << 20))
    pauses = 0
    while not (came := await told.get()).part.last:
        if came.waits:
            await asyncio.sleep(0.01)
            assert told.empty()
            pauses += 1
            line.steer(Steer(7, READ_ON))
    assert pauses >= 4 and sum(len(part.data) for part in sent.parts) == 4 << 20
    writer.close()


async def test_a_runner_that_wakes_to_an_order_and_a_hang_up_sends_nothing(server):
    (request, heard), told = server, []
    line = Sender("disk", "boot").open_line(told.append)
    line.beaten_at = asyncio.get_running_loop().time() - 60
    line.start(ORDER, request, Leeway(0))
    asyncio.get_running_loop().call_later(0.03, line.close)
    await until(lambda: told)
    assert told == [Landed(7)] and heard.empty()


@pytest.mark.parametrize("failure", ["connect", "connect_timeout"])
async def test_the_gateway_sends_a_request_for_which_its_runner_cannot_connect(server, failure):
    (request, heard), to_script, failures, store = server, [], [], MemoryStore()
    store.epochs["run"] = 1

    def to_gateway(news):
        failures.append(type(news) is Came and news.part.failure.kind)
        session.courier.hear(news)

    with socket.socket() as wall, socket.socket() as filler:
        wall.bind(("127.0.0.1", 0))
        if failure == "connect_timeout":  # With its backlog full, it drops packets as a firewall does.
            wall.listen(0)
            filler.connect(wall.getsockname())
        walled = request._replace(url=f"http://127.0.0.1:{wall.getsockname()[1]}/")
        line = Sender("disk", "boot").open_line(to_gateway)
        session = Session(hub := Hub(store, {}), "run", 1, to_script.append)
        session.courier = Courier(line.name, lambda order: line.start(order, walled, Leeway(0)))
        await session.open(fresh=True)
        call = Call("get", None, "script.py:1")
        session.receive(Need("key", call, request, safe_places=(place_of(call, request),)))
        (await heard.get()).write(answer(1))
        await until(lambda: to_script)
    assert failures == [failure] and type(to_script[0]) is Arrived and to_script[0].part.head.status == 200
    await hub.close()


async def test_the_gateway_sends_a_request_that_its_server_forbids_the_runner(server):
    (request, heard), to_script, store = server, [], MemoryStore()
    store.epochs["run"] = 1
    line = Sender("disk", "boot").open_line(lambda news: session.courier.hear(news))
    session = Session(hub := Hub(store, {}), "run", 1, to_script.append)
    session.courier = Courier(line.name, lambda order: type(order) is Send and line.start(order, request, Leeway(0)))
    await session.open(fresh=True)
    call = Call("get", None, "script.py:1")
    session.receive(Need("key", call, request, safe_places=(place_of(call, request),)))
    (await heard.get()).write(answer(0).replace(b"200 OK", b"403 Forbidden"))
    await until(lambda: to_script or heard.qsize())
    assert not to_script
    (await heard.get()).write(answer(1))
    await until(lambda: to_script)
    assert to_script[0].part.head.status == 200
    await hub.close()
