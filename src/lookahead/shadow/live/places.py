"""Finding the node of a syntax tree that a live frame is working out."""

from __future__ import annotations

import ast
import itertools
from collections.abc import Iterator
from typing import Any

from lookahead.shadow.live.frames import Live
from lookahead.shadow.source import COMPREHENSIONS, Emit, Position, covers, loops_of, span

_WITH_METHODS = ("BEFORE_WITH", "WITH_EXCEPT_START")
LOOPS = (ast.For, ast.AsyncFor)
Path = list[Any]


def locate(root: Any, live: Live, called: Any) -> Path:
    """The nodes from `root` down to the one in progress. `called` is the definition of the next frame, if known."""
    operation, position = live.operation, live.position
    paths = list(_paths([root], live))
    fitting = []
    if isinstance(called, ast.ListComp | ast.SetComp | ast.DictComp):
        fitting = [path for path in paths if path[-1] is called]
    elif operation == "FOR_ITER" and (inlined := [p for p in paths if _is_called_at(p[-1], position)]):
        fitting = inlined  # Since 3.14, a call such as `any(... for ...)` is compiled to a loop.
    elif operation == "FOR_ITER":
        fitting = [path for path in paths if isinstance(path[-1], LOOPS) and loops_around(path) + 1 == len(live.loops)]
    elif operation in _WITH_METHODS:
        fitting = [path for path in paths if isinstance(path[-1], ast.With)]
    elif operation == "YIELD_VALUE" and isinstance(root, ast.GeneratorExp):
        fitting = [path for path in paths if isinstance(path[-1], Emit)][:1]
    elif operation.startswith(("CALL", "PRECALL")):
        fitting = [p for p in paths if isinstance(p[-1], ast.Call) and span(p[-1])[1::2] == position[1::2]][:1]
    return max(fitting or [path for path in paths[1:] if _covers(path[-1], live)], key=len)


def _paths(path: Path, live: Live) -> Iterator[Path]:
    yield path
    node, in_comprehension = path[-1], any(isinstance(node, COMPREHENSIONS) for node in path)
    for child in [loops_of(node)] if isinstance(node, COMPREHENSIONS) else ast.iter_child_nodes(node):
        if isinstance(child, ast.GeneratorExp) and _covers(child.generators[0].iter, live):
            yield from _paths([*path, child, loops_of(child), child.generators[0].iter], live)
        elif isinstance(child, ast.Lambda | ast.FunctionDef | ast.AsyncFunctionDef | ast.ClassDef | ast.GeneratorExp):
            if _covers(child, live):
                yield [*path, child]
        elif in_comprehension or not hasattr(child, "lineno") or _covers(child, live):
            yield from _paths([*path, child], live)


def _is_called_at(node: Any, position: Position) -> bool:
    return isinstance(node, ast.Call) and span(node.func) == position


def _covers(node: Any, live: Live) -> bool:
    return hasattr(node, "lineno") and covers(node, live.position)


def loops_around(path: Path) -> int:
    return sum(isinstance(outer, LOOPS) and inner in outer.body for outer, inner in itertools.pairwise(path))
