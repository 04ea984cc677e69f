"""Which runs a store has and how far each has got, so that a restore can compare its sources with what it replaces."""

from __future__ import annotations

from collections.abc import Collection
from typing import Any, NamedTuple

import psycopg

_RUNS = """
    SELECT id, base, state = 'finished', epoch, coalesce(sealed_rows, rows, 0)
    FROM lookahead.runs LEFT JOIN lookahead.sizes ON run = id
"""
_OLD = """
    SELECT id, extract(epoch FROM now() - ended)::float8 FROM lookahead.runs
    WHERE state = 'finished' AND ended < now() - interval '30 days'
"""
_OWNERS = """
    SELECT id FROM lookahead.runs WHERE id = ANY (%(names)s) OR bundle = ANY (%(names)s)
        OR bundle IN (SELECT bundle FROM lookahead.bundle_parts WHERE part = ANY (%(names)s))
"""


class Holdings(NamedTuple):
    lineage: str
    last_mark: int  # When a gateway was last there.
    runs: dict[str, tuple[int, ...]]  # Each one's base, and then numbers that grow as it goes on.
    deleted: dict[str, int]  # The runs with this id and a lower base were deleted on purpose, or have expired.
    ages: dict[str, float]  # In seconds, of the runs that finished longer ago than a store remembers a deletion.

    @classmethod
    def of(cls, store: psycopg.Connection[Any]) -> Holdings:
        """Read them from a store with this release's tables."""
        [(lineage,)] = store.execute("SELECT max(lineage::text) FROM lookahead.version")
        [(mark,)] = store.execute("SELECT coalesce(max(at), 0) FROM lookahead.marks")
        runs = {run: tuple(progress) for run, *progress in store.execute(_RUNS)}
        deleted = dict(store.execute("SELECT id, base FROM lookahead.deleted").fetchall())
        return cls(lineage, mark, runs, deleted, dict(store.execute(_OLD).fetchall()))

    def lacks(self, other: Holdings) -> list[str]:
        """List the runs of which the other store has more."""
        return sorted(
            run
            for run, progress in other.runs.items()
            if progress > self.runs.get(run, (self.deleted.get(run, 0),))  # A tuple is greater than its beginning.
        )

    def unexpired(self, keep_seconds: float) -> Holdings:
        return self.without([run for run, age in self.ages.items() if age > keep_seconds])

    def without(self, runs: Collection[str]) -> Holdings:
        return self._replace(runs={run: self.runs[run] for run in self.runs.keys() - runs})


def runs_that_need(store: psycopg.Connection[Any], names: Collection[str]) -> list[str]:
    """List the runs that have one of these ids, or a shipped folder or part with one of these hashes."""
    return sorted(run for (run,) in store.execute(_OWNERS, {"names": list(names)}))


def some(runs: Collection[str]) -> str:
    """Name a few runs in a message."""
    return ", ".join(sorted(runs)[:10]) + (f" and {len(runs) - 10:,} more" if len(runs) > 10 else "")
