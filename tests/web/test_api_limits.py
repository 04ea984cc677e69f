"""The HTTP API at its limits on rate and time, on a server of its own with no store behind it."""

import asyncio
import json
import socket
from contextlib import asynccontextmanager
from types import SimpleNamespace

import pytest
from aiohttp.test_utils import TestClient, TestServer

from lookahead.core import config
from lookahead.gateway.front import api
from lookahead.gateway.front.tokens import Tokens
from lookahead.web.api import bodies, server
from lookahead.web.api.calls import Service

pytestmark = pytest.mark.processes


@asynccontextmanager
async def gateway(folder):
    listener = socket.create_server(("127.0.0.1", 0))
    node = config.Node("gateway1", "gateway", "127.0.0.1", "", {"api": listener.getsockname()[1]}, str(folder))
    cluster = config.Config(str(folder / "cluster.toml"), "secret", (node,), {})
    tokens = Tokens(None, cluster.secret, None)
    app = api.make_app(SimpleNamespace(tokens=tokens), cluster)
    server.mount(app, Service(cluster, node, None), tokens)
    async with TestClient(TestServer(app, host="127.0.0.1", socket_factory=lambda *_: listener)) as client:
        client.session.headers["Authorization"] = "Bearer secret"
        yield client


async def test_a_flood_is_told_to_come_back(monkeypatch, tmp_path):
    monkeypatch.setattr(api, "BURST", 0)
    async with gateway(tmp_path) as client:
        for answer in await client.get("/v1/runs"), await client.post("/v1/runs/r/retry"):
            assert (answer.status, answer.headers["Retry-After"]) == (429, "1")
            assert (await answer.json())["error"] == "too_many_requests"


async def test_a_body_that_never_arrives_is_given_up(monkeypatch, tmp_path):
    monkeypatch.setattr(bodies, "_ARRIVAL_SECONDS", 0.01)
    async with gateway(tmp_path) as client:
        reader, writer = await asyncio.open_connection(client.host, client.port)
        writer.write(
            b"POST /v1/runs HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer secret\r\nContent-Length: 10\r\n\r\n{"
        )
        await reader.readuntil(b"\r\n\r\n")
        assert json.loads(await reader.readuntil(b"}"))["error"] == "request_timeout"
        writer.close()


async def test_only_the_retry_of_a_batch_may_take_any_time(monkeypatch, tmp_path):
    async def ship(service, upload, team, token):
        await asyncio.sleep(0.01)
        return {}

    monkeypatch.setattr(Service, "ship", ship)
    monkeypatch.setattr(server, "_CHANGE_SECONDS", 0)
    async with gateway(tmp_path) as client:
        assert (await client.post("/v1/runs/r/retry")).status == 503
        assert (await client.post("/v1/batches/b/retry")).status == 200
