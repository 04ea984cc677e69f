"""Copies a database that the script has open. Its content may lie in a write-ahead log, so SQLite has to do that."""

from __future__ import annotations

import sqlite3
from _sqlite3 import connect
from contextlib import closing

from lookahead.script.files import raw

_FORMAT = slice(18, 20)  # In the header: 1 for a rollback journal, and 2 for a write-ahead log.


def dump(path: str) -> bytes:
    try:
        with closing(connect(path, timeout=1)) as database:
            return database.serialize() if database.execute("pragma page_count").fetchone()[0] else b""
    except sqlite3.Error as error:
        raise OSError(f"cannot read the database {path}: {error}") from error


def without_counters(data: bytes) -> bytes:
    """Return an image that is the same however many commits have led to it."""
    return data and data[:24] + bytes(4) + data[28:40] + bytes(4) + data[44:92] + bytes(8) + data[100:]


def load(path: str, data: bytes) -> None:
    def give_up_if_locked(status: int, *_: int) -> None:
        if status in (sqlite3.SQLITE_BUSY, sqlite3.SQLITE_LOCKED):
            raise sqlite3.OperationalError("it is locked")

    if not data:
        return raw.truncate(path, 0)
    plain = bytearray(data)
    plain[_FORMAT] = b"\1\1"  # A database in memory can have no log.
    try:
        with closing(connect(":memory:")) as source, closing(connect(path, timeout=1)) as target:
            source.deserialize(plain)
            source.backup(target, progress=give_up_if_locked)
            if plain != data:
                target.execute("pragma journal_mode = wal")
    except sqlite3.Error as error:
        raise OSError(f"cannot write the database {path}: {error}") from error
