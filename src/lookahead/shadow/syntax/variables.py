"""Compiles loads and stores of names: locals, cells, globals and a comprehension's own."""

from __future__ import annotations

import ast
import builtins
import contextlib
from collections.abc import Callable
from types import CellType
from typing import Any

from lookahead.shadow import redo, undo
from lookahead.shadow.heap import MISSING, fresh, merged, view
from lookahead.shadow.source import span
from lookahead.shadow.state import Frame, S, Site
from lookahead.shadow.syntax.routines import Routine
from lookahead.shadow.values import ALL, Split, identity

Expression = Callable[[Frame], Any]
Store = Callable[[Frame, Any], None]

_spoilt, _builtins = S.spoilt, vars(builtins)


class Variables:
    def __init__(self, routine: Routine) -> None:
        self.routine, code = routine, routine.code
        is_module = code.co_name == "<module>"
        self.cells = frozenset(() if is_module else code.co_cellvars + code.co_freevars)
        self.locals = frozenset(() if is_module else code.co_varnames)
        self.renamed: dict[str, str] = {}  # A comprehension's variables live in its function's frame.
        self._owner = routine.source.owner.get(routine.node, "").lstrip("_")

    def site(self, node: Any, prior: float = 0.5) -> Site:
        source = self.routine.source
        name = f"{source.version}:{node.lineno}:{node.col_offset}:{node.end_lineno}:{node.end_col_offset}"
        site = Site(name, f"{source.name}:{node.lineno}", source.is_script, prior)
        site.is_awaited = isinstance(node, ast.Call) and span(node) in self.routine.awaited
        site.is_returned = isinstance(node, ast.Call) and span(node) in self.routine.returned
        return site

    def mangled(self, name: str) -> str:
        return f"_{self._owner}{name}" if self._owner and name.startswith("__") and not name.endswith("__") else name

    def _Name(self, node: ast.Name) -> Expression:
        name = self.renamed.get(node.id) or self.mangled(node.id)

        def load_global(f: Frame) -> Any:
            value = f.globals.get(name, MISSING)
            if value is MISSING and (value := _builtins.get(name, MISSING)) is MISSING:
                return _unbound(name)
            return view(value) if type(value) is Split or (_spoilt and identity(value) in _spoilt) else value

        def load_local(f: Frame) -> Any:
            try:
                value = f.vars[name]
            except KeyError:
                return load_global(f)
            return view(value) if type(value) is Split or (_spoilt and identity(value) in _spoilt) else value

        def load_cell(f: Frame) -> Any:
            try:
                return view(f.vars[name].cell_contents)
            except (KeyError, ValueError):
                return load_global(f)

        if node.id in self.renamed:
            return load_local
        return load_cell if name in self.cells else load_local if name in self.locals else load_global

    def local_variables(self, f: Frame) -> dict[str, Any]:
        """`locals()`."""
        if self.routine.code.co_name == "<module>":
            return f.globals
        found = {}
        for slot, value in f.vars.items():
            with contextlib.suppress(ValueError):  # An empty cell.
                found[slot.partition(".")[0]] = view(value.cell_contents if type(value) is CellType else value)
        return fresh({name: value for name, value in found.items() if name})  # type: ignore[no-any-return]

    def is_global(self, written: str) -> bool:
        return written not in self.renamed and not {self.mangled(written)} & (self.cells | self.locals)

    def store_name(self, written: str) -> Store:
        name = self.renamed.get(written) or self.mangled(written)
        is_own = name in self.routine.code.co_cellvars

        def store_item(f: Frame, value: Any) -> None:
            f.vars[name] = value

        def store_local(f: Frame, value: Any) -> None:
            f.vars[name] = value if S.guard == f.entry else merged(value, f.vars.get(name, MISSING), f.entry)

        def store_cell(f: Frame, value: Any) -> None:
            cell = f.vars.setdefault(name, CellType())
            undo.before_attribute(cell, "cell_contents")
            try:
                cell.cell_contents = merged(value, cell.cell_contents, f.entry if is_own else ALL)
            except ValueError:
                cell.cell_contents = value

        def store_global(f: Frame, value: Any) -> None:
            redo.change(set_global, f.globals, name, value)

        if written in self.renamed:
            return store_item
        return store_cell if name in self.cells else store_local if name in self.locals else store_global


def get_global(namespace: dict[str, Any], name: str) -> Any:
    return view(namespace[name]) if name in namespace else _unbound(name)


def set_global(namespace: dict[str, Any], name: str, value: Any) -> None:
    undo.before_store(namespace, name)
    namespace[name] = merged(value, namespace.get(name, MISSING), ALL)


def _unbound(name: str) -> Any:
    """Local work that was skipped may have been what sets it."""
    return S.stop(f"the shadow has no value for {name}")
