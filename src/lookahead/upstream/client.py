"""Sends a script's request to its server, exactly as given, and turns the response into parts."""

from __future__ import annotations

import asyncio
import functools
import time
from collections.abc import AsyncGenerator, Awaitable, Callable, Hashable

from lookahead.core.messages import Failure, Head, Part, Pull, Request
from lookahead.transport import framing, http1
from lookahead.upstream.connections import Connection
from lookahead.upstream.deadlines import Contact
from lookahead.upstream.dialer import Dialer, Unreached
from lookahead.upstream.freshness import Freshness
from lookahead.upstream.pacing import Response, Streams
from lookahead.upstream.pool import SAFE_IDLE_SECONDS, Pool

_CHALLENGES = (401, 407)
_BOUND_SCHEMES = ("ntlm ", "negotiate ")  # These sign in a connection rather than a request.
_GONE = Failure("ours", framing.TOO_LARGE.message)


def origin_of(request: Request) -> str:
    return "/".join(request.url.split("/", 3)[:3])


def asks_to_sign_in(head: Head | None) -> bool:
    return head is not None and head.status in _CHALLENGES


def signs_in_connection(request: Request) -> bool:
    return framing.header(request.headers, "authorization").lower().startswith(_BOUND_SCHEMES)


class Upstream:
    """Use it from one event loop."""

    def __init__(self, may_muffle: bool = True, may_bind: bool = True) -> None:
        """If it `may_muffle`, it reads each of many streams only once a batch, and so may see its end that late.

        Unless it `may_bind`, it closes a connection that is asked to sign in, since another node sends what follows.
        """
        self._may_bind, self._freshness = may_bind, Freshness()
        self.ready: Callable[[], Awaitable[None]] | None = None  # Awaited between connecting and sending.
        self.contact = Contact()
        self._pool, self._dialer, self._streams = Pool(), Dialer(self.contact), Streams(self.contact, may_muffle)
        self._passing: dict[tuple[Hashable, str], tuple[Connection, Response]] = {}  # By run and key.

    async def send(
        self,
        key: str,
        request: Request,
        *,
        effect: bool = False,
        run: Hashable = None,
        puller: Hashable = None,
        waited: float = 0.0,
        is_early: Callable[[], bool] = lambda: False,
        progressed: Callable[[], None] = lambda: None,
        may_time_out: Callable[[], bool] = lambda: True,
        connected: Callable[[], Awaitable[None]] | None = None,
        wanted: Callable[[], Awaitable[None]] | None = None,
        leaving: Callable[[], None] = lambda: None,
    ) -> AsyncGenerator[Part, None]:
        """Every error ends the parts with a failure. Leaving early, or being cancelled, closes the connection.

        A side effect goes on a connection of its own client's, and is never sent twice. A read is sent once more if a
        connection that has carried only reads turns out to have been closed. `run` stands for the attempt, until it is
        `release`d. A `puller` takes its place for `pull`, and is released by itself.
        `progressed` is called while connecting or uploading gets on. `connected` is awaited before anything is written,
        and `wanted` before each try. `leaving` is called last of all. The request has `waited` for a quota.
        """
        try:
            server, message = http1.prepare(request)
        except ValueError as error:
            yield http1.unsendable(key, error)
            return
        owner = (run, request.client) if request.client and not is_early() else None
        signs_in = signs_in_connection(request)
        if is_early() or waited > SAFE_IDLE_SECONDS:
            self._pool.bypass(server, (run, request.client))
        earliest = self._freshness.earliest(run, key, request, is_early(), time.monotonic())
        connection = self._pool.take_own(server, owner, must_be_bound=effect or signs_in) if owner else None
        if not (connection or effect or signs_in):
            connection = self._pool.borrow(server, run, earliest, request.keep_alive)
        while True:
            is_reused = connection is not None
            if connection is None:
                port = self._pool.port(server)
                try:
                    connection = await self._dialer.connect(
                        server, request, functools.partial(Connection, port), earliest, is_early, progressed
                    )
                except Unreached as unreached:
                    yield http1.failed(key, unreached.failure)
                    return
                if is_early():
                    connection.early_since = asyncio.get_running_loop().time()
            try:
                idle_since = time.monotonic()
                if connected:
                    await connected()
                    connected = None
                if wanted:
                    await wanted()
                if self.ready:
                    await self.ready()
                leaving()
                has_idled = time.monotonic() - idle_since > SAFE_IDLE_SECONDS
                if has_idled and is_reused and not connection.has_signed_in:
                    connection.close()
                if (has_idled or is_reused) and not connection.is_open():  # Nothing has been sent on it.
                    connection = None
                    continue
                response = Response(key, request, self._streams, is_early, progressed, may_time_out)
                connection.start(response, message)
                while not (part := await response.next_part()).last:
                    yield part
            except BaseException:
                if connection:
                    connection.close()
                raise
            if framing.is_cut_for_size(part):
                self._let_pass(puller or run, key, connection, response)
                break
            may_resend = is_reused and response.found_closed and not (effect or connection.is_bound)
            connection.has_signed_in |= signs_in or asks_to_sign_in(response.head)
            connection.is_bound |= effect or connection.has_signed_in
            connection.owner = owner or connection.owner
            may_keep = not connection.is_bound or (owner and self._may_bind)
            if response.reusable and connection.has_sent_all() and may_keep:
                self._pool.keep(server, connection, request.keep_alive)
            elif part.failure or response.reusable or not (response.head and response.head.version):
                connection.close()
            else:
                connection.await_close()
            if not may_resend:
                break
            connection = None
        yield part

    async def pull(self, run: Hashable, asked: Pull) -> Part | None:
        """The next part of a response that is too large to save. Until it is asked for, the server is kept waiting."""
        connection, response = self._passing.get((run, asked.key), (None, None))
        if not (connection and response):
            return http1.failed(asked.key, _GONE) if asked.wanted else None
        part = await response.next_part() if asked.wanted else None
        if part is None or part.last:
            self._passing.pop((run, asked.key), None)
            connection.close()
        return part

    def release(self, run: Hashable, client: str | None = None) -> None:
        """The script has closed this client, or with none, has ended."""
        self._pool.release(run, client)
        for name in [name for name in self._passing if name[0] == run and client is None]:
            self._passing.pop(name)[0].close()

    def make_way(self, run: Hashable, request: Request) -> bool:
        """Let another node send this request, and return True, unless its client has signed in on a connection here."""
        try:
            return self._pool.make_way(http1.prepare(request._replace(headers=(), body=b""))[0], (run, request.client))
        except ValueError:
            return False

    def close(self) -> None:
        """Close the idle connections that are bound to no client."""
        self._pool.close_unbound()

    def _let_pass(self, run: Hashable, key: str, connection: Connection, response: Response) -> None:
        if earlier := self._passing.get((run, key)):
            earlier[0].close()
        self._passing[run, key] = connection, response
