"""Templates to responses. Everything is escaped, and the browser may load only the page's own two files."""

from __future__ import annotations

import shlex
from contextvars import ContextVar
from datetime import UTC, datetime
from importlib.resources import files
from typing import Any

import jinja2
from aiohttp import web

from lookahead.core.callers import Caller
from lookahead.gateway.front.access import allows
from lookahead.report.summary import limit_passed
from lookahead.store.base import Run
from lookahead.store.endings import exit_code

VIEWER: ContextVar[Caller] = ContextVar("viewer")
"""Who has asked for the page that is being made."""

_HEADERS = {
    "Content-Security-Policy": "default-src 'none'; style-src 'self'; script-src 'self'; connect-src 'self'; "
    "img-src data:; form-action 'self'; frame-ancestors 'none'; base-uri 'none'",
    "X-Content-Type-Options": "nosniff",
    "Referrer-Policy": "no-referrer",
    "Cache-Control": "no-store",
}
_TEMPLATES = jinja2.Environment(
    loader=jinja2.PackageLoader("lookahead.web"),
    autoescape=True,
    undefined=jinja2.StrictUndefined,
    trim_blocks=True,
    lstrip_blocks=True,
)
_STATIC = {"page.css": "text/css", "refresh.js": "text/javascript"}


def duration(seconds: float) -> str:
    for unit, size in ("d", 86400), ("h", 3600), ("min", 60):
        if seconds >= 2 * size:
            return f"{seconds / size:,.1f} {unit}"
    return f"{seconds * 1000:.0f} ms" if 0 < seconds < 1 else f"{max(0.0, seconds):.1f} s"


def _outcome(run: Run) -> str:
    if run.state != "finished":
        return run.state
    if limit := limit_passed(run.ending):
        return f"passed {limit} (exit code {exit_code(run)})"
    return f"finished with exit code {exit_code(run)}"


def _colour(run: Run) -> str:
    return ("bad" if exit_code(run) else "good") if run.state == "finished" else run.state


_TEMPLATES.filters |= {"duration": duration, "outcome": _outcome, "colour": _colour, "count_of": "{:,}".format}
_TEMPLATES.filters["moment"] = lambda time: datetime.fromtimestamp(time, UTC).strftime("%Y-%m-%d %H:%M:%S")
_TEMPLATES.filters["command"] = lambda run: shlex.join([run.script, *run.args])
_TEMPLATES.filters["shown"] = lambda stored: VIEWER.get().shown(stored)
_TEMPLATES.globals["allows"] = allows


def page(template: str, status: int = 200, **values: Any) -> web.Response:
    body = _TEMPLATES.get_template(f"{template}.html").render(values, viewer=VIEWER.get(None)).encode(errors="replace")
    return web.Response(body=body, status=status, headers=_HEADERS, content_type="text/html", charset="utf-8")


async def static(request: web.Request) -> web.Response:
    """These hold nothing of the cluster's, and the sign-in form needs them, so they take no secret."""
    if (name := request.match_info["name"]) not in _STATIC:
        raise web.HTTPNotFound
    body = (files("lookahead.web") / "static" / name).read_bytes()
    return web.Response(body=body, headers=_HEADERS, content_type=_STATIC[name], charset="utf-8")
