"""Tells from a fork's stack where a request comes from, and whether an answer could have kept the script from it."""

from __future__ import annotations

import ast
import functools
import inspect
import linecache
import textwrap
from collections.abc import Iterable, Iterator
from itertools import islice
from types import CodeType, FrameType

from lookahead.shadow.source import package_of

_STOP_EARLY = frozenset({"all", "any", "anext", "next", "islice", "takewhile"})
_EXITS = frozenset({"exit", "_exit", "quit"})


class Stacks:
    """Compares the stack of each request with that of the one before.

    A frame that has lasted from one to the next is known by `f_trace_lines`, which nothing in a fork uses. Keeping the
    frame itself would keep its variables alive.
    """

    def __init__(self) -> None:
        self._places: set[int] = set()  # From which requests have been made.

    def look(self, stack: Iterable[FrameType]) -> tuple[int, bool]:
        """Return a number for this place in the script, and whether a loop with no way out has come round to it."""
        frames = [frame for frame in stack if package_of(frame.f_code.co_filename) is not None]
        place = hash(tuple(_position(frame.f_code, frame.f_lasti) for frame in frames))
        is_certain = False
        for code, line in ((frame.f_code, frame.f_lineno) for frame in frames if not frame.f_trace_lines):
            is_certain = place in self._places and not may_leave(code, line)
            if not (is_certain and code.co_flags & (inspect.CO_GENERATOR | inspect.CO_ASYNC_GENERATOR)):
                break  # Whether a generator goes on is also up to its caller.
        for frame in frames:
            frame.f_trace_lines = False
        self._places.add(place)
        return place, is_certain


@functools.cache
def _position(code: CodeType, offset: int) -> object:
    """Return where a call stands in the source. Its offset changes as Python specialises the code."""
    return code.co_filename, next(islice(code.co_positions(), offset // 2, None))


@functools.cache
def may_leave(code: CodeType, line: int) -> bool:
    """Tell whether a loop around this line may end before its items do, other than by an error."""
    lines, first = linecache.getlines(code.co_filename), code.co_firstlineno
    last = max(end or first for _, end, _, _ in code.co_positions())
    if code.co_name.startswith("<") and code.co_name != "<module>":  # A comprehension or a lambda has no statement.
        return not _STOP_EARLY.isdisjoint(code.co_names)
    try:
        tree = ast.parse(textwrap.dedent("".join(lines[first - 1 : last])))
    except SyntaxError:  # A long string has lines with no indent.
        try:
            tree, first = ast.parse("".join(lines)), 1
        except SyntaxError:
            return True
    around = [node for node in _statements(tree) if node.lineno <= line - first + 1 <= (node.end_lineno or 0)]
    if not around or any(isinstance(node, ast.While) for node in around) or _names(around[-1]) & _STOP_EARLY:
        return True
    loops = [node for node in around if isinstance(node, ast.For | ast.AsyncFor)]
    inside = [node for loop in loops[:1] for node in _statements(loop)]
    return any(isinstance(node, ast.Break | ast.Return) or _names(node) & _EXITS for node in inside)


def _statements(tree: ast.AST) -> Iterator[ast.stmt]:
    return (node for node in ast.walk(tree) if isinstance(node, ast.stmt))


def _names(tree: ast.AST) -> set[str]:
    """Return the names of the functions and methods that this code calls."""
    callees = (node.func for node in ast.walk(tree) if isinstance(node, ast.Call))
    return {getattr(callee, "id", "") or getattr(callee, "attr", "") for callee in callees}
