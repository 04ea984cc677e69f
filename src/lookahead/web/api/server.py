"""Serves the table of routes. Every request under /v1 passes the one check of its token, and every error is JSON."""

from __future__ import annotations

import asyncio
import logging
from contextlib import aclosing, nullcontext
from functools import partial
from http import HTTPStatus
from typing import Any
from urllib.parse import unquote

from aiohttp import web
from aiohttp.typedefs import Handler

from lookahead.core.errors import UsageError
from lookahead.gateway.front import access
from lookahead.gateway.front.tokens import Tokens
from lookahead.web.api import bodies, openapi, shapes
from lookahead.web.api.calls import Call, Service
from lookahead.web.api.errors import Rejection, status_of
from lookahead.web.api.places import Places
from lookahead.web.api.routes import JSON, ROUTES, Chunks, Route
from lookahead.web.render import VIEWER

log = logging.getLogger(__name__)

PREFIX = "/v1"
_READ_SECONDS, _CHANGE_SECONDS = 30.0, 300.0  # A failover of the store takes less than the first.
_UPLOADS_AT_ONCE = 16  # Of the large ones, since each is held in memory.
_PATTERNS = {"run": "{run:[^/]+}", "batch": "{batch:[^/]+}", "path": "{path:(?s:.+)}"}
_RETRY_AFTER = {429: {"Retry-After": "1"}, 503: {"Retry-After": "5"}}
_WORDS = {413: "too_large"}  # Its phrase differs between versions of Python.


def mount(app: web.Application, service: Service, tokens: Tokens) -> None:
    async def admit(request: web.Request, handler: Handler) -> web.StreamResponse:
        async with asyncio.timeout(_READ_SECONDS):
            caller = await tokens.resolve(access.credential_of(request))
        if caller is None:
            message = f"{access.NOT_SIGNED_IN}, and send it as `Authorization: Bearer TOKEN`"
            return _error(401, message, {"WWW-Authenticate": "Bearer"})
        if not (request.match_info.http_exception or access.allows(caller, access.entry_of(request.match_info.route))):
            return _error(403, access.NOT_ALLOWED)
        viewing = VIEWER.set(caller)
        try:
            with access.until_revoked(request, tokens, caller):
                return await handler(request)
        except UsageError as error:
            return _error(status_of(error), caller.reworded(str(error)))
        finally:
            VIEWER.reset(viewing)

    @web.middleware
    async def guard(request: web.Request, handler: Handler) -> web.StreamResponse:
        try:
            return await admit(request, handler)
        except TimeoutError:
            message = "that took too long, and may still take effect: the store may be down, so try again"
            return _error(503, message)
        except web.HTTPException as error:
            allowed = {"Allow": error.headers["Allow"]} if "Allow" in error.headers else {}
            return _error(error.status, f"there is no such operation: see {PREFIX}/openapi.json", allowed)
        except ConnectionError:
            return _error(400, "the request was cut short")
        except Exception as error:
            log.exception("a request to the HTTP API failed")
            return _error(500, f"the gateway met a {type(error).__name__}: see its log")

    async def describe(request: web.Request) -> web.Response:
        return web.json_response(document)

    api, document = web.Application(middlewares=[guard]), openapi.document(ROUTES)
    uploads = Places(_UPLOADS_AT_ONCE)
    api.router.add_get("/openapi.json", describe, allow_head=False)
    for route in sorted(ROUTES, key=lambda route: route.path):
        path = route.path.removeprefix(PREFIX).format(**_PATTERNS)
        api.router.add_route(route.method, path, partial(_serve, service, uploads, route))
    app.add_subapp(PREFIX, api)


async def _serve(service: Service, uploads: Places, route: Route, request: web.Request) -> web.StreamResponse:
    subject = request.match_info.get("run") or request.match_info.get("batch", "")
    if not subject.isprintable():
        raise Rejection(404, "there is no such run or batch: a name has only printable characters")
    query: Any = bodies.query(request, route.query)
    if route.body:
        bodies.check_head(request, route.body)
    is_large = route.body and bodies.may_be_large(request, route.body)
    async with uploads.taken_by(VIEWER.get().team) if is_large else nullcontext():
        body = await bodies.body(request, route.body, subject) if route.body else None
        async with asyncio.timeout(_time_limit(route, query)):
            asker = VIEWER.get(), access.credential_of(request)
            answer = await route.handler(Call(service, *asker, subject, _file_of(route, request), query, body))
    if route.media != JSON:
        return await _stream(request, route.media, answer)
    return web.Response(status=204) if route.answer is None else web.json_response(answer)


def _file_of(route: Route, request: web.Request) -> str:
    """The router would leave the bytes of a name that is not UTF-8 quoted, and so name another file."""
    parts = request.rel_url.raw_parts[route.path.count("/") :] if "path" in request.match_info else ()
    return unquote("/".join(parts), errors="surrogateescape")


def _time_limit(route: Route, query: shapes.Request) -> float | None:
    """A batch is retried row by row, and would be left half retried, so that has no limit."""
    if route.body is shapes.BatchRetry:
        return None
    return _READ_SECONDS + getattr(query, "wait", 0) if route.method == "GET" else _CHANGE_SECONDS


async def _stream(request: web.Request, media: str, chunks: Chunks) -> web.StreamResponse:
    """A stream that fails is cut off without its last chunk, so that no client takes it for whole."""
    response = web.StreamResponse(headers={"Content-Type": media, "X-Content-Type-Options": "nosniff"})
    try:
        async with aclosing(chunks):
            await response.prepare(request)
            async for chunk in chunks:
                await response.write(chunk)
    except Exception as error:
        if not isinstance(error, ConnectionError | UsageError):
            log.exception("a stream of the HTTP API failed")
        if request.transport:
            request.transport.abort()
    return response


def _error(status: int, message: str, headers: dict[str, str] | None = None) -> web.Response:
    word = _WORDS.get(status) or HTTPStatus(status).phrase.lower().replace(" ", "_")
    headers = headers or _RETRY_AFTER.get(status)
    return web.json_response({"error": word, "message": message}, status=status, headers=headers)
