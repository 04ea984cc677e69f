"""Which calls in a function make coroutines that are sure to have run by the time it returns.

The shadow runs a coroutine where it is made. One that a tool returns, stores or leaves to a task runs after the tool,
so its requests are not the tool's.
"""

from __future__ import annotations

import ast
from collections.abc import Iterator

from lookahead.shadow.source import Position, span

_PASSING_ON = frozenset({"create_task", "ensure_future", "gather", "wait_for"})
_RUNS_LOOP = "run_until_complete"
_MAYBE = ast.IfExp | ast.BoolOp | ast.Lambda | ast.ListComp | ast.SetComp | ast.DictComp | ast.GeneratorExp
_LEAVING = ast.Return | ast.Raise | ast.Break | ast.Continue | ast.Yield | ast.Await | ast.AsyncFor | ast.AsyncWith


def awaited_calls(function: ast.AST) -> set[Position]:
    """Their positions."""
    nodes = list(ast.walk(function))
    awaited = {part for node in nodes for part in _awaited_by(node)}
    blocks = (getattr(node, field, None) for node in nodes for field in ("body", "orelse", "finalbody"))
    for block in (block for block in blocks if type(block) is list) if awaited else ():
        for place, node in enumerate(block):
            if isinstance(node, ast.Assign) and _is_awaited_in(getattr(node.targets[0], "id", ""), block[place + 1 :]):
                awaited.update(_parts(node.value))
    return {span(node) for node in awaited if isinstance(node, ast.Call)}


def returned_calls(function: ast.AST) -> set[Position]:
    """The positions of the calls whose values a plain function hands straight to its caller."""
    values: list[ast.expr | None] = [function.body] if isinstance(function, ast.Lambda) else []
    if isinstance(function, ast.FunctionDef):
        values = [node.value for node in ast.walk(function) if isinstance(node, ast.Return)]
    return {span(value) for value in values if isinstance(value, ast.Call)}


def _is_awaited_in(name: str, block: list[ast.stmt]) -> bool:
    """Whether every path through the block awaits this variable, and awaits nothing else first."""
    for node in block:
        if isinstance(node, ast.Expr | ast.Assign | ast.AnnAssign | ast.AugAssign | ast.Return):
            if any(getattr(part, "id", None) == name for part in _surely_awaited(node)):
                return True
        elif isinstance(node, ast.With | ast.Try) and _is_awaited_in(name, node.body[:1]):
            return True
        if any(isinstance(part, _LEAVING) or getattr(part, "id", None) == name for part in ast.walk(node)):
            break
    return False


def _surely_awaited(node: ast.AST) -> Iterator[ast.expr]:
    yield from _awaited_by(node)
    for child in () if isinstance(node, _MAYBE) else ast.iter_child_nodes(node):
        yield from _surely_awaited(child)


def _awaited_by(node: ast.AST) -> Iterator[ast.expr]:
    if isinstance(node, ast.Await):
        yield from _parts(node.value)
    elif isinstance(node, ast.Call) and (_name(node) == "run" or getattr(node.func, "attr", "") == _RUNS_LOOP):
        for first in node.args[:1]:
            yield from _parts(first)


def _name(call: ast.Call) -> str:
    """Of a function that is called by its name alone, or as a member of `asyncio`."""
    is_member = isinstance(call.func, ast.Attribute) and getattr(call.func.value, "id", "") == "asyncio"
    return getattr(call.func, "attr" if is_member else "id", "")


def _parts(node: ast.expr) -> Iterator[ast.expr]:
    """What is awaited along with this expression."""
    yield node
    inner: list[ast.expr] = []
    if isinstance(node, ast.Call) and _name(node) in _PASSING_ON:
        inner = node.args
    elif isinstance(node, ast.List | ast.Tuple):
        inner = node.elts
    elif isinstance(node, ast.ListComp | ast.GeneratorExp):
        inner = [node.elt]
    elif isinstance(node, ast.Starred):
        inner = [node.value]
    for part in inner:
        yield from _parts(part)
