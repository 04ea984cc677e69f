"""What a script decides by one reading of a clock, and whether an earlier reading would have decided the same.

The comparisons that the reading reaches are taken from the source, and worked out with the variables of its frame.
None of the script's code runs. One whose other side is renewed afterwards only keeps a pace, as a throttle, a cache or
a token's refresh does. That goes by the true time, so it is left out.
"""

from __future__ import annotations

import ast
import operator
import os
from collections.abc import Callable
from functools import lru_cache
from types import FunctionType, MemberDescriptorType
from typing import Any, NamedTuple

from lookahead.process import origin
from lookahead.process.origin import Place
from lookahead.script.boundary import flow

_NOW, _UNKNOWN = ast.Name("<now>", ast.Load()), ast.Name("<unknown>", ast.Load())
_ORDERS = {ast.Lt: operator.lt, ast.LtE: operator.le, ast.Gt: operator.gt, ast.GtE: operator.ge}
_OPERATORS: dict[type, Any] = {
    ast.Add: operator.add, ast.Sub: operator.sub, ast.Mult: operator.mul, ast.Div: operator.truediv,
    ast.FloorDiv: operator.floordiv, ast.Pow: operator.pow, ast.USub: operator.neg,
}  # fmt: skip
_DEEPEST = 5  # Of the variables through which a reading is followed.
_WAITS = "get", "join", "result", "timeout", "wait", "wait_for"
_PLAIN = "bool", "date", "datetime", "float", "int", "str", "timedelta"
_METHODS = "date", "timestamp", "total_seconds"
_PURE = "abs", "float", "int", "max", "min", "round", "timedelta"


class Unknown(Exception):
    """Only running the script's code would tell."""


class Uses(NamedTuple):
    """What one function does with the value of one call. Each tree has `_NOW` in that call's place."""

    tests: list[ast.expr]
    returns: list[ast.expr]
    kept_as: set[str]  # The variables and attributes that are computed from it.
    renewed: set[str]  # Those that are changed afterwards, for the next time.
    is_timeout: bool  # What is left until some time is given to a wait.
    is_passed_on: bool  # It goes where this does not follow it, such as into another function of the script's.


class Decisions:
    """Those that follow from the call at the first of these places, in its function and in those that it returns to."""

    def __init__(self, places: tuple[Place, ...]) -> None:
        self._places, self._levels = places, [_uses_of(places[0])]
        for place in places[1:]:
            self._levels += [_uses_of(place)] if self._levels[-1].returns else []
        tests = [test for uses in self._levels for test in uses.tests]
        trees = [*tests, *(tree for uses in self._levels for tree in uses.returns)]
        self.kept_as = {name for uses in self._levels for name in uses.kept_as}
        self.compared_with = _last_names({name for tree in trees for name in flow.read_by(tree)})
        self.is_timeout = any(uses.is_timeout for uses in self._levels)
        self.may_be_any = bool(tests) or any(uses.is_passed_on for uses in self._levels)
        self.are_any = bool(tests) and all(uses.renewed.isdisjoint(self.compared_with) for uses in self._levels)

    def at(self, frame: Any, nanoseconds: int, is_calendar: bool) -> list[object]:
        """Return how each comes out if that frame gets this reading, or raise `Unknown`."""
        outcomes, now = [], None
        try:
            for level, uses in enumerate(self._levels):
                while not origin.is_users(frame.f_code.co_filename):
                    frame = frame.f_back
                variables, frame = (frame.f_builtins, frame.f_globals, origin.variables(frame)), frame.f_back
                if not level:
                    now = _as_given(flow.path_to(self._places[0])[0], nanoseconds, is_calendar, variables)
                outcomes += [_value(test, (*variables, {_NOW.id: now})) for test in uses.tests]
                if any(later.tests for later in self._levels[level + 1 :]):
                    now = _value(uses.returns[0], (*variables, {_NOW.id: now}))
        except (ArithmeticError, AttributeError, LookupError, RecursionError, TypeError, ValueError) as error:
            raise Unknown from error
        return outcomes


decisions_at = lru_cache(1024)(Decisions)


