"""The script's source around one call, and the ways in which its loop can go on from there."""

from __future__ import annotations

import ast
import io
import warnings
from collections.abc import Callable, Iterable, Iterator
from functools import lru_cache
from itertools import pairwise
from typing import Any

from lookahead.process.origin import Place

FUNCTIONS = ast.FunctionDef, ast.AsyncFunctionDef, ast.Lambda
LOOPS = ast.While, ast.For, ast.AsyncFor
NEXT, AGAIN, LEAVES, RAISES = "goes to the next statement", "goes round", "breaks or returns", "raises or exits"
CHORES = "sleep", "debug", "info", "warn", "warning", "error", "exception"  # Calls that only wait or log.
_EXITS = "exit", "_exit", "abort"


@lru_cache(64)
def _parse(filename: str) -> dict[ast.AST, ast.AST]:
    """Return the parent of each node in this file, or nothing if it cannot be read."""
    try:
        with io.open(filename, "rb") as file, warnings.catch_warnings(action="ignore"):
            module = ast.parse(file.read())
    except (OSError, SyntaxError, SystemError, ValueError, RecursionError):
        return {}
    return {child: node for node in ast.walk(module) for child in ast.iter_child_nodes(node)}


@lru_cache(1024)
def path_to(place: Place) -> list[ast.AST]:
    """Return the call that is made or awaited there and all nodes around it, innermost first. Nothing if none is."""
    file, first, last, start, end = place
    parents = _parse(file)
    calls = (node for node in parents if isinstance(node, ast.Call))
    path: list[ast.AST] = []
    for call in (call for call in calls if (call.end_lineno, call.end_col_offset) == (last, end)):
        whole = parent if isinstance(parent := parents[call], ast.Await) else call
        path = [call] if (whole.lineno, whole.col_offset) <= (first, start) else []
    while path and path[-1] in parents:
        path.append(parents[path[-1]])
    return path


def path_to_item(place: Place) -> list[ast.AST]:
    """As `path_to`, if a loop takes its next item there. It is rewritten so that each turn begins with a call."""
    parents = _parse(place[0])
    for node in parents:
        items = node.generators[0].iter if isinstance(node, ast.GeneratorExp) else getattr(node, "iter", None)
        if items and not isinstance(node, ast.comprehension) and place[1:] in (_span(node), _span(items)):
            path = [node]
            while path[-1] in parents:
                path.append(parents[path[-1]])
            loop: Any = _as_loop(node, path[1]) if isinstance(node, ast.GeneratorExp) else node
            if not loop:
                return []
            call = ast.Call(ast.Name("next", ast.Load()), [], [])
            taking = ast.copy_location(ast.Assign([loop.target], call), node)
            turns = ast.copy_location(ast.While(ast.Constant(True), [taking, *loop.body], []), node)
            return [call, taking, turns, *path[1:]]
    return []


def with_search_as_loop(path: list[ast.AST]) -> list[ast.AST]:
    """Rewrite the path to a call in the condition of a search, such as `any(pay() == 200 for _ in range(3))`."""
    for n, node in enumerate(path):
        if isinstance(node, ast.GeneratorExp) and (loop := _as_loop(node, path[n + 1])):
            branch: Any = loop.body[0]
            if path[0] in ast.walk(branch.test):
                return [*path[:n], branch.test, branch, loop, *path[n + 1 :]]
    return path


def _as_loop(search: ast.GeneratorExp, reader: ast.AST) -> ast.For | None:
    """Return the loop that a generator expression stands for, if its reader stops at the first match."""
    (each, *more), name = search.generators, name_of(reader)
    if more or name not in ("next", "any"):
        return None
    found = ast.BoolOp(ast.And(), [*each.ifs, *[search.elt] * (name == "any")])
    return ast.copy_location(ast.For(each.target, each.iter, [ast.If(found, [ast.Return(search.elt)], [])], []), search)


def _span(node: Any) -> tuple[int, int, int, int]:
    return node.lineno, node.end_lineno, node.col_offset, node.end_col_offset


def body_of(file: str, line: int, name: str) -> list[ast.stmt]:
    """Return the statements of the function that begins at this line, with its decorators."""
    found = (node for node in _parse(file) if isinstance(node, ast.FunctionDef) and node.name == name)
    return next(
        (node.body for node in found if line in (node.lineno, *(each.lineno for each in node.decorator_list))), []
    )


def in_function(path: list[ast.AST]) -> list[ast.AST]:
    """Return the path as far as its function or module."""
    return path[: next((n + 1 for n, node in enumerate(path) if isinstance(node, FUNCTIONS)), None)]


def loop_of(path: list[ast.AST]) -> ast.While | ast.For | ast.AsyncFor | None:
    return next((node for node in in_function(path) if isinstance(node, LOOPS)), None)


def block_of(inner: ast.AST, outer: ast.AST) -> list[Any]:
    """Return the statements of `outer` among which `inner` stands, or else only `inner`."""
    blocks = [getattr(outer, name, None) for name in ("body", "orelse", "finalbody")]
    return next((block for block in blocks if isinstance(block, list) and inner in block), [inner])


def name_of(node: ast.AST) -> str:
    """Return the last name in a variable or an attribute, or in the function of a call."""
    node = node.func if isinstance(node, ast.Call) else node
    return str(getattr(node, "attr", None) or getattr(node, "id", ""))


