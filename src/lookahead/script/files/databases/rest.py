"""Where a loop over a query goes on, when the query has to be run again for the rows that were not fetched."""

from __future__ import annotations

import gc
import re
from collections import Counter
from contextlib import suppress
from functools import lru_cache

from lookahead.script.files.databases.own_statements import ask

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Iterable, Sequence
    from typing import Any

    Edit = tuple[frozenset[str], tuple[str, str, Any] | None]

_FILTERS = frozenset({"where", "join", "having", "except", "intersect", "order"})
_LIMIT = re.compile(r"(?i)\blimit\s+(\d+|\?|[:@$]\w+)(?:\s+offset\s+0)?[\s;]*$")
TEXTS = re.compile(r"'[^']*'|\b\d+\b")
_ONE_VALUE = re.compile(
    r'(?is)\s*update\s+"?(\w+)"?\s+set\s(.*)\swhere\s+"?(\w+)"?\s*=\s*(\?|:\w+|\d+)(\s+and\s.*|[\s;]*)'
)
_SCHEMA = "select name, type from sqlite_master"
_UNIQUE = """
    select min(name) from pragma_table_info(:table) where pk having count(*) = 1
    union select min(info.name) from pragma_index_list(:table) list, pragma_index_info(list.name) info
    where list."unique" and not list.partial group by list.name having count(*) = 1
"""


def edit_of(sql: str, values: Any) -> Edit:
    """The words of a statement that may write. If it updates the rows with one value: its table, column and value."""
    words, match = _words(TEXTS.sub("", sql)), _ONE_VALUE.fullmatch(sql)
    if match and words.isdisjoint(("or", "select", "from")) and not re.search(r"--|/\*|\?\d", sql):
        given, before = match[4], TEXTS.sub("", match[2])
        with suppress(LookupError, TypeError):
            value = int(given) if given.isdigit() else values[before.count("?") if given == "?" else given[1:]]
            if type(value) in (int, str) and not re.search(r"[':@$]" if given == "?" else "'", before):
                return words, (match[1].lower(), match[3].lower(), value)
    return words, None


@lru_cache(1024)
def _words(text: str) -> frozenset[str]:
    """Of a statement with no constants. A column that it sets is there with an equals sign too."""
    words = set(re.findall(r"\w+", text := text.lower()))
    for assignments in re.findall(r"(?s)\bset\b(.*?)(?:\bwhere\b|;|$)", text):
        words.update(f"{name}=" for name in re.findall(r"(\w+)[\"`\]]?\s*=", assignments))
    return frozenset(words)


def words_of(edits: Iterable[Edit]) -> set[str]:
    return set().union(*{words for words, _ in edits})


def beyond(connection: Any, sql: str, edits: list[Edit], key: str, had: list[Any]) -> set[str]:
    """The words of those `edits` that may bear on other rows of a query of one table than those that it has `had`.

    The `key` is a unique column.
    """
    kinds = {str(name).lower(): kind for name, kind in ask(connection, _SCHEMA)}
    words = _words(TEXTS.sub("", sql))
    if "trigger" in kinds.values() or "view" in map(kinds.get, words) or "over" in words or len(words & {*kinds}) != 1:
        return words_of(edits)
    (table,) = words & {*kinds}
    own = {(table, key.lower(), value) for value in had if type(value) in (int, str)}
    return words_of(one for one in edits if one[1] not in own and table in one[0])


def rows_after(known: list[Any], rows: list[Any], key: int | None, may_have_left: bool) -> list[Any] | None:
    """Those of `rows` that follow the `known` ones, or None if that cannot be told. `key` is a unique column.

    The run may have changed the rows that it has had, and the first of them `may_have_left` the query.
    """
    old, new = ([repr(row if key is None else row[key]) for row in some] for some in (known, rows))
    if key is None and not may_have_left:
        distinct = [one for one in zip(*rows, strict=True) if len(set(map(repr, one))) == len(rows)]
        starts_alike = any(had == one[: len(known)] for had in zip(*known, strict=True) for one in distinct)
        if starts_alike or new[: len(old)] == old:
            return rows[len(old) :]
    starts = (at for at in range(len(old)) if old[at : at + 1] == new[:1] and old[at:] == new[: len(old) - at])
    start = next(starts, len(old))
    if start and not set(old[:start]).isdisjoint(new):
        return None
    if key is None and (start or may_have_left):
        if len(set(old)) < len(old) or len(set(new)) < len(new):  # Equal rows cannot be told apart.
            return None
        for gone, column in zip(zip(*known[:start], strict=True), zip(*rows, strict=True), strict=False):
            values = set(map(repr, column))
            if len(values) == len(rows) and not values.isdisjoint(map(repr, gone)):  # It may be the same row, changed.
                return None
    return rows[len(old) - start :]


