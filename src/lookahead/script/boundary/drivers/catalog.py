"""Follows a statement into the functions, views and triggers that its server has, to see what else it may have done.

The server is asked once, when a resumed run is about to use a connection, so a run that never crashes pays nothing.
Names are matched in every schema, and code that cannot be read may have done anything.
"""

from __future__ import annotations

import re
from collections import defaultdict
from collections.abc import Iterable
from functools import lru_cache
from typing import Any, NamedTuple

from lookahead.script.boundary.drivers import statements
from lookahead.script.boundary.drivers.statements import MYSQL, POSTGRES

# Each row is a name, when it counts, and code. It counts if it is called, named, written, filled with new rows, or
# changed in its old ones.
# The server lets a function that is not volatile make no SET and no write, so it may build SQL, and read `ANY_TABLE`.
# In place of code, "?" may do anything, and "!" does something that a rollback does not undo. A "table" has no code.
QUERIES = {
    POSTGRES: [
        """
        select proname::text, 'called', case
            when nspname = 'pg_catalog' then '!' when lanname not in ('sql', 'plpgsql') then '?'
            when provolatile <> 'v' and prosrc <> '' then replace(lower(prosrc), 'execute ', 'from _ ')
            when prosrc = '' then pg_catalog.pg_get_functiondef(p.oid) else prosrc end
        from pg_catalog.pg_proc p join pg_catalog.pg_namespace n on n.oid = pronamespace
            join pg_catalog.pg_language l on l.oid = prolang
        where nspname <> 'information_schema' and (lanname not in ('c', 'internal') or prorettype <> 'trigger'::regtype)
            and (provolatile = 'v' or (nspname <> 'pg_catalog' and lanname in ('sql', 'plpgsql')))
        union all select proname::text, 'called', 'search_path' from pg_catalog.pg_proc where proconfig is not null
        union all select relname::text, 'named', pg_catalog.pg_get_ruledef(r.oid)
        from pg_catalog.pg_rewrite r join pg_catalog.pg_class c on c.oid = ev_class
            join pg_catalog.pg_namespace n on n.oid = relnamespace
        where nspname not in ('pg_catalog', 'information_schema')
        union all select relname::text, 'written', pg_catalog.quote_ident(proname) || '()'
        from pg_catalog.pg_trigger join pg_catalog.pg_class c on c.oid = tgrelid
            join pg_catalog.pg_proc p on p.oid = tgfoid
        where not tgisinternal
        union all select relname::text, 'filled', pg_catalog.pg_get_expr(adbin, adrelid)
        from pg_catalog.pg_attrdef join pg_catalog.pg_class c on c.oid = adrelid
        union all select relname::text, 'filled', typdefault
        from pg_catalog.pg_type t join pg_catalog.pg_attribute on atttypid = t.oid
            join pg_catalog.pg_class c on c.oid = attrelid
        where typdefault is not null
        union all select p.relname::text, 'written', pg_catalog.quote_ident(c.relname)  -- For a partition's triggers.
        from pg_catalog.pg_inherits join pg_catalog.pg_class p on p.oid = inhparent
            join pg_catalog.pg_class c on c.oid = inhrelid
        where c.relhastriggers or c.relhassubclass
        union all select p.relname::text, 'changed', 'delete from ' || pg_catalog.quote_ident(c.relname)
        from pg_catalog.pg_constraint join pg_catalog.pg_class p on p.oid = confrelid
            join pg_catalog.pg_class c on c.oid = conrelid
        where confdeltype in ('c', 'n', 'd') or confupdtype in ('c', 'n', 'd')
        union all select relname::text, 'table', '' from pg_catalog.pg_class where relkind in ('r', 'p', 'f', 'm')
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
        " where (column_default like '%(%' or column_default like 'current%')"
        " and table_schema not in ('mysql', 'information_schema', 'performance_schema', 'sys')",
        "select table_name, 'changed', 'now()' from information_schema.columns where extra like '%on update%'"
        " and table_schema not in ('mysql', 'information_schema', 'performance_schema', 'sys')",
        "select table_name, 'named', view_definition from information_schema.views where table_schema <> 'sys'",
        "select event_object_table, 'written', action_statement from information_schema.triggers",
        "select routine_name, 'called', routine_definition from information_schema.routines",
    ],
}
ANY_TABLE = "_"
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
_TABLE = r"(?:(?:only|table|ignore|low_priority|if|not|exists) )*(?:\w+ ?\. ?)*(\w+)"
_OVERWRITTEN = re.compile(
    rf"\b(?:(?<!for )(?<!key )(?<!do )(?<!on )update|delete from|(?:merge|replace) into|truncate|(?:alter|drop) table) "
    rf"{_TABLE}|\binsert (?:ignore )?into {_TABLE}(?=[^;]*\b(?:do|key) update\b)"
)
_TARGET = re.compile(rf"{_OVERWRITTEN.pattern}|\b(?:into|copy|lock|create(?: \w+)? table|on table) {_TABLE}")
_SELECTS = re.compile(r"\b(from(?! std)|join|using|table|refresh)\b|\bupdate\b[^=(]*,")
_QUALIFIER = re.compile(r"\w+ ?\.")
_CLOCKS = re.compile(
    r"\b(now|\w+_timestamp|timeofday|sysdate|curdate|curtime) ?\( ?\d? ?\)|\bage ?\("
    r"|\b((current|utc)_(timestamp|date|time)|localtime(stamp)?)\b"
)
_COMPARES_CLOCK = re.compile(rf"(^select|\b(where|having|join|when|if))\b[^;]*?({_CLOCKS.pattern})")
_MOMENTS = re.compile(r"(?i)'(now|today|tomorrow|yesterday)'")  # PostgreSQL reads the clock for these.
_STORES = re.compile(
    r"\b(insert|(?<!for )(?<!no key )update|delete|merge|truncate|copy|load|create|alter|drop|refresh|set_config"
    r"|pg_notify)\b|\breplace\b(?! ?\()|^(select|with)\b[^;]*\binto\b"
)
_CLAIMS = re.compile(r"\bfor update\b.*\breturning\b")
_FILLING, _CHANGING = ("insert", "replace", "load", "copy", "default"), ("update", "delete", "truncate", "replace")
_CREATED = {"table": "filled", "view": "named", "domain": "named", "function": "called", "procedure": "called"}
_MOST_REACHED = 1024
_BLOCK = re.compile(r"do( language plpgsql)? ''( language plpgsql)?")
_DEFINES = re.compile(r"create (or replace )?((\w+ )?table(?!.*\bas\b)|view|trigger|rule|domain|policy)\b|grant|revoke")
_NAMES_CODE = re.compile(r"(create( or replace)?|drop|alter|comment on) (function|procedure)\b")  # And calls none.


class Use(NamedTuple):
    """What some code mentions, and what it does by itself."""

    names: frozenset[str] = frozenset()
    calls: frozenset[str] = frozenset()
    sources: frozenset[str] = frozenset()  # The names that may be of tables from which it selects.
    overwrites: frozenset[str] = frozenset()  # The tables whose old rows it may change or delete.
    looks_back: frozenset[str] = frozenset()  # The words by which it asks what earlier statements did.
    writes: bool = False
    leaves: bool = False  # Something in the session.
    outlasts: bool = False  # A rollback.
    draws: bool = False  # From a sequence.
    stores: bool = False  # What it reads may end up in a table or a setting.
    uses_clock: bool = False
    compares_clock: bool = False  # It chooses rows by the time, or shows it.
    claims: bool = False  # It locks the rows that it selects, and shows which it has changed.


_ANYTHING = Use(leaves=True, outlasts=True)


def use_of(text: str, dialect: str) -> Use:
    """For a statement of the script's. `classify` tells what that leaves by itself."""
    return (_cached if len(text) <= statements.LONGEST_CACHED else _use_of)(text, dialect)


def _use_of(text: str, dialect: str) -> Use:
    words = statements.bare(text, dialect)
    if dialect != POSTGRES:
        return _mentions(words, _DEFINES.match(words) is None)
    uses, strings, place = [], statements.strings_of(text) if re.search(r"(^|; ?)do\b", words) else [], 0
    for part in map(str.strip, words.split(";")):
        if re.match(r"do\b", part):
            uses.append(_use_of_code(strings[place], dialect) if _BLOCK.fullmatch(part) else _ANYTHING)
        elif not _NAMES_CODE.match(part):
            uses.append(_mentions(part, _DEFINES.match(part) is None))
        place += part.count("''")
    return _together([*uses, Use(uses_clock=bool(_MOMENTS.search(text)))])


_cached = lru_cache(256)(_use_of)


def _together(uses: list[Use]) -> Use:
    fields: list[Any] = list(zip(Use(), *uses, strict=True))
    joined: list[Any] = [any(field) if type(field[0]) is bool else frozenset().union(*field) for field in fields]
    return Use(*joined)


def _mentions(words: str, is_run: bool = True) -> Use:
    """Unless its code `is_run`, the statement only defines something that has it, such as a view or a default."""
    calls = {*statements.CALLED.findall(words), *re.findall(r"\bcall (?:\w+ ?\. ?)?(\w+)", words)}
    writes, outlasts, draws = (bool(form.search(words)) for form in (_WRITES, _OUTLASTS, _DRAWS))
    use = Use(_names(words), frozenset(calls), writes=writes, outlasts=outlasts, draws=draws)
    if not is_run:
        return use
    parts = (_TARGET.sub(lambda found: "update " * found[0].startswith("update"), part) for part in words.split(";"))
    return use._replace(
        sources=_names(" ".join(_QUALIFIER.sub("", part) for part in parts if _SELECTS.search(part))),
        overwrites=frozenset(map("".join, _OVERWRITTEN.findall(words))),
        looks_back=frozenset(found[0] for found in statements.LOOKS_BACK.finditer(words)),
        stores=bool(_STORES.search(words)),
        uses_clock=(uses_clock := bool(_CLOCKS.search(words))),
        compares_clock=uses_clock and bool(_COMPARES_CLOCK.search(words)),
        claims=bool(_CLAIMS.search(words)),
    )


def _names(words: str) -> frozenset[str]:
    return frozenset(re.findall(r"\b[^\W\d]\w*", words))


def _use_of_code(code: str | None, dialect: str) -> Use:
    if code == "!":
        return Use(outlasts=True)
    if not code or code == "?" or _DYNAMIC.search(words := statements.bare(code, dialect)):
        return _ANYTHING
    parts = [part.strip() for part in _NEXT_STATEMENT.split(words)]
    leaves = any(_SETS[dialect].search(part) or statements.UNIQUE[dialect].search(part) for part in parts)
    return _together([_mentions(words), Use(leaves=leaves, uses_clock=bool(_MOMENTS.search(code)))])


class Catalog:
    def __init__(self, rows: Iterable[Any], dialect: str) -> None:
        self._dialect = dialect
        self._code: dict[tuple[str, str], list[str | None]] = defaultdict(list)
        self._reached: dict[Use, Use] = {}
        for name, when, code in rows:
            if not (when == "called" and code in ("!", "?") and _UNDONE_BY_ROLLBACK.fullmatch(name)):
                self._code[statements.as_word(name), when].append(code)

    def reach(self, use: Use) -> Use:
        """All the code that it may run, taken together."""
        if use not in self._reached:
            if len(self._reached) > _MOST_REACHED:
                self._reached.clear()
            self._reached[use] = self._follow(use)
        return self._reached[use]

    def add_prepared(self, text: str) -> None:
        """Follow the name that this PREPARE gives to a statement."""
        if found := re.match(r"prepare (\w+).*? as (.*)", statements.bare(text, self._dialect)):
            self._code[found[1], "named"].append(found[2])
            self._reached.clear()

    def add_undone(self, text: str) -> None:
        """Follow what this statement had created, which the server has since rolled back."""
        for part in map(str.strip, statements.bare(text, self._dialect).split(";")):
            if found := re.match(rf"create (?:\w+ )*?trigger .*? on {_TABLE}.* execute \w+ (.*)", part):
                self._code[found[1], "written"].append(found[2])
            elif found := re.match(rf"create (?:\w+ )*?({'|'.join(_CREATED)}) {_TABLE}(.+)", part):
                bodies = statements.strings_of(text) if _CREATED[found[1]] == "called" else []
                self._code[found[2], _CREATED[found[1]]] += [found[3], *(one or f"from {ANY_TABLE}" for one in bodies)]
        self._reached.clear()

    def _follow(self, use: Use) -> Use:
        found, seen = [use], set[tuple[str, str]]()
        for one in found:
            keys = {(name, "called") for name in one.calls} | {(name, "named") for name in one.names}
            keys |= {(name, "written") for name in one.names if one.writes or use.writes}
            keys |= {(name, "filled") for name in one.names if not one.names.isdisjoint(_FILLING)}
            keys |= {(name, "changed") for name in one.names if not one.names.isdisjoint(_CHANGING)}
            for key in keys & self._code.keys() - seen:
                seen.add(key)
                found += [_use_of_code(code, self._dialect) for code in self._code[key]]
        return _together(found)

    def tables(self, use: Use) -> frozenset[str]:
        """Those that it may reach."""
        return self.tables_among(self.reach(use).names)

    def tables_among(self, names: frozenset[str]) -> frozenset[str]:
        return frozenset(name for name in names if name == ANY_TABLE or (name, "table") in self._code)