def walk(trees: Iterable[ast.AST]) -> Iterator[ast.AST]:
    return (node for tree in trees for node in ast.walk(tree))


def read_by(tree: ast.AST) -> set[str]:
    """Return the variables and attributes that it reads, other than functions."""
    skipped = {node.func for node in ast.walk(tree) if isinstance(node, ast.Call)}
    skipped |= {node.value for node in ast.walk(tree) if isinstance(node, ast.Attribute) and node not in skipped}
    return {ast.unparse(node) for node in _variables([tree], ast.Load) if node not in skipped}


def stored_by(trees: Iterable[ast.AST]) -> set[str]:
    return set(map(ast.unparse, _variables(trees, ast.Store)))


def changed_by(trees: Iterable[ast.AST]) -> set[str]:
    """Return what they store, store into, or call a method of for its effect."""
    nodes = list(walk(trees := list(trees)))
    calls = (node.value.func for node in nodes if isinstance(node, ast.Expr) and isinstance(node.value, ast.Call))
    owners = [method.value for method in calls if isinstance(method, ast.Attribute)]
    owners += [node.value for node in nodes if isinstance(node, ast.Subscript) and type(node.ctx) is not ast.Load]
    return stored_by(trees) | set(map(ast.unparse, owners))


def _variables(trees: Iterable[ast.AST], use: type) -> Iterator[ast.expr]:
    return (node for node in walk(trees) if isinstance(node, ast.Name | ast.Attribute) and type(node.ctx) is use)


class Turn:
    """The rest of one turn of a loop, once a call in it has ended in a given way."""

    def __init__(self, path: list[ast.AST], judge: Callable[[Turn, ast.expr], bool | None], has_raised: bool) -> None:
        """`judge` gives the truth of a condition that follows from how the call has ended, and otherwise None."""
        self._call, self._judge = path[0], judge
        self.passed: list[ast.AST] = []  # The simple statements and inner loops that may run.
        self.open_exits: list[ast.expr] = []  # The conditions that are not judged, and may take it out of the loop.
        assignments = [node for node in path if isinstance(node, ast.Assign | ast.AnnAssign | ast.NamedExpr)]
        self.results = stored_by(assignments)
        self.ways = {RAISES if has_raised else NEXT}
        for inner, outer in pairwise(path):
            self._climb(inner, outer)
            if isinstance(outer, LOOPS):
                is_over = isinstance(outer, ast.While) and self.truth(outer.test) is False
                self.ways = {(LEAVES if is_over else AGAIN) if way in (NEXT, AGAIN) else way for way in self.ways}
                break

    def is_result(self, node: ast.AST) -> bool:
        while isinstance(node, ast.Await | ast.NamedExpr):
            node = node.value
        return node is self._call or {ast.unparse(node)} == self.results

    def truth(self, test: ast.expr) -> bool | None:
        if isinstance(test, ast.UnaryOp) and isinstance(test.op, ast.Not):
            return None if (truth := self.truth(test.operand)) is None else not truth
        if isinstance(test, ast.BoolOp):
            truths, decisive = set(map(self.truth, test.values)), isinstance(test.op, ast.Or)
            return decisive if decisive in truths else None if None in truths else not decisive
        return self._judge(self, test)

    def run(self, statements: Iterable[ast.stmt]) -> set[str]:
        ways = {NEXT}
        for statement in statements:
            if NEXT in ways:
                ways = ways - {NEXT} | self._run_one(statement)
        return ways

    def _climb(self, inner: ast.AST, outer: ast.AST) -> None:
        block = block_of(inner, outer)
        self._then(block[block.index(inner) + 1 :])
        if isinstance(outer, ast.Return) or (isinstance(outer, ast.If) and inner is outer.test):
            self._then([outer])
        elif isinstance(outer, ast.While) and inner is outer.test and self.truth(outer.test) is not False:
            self._then(outer.body)
        elif isinstance(outer, ast.Try) and block is outer.body:
            has_raised = RAISES in self.ways and outer.handlers
            self._then(outer.orelse)
            if has_raised:
                self.ways = self.ways - {RAISES} | self.run(outer.handlers[0].body)
        elif isinstance(outer, ast.With) and name_of(outer.items[0].context_expr) == "suppress":
            self.ways = {NEXT if way == RAISES else way for way in self.ways}

    def _then(self, statements: list[ast.stmt]) -> None:
        if NEXT in self.ways:
            self.ways = self.ways - {NEXT} | self.run(statements)

    def _run_one(self, statement: ast.stmt) -> set[str]:
        match statement:
            case ast.If(test, body, orelse):
                if (truth := self.truth(test)) is not None:
                    return self.run(body if truth else orelse)
                if (ways := self.run(body) | self.run(orelse)) & {LEAVES, RAISES}:
                    self.open_exits.append(test)
                return ways
            case ast.With(body=body) | ast.AsyncWith(body=body):
                return self.run(body)
            case ast.Try(body, handlers, orelse, finalbody):
                ways = self.run([*body, *orelse, *finalbody])
                return ways.union(*(self.run(handler.body) for handler in handlers if RAISES in ways))
            case ast.Break() | ast.Return():
                return {LEAVES}
            case ast.Continue():
                return {AGAIN}
            case ast.Raise():
                return {RAISES}
            case ast.Expr(ast.Call() as call) if name_of(call) in _EXITS:
                return {RAISES}
        self.passed.append(statement)
        return {NEXT}
