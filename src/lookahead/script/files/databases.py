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

from lookahead.script.files import connections, images
from lookahead.script.files.handles import path_of
from lookahead.script.files.images import Blobs, Image, Stamp

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable, Iterator

COMPANIONS = ("-wal", "-shm", "-journal")
LARGEST = 64 << 20

_CHANGES = (sqlite3.SQLITE_INSERT, sqlite3.SQLITE_UPDATE, sqlite3.SQLITE_DELETE)
_LOCKED = (sqlite3.SQLITE_BUSY, sqlite3.SQLITE_LOCKED)
_MAGIC = b"SQLite format 3\0"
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
    with _opened(path) as database:
        _back_up(database, blobs.path(name), 0o600)
    return images.described(images.DATABASE, status, name)


def copy(source: str, target: str, mode: int) -> None:
    """This also puts a database back when replay stops, so the script's queries are ended if nothing else works."""
    with _opened(source) as database:
        if not _through_script(database, target, users := _users(target)):
            for user in users:
                connections.interrupt(user)
            _back_up(database, target, mode)


def dump(path: str) -> bytes:
    with _opened(path) as database:
        return database.serialize()


def load(path: str, mode: int, data: bytes) -> None:
    plain = bytearray(data)
    plain[_FORMAT] = b"\1\1"  # A database in memory can have no log.
    with closing(connect(":memory:")) as database:
        database.deserialize(plain)
        if _through_script(database, path, _users(path)):
            return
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


def has_revived_rows(original: str, before: str, now: str) -> bool:
    """Whether a row that had been updated or deleted by the time of `before` is as in `original` again."""
    with suppress(OSError), _opened(now) as database:
        database.execute("attach ? as original", [_address(original)])
        database.execute("attach ? as earlier", [_address(before)])
        for _, quoted in database.execute(connections.TABLES).fetchall():
            rows = [f'select * from {schema}."{quoted}"' for schema in ("original", "main", "earlier")]
            with suppress(sqlite3.OperationalError):  # The run has made the table, or changed its columns.
                if database.execute("{} intersect {} except {} limit 1".format(*rows)).fetchone():
                    return True
    return False


def watch(connection: sqlite3.Connection, before_change: Callable[[str], None]) -> None:
    """Report each statement that would change a file: by its path if it is attached, and else by none.

    SQLite may not be asked for the path meanwhile, so that is the file which was opened after the ATTACH.
    """
    before: set[str] | None = None
    attached: set[str] = set()

    def authorize(action: int, table: str | None, other: object, schema: str | None, _: object) -> int:
        nonlocal before
        if before is not None:
            attached.update(name.partition(":")[2] for name in _open_databases() - before)
            before = None
        if action == sqlite3.SQLITE_ATTACH and table != "":  # VACUUM attaches one that has no name.
            before = _open_databases()
        elif action in _CHANGES and schema == "main":
            if not (table or "").startswith("sqlite_"):
                before_change("")
        elif (action in _CHANGES and schema != "temp") or action == sqlite3.SQLITE_ALTER_TABLE:
            for path in attached:
                before_change(path)
        return sqlite3.SQLITE_OK

    sqlite3.Connection.set_authorizer(connection, authorize)


def _open_databases() -> set[str]:
    """Their descriptors and paths. An empty file may be one."""
    found = set()
    for fd in map(int, os.listdir("/dev/fd")):
        with suppress(OSError):
            if stat.S_ISREG(os.fstat(fd).st_mode) and _MAGIC.startswith(os.pread(fd, len(_MAGIC), 0)):
                found.add(f"{fd}:{path_of(fd)}")
    return found


def _rows(path: str) -> dict[str, int]:
    with _opened(path) as database:
        return {
            name: database.execute(f'select count(*) from "{quoted}"').fetchone()[0]
            for name, quoted in database.execute(connections.TABLES).fetchall()
        }


def _users(path: str) -> list[sqlite3.Connection]:
    """Finding them takes a look at every object, so first see whether anything is in the way."""
    if not os.path.exists(path + "-wal"):
        try:
            with _opened(path) as database:
                database.executescript("pragma busy_timeout = 0; begin exclusive; rollback")
            return []
        except OSError as error:
            if not isinstance(error, BlockingIOError):
                return []
    return connections.in_use(path)


def _through_script(database: sqlite3.Connection, target: str, users: list[sqlite3.Connection]) -> bool:
    if not users:
        return False
    with _opened(target) as present:
        return any(connections.copy_rows(database, present, user) for user in users)


def _back_up(database: sqlite3.Connection, target: str, mode: int) -> None:
    def give_up_if_locked(status: int, *_: int) -> None:
        if status in _LOCKED:
            raise BlockingIOError(f"the database {target} is locked")

    if not os.path.exists(target):
        images.write(target, stat.S_IFREG | mode, iter(()))
    try:
        with _opened(target) as other:
            other.execute("pragma synchronous = off")
            database.backup(other, progress=give_up_if_locked)
    except OSError as error:  # It may be damaged. Whoever has it locked would write old pages over these.
        if isinstance(error, BlockingIOError) or os.path.exists(target + "-wal"):
            raise
        images.fill(target, iter([database.serialize()]))


def _address(path: str) -> str:
    return f"file:{quote(os.fsencode(path))}?mode=rw"


@contextmanager
def _opened(path: str) -> Iterator[sqlite3.Connection]:
    try:
        with closing(connect(_address(path), timeout=0.2, uri=True)) as database:
            yield database
    except sqlite3.Error as error:
        is_locked = getattr(error, "sqlite_errorcode", None) in _LOCKED
        raise (BlockingIOError if is_locked else OSError)(f"cannot use the database {path}: {error}") from error
