"""Compiles the statements that bind names and fill containers: assignments, definitions and imports."""

from __future__ import annotations
import __future__

import ast
import contextlib
import copy
import functools
import operator
from collections import deque
from types import CellType, CodeType
from typing import Any

from lookahead.shadow import entries, heap, undo
from lookahead.shadow.calls import adopt, call_at
from lookahead.shadow.comprehensions import Comprehensions
from lookahead.shadow.expressions import OPERATORS, Given
from lookahead.shadow.loops import Block
from lookahead.shadow.models.containers import extend
from lookahead.shadow.state import Frame, S
from lookahead.shadow.values import ALL, Blocked, Unknown
from lookahead.shadow.variables import Expression
from lookahead.shadow.worlds import apply


def nothing(f: Frame) -> None:
    pass


class Bindings(Comprehensions):
    # Assignments.

    def _Assign(self, node: ast.Assign) -> Block:
        produce, stores = self.expression(node.value), [self.target(target) for target in node.targets]

        def run(f: Frame) -> None:
            value = produce(f)
            for store in stores:
                store(f, value)

        return run

    def _AnnAssign(self, node: ast.AnnAssign) -> Block:
        return self._Assign(ast.Assign([node.target], node.value)) if node.value else nothing

    def _AugAssign(self, node: ast.AugAssign) -> Block:
        name = OPERATORS[type(node.op)]
        plain, in_place = getattr(operator, f"__{name}__"), getattr(operator, f"__i{name}__")
        produce, target = self.expression(node.value), copy.copy(node.target)
        steps: list[tuple[str, Expression]] = []
        for field in ("value", "slice"):  # The target's own parts are worked out once.
            if hasattr(target, field):
                held, slot = Given(), f"{field}.{id(node)}"
                held.produce = functools.partial(lambda slot, f: f.vars[slot], slot)
                steps.append((slot, self.expression(getattr(target, field))))
                setattr(target, field, held)
        load, store = self.expression(target), self.target(target)

        def run(f: Frame) -> None:
            for slot, step in steps:
                f.vars[slot] = step(f)
            old, value = load(f), produce(f)
            if type(old) is list and name == "add":
                extend(old, value)
            elif S.guard == ALL and issubclass(type(old), set | dict | deque):
                undo.before_change(old)
                store(f, apply(in_place, old, value))
            else:
                store(f, apply(plain, old, value))

        return run

    def _Delete(self, node: ast.Delete) -> Block:
        items = [
            (self.expression(t.value), self.expression(t.slice)) for t in node.targets if isinstance(t, ast.Subscript)
        ]

        def run(f: Frame) -> None:
            for container, key in items:
                heap.delete_item(container(f), key(f))

        return run

    # Definitions and imports.

    def _FunctionDef(self, node: ast.FunctionDef) -> Block:
        if isinstance(self.routine.node, ast.Module):
            return self._natively(node)
        make, store, site = self.function(node), self.store_name(node.name), self.site(node)
        decorators = [self.expression(decorator) for decorator in reversed(node.decorator_list)]

        def run(f: Frame) -> None:
            function = make(f)
            for decorator in decorators:
                function = call_at(site, decorator(f), (function,), {})
            store(f, function)

        return run

    _AsyncFunctionDef = _FunctionDef

    def _compile(self, *nodes: ast.stmt) -> CodeType:
        code = self.routine.code
        flags = code.co_flags & __future__.annotations.compiler_flag
        compiled: CodeType = compile(ast.Module(list(nodes), []), code.co_filename, "exec", flags, dont_inherit=True)
        return compiled

    def _natively(self, node: ast.stmt) -> Block:
        """Imports, classes and other definitions are left to CPython."""
        compiled, site = functools.cache(lambda: self._compile(node)), self.site(node)
        names = [alias.asname or alias.name.partition(".")[0] for alias in getattr(node, "names", ())]
        names = names or [name for name in [getattr(node, "name", None)] if isinstance(name, str)]
        stores = {name: self.store_name(name) for name in names if name != "*"}

        def run(f: Frame) -> None:
            namespace = _namespace(f) if f.vars and isinstance(node, ast.ClassDef) else f.globals
            made = namespace if "*" in names or namespace is not f.globals else {}
            S.is_last |= "*" in names
            S.stack.append(site)
            try:
                exec(compiled(), namespace, made)
            except Blocked as blocked:
                made = dict.fromkeys(names, Unknown(blocked.deps))
            finally:
                S.stack.pop()
            adopt(entries.discover(made[name] for name in stores))
            for name, store in stores.items():
                store(f, made[name])

        return run


def _namespace(f: Frame) -> dict[str, Any]:
    """A function's variables over its globals, for a class defined inside it."""
    namespace = dict(f.globals)
    for name, value in f.vars.items():
        with contextlib.suppress(ValueError):
            namespace[name] = value.cell_contents if type(value) is CellType else value
    return namespace
