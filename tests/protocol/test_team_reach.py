"""A gateway does not lend a team its own machine, where a cloud's service would give out the gateway's credentials."""

import asyncio
import base64
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer
from support.waiting import until

from lookahead.core import machine
from lookahead.gateway.front import callbacks
from lookahead.store.callbacks import Report


@pytest.mark.parametrize("is_elsewhere", [True, False])
async def test_a_teams_run_reaches_the_gateways_loopback_only_from_that_machine(
    start_rig, start_sim, monkeypatch, is_elsewhere
):
    if is_elsewhere:
        monkeypatch.setattr(machine, "identity", lambda: "another machine")
    sim, rig = start_sim(), await start_rig()
    attempt = await rig.begin("team:a/run")
    attempt.guess(sim.url, ["guessed"])
    answers = [attempt.ask(sim.url, key) for key in ("needed", "guessed")]
    await until(lambda: len(attempt.granted) + sum(answer.done() for answer in answers) == 2)
    assert [answer.done() for answer in answers] == [not is_elsewhere] * 2, "otherwise they are left to the script"
    assert len(sim.log()) == (0 if is_elsewhere else 2)


@pytest.mark.quick
@pytest.mark.parametrize("is_local", [True, False])
async def test_so_does_a_callback_only_if_the_gateway_serves_no_other_machine(is_local):
    heard, secret = set(), base64.b64encode(bytes(32)).decode()

    async def receive(request):
        heard.add(request.path)
        return web.Response()

    async with RawTestServer(receive, host="127.0.0.1") as server:
        due = [[Report(run, 0, (str(server.make_url(f"/{run[-1]}")), secret), run, {}) for run in ("o", "team:a/t")]]
        store = SimpleNamespace(report_batches=AsyncMock(), remove=(ended := AsyncMock()), put_off=ended)
        store.take = AsyncMock(side_effect=lambda *_: due.pop() if due else [])
        delivering = asyncio.create_task(callbacks.deliver(store, lambda: True, None if is_local else ""))
        await until(lambda: ended.await_count == 2)
        delivering.cancel()
        await asyncio.wait([delivering])
    assert heard == ({"/o", "/t"} if is_local else {"/o"})