@lru_cache(1024)
def _uses_of(place: Place) -> Uses:
    if not (whole_path := flow.path_to(place)):
        return Uses([], [], set(), set(), False, True)
    path = flow.in_function(whole_path)
    call, loop = path[0], flow.loop_of(path)
    later = [node for node in _own_nodes(path[-1]) if _end(node) >= _end(call)]
    spell_out, sources = _speller(call, later), set[str]()

    def may_follow(node: ast.AST) -> bool:
        return any(each is call or flow.name_of(each) in sources for each in ast.walk(node))

    for target, value in sorted(_assignments(later), key=lambda pair: _end(pair[1])):
        sources |= {flow.name_of(target)} if may_follow(value) else set()

    def from_reading(nodes: list[Any], after: ast.AST | None = None) -> list[ast.expr]:
        """Leave out what holds a later reading too, since that one decides."""
        trees = (
            spell_out(node, (_end(after)[0] + 1, 0) if after else _end(node)) for node in filter(may_follow, nodes)
        )
        return [tree for tree in trees if _holds(tree, _NOW) and not any(map(reads_clock, ast.walk(tree)))]

    def reads_clock(node: ast.AST) -> bool:
        return isinstance(node, ast.Call) and flow.name_of(node) == flow.name_of(call)

    def only_reports(arm: Any) -> bool:
        """Tell whether it only sleeps, logs, or puts the time itself into words."""
        value = arm.value if isinstance(arm, ast.Expr | ast.Assign | ast.Return) else arm
        value = value.value if isinstance(value, ast.Await) else value
        texts = (
            [node for node in ast.walk(arm) if isinstance(node, ast.JoinedStr)] if isinstance(value, ast.expr) else []
        )
        is_chore = isinstance(value, ast.Call) and flow.name_of(value) in flow.CHORES
        is_chore |= isinstance(arm, ast.Expr) and "stderr" in map(flow.name_of, ast.walk(arm))
        return isinstance(arm, ast.Pass) or is_chore or bool(from_reading(texts))

    branches = (node for node in later if isinstance(node, ast.If | ast.IfExp | ast.While))
    idle = {node.test for node in branches if all(map(only_reports, _arms(node)))}
    tests = from_reading([node for node in later if _is_order(node) and node not in idle])
    if isinstance(loop, ast.While) and loop.test not in path:
        tests += from_reading([node for node in ast.walk(loop.test) if _is_order(node)], loop)
    entries = _cache_entries(_own_nodes(path[-1]), later)
    tests = [test for test in tests if _is_time(test) and entries.isdisjoint(map(flow.name_of, ast.walk(test)))]
    timeouts = [tree for tree in from_reading([each for node in later for each in _timeouts(node)]) if _falls(tree)]
    tests += [ast.Compare(tree, [ast.Gt()], [ast.Constant(0)]) for tree in timeouts]
    returned = [node.value for node in later if isinstance(node, ast.Return) and node.value]
    returned += [path[-1].body] if isinstance(path[-1], ast.Lambda) else []
    kept_as = {flow.name_of(target) for target, value in _assignments(later) if from_reading([value])}
    own = {getattr(node, "name", "") for node in ast.walk(whole_path[-1]) if isinstance(node, flow.FUNCTIONS)}
    passed = from_reading([node for node in later if isinstance(node, ast.Call) and flow.name_of(node) in own])
    renewed = _renewed(later, loop, whole_path[-1])
    return Uses(
        tests,
        [*filter(_is_time, from_reading(returned))],
        kept_as,
        renewed,
        bool(timeouts),
        any(it is not _NOW for it in passed),
    )


def _speller(call: ast.AST, later: list[ast.AST]) -> Callable[[Any, tuple[int, int]], Any]:
    """Return a function that puts their values in place of the variables that are set between the call and a place."""
    values = dict(_assignments(later))
    stores = [node for node in later if isinstance(node, ast.Name) and type(node.ctx) is ast.Store]
    sets = [
        (_end(values.get(node, node)), ast.unparse(node), values.get(node, _UNKNOWN)) for node in {*values, *stores}
    ]

    def spell_out(node: Any, place: tuple[int, int], depth: int = 0) -> Any:
        if node is call or node is _UNKNOWN:
            return _NOW if node is call else node
        if isinstance(node, list):
            return [spell_out(each, place, depth) for each in node]
        if not isinstance(node, ast.AST):
            return node
        name = isinstance(node, ast.Name | ast.Attribute) and ast.unparse(node)
        if earlier := [(at, value) for at, target, value in sets if target == name and at < place]:
            at, value = max(earlier, key=operator.itemgetter(0))
            return spell_out(value, at, depth + 1) if depth < _DEEPEST else _UNKNOWN
        if isinstance(node, ast.NamedExpr):
            return spell_out(node.value, _end(node.value), depth)
        return type(node)(**{field: spell_out(value, place, depth) for field, value in ast.iter_fields(node)})

    return spell_out


