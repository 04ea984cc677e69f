"""Tells who holds a secret or a token, and notices when a token that is in use is revoked.

The store is asked about a token at each request, so a revoked one is refused at once by every gateway. All the
requests that are waiting share one query. The secret is checked without the store.
"""

from __future__ import annotations

import asyncio
import hmac
import logging
from collections.abc import Callable, Coroutine, Iterator
from contextlib import contextmanager, suppress
from typing import Any

from lookahead.core import callers
from lookahead.core.callers import OPERATOR, Caller
from lookahead.store.teams import Teams

log = logging.getLogger(__name__)

_WATCH_SECONDS = 0.25
Holder = tuple[bytes, Caller]  # A token's hash, and whom it stands for.


class Tokens:
    def __init__(
        self, teams: Teams, secret: str, spawn: Callable[[Coroutine[Any, Any, None]], asyncio.Task[None]]
    ) -> None:
        self._teams, self._secret, self._spawn = teams, callers.hash_of(secret), spawn
        self._questions: dict[asyncio.Future[Holder | None], str] = {}
        self._watchers: dict[object, tuple[str, Callable[[], object]]] = {}
        self._asked = asyncio.Event()
        self._reading: asyncio.Task[None] | None = None

    async def resolve(self, credential: str) -> Caller | None:
        """Return whom the cluster's secret or a token stands for, or None. A token waits for the store."""
        hashed = callers.hash_of(credential)
        if hmac.compare_digest(hashed, self._secret):
            return OPERATOR
        found = await self.holder(callers.id_of(hashed)) if credential.startswith(callers.TOKEN_PREFIX) else None
        return found[1] if found and hmac.compare_digest(found[0], hashed) else None

    async def holder(self, token_id: str) -> Holder | None:
        """Look up a valid token by its id. An id is public, so this alone proves nothing of who asks."""
        answer: asyncio.Future[Holder | None] = asyncio.get_running_loop().create_future()
        self._questions[answer] = token_id
        self._asked.set()
        self._keep_reading()
        try:
            return await answer
        finally:
            self._questions.pop(answer, None)

    @contextmanager
    def watching(self, caller: Caller, on_revoked: Callable[[], object]) -> Iterator[None]:
        """Have `on_revoked` called once if the caller's token is revoked while the block lasts."""
        watch = object()
        if caller.token:
            self._watchers[watch] = caller.token, on_revoked
            self._keep_reading()
        try:
            yield
        finally:
            self._watchers.pop(watch, None)

    def _keep_reading(self) -> None:
        if self._reading is None or self._reading.done():
            self._reading = self._spawn(self._read_while_wanted())

    async def _read_while_wanted(self) -> None:
        while self._questions or self._watchers:
            self._asked.clear()
            try:
                await self._read()
            except Exception:  # The questions stay, and are asked again.
                log.exception("the tokens could not be read")
            with suppress(TimeoutError):
                async with asyncio.timeout(_WATCH_SECONDS):
                    await self._asked.wait()

    async def _read(self) -> None:
        questions, watchers = dict(self._questions), dict(self._watchers)
        valid = await self._teams.holders({*questions.values(), *(token_id for token_id, _ in watchers.values())})
        for answer, token_id in questions.items():
            if not answer.done():
                answer.set_result(valid.get(token_id))
        for watch, (token_id, on_revoked) in watchers.items():
            if token_id not in valid and watch in self._watchers:
                del self._watchers[watch]
                on_revoked()
