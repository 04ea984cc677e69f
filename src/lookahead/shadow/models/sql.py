"""What a statement reads and changes, going by its words. A mistake costs a wrong guess."""

from __future__ import annotations

import functools
import re

_TARGET = r"\b(into|delete\s+from|(?<!do )update(?:\s+or\s+\w+)?)\s+(?:main\.)?(\w+)"
_PARAMETER = r"\?|[:@$]\w+"
_ASSIGNED = r"(?:\bset\b|,)\s*(\w+)\s*="
_HANDED_ON = r"^select\b(?!\s+(?:distinct|case)\b)[\w\s.,*]+?\bfrom\b"
_NULL_TEST = r"\w+\s+is\s+(?:not\s+)?null"
_LOOKUP = r"(?s)select\b(?!.*\b(group by\b|count\(|sum\(|avg\()).*\bwhere\b.*(=\s*[?:]|\blimit 1\b)"


@functools.lru_cache(256)
def _bare(sql: str) -> str:
    """With no comment, string or quote, and in lower case."""
    return re.sub(r"""'[^']*'|--.*|["`\[\]]""", "", sql).lower().strip()


def is_query(sql: str) -> bool:
    return _bare(sql).startswith(("select", "with", "(")) and not changed(sql)


def is_lookup(sql: str) -> bool:
    return re.match(_LOOKUP, _bare(sql)) is not None


@functools.lru_cache(256)
def changed(sql: str) -> list[tuple[str, str]]:
    """Tables and their columns. No column means that rows come or go."""
    columns = re.findall(_ASSIGNED, _bare(sql))
    targets = re.findall(_TARGET, _bare(sql))
    return [(table, name) for verb, table in targets for name in (verb.startswith("update") and columns) or [""]]


@functools.lru_cache(1024)
def reads(sql: str, table: str, column: str) -> bool:
    """Whether its outcome depends on this column, or with no column on which rows there are."""
    words = _words(re.sub(_ASSIGNED, " ", _bare(sql)))
    has_column = not column or column in words or re.search(r"(?<!\()\*", sql) is not None
    is_plain_insert = "values" in words and "select" not in words
    return table in words and has_column and not is_plain_insert


@functools.lru_cache(1024)
def looks_inside(sql: str, table: str, column: str) -> bool:
    """Whether it does more with this column than hand out its cells, or see that they are filled."""
    rest = re.sub(f"{_HANDED_ON}|{_ASSIGNED}|{_NULL_TEST}", " ", _bare(sql))
    return reads(sql, table, column) and column in _words(rest)


def _words(text: str) -> set[str]:
    return set(re.findall(r"(?<![:@$\w])\w+", text))


def has_parameter(sql: str, name: str) -> bool:
    return re.search(rf"[:@$]{re.escape(name)}\b", sql) is not None


def destinations(sql: str, names: list[str]) -> dict[int | str, str]:
    """By place or name, the column that each parameter goes straight into. `names` are all of the table's columns."""
    keys: list[int | str] = []

    def number(found: re.Match[str]) -> str:
        keys.append(len(keys) if found[0] == "?" else found[0][1:])
        return f"?{len(keys) - 1}"

    text = re.sub(_PARAMETER, number, _bare(sql))
    pairs = re.findall(rf"{_ASSIGNED}\s*(\?\d+)\s*(?=,|;|where\b|$)", text)
    if insert := re.search(r"(?s)\binto\s+[\w.]+\s*(?:\((.*?)\))?\s*values\s*\((.*)\)", text):
        values = re.sub(r"\([^()]*\)", "", insert[2]).partition(")")[0]
        pairs += zip(insert[1].split(",") if insert[1] else names, values.split(","), strict=False)
    plain = ((column, re.fullmatch(r"\s*\?(\d+)\s*", value)) for column, value in pairs)
    return {keys[int(found[1])]: column.strip().lower() for column, found in plain if found}


def listing(names: list[str], rows: int) -> str:
    """A query that gives its own parameters, as so many rows with these columns."""
    columns = (f"""column{place} as "{name.replace('"', '""')}" """ for place, name in enumerate(names, 1))
    row = f"({', '.join(['?' if rows else 'null'] * len(names))})"
    return f"select {', '.join(columns)} from (values {', '.join([row] * max(rows, 1))}) limit {rows}"
