"""Adds the web page, metrics and health checks to a gateway's HTTP port."""

from __future__ import annotations

import asyncio
import os
from collections.abc import AsyncIterator, Callable

from aiohttp import web

from lookahead.cluster.health import Readiness
from lookahead.cluster.peers import answer, open_session
from lookahead.core.config import Config, Node
from lookahead.gateway.desk import Desk
from lookahead.store.record import Span
from lookahead.web.access import Access
from lookahead.web.metrics import Metrics
from lookahead.web.pages import Pages


def mounter(config: Config, gateway: Node) -> Callable[[web.Application, Desk], None]:
    def mount(app: web.Application, desk: Desk) -> None:
        session = open_session(config, gateway)
        metrics = Metrics(config, desk, session)
        pages = Pages(config, gateway, desk, session)
        access = Access(config)
        observers: list[Callable[[str, Span], None]] = [metrics.observe]
        traces = None
        if any(os.environ.get(f"OTEL_EXPORTER_OTLP_{kind}ENDPOINT") for kind in ("", "TRACES_")):
            from lookahead.web.traces import Traces

            traces = Traces(gateway)
            observers.append(traces.call)
            desk.watch_exits(traces.finished)

        def observe(run: str, span: Span) -> None:
            for observer in observers:
                observer(run, span)

        async def alive(request: web.Request) -> web.Response:
            return web.Response(text="ok\n")

        async def ready(request: web.Request) -> web.Response:
            runners = {node["name"]: node["state"] for node in desk.nodes() if node["role"] == "runner"}
            response = answer(Readiness(desk.ready, runners))
            response.set_status(200 if desk.ready else 503)
            return response

        async def close_session(app: web.Application) -> AsyncIterator[None]:
            yield
            await session.close()
            if traces:
                await asyncio.to_thread(traces.close)

        desk.hub.on_span = observe
        app.cleanup_ctx.append(close_session)
        app.router.add_post("/login", access.log_in)
        for path, handler in {
            "/healthz": alive,
            "/readyz": ready,
            "/metrics": metrics.serve,
            "/": pages.runs,
            "/run": pages.run,
            "/nodes": pages.nodes,
            "/quotas": pages.quotas,
            "/holders": pages.holders,
        }.items():
            app.router.add_get(path, access.guard(handler))

    return mount
