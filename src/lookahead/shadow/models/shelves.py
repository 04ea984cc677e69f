"""`shelve`. The file is only read, and what a pass stores is kept aside, so that it may be unknown."""

from __future__ import annotations

import contextlib
import os
from collections.abc import Iterator
from typing import Any

from lookahead.shadow import heap, members
from lookahead.shadow.models import databases
from lookahead.shadow.state import S
from lookahead.shadow.values import ALL, Blocked, Maybe, Unknown, identity


def _stored(shelf: Any) -> dict[str, Any]:
    """One table for each file, however often it is opened."""
    name = vars(shelf).get("path", identity(shelf))
    if (key := hash(("shelf", name))) not in S.twins:
        S.twins[key] = shelf, (table := {})  # type: ignore[var-annotated]
        S.born[identity(table)] = ALL, -1, table
    return S.twins[key][1]  # type: ignore[no-any-return]


def _store(shelf: Any, key: Any, value: Any) -> None:
    if type(key) is str:  # An unknown key is taken for one that nothing looks up before it is known.
        heap.set_item(_stored(shelf), key, value)


def model_shelve(shelve: Any) -> None:
    kind, load = shelve.Shelf, shelve.Shelf.__getitem__

    def open_(shelf: Any, path: Any, flag: str = "c", *args: Any, **kwargs: Any) -> None:
        import dbm

        kind.__init__(shelf, {})
        shelf.path = os.path.abspath(path)
        with contextlib.suppress(*dbm.error, Blocked):
            shelf.dict = {} if flag == "n" else dbm.open(path, "r")  # noqa: SIM115
            if hasattr(shelf.dict, "_cx"):  # From Python 3.13 it is SQLite, with a log that the sandbox cannot make.
                import sqlite3

                shelf.dict._cx = sqlite3.connect(":memory:")
                databases.load_file(shelf.dict._cx, shelf.path)

    def keys(shelf: Any) -> Iterator[str]:
        return iter({**dict.fromkeys(key.decode() for key in shelf.dict.keys()), **_stored(shelf)})  # noqa: SIM118

    def get_item(shelf: Any, key: str) -> Any:
        return heap.get_item(_stored(shelf), key) if key in _stored(shelf) else load(shelf, key)

    def contains(shelf: Any, key: Any) -> Any:
        if type(key) is Unknown:
            return members.unlikely(key.deps)
        if type(entry := _stored(shelf).get(key)) is Maybe:
            return members.contains(_stored(shelf), key)
        return entry is not None or key.encode() in shelf.dict

    shelve.DbfilenameShelf.__init__ = open_
    kind.__getitem__, kind.__iter__, kind.__contains__ = get_item, keys, lambda *both: bool(contains(*both))
    kind.get = lambda shelf, key, default=None: shelf[key] if key in shelf else default
    kind.close = kind.sync = lambda shelf: None
    heap.stores[kind.__setitem__], members.tests[shelve.DbfilenameShelf] = _store, contains
