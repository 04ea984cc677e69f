"""What the text of a statement or a script says about its transaction."""

from __future__ import annotations

import re
from functools import lru_cache
from sqlite3 import complete_statement
from zlib import crc32

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Iterator

ROW_VERBS = "insert", "update", "delete", "replace"
COMMITS = "commit", "end", "release"

_VERB = re.compile(r"(?s)(?:\s|--[^\n]*|/\*.*?\*/)*(\w*)")
_READS = "select", "values", "explain", "attach", "detach", "begin", "savepoint", "rollback", *COMMITS, ""


@lru_cache(1024)
def describe(sql: str) -> tuple[str, int, bool]:
    """Its verb, its checksum, and whether it may write."""
    verb = _VERB.match(sql)[1].lower()  # type: ignore[index]
    if verb == "with":
        writes = bool(re.search(r"(?i)\b(insert|update|delete|replace)\b(?!\s*\()", sql))
    else:
        writes = verb not in _READS and (verb != "pragma" or bool(re.search(r"(?i)(_version|_id)\s*[=(]", sql)))
    return verb, crc32(sql.encode(errors="replace")), writes


def may_write(method: str, sql: str) -> bool:
    return method == "executescript" or describe(sql)[2]


def savepoint_of(sql: str) -> str:
    """Return the name that a SAVEPOINT, RELEASE or ROLLBACK statement ends with."""
    return str(re.findall(r"\w+", sql.lower())[-1])


def split(script: str) -> Iterator[str]:
    sql = ""
    for piece in script.split(";"):
        if complete_statement(sql := f"{sql}{piece};"):
            yield sql
            sql = ""


def ends_transaction(sql: str) -> bool:
    verb = describe(sql)[0]
    return verb in ("commit", "end") or (verb == "rollback" and not re.search(r"(?i)\bto\b", sql))


def at_last_begin(script: str) -> tuple[str, str]:
    """A script that has begun a transaction and left it open: what came before, and the rest, or nothing if unclear."""
    statements, start = list(split(script)), None
    for at, sql in enumerate(statements):
        verb = describe(sql)[0]
        if verb in ("begin", "savepoint") and start is None:
            start = at
        elif verb == "release" and start is not None and describe(statements[start])[0] == "savepoint":
            return script, ""
        elif ends_transaction(sql):
            start = None
    return (script, "") if start is None else ("".join(statements[:start]), "".join(statements[start:]))
