"""Who may look: whoever sends the secret as a bearer token, or has typed it into the form."""

from __future__ import annotations

import hmac
import re
import time

from aiohttp import web
from aiohttp.typedefs import Handler

from lookahead.core.config import Config
from lookahead.web.render import page

_SESSION_SECONDS = 12 * 3600


class Access:
    def __init__(self, config: Config) -> None:
        self._config = config
        # Browsers share cookies between ports, so clusters on one machine need different names.
        self._cookie = f"lookahead-{config.key('cookie name').hex()[:8]}"

    def guard(self, handler: Handler) -> Handler:
        async def guarded(request: web.Request) -> web.StreamResponse:
            if self.has_secret(request) or self._has_session(request):
                return await handler(request)
            return _form(request.path_qs, wrong=False)

        return guarded

    async def log_in(self, request: web.Request) -> web.Response:
        try:
            form = await request.post()
        except (ValueError, LookupError):
            return _form("/", wrong=True)
        target = str(form.get("next", "/"))
        if not re.fullmatch(r"/[a-z]*(\?.*)?", target) or not target.isprintable():
            target = "/"
        if not _equal(str(form.get("secret", "")).strip(), self._config.secret):
            return _form(target, wrong=True)
        response = web.Response(status=303, headers={"Location": target})
        ticket = self._ticket(str(int(time.time()) + _SESSION_SECONDS))
        response.set_cookie(self._cookie, ticket, httponly=True, samesite="Strict", secure=self._config.tls)
        return response

    def has_secret(self, request: web.Request) -> bool:
        return _equal(request.headers.get("Authorization", ""), f"Bearer {self._config.secret}")

    def _has_session(self, request: web.Request) -> bool:
        ticket = request.cookies.get(self._cookie, "")
        expiry = ticket.partition(".")[0]
        return expiry.isascii() and _equal(ticket, self._ticket(expiry)) and int(expiry) > time.time()

    def _ticket(self, expiry: str) -> str:
        """Good for viewing pages until it expires. It does not hold the secret, and cannot submit a run."""
        return f"{expiry}.{self._config.key(f'web session {expiry}').hex()}"


def _form(target: str, wrong: bool) -> web.Response:
    response = page("login", target=target, wrong=wrong, status=401)
    response.headers["WWW-Authenticate"] = "Bearer"
    return response


def _equal(given: str, expected: str) -> bool:
    return hmac.compare_digest(given.encode(errors="replace"), expected.encode())
