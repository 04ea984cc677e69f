"""Ties a large shipped folder to its parts, which are kept as folders of their own for as long as it is."""

from __future__ import annotations

from collections.abc import Sequence

from lookahead.store.primary import Lane, Primary

# As with any folder, a team may use only the parts that it has uploaded itself. The lock waits for an expiry.
_PUT = """
    WITH noted AS (
        INSERT INTO bundle_parts SELECT %(bundle)s, unnest(%(parts)b::text[])
        ON CONFLICT (bundle, part) DO UPDATE SET added = now()
    ), present AS (
        UPDATE bundles SET added = now() WHERE hash = ANY (%(parts)b::text[]) AND object IS NULL
            AND (%(team)s::text = '' OR EXISTS (SELECT FROM team_folders WHERE bundle = hash AND team = %(team)s))
        RETURNING hash
    ), lacking AS (SELECT unnest(%(parts)b::text[]) EXCEPT SELECT hash FROM present), saved AS (
        INSERT INTO bundles (hash, data, parts)
        SELECT %(bundle)s, %(data)b, %(parts)b::text[] WHERE NOT EXISTS (TABLE lacking) ON CONFLICT (hash)
        DO UPDATE SET data = excluded.data, added = now(), volume = NULL, object = NULL WHERE bundles.object IS NOT NULL
    ) TABLE lacking
"""


class Parts:
    def __init__(self, primary: Primary) -> None:
        self._lane = Lane(primary)

    async def put_head(self, bundle: str, data: bytes, parts: Sequence[str], team: str = "") -> list[str]:
        """Save a folder if all its parts are here. Otherwise keep those from expiring, and return the others."""
        found = await self._lane.run(_PUT, {"bundle": bundle, "data": data, "parts": sorted(set(parts)), "team": team})
        return [part for (part,) in found]

    async def of(self, bundle: str) -> list[str]:
        return [part for (part,) in await self._lane.run("SELECT part FROM bundle_parts WHERE bundle = %s", [bundle])]

    async def belongs(self, part: str, *bundles: str) -> bool:
        question = "SELECT 1 FROM bundle_parts WHERE bundle = ANY (%s) AND part = %s"
        return bool(await self._lane.run(question, [list(bundles), part]))
