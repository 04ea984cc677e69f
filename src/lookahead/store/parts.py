"""Ties a large shipped folder to its parts, which are kept as folders of their own for as long as it is."""

from __future__ import annotations

from collections.abc import Sequence

from lookahead.store.primary import Lane, Primary

# As with any folder, a team may use only the parts that it has uploaded itself. The lock waits for an expiry.
_EXPECT = """
    WITH noted AS (
        INSERT INTO bundle_parts SELECT %(bundle)s, unnest(%(parts)b::text[])
        ON CONFLICT (bundle, part) DO UPDATE SET added = now()
    ), present AS (
        UPDATE bundles SET added = now() WHERE hash = ANY (%(parts)b::text[]) AND object IS NULL
            AND (%(team)s::text = '' OR EXISTS (SELECT FROM team_folders WHERE bundle = hash AND team = %(team)s))
        RETURNING hash
    ) SELECT unnest(%(parts)b::text[]) EXCEPT SELECT hash FROM present
"""


class Parts:
    def __init__(self, primary: Primary) -> None:
        self._lane = Lane(primary)

    async def expect(self, bundle: str, parts: Sequence[str], team: str) -> list[str]:
        """Keep the parts of a bundle that is being uploaded from expiring, and return those that are yet to come."""
        found = await self._lane.run(_EXPECT, {"bundle": bundle, "parts": sorted(set(parts)), "team": team})
        return [part for (part,) in found]

    async def belongs(self, part: str, *bundles: str) -> bool:
        question = "SELECT 1 FROM bundle_parts WHERE bundle = ANY (%s) AND part = %s"
        return bool(await self._lane.run(question, [list(bundles), part]))
