"""Follows a statement into the functions, views and triggers that its server has, to see what else it may have done.

The server is asked once, when a resumed run is about to use a connection, so a run that never crashes pays nothing.
Names are matched in every schema, and code that cannot be read may have done anything.
"""

from __future__ import annotations

import re
from collections import defaultdict
from collections.abc import Iterable
from typing import Any, NamedTuple

from lookahead.script.boundary.drivers import statements
from lookahead.script.boundary.drivers.statements import MYSQL, POSTGRES

# Each row is a name, when it counts, and code. It counts if it is called, named, written, or filled with new rows.
# The server lets a function that is not volatile make no SET and no write, so it may build SQL.
# In place of code, "?" may do anything, and "!" does something that a rollback does not undo. A "table" has no code.
QUERIES = {
    POSTGRES: [
        """
        select proname::text, 'called', case
            when nspname = 'pg_catalog' then '!' when lanname not in ('sql', 'plpgsql') then '?'
            when provolatile <> 'v' and prosrc <> '' then replace(lower(prosrc), 'execute ', '')
            when prosrc = '' then pg_catalog.pg_get_functiondef(p.oid) else prosrc end
        from pg_catalog.pg_proc p join pg_catalog.pg_namespace n on n.oid = pronamespace
            join pg_catalog.pg_language l on l.oid = prolang
        where nspname <> 'information_schema' and (lanname not in ('c', 'internal') or prorettype <> 'trigger'::regtype)
            and (provolatile = 'v' or (nspname <> 'pg_catalog' and lanname in ('sql', 'plpgsql')))
        union all select relname::text, 'named', pg_catalog.pg_get_ruledef(r.oid)
        from pg_catalog.pg_rewrite r join pg_catalog.pg_class c on c.oid = ev_class
            join pg_catalog.pg_namespace n on n.oid = relnamespace
        where nspname not in ('pg_catalog', 'information_schema')
        union all select relname::text, 'written', pg_catalog.quote_ident(proname) || '()'
        from pg_catalog.pg_trigger join pg_catalog.pg_class c on c.oid = tgrelid
            join pg_catalog.pg_proc p on p.oid = tgfoid
        where not tgisinternal
        union all select relname::text, 'written', 'now'  -- A default that uses it, or calls a function that may.
        from pg_catalog.pg_attrdef d join pg_catalog.pg_class c on c.oid = adrelid
        where adbin::text ~ 'SQLVALUEFUNCTION' or exists (
            select from pg_catalog.regexp_matches(adbin::text, ':funcid ([0-9]+)', 'g') as called (id)
                join pg_catalog.pg_proc p on p.oid = id[1]::oid
            where proname in ('now', 'transaction_timestamp') or prosrc !~ '^[a-z0-9_]+$')
        union all select relname::text, 'table', '' from pg_catalog.pg_class where relkind in ('r', 'p', 'f')
        """
    ],
    MYSQL: [
        """
        select table_name, 'written', '!'
        from information_schema.tables join information_schema.engines using (engine)
        where transactions <> 'YES' and table_schema not in ('mysql', 'information_schema', 'performance_schema', 'sys')
        """,
        "select table_name, 'table', '' from information_schema.tables where table_type like 'BASE TABLE'"
        " and table_schema not in ('mysql', 'information_schema', 'performance_schema', 'sys')",
        "select table_name, 'filled', column_default from information_schema.columns"
        " where column_default like '%nextval(%' and table_schema not in ('information_schema', 'performance_schema')",
        "select table_name, 'named', view_definition from information_schema.views where table_schema <> 'sys'",
        "select event_object_table, 'written', action_statement from information_schema.triggers",
        "select routine_name, 'called', routine_definition from information_schema.routines",
    ],
}
_UNDONE_BY_ROLLBACK = re.compile(
    r"random\w*|gen_random_\w+|gen_salt|pgp_\w+|uuid_generate_\w+|uuidv\d|clock_timestamp|timeofday|(next|curr|last)val"
    r"|pg_sleep\w*|pg_notify|pg_(try_)?advisory_\w+|set_config|setseed|pg_\w+_size|lo_(?!export)\w+|lo(read|write)"
    r"|system|bernoulli|pg_is_in_recovery|pg_(current|last|stat_get|blocking)_\w+|current_query|array_(shuffle|sample)"
)
_NEXT_STATEMENT = re.compile(r";|\b(?:begin|then|else|loop|do)\b")
_SETS = {
    POSTGRES: re.compile(
        r"^(set(?! (local|constraints|transaction)\b)|reset|listen|load|prepare|discard)\b"
        r"|\bset_config\b(?!.*true ?\)$)"
    ),
    MYSQL: re.compile(r"^(set(?! new ?\.)|prepare|handler)\b|@"),
}
_DYNAMIC = re.compile(r"\bexecute\b")
_OUTLASTS = re.compile(r"\bcopy\b.*\b(program|to) ''|\binto (outfile|dumpfile)\b|\bsetval\b")
_DRAWS = re.compile(r"\bnext value for\b|\bnextval\b")
_WRITES = re.compile(r"\b(insert|update|delete|merge|replace|truncate|copy|load)\b")
_BLOCK = re.compile(r"do( language plpgsql)? ''( language plpgsql)?")
_NAMES_CODE = re.compile(r"(create( or replace)?|drop|alter|comment on) (function|procedure)\b")  # And calls none.


