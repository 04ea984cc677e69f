"""The pieces of the files that runs made or changed. `core.kept` describes them.

The first few are rows, which are sealed with their run. Any others are saved as packs, and so are written only once.
"""

from __future__ import annotations

import contextlib
from functools import partial

import psycopg

from lookahead.store.packs import NoPack, Packs
from lookahead.store.primary import Lane, Primary
from lookahead.store.sealed import SealedRuns

_MOST_ROWS = 8


class Files:
    def __init__(self, primary: Primary, sealed: SealedRuns | None = None, packs: Packs | None = None) -> None:
        self._sealed, self._packs = sealed, packs
        self._lane = packs.lane if packs else Lane(primary, pool=primary.for_runs)  # It holds up no call's result.

    async def put(self, run: str, attempt: int, number: int, data: bytes) -> None:
        """An attempt's index, which comes last, replaces whatever earlier attempts had begun to save."""
        with contextlib.suppress(psycopg.errors.ForeignKeyViolation, NoPack):  # The run has been deleted.
            if self._packs and number > _MOST_ROWS:
                return await self._packs.put(run, attempt, f"file-{attempt}-{number}", data)
            await self._lane.run(
                """
                WITH own AS (SELECT id FROM runs WHERE id = %(run)s AND base < %(attempt)s FOR KEY SHARE),
                stale AS (
                    DELETE FROM files WHERE %(number)s = 0 AND run IN (SELECT id FROM own) AND attempt < %(attempt)s
                )
                INSERT INTO files (run, attempt, number, data) SELECT id, %(attempt)s, %(number)s, %(data)b FROM own
                ON CONFLICT DO NOTHING
                """,
                {"run": run, "attempt": attempt, "number": number, "data": data},
            )

    async def get(self, run: str, attempt: int, number: int) -> bytes | None:
        if self._packs and number > _MOST_ROWS:
            with contextlib.suppress(NoPack):  # Earlier releases stored these as rows too.
                return await self._packs.get(run, f"file-{attempt}-{number}")
        read = partial(
            self._lane.run,
            "SELECT data FROM files WHERE run = %s AND attempt = %s AND number = %s",
            [run, attempt, number],
            barrier=False,  # The ending that names it was read with one.
        )
        if not (found := await read()):
            if piece := await self._sealed_piece(run, attempt, number):
                return piece
            await self._lane.run("SELECT has_files(%s)", [run], barrier=False)  # Waits if the disk has lost it.
            found = await read()
        return found[0][0] if found else None

    async def _sealed_piece(self, run: str, attempt: int, number: int) -> bytes | None:
        found = await self._lane.run("SELECT object FROM runs WHERE id = %s AND object IS NOT NULL", [run])
        return await self._sealed.piece(run, found[0][0], attempt, number) if found and self._sealed else None
