"""Brings the cluster's tables up to this release, while other gateways may be using them or doing the same."""

from __future__ import annotations

from collections.abc import Sequence

import psycopg

from lookahead.core.errors import UsageError
from lookahead.store import migrations
from lookahead.store.primary import Lane, Primary, new_pool

_LONGEST_SECONDS = 3600.0  # An index on a week of runs takes longer than any other statement may.
_STILL_RUNNING = "LA001"

HAS_VERSION = """
    IF NOT EXISTS (SELECT FROM lookahead.version) THEN
        RAISE data_corrupted USING MESSAGE = 'this server has lost the row of its table lookahead.version';
    END IF;
"""
_BEGIN = f"""
    PERFORM pg_advisory_xact_lock(hashtext('lookahead schema'));
    IF to_regclass('lookahead.version') IS NOT NULL THEN
        {HAS_VERSION}
        SELECT coalesce((to_jsonb(v) ->> 'applied')::int, 1) INTO had FROM lookahead.version v;
    END IF;
"""
# The table has no key, so a publication would refuse every update. This locks out its readers, so only then is it done.
_PUBLISHABLE = """
    IF EXISTS (SELECT FROM pg_publication_tables WHERE (schemaname, tablename) = ('lookahead', 'version'))
        AND (SELECT relreplident FROM pg_class WHERE oid = 'lookahead.version'::regclass) = 'd' THEN
        ALTER TABLE version REPLICA IDENTITY FULL;
    END IF;
"""
# A gateway that has no session may only be cut off, so it is marked dead, which also queues its runs.
_SHUT_OUT = f"""
    IF had > 0 THEN
        SELECT string_agg(DISTINCT split_part(boot, '/', 1), ', ') INTO running
        FROM gateways JOIN pg_stat_activity ON application_name = boot WHERE gateways.state <> 'dead';
        IF running IS NOT NULL THEN
            RAISE USING ERRCODE = '{_STILL_RUNNING}', MESSAGE = running;
        END IF;
        UPDATE gateways SET state = 'dead', term = term + 1 WHERE state <> 'dead';
        PERFORM sweep();
    END IF;
"""


class Schema:
    def __init__(self) -> None:
        self._steps = migrations.steps("postgres")

    @property
    def program(self) -> str:
        """The SQL that runs the steps which a store has not had."""
        return _program(self._steps)

    async def upgrade(self, primary: Primary) -> None:
        """Run the steps that the store has not had. Raises `UsageError` if this release cannot use it."""
        lane = Lane(primary, seconds=_LONGEST_SECONDS, pool=new_pool(1))
        try:
            await lane.run(self.program, None)
            [(needed,)] = await lane.run("SELECT max(version) FROM version")
        except psycopg.errors.InsufficientPrivilege as error:
            raise UsageError(
                f"the store refused: {error}. Grant this user CREATE on the database, "
                "and make it the owner of the schema lookahead and all in it"
            ) from None
        except psycopg.Error as error:
            if error.sqlstate != _STILL_RUNNING:
                raise
            raise UsageError(
                f"this release changes the store's tables in a way that older gateways cannot use, and these are "
                f"running: {error.diag.message_primary}. Stop every older gateway, then start this one again"
            ) from None
        finally:
            await lane.close()
        self.check(needed)

    def check(self, needed: int | None) -> None:
        """`needed` is the store's `version`. A gateway that has begun can do without it, if a disk has lost it."""
        if (needed or 0) > len(self._steps):
            raise UsageError(
                f"the store's tables are version {needed}, and this lookahead reads up to version {len(self._steps)}: "
                "install the cluster's release"
            )


def _program(steps: Sequence[str]) -> str:
    """One transaction, sent whole, so that a gateway that is paused or dies leaves no lock and no half of it."""
    parts = [_BEGIN]
    for number, step in enumerate(steps, 1):
        body = f"EXECUTE $step${step}\n$step$;"
        if step.startswith(migrations.NEEDS_A_STOP):
            body = f"{_SHUT_OUT} {body} UPDATE version SET version = {number};"
        parts.append(f"IF had < {number} THEN {body} END IF; {_PUBLISHABLE * (number == 1)}")
    parts.append(f"UPDATE version SET applied = {len(steps)} WHERE applied < {len(steps)};")
    block = "\n".join(parts)
    return f"SET LOCAL statement_timeout = 0; DO $do$ DECLARE had int := 0; running text; BEGIN {block} END $do$"
