"""The client API's guards, and a client's way through gateways that fail."""

import asyncio
import http.client
import socket
import threading
from contextlib import ExitStack, closing

import pytest
from aiohttp.test_utils import TestClient, TestServer
from hypothesis import given, settings
from hypothesis import strategies as st

from lookahead import Client
from lookahead.client import Refused, Unreachable, gateways
from lookahead.client.gateways import Gateways
from lookahead.cluster import layout
from lookahead.core import bundle, config, wire
from lookahead.core.api import PREFIX, Answer
from lookahead.core.errors import UsageError
from lookahead.core.job import MAX_STDIN, Job
from lookahead.core.messages import Output
from lookahead.gateway.front import api
from lookahead.gateway.front.tokens import Tokens
from lookahead.store.base import Ending, Run

OPERATIONS = ["upload", "submit", "follow", "runs", "run", "rows", "checkout", "cancel", "resume", "other"]
FINISHED = Run("r", "s.py", (), "finished", 1, 0.0, 1.0, Ending(0, None, {}))


def post(cluster, operation, body=b"", **headers):
    loaded = config.load(cluster.config)
    gateway = loaded.of_role("gateway")[0]
    with closing(http.client.HTTPConnection(gateway.host, gateway.ports["api"], timeout=60)) as connection:
        connection.request("POST", PREFIX + operation, body, {"Authorization": f"Bearer {loaded.secret}"} | headers)
        return connection.getresponse().status


@pytest.mark.parametrize("given_secret", ["", "Bearer wrong", "Bearer é"])
def test_nothing_is_done_without_the_secret(cluster, given_secret):
    assert {post(cluster, name, wire.pack((10, None)), Authorization=given_secret) for name in OPERATIONS} == {401}


def test_a_client_with_another_secret_is_told_so(cluster):
    with pytest.raises(Refused, match="secret is missing or wrong"):
        Client(config.load(cluster.config)._replace(secret="x" * 32)).list()


@pytest.mark.parametrize("operation", OPERATIONS[:-1])
def test_malformed_and_oversized_requests_are_refused(cluster, operation):
    for body in (b"", b"\xc1", wire.pack({}), wire.pack((1, 2, 3)), wire.pack({b"": ["Nothing"]})):
        assert post(cluster, operation, body) == 400
    assert post(cluster, operation, **{"Content-Length": str(1 << 30)}) == 413


def test_a_gateway_checks_what_a_client_should_have(cluster):
    ask = Gateways(config.load(cluster.config)).ask
    escaping = bundle.serialise([bundle.Entry(b"../outside", b"")])
    with pytest.raises(Refused, match="not inside its folder"):
        ask("upload", bundle.hash_of(escaping), bundle.compress(escaping))
    for job, message in [
        (Job("../outside", "s.py"), "by its hash"),
        (Job("0" * 64, "../s.py"), "top of that bundle"),
        (Job("0" * 64, "s.py", stdin=bytes(MAX_STDIN + 1)), "passes 8 MiB"),
        (Job("0" * 64, "s.py", args=("\0",)), "NUL"),
        (Job("0" * 64, "s.py", time_limit="soon"), "not the arguments"),
    ]:
        with pytest.raises(Refused, match=message):
            ask("submit", "refused", job, {})


def test_a_folder_is_uploaded_once(cluster, scripts, monkeypatch):
    asked, ask = [], Gateways.ask
    monkeypatch.setattr(Gateways, "ask", lambda self, *args: asked.append(args[0]) or ask(self, *args))
    client, script = Client(cluster.config), scripts.write(f"print('hi')  # {scripts.folder}")
    assert [client.run(script).stdout for _ in range(2)] == [b"hi\n"] * 2
    assert asked == ["submit", "upload", "submit", "submit"]


class Stalled:
    ready, tokens = True, Tokens(None, "secret", None)

    async def run(self, run):
        await asyncio.Event().wait()

    async def follow(self, run, offsets, base):
        yield await self.run(run)


@pytest.mark.quick
async def test_a_waiting_gateway_pulses_while_it_is_ready_and_a_flood_is_refused(monkeypatch):
    for name, value in {"BURST": 2, "REQUESTS_PER_SECOND": 0, "PULSE_SECONDS": 0.01}.items():
        monkeypatch.setattr(api, name, value)
    app = api.make_app(desk := Stalled(), config.Config("", "secret", (), {}))
    async with TestClient(TestServer(app, host="127.0.0.1"), headers={"Authorization": "Bearer secret"}) as client:
        responses = [await client.post(PREFIX + "run", data=wire.pack(("r",))) for _ in range(3)]
        assert [response.status for response in responses] == [200, 200, 429]
        assert await responses[0].content.readexactly(3) == wire.pack(None) * 3
        desk.ready = False
        silent = await client.post(PREFIX + "follow", data=wire.pack(("r", (0, 0))))
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(silent.content.readany(), 0.2)
        for response in (*responses, silent):
            response.close()


