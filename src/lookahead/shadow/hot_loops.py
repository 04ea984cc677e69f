"""A long loop that makes no call, turned into a function of its variables, so that it can run as local work."""

from __future__ import annotations

import ast
import builtins
from collections.abc import Iterator
from types import FunctionType, ModuleType
from typing import Any

from lookahead.shadow import heap, pauses
from lookahead.shadow.calls import local_work
from lookahead.shadow.shapes import changes_things
from lookahead.shadow.source import COMPREHENSIONS, Emit, bound_by, nested_code
from lookahead.shadow.state import Frame
from lookahead.shadow.syntax.expressions import Expressions, Given

_TIED_TO_FRAME: tuple[type, ...]
_TIED_TO_FRAME = (ast.Return, ast.Yield, ast.YieldFrom, ast.Global, ast.Nonlocal, ast.FunctionDef, Emit, Given)
_TIED_TO_FRAME += (ast.Await, ast.AsyncFor, ast.AsyncWith)


def is_movable(loop: ast.For | ast.While) -> bool:
    return not hasattr(loop, "head") and not any(isinstance(node, _TIED_TO_FRAME) for node in ast.walk(loop))


def _uses(node: Any, hidden: frozenset[str] = frozenset()) -> Iterator[tuple[str, bool]]:
    """Each variable, and whether it is being set, in about the order of events."""
    if isinstance(node, ast.Name) and node.id not in hidden:
        yield node.id, isinstance(node.ctx, ast.Store)
    if isinstance(node, ast.AugAssign) and isinstance(node.target, ast.Name):
        yield node.target.id, False
    if isinstance(node, ast.ExceptHandler) and node.name:
        hidden |= {node.name}
    if isinstance(node, COMPREHENSIONS):
        hidden |= set(bound_by(node))
    if isinstance(node, ast.Lambda):
        hidden |= {arg.arg for arg in ast.walk(node.args) if isinstance(arg, ast.arg)}
    children = list(ast.iter_child_nodes(node))
    for child in reversed(children) if isinstance(node, ast.Assign | ast.NamedExpr) else children:
        yield from _uses(child, hidden)


def _changed_in_place(loop: ast.stmt) -> Iterator[str]:
    for node in ast.walk(loop):
        is_stored = isinstance(node, ast.Attribute | ast.Subscript) and not isinstance(node.ctx, ast.Load)
        root: Any = node.value if isinstance(node, ast.Expr) else node if is_stored else None
        while isinstance(root, ast.Attribute | ast.Subscript | ast.Call):
            root = root.func if isinstance(root, ast.Call) else root.value
        if isinstance(root, ast.Name):
            yield root.id


class HotLoop:
    def __init__(self, loop: ast.For | ast.While, name: str, compiler: Expressions) -> None:
        uses = list(_uses(loop))
        set_first = dict(reversed(uses))
        own = compiler.locals | compiler.cells
        inputs = [n for n, is_set in set_first.items() if not is_set and (n in own or not hasattr(builtins, n))]
        outputs = {n for n, is_set in uses if is_set} | set(_changed_in_place(loop)).intersection(inputs)
        self._loop, self._name, self._changes_things = loop, name, changes_things(loop)
        self._loads = {n: compiler.expression(ast.Name(n)) for n in inputs}
        self._stores = {n: compiler.store_name(n) for n in outputs}
        module: Any = ast.parse(f"def loop({', '.join(inputs)}): return locals()")
        module.body[0].body.insert(0, loop)
        self._code = next(nested_code(compile(module, "<loop>", "exec", dont_inherit=True)))

    def __call__(self, f: Frame) -> None:
        inputs = {name: load(f) for name, load in self._loads.items()}
        outputs = [name for name in self._stores if type(inputs.get(name)) not in (ModuleType, FunctionType, type)]
        loop = FunctionType(self._code, f.globals)
        if pauses.sleeps_in([self._loop], f.globals, maybe=True):
            pauses.wait()

        def work(**inputs: Any) -> list[Any]:
            return list(map(loop(**inputs).get, outputs))

        values = local_work(self._name, self._changes_things, work, (), inputs)
        for index, name in enumerate(outputs):
            self._stores[name](f, heap.get_item(values, index))
