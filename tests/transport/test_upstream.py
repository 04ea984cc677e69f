"""The gateway's sender, against real sockets."""

import asyncio
import json
import socket
import threading
from contextlib import aclosing, suppress

import pytest
from support.waiting import until
from transport.odd_server import CHUNKED, KEPT_OPEN, chunk, closed_port, reply

from lookahead.core.messages import UNSENT, Pull, Request, Trust
from lookahead.transport import framing, http1
from lookahead.upstream.client import Upstream
from lookahead.upstream.pool import SAFE_IDLE_SECONDS

pytestmark = pytest.mark.quick


@pytest.fixture
async def upstream():
    sender = Upstream()
    yield sender
    sender.close()


def get(server, path, **fields):
    return Request("GET", f"{server.url}/{path}", (), b"")._replace(**fields)


async def parts_of(upstream, request, effect=False, key="key", **options):
    parts = [part async for part in upstream.send(key, request, effect=effect, **options)]
    assert [(part.number, part.last) for part in parts] == [(n, n == len(parts) - 1) for n in range(len(parts))]
    return parts


async def test_adds_nothing_and_follows_nothing(upstream, server):
    (redirect,) = await parts_of(upstream, get(server, "redirect"))
    assert redirect.head.status == 302
    headers = ("host", "elsewhere"), ("X-B", "1"), ("x-b", "\xe9"), ("Content-Length", "2")
    (part,) = await parts_of(upstream, Request("POST", f"{server.url}/a/../echo?x=%2f", headers, b"hi"))
    assert json.loads(part.data) == ["POST", "/a/../echo?x=%2f", [": ".join(pair) for pair in headers], "hi"]


async def test_reads_and_side_effects_keep_to_their_own_clients(upstream, server):
    sent = [("a", "1", False), ("b", "1", False), ("a", "1", True), ("a", "2", True), ("b", "1", True)]
    for run, client, effect in [*sent, *sent[2:], ("a", "1", False)]:
        await parts_of(upstream, get(server, "plain", client=client), effect, run=run)
    ports = [port for *_, port in server.seen]
    assert len(set(ports[:5])) == 5
    assert ports[5:] == [*ports[2:5], ports[2]]


@pytest.mark.parametrize("how", ["closed", "ended", "expired"])
async def test_an_owned_connection_lasts_as_long_as_its_client_would_keep_it(upstream, server, how):
    request = get(server, "plain", client="1", keep_alive=0.01 if how == "expired" else None)
    await parts_of(upstream, request, True, run="a")
    if how != "expired":
        upstream.release("a", "1" if how == "closed" else None)
    assert await asyncio.to_thread(server.hung_up.wait, 30)


async def test_a_connection_that_was_asked_to_sign_in_is_never_shared(upstream, server):
    server.answers["secret"] = lambda *_: reply(b"", "401 Unauthorized")
    for run, path in ("a", "secret"), ("b", "plain"), ("a", "plain"):
        await parts_of(upstream, get(server, path, client="1"), run=run)
    first, other, again = (port for *_, port in server.seen)
    assert first == again != other


async def test_nothing_is_sent_again_on_an_owned_connection(upstream, server):
    for _ in range(2):
        *_, last = await parts_of(upstream, get(server, "first-only", client="1"), True, run="a")
    assert last.failure.kind == "disconnected" and len(server.seen) == 2


async def test_a_stale_connection_costs_a_read_one_resend_and_a_side_effect_nothing(upstream, server):
    answers = [await parts_of(upstream, get(server, f"first-only?{n}", client="1"), n == 2) for n in range(3)]
    assert [part.data for (part,) in answers] == [b"first"] * 3
    assert [target[-1] for _, target, _ in server.seen] == ["0", "1", "1", "2"]


@pytest.mark.parametrize("path", ["drop", "reset", "cut", "silent"])
async def test_a_side_effect_that_may_have_arrived_is_sent_once_and_is_unknown(upstream, server, path):
    await parts_of(upstream, get(server, "plain", client="1"))
    *_, last = await parts_of(upstream, get(server, path, client="1", read_timeout=0.5), effect=True)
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
        for request, kinds in zip(requests, [UNSENT, {"ours"}, UNSENT, {"ours"}, {"ours"}], strict=True):
            (part,) = await parts_of(upstream, request, effect=True)
            assert part.failure.kind in kinds
    assert server.seen == tls_server.seen == []


