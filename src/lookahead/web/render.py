"""Templates to responses. Everything is escaped, and the browser is told to run no script and load nothing."""

from __future__ import annotations

import shlex
from datetime import UTC, datetime
from typing import Any

import jinja2
from aiohttp import web

_HEADERS = {
    "Content-Security-Policy": "default-src 'none'; style-src 'unsafe-inline'; img-src data:; form-action 'self'; "
    "frame-ancestors 'none'; base-uri 'none'",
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
_TEMPLATES.filters["moment"] = lambda time: datetime.fromtimestamp(time, UTC).strftime("%Y-%m-%d %H:%M:%S")
_TEMPLATES.filters["command"] = lambda run: shlex.join([run.script, *run.args])


def page(template: str, status: int = 200, **values: Any) -> web.Response:
    body = _TEMPLATES.get_template(f"{template}.html").render(values).encode(errors="replace")
    return web.Response(body=body, status=status, headers=_HEADERS, content_type="text/html", charset="utf-8")
