"""Adds the web page, the HTTP API, metrics and health checks to a gateway's HTTP port."""

from __future__ import annotations

import asyncio
import os
from collections.abc import AsyncIterator, Callable
from contextlib import suppress

from aiohttp import web

from lookahead.cluster.health import CALLERS, Readiness
from lookahead.cluster.peers import answer, open_session
from lookahead.core.config import Config, Node
from lookahead.core.waiting import wait_for
from lookahead.gateway.front.desk import Desk
from lookahead.store.history import History
from lookahead.store.record import Span
from lookahead.store.search import Search
from lookahead.web.access import Access
from lookahead.web.activity import Activity
from lookahead.web.api import server
from lookahead.web.api.calls import Service
from lookahead.web.fleet import Fleet
from lookahead.web.metrics import Metrics
from lookahead.web.pages import Pages
from lookahead.web.render import static
from lookahead.web.sign_outs import SignOuts

_LAST_SAVE_SECONDS = 0.5
_KEEP_SECONDS = 75.0  # Each scrape of a gateway's metrics asks all the others, and should cost no handshake.


def mounter(config: Config, gateway: Node) -> Callable[[web.Application, Desk], None]:
    def mount(app: web.Application, desk: Desk) -> None:
        session = open_session(config, gateway, _KEEP_SECONDS)
        fleet, history, search = Fleet(config, desk, session), History(desk.store), Search(desk.store)
        activity = Activity(desk, history, search, fleet)
        metrics = Metrics(desk, fleet, history, activity)
        pages = Pages(config, gateway, desk, fleet, history, search)
        sign_outs = SignOuts(desk.store.primary)
        access = Access(config, desk.tokens, sign_outs)
        observers: list[Callable[[str, Span], None]] = [metrics.observe, activity.observe]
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
            nodes = desk.nodes() if access.has_secret(request) else []  # A load balancer learns no names.
            runners, relays = ({it["name"]: it["state"] for it in nodes if it["role"] == role} for role in CALLERS)
            response = answer(Readiness(desk.ready, runners, relays))
            response.set_status(200 if desk.ready else 503)
            return response

        async def hide_versions(request: web.Request, response: web.StreamResponse) -> None:
            response.headers["Server"] = "lookahead"

        async def lifetime(app: web.Application) -> AsyncIterator[None]:
            counting, reading = asyncio.create_task(activity.run()), asyncio.create_task(sign_outs.keep())
            yield
            counting.cancel()
            reading.cancel()
            with suppress(TimeoutError):
                await wait_for(activity.save_now(), _LAST_SAVE_SECONDS)
            await session.close()
            if traces:
                await asyncio.to_thread(traces.close)

        desk.hub.on_span = observe
        app.on_response_prepare.append(hide_versions)
        app.cleanup_ctx.append(lifetime)
        server.mount(app, Service(config, gateway, desk), desk.tokens)
        app.middlewares.append(access.guard)
        app.router.add_get("/healthz", alive)
        app.router.add_get("/readyz", ready)
        app.router.add_post("/login", access.log_in)
        app.router.add_post("/logout", access.log_out)
        app.router.add_get("/authority", access.authority)
        app.router.add_get("/static/{name}", static)
        for path, handler in {
            "/metrics": metrics.serve,
            "/holders": fleet.serve_holders,
            "/flights": fleet.serve_flights,
            **pages.routes(),
        }.items():
            app.router.add_get(path, handler)

    return mount
