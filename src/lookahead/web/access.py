"""Who may look at the page: whoever sends a token or the secret as a bearer token, or has typed one into the form."""

from __future__ import annotations

import asyncio
import hmac
import re
import secrets
import time

from aiohttp import web
from aiohttp.typedefs import Handler

from lookahead.core import callers, tls
from lookahead.core.callers import OPERATOR, Caller
from lookahead.core.config import Config
from lookahead.core.login import vouch
from lookahead.gateway.front import access
from lookahead.gateway.front.api import waiting_for_store
from lookahead.gateway.front.tokens import Tokens
from lookahead.web.render import VIEWER, page
from lookahead.web.sign_outs import SESSION_SECONDS, SignOuts

_STORE_SECONDS = 10.0
_GUARDED_ELSEWHERE = r"\S+ /(api|v1)/"  # These ask the same table, and refuse in their own formats.


class Access:
    def __init__(self, config: Config, tokens: Tokens, sign_outs: SignOuts) -> None:
        self._config, self._tokens, self._sign_outs = config, tokens, sign_outs
        # Browsers share cookies between ports, so clusters on one machine need different names.
        self._cookie = f"lookahead-{config.key('cookie name').hex()[:8]}"
        self._authority = tls.authority(config).encode()

    @web.middleware
    async def guard(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        """Let a request reach a route only if `gateway.front.access` allows that. `VIEWER` then says whose it is."""
        entry = access.entry_of(request.match_info.route)
        if entry in access.PUBLIC or re.match(_GUARDED_ELSEWHERE, entry) or request.match_info.http_exception:
            return await handler(request)
        try:
            async with asyncio.timeout(_STORE_SECONDS):
                caller = await self._tokens.resolve(access.credential_of(request)) or await self._signed_in(request)
        except TimeoutError:
            return page("stalled", status=503)
        if caller is None:
            return _form(request.path_qs, wrong=False)
        if not access.allows(caller, entry):
            raise web.HTTPForbidden(text=access.NOT_ALLOWED)
        viewing = VIEWER.set(caller)
        try:
            with access.until_revoked(request, self._tokens, caller):
                return await handler(request)
        finally:
            VIEWER.reset(viewing)

    async def log_in(self, request: web.Request) -> web.Response:
        try:
            form = await request.post()
        except (ValueError, LookupError):
            return _form("/", wrong=True)
        target = str(form.get("next", "/"))
        if not re.fullmatch(r"/[a-z]*(\?.*)?", target) or not target.isprintable():
            target = "/"
        async with waiting_for_store():
            caller = await self._tokens.resolve(str(form.get("secret", "")).strip())
        if caller is None or not access.allows(caller, "GET /"):
            return _form(target, wrong=True)
        response = web.Response(status=303, headers={"Location": target})
        ticket = self._ticket(f"{int(time.time()) + SESSION_SECONDS}-{caller.token}-{secrets.token_hex(8)}")
        response.set_cookie(self._cookie, ticket, httponly=True, samesite="Strict", secure=self._config.tls)
        return response

    async def log_out(self, request: web.Request) -> web.Response:
        response = web.Response(status=303, headers={"Location": "/"})
        if (session := self._session_of(request)) and not await self._sign_outs.add(session):
            text = "This browser is signed out. Other gateways accept a copy of its cookie until the store is back."
            response = web.Response(status=503, text=text)
        response.del_cookie(self._cookie)
        return response

    async def authority(self, request: web.Request) -> web.Response:
        """Give the cluster's certificate, with a proof for the holder of the token that has this id."""
        token_id, hashed = request.query.get("token", ""), callers.hash_of(self._config.secret)
        if not _equal(token_id, callers.id_of(hashed)):
            async with waiting_for_store():
                holder = await self._tokens.holder(token_id) if re.fullmatch(r"[0-9a-f]+", token_id) else None
            if holder is None:
                raise web.HTTPUnauthorized(text=access.NOT_SIGNED_IN)
            hashed = holder[0]
        proof = vouch(hashed, request.query.get("nonce", ""), self._authority)
        return web.Response(body=proof + b"\n" + self._authority)

    def has_secret(self, request: web.Request) -> bool:
        return _equal(access.credential_of(request), self._config.secret)

    def _session_of(self, request: web.Request) -> str:
        """Return what the request's cookie says, if this cluster has signed that."""
        ticket = request.cookies.get(self._cookie, "")
        session = ticket.partition(".")[0]
        return session if session.isascii() and _equal(ticket, self._ticket(session)) else ""

    async def _signed_in(self, request: web.Request) -> Caller | None:
        session = self._session_of(request)
        expiry, token_id, *_ = f"{session}-".split("-")
        if not session or int(expiry) <= time.time() or await self._sign_outs.has_ended(session, int(expiry)):
            return None
        if not token_id:
            return OPERATOR
        holder = await self._tokens.holder(token_id)
        return holder[1] if holder else None

    def _ticket(self, session: str) -> str:
        """Sign an expiry, a token's id and a nonce. The ticket is good for viewing pages, and cannot submit a run."""
        return f"{session}.{self._config.key(f'web session {session}').hex()}"


def _form(target: str, wrong: bool) -> web.Response:
    response = page("login", target=target, wrong=wrong, status=401)
    response.headers["WWW-Authenticate"] = "Bearer"
    return response


def _equal(given: str, expected: str) -> bool:
    return hmac.compare_digest(given.encode(errors="replace"), expected.encode())
