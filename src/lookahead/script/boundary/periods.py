"""Tells a timed wait that paces a loop, as in `while wait(jobs, 1).not_done: renew()`, from one that is a deadline.

Such a loop gives nothing up when its wait runs out, but does its chores and waits for the same thing again.
"""

from __future__ import annotations

from functools import lru_cache

TYPE_CHECKING = False
if TYPE_CHECKING:
    from types import CodeType


@lru_cache(256)
def is_period(code: CodeType, offset: int) -> bool:
    """Tell whether the call at this offset is in a `while` loop that tests what it waits for, and never replaces that.

    Other waits than `wait` and `join` raise as they run out, or take something each time. This reads the source file.
    """
    import ast

    def names(tree: ast.AST) -> set[str]:
        """Return the variables and attributes that it reads, other than functions."""
        skipped = {node.func for node in ast.walk(tree) if isinstance(node, ast.Call)}
        skipped |= {node.value for node in ast.walk(tree) if isinstance(node, ast.Attribute) and node not in skipped}
        return {ast.unparse(node) for node in variables(tree, ast.Load) - skipped}

    def variables(tree: ast.AST, use: type) -> set[ast.expr]:
        return {node for node in ast.walk(tree) if isinstance(node, ast.Name | ast.Attribute) and type(node.ctx) is use}

    _, last_line, _, end = list(code.co_positions())[offset // 2]
    try:
        with open(code.co_filename, "rb") as file:
            module = ast.parse(file.read())
    except (OSError, SyntaxError, SystemError, ValueError, RecursionError):
        return False
    parents = {child: node for node in ast.walk(module) for child in ast.iter_child_nodes(node)}
    calls = (node for node in parents if isinstance(node, ast.Call))
    path: list[ast.AST] = [call for call in calls if (call.end_lineno, call.end_col_offset) == (last_line, end)]
    while path and not isinstance(path[-1], ast.While | ast.FunctionDef | ast.AsyncFunctionDef | ast.Module):
        path.append(parents[path[-1]])
    if not (path and isinstance(loop := path[-1], ast.While)):
        return False
    if not (isinstance(path[0], ast.Call) and ast.unparse(path[0].func).rpartition(".")[2] in ("wait", "join")):
        return False
    if any(isinstance(node, ast.Break | ast.Return | ast.Raise) for node in ast.walk(loop)):
        return False
    own = {name for node in path if isinstance(node, ast.Assign | ast.NamedExpr) for name in variables(node, ast.Store)}
    replaced = set(map(ast.unparse, variables(loop, ast.Store) - own))
    awaited, tested = names(path[0]), names(loop.test)
    return bool(awaited & tested) and replaced.isdisjoint(awaited | tested)
