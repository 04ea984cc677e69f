"""Compiles comprehensions and generator expressions, as the loops that they stand for."""

from __future__ import annotations

import ast
import copy
from collections.abc import Callable
from typing import Any

from lookahead.shadow.heap import as_set, fresh, item_for
from lookahead.shadow.iteration import Generator, emit
from lookahead.shadow.loops import Block
from lookahead.shadow.source import Emit, bound_by, loops_of
from lookahead.shadow.state import Dead, Frame, S
from lookahead.shadow.syntax.expressions import Given, as_dict
from lookahead.shadow.syntax.invocations import Invocations
from lookahead.shadow.syntax.variables import Expression


def variable_of(comprehension: Any, name: str) -> str:
    return f"{name}.{comprehension.lineno}.{comprehension.col_offset}"


class Comprehensions(Invocations):
    _yields = False  # Whether the one being compiled is a generator.

    def block(self, nodes: list[ast.stmt]) -> Block:
        raise NotImplementedError

    def comprehension(self, node: Any) -> tuple[Expression, Block]:
        """What it loops over, which belongs to the enclosing scope, and its loops."""
        loops = copy.copy(loops_of(node))
        source, loops.iter = self.expression(loops.iter), Given()
        loops.iter.produce = lambda f: f.vars.pop(".0")
        outer = self.renamed, self._yields
        self.renamed = self.renamed | {name: variable_of(node, name) for name in bound_by(node)}
        self._yields = isinstance(node, ast.GeneratorExp)
        block = self.block([loops])
        self.renamed, self._yields = outer
        return source, block

    def _Emit(self, node: Emit) -> Block:
        produce = self.expression(node.value)
        if self._yields:
            return lambda f: emit(produce(f), f.entry)

        def run(f: Frame) -> None:
            value = produce(f)
            f.items.append(item_for(f.items_scope, value))

        return run

    def _collected(self, node: Any, finish: Callable[[list[Any]], Any]) -> Expression:
        source, loops = self.comprehension(node)
        begun = getattr(node, "begun", ())

        def run(f: Frame) -> Any:
            f.vars[".0"] = source(f)
            outer = f.items, f.items_scope
            items = f.items = list(begun)
            f.items_scope = S.guard
            loops(f)
            f.items, f.items_scope = outer
            if not S.guard:
                raise Dead
            return finish(items)

        return run

    def _ListComp(self, node: ast.ListComp) -> Expression:
        return self._collected(node, fresh)

    def _SetComp(self, node: ast.SetComp) -> Expression:
        return self._collected(node, as_set)

    def _DictComp(self, node: ast.DictComp) -> Expression:
        return self._collected(node, as_dict)

    def _GeneratorExp(self, node: ast.GeneratorExp) -> Expression:
        source, loops = self.comprehension(node)

        def run(f: Frame) -> Any:
            inner = Frame({**f.vars, ".0": source(f)}, f.globals)
            return Generator(lambda: loops(inner))

        return run