async def test_an_unchecked_connection_is_not_lent_to_a_request_that_checks(upstream, tls_server):
    for trust in Trust(verify=False), Trust((), tls_server.ca_file.read_text()):
        assert (await parts_of(upstream, get(tls_server, "plain", client="1", trust=trust)))[0].data == b"hello"
    assert (await parts_of(upstream, get(tls_server, "plain", client="1")))[0].failure.kind == "tls"


async def test_five_megabytes_come_in_bounded_parts(upstream, server):
    parts = await parts_of(upstream, get(server, "big"))
    assert KEPT_OPEN["big"].endswith(b"\r\n\r\n" + b"".join(part.data for part in parts))
    assert max(len(part.data) for part in parts) < 2 * framing.PART_SIZE


@pytest.mark.parametrize("path", ["huge", "endless?fast"])
async def test_past_the_limit_nothing_more_is_read_until_it_is_asked_for(upstream, server, path):
    assert (await parts_of(upstream, get(server, path)))[-1].failure == framing.TOO_LARGE
    assert len((await upstream.pull(None, Pull("key"))).data) < 2 * framing.PART_SIZE
    assert await upstream.pull(None, Pull("key", wanted=False)) is None
    assert await asyncio.to_thread(server.hung_up.wait, 30)
    assert (await upstream.pull(None, Pull("key"))).failure.kind == "ours"


async def test_a_stream_is_delivered_before_its_end_and_leaving_hangs_up(upstream, server):
    async with aclosing(upstream.send("key", get(server, "endless"))) as parts:
        async for part in parts:
            assert set(framing.pieces_of(part)) <= {b"tick\n"}
            if part.number == 3:
                break
    assert await asyncio.to_thread(server.hung_up.wait, 30)


async def test_cancelling_hangs_up(upstream, server):
    task = asyncio.create_task(parts_of(upstream, get(server, "silent")))
    await until(lambda: server.seen)
    task.cancel()
    assert await asyncio.to_thread(server.hung_up.wait, 30)


async def test_what_is_not_http_is_relayed_for_the_client_to_refuse(upstream, server):
    server.answers["noise"] = lambda *_: b"SSH-2.0-OpenSSH\r\n"
    async with aclosing(upstream.send("key", get(server, "noise"))) as parts:
        part = await anext(parts)
    assert (part.head.version, part.raw_from, part.data) == ("", 0, b"SSH-2.0-OpenSSH\r\n")


async def test_a_server_that_says_it_will_close_is_left_to_close_first(upstream, monkeypatch):
    monkeypatch.setattr("lookahead.upstream.connections._CLOSE_SECONDS", 600)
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


@pytest.mark.parametrize("stagger", [None, 0.25])
async def test_each_address_of_a_host_is_tried(upstream, server, monkeypatch, stagger):
    def look_up(host, port, *args, **kwargs):
        if kwargs.get("flags"):
            raise socket.gaierror
        return [(socket.AF_INET, 1, 6, "", ("127.0.0.1", port)) for port in (refusing, server.server_address[1])]

    with closed_port() as closed:
        refusing = int(closed.rpartition(":")[2])
        monkeypatch.setattr(socket, "getaddrinfo", look_up)
        (part,) = await parts_of(upstream, Request("GET", "http://two.test/plain", (), b"", stagger=stagger))
    assert part.data == b"hello"


async def test_a_needed_call_does_not_wait_behind_the_lookups_of_guesses(upstream, server, monkeypatch):
    go_on, asked, plain = threading.Event(), [], socket.getaddrinfo

    def look_up(host, port, *args, **kwargs):
        if not kwargs.get("flags"):
            asked.append(host)
            go_on.wait(None if host.startswith("guess") else 0)
        return plain(host if kwargs.get("flags") else "127.0.0.1", server.server_address[1], *args, **kwargs)

    monkeypatch.setattr(socket, "getaddrinfo", look_up)
    requests = [Request("GET", f"http://guess{n // 2}.test/plain", (), b"") for n in range(200)]
    guesses = asyncio.gather(*(parts_of(upstream, one, key="a.0l.0.0", is_early=lambda: True) for one in requests))
    try:
        await until(lambda: asked)
        assert (await parts_of(upstream, Request("GET", "http://needed.test/plain", (), b"")))[0].data == b"hello"
    finally:
        go_on.set()
    assert {part.data for (part,) in await guesses} == {b"hello"}
    assert asked.count("guess0.test") == 1


