"""The web page: runs, one run, nodes and quotas. It only shows; changes are made with commands."""

from __future__ import annotations

import asyncio
import time
from collections import Counter
from collections.abc import Awaitable, Sequence
from typing import TypeVar

import aiohttp
import msgspec
from aiohttp import web

from lookahead.client.describe import STATES, exit_code, trouble
from lookahead.cluster.health import survey
from lookahead.cluster.peers import UNREACHABLE, answer
from lookahead.core.config import Config, Node
from lookahead.gateway.desk import Desk
from lookahead.report.picture import svg
from lookahead.report.summary import summarise, timeline_of, timeline_rows
from lookahead.store.base import Row, Run
from lookahead.store.record import Record
from lookahead.web.render import page

_T = TypeVar("_T")
_MOST_RUNS = 200
_MOST_CALLS = 1000
_MOST_BARS = 10_000
_MOST_HOLDERS = 500
_MOST_OUTPUT = 100_000
_STORE_SECONDS = 10.0

Holders = dict[str, dict[str, dict[str, int]]]
"""By quota and run, how many calls are in each state."""


class Pages:
    def __init__(self, config: Config, gateway: Node, desk: Desk, session: aiohttp.ClientSession) -> None:
        self._config, self._gateway, self._desk, self._session = config, gateway, desk, session

    async def runs(self, request: web.Request) -> web.Response:
        state = request.query.get("state")
        if state not in (None, *STATES):
            raise web.HTTPNotFound(text=f"a run's state is one of {', '.join(STATES)}")
        runs = await _from_store(self._desk.store.runs(_MOST_RUNS, state))
        states = [name for name in STATES if name != "interrupted"]  # Only local runs are left interrupted.
        return page(
            "runs", runs=runs, state=state, states=states, most=_MOST_RUNS, exit_code=exit_code, now=time.time()
        )

    async def run(self, request: web.Request) -> web.Response:
        name = request.query.get("id", "")
        run = await _from_store(self._desk.store.run(name)) if name.isprintable() else None
        if run is None:
            return page("missing", status=404, name=name)
        store = self._desk.store
        rows = await _from_store(store.rows(name, timeline_rows(run)))
        tails = [await _from_store(store.tail(name, stream, _MOST_OUTPUT)) for stream in (1, 2)]
        return await asyncio.to_thread(_run_page, run, rows, tails)  # Drawing must not hold up the gateway's calls.

    async def nodes(self, request: web.Request) -> web.Response:
        servers = await survey(self._session, self._config, [n for n in self._config.nodes if "gate" in n.ports])
        rows = {
            node.name: {"role": node.role, "host": node.host, "state": "not connected", "good": False}
            for node in self._config.nodes
        }
        for name, health in servers.items():
            rows[name] |= {"state": health.state, "good": health.ready}
        for node in self._desk.nodes():
            rows[node["name"]] = rows.get(node["name"], {}) | node | {"good": node["state"] == "live"}
        return page("nodes", nodes=rows, gateway=self._gateway.name)

    async def quotas(self, request: web.Request) -> web.Response:
        gateways = {node.name: self._holders_at(node) for node in self._config.of_role("gateway")}
        found = dict(zip(gateways, await asyncio.gather(*gateways.values()), strict=True))
        holders: dict[str, list[tuple[str, str, dict[str, int]]]] = {}
        for gateway, by_quota in found.items():
            for quota, by_run in (by_quota or {}).items():
                holders.setdefault(quota, []).extend((run, gateway, calls) for run, calls in by_run.items())
        for runs in holders.values():
            runs.sort(key=lambda holder: (-sum(holder[2].values()), holder[0]))
        silent = [gateway for gateway, by_quota in found.items() if by_quota is None]
        return page("quotas", quotas=self._desk.quotas(), holders=holders, silent=silent, most=_MOST_HOLDERS)

    async def holders(self, request: web.Request) -> web.Response:
        """For another gateway's quota page."""
        holders: dict[str, dict[str, Counter[str]]] = {}
        for quota in self._desk.quotas():
            for run, _, state in quota["holders"]:
                holders.setdefault(quota["name"], {}).setdefault(run, Counter())[state] += 1
        return answer(holders)

    async def _holders_at(self, gateway: Node) -> Holders | None:
        headers = {"Authorization": f"Bearer {self._config.secret}"}
        try:
            async with self._session.get(f"{self._config.api_url(gateway)}/holders", headers=headers) as response:
                return msgspec.json.decode(await response.read(), type=Holders)
        except UNREACHABLE:
            return None


def _run_page(run: Run, rows: Sequence[Row], tails: list[tuple[int, bytes]]) -> web.Response:
    spans = timeline_of(Record(rows))
    summary = summarise(spans, (run.ended or time.time()) - run.submitted)
    return page(
        "run",
        run=run,
        code=exit_code(run),
        trouble=trouble(run, "--cluster cluster.toml"),
        picture=svg(spans[:_MOST_BARS], run.submitted, run.script, str(summary)) if spans else "",
        spans=spans,
        most_calls=_MOST_CALLS,
        output={
            title: (size, data.decode(errors="replace"))
            for title, (size, data) in zip(("Output", "Standard error"), tails, strict=True)
        },
        most_output=_MOST_OUTPUT,
    )


async def _from_store(reading: Awaitable[_T]) -> _T:
    try:
        return await asyncio.wait_for(reading, _STORE_SECONDS)
    except TimeoutError:
        raise web.HTTPServiceUnavailable(text="The store is not answering. /nodes shows its replicas.") from None
