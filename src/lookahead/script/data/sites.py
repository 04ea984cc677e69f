"""The places that some of the script's code changes, by the names in its source. No values are at hand."""

from __future__ import annotations

import ast
import sys
from contextlib import suppress
from functools import cache

from lookahead.script.data import sources
from lookahead.script.data.habits import CHANGE_ARGUMENTS, CHANGE_RECEIVER
from lookahead.script.data.images import ANY_KEY
from lookahead.script.data.places import CannotTell

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Iterator
    from types import CodeType
    from typing import Any

    Site = tuple[object, int, object, bool]
    """A change to what lies so many steps below a name, at a key; and whether it is reached from a global."""

    Variables = dict[str, list[tuple[Any, "Variables"]]]
    """A function's own, with the expressions that each is given, and the variables of those."""

ATTRIBUTE, DRAW = object(), object()  # In the place of a name: any object's attribute, or any generator.

_DRAWS = frozenset(
    """choice choices expovariate gauss getrandbits integers normal permutation rand randint randn random randrange
    sample shuffle uniform""".split()
)
_TELLS = frozenset("critical debug error exception info log print warning".split())
_HEARS = {"emit", "write"}  # Any of those may call these, on an object that is shared.
_MOST_ALIASES = 3


@cache
def sites_in(code: CodeType, first: int = 0, last: int = sys.maxsize) -> frozenset[Site]:
    """The changes between these lines, and in the script's functions that are named there."""
    functions: dict[Any, list[ast.AST]] = {}
    with suppress(CannotTell):
        functions = {one: _all_nodes(_between(one.body, first, last)) for one in sources.definitions_of(code)}
    variables = {one: _variables(one, code.co_freevars) for one in functions}
    fresh, named = list(functions), set[str]()
    while names := {_called(node) for one in fresh for node in functions[one]} - named:
        named |= (names := names if _TELLS.isdisjoint(names) else names | _HEARS)
        found = sources.functions_named(code.co_filename, names)
        fresh = [one for one in found if one not in functions and not _is_tool(one)]
        functions |= {one: _all_nodes(one.body) for one in fresh}
        variables |= {one: _variables(one, code.co_freevars) for one in fresh}
    callees: dict[str, list[Any]] = {}
    for one in functions:
        callees.setdefault(getattr(one, "name", ""), []).append(one)
    for one, nodes in functions.items():
        for node in nodes:
            for function, name, value in _given_at(node, one, callees):
                variables[function].get(name, []).append((value, variables[one]))
    return frozenset(site for one in functions for node in functions[one] for site in _sites_at(node, variables[one]))


def _between(body: Any, first: int, last: int) -> Iterator[ast.AST]:
    for node in body if type(body) is list else [body]:
        if not hasattr(node, "lineno") or (node.lineno <= last and node.end_lineno >= first):
            if isinstance(node, ast.With | ast.If | ast.Try | ast.ExceptHandler):
                yield from _between(list(ast.iter_child_nodes(node)), first, last)
            else:
                yield node


def _all_nodes(statements: Any) -> list[ast.AST]:
    return [node for statement in statements for node in _nodes(statement)]


def _nodes(node: ast.AST) -> Iterator[ast.AST]:
    if not isinstance(node, ast.FunctionDef | ast.AsyncFunctionDef | ast.ClassDef):
        yield node
        for inner in ast.iter_child_nodes(node):
            yield from _nodes(inner)


def _variables(function: Any, free: tuple[str, ...]) -> Variables:
    if isinstance(function, ast.Module):
        return {}
    nodes = list(ast.walk(function))
    names = {node.id for node in nodes if isinstance(node, ast.Name) and isinstance(node.ctx, ast.Store)}
    names |= {node.arg for node in nodes if isinstance(node, ast.arg)}
    names -= {name for node in nodes if isinstance(node, ast.Global | ast.Nonlocal) for name in node.names}
    return {name: [] for name in names.union(free) if name != "self" or getattr(function, "name", "") not in _HEARS}


def _given_at(node: Any, owner: Any, callees: dict[str, list[Any]]) -> Iterator[tuple[Any, str, Any]]:
    """A function, a variable of it, and the expression that this node gives to that."""
    if isinstance(node, ast.Assign):
        yield from ((owner, target.id, node.value) for target in node.targets if isinstance(target, ast.Name))
    elif isinstance(node, ast.For) and isinstance(node.target, ast.Name):
        yield owner, node.target.id, ast.Subscript(node.iter, node.target)
    for callee in callees.get(name, ()) if isinstance(node, ast.Call) and (name := _called(node)) else ():
        names = [one.arg for one in (*callee.args.posonlyargs, *callee.args.args)]
        receiver = [getattr(node.func, "value", None)] * (names[:1] in (["self"], ["cls"]))
        for pair in *zip(names, receiver + node.args, strict=False), *((one.arg, one.value) for one in node.keywords):
            yield callee, *pair


def _is_tool(function: Any) -> bool:
    return any(_called(one) == "tool" for one in function.decorator_list)


def _called(node: Any) -> str:
    callee = getattr(node, "func", node)
    return str(getattr(callee, "id", getattr(callee, "attr", "")))


def _sites_at(node: ast.AST, own: Variables) -> Iterator[Site]:
    if isinstance(node, ast.Call):
        if (name := _called(node)) in _DRAWS:
            yield DRAW, 0, ANY_KEY, True
        if isinstance(node.func, ast.Attribute) and (name in CHANGE_RECEIVER or name in _DRAWS):
            yield from _sites(node.func.value, ANY_KEY, own)
        if node.args and (name in CHANGE_ARGUMENTS or name == "next"):
            yield from _sites(node.args[0], ANY_KEY, own)
        if node.args[1:] and name in ("setattr", "delattr"):
            yield from ((ATTRIBUTE, 0, _key(node.args[1]) or ANY_KEY, one[3]) for one in _sites(node.args[0], 0, own))
    elif isinstance(node, ast.AugAssign):
        yield from _sites(node.target, ANY_KEY, own, 0 if isinstance(node.target, ast.Name) else _MOST_ALIASES)
    elif isinstance(getattr(node, "ctx", None), ast.Store | ast.Del):
        if isinstance(node, ast.Subscript):
            yield from _sites(node.value, node.slice.value if isinstance(node.slice, ast.Constant) else ANY_KEY, own)
        elif isinstance(node, ast.Attribute):
            yield from ((ATTRIBUTE, 0, node.attr, site[3]) for site in _sites(node.value, ANY_KEY, own))
        elif isinstance(node, ast.Name) and node.id not in own:
            yield ATTRIBUTE, 0, node.id, True


def _sites(node: Any, key: object, own: Variables, aliases: int = _MOST_ALIASES) -> Iterator[Site]:
    for names, is_global in _chains(node, own, aliases):
        depth = next(place for place, name in enumerate(names) if type(name) is str)
        yield names[depth], depth, key, is_global


def _chains(node: Any, own: Variables, aliases: int) -> Iterator[tuple[list[object], bool]]:
    """Its attributes and keys from the last back to its start, also as seen through what a variable was given."""
    names: list[object] = []
    while isinstance(node, ast.Attribute | ast.Subscript):
        names.append(node.attr if isinstance(node, ast.Attribute) else _key(node.slice))
        node = node.value
    start = getattr(node, "id", "")
    yield [*names, start], start not in own
    for value, theirs in own.get(start, ()) if aliases else ():
        for more, is_global in _chains(value, theirs, aliases - 1):
            if more[-1]:
                yield names + more, is_global


def _key(node: ast.AST) -> object:
    return node.value if isinstance(node, ast.Constant) else None