def _assignments(nodes: list[ast.AST]) -> list[tuple[ast.expr, ast.expr]]:
    pairs = [(target, node.value) for node in nodes if isinstance(node, ast.Assign) for target in node.targets]
    pairs += [(n.target, n.value) for n in nodes if isinstance(n, ast.AnnAssign | ast.NamedExpr) and n.value]
    for node in nodes:
        if isinstance(node, ast.AugAssign):
            old = ast.parse(ast.unparse(node.target), mode="eval").body
            pairs.append((node.target, ast.copy_location(ast.BinOp(old, node.op, node.value), node)))
    for target, value in pairs:
        if isinstance(target, ast.Tuple) and isinstance(value, ast.Tuple):
            pairs += zip(target.elts, value.elts, strict=False)
    return [(target, value) for target, value in pairs if isinstance(target, ast.Name | ast.Attribute)]


def _renewed(later: list[ast.AST], loop: ast.AST | None, module: ast.AST) -> set[str]:
    """A local variable counts only in the same loop. Any other may be changed by a function that is called."""
    called = {flow.name_of(node) for node in later if isinstance(node, ast.Call)}
    helpers = [
        node for node in ast.walk(module) if getattr(node, "name", None) in called and type(node) in flow.FUNCTIONS
    ]
    simple = [node for node in later if isinstance(node, ast.Assign | ast.AugAssign | ast.Delete | ast.Expr)]
    simple = [node for node in simple if node is not min(simple, key=_end) or _start(node) > min(map(_end, later))]
    simple = [node for node in simple if not loop or _end(node) <= _end(loop)]
    shared = {name for node in ast.walk(module) if isinstance(node, ast.Global | ast.Nonlocal) for name in node.names}
    passing = {name for name in flow.stored_by([*simple, *helpers]) if "." not in name} - shared
    return _last_names(flow.changed_by([*simple, *helpers]) - passing | flow.stored_by(simple if loop else []))


def _last_names(names: set[str]) -> set[str]:
    return {name.rpartition(".")[2] for name in names}


def _own_nodes(function: ast.AST) -> list[ast.AST]:
    nodes = list(ast.iter_child_nodes(function))
    for node in nodes:
        nodes += () if isinstance(node, flow.FUNCTIONS) else ast.iter_child_nodes(node)
    return [node for node in nodes if hasattr(node, "end_lineno")]


def _start(node: Any) -> tuple[int, int]:
    return node.lineno, node.col_offset


def _end(node: Any) -> tuple[int, int]:
    return node.end_lineno, node.end_col_offset


def _holds(tree: ast.AST, node: ast.AST) -> bool:
    return node in ast.walk(tree)


def _is_order(node: ast.AST) -> bool:
    return isinstance(node, ast.Compare) and all(type(each) in _ORDERS for each in node.ops)


def _falls(tree: ast.AST) -> bool:
    return any(isinstance(n, ast.BinOp) and type(n.op) is ast.Sub and _holds(n.right, _NOW) for n in ast.walk(tree))


def _timeouts(node: ast.AST) -> list[ast.expr]:
    if not isinstance(node, ast.Call):
        return []
    return [each.value for each in node.keywords if each.arg == "timeout"] + node.args * (flow.name_of(node) in _WAITS)


def _is_time(tree: ast.AST) -> bool:
    """Tell whether the reading is in it as a moment or a span, and not in a rate, a record or another function."""
    match tree:
        case ast.BinOp(inner, ast.Div() | ast.FloorDiv()) | ast.Attribute(inner, "seconds" | "days"):
            return _is_time(inner)
        case ast.Call(ast.Attribute(inner, name), args) if name in _METHODS:  # It may be called on its class.
            return any(map(_is_time, (inner, *args)))
        case ast.IfExp():
            return any(map(_is_time, _arms(tree)))
        case ast.BinOp() | ast.UnaryOp() | ast.Compare() | ast.keyword():
            return any(map(_is_time, ast.iter_child_nodes(tree)))
        case ast.Call(function, args, keywords) if flow.name_of(function) in _PURE:
            return any(map(_is_time, (*args, *keywords)))
    return tree is _NOW


def _arms(branch: ast.If | ast.IfExp | ast.While) -> list[ast.AST]:
    return [branch.body, branch.orelse] if isinstance(branch, ast.IfExp) else [*branch.body, *branch.orelse]


