"""Which calls in a function make coroutines that are sure to have run by the time it returns.

The shadow runs a coroutine where it is made. One that a tool returns, stores or leaves to a task runs after the tool,
so its requests are not the tool's.
"""

from __future__ import annotations

import ast
from collections.abc import Iterator

from lookahead.shadow.source import Position, span

_RUNNING = frozenset({"run", "run_until_complete"})
_PASSING_ON = frozenset({"create_task", "ensure_future", "gather", "shield", "wait_for"})


def awaited_calls(function: ast.AST) -> set[Position]:
    """Their positions."""
    nodes = list(ast.walk(function))
    roots = [node.value for node in nodes if isinstance(node, ast.Await)]
    roots += [node.args[0] for node in nodes if isinstance(node, ast.Call) and _name(node) in _RUNNING and node.args]
    awaited = {part for root in roots for part in _parts(root)}
    loaded = [node for node in nodes if isinstance(node, ast.Name) and isinstance(node.ctx, ast.Load)]
    names = {node.id for node in loaded} - {node.id for node in loaded if node not in awaited}
    for node in nodes:
        if isinstance(node, ast.Assign) and all(getattr(target, "id", None) in names for target in node.targets):
            awaited.update(_parts(node.value))
    return {span(node) for node in awaited if isinstance(node, ast.Call)}


def _name(call: ast.Call) -> str:
    return getattr(call.func, "attr", None) or getattr(call.func, "id", "")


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
