"""A read goes through a relay if its server turns the runner away."""

import asyncio
import socket

import pytest

from lookahead.core.messages import Call, Need, Request
from lookahead.dialects.streaming import place_of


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


async def begin(start_rig, request, detour=lambda request: request):
    """Return the answer to come, and the requests that the runner itself has tried."""
    attempt, tried = await (await start_rig()).begin("run"), []
    upstream, call = attempt.runner._hub.upstream, Call("get", None, "script.py:1")
    send = upstream.send
    upstream.send = lambda key, request, **hooks: tried.append(request) or send(key, detour(request), **hooks)
    attempt.send(Need("key", call, request, safe_places=(place_of(call, request),)))
    return attempt._wait("key"), tried


@pytest.mark.parametrize("failure", ["connect", "connect_timeout"])
async def test_a_relay_sends_a_request_for_which_its_runner_cannot_connect(start_rig, server, failure):
    request, heard = server
    with socket.socket() as wall, socket.socket() as filler:
        wall.bind(("127.0.0.1", 0))
        if failure == "connect_timeout":  # With its backlog full, it drops packets as a firewall does.
            wall.listen(0)
            filler.connect(wall.getsockname())
        url = f"http://127.0.0.1:{wall.getsockname()[1]}/"
        answered, tried = await begin(start_rig, request, lambda request: request._replace(url=url))
        (await heard.get()).write(answer(1))
        assert await answered == bytes(1) and len(tried) == 1


async def test_a_relay_sends_a_request_that_its_server_forbids_the_runner(start_rig, server):
    request, heard = server
    answered, tried = await begin(start_rig, request)
    (await heard.get()).write(answer(0).replace(b"200 OK", b"403 Forbidden"))
    (await heard.get()).write(answer(1))
    assert await answered == bytes(1) and len(tried) == 1
