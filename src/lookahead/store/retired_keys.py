"""Keeps out a gateway that has missed a rotation, which would fail every run that it cannot decrypt.

A managed store's new password does that too. An existing PostgreSQL keeps its password.
"""

from __future__ import annotations

import asyncio

from lookahead.core.config import Config
from lookahead.core.errors import UsageError
from lookahead.store.primary import Lane, Primary

_CHECK_SECONDS = 2.0
_RETIRE = """
    UPDATE version SET retired_keys = ARRAY(SELECT DISTINCT unnest(retired_keys || %(older)b::bytea[]))
    WHERE NOT retired_keys @> %(older)b::bytea[]
"""
_IS_RETIRED = "SELECT 1 FROM version WHERE %b = ANY (retired_keys)"


class RetiredKeys:
    def __init__(self, primary: Primary, config: Config) -> None:
        self._lane, self._path = Lane(primary), config.path
        *self._older, self._newest = config.data_keys("rotation check")  # These open nothing.

    async def begin(self) -> None:
        await self._check()
        if self._older:
            await self._lane.run(_RETIRE, {"older": self._older})

    async def keep_checking(self) -> None:
        """It may have started before any gateway with the new key."""
        while True:
            await asyncio.sleep(_CHECK_SECONDS)
            await self._check()

    async def _check(self) -> None:
        if await self._lane.run(_IS_RETIRED, [self._newest], barrier=False):
            raise UsageError(f"the secret has been rotated since {self._path} was written: copy the new file here")
