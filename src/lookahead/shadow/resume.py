"""Turns the live frames into what is left of the script: residual syntax trees, with live values put in."""

from __future__ import annotations

import ast
import copy
import functools
import itertools
from collections.abc import Callable
from types import CellType, FrameType, FunctionType, GeneratorType, MethodType
from typing import Any, NamedTuple

from lookahead.core import closed
from lookahead.core.marks import Tool
from lookahead.shadow import source
from lookahead.shadow.calls import run, tool_of
from lookahead.shadow.expressions import Expression, Given
from lookahead.shadow.frames import Live
from lookahead.shadow.heap import fresh, rest
from lookahead.shadow.iteration import Generator, iterate, takeovers
from lookahead.shadow.routines import Routine, routine_of
from lookahead.shadow.source import COMPREHENSIONS, Emit, bound_by, covers, loops_of, span
from lookahead.shadow.state import Body, Frame, S
from lookahead.shadow.statements import Compiler, variable_of
from lookahead.shadow.tools import closed_value, effect_value, resources, run_body
from lookahead.shadow.values import NEVER, Unknown, identity

Rest = Callable[[], Any]
_running: dict[FrameType, Rest] = {}  # What is left of each generator that the real thread is inside.
_suspended: dict[FrameType, Rest] = {}


class Inner(NamedTuple):
    """What a frame is waiting on."""

    finish: Rest | None = None  # The rest of the next interpreted frame, or the value of a tool that is not entered.
    frame: FrameType | None = None
    codes: tuple[Any, ...] = ()  # What has been called on the way there, outermost first.
    direct: bool = True  # No library's frames lie in between.


def remainder(innermost: FrameType, in_flight: str | None) -> Rest:
    """A function that runs the rest of the script, from the call that the real thread waits on."""
    frames: list[FrameType] = []
    frame: FrameType | None = innermost
    while frame:
        frames.append(frame)
        frame = frame.f_back
    source.adopted.update(filter(None, (source.package_of(frame.f_code.co_filename) for frame in frames)))
    inner = Inner()
    for frame in frames:
        code = frame.f_code
        if routine := routine_of(code):
            finish = _Residual(routine, frame, inner).compile()
            if routine.is_generator:
                _running[frame] = finish
            inner = Inner(finish, frame, (code,))
        elif marked := _tool_in(frame):
            inner = _through_tool(inner, in_flight, *marked)
        elif not frame.f_globals.get("__name__", "").startswith("lookahead."):
            inner = inner._replace(direct=False)
    if not inner.finish:
        raise RuntimeError("the script's source was not found")
    return inner.finish


def _tool_in(frame: FrameType) -> tuple[Tool, tuple[Any, ...], dict[str, Any]] | None:
    if frame.f_globals.get("__name__") != Tool.__module__ or frame.f_code.co_name != "wrapper":
        return None
    variables = frame.f_locals
    return variables["marked"], variables["args"], variables["kwargs"]


def _through_tool(
    inner: Inner, in_flight: str | None, tool: Tool, args: tuple[Any, ...], kwargs: dict[str, Any]
) -> Inner:
    codes = (getattr(tool.function, "__code__", None), *inner.codes)
    if not tool.prefetch:
        return Inner(_arrival(lambda: effect_value(tool)), None, codes)
    if in_flight and closed.is_closed(tool):
        return Inner(_arrival(functools.partial(_closed_in_flight, in_flight)), None, codes)
    if finish := inner.finish:
        return Inner(lambda: run_body(Body(tool, resources(tool, args, kwargs)), finish), None, codes)
    return Inner()  # The tool is a library's function: call it again.


def _closed_in_flight(key: str) -> Any:
    S.reached.append(key)
    return closed_value(key)


def _arrival(value: Rest) -> Rest:
    """From here on the shadow is ahead of the real thread."""

    def arrive() -> Any:
        S.replaying = False
        return value()

    return arrive


def _given(produce: Expression, like: Any) -> Given:
    node = Given()
    node.produce = produce
    return ast.copy_location(node, like)


def _constant(value: Any, like: Any) -> Given:
    return _given(lambda f: value, like)


def _children(node: Any) -> list[Any]:
    return [loops_of(node)] if isinstance(node, COMPREHENSIONS) else list(ast.iter_child_nodes(node))


