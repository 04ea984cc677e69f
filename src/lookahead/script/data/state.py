"""Objects of the standard library and the process whose state takes its own way to watch and to restore.

Each kind has `look(object)`, `change(object, what look gave)`, which is None if nothing changed, and
`apply(object, change)`, unless no change can be restored. What an object contains is watched separately.
"""

from __future__ import annotations

import gc
import os
import stat
import sys
from itertools import count

from lookahead.core.errors import Unsaveable
from lookahead.script import inputs
from lookahead.script.data.paths import built_in, peek
from lookahead.script.files.handles import is_followed
from lookahead.script.origin import other_threads

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any

_TEXT = "String8", b"String8"
_serials = count()


class Kind:
    def __init__(
        self,
        look: Callable[[Any], Any],
        change: Callable[[Any, Any], Any],
        apply: Callable[..., object] | None,
        is_place: bool = False,
    ) -> None:
        self.is_place = is_place  # A look tells how far an iterator has come.
        self.look, self.change, self.apply = look, change, apply


def _whole(look: Callable[[Any], Any], apply: Callable[[Any, Any], object]) -> Kind:
    return Kind(look, lambda thing, before: None if (now := look(thing)) == before else now, apply)


def _random_apply(_: None, state: object) -> None:
    __import__("random")._inst.setstate(state)


def _random_base(generator: Any) -> Any:
    """The attributes of a subclass are watched apart."""
    return next(base for base in type(generator).__mro__ if base.__module__ in ("random", "_random"))


def _generator_apply(generator: Any, state: object) -> None:
    _random_base(generator).setstate(generator, state)


def _numpy_random(_: None) -> Any:
    module = sys.modules.get("numpy.random")
    return module and [part.tolist() if hasattr(part, "tolist") else part for part in module.get_state()]


def _numpy_random_apply(_: None, state: list[Any]) -> None:
    __import__("numpy.random").random.set_state(tuple(state))


def _draws_change(_: None, before: dict[Any, int]) -> dict[Any, int] | None:
    return dict(inputs.draws().items() - before.items()) or None


def _draws_apply(_: None, counts: dict[Any, int]) -> None:
    inputs.draws().update(counts)


def _shared_random(_: None) -> object:
    getstate = getattr(getattr(sys.modules.get("random"), "_inst", None), "getstate", None)
    return getstate and getstate()


def _environment(_: None) -> dict[Any, Any]:
    """As bytes, which takes a hundredth of the time."""
    return dict(getattr(os.environ, "_data", os.environ))


def _environment_change(_: None, before: dict[Any, Any]) -> tuple[list[str], list[tuple[str, str]]] | None:
    if (now := _environment(None)) == before:
        return None
    gone = [os.fsdecode(name) for name in before if name not in now]
    return gone, [(os.fsdecode(name), os.fsdecode(value)) for name, value in now.items() - before.items()]


def _environment_apply(_: None, change: tuple[list[str], list[tuple[str, str]]]) -> None:
    for name in change[0]:
        os.environ.pop(name, None)
    os.environ.update(change[1])


def _folder_change(_: None, before: str) -> str | None:
    """A nearby folder is named by the way to it, since the next attempt may start in another."""
    if (now := os.getcwd()) == before:
        return None
    return now if os.path.commonpath((now, before)) == os.sep else os.path.relpath(now, before)


def _folder_apply(_: None, path: str) -> None:
    os.makedirs(path, exist_ok=True)  # The body's files are restored only after this.
    os.chdir(path)


def _memory_look(file: Any) -> tuple[Any, ...]:
    base = built_in(type(file))
    return () if file.closed else (base.getvalue(file), base.tell(file))


def memory_size(file: Any) -> int:
    if file.closed:
        return 0
    base = built_in(type(file))
    place = base.tell(file)
    size = base.seek(file, 0, os.SEEK_END)
    base.seek(file, place)
    return int(size)


def _memory_change(file: Any, before: tuple[Any, ...]) -> tuple[Any, ...] | None:
    """How much of its start is kept, what follows, and its place."""
    if (now := _memory_look(file)) == before:
        return None
    kept = len(before[0]) if now and before and now[0].startswith(before[0]) else 0
    return now and (kept, now[0][kept:], now[1])


def _memory_apply(file: Any, change: tuple[Any, ...]) -> None:
    if not change:
        file.close()
        return
    base = built_in(type(file))
    base.seek(file, change[0])
    base.truncate(file)
    base.write(file, change[1])
    base.seek(file, change[2])


def _file_size(file: Any) -> int | None:
    """A pipe or a socket is never flushed: its reader would notice, and it may block."""
    try:
        if is_followed(file) or not stat.S_ISREG(os.fstat(file.fileno()).st_mode):
            return None
        file.flush()
        return os.fstat(file.fileno()).st_size
    except (OSError, ValueError):
        return None


def _file_change(file: Any, before: int | None) -> tuple[int, bytes] | None:
    size = _file_size(file)
    if before is None or size is None or size <= before:
        return None
    try:
        with open(f"/proc/self/fd/{file.fileno()}", "rb") as reader:
            reader.seek(before)
            return before, reader.read(size - before)
    except OSError as error:
        raise Unsaveable("wrote to an open file that cannot be read back") from error


def _file_apply(file: Any, change: tuple[int, bytes]) -> None:
    if _file_size(file) == change[0]:  # Otherwise the file has outlived the crash, with these bytes in it.
        os.write(file.fileno(), change[1])


def _credentials(client: Any) -> object:
    cookies = getattr(client.cookies, "jar", client.cookies)
    return (
        [(cookie.name, cookie.value) for cookie in cookies],
        dict(client.headers),
        repr(client.params),
        id(client.auth),
    )


