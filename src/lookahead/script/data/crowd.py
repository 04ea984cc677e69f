"""What other threads and tasks may change outside any tool while a body runs.

Replay runs their code again. If a skipped call's record held one of their changes, that would be made twice or lost.
"""

from __future__ import annotations

import ast
import sys
from _thread import get_ident
from contextlib import suppress
from functools import cache
from types import CellType, CodeType

from lookahead.core.errors import Unsaveable
from lookahead.script.data import sources, state
from lookahead.script.data.habits import CHANGE_ARGUMENTS, CHANGE_RECEIVER
from lookahead.script.data.images import ANY_KEY, fill, keys_of, spots_of
from lookahead.script.data.paths import CELL, FIELD, peek
from lookahead.script.data.places import CannotTell
from lookahead.script.origin import is_users

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Iterator, Sequence
    from typing import Any

    from lookahead.script.data.images import Change
    from lookahead.script.data.watch import Watch

    Site = tuple[object, int, object, bool]
    """A change to what lies so many steps below a name, at a key; and whether it is reached from a global."""

_ATTRIBUTE, _DRAW = object(), object()  # In the place of a name: any object's attribute, or any generator.

_DRAWS = frozenset(
    """choice choices expovariate gauss getrandbits integers normal permutation rand randint randn random randrange
    sample shuffle uniform""".split()
)
_DRIVERS = "lookahead.script.drivers"
_HAS_FAST_LOCALS = 1


class Crowd:
    def __init__(self) -> None:
        self._lines: dict[CodeType, list[int]] = {}  # The main thread's functions, and where it was seen in each.
        self._codes: set[CodeType] = set()  # Those of the others, all of which may run.
        self._sites: set[Site] | None = None
        self._note()

    @staticmethod
    def is_at_work() -> bool:
        """Whether any of them runs the script's code, in a tool or not. Many libraries have a thread of their own."""
        return bool(_other_tasks() or any(_frames(with_tools=True)))

    def sift(self, changes: list[Change], watch: Watch) -> list[Change]:
        """Call after the body. Raises `Unsaveable` if its changes cannot be told from theirs."""
        kept = []
        for change in changes:
            make, thing = change[:2]
            if make in state.DRAWING and (thing is None or thing is peek(sys.modules.get("random"), "_inst")):
                if self._may_change([(_DRAW, None)], set(), []):
                    if thing is not None or watch.reach.names("random"):
                        raise Unsaveable("drew from a random generator that another thread or task draws from too")
                    continue
            elif spots_of(change) and self._may_change(*_named(change, *watch.way_to(thing))):
                raise Unsaveable("may have changed data that another thread or task changes too, outside any tool")
            kept.append(change)
        return kept

    def _may_change(self, steps: Sequence[tuple[object, Any]], keys: set[object], way: list[Any]) -> bool:
        """`steps` are the names and objects that lead to the changed one.

        A name that starts from a local variable counts only if some variable holds one of those on the `way`.
        """
        if self._sites is None:
            self._note()
            regions = [(code, min(lines), max(lines)) for code, lines in self._lines.items()]
            self._sites = set().union(*(_sites(*region) for region in regions), *map(_sites, self._codes))
            self._locals, self._globals = _variables({site[0] for site in self._sites})
        is_shared = any(id(thing) in identities for thing in way for identities in self._locals.values())
        for name, depth, key, is_global in self._sites:
            if depth < len(steps) and (key is ANY_KEY or keys & {key, ANY_KEY}):
                called, thing = steps[-1 - depth]
                if id(thing) in (self._globals if is_global else self._locals).get(name, ()):
                    return True
                if called == name and (is_global or is_shared):
                    return True
        return False

    def _note(self) -> None:
        main = getattr(getattr(sys.modules.get("threading"), "_main_thread", None), "ident", None)
        for thread, frame in _frames():
            if thread == main:
                self._lines.setdefault(frame.f_code, []).append(frame.f_lineno or 0)
            else:
                self._codes.add(frame.f_code)
        self._codes.update(coroutine.cr_code for coroutine in _coroutines())


def _named(change: Change, way: list[Any], labels: list[Any]) -> tuple[list[Any], set[object], list[Any]]:
    steps: list[tuple[object, Any]] = []
    for holder, (how, name), thing in zip(way, labels, way[1:], strict=False):
        if how == CELL:
            steps.append((holder.__code__.co_freevars[name], peek(thing, "cell_contents")))
        elif name not in ("cell_contents", "__dict__"):
            steps.append((name, thing))
    if type(change[1]) is CellType:
        return [(_ATTRIBUTE, None)], {steps[-1][0]}, way
    is_attribute = change[0] is fill or labels[-1:] == [(FIELD, "__dict__")]
    return [(_ATTRIBUTE, None)] if is_attribute else steps, set(keys_of(change)), way[-3:]


def _frames(with_tools: bool = False) -> Iterator[tuple[int, Any]]:
    """Those of the script's own code on other threads, outside their tool calls."""
    for thread, innermost in sys._current_frames().items():
        frame: Any = None if thread == get_ident() else innermost
        outside: list[Any] = []
        while frame:
            if frame.f_globals.get("__name__") == _DRIVERS and not with_tools:
                outside = []
            elif is_users(frame.f_code.co_filename):
                outside.append(frame)
            frame = frame.f_back
        yield from ((thread, frame) for frame in outside)