class _Residual:
    """What is left of one frame."""

    def __init__(self, routine: Routine, frame: FrameType, inner: Inner) -> None:
        self.routine, self.live, self.inner = routine, Live(frame), inner
        self.variables = self.live.variables()
        self.loops = iter(self.live.loops)
        self.compiler = Compiler(routine)
        self.path: list[Any] = []

    def compile(self) -> Rest:
        node = self.routine.node
        if isinstance(node, COMPREHENSIONS):
            return self._own_comprehension(node)
        statements = self.routine.statements()
        if self.live.started:
            self._locate(ast.Module(statements, []))
            statements = self.block(statements)
        body, variables, namespace = self.compiler.block(statements), self.variables, self.live.globals
        return lambda: run(body, Frame(dict(variables), namespace), must_return=not self.routine.is_generator)

    def _own_comprehension(self, node: Any) -> Rest:
        """A generator expression has a frame of its own, and before 3.12 so has every comprehension."""
        if self.live.started:
            self._locate(node)
            twin = self.expression(node)
        else:
            twin = copy.copy(node)
            twin.loops = copy.copy(loops_of(node))
            twin.loops.iter = _constant(self.variables[".0"], node)
        if isinstance(node, ast.GeneratorExp):
            first, loops = self.compiler.comprehension(twin)

            def finish() -> None:
                frame = Frame(dict(self.variables), self.live.globals)
                frame.vars[".0"] = first(frame)
                loops(frame)

            return finish
        value = self.compiler.expression(twin)
        return lambda: value(Frame(dict(self.variables), self.live.globals))

    # Finding the place.

    def _locate(self, root: Any) -> None:
        """Sets `path`: the nodes from `root` down to the one that is being worked out."""
        operation, position = self.live.operation, self.live.position
        own_frame = self.inner.frame and self.inner.direct and routine_of(self.inner.frame.f_code)
        paths = list(self._paths([root]))
        if own_frame and isinstance(own_frame.node, ast.ListComp | ast.SetComp | ast.DictComp):
            fitting = [path for path in paths if path[-1] is own_frame.node]
        elif operation == "FOR_ITER":
            fitting = [path for path in paths if isinstance(path[-1], ast.For) and self._is_current_loop(path)]
        elif operation == "YIELD_VALUE" and isinstance(root, ast.GeneratorExp):
            fitting = [path for path in paths if isinstance(path[-1], Emit)][:1]
        elif operation.startswith(("CALL", "PRECALL")):
            fitting = [p for p in paths if isinstance(p[-1], ast.Call) and span(p[-1])[1::2] == position[1::2]][:1]
        else:
            fitting = []
        self.path = max(fitting or [p for p in paths[1:] if self._covers(p[-1])], key=len)

    def _paths(self, path: list[Any]) -> Any:
        yield path
        for child in _children(path[-1]):
            in_loops = isinstance(child, Emit | ast.For | ast.If) and any(isinstance(n, COMPREHENSIONS) for n in path)
            if isinstance(child, ast.Lambda | ast.FunctionDef | ast.ClassDef | ast.GeneratorExp):
                if self._covers(child):
                    yield [*path, child]
            elif in_loops or not hasattr(child, "lineno") or self._covers(child) or self._in_comprehension(path):
                yield from self._paths([*path, child])

    def _in_comprehension(self, path: list[Any]) -> bool:
        return any(isinstance(node, COMPREHENSIONS) for node in path)

    def _covers(self, node: Any) -> bool:
        return hasattr(node, "lineno") and covers(node, self.live.position)

    def _is_current_loop(self, path: list[Any]) -> bool:
        """As many loops lead to it as the stack has iterators."""
        inside = sum(isinstance(a, ast.For) and b in a.body for a, b in itertools.pairwise(path))
        return inside + 1 == len(self.live.loops)

    def _next(self, node: Any) -> Any:
        """The child of `node` that the path goes on to."""
        after = self.path[self.path.index(node) + 1 :]
        return after[0] if after else None

    # Cutting away what is done.

    def block(self, statements: list[Any]) -> list[Any]:
        index = next(i for i, statement in enumerate(statements) if statement in self.path)
        return [*self.statement(statements[index]), *statements[index + 1 :]]

    def statement(self, node: Any) -> list[Any]:
        child, twin = self._next(node), copy.copy(node)
        if isinstance(node, ast.For | ast.While):
            return self._loop(node, twin, child)
        if isinstance(child, ast.match_case):
            return self.block(child.body) if self._next(child) in child.body else []
        if isinstance(child, ast.ExceptHandler):
            return [ast.Try(self.block(child.body), [], [], node.finalbody)]
        if isinstance(node, ast.Try) and child in node.body:
            twin.body = self.block(node.body)
            return [twin]
        if isinstance(child, ast.stmt):
            left = self.block(
                next(b for name in ("body", "orelse", "finalbody") if child in (b := getattr(node, name)))
            )
            return (
                [ast.Try(left, [], [], node.finalbody)]
                if child in getattr(node, "orelse", ()) and isinstance(node, ast.Try)
                else left
            )
        if child is None and isinstance(node, Emit):
            return []
        if child is None:  # An import, or a `with`'s own methods: finish that, then do the statement again.
            return [
                ast.Expr(_given(lambda f: self._unknown(), node)),
                *[node] * isinstance(node, ast.Import | ast.ImportFrom),
            ]
        return [self.expression(node)]

    def _loop(self, node: Any, twin: Any, child: Any) -> list[Any]:
        if child in node.orelse:
            return self.block(node.orelse)
        if isinstance(node, ast.While):
            if child in node.body:
                twin.head = self.block(node.body)
            else:
                test = self.expression(child) if child else node.test
                twin.head = [ast.If(test, node.body, [ast.Break()])]
        elif child is node.iter:
            twin.iter = self.expression(child)
        else:
            slot = next(self.loops, None)
            iterator = Unknown(NEVER) if slot is None else self.live.iterator(slot)
            twin.iter = _constant(iterator, node) if child else _given(lambda f: self._items(iterator), node)
            if child in node.body:
                twin.head = self.block(node.body)
        return [twin]

    def expression(self, node: Any) -> Any:
        child = self._next(node)
        if child is None:
            return self._in_progress(node)
        twin = copy.copy(node)
        if isinstance(node, COMPREHENSIONS):
            return self._comprehension(node, twin)
        if isinstance(node, ast.IfExp) and child is not node.test:
            return self.expression(child)
        if isinstance(node, ast.BoolOp):
            twin.values = [self.expression(child), *node.values[node.values.index(child) + 1 :]]
            return twin
        for field, value in ast.iter_fields(node):
            parts = [self._operand(part, child) for part in (value if isinstance(value, list) else [value])]
            setattr(twin, field, parts if isinstance(value, list) else parts[0])
        return twin

    def _operand(self, node: Any, child: Any) -> Any:
        """What was worked out before the call in progress is taken from the stack, or else done again."""
        if node is child:
            return self.expression(node)
        if isinstance(node, ast.keyword):
            return ast.keyword(node.arg, self._operand(node.value, child))
        if isinstance(node, ast.Call | ast.Subscript | ast.BinOp) and not isinstance(
            getattr(node, "ctx", 0), ast.Store
        ):
            slot = self.live.operand(span(node), isinstance(node, ast.Call))
            if slot is not None:
                return _constant(self.live.slot(slot), node)
        return node

    def _comprehension(self, node: Any, twin: Any) -> Any:
        loops = loops_of(node)
        if self._next(loops) is not loops.iter:
            for name in bound_by(node):
                value: Any = self.variables.get(name)
                self.variables[variable_of(node, name)] = value.cell_contents if _is_set(value) else value
            outermost = self.live.loops[sum(isinstance(n, ast.For) for n in self.path[: self.path.index(node)])]
            if not isinstance(node, ast.GeneratorExp):
                begun = self.live.slot(outermost - 1)
                twin.begun = list(begun.items() if isinstance(node, ast.DictComp) else begun)
        twin.loops = self.statement(loops)[0]
        return twin

    # The node in progress.

    def _in_progress(self, node: Any) -> Any:
        inner = self.inner
        if isinstance(node, ast.Yield):
            return _constant(None, node)
        if isinstance(node, ast.YieldFrom):
            source_of_items = self.live.delegate()
            return ast.YieldFrom(_given(lambda f: self._items(source_of_items), node))
        if inner.finish is None:
            again = self.compiler_for(node)
            if isinstance(self.path[-2], ast.withitem):  # The request may come from `__enter__`, which is still to do.
                return _given(again, node)
            return _given(lambda f: self._again(again, f), node)
        finish, is_generator = inner.finish, inner.frame in _running
        if isinstance(node, COMPREHENSIONS):
            return _given(lambda f: finish(), node)
        callee = self.compiler_for(node.func) if isinstance(node, ast.Call) and _is_simple(node.func) else None
        handed = [self.compiler_for(part) for part in _simple_arguments(node)]
        again, site = self.compiler_for(node), self.compiler.site(node)

        def produce(f: Frame) -> Any:
            function = callee and callee(f)
            if not is_generator and not self._leads_here(function) and any(self._leads_here(h(f)) for h in handed):
                return self._again(again, f)  # A library is calling the script back: let it start over.
            S.stack.append(site)
            try:
                return self._value(node, function, finish, is_generator)
            finally:
                S.stack.pop()

        return _given(produce, node)

    def compiler_for(self, node: Any) -> Expression:
        """Compiles `node` as it would be compiled in its place, inside whatever comprehensions hold it."""
        outer = self.compiler.renamed
        around = [n for n in self.path if isinstance(n, COMPREHENSIONS)]
        self.compiler.renamed = {name: variable_of(n, name) for n in around for name in bound_by(n)}
        try:
            return self.compiler.expression(node)
        finally:
            self.compiler.renamed = outer

    def _value(self, node: Any, function: Any, finish: Rest, is_generator: bool) -> Any:
        frame = self.inner.frame
        if is_generator:
            assert frame
            items = _take(frame, finish)
            if function is next:
                return next(items, Unknown(NEVER))
            for _ in items:  # Its consumer's state is out of reach, but its calls are not.
                pass
            return Unknown(NEVER)
        instance = frame and frame.f_code.co_name == "__init__" and frame.f_locals.get(frame.f_code.co_varnames[0])
        value = finish()
        if instance and isinstance(function, type):
            return instance
        return value if self.inner.direct or self._leads_here(function) else Unknown(NEVER)

    def _leads_here(self, function: Any) -> bool:
        """Whether calling `function` is just calling the frame below."""
        for _ in range(10):
            if type(function) in (MethodType, functools.partial):
                function = getattr(function, "__func__", None) or function.func
            elif type(function) is FunctionType and function.__code__ in self.inner.codes:
                return True
            elif type(function) is Unknown or not hasattr(function, "__wrapped__"):
                break
            else:
                function = (
                    tool.function
                    if type(function) is FunctionType and (tool := tool_of(function))
                    else function.__wrapped__
                )
        return False

    def _again(self, again: Expression, f: Frame) -> Any:
        try:
            return again(f)
        finally:
            S.replaying = False

    def _unknown(self) -> Unknown:
        if self.inner.finish:
            self.inner.finish()
        S.replaying = False
        return Unknown(NEVER)

    def _items(self, iterator: Any) -> Any:
        """What is left of an iterator that the real thread may be in the middle of asking for an item."""
        inner = self.inner
        if inner.frame in _running:
            assert inner.frame and inner.finish
            wraps_it = type(iterator) in takeovers and (
                type(iterator) is not GeneratorType or routine_of(iterator.gi_code)
            )
            return iterator if wraps_it else _take(inner.frame, inner.finish)
        if inner.finish and type(iterator) is map:
            return fresh(itertools.chain([inner.finish()], iterate(iterator)))
        if type(iterator) is GeneratorType and not iterator.gi_running:
            return iterator
        return [rest(self._unknown().deps)] if inner.finish or self.live.operation == "FOR_ITER" else iterator