def _client_change(client: Any, before: object) -> None:
    if _credentials(client) != before:
        raise Unsaveable("changed an HTTP client's parameters, cookies or headers, which are never stored")


def _database_look(connection: Any) -> tuple[int, bool, bool, list[Any]] | None:
    """Its count of changed rows, whether it is in a transaction or in memory, and what else only it keeps."""
    try:
        counts = connection.total_changes, connection.in_transaction
    except Exception:  # It is closed, or belongs to another thread.
        return None
    try:
        texts = [step[5] for step in _program(connection, "pragma database_list") if step[1] in _TEXT]
        files = dict(zip(texts[::2], texts[1::2], strict=True))
        own = [files, _program(connection, "pragma foreign_keys")]
        for name in (name for name, file in files.items() if not file):  # A query's program has the schema's version.
            own += _program(connection, f'select 1 from "{os.fsdecode(name)}".sqlite_master')
        return *counts, not texts[1], own
    except Exception:  # The script's authorizer forbids it.
        return *counts, True, []


def _database_change(connection: Any, before: tuple[int, bool, bool, list[Any]] | None) -> None:
    if before and (now := _database_look(connection)):
        if now[0] != before[0] and (now[1] or now[2]):
            raise Unsaveable("changed a SQLite database that is in memory or not committed")
        if now[3] != before[3]:
            raise Unsaveable("changed a SQLite connection's settings, or tables that are temporary or in memory")


def _program(connection: Any, statement: str) -> list[Any]:
    """An answer that stands in the program needs no run, so no trace callback hears of it."""
    cursor = sys.modules["_sqlite3"].Cursor(connection)  # It has none of the script's row factories.
    return list(cursor.execute(f"explain {statement} -- {next(_serials)}"))  # A kept statement would be out of date.


def has_rows_left(cursor: Any) -> bool:
    return any(type(part).__name__ == "Statement" for part in gc.get_referents(cursor))


def _cursor_change(cursor: Any, had_rows: bool) -> None:
    if had_rows or has_rows_left(cursor):
        raise Unsaveable("used a SQLite cursor that is part way through a query")


def _secret_change(slot: tuple[Any, str], before: object) -> None:
    if peek(*slot) is not before:
        raise Unsaveable(f"set a library's {slot[1]}, and credentials are never stored")


def _unseen_change(setter: str, _: None) -> None:
    raise Unsaveable(f"may have called {setter}, whose effect cannot be saved")


def _variable_change(variable: Any, before: object) -> tuple[object] | None:
    return None if (now := variable.get(Kind)) is before or now is Kind else (now,)


def _variable_apply(variable: Any, change: tuple[object]) -> None:
    variable.set(change[0])


def _weak_entries(table: Any) -> set[object]:
    data = table.data.copy()
    return set(zip(map(id, data), map(id, data.values() if type(data) is dict else data), strict=True))


def _weak_change(table: Any, before: set[object]) -> None:
    if not _weak_entries(table) <= before:
        raise Unsaveable(f"put something in a {type(table).__name__}")


def _shared_memory(value: Any) -> bytes:
    return bytes(value.get_obj())


def _shared_memory_change(value: Any, before: bytes) -> None:
    if _shared_memory(value) != before:
        raise Unsaveable("may have changed memory that is shared with other processes")


def _lock_apply(lock: Any, locked: bool) -> None:
    if locked != lock.locked():
        lock.acquire() if locked else lock.release()


def _event_apply(event: Any, is_set: bool) -> None:
    event.set() if is_set else event.clear()


def _simple_queue_look(queue: Any) -> list[Any]:
    """It cannot be read without being emptied."""
    items = [queue.get() for _ in range(queue.qsize())]
    _simple_queue_apply(queue, items)
    return items


def _simple_queue_change(queue: Any, before: list[Any]) -> list[Any] | None:
    if other_threads():
        return None
    now = _simple_queue_look(queue)
    return None if list(map(id, now)) == list(map(id, before)) else now


def _simple_queue_apply(queue: Any, items: list[Any]) -> None:
    while not queue.empty():
        queue.get()
    for item in items:
        queue.put(item)


RANDOM = _whole(lambda generator: _random_base(generator).getstate(generator), _generator_apply)
SHARED_RANDOM = _whole(_shared_random, _random_apply)
NUMPY_RANDOM = _whole(_numpy_random, _numpy_random_apply)
DRAWING = _generator_apply, _random_apply, _numpy_random_apply
DRAWS = Kind(lambda _: dict(inputs.draws()), _draws_change, _draws_apply)
ENVIRONMENT = Kind(_environment, _environment_change, _environment_apply)
WORKING_FOLDER = Kind(lambda _: os.getcwd(), _folder_change, _folder_apply)
MEMORY_FILE = Kind(_memory_look, _memory_change, _memory_apply)
FILE = Kind(_file_size, _file_change, _file_apply)
VARIABLE = Kind(lambda variable: variable.get(Kind), _variable_change, _variable_apply)
LOCK = _whole(lambda lock: lock.locked(), _lock_apply)
EVENT = _whole(lambda event: event.is_set(), _event_apply)
SIMPLE_QUEUE = Kind(_simple_queue_look, _simple_queue_change, _simple_queue_apply)
CLIENT = Kind(_credentials, _client_change, None)
DATABASE = Kind(_database_look, _database_change, None)
READ_CURSOR = Kind(has_rows_left, _cursor_change, None)
FILLED_CURSOR = Kind(lambda _: False, _cursor_change, None)
SECRET = Kind(lambda slot: peek(*slot), _secret_change, None)
WEAK = Kind(_weak_entries, _weak_change, None)
SHARED_MEMORY = Kind(_shared_memory, _shared_memory_change, None)
UNSEEN = Kind(lambda _: None, _unseen_change, None)
