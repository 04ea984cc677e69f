"""No request gets a connection, an address or an error that the script's own client could not have had."""

import asyncio
import select
import socket
import threading

import pytest
import uvloop
from transport.odd_server import reply

from lookahead.core.messages import Request, Trust
from lookahead.transport import clients
from lookahead.transport.sender import Sender
from lookahead.upstream import connections, pool
from lookahead.upstream.client import Upstream


@pytest.fixture
async def ask(server, monkeypatch):
    """Sends a read, and returns the port that it came from. No connection grows stale unless a test says so."""
    monkeypatch.setattr(pool, "SAFE_IDLE_SECONDS", 600)
    monkeypatch.setattr(pool, "IDLE_SECONDS", 600)
    monkeypatch.setattr(pool, "BLOCKING_SECONDS", 600)
    upstream = Upstream()

    async def ask(key, *, client="", run="a", url=server.url):
        """A request with no client is a guess."""
        request = Request("GET", f"{url}/plain", (), b"", client=client)
        (part,) = [part async for part in upstream.send(key, request, run=run, is_early=lambda: not client)]
        assert part.data == b"hello"
        return server.seen[-1][-1]

    ask.upstream = upstream
    yield ask
    upstream.close()


@pytest.mark.parametrize(
    ("first", "second", "options", "is_shared"),
    [
        ("a.0.0.0", "b.0.0.0", {}, True),
        ("a.0.0.0", "a.0.0.1", {}, True),
        ("a.3jl.1.0", "b.3jl.1.0", {}, True),
        ("a.0.0.0", "b.0.0.0", {"run": "later"}, False),
        ("a.0.0.0", "b.0.0.0", {"client": "new"}, False),
        ("a.0.0.0", "b.mabc-1-b_0.0.0", {}, False),  # After a side effect that may have changed the model.
        ("a.0l.0.0", "b.1jl.0.0", {}, False),  # After a write.
        ("a.1jl.0.0", "b.1jl.1.0", {}, False),  # After a wait for that write.
        ("a.0w.0.0", "b.0w.0.0", {}, False),  # Perhaps after another sleep.
        ("a.0l.0.0", "a.0l.0.1", {}, False),  # A poll with no sleep.
    ],
)
async def test_only_a_guess_borrows_and_only_what_was_opened_after_all_it_follows(
    ask, first, second, options, is_shared
):
    assert (await ask(first) == await ask(second, **options)) == is_shared


async def test_a_guess_borrows_from_a_later_run(ask):
    await ask("a.0.0.0")
    assert await ask("a.0.0.0", run="later") == await ask("b.0.0.0")


async def test_a_published_model_is_asked_on_any_runs_connection(ask, monkeypatch):
    monkeypatch.setattr("lookahead.upstream.freshness.is_published", lambda request: True)
    assert await ask("a.0.0.0") == await ask("a.0.0.0", run="later", client="1")


async def test_a_client_keeps_its_connection_over_side_effects_and_pauses_until_it_is_closed(ask, server, monkeypatch):
    monkeypatch.setattr(pool, "SAFE_IDLE_SECONDS", 0)
    assert await ask("a.0l.0.0", client="1") == await ask("b.1jw.1.0", client="1")
    ask.upstream.release("a", "1")
    assert await asyncio.to_thread(server.hung_up.wait, 30)


@pytest.mark.parametrize("limit", ["pool.SAFE_IDLE_SECONDS", "freshness.OLDEST"])
async def test_a_connection_that_has_been_idle_or_is_old_is_not_lent(ask, monkeypatch, limit):
    first = await ask("a.0.0.0", client="1")
    monkeypatch.setattr(f"lookahead.upstream.{limit}", 0)
    assert await ask("b.0.0.0") != first


async def test_a_name_is_looked_up_again_after_a_side_effect_and_for_a_new_client(ask, server, monkeypatch):
    asked, plain = [], socket.getaddrinfo

    def look_up(host, port, *args, **kwargs):
        asked.extend(() if kwargs.get("flags") else [host])
        return plain(host if kwargs.get("flags") else "127.0.0.1", server.server_address[1], *args, **kwargs)

    monkeypatch.setattr(socket, "getaddrinfo", look_up)
    monkeypatch.setattr("lookahead.upstream.dialer._CACHE_SECONDS", 600)
    counts = []
    for key, client in ("a.0l.0.0", ""), ("b.0l.0.0", ""), ("c.1jl.0.0", ""), ("d.1jl.0.0", "new"):
        await ask(key, client=client, url="http://service.test")
        ask.upstream.close()
        counts.append(len(asked))
    assert counts == [1, 1, 2, 3]


def test_a_script_that_sends_by_itself_keeps_its_clients_apart_and_a_closed_one_starts_anew(server):
    sender, one, other = Sender(), clients.Client(), clients.Client()

    def port_of(client):
        for step in sender.send("key", Request("GET", f"{server.url}/plain", (), b"", client=client.name)):
            if type(step) is tuple:
                (poll := select.poll()).register(*step[:2])
                poll.poll()
        return server.seen[-1][-1]

    first = port_of(one)
    assert port_of(other) != first == port_of(one)
    one.close()
    assert port_of(one) != first
    sender.close()


@pytest.mark.parametrize("run", [asyncio.run, uvloop.run], ids=["asyncio", "uvloop"])
@pytest.mark.parametrize("is_secure", [False, True])
@pytest.mark.parametrize("answer", [reply(b"no", "429 Too Many Requests"), b"HTTP/1.0 413 Too Large\r\n\r\nno"])
def test_a_refusal_is_read_after_the_upload_has_failed(tls_server, monkeypatch, run, is_secure, answer):
    """The server refuses and closes between the first two writes, while the event loop cannot read."""
    has_closed, plain_resume = threading.Event(), connections.Connection.resume_writing

    def refuse():
        connection = listener.accept()[0]
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with tls_server.socket.context.wrap_socket(connection, server_side=True) if is_secure else connection as peer:
            peer.recv(100)
            peer.sendall(answer)
        has_closed.set()

    def resume_writing(connection):
        if not has_closed.is_set():
            connection._transport.write(connection._unsent[:20_000])
            connection._unsent = connection._unsent[20_000:]
            assert has_closed.wait(30)
            (poll := select.poll()).register(connection._transport.get_extra_info("socket"), select.POLLERR)
            assert poll.poll(30_000)
        plain_resume(connection)

    async def upload():
        url = f"http{'s' * is_secure}://127.0.0.1:{listener.getsockname()[1]}/"
        request = Request("POST", url, (), bytes(4 << 20), trust=Trust((), tls_server.ca_file.read_text()))
        return [part async for part in Upstream().send("effect.1.0", request, effect=True)]

    monkeypatch.setattr(connections.Connection, "resume_writing", resume_writing)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=refuse, daemon=True).start()
        (part,) = run(upload())
    assert (part.head.status, part.data, part.failure) == (int(answer[9:12]), b"no", None)


def test_a_client_that_has_only_read_takes_its_connection_with_it(scripts, server):
    """Otherwise each `requests.get` would hold one of a small server's workers."""
    scripts.changes["upstream.pool"] = "BLOCKING_SECONDS = IDLE_SECONDS = 600"
    script = scripts.write(f"import requests\nrequests.get('{server.url}/plain')\ninput()")
    process = scripts.start("run", "--prefetch", "GET */plain quota=q", "--quota", "q=1", script)
    assert server.hung_up.wait(60) and process.poll() is None
    process.communicate("\n", 60)
    assert process.returncode == 0
