"""A marker is a small file that a script leaves just before it dies, so as not to die on its next attempt too."""

from __future__ import annotations

import ast

_EXITS = "exit", "_exit", "abort", "kill"


def only_waits(filename: str, line: int) -> bool:
    """Whether nothing but an exit follows this line in its branch. Then a replay that leaves that out loses no work."""
    try:
        with open(filename, "rb") as file:
            tree = ast.parse(file.read())
    except (OSError, SyntaxError, ValueError):
        return False
    is_idle = False
    for node in ast.walk(tree):  # Outer statements come first.
        for block in (getattr(node, name, None) for name in ("body", "orelse", "finalbody")):
            if isinstance(block, list) and any(_holds(statement, line) for statement in block):
                is_idle |= isinstance(node, ast.If | ast.FunctionDef | ast.AsyncFunctionDef)
                is_loop = isinstance(node, ast.For | ast.While)
                rest = [one for one in block if not _holds(one, line) and (is_loop or one.lineno > line)]
                is_idle &= all(map(_is_exit, rest))
    return is_idle


def _holds(statement: ast.stmt, line: int) -> bool:
    return statement.lineno <= line <= (statement.end_lineno or 0)


def _is_exit(statement: ast.stmt) -> bool:
    if isinstance(statement, ast.Expr) and isinstance(statement.value, ast.Call):
        return ast.unparse(statement.value.func).rpartition(".")[2] in _EXITS
    return isinstance(statement, ast.Raise | ast.Assert)