async def test_the_wait_for_an_answer_begins_when_the_upload_has_gone(upstream):
    async def answer(reader, writer):
        await asyncio.sleep(2.5)
        with suppress(EOFError, OSError):
            await reader.readuntil(b"\r\n\r\n")
            await reader.readexactly(30 << 20)
            writer.write(reply(b"got it"))
        writer.close()

    async with await asyncio.start_server(answer, "127.0.0.1", 0) as listener:
        url = f"http://127.0.0.1:{listener.sockets[0].getsockname()[1]}/"
        request = Request("POST", url, (), bytes(30 << 20), read_timeout=2)
        patient, hasty = await asyncio.gather(
            *(parts_of(upstream, request._replace(write_timeout=t)) for t in (60, 0.1))
        )
    assert (patient[0].data, hasty[0].failure) == (b"got it", http1.WRITE_TIMED_OUT)


@pytest.mark.parametrize("many", [1, 48])
async def test_an_early_stream_is_kept_whole_until_it_is_needed(upstream, monkeypatch, many):
    monkeypatch.setattr("lookahead.upstream.pacing.MANY_STREAMS", many)
    writers, parts, is_early = asyncio.Queue(), [], [True]

    async def read(url):
        async for part in upstream.send("key", Request("GET", url, (), b""), is_early=lambda: is_early[0]):
            parts.append(part)

    async with await asyncio.start_server(lambda _, writer: writers.put_nowait(writer), "127.0.0.1", 0) as listener:
        reading = asyncio.create_task(read(f"http://127.0.0.1:{listener.sockets[0].getsockname()[1]}/"))
        (writer := await writers.get()).write(CHUNKED)
        await until(lambda: parts)
        for _ in range(10):
            writer.write(chunk(b"token"))
            await asyncio.sleep(0.02)
        assert len(parts) == 1
        is_early[0] = False  # The server is silent now.
        await until(lambda: b"".join(part.data for part in parts) == b"token" * 10)
        writer.write(chunk(b""))
        await reading
        writer.close()
    assert parts[-1].last and not parts[-1].failure


async def test_a_clients_idle_connection_does_not_keep_a_guess_from_a_server_that_takes_one_at_a_time(upstream):
    turn = asyncio.Lock()

    async def answer(reader, writer):
        async with turn:
            while await reader.read(9999):
                writer.write(reply(b"hello"))
        writer.close()

    async with await asyncio.start_server(answer, "127.0.0.1", 0) as listener:
        request = Request("GET", f"http://127.0.0.1:{listener.sockets[0].getsockname()[1]}/", (), b"", client="1")
        await parts_of(upstream, request, True, run="a")
        assert (await parts_of(upstream, request, run="a", is_early=lambda: True))[0].data == b"hello"
        upstream.close()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no check and write are one step")
async def test_a_gateway_that_is_paused_just_after_its_last_check_sends_nothing(upstream, server):
    leased = asyncio.Event()
    upstream.ready = leased.wait
    leased.set()
    with suppress(TimeoutError):
        assert not await asyncio.wait_for(parts_of(upstream, get(server, "echo"), leaving=leased.clear), 30)


@pytest.mark.parametrize("cause", ["script", "guess", "runner", "quota", "stall"])
async def test_a_side_effect_avoids_a_connection_that_the_runtime_has_left_idle(upstream, server, cause):
    request, pause = get(server, "plain", client="1"), SAFE_IDLE_SECONDS + 0.1
    for one in request._replace(client="2"), request:  # The server is seen to take several connections.
        await parts_of(upstream, one, True, run="a")
    own = server.seen[-1][-1]
    if cause == "guess":
        await parts_of(upstream, request._replace(client=""), run="a", is_early=lambda: True)
    if cause == "runner":
        assert upstream.make_way("a", request)
    await asyncio.sleep(pause * (cause != "stall"))
    options = {"quota": {"waited": pause}, "stall": {"connected": lambda: asyncio.sleep(pause)}}.get(cause, {})
    await parts_of(upstream, request, True, run="a", **options)
    assert (server.seen[-1][-1] == own) == (cause == "script")
