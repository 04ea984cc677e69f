"""Tells a timed wait that paces a loop, as in `while not done.wait(1): renew()`, from one that is a deadline.

Such a loop gives nothing up when its wait runs out, but does its chores and waits for the same thing again. A chore
may keep something alive, so it goes by the true time. A loop that only prints has none, and is held like a deadline.
"""

from __future__ import annotations

import ast
from collections.abc import Iterator
from functools import lru_cache
from itertools import pairwise

from lookahead.process.origin import Place
from lookahead.script.boundary import flow

_RETURNING = "wait", "join", "acquire", "poll"  # Other waits raise as they run out.
_OUTPUT = "print", "stdout", "stderr", *(name for name in flow.CHORES if name != "sleep")
_LOOKS = "cancel cancelled done empty get_nowait is_alive is_set items qsize ready result running values".split()
_PLAIN = "all any bool count float int len list max min monotonic now range round sleep sorted str sum time".split()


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
    if any(map(_prints, flow.walk(turn.passed))) and not _has_chores(loop, path[0], turn.passed):
        return None
    return range(0) if awaited & tested else range(loop.lineno, (loop.end_lineno or 0) + 1)


@lru_cache(256)
def read_after(place: Place) -> set[str]:
    """Return the variables that the script reads between the sleep at this place and its next chore."""
    path = flow.in_function(flow.path_to(place))
    if loop := flow.loop_of(path):
        again = list(_going_round(loop.body))
        if _has_chores(loop, path[0], again):
            return _read_next(path) & flow.stored_by(again)  # It may start a job, and try again if that is late.
        is_counted = not isinstance(loop, ast.While) or flow.stored_by(again) or any(map(_prints, flow.walk(again)))
        return {name for node in (*again, *_tests(loop)) for name in flow.read_by(node)} if is_counted else set()
    return _read_next(path)


def _read_next(path: list[ast.AST]) -> set[str]:
    found: set[str] = set()
    for inner, outer in pairwise(path):
        block = flow.block_of(inner, outer)
        for statement in block[block.index(inner) + 1 :]:
            if any(map(_is_chore, ast.walk(statement))):
                return found | flow.read_by(statement.test) if isinstance(statement, ast.If) else found
            found |= flow.read_by(statement)
    return found


def _going_round(block: list[ast.stmt]) -> Iterator[ast.AST]:
    """Yield the statements of a loop's body, other than those in branches that end by leaving it."""
    for statement in block:
        if not isinstance(statement, ast.If):
            yield statement
            continue
        for arm in filter(None, (statement.body, statement.orelse)):
            yield from () if isinstance(arm[-1], ast.Break | ast.Return | ast.Raise) else _going_round(arm)


def _tests(loop: ast.AST) -> list[ast.expr]:
    return [node.test for node in ast.walk(loop) if isinstance(node, ast.If | ast.While)]


def _has_chores(loop: ast.AST, wait: ast.AST, statements: list[ast.AST]) -> bool:
    return any(node is not wait and _is_chore(node) for node in flow.walk([*statements, *_tests(loop)]))


def _is_chore(node: ast.AST) -> bool:
    """Any call is one, unless it is known only to print, to look at a job or to compute."""
    return isinstance(node, ast.Call) and not (_prints(node) or flow.name_of(node) in (*_LOOKS, *_PLAIN))


def _prints(node: ast.AST) -> bool:
    return isinstance(node, ast.Call) and any(flow.name_of(part) in _OUTPUT for part in ast.walk(node.func))


def _calls(tree: ast.AST) -> bool:
    return any(isinstance(node, ast.Call) for node in ast.walk(tree))


def _judge(turn: flow.Turn, test: ast.expr) -> bool | None:
    return False if turn.is_result(test) else None
