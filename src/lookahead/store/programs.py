"""What is known of each program, in a cluster's store. Gateways merge into it without holding a lock."""

from __future__ import annotations

from collections.abc import Iterable, Mapping
from hashlib import sha256
from typing import NamedTuple

from lookahead.core import learning
from lookahead.core.callers import team_of
from lookahead.core.learning import Known
from lookahead.store.primary import Lane, Primary

KEEP_DAYS, MOST_FOR_A_TEAM = 30, 4096
# The second condition lets a statement that is sent again see that it has succeeded.
_WRITE = """
    INSERT INTO programs SELECT * FROM unnest(%s::bytea[], %s::text[], %s::bigint[], %s::bytea[]) ORDER BY 1
    ON CONFLICT (id) DO UPDATE SET revision = excluded.revision, known = excluded.known, at = now()
    WHERE programs.revision = excluded.revision - 1
        OR (programs.revision, programs.known) = (excluded.revision, excluded.known)
    RETURNING id
"""
_EXPIRE = """
    DELETE FROM programs WHERE id IN (
        SELECT id FROM programs WHERE id IN (
            SELECT id FROM (SELECT id, at, row_number() OVER (PARTITION BY team ORDER BY at DESC) FROM programs) ranked
            WHERE row_number > %s OR at < now() - make_interval(days => %s)
        ) FOR UPDATE SKIP LOCKED
    )
"""


class Stored(NamedTuple):
    revision: int = 0
    known: Known = Known()


def _id_of(program: str) -> bytes:
    return sha256(program.encode(errors="surrogatepass")).digest()


class StoredPrograms:
    """Programs are named by `Job.program`."""

    def __init__(self, primary: Primary) -> None:
        self._lane = Lane(primary)

    async def read(self, programs: Iterable[str]) -> dict[str, Stored]:
        names = {_id_of(program): program for program in programs}
        statement = "SELECT id, revision, known FROM programs WHERE id = ANY (%s::bytea[])"
        rows = await self._lane.run(statement, [list(names)], barrier=False)
        found = {names[id_]: Stored(revision, learning.unpack(known)) for id_, revision, known in rows}
        return {program: found.get(program, Stored()) for program in names.values()}

    async def write(self, changed: Mapping[str, Stored]) -> set[str]:
        """Save each program's next revision, unless another gateway has been quicker. Return those that were saved."""
        names = {_id_of(program): program for program in changed}
        revisions, knowns = [it.revision for it in changed.values()], [it.known for it in changed.values()]
        values = [list(names), [*map(team_of, changed)], revisions, [*map(learning.pack, knowns)]]
        return {names[id_] for (id_,) in await self._lane.run(_WRITE, values)}

    async def expire(self) -> None:
        """Forget the programs that have not run for long, and the oldest of a team that has very many."""
        await self._lane.run(_EXPIRE, [MOST_FOR_A_TEAM, KEEP_DAYS])
