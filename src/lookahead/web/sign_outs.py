"""The sessions of the web page that have ended before their cookies expire, as every gateway knows them.

The store is asked at each request. An operator needs the page most while the store is down, so a gateway then goes by
what it read last.
"""

from __future__ import annotations

import asyncio
import logging
from contextlib import suppress

from lookahead.store.primary import Lane, Primary

log = logging.getLogger(__name__)

SESSION_SECONDS = 12 * 3600
_READ_SECONDS = 5.0
_STORE_SECONDS, _LOST_STORE_SECONDS = 4.0, 0.25
_EXCHANGE = f"""
    WITH added AS (INSERT INTO sign_outs SELECT unnest(%b::text[]) ON CONFLICT DO NOTHING),
    expired AS (DELETE FROM sign_outs WHERE at < now() - make_interval(secs => {2 * SESSION_SECONDS}))
    SELECT ARRAY(SELECT session FROM sign_outs), coalesce(extract(epoch FROM max(at))::float8, 0) FROM restores
"""


class SignOuts:
    def __init__(self, primary: Primary) -> None:
        self._primary, self._lane = primary, Lane(primary)
        self._ended: set[str] = set()
        self._unsaved: set[str] = set()
        self._restored_at = 0.0  # A restore may lose sign-outs, so it ends every session.
        self._exchanging = asyncio.Lock()

    async def add(self, session: str) -> bool:
        """End a session, and tell whether the store has that. If not, it gets it once it is back."""
        self._unsaved.add(session)
        await self._try_to_exchange()
        return session not in self._unsaved

    async def has_ended(self, session: str, expiry: int) -> bool:
        await self._try_to_exchange()
        return session in self._ended or session in self._unsaved or expiry + 1 - SESSION_SECONDS < self._restored_at

    async def keep(self) -> None:
        while True:
            try:
                await self._try_to_exchange()
            except Exception:  # It is tried again.
                log.exception("the sign-outs could not be read")
            await asyncio.sleep(_READ_SECONDS)

    async def _try_to_exchange(self) -> None:
        with suppress(TimeoutError):
            async with asyncio.timeout(_STORE_SECONDS if self._primary.address else _LOST_STORE_SECONDS):
                async with self._exchanging:
                    saving = list(self._unsaved)
                    [(ended, self._restored_at)] = await self._lane.run(_EXCHANGE, [saving], barrier=bool(saving))
                    self._ended = {*ended, *saving}
                    self._unsaved -= self._ended
