"""Finds a cluster's runs by the words of their id, script, arguments and submitter, a page at a time."""

from __future__ import annotations

import re
from collections.abc import Sequence
from itertools import product
from typing import Any, NamedTuple

from psycopg.sql import Literal

from lookahead.core.callers import prefix_of
from lookahead.store.base import Run
from lookahead.store.cipher import Cipher
from lookahead.store.postgres import RUN_COLUMNS, PostgresStore, run_of
from lookahead.store.primary import Lane
from lookahead.store.teams import is_of

FIELDS = ("id", "script", "argument", "submitter")
ORDERS = ("newest", "oldest", "longest", "shortest")
MOST_WORDS = 200  # Of each field.
_WORD, _LONGEST_WORD = re.compile(r"[^\W_]+"), 64
_NEARBY = 2000  # So many runs are read in order before the index is asked. That fills a page for any common word.
_FURTHER = 10  # Or this many times as many, if the first ones show that those would fill it.
_FILL_PAGE = 500
_COMMON = """
    SELECT term FROM unnest(%b::text[]) term, (
        SELECT (SELECT words FROM words WHERE run = id) FROM runs ORDER BY submitted DESC LIMIT 200
    ) newest GROUP BY term HAVING avg((words @@ term::tsquery)::int) > 0.5
"""
_MICROSECONDS = "{} * interval '1 microsecond'"


class Cursor(NamedTuple):
    """Where the next page begins. Times are in microseconds."""

    now: int  # When the first page was read. The durations of active runs are counted up to then.
    value: int
    run: str


class Query(NamedTuple):
    text: str = ""  # Each of its words must begin a word of the run.
    field: str = ""  # One of FIELDS, or any.
    state: str = ""  # Or several, as in "failed or cancelled".
    order: str = "newest"
    after: Cursor | None = None
    team: str | None = None  # None is any.

    @property
    def states(self) -> list[str]:
        return self.state.split(" or ") if self.state else []


def _words(text: str) -> list[str]:
    return list(dict.fromkeys(word[:_LONGEST_WORD] for word in _WORD.findall(text.casefold())))[:MOST_WORDS]


def words_of(run: str, script: str, args: Sequence[str], submitter: str, cipher: Cipher) -> list[str]:
    fields = run, script, " ".join(args)[: MOST_WORDS * _LONGEST_WORD], submitter
    return [
        _forms(field, word, cipher)[-1] for field, text in zip(FIELDS, fields, strict=True) for word in _words(text)
    ]


def _forms(field: str, word: str, cipher: Cipher) -> list[str]:
    """In clear, after the number of its field. An argument may be a secret, so it also has forms that hide it."""
    clear = f"{FIELDS.index(field)}{word}"
    return [clear, *(f"{len(FIELDS)}{form}" for form in cipher.blind(word))] if field == "argument" else [clear]


def _terms(query: Query, cipher: Cipher) -> list[str]:
    """Return a tsquery for each word. A word has only letters and digits, so it cannot leave its quotes."""
    fields = [field for field in FIELDS if query.field in ("", field)]
    choices = (
        " | ".join(f"'{form}':*" for field in fields for form in _forms(field, word, cipher))
        for word in _words(query.text)
    )
    return [f"({choice})" for choice in choices]


def _wanted(query: Query, cipher: Cipher) -> str:
    return " & ".join(_terms(query, cipher))


def _beyond_prefix(query: Query, cipher: Cipher) -> str:
    """Return SQL that leaves out the runs which match only by their team's prefix. That is indexed with their ids."""
    prefix, conditions = prefix_of(query.team or ""), []
    for word in _words(query.text) if query.field in ("", "id") else ():
        if any(hidden.startswith(word) for hidden in _words(prefix)):
            choices = [f"substr(id, {len(prefix) + 1}) ~* '(^|[^[:alnum:]]){word}'"]
            if not query.field:
                others = " | ".join(f"'{form}':*" for field in FIELDS[1:] for form in _forms(field, word, cipher))
                choices.append(f"(SELECT words @@ {Literal(others).as_string()}::tsquery FROM words WHERE run = id)")
            conditions.append(f" AND ({' OR '.join(choices)})")
    return "".join(conditions)


