"""The kinds of script data whose changes can be noticed when a body runs, and made again when it is skipped.

Each kind has `look(object)`, `change(object, what look gave)`, which is None if nothing changed, and
`apply(object, change)`. Looks are shallow: what an object contains is watched separately.
"""

from __future__ import annotations

import os
import stat
import sys
from _thread import _count as other_threads
from itertools import islice
from operator import is_

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any

_COPIED = 20_000  # Past this many items, only additions at the end are noticed.
_LARGEST_ARRAY = 1 << 20  # In bytes. Changes to a larger one are not noticed.
_GONE = object()


class Unsaveable(Exception):
    """A body did something that skipping it would lose. The message completes "its tool ..."."""


class Kind:
    def __init__(
        self, look: Callable[[Any], Any], change: Callable[[Any, Any], Any], apply: Callable[[Any, Any], object]
    ) -> None:
        self.look, self.change, self.apply = look, change, apply


def _sequence_change(items: Any, before: list[Any] | int) -> tuple[int, list[Any]] | None:
    if isinstance(before, int):
        kept, length = before if len(items) >= before else 0, before
    elif len(items) >= len(before) and all(map(is_, items, before)):
        kept = length = len(before)
    else:
        kept, length = 0, len(before)
    return None if kept == length == len(items) else (kept, list(islice(items, kept, None)))


def _sequence_apply(items: Any, change: tuple[int, list[Any]]) -> None:
    kept, added = change
    while len(items) > kept:
        items.pop()
    items.extend(added)


def _mapping_change(items: Any, before: dict[Any, Any] | int) -> tuple[list[Any], list[Any]] | None:
    if isinstance(before, int):
        return None if len(items) == before else ([], list(islice(items.items(), before, None)))
    if len(items) == len(before) and all(map(is_, items, before)) and all(map(is_, items.values(), before.values())):
        return None
    gone = [key for key in before if key not in items]
    if not all(map(is_, items, (key for key in before if key in items))):  # Reordered, as an LRU cache is.
        return list(before), list(items.items())
    return gone, [(key, value) for key, value in list(items.items()) if before.get(key, _GONE) is not value]


def _mapping_apply(items: Any, change: tuple[list[Any], list[Any]]) -> None:
    for key in change[0]:
        items.pop(key, None)
    for key, value in change[1]:
        items[key] = value


def _set_apply(items: set[Any], change: tuple[set[Any], set[Any]]) -> None:
    items -= change[0]
    items |= change[1]


def peek(slot: tuple[Any, str]) -> Any:
    """The value in a slot: a name in a module's globals, or an attribute. It runs none of the user's code."""
    owner, name = slot
    if type(owner) is dict:
        return owner.get(name, _GONE)
    if isinstance(owner, type):
        return owner.__dict__.get(name, _GONE)
    try:
        return object.__getattribute__(owner, name)
    except (AttributeError, ValueError):
        return _GONE


def _slot_change(slot: tuple[Any, str], before: object) -> tuple[Any, ...] | None:
    value = peek(slot)
    return None if value is before else () if value is _GONE else (value,)


def _slot_apply(slot: tuple[Any, str], change: tuple[Any, ...]) -> None:
    owner, name = slot
    if type(owner) is dict:
        owner.update({name: change[0]}) if change else owner.pop(name, None)
    else:
        base: Any = type if isinstance(owner, type) else object
        base.__setattr__(owner, name, *change) if change else base.__delattr__(owner, name)


def _whole(look: Callable[[Any], Any], apply: Callable[[Any, Any], object]) -> Kind:
    return Kind(look, lambda thing, before: None if (now := look(thing)) == before else now, apply)


def _shared_random(_: None) -> object:
    getstate = getattr(getattr(sys.modules.get("random"), "_inst", None), "getstate", None)
    return getstate and getstate()


def _environment_change(_: None, before: dict[str, str]) -> tuple[list[str], list[tuple[str, str]]] | None:
    change = [name for name in before if name not in os.environ], list(os.environ.items() - before.items())
    return change if any(change) else None


def _folder_change(_: None, before: str) -> str | None:
    """A nearby folder is named by the way to it, since the next attempt may start in another."""
    if (now := os.getcwd()) == before:
        return None
    return now if os.path.commonpath((now, before)) == os.sep else os.path.relpath(now, before)


def _folder_apply(_: None, path: str) -> None:
    os.makedirs(path, exist_ok=True)  # The body's files are restored only after this.
    os.chdir(path)


def _count_apply(counter: Any, shown: str) -> None:
    for _ in range(1_000_000):
        if repr(counter) == shown:
            return
        next(counter)


def _memory_apply(file: Any, change: tuple[Any, int]) -> None:
    file.seek(0)
    file.truncate()
    file.write(change[0])
    file.seek(change[1])


def _file_size(file: Any) -> int | None:
    try:
        file.flush()
        status = os.fstat(file.fileno())
    except (OSError, ValueError):
        return None
    return status.st_size if stat.S_ISREG(status.st_mode) else None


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