def within_limit(sql: str, values: Any, had: int, after: list[Any]) -> list[Any] | None:
    """The rows that the script `had` count against the query's limit, though some have left it. None if unclear."""
    if not re.search(r"(?i)\blimit\b", sql):
        return after
    with suppress(LookupError, TypeError, ValueError):
        given = _LIMIT.search(sql)[1]  # type: ignore[index]
        limit = int(given if given.isdigit() else values[-1] if given == "?" else values[given[1:]])
        return after[: max(limit - had, 0)] if limit >= 0 and len(re.findall(r"(?i)\blimit\b", sql)) == 1 else None
    return None


def is_grouped(sql: str) -> bool:
    return bool(re.search(r"(?i)\bgroup\s+by\b", sql))


def is_running(cursor: Any) -> bool:
    """A cursor lets go of its statement as it gives the last row. Nothing else tells that without taking a step."""
    return any(type(one).__name__ == "Statement" for one in gc.get_referents(cursor))


def without(known: list[Any], rows: list[Any]) -> list[Any]:
    """One row less for each that is known."""
    left, kept = Counter(map(repr, known)), []
    for row in rows:
        left[repr(row)] -= 1
        kept += [row] * (left[repr(row)] < 0)
    return kept


def may_have_left(connection: Any, sql: str, changed: set[str]) -> bool:
    """Whether statements with the words `changed` can have taken rows out of the query."""
    words = set(re.findall(r"\w+", sql.lower()))
    kinds = {str(name).lower(): kind for name, kind in ask(connection, _SCHEMA)}
    tables = words & kinds.keys()
    if "trigger" in kinds.values() or "view" in map(kinds.get, tables):
        return bool(changed)
    return bool(tables & changed and (words & _FILTERS or changed & {"delete", "replace"}))


def touches(connection: Any, sql: str, changed: set[str]) -> bool:
    """Whether statements with the words `changed` can have written to a table that the query reads."""
    kinds = {str(name).lower(): kind for name, kind in ask(connection, _SCHEMA)}
    tables = kinds.keys() & re.findall(r"\w+", sql.lower())
    is_indirect = "trigger" in kinds.values() or "view" in map(kinds.get, tables)
    return bool(changed if is_indirect else tables & changed)


def may_show(connection: Any, sql: str, changed: set[str]) -> bool:
    """Whether statements with the words `changed` can have added rows to the query, or set a column that it shows."""
    tables = {str(name).lower() for name, _ in ask(connection, _SCHEMA)}
    if (tables & changed).isdisjoint(re.findall(r"\w+", sql := sql.lower())):
        return False
    shown = re.split(r"\bfrom\b", sql)[0].replace("(*)", "")
    assigned = {word[:-1] for word in changed if word.endswith("=")}
    return "insert" in changed or bool(assigned if "*" in shown else assigned.intersection(re.findall(r"\w+", shown)))


def key_of(connection: Any, sql: str, columns: Sequence[str]) -> int | None:
    """The place of a column that the schema makes unique, if the query reads one table once."""
    words = re.findall(r"\w+", sql.lower())
    names = {str(name).lower() for name, kind in ask(connection, _SCHEMA) if kind == "table"}
    tables = [word for word in words if word in names]
    if len(set(tables)) != 1 or words.count("select") != 1 or "join" in words:
        return None
    unique = {str(name).lower() for (name,) in ask(connection, _UNIQUE, {"table": tables[0]})} | {"rowid"}
    return next((place for place, name in enumerate(columns) if name.lower() in unique), None)
