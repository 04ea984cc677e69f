"""pandas. A cell with no value yet holds a `Hole`, so work on the other rows and columns can go on."""

from __future__ import annotations

import functools
from collections.abc import Callable
from typing import Any, NoReturn

from lookahead.shadow import heap, undo
from lookahead.shadow.calls import call_back, try_call
from lookahead.shadow.heap import fresh, scope_of, spoil, view
from lookahead.shadow.iteration import Generator, drain
from lookahead.shadow.models.registry import model, natively, tolerate
from lookahead.shadow.state import S
from lookahead.shadow.values import ABSTRACT, OPERATORS, Blocked, Unknown, identity
from lookahead.shadow.worlds import deps_of, is_known, openers


class Hole:
    """To pandas a scalar, which it can move about but not use. The interpreter reads it as an `Unknown`."""

    def __init__(self, deps: int) -> None:
        self._deps = deps
        S.holes |= deps
        S.spoilt[identity(self)] = Unknown(deps)
        S.kept_alive.append(self)

    def _block(self, *args: Any) -> NoReturn:
        raise Blocked(self._deps)


for _name in [*"bool str repr format hash int float round neg abs invert eq ne lt le gt ge".split(), *OPERATORS]:
    setattr(Hole, f"__{_name}__", Hole._block)


def _cell(value: Any) -> Any:
    return value if is_known(value) else Hole(deps_of(value))


def _apply(method: Any, table: Any, function: Any = None, /, *args: Any, **kwargs: Any) -> Any:
    if type(function) in ABSTRACT or not callable(function):
        return natively(method, table, *[function] * (function is not None), *args, **kwargs)

    def each(*values: Any, **named: Any) -> Any:
        try:
            return _cell(call_back(function, tuple(map(view, values)), named))
        except Blocked as blocked:
            return Hole(blocked.deps)

    return fresh(try_call(lambda *args, **kwargs: method(table, each, *args, **kwargs), *args, **kwargs))


def _store(target: Any, key: Any, value: Any) -> None:
    """`target` is a data frame, or one of its indexers such as `loc`."""
    table = target if hasattr(type(target), "columns") else target.obj
    is_one_cell = type(key) is tuple and list(map(type, key)) == [int, int]
    if type(target).__name__ == "_iLocIndexer" and is_one_cell and table.index.is_unique:
        target, key = table.loc, (table.index[key[0]], table.columns[key[1]])
    rows, column = (None, key) if table is target else key if type(key) is tuple and len(key) == 2 else (key, None)
    everywhere = not scope_of(table) & ~S.guard and S.murky is None
    undo.before_change(table)
    if type(column) is list and rows is None and is_known(column) and not is_known(value):
        table[column] = Hole(deps_of(value))
    elif everywhere and is_known(key) and (is_known(value) or hasattr(type(value), "iloc")):
        target[key] = value
    elif type(column) is str and hasattr(type(table), "columns"):
        hole = Hole(deps_of((key, value)) | (0 if everywhere else S.doubt))
        if rows is None or not is_known(rows) or column not in table:
            table[column] = hole
        else:
            table[column] = table[column].astype(object)
            target[key] = hole
    else:
        spoil(table, deps_of((key, value)), done=False)


def _map_cells(value: Any, depth: int, fill: Callable[[Any], Any]) -> Any:
    """Rows or columns, with `fill(cell)` for each cell."""
    kind = type(value)
    if not depth:
        return fill(value)
    if kind not in (list, tuple, dict) or heap.has_gaps(value):
        return value
    if kind is dict:
        return {name: _map_cells(item, depth - 1, fill) for name, item in value.items()}
    return kind(_map_cells(item, depth - 1, fill) for item in value)


def _construct(kind: type, data: Any = None, *args: Any, **kwargs: Any) -> Any:
    data = drain(data) if type(data) is Generator else data
    if is_known(data) or not is_known(_map_cells(data, 2, lambda cell: None)):
        return natively(kind, data, *args, **kwargs)
    return fresh(try_call(kind, _map_cells(data, 2, _cell), *args, **kwargs))


def _cells(series: Any) -> list[Any]:
    return series.tolist() if S.holes and series.dtype == object else []


def model_pandas(pandas: Any) -> None:
    series, frame, indexing = pandas.Series, pandas.DataFrame, pandas.core.indexing
    for kind in (series, frame, pandas.core.groupby.SeriesGroupBy, pandas.core.groupby.DataFrameGroupBy):
        for name in ("apply", "map", "aggregate", "transform"):
            if method := getattr(kind, name, None):  # tqdm adds a twin with a progress bar.
                model(method, getattr(kind, f"progress_{name}", None))(functools.partial(_apply, method))
    model(frame)(functools.partial(_construct, frame))
    tolerate(series.tolist, series.to_dict, series.items, series.get, series.head, series.copy)
    for kind in (frame, indexing._LocIndexer, indexing._AtIndexer):
        heap.stores[kind.__setitem__] = _store
    openers[series] = _cells
    strings = vars(series)["str"]

    def text_methods(column: Any) -> Any:
        """They would turn a hole into a missing value."""
        if not is_known(column):
            raise Blocked(deps_of(column))
        return strings.__get__(column, series)

    series.str = property(text_methods)