class Flaky:
    """Two gateways that send `text`, from a little before where they were asked to, and break off as told."""

    def __init__(self, stack, text, cuts):
        self.text, self.cuts, nodes = text, list(cuts), []
        for name in "ab":
            listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
            stack.callback(listener.shutdown, socket.SHUT_RDWR)
            threading.Thread(target=self.serve, args=[listener], daemon=True).start()
            nodes.append(config.Node(name, "gateway", "127.0.0.1", "", {"api": listener.getsockname()[1]}, ""))
        self.client = Client(config.Config("cluster.toml", "secret", tuple(nodes), {}))

    def serve(self, listener):
        while True:
            try:
                connection, _ = listener.accept()
            except OSError:
                return
            with connection, connection.makefile("rb") as request:
                request.readline()
                length = http.client.parse_headers(request)["Content-Length"]
                _, (start, _), *_ = wire.unpack(request.read(int(length)))
                pieces = [Output(1, at, self.text[at : at + 7]) for at in range(max(start - 3, 0), len(self.text), 7)]
                reply = b"HTTP/1.0 200 OK\r\n\r\n" + b"".join(map(wire.pack, [*pieces, None, Answer(FINISHED)]))
                cut = self.cuts.pop() if self.cuts else None
                if cut == "freeze":
                    request.read()
                elif cut == "older":
                    connection.sendall(b"HTTP/1.0 404 Not Found\r\n\r\ninstall the cluster's release")
                else:
                    connection.sendall(reply[:cut])


@pytest.mark.quick
@settings(max_examples=25)
@given(st.binary(min_size=40, max_size=80), st.lists(st.integers(0, 200), max_size=5))
def test_each_byte_arrives_once_wherever_connections_break(text, cuts):
    with ExitStack() as stack:
        assert Flaky(stack, text, cuts).client.wait("r") == (FINISHED, 0, text, b"")


@pytest.mark.quick
def test_a_frozen_gateway_is_left_for_another(monkeypatch):
    monkeypatch.setattr(gateways, "SILENCE_SECONDS", 0.2)
    with ExitStack() as stack:
        assert Flaky(stack, b"all of it", ["freeze"]).client.wait("r").stdout == b"all of it"


@pytest.mark.quick
def test_a_gateway_of_an_older_release_is_left_for_another_unless_all_are_older():
    with ExitStack() as stack:
        assert Flaky(stack, b"all of it", ["older"]).client.wait("r").stdout == b"all of it"
        with pytest.raises(Refused, match="install the cluster's release"):
            Flaky(stack, b"", ["older"] * 2).client.wait("r")


@pytest.mark.quick
def test_a_cluster_that_never_answers_is_reported(monkeypatch):
    monkeypatch.setattr(gateways, "DOWN_SECONDS", 0.1)
    with ExitStack() as stack, pytest.raises(Unreachable, match="lookahead cluster up"):
        Flaky(stack, b"", [0] * 1000).client.wait("r")


@pytest.mark.parametrize(
    ("option", "remedy"),
    [({"time_limit": "10m"}, "seconds"), ({"memory_limit": "2G"}, "bytes"), ({"stdin": "text"}, "encode")],
)
def test_an_option_of_the_wrong_type_is_a_usage_error(cluster, scripts, option, remedy):
    with pytest.raises(UsageError, match=remedy):
        Client(cluster.config).submit(scripts.write(""), **option)


def test_a_repeated_submit_with_other_data_does_not_give_the_old_result(cluster, scripts):
    script = scripts.write("print(open('city.txt').read())")
    for city in "Oslo", "Lima":
        script.with_name("city.txt").write_text(city)
        outcome = scripts.cli("submit", "--cluster", cluster.config, "--wait", "--run-id", "other-data", script)
    assert outcome.code and not outcome.stdout and "another city.txt" in outcome.stderr


@pytest.mark.quick
def test_a_request_meets_at_most_one_gateway_of_a_lost_zone(tmp_path, monkeypatch):
    cluster = layout.create(tmp_path, gateways=12, zones=3)
    firsts = set()
    for lost in "zone1", "zone2", "zone3":
        for run in range(100):
            tried = []

            def exchange(node, *_, lost=lost, tried=tried):
                tried.append(node)
                if node.zone == lost:
                    raise TimeoutError("timed out")
                yield Answer(node.name)

            monkeypatch.setattr(client := Gateways(cluster), "_exchange", exchange)
            assert client.ask("run", f"r{run}") == tried[-1].name and len(tried) <= 2
            firsts.add(tried[0].name)
    assert len(firsts) == 12
