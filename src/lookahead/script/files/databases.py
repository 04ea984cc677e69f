"""SQLite files are read and written through SQLite.

Their content may lie in a write-ahead log, and closing any other descriptor of one would drop the script's locks.
"""

from __future__ import annotations

import os
import sqlite3
import stat
from _sqlite3 import connect
from contextlib import closing, contextmanager, suppress
from urllib.parse import parse_qs, quote, unquote, urlsplit

from lookahead.script.files import images
from lookahead.script.files.images import Blobs, Image, Stamp
from lookahead.script.inputs_hooks import replace

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable, Iterator
    from typing import Any

COMPANIONS = ("-wal", "-shm", "-journal")
LARGEST = 64 << 20

_CHANGES = (sqlite3.SQLITE_INSERT, sqlite3.SQLITE_UPDATE, sqlite3.SQLITE_DELETE)
_FORMAT = slice(18, 20)  # In the header: 1 for a rollback journal, and 2 for a write-ahead log.


def file_of(name: str) -> str | None:
    """The file that a connection to this name may change."""
    if name.startswith("file:"):
        parts = urlsplit(name)
        options = parse_qs(parts.query)
        name = "" if options.get("mode") in (["ro"], ["memory"]) or "immutable" in options else unquote(parts.path)
    return None if name in ("", ":memory:") else name


def stamp(path: str) -> Stamp:
    return images.stamp(path) + images.stamp(path + "-wal")


def size(path: str) -> int:
    return sum(stamp(path)[1::3])


def take(blobs: Blobs, path: str) -> Image:
    status = images.status_of(path)
    if status is None or not size(path):
        return blobs.take(path, link=False)
    name = blobs.new_name()
    copy(path, blobs.path(name), 0o600)
    return images.described(images.DATABASE, status, name)


def copy(source: str, target: str, mode: int) -> None:
    with _opened(source) as database:
        _back_up(database, target, mode)


def dump(path: str) -> bytes:
    with _opened(path) as database:
        return database.serialize()


def load(path: str, mode: int, data: bytes) -> None:
    plain = bytearray(data)
    plain[_FORMAT] = b"\1\1"  # A database in memory can have no log.
    with closing(connect(":memory:")) as database:
        database.deserialize(plain)
        _back_up(database, path, mode)
    if plain != data:
        with _opened(path) as database:
            database.execute("pragma journal_mode = wal")


def drop_companions(path: str) -> None:
    for ending in COMPANIONS:
        images.clear(path + ending)


def has_lost_rows(before: str, now: str) -> bool:
    """False if that cannot be told, as while the script holds a lock."""
    with suppress(OSError):
        old, new = _rows(before), _rows(now)
        return any(count > new.get(table, count) for table, count in old.items())
    return False


def guard(is_guarded: Callable[[str], bool], before_change: Callable[[str], None]) -> None:
    """Report each statement that would change a guarded file's rows."""

    def guarded(*args: Any, **kwargs: Any) -> Any:
        connection = connect(*args, **kwargs)
        name = file_of(os.fsdecode(args[0] if args else kwargs["database"]))
        if name and is_guarded(path := os.path.realpath(name)):

            def authorize(action: int, table: str | None, _: object, schema: str | None, __: object) -> int:
                if action in _CHANGES and schema == "main" and not (table or "").startswith("sqlite_"):
                    before_change(path)
                return sqlite3.SQLITE_OK

            connection.set_authorizer(authorize)
        return connection

    replace(sqlite3, "connect", guarded)
    sqlite3.dbapi2.connect = sqlite3.connect


def _rows(path: str) -> dict[str, int]:
    with _opened(path) as database:
        tables = database.execute("select name, replace(name, '\"', '\"\"') from sqlite_master where type = 'table'")
        return {
            name: database.execute(f'select count(*) from "{quoted}"').fetchone()[0]
            for name, quoted in tables.fetchall()
        }


def _back_up(database: sqlite3.Connection, target: str, mode: int) -> None:
    def give_up_if_locked(status: int, *_: int) -> None:
        if status in (sqlite3.SQLITE_BUSY, sqlite3.SQLITE_LOCKED):
            raise OSError(f"the database {target} is locked")

    if not os.path.exists(target):
        images.write(target, stat.S_IFREG | mode, iter(()))
    try:
        with _opened(target) as other:
            other.execute("pragma synchronous = off")
            database.backup(other, progress=give_up_if_locked)
    except OSError:  # It is damaged, or the script is part way through the rows of a query.
        if os.path.exists(target + "-wal"):
            raise
        images.fill(target, iter([database.serialize()]))


@contextmanager
def _opened(path: str) -> Iterator[sqlite3.Connection]:
    try:
        with closing(connect(f"file:{quote(os.fsencode(path))}?mode=rw", timeout=0.2, uri=True)) as database:
            yield database
    except sqlite3.Error as error:
        raise OSError(f"cannot use the database {path}: {error}") from error