def _reader_place(file: Any) -> int | None:
    try:
        return int(file.tell())
    except (OSError, ValueError):  # It is closed, or a text file in the middle of a loop.
        return None


def _reader_change(file: Any, before: int | None) -> int | None:
    now = _reader_place(file)
    if now is None and before is not None and not file.closed:
        raise Unsaveable("left a loop over a file of the script's part way")
    return None if now == before else now


def _rows_apply(reader: Any, line: int) -> None:
    while reader.line_num < line:
        next(reader)


def _array_copy(array: Any) -> Any:
    items = array.size if hasattr(array, "size") else len(array)
    return array.__copy__() if items * array.itemsize <= _LARGEST_ARRAY else None


def _array_change(array: Any, before: Any) -> Any:
    return None if before is None or array.tobytes() == before.tobytes() else array.__copy__()


def _array_apply(array: Any, now: Any) -> None:
    array[... if hasattr(array, "shape") else slice(None)] = now


def _queue_change(queue: Any, before: list[Any]) -> tuple[Any, int] | None:
    """With other threads about, a change may be theirs, and they will make it again."""
    change = None if other_threads() else _sequence_change(queue.queue, before)
    return change and (change, queue.unfinished_tasks)


def _queue_apply(queue: Any, change: tuple[Any, int]) -> None:
    _sequence_apply(queue.queue, change[0])
    queue.unfinished_tasks = change[1]


def _credentials(client: Any) -> object:
    cookies = getattr(client.cookies, "jar", client.cookies)
    return [(cookie.name, cookie.value) for cookie in cookies], dict(client.headers)


def _client_change(client: Any, before: object) -> None:
    if _credentials(client) != before:
        raise Unsaveable("changed an HTTP client's cookies or headers, which are never stored")


def _database_rows(connection: Any) -> int | None:
    try:
        return int(connection.total_changes)
    except Exception:  # It is closed, or belongs to another thread.
        return None


def _database_change(connection: Any, before: int | None) -> None:
    if _database_rows(connection) not in (before, None) and (
        connection.in_transaction or not tuple(connection.execute("pragma database_list").fetchone())[2]
    ):
        raise Unsaveable("changed a SQLite database that is in memory or not committed")


def _cache_change(cached: Any, before: int) -> None:
    if cached.cache_info().misses != before:
        raise Unsaveable("filled the cache of a side effect, which would be made again")


def _iterator_place(iterator: Any) -> object:
    frame = getattr(iterator, "gi_frame", None)
    if frame:
        return frame.f_lasti, [id(value) for value in frame.f_locals.values()]
    return iterator.__length_hint__() if hasattr(iterator, "__length_hint__") else None


def _iterator_change(iterator: Any, before: object) -> int | None:
    now = _iterator_place(iterator)
    if now == before:
        return None
    if isinstance(now, int):
        return now
    raise Unsaveable("advanced a generator of the script's")


def _iterator_apply(iterator: Any, left: int) -> None:
    for _ in range(iterator.__length_hint__() - left):
        next(iterator)


SEQUENCE = Kind(lambda items: list(items) if len(items) <= _COPIED else len(items), _sequence_change, _sequence_apply)
MAPPING = Kind(
    lambda items: dict(items.items()) if len(items) <= _COPIED else len(items), _mapping_change, _mapping_apply
)
SET = Kind(set, lambda items, before: None if items == before else (before - items, items - before), _set_apply)
SLOT = Kind(peek, _slot_change, _slot_apply)
RANDOM = _whole(lambda generator: generator.getstate(), lambda generator, state: generator.setstate(state))
SHARED_RANDOM = _whole(_shared_random, lambda _, state: __import__("random")._inst.setstate(state))
ENVIRONMENT = Kind(lambda _: dict(os.environ), _environment_change, lambda _, now: _mapping_apply(os.environ, now))
WORKING_FOLDER = Kind(lambda _: os.getcwd(), _folder_change, _folder_apply)
COUNT = _whole(repr, _count_apply)
BYTES = _whole(lambda data: bytes(data[:_COPIED]), lambda data, start: data.__setitem__(slice(_COPIED), start))
MEMORY_FILE = _whole(lambda file: None if file.closed else (file.getvalue(), file.tell()), _memory_apply)
FILE = Kind(_file_size, _file_change, _file_apply)
READER = Kind(_reader_place, _reader_change, lambda file, place: file.seek(place))
CSV_READER = _whole(lambda reader: reader.line_num, _rows_apply)
ARRAY = Kind(_array_copy, _array_change, _array_apply)
QUEUE = Kind(lambda queue: list(queue.queue), _queue_change, _queue_apply)
CLIENT = Kind(_credentials, _client_change, lambda client, change: None)
DATABASE = Kind(_database_rows, _database_change, lambda connection, change: None)
CACHED_EFFECT = Kind(lambda cached: cached.cache_info().misses, _cache_change, lambda cached, change: None)
ITERATOR = Kind(_iterator_place, _iterator_change, _iterator_apply)
