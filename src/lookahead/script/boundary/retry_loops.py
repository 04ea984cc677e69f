"""Tells a script's loop that retries a call from one that makes it several times, as for votes.

A retry leaves its loop at the first success, and keeps nothing of the tries that failed.
"""

from __future__ import annotations

import ast
from functools import lru_cache
from opcode import opname
from types import FrameType

from lookahead.process.origin import Place
from lookahead.script.boundary import flow

_SUCCESS = 200
_OF_A_SUCCESS = {"ok": True, "is_success": True, "is_error": False, "status": _SUCCESS, "status_code": _SUCCESS}
_CHORES = *flow.CHORES, "close", "aclose", "raise_for_status"


@lru_cache(256)
def is_retried_at(place: Place, is_item: bool = False, reader: Place | None = None) -> bool:
    """A try `is_item` if a loop takes it from an iterator. A generator that yields each leaves it to its `reader`."""
    path = flow.path_to_item(place) if is_item else flow.with_search_as_loop(flow.path_to(place))
    if not (loop := flow.loop_of(path)):
        return False
    if _only_yields(path, loop):
        return reader is not None and is_retried_at(reader, is_item=True)
    success = flow.Turn(path, _judge, has_raised=False)
    if success.ways - {flow.RAISES} != {flow.LEAVES}:
        return False
    inside = set(ast.walk(loop))
    failing = [node for node in inside if _may_keep(node) and node not in success.passed and node not in path]
    kept = flow.changed_by([*failing, *([] if isinstance(loop, ast.While) else [loop.target])])
    later = [*flow.walk([*success.passed, *(node for node in inside if isinstance(node, ast.Return))])]
    is_shared = kept - flow.stored_by([loop]) or any("." in name for name in kept)
    function = flow.in_function(path)[-1]
    is_shared = is_shared or any(isinstance(node, ast.Global | ast.Nonlocal) for node in ast.walk(function))
    later += [node for node in ast.walk(function) if getattr(node, "lineno", 0) > (loop.end_lineno or 0)]
    read = {node.id for node in later if isinstance(node, ast.Name) and type(node.ctx) is ast.Load}
    return not (kept and is_shared) and kept.isdisjoint(read)


def takes_item(frame: FrameType) -> bool:
    names = (opname[code] for code in frame.f_code.co_code[frame.f_lasti :: -2])
    return next(name for name in names if name != "CACHE") == "FOR_ITER"


def _only_yields(path: list[ast.AST], loop: ast.AST) -> bool:
    given = path[2] if isinstance(path[1], ast.Await) else path[1]
    return isinstance(given, ast.Yield) and not any(_may_keep(node) and node not in path for node in ast.walk(loop))


def _may_keep(node: ast.AST) -> bool:
    if isinstance(node, ast.Expr):
        return flow.name_of(node.value) not in _CHORES
    return isinstance(node, ast.Assign | ast.AugAssign | ast.AnnAssign | ast.Delete)


def _judge(turn: flow.Turn, test: ast.expr) -> bool | None:
    """The call's value may be a response, or its status."""
    left = test.left if isinstance(test, ast.Compare) else test
    if isinstance(left, ast.Attribute) and turn.is_result(left.value):
        value = _OF_A_SUCCESS.get(left.attr)
    else:
        value = _SUCCESS if turn.is_result(left) else None
    if value is None or not isinstance(test, ast.Compare):
        return None if value is None else bool(value)
    try:
        constants = [ast.parse(repr(ast.literal_eval(each)), mode="eval").body for each in test.comparators]
        return bool(eval(ast.unparse(ast.Compare(ast.Constant(value), test.ops, constants))))
    except (TypeError, ValueError):
        return None