def _other_tasks() -> set[Any]:
    asyncio = sys.modules.get("asyncio")
    loop = asyncio and asyncio._get_running_loop()
    return asyncio.all_tasks(loop) - {asyncio.current_task(loop)} if asyncio and loop else set()


def _coroutines() -> Iterator[Any]:
    """The same for this thread's other tasks, less one that only waits for them all."""
    for task in _other_tasks():
        coroutine = task.get_coro()
        is_waiting = type(getattr(task, "_fut_waiter", None)).__name__ == "_GatheringFuture"
        while not is_waiting and getattr(coroutine, "cr_frame", None) and is_users(coroutine.cr_code.co_filename):
            yield coroutine
            coroutine = coroutine.cr_await


def _variables(wanted: set[object]) -> tuple[dict[object, set[int]], dict[object, set[int]]]:
    """The ids of what their local variables hold, and of the globals that are `wanted`."""
    local: dict[object, set[int]] = {}
    shared: dict[object, set[int]] = {}
    for frame in *(frame for _, frame in _frames()), *(coroutine.cr_frame for coroutine in _coroutines()):
        for name in frame.f_globals.keys() & wanted:
            shared.setdefault(name, set()).add(id(frame.f_globals.get(name)))
        if wanted and frame.f_code.co_flags & _HAS_FAST_LOCALS:
            for name, value in list((names := frame.f_locals).items()):
                local.setdefault(name, set()).add(id(value))
            if type(names) is dict and sys.getrefcount(names) == 3 and not frame.f_trace:
                code = frame.f_code  # Before 3.13 the frame keeps this copy, which would keep what the thread drops.
                for name in *code.co_varnames, *code.co_cellvars, *code.co_freevars:
                    names.pop(name, None)
    return local, shared


@cache
def _sites(code: CodeType, first: int = 0, last: int = sys.maxsize) -> frozenset[Site]:
    """The changes between these lines, and in the functions of that file which are called from there."""
    found: set[Site] = set()
    with suppress(CannotTell):
        pending = [(one, list(_between(one.body, first, last))) for one in sources.definitions_of(code)]
        called: set[str] = set()
        for owner, statements in pending:  # It grows meanwhile.
            nodes = [node for statement in statements for node in _nodes(statement)]
            own = _locals(owner) | set(code.co_freevars)
            found.update(site for node in nodes for site in _sites_at(node, own))
            names = {_called(node) for node in nodes if isinstance(node, ast.Call)} - called
            called |= names
            pending += [(one, one.body) for one in sources.functions_in(code.co_filename, names) if not _is_tool(one)]
    return frozenset(found)


def _between(body: Any, first: int, last: int) -> Iterator[ast.AST]:
    for node in body if type(body) is list else [body]:
        if not hasattr(node, "lineno") or (node.lineno <= last and node.end_lineno >= first):
            if isinstance(node, ast.With | ast.If | ast.Try | ast.ExceptHandler):
                yield from _between(list(ast.iter_child_nodes(node)), first, last)
            else:
                yield node


def _nodes(node: ast.AST) -> Iterator[ast.AST]:
    if not isinstance(node, ast.FunctionDef | ast.AsyncFunctionDef | ast.ClassDef):
        yield node
        for inner in ast.iter_child_nodes(node):
            yield from _nodes(inner)


def _locals(function: Any) -> set[str]:
    if isinstance(function, ast.Module):
        return set()
    nodes = list(ast.walk(function))
    names = {node.id for node in nodes if isinstance(node, ast.Name) and isinstance(node.ctx, ast.Store)}
    names |= {node.arg for node in nodes if isinstance(node, ast.arg)}
    return names - {name for node in nodes if isinstance(node, ast.Global | ast.Nonlocal) for name in node.names}


def _is_tool(function: Any) -> bool:
    return any(_called(one) == "tool" for one in function.decorator_list)


def _called(node: Any) -> str:
    callee = getattr(node, "func", node)
    return str(getattr(callee, "id", getattr(callee, "attr", "")))


def _sites_at(node: ast.AST, own: set[str]) -> Iterator[Site]:
    if isinstance(node, ast.Call):
        if (name := _called(node)) in _DRAWS:
            yield _DRAW, 0, ANY_KEY, True
        if isinstance(node.func, ast.Attribute) and (name in CHANGE_RECEIVER or name in _DRAWS):
            yield _site(node.func.value, ANY_KEY, own)
        if node.args and (name in CHANGE_ARGUMENTS or name == "next"):
            yield _site(node.args[0], ANY_KEY, own)
    elif isinstance(node, ast.AugAssign):
        yield _site(node.target, ANY_KEY, own)
    elif isinstance(getattr(node, "ctx", None), ast.Store | ast.Del):
        if isinstance(node, ast.Subscript):
            yield _site(node.value, node.slice.value if isinstance(node.slice, ast.Constant) else ANY_KEY, own)
        elif isinstance(node, ast.Attribute):
            yield _ATTRIBUTE, 0, node.attr, _site(node.value, ANY_KEY, own)[3]
        elif isinstance(node, ast.Name) and node.id not in own:
            yield _ATTRIBUTE, 0, node.id, True


def _site(node: Any, key: object, own: set[str]) -> Site:
    names: list[object] = []
    while isinstance(node, ast.Attribute | ast.Subscript):
        names.append(node.attr if isinstance(node, ast.Attribute) else getattr(node.slice, "value", None))
        node = node.value
    names.append(start := getattr(node, "id", ""))
    depth = next(place for place, name in enumerate(names) if type(name) is str)
    return names[depth], depth, key, start not in own