def _is_set(value: Any) -> bool:
    return type(value) is CellType and value != CellType()


def _is_simple(node: Any) -> bool:
    """Whether working it out again has no effect."""
    return isinstance(node, ast.Name | ast.Lambda) or (isinstance(node, ast.Attribute) and _is_simple(node.value))


def _simple_arguments(node: Any) -> list[Any]:
    if not isinstance(node, ast.Call):
        return []
    parts = [*node.args, *(keyword.value for keyword in node.keywords)]
    return [found for part in parts for found in ([part] if _is_simple(part) else _simple_arguments(part))]


def _take(frame: FrameType, finish: Rest) -> Generator:
    if identity(frame) not in S.twins:
        body, S.body = S.body, _body_of(frame) or S.body
        S.twins[identity(frame)] = frame, Generator(finish)
        S.body = body
    generator: Generator = S.twins[identity(frame)][1]
    return generator


def _body_of(frame: FrameType) -> Body | None:
    """If this running generator is a tool's body. Its driver, further up, knows the tool."""
    driver = frame.f_back
    while driver and driver.f_globals.get("__name__", "").startswith("lookahead."):
        if (tool := getattr(body := driver.f_locals.get("body"), "tool", None)) and tool.prefetch:
            return Body(tool, body.resources)  # type: ignore[union-attr]
        driver = driver.f_back
    return None


def _take_over(generator: Any) -> Generator | None:
    """Go on with one of the script's generators in the interpreter."""
    routine, frame = routine_of(generator.gi_code), generator.gi_frame
    if routine is None or frame is None or identity(generator) in S.born:
        return None
    if frame not in _running and frame not in _suspended:
        _suspended[frame] = _Residual(routine, frame, Inner()).compile()
    return _take(frame, _running.get(frame) or _suspended[frame])


takeovers[GeneratorType] = _take_over
