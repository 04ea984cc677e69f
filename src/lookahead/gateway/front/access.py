"""The one table of what may be asked of a gateway without the cluster's secret. All that it lacks is for operators.

An entry is an operation of `api`, or the method and path of an HTTP route. Whatever is opened to teams must
name runs and batches only through `Caller.stored`, and list only those of `Caller.only_team`.
"""

from __future__ import annotations

from contextlib import AbstractContextManager, nullcontext
from typing import Any

from aiohttp import web

from lookahead.core.api import Answer
from lookahead.core.callers import Caller
from lookahead.gateway.front.tokens import Tokens
from lookahead.store.base import Run
from lookahead.store.batches import BatchStatus, RowResult

PUBLIC = {"GET /healthz", "GET /readyz", "GET /authority", "GET /static/{name}", "POST /login", "POST /logout"}

NAMING_OPERATIONS = {
    *("submit", "follow", "run", "rows", "checkout", "pieces", "place", "cancel", "delete", "resume", "retry"),
    *("pack", "part"),
    *("open_batch", "add_rows", "batch", "results", "cancel_batch", "change_batch", "resume_batch", "delete_batch"),
}
"""Their first argument names a run or a batch, and is turned into the store's name before they are called."""

FOR_TEAMS = {
    *NAMING_OPERATIONS,
    *("hello", "now", "prices", "upload", "runs", "batches", "cancel_all", "prune", "keys", "set_key"),
    *("GET /", "GET /runs", "GET /run", "GET /calls", "GET /batches", "GET /batch", "GET /failures"),
    *("usage", "GET /usage", "GET /metrics", "GET /v1/usage"),
    "GET /v1/openapi.json",
    "POST /v1/runs",
    "GET /v1/runs",
    "GET /v1/runs/{run}",
    "GET /v1/runs/{run}/stdout",
    "GET /v1/runs/{run}/stderr",
    "GET /v1/runs/{run}/files",
    "GET /v1/runs/{run}/files/{path}",
    "POST /v1/runs/{run}/cancel",
    "POST /v1/runs/{run}/resume",
    "POST /v1/runs/{run}/settle",
    "POST /v1/runs/{run}/retry",
    "DELETE /v1/runs/{run}",
    "POST /v1/batches",
    "GET /v1/batches",
    "GET /v1/batches/{batch}",
    "GET /v1/batches/{batch}/results",
    "POST /v1/batches/{batch}/cancel",
    "POST /v1/batches/{batch}/resume",
    "POST /v1/batches/{batch}/retry",
    "DELETE /v1/batches/{batch}",
}

FOR_RUNNERS = {"hello", "join"}

NOT_SIGNED_IN = "the token or secret is missing or wrong, or has been revoked: ask the cluster's operator for a token"
NOT_ALLOWED = "this token may not do that: it needs a team's token, or for the cluster's own affairs its secret"


def allows(caller: Caller, entry: str) -> bool:
    return caller.role == "operator" or entry in {"team": FOR_TEAMS, "runner": FOR_RUNNERS}[caller.role]


def entry_of(route: web.AbstractRoute) -> str:
    """Return a route's name in the tables."""
    return f"{route.method.replace('HEAD', 'GET')} {route.resource.canonical if route.resource else ''}"


def credential_of(request: web.Request) -> str:
    scheme, _, credential = request.headers.get("Authorization", "").partition(" ")
    return credential if scheme == "Bearer" else ""


def until_revoked(request: web.Request, tokens: Tokens, caller: Caller) -> AbstractContextManager[None]:
    """Cut a request's connection if its token is revoked while the block lasts."""
    return tokens.watching(caller, request.transport.abort) if request.transport else nullcontext()


def as_shown(caller: Caller, value: Any) -> Any:
    """Return what an operation has yielded, with its runs and batches named as the caller knows them."""
    match value:
        case Answer():
            return Answer(as_shown(caller, value.value))
        case list():
            return [as_shown(caller, item) for item in value]
        case Run():
            return value._replace(id=caller.shown(value.id))
        case BatchStatus():
            return value._replace(name=caller.shown(value.name))
        case RowResult():
            return value._replace(run=as_shown(caller, value.run))
    return value