def _ordered(query: Query, source: str, limit: int) -> str:
    """The `id` and the sort `value` of the first rows of `source` after the cursor."""
    way, sign = ("DESC", "<") if query.order in ("newest", "longest") else ("ASC", ">")
    if query.order in ("newest", "oldest"):
        parts, origin = {"submitted": "true"}, "to_timestamp(0) + "
    else:
        now = f"coalesce(to_timestamp(0) + {_MICROSECONDS.format('%(now)s::bigint')}, now())"
        parts = {"ended - submitted": "ended IS NOT NULL", f"{now} - submitted": "state IN ('queued', 'running')"}
        origin = ""
    selects, start = [], origin + _MICROSECONDS.format("%(value)s::bigint")
    states = [f" AND state = %(state{number})s" for number in range(len(query.states))] or [""]
    for (value, where), state in product(parts.items(), states):  # Each part can then follow an index.
        where += f"{state} AND {is_of(query.team)}"
        if query.after:
            where += f" AND {value} {sign}= {start} AND ({value}, id) {sign} ({start}, %(run)s)"
        order = f"ORDER BY value {way}, id {way} LIMIT {limit}"
        selects.append(f"(SELECT id, {value} AS value FROM {source} WHERE {where} {order})")
    return f"SELECT * FROM ({' UNION ALL '.join(selects)}) parts {order}"


class Search:
    def __init__(self, store: PostgresStore) -> None:
        self._lane, self._cipher = Lane(store.primary, 2), store.cipher

    async def page(self, query: Query, size: int) -> tuple[list[Run], Cursor | None]:
        """The runs, and the start of the next page if there is one."""
        wanted = _wanted(query, self._cipher)
        if query.text.strip() and not wanted:
            return [], None
        if not wanted:
            found = await self._read(query, _ordered(query, "runs", size + 1), size)
        else:
            # PostgreSQL cannot tell how common a prefix is, and either plan takes seconds when it guesses wrong.
            own = _beyond_prefix(query, self._cipher)
            match = f"(SELECT words @@ %(wanted)s::tsquery FROM words WHERE run = id){own}"
            found = []
            for reach in _NEARBY, _FURTHER * _NEARBY:
                nearby = f"SELECT * FROM ({_ordered(query, 'runs', reach)}) nearby WHERE {match}"
                found = await self._read(query, nearby, size)
                if not size / _FURTHER < len(found) <= size:
                    break
            if len(found) <= size:
                matches = f"""(
                    SELECT id, state, submitted, ended, team FROM runs
                    WHERE id = ANY (ARRAY(
                        SELECT run FROM (SELECT * FROM words WHERE words @@ %(rare)s::tsquery OFFSET 0) indexed
                        WHERE words @@ %(wanted)s::tsquery
                    )){own} OFFSET 0
                ) matches"""
                found = await self._read(query, _ordered(query, matches, size + 1), size, await self._rare(query))
        if len(found) <= size:
            return [run_of(row, self._cipher) for row in found], None
        last = found[size - 1]
        return [run_of(row, self._cipher) for row in found[:size]], Cursor(
            query.after.now if query.after else last[-2], last[-1], last[0]
        )

    async def _rare(self, query: Query) -> str:
        """Choose the words to ask the index for. It would list every run that has a common one, such as "py"."""
        terms = _terms(query, self._cipher)
        common = {term for (term,) in await self._lane.run(_COMMON, [terms], barrier=False)}
        return " & ".join([term for term in terms if term not in common] or terms)

    async def _read(self, query: Query, ordered: str, size: int, rare: str = "") -> list[Any]:
        way = "DESC" if query.order in ("newest", "longest") else "ASC"
        values = {"wanted": _wanted(query, self._cipher), "rare": rare, "now": None}
        values |= {f"state{number}": state for number, state in enumerate(query.states)}
        return await self._lane.run(
            f"""
            SELECT {RUN_COLUMNS}, (extract(epoch FROM now()) * 1e6)::bigint, (extract(epoch FROM value) * 1e6)::bigint
            FROM (SELECT * FROM ({ordered}) found ORDER BY value {way}, id {way} LIMIT {size + 1}) page
            JOIN runs USING (id) ORDER BY value {way}, id {way}
            """,
            values | (query.after._asdict() if query.after else {}),
            barrier=False,
        )

    async def fill_in(self) -> bool:
        """Index some of the runs that an older release stored. Returns whether there were any."""
        found = await self._lane.run(
            "SELECT id, title, submitter FROM runs "
            f"WHERE id = ANY (ARRAY(SELECT run FROM words WHERE words IS NULL LIMIT {_FILL_PAGE}))",
            barrier=False,
        )
        if found:
            texts = [
                " ".join(words_of(run, *self._cipher.title(run, title), submitter, self._cipher))
                for run, title, submitter in found
            ]
            await self._lane.run(
                "UPDATE words SET words = array_to_tsvector(string_to_array(text, ' ')) "
                "FROM unnest(%b::text[], %b::text[]) made (id, text) WHERE run = id",
                [[row[0] for row in found], texts],
                barrier=False,
            )
        return bool(found)
