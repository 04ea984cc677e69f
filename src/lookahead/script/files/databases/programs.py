"""What a statement reaches, as SQLite itself tells. Its program has all its views, defaults and triggers."""

from __future__ import annotations

from lookahead.core.tuples import NamedTuple
from lookahead.script.files.databases.own_statements import as_text, ask

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any


class Program(NamedTuple):
    writes: set[int]  # These two have places in `pragma database_list`.
    reads: set[int]
    calls: set[str]  # The names of functions.
    reads_virtual: bool  # A virtual table may give anything.


def program_of(connection: Any, sql: str, values: Any) -> Program | None:
    """Return None if SQLite cannot compile it now. Only the number or the names of the `values` are used."""
    try:
        nulls = _Nulls() if isinstance(values, dict) else [None] * len(values)
        steps: list[Any] = [(as_text(step[1]), *step[2:6]) for step in ask(connection, f"explain {sql}", nulls)]
    except Exception:
        return None
    return Program(
        {first for name, first, second, _, _ in steps if name == "Transaction" and second},
        {third for name, _, _, third, _ in steps if name in ("OpenRead", "ReopenIdx")},
        {as_text(fourth).partition("(")[0].lower() for name, *_, fourth in steps if name in ("Function", "AggStep")},
        any(name == "VOpen" for name, *_ in steps),
    )


class _Nulls(dict[str, None]):
    def __missing__(self, name: str) -> None:
        return None
