"""What the shape of the source says before it runs: the odds of a branch, and whether a function changes things."""

from __future__ import annotations

import ast
import re
from typing import Any

_HARMLESS = frozenset(["print", "sleep", "debug", "info", "warning", "error", "exception", "log", "raise_for_status"])
_EXITS = frozenset({"exit", "_exit", "quit", "abort", "die", "fatal"})
_MAKERS = frozenset("Counter OrderedDict StringIO bytearray defaultdict deque dict list set sorted split".split())


def _called(statement: ast.AST) -> str | None:
    """The name of the function, if this statement is a call made for its effect."""
    if isinstance(statement, ast.Expr) and isinstance(statement.value, ast.Call | ast.Await):
        function = getattr(statement.value, "func", None)
        return getattr(function, "attr", None) or getattr(function, "id", "")
    return None


def _gives_up(block: list[ast.stmt]) -> bool:
    return bool(block) and (isinstance(block[-1], ast.Raise) or _called(block[-1]) in _EXITS)


def _is_memo(branch: ast.If) -> bool:
    """Whether it tests `key in table`, and an arm has `table[key]`."""
    test = branch.test
    if not (isinstance(test, ast.Compare) and isinstance(test.ops[0], ast.In | ast.NotIn)):
        return False
    entry = f"{ast.unparse(test.comparators[0])}[{ast.unparse(test.left)}]"
    first = branch.body[-1]
    wanted = ast.Store if isinstance(test.ops[0], ast.NotIn) else ast.Load if isinstance(first, ast.Return) else None
    parts = (part for statement in branch.body for part in ast.walk(statement) if isinstance(part, ast.Subscript))
    return any(type(part.ctx) is wanted and ast.unparse(part) == entry for part in parts)


def _is_mishap(test: ast.expr) -> bool:
    """As in `not reply`, `not reply.strip()` or `"error" in reply`."""
    text = ast.unparse(test)
    is_negated = re.search(r"\bnot\b|!=", text)
    return bool(re.fullmatch(r"not \w+(\.strip\(\))?", text) or (re.search(r"(?i)'error", text) and not is_negated))


def prior_of(branch: ast.If) -> float:
    """The odds of the first arm. Checks that end the script are taken to pass."""
    if _gives_up(branch.body) != _gives_up(branch.orelse):
        return 0.0 if _gives_up(branch.body) else 1.0
    if _is_memo(branch):
        return 0.05 if isinstance(branch.body[-1], ast.Return) and " not in " not in ast.unparse(branch.test) else 0.95
    if isinstance(branch.body[-1], ast.Return | ast.Continue | ast.Break) and _is_mishap(branch.test):
        return 0.15
    return 0.3 if isinstance(branch.body[-1], ast.Continue) else 0.5


def is_check(branch: ast.If) -> bool:
    """Tell whether an arm leaves its loop or its function, or sleeps as before another try."""
    arms = [*branch.body, *branch.orelse]
    return any(isinstance(one, ast.Break | ast.Return) or _called(one) == "sleep" for one in arms)


def leaf_prior(test: ast.expr, prior: float) -> float:
    """Adjusts a branch's odds for the comparison that decides it."""
    if prior in (0.0, 1.0) or not isinstance(test, ast.Compare):
        return prior
    against = test.comparators[0]
    if isinstance(against, ast.Constant) and against.value is None:
        return 0.1 if isinstance(test.ops[0], ast.Is | ast.Eq) else 0.9
    return prior


def drains(loop: ast.While) -> bool:
    """Whether it goes on until one container is used up: its test has no other variable, and it has no other exit."""
    names = {part.id for part in ast.walk(loop.test) if isinstance(part, ast.Name) and not part.id.isupper()}
    return len(names - {"len"}) == 1 and not any(isinstance(part, ast.Break | ast.Return) for part in ast.walk(loop))


def may_try_again(node: ast.Try) -> bool:
    """Whether a failure may lead to calls that success does not: a handler makes one, or only success leaves."""
    success = [part for statement in (*node.body, *node.orelse) for part in ast.walk(statement)]
    failure = [part for handler in node.handlers for part in ast.walk(handler)]
    if any(isinstance(part, ast.Call) and _called(ast.Expr(part)) not in _HARMLESS for part in failure):
        return True
    leaves = any(isinstance(part, ast.Return | ast.Break) for part in success)
    return leaves or any(isinstance(part, ast.Continue | ast.Raise) for part in failure)


def _root_of(node: Any) -> str | None:
    """The variable that an expression such as `table[key].append(item)` starts from."""
    while isinstance(node, ast.Expr | ast.Attribute | ast.Subscript | ast.Call):
        node = node.func if isinstance(node, ast.Call) else node.value
    return node.id if isinstance(node, ast.Name) else None


def _own_objects(function: Any) -> set[str]:
    """The variables of a function that only ever hold containers which it has made itself."""
    if not isinstance(function, ast.FunctionDef):
        return set()
    made: set[ast.AST] = set()
    for node in ast.walk(function):
        if isinstance(node, ast.Assign | ast.AnnAssign):
            for target in node.targets if isinstance(node, ast.Assign) else [node.target]:
                pairs = zip(getattr(target, "elts", [target]), getattr(node.value, "elts", []), strict=False)
                made.update([target] * _is_new_container(node.value))
                made.update(name for name, value in pairs if name is not target and _is_new_container(value))
    stores = [node for node in ast.walk(function) if isinstance(node, ast.Name) and isinstance(node.ctx, ast.Store)]
    others = {node.id for node in stores if node not in made}
    others.update(node.arg for node in ast.walk(function) if isinstance(node, ast.arg))
    return {node.id for node in stores} - others


def _is_new_container(value: Any) -> bool:
    if isinstance(value, ast.BinOp):
        return _is_new_container(value.left)
    if isinstance(value, ast.Call):
        return (getattr(value.func, "attr", None) or getattr(value.func, "id", "")) in _MAKERS
    return isinstance(value, ast.List | ast.Dict | ast.Set | ast.ListComp | ast.DictComp | ast.SetComp)


def changes_things(function: Any) -> bool:
    """Whether running this function may matter beyond the value that it returns."""
    own = _own_objects(function)
    for node in ast.walk(function):
        if isinstance(node, ast.Attribute | ast.Subscript | ast.Expr) and _root_of(node) in own:
            continue
        if isinstance(node, ast.Global | ast.Nonlocal | ast.Yield | ast.YieldFrom):
            return True
        if isinstance(node, ast.Attribute | ast.Subscript) and not isinstance(getattr(node, "ctx", None), ast.Load):
            return True
        if (name := _called(node)) is not None and name not in _HARMLESS:
            return True
    return False