class Use(NamedTuple):
    """What some code mentions, and what it does by itself."""

    names: frozenset[str] = frozenset()
    calls: frozenset[str] = frozenset()
    writes: bool = False
    leaves: bool = False  # Something in the session.
    outlasts: bool = False  # A rollback.
    draws: bool = False  # From a sequence.


_ANYTHING = Use(leaves=True, outlasts=True)


def use_of(text: str, dialect: str) -> Use:
    """For a statement of the script's. `classify` tells what that leaves by itself."""
    words = statements.bare(text, dialect)
    if dialect != POSTGRES:
        return _mentions(words)
    uses, strings, place = [], statements.strings_of(text) if re.search(r"(^|; ?)do\b", words) else [], 0
    for part in map(str.strip, words.split(";")):
        if re.match(r"do\b", part):
            uses.append(_use_of_code(strings[place], dialect) if _BLOCK.fullmatch(part) else _ANYTHING)
        elif not _NAMES_CODE.match(part):
            uses.append(_mentions(part))
        place += part.count("''")
    return _together(uses)


def _together(uses: list[Use]) -> Use:
    names, calls, *flags = zip(Use(), *uses, strict=True)
    return Use(frozenset().union(*names), frozenset().union(*calls), *map(any, flags))


def _mentions(words: str) -> Use:
    calls = {*statements.CALLED.findall(words), *re.findall(r"\bcall (?:\w+ ?\. ?)?(\w+)", words)}
    names = frozenset(re.findall(r"\b[^\W\d]\w*", words))
    writes, outlasts, draws = (bool(form.search(words)) for form in (_WRITES, _OUTLASTS, _DRAWS))
    return Use(names, frozenset(calls), writes, False, outlasts, draws)


def _use_of_code(code: str | None, dialect: str) -> Use:
    if code == "!":
        return Use(outlasts=True)
    if not code or code == "?" or _DYNAMIC.search(words := statements.bare(code, dialect)):
        return _ANYTHING
    parts = [part.strip() for part in _NEXT_STATEMENT.split(words)]
    leaves = any(_SETS[dialect].search(part) or statements.UNIQUE[dialect].search(part) for part in parts)
    return _mentions(words)._replace(leaves=leaves)


class Catalog:
    def __init__(self, rows: Iterable[Any], dialect: str) -> None:
        self._dialect = dialect
        self._code: dict[tuple[str, str], list[str | None]] = defaultdict(list)
        for name, when, code in rows:
            if not (when == "called" and code in ("!", "?") and _UNDONE_BY_ROLLBACK.fullmatch(name)):
                self._code[statements.as_word(name), when].append(code)

    def reach(self, use: Use) -> Use:
        """All the code that it may run, taken together."""
        found, seen = [use], set[tuple[str, str]]()
        for one in found:
            keys = {(name, "called") for name in one.calls} | {(name, "named") for name in one.names}
            keys |= {(name, "written") for name in one.names if one.writes or use.writes}
            keys |= {(name, "filled") for name in one.names if not one.names.isdisjoint(("insert", "replace", "load"))}
            for key in keys & self._code.keys() - seen:
                seen.add(key)
                found += [_use_of_code(code, self._dialect) for code in self._code[key]]
        return _together(found)

    def tables(self, use: Use) -> set[str]:
        """Those that it may reach."""
        return {name for name in self.reach(use).names if (name, "table") in self._code}
