"""The gateway's sender, against real sockets."""

import asyncio
import json
from contextlib import aclosing

import pytest
from support.waiting import until
from transport.odd_server import KEPT_OPEN, closed_port

from lookahead.core.messages import UNSENT, Request, Trust
from lookahead.gateway.upstream import Upstream
from lookahead.transport import framing


@pytest.fixture
async def upstream():
    sender = Upstream()
    yield sender
    sender.close()


def get(server, path, **fields):
    return Request("GET", f"{server.url}/{path}", (), b"")._replace(**fields)


async def parts_of(upstream, request, effect=False):
    parts = [part async for part in upstream.send("key", request, effect=effect)]
    assert [(part.number, part.last) for part in parts] == [(n, n == len(parts) - 1) for n in range(len(parts))]
    return parts


async def test_adds_nothing_and_follows_nothing(upstream, server):
    (redirect,) = await parts_of(upstream, get(server, "redirect"))
    assert redirect.head.status == 302
    headers = ("host", "elsewhere"), ("X-B", "1"), ("x-b", "\xe9"), ("Content-Length", "2")
    (part,) = await parts_of(upstream, Request("POST", f"{server.url}/a/../echo?x=%2f", headers, b"hi"))
    assert json.loads(part.data) == ["POST", "/a/../echo?x=%2f", [": ".join(pair) for pair in headers], "hi"]


async def test_reads_share_a_connection_and_a_side_effect_gets_a_new_one(upstream, server):
    for effect in False, False, True, False:
        await parts_of(upstream, get(server, "plain"), effect)
    first, second, third, fourth = (port for *_, port in server.seen)
    assert first == second != third == fourth


async def test_a_stale_connection_costs_a_read_one_resend_and_a_side_effect_nothing(upstream, server):
    answers = [await parts_of(upstream, get(server, f"first-only?{n}"), effect=n == 2) for n in range(3)]
    assert [part.data for (part,) in answers] == [b"first"] * 3
    assert [target[-1] for _, target, _ in server.seen] == ["0", "1", "1", "2"]


@pytest.mark.parametrize("path", ["drop", "reset", "cut", "silent"])
async def test_a_side_effect_that_may_have_arrived_is_sent_once_and_is_unknown(upstream, server, path):
    await parts_of(upstream, get(server, "plain"))
    *_, last = await parts_of(upstream, get(server, path, read_timeout=0.5), effect=True)
    assert last.failure.kind not in UNSENT
    assert len(server.seen) == 2


async def test_failures_before_sending_say_so(upstream, server, tls_server):
    with closed_port() as closed:
        requests = [
            Request("GET", closed, (), b""),
            Request("GET", "ftp://127.0.0.1/", (), b""),
            get(tls_server, "plain"),
            get(server, "plain", headers=(("X", "a\r\n\r\nGET /echo HTTP/1.1"),)),
            get(server, "plain", headers=(("Content-Length", "1"),), body=b"xGET /echo HTTP/1.1\r\n\r\n"),
        ]
        for request in requests:
            (part,) = await parts_of(upstream, request, effect=True)
            assert part.failure.kind in UNSENT
    assert server.seen == tls_server.seen == []


async def test_an_unchecked_connection_is_not_lent_to_a_request_that_checks(upstream, tls_server):
    for trust in Trust(verify=False), Trust((), tls_server.ca_file.read_text()):
        assert (await parts_of(upstream, get(tls_server, "plain", trust=trust)))[0].data == b"hello"
    assert (await parts_of(upstream, get(tls_server, "plain")))[0].failure.kind == "tls"


async def test_five_megabytes_come_in_bounded_parts(upstream, server):
    parts = await parts_of(upstream, get(server, "big"))
    assert KEPT_OPEN["big"].endswith(b"\r\n\r\n" + b"".join(part.data for part in parts))
    assert max(len(part.data) for part in parts) < 2 * framing.PART_SIZE


@pytest.mark.parametrize("path", ["huge", "endless?fast"])
async def test_past_the_limit_fails_and_hangs_up(upstream, server, path):
    assert (await parts_of(upstream, get(server, path)))[-1].failure == framing.TOO_LARGE
    assert await asyncio.to_thread(server.hung_up.wait, 30)


async def test_a_stream_is_delivered_before_its_end_and_leaving_hangs_up(upstream, server):
    async with aclosing(upstream.send("key", get(server, "endless"))) as parts:
        async for part in parts:
            assert set(framing.chunks_of(part)) <= {b"tick\n"}
            if part.number == 3:
                break
    assert await asyncio.to_thread(server.hung_up.wait, 30)


async def test_cancelling_hangs_up(upstream, server):
    task = asyncio.create_task(parts_of(upstream, get(server, "silent")))
    await until(lambda: server.seen)
    task.cancel()
    assert await asyncio.to_thread(server.hung_up.wait, 30)


async def test_what_is_not_http_is_a_failure(upstream, server):
    server.answers["noise"] = lambda *_: b"SSH-2.0-OpenSSH\r\n"
    (part,) = await parts_of(upstream, get(server, "noise"))
    assert "not valid HTTP" in part.failure.message


async def test_a_server_that_says_it_will_close_is_left_to_close_first(upstream, monkeypatch):
    monkeypatch.setattr("lookahead.gateway.upstream._CLOSE_SECONDS", 600)
    served = asyncio.Queue()

    async def answer(reader, writer):
        await reader.readuntil(b"\r\n\r\n")
        writer.write(b"HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 0\r\n\r\n")
        served.put_nowait((reader, writer))

    async with await asyncio.start_server(answer, "127.0.0.1", 0) as listener:
        request = Request("GET", f"http://127.0.0.1:{listener.sockets[0].getsockname()[1]}/", (), b"")
        for _ in range(2):  # The second gives a hang-up of the first the time to arrive.
            await parts_of(upstream, request)
        ends = [served.get_nowait() for _ in range(2)]
        hung_up = [reader.at_eof() for reader, _ in ends]
        for reader, writer in ends:
            writer.write_eof()
            assert await reader.read() == b""
            writer.close()
    assert hung_up == [False, False]
