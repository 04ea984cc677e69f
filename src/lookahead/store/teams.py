"""A cluster's teams in the store: their tokens, their providers' keys, and the folders that they have uploaded."""

from __future__ import annotations

from collections.abc import Collection
from contextlib import suppress
from typing import Any

import psycopg
from psycopg.sql import Literal

from lookahead.core import callers
from lookahead.core.api import Conflict, Refused
from lookahead.core.callers import Caller
from lookahead.core.sealing import Seal
from lookahead.store import spares
from lookahead.store.primary import Lane, Primary

MOST_KEYS = 100
_HASH_BYTES = 32  # An encrypted one is longer.
_ADD_TEAM = """
    INSERT INTO teams (name) SELECT %(team)s
    WHERE NOT EXISTS (SELECT FROM runs WHERE id >= %(prefix)s AND id < rtrim(%(prefix)s, '/') || '0')
        AND NOT EXISTS (SELECT FROM batches WHERE starts_with(name, %(prefix)s))
    ON CONFLICT DO NOTHING
"""
# A time that is still to come is from before a failover, by a clock that was ahead.
_SET_KEY = """
    INSERT INTO team_keys VALUES (%(team)s, %(name)s, %(value)b, to_timestamp(%(asked)s)) ON CONFLICT (team, name)
    DO UPDATE SET value = excluded.value, changed = excluded.changed
    WHERE team_keys.changed NOT BETWEEN excluded.changed AND clock_timestamp()
"""


def is_of(team: str | None) -> str:
    """Return the SQL condition that a row of `runs` or `batches` is this team's. With None, any row meets it.

    The name is no parameter, since a prepared statement could then not use the index, which lacks runs of no team.
    """
    return "true" if team is None else f"team = {Literal(team).as_string()}"


class Teams:
    def __init__(self, primary: Primary, seal: Seal) -> None:
        self._lane, self._seal = Lane(primary, 2, pool=primary.for_runs), seal
        self._checks = Lane(primary, pool=primary.for_runs)  # No amount of other work for teams holds up a sign-in.

    async def add(self, team: str) -> None:
        """Make a team, unless it is there."""
        callers.check_team(team)
        prefix = callers.prefix_of(team)
        await self._lane.run(_ADD_TEAM, {"team": team, "prefix": prefix}, barrier=False)
        if not await self._lane.run("SELECT 1 FROM teams WHERE name = %s", [team]):
            raise Conflict(f"a new team {team} would get the runs that are named {prefix}...: choose another name")

    async def add_token(self, hashed: bytes, role: str, team: str) -> None:
        """The hash is encrypted, since whoever has it can pass for a gateway to the token's clients."""
        token_id = callers.id_of(hashed)
        values = token_id, self._seal.close(token_id, hashed), role, team or None
        await self._lane.run("INSERT INTO tokens VALUES (%s, %b, %s, %s) ON CONFLICT DO NOTHING", values)

    async def tokens(self) -> list[dict[str, Any]]:
        """Describe the tokens that have not been revoked."""
        found = await self._lane.run(
            "SELECT id, role, team, extract(epoch FROM created)::float8 FROM tokens WHERE revoked IS NULL "
            "ORDER BY team, created"
        )
        return [dict(zip(("id", "role", "team", "created"), row, strict=True)) for row in found]

    async def revoke(self, token_id: str) -> None:
        statement = "UPDATE tokens SET revoked = least(revoked, now()) WHERE id = %s RETURNING 1"
        if not await spares.find(self._lane, "tokens", 1, statement, [token_id]):
            raise Refused("there is no such token: `lookahead cluster token list` shows their ids")

    async def holders(self, token_ids: Collection[str]) -> dict[str, tuple[bytes, Caller]]:
        """Return the hash and the caller of each of these tokens that is valid, by its id."""
        found = await spares.find(
            *(self._checks, "tokens", len(token_ids)),
            "SELECT hash, role, coalesce(team, ''), id, max_priority FROM tokens LEFT JOIN teams ON name = team "
            "WHERE id = ANY (%b) AND revoked IS NULL",
            [list(token_ids)],
            barrier=False,
        )
        hashes = {row[3]: row[0] if len(row[0]) == _HASH_BYTES else self._seal.open(row[3], row[0]) for row in found}
        return {row[3]: (hashed, Caller(*row[1:])) for row in found if (hashed := hashes[row[3]])}

    async def set_key(self, team: str, name: str, value: str | None, asked: float) -> None:
        """Store a key, or with None delete it. One that was changed after this was `asked` is left alone."""
        if value is not None and len((await self.key_names(team)).keys() - {name}) >= MOST_KEYS:
            raise Refused(f"a team stores at most {MOST_KEYS} keys: remove one with `lookahead key delete`")
        sealed = None if value is None else self._seal.close(f"{team} {name}", value.encode())
        await self._lane.run(_SET_KEY, {"team": team, "name": name, "value": sealed, "asked": asked})

    async def key_names(self, team: str) -> dict[str, float]:
        """Return when each of a team's keys was stored, by its name."""
        statement = "SELECT name, extract(epoch FROM changed)::float8 FROM team_keys WHERE team = %s AND value NOTNULL"
        return dict(sorted(await self._lane.run(statement, [team])))

    async def keys(self, team: str) -> dict[str, str] | None:
        """Return a team's keys for one of its runs, or None if any was encrypted under another secret."""
        keys, statement = {}, "SELECT name, value FROM team_keys WHERE team = %s AND value NOTNULL"
        for name, sealed in await self._lane.run(f"{statement} AND has_all_rows('team_keys')", [team], barrier=False):
            if (value := self._seal.open(f"{team} {name}", sealed)) is None:
                return None
            keys[name] = value.decode()
        return keys

    async def add_folder(self, team: str, folder: str) -> None:
        with suppress(psycopg.errors.ForeignKeyViolation):  # It has just expired, and the submit will say so.
            await self._lane.run("INSERT INTO team_folders VALUES (%s, %s) ON CONFLICT DO NOTHING", [folder, team])

    async def has_folder(self, team: str, folder: str) -> bool:
        statement = "SELECT 1 FROM team_folders WHERE bundle = %s AND team = %s"
        return bool(await self._lane.run(statement, [folder, team], barrier=False))