def _cache_entries(nodes: list[ast.AST], later: list[ast.AST]) -> set[str]:
    """Return the variables that were taken from a table in which the function goes on to store."""
    tables = {flow.name_of(n.value) for n in later if isinstance(n, ast.Subscript) and type(n.ctx) is not ast.Load}
    takings = (node for node in nodes if isinstance(node, ast.Assign | ast.NamedExpr) and node not in later)
    return flow.stored_by(node for node in takings if tables & {*map(flow.name_of, ast.walk(node.value))} - {""})


# Working a tree out.


def _as_given(call: Any, nanoseconds: int, is_calendar: bool, variables: tuple[dict[str, Any], ...]) -> object:
    """Return a reading in the form in which this call gives it."""
    name = flow.name_of(call)
    if not is_calendar:
        return nanoseconds if name.endswith("_ns") else nanoseconds / 1e9
    from datetime import UTC, datetime

    if name == "utcnow":
        return datetime.fromtimestamp(nanoseconds / 1e9, UTC).replace(tzinfo=None)
    zone = [_value(each, variables) for each in (*call.args, *(keyword.value for keyword in call.keywords))]
    return datetime.fromtimestamp(nanoseconds / 1e9, *zone)


def _value(node: ast.expr, variables: tuple[dict[str, Any], ...]) -> Any:
    def plain(operand: ast.expr) -> Any:
        if not _is_standard(type(value := _value(operand, variables)), _PLAIN):
            raise Unknown
        return value

    match node:
        case ast.Constant(value):
            return value
        case ast.Name(name):
            return [each[name] for each in variables if name in each][-1]
        case ast.Attribute(owner, name):
            from inspect import getattr_static

            found = getattr_static(subject := _value(owner, variables), name)
            if type(found) is property:
                return _returned_by(found.fget, subject)
            return found.__get__(subject) if type(found) in (MemberDescriptorType, type(vars(Uses)["tests"])) else found
        case ast.Subscript(owner, index) if type(items := _value(owner, variables)) in (dict, list, tuple):
            if type(key := _value(index, variables)) in (int, str):
                return items[key]
        case ast.UnaryOp(op, operand):
            return _OPERATORS[type(op)](plain(operand))
        case ast.BinOp(left, op, right):
            return _OPERATORS[type(op)](plain(left), plain(right))
        case ast.Compare(left, ops, others):
            sides = list(map(plain, [left, *others]))
            return all(_ORDERS[type(op)](*sides[n : n + 2]) for n, op in enumerate(ops))
        case ast.Call(ast.Attribute(owner, name), [], []) if name in _METHODS:
            return getattr(plain(owner), name)()
        case ast.Call(ast.Attribute(owner, "fromisoformat"), [text], []) if _is_standard(
            kind := _value(owner, variables), _PLAIN
        ):
            return kind.fromisoformat(plain(text))
        case ast.Call(ast.Attribute(owner, "get"), args, []) if _is_table(items := _value(owner, variables)):
            return items.get(*map(plain, args))
        case ast.Call(function, args, []) if _value(function, variables) is os.getenv:
            return os.getenv(*map(plain, args))
        case ast.Call(function, [], []) if type(own := _value(function, variables)) is FunctionType:
            return _returned_by(own, isinstance(function, ast.Attribute) and _value(function.value, variables))
        case ast.IfExp(test, body, orelse):
            return _value(body if plain(test) else orelse, variables)
        case ast.Call(function, args, keywords) if _is_standard(pure := _value(function, variables), _PURE):
            return pure(*map(plain, args), **{str(each.arg): plain(each.value) for each in keywords})
    raise Unknown


def _returned_by(function: Any, subject: object) -> Any:
    """Work out a function or method that takes nothing, and only returns an expression."""
    code = function.__code__
    match flow.body_of(code.co_filename, code.co_firstlineno, code.co_name):
        case [ast.Return(ast.expr() as value)] | [ast.Expr(ast.Constant()), ast.Return(ast.expr() as value)]:
            if not code.co_freevars:
                own = dict.fromkeys(code.co_varnames[:1], subject)
                return _value(value, (function.__builtins__, function.__globals__, own))
    raise Unknown


def _is_table(thing: object) -> bool:
    return type(thing) is dict or thing is os.environ


def _is_standard(thing: Any, names: tuple[str, ...]) -> bool:
    is_built_in = type(thing) in (type, type(abs))
    return is_built_in and thing.__name__ in names and thing.__module__ in ("builtins", "datetime")
