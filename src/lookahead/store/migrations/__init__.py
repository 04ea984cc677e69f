"""The steps that build a store's tables, and bring older ones up to date.

`postgres/` has the cluster's steps and `local/` those of a run's record.db. Each is one file, `NNN_what_it_does.sql`.
Steps run once, in the order of their names, and all that are due run in one transaction. A store remembers how many
it has had. So a released file is never changed or renamed, and a new one sorts last.

A step in `postgres/` runs while gateways of the last release are at work, so it may only add: a table, an index, a
function, or a column that has a default. A step that they cannot live with begins with the line `NEEDS_A_STOP`. It
waits until they have all stopped, and shuts them out afterwards.
"""

from __future__ import annotations

import os

NEEDS_A_STOP = "-- Older gateways must stop first."


def steps(store: str) -> list[str]:
    """The SQL of each step for "postgres" or "local", in order."""
    folder = os.path.join(os.path.dirname(__file__), store)
    texts = []
    for name in sorted(os.listdir(folder)):
        if name.endswith(".sql"):
            with open(os.path.join(folder, name), encoding="utf-8") as file:
                texts.append(file.read())
    return texts


def number_of(name: str) -> int:
    """How many steps a cluster's store has had after this one."""
    names = os.listdir(os.path.join(os.path.dirname(__file__), "postgres"))
    return sum(other.endswith(".sql") and other <= name for other in names)
