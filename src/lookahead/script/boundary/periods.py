"""Tells a timed wait that paces a loop, as in `while not done.wait(1): renew()`, from one that is a deadline.

Such a loop gives nothing up when its wait runs out, but does its chores and waits for the same thing again.
"""

from __future__ import annotations

import ast
from functools import lru_cache

from lookahead.process.origin import Place
from lookahead.script.boundary import flow

_RETURNING = "wait", "join", "acquire", "poll"  # Other waits raise as they run out.


def is_period(place: Place, births: list[Place]) -> bool:
    """`births` are the places that have set the delayed calls going. A loop that starts its own work is retrying it."""
    lines = _lines_of_retry(place)
    return lines is not None and not any(file == place[0] and line in lines for file, line, *_ in births)


@lru_cache(256)
def _lines_of_retry(place: Place) -> range | None:
    """Return the lines that could start what the wait is for anew, or None if running out can end its loop."""
    path = flow.path_to(place)
    loop = flow.loop_of(path)
    if not loop or not (isinstance(loop, ast.While) or flow.name_of(loop.iter) == "count"):
        return None
    turn = flow.Turn(path, _judge, has_raised=flow.name_of(path[0]) not in _RETURNING)
    before = loop.body[: next((n for n, statement in enumerate(loop.body) if statement in path), 0)]
    if flow.AGAIN not in turn.ways or flow.NEXT not in turn.run(before) or _calls(getattr(path[0], "func", loop)):
        return None
    awaited, tested = flow.read_by(path[0]), flow.read_by(loop.test) if isinstance(loop, ast.While) else set()
    if (flow.changed_by(turn.passed) & tested | flow.stored_by(turn.passed) & awaited) - turn.results:
        return None
    methods = (node.func for node in flow.walk(turn.passed) if isinstance(node, ast.Call))
    used = {ast.unparse(method.value) for method in methods if isinstance(method, ast.Attribute)}
    taken = flow.stored_by([*before, *([loop.test] if isinstance(loop, ast.While) else [])]) - turn.results
    if taken or (used & tested) - awaited or flow.stored_by(turn.passed) & turn.results:
        return None  # Each turn has an item of its own, or goes on with another value in place of the awaited one.
    own = flow.stored_by([loop]) | flow.changed_by(turn.passed)
    if any(flow.read_by(test) & own or not _calls(test) for test in turn.open_exits):
        return None  # It may only ask something else, as in `if stop.is_set(): break`.
    return range(0) if awaited & tested else range(loop.lineno, (loop.end_lineno or 0) + 1)


def _calls(tree: ast.AST) -> bool:
    return any(isinstance(node, ast.Call) for node in ast.walk(tree))


def _judge(turn: flow.Turn, test: ast.expr) -> bool | None:
    return False if turn.is_result(test) else None
