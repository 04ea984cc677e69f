"""Compiles statements to closures over a `Frame`.

A statement runs for the worlds in `S.guard`, and leaves there the worlds that go on to the next one.
"""

from __future__ import annotations
import __future__

import _thread
import ast
import contextlib
import copy
import functools
import operator
import threading
from collections import deque
from collections.abc import Callable
from types import CellType, CodeType, FunctionType
from typing import Any

from lookahead.shadow import entries, heap, tracebacks, undo
from lookahead.shadow.branches import truth
from lookahead.shadow.calls import adopt, call_at
from lookahead.shadow.comprehensions import Comprehensions
from lookahead.shadow.expressions import OPERATORS, Given
from lookahead.shadow.heap import get_attribute, view
from lookahead.shadow.hot_loops import HotLoop, is_movable
from lookahead.shadow.iteration import iterate, iterate_for_calls
from lookahead.shadow.loops import FOREVER, Block, run_loop
from lookahead.shadow.models.containers import extend
from lookahead.shadow.shapes import prior_of
from lookahead.shadow.state import SCRIPT_ERRORS, Frame, S
from lookahead.shadow.values import ABSTRACT, ALL, Blocked, Unknown
from lookahead.shadow.variables import Expression, Store
from lookahead.shadow.worlds import apply

_LOCKS = (_thread.LockType, _thread.RLock, threading.Semaphore, threading.Condition)
_MOST_CALLS_RETRIED = 4


def _nothing(f: Frame) -> None:
    pass


class Compiler(Comprehensions):
    def block(self, nodes: list[ast.stmt]) -> Block:
        statements = [getattr(self, f"_{type(node).__name__}", self._natively)(node) for node in nodes]

        def run(f: Frame) -> None:
            try:
                for statement in statements:
                    statement(f)
                    if not S.guard:
                        return
            except SCRIPT_ERRORS as error:
                S.throw(error)

        return run

    def _optional(self, nodes: list[ast.stmt] | None) -> Block | None:
        return self.block(nodes) if nodes else None

    def _Pass(self, node: ast.stmt) -> Block:
        return _nothing

    _Global = _Nonlocal = _Assert = _Pass

    def _Expr(self, node: ast.Expr) -> Block:
        return self.expression(node.value)

    # Assignments.

    def _Assign(self, node: ast.Assign) -> Block:
        produce, stores = self.expression(node.value), [self.target(target) for target in node.targets]

        def run(f: Frame) -> None:
            value = produce(f)
            for store in stores:
                store(f, value)

        return run

    def _AnnAssign(self, node: ast.AnnAssign) -> Block:
        return self._Assign(ast.Assign([node.target], node.value)) if node.value else _nothing

    def _AugAssign(self, node: ast.AugAssign) -> Block:
        name = OPERATORS[type(node.op)]
        plain, in_place = getattr(operator, f"__{name}__"), getattr(operator, f"__i{name}__")
        produce, target = self.expression(node.value), copy.copy(node.target)
        steps: list[tuple[str, Expression]] = []
        for field in ("value", "slice"):  # The target's own parts are worked out once.
            if hasattr(target, field):
                held, slot = Given(), f"{field}.{id(node)}"
                held.produce = functools.partial(lambda slot, f: f.vars[slot], slot)
                steps.append((slot, self.expression(getattr(target, field))))
                setattr(target, field, held)
        load, store = self.expression(target), self.target(target)

        def run(f: Frame) -> None:
            for slot, step in steps:
                f.vars[slot] = step(f)
            old, value = load(f), produce(f)
            if type(old) is list and name == "add":
                extend(old, value)
            elif S.guard == ALL and issubclass(type(old), set | dict | deque):
                undo.before_change(old)
                store(f, apply(in_place, old, value))
            else:
                store(f, apply(plain, old, value))

        return run

    def _Delete(self, node: ast.Delete) -> Block:
        items = [
            (self.expression(t.value), self.expression(t.slice)) for t in node.targets if isinstance(t, ast.Subscript)
        ]

        def run(f: Frame) -> None:
            for container, key in items:
                heap.delete_item(container(f), key(f))

        return run

    # Definitions and imports.

    def _FunctionDef(self, node: ast.FunctionDef) -> Block:
        if isinstance(self.routine.node, ast.Module):
            return self._natively(node)
        make, store, site = self.function(node), self.store_name(node.name), self.site(node)
        decorators = [self.expression(decorator) for decorator in reversed(node.decorator_list)]

        def run(f: Frame) -> None:
            function = make(f)
            for decorator in decorators:
                function = call_at(site, decorator(f), (function,), {})
            store(f, function)

        return run

    def _compile(self, *nodes: ast.stmt) -> CodeType:
        code = self.routine.code
        flags = code.co_flags & __future__.annotations.compiler_flag
        compiled: CodeType = compile(ast.Module(list(nodes), []), code.co_filename, "exec", flags, dont_inherit=True)
        return compiled

    def _natively(self, node: ast.stmt) -> Block:
        """Imports, classes and other definitions are left to CPython."""
        compiled, site = functools.cache(lambda: self._compile(node)), self.site(node)
        names = [alias.asname or alias.name.partition(".")[0] for alias in getattr(node, "names", ())]
        names = names or [name for name in [getattr(node, "name", None)] if isinstance(name, str)]
        stores = {name: self.store_name(name) for name in names if name != "*"}

        def run(f: Frame) -> None:
            namespace = _namespace(f) if f.vars and isinstance(node, ast.ClassDef) else f.globals
            made = namespace if "*" in names or namespace is not f.globals else {}
            S.is_last |= "*" in names
            S.stack.append(site)
            try:
                exec(compiled(), namespace, made)
            except Blocked as blocked:
                made = dict.fromkeys(names, Unknown(blocked.deps))
            finally:
                S.stack.pop()
            adopt(entries.discover(made[name] for name in stores))
            for name, store in stores.items():
                store(f, made[name])

        return run

    # Leaving.

    def _Return(self, node: ast.Return) -> Block:
        produce = self.expression(node.value or ast.Constant(None))

        def run(f: Frame) -> None:
            value = produce(f)
            f.returned.append((S.guard, value))
            S.guard = 0

        return run

    def _Break(self, node: ast.stmt) -> Block:
        def run(f: Frame) -> None:
            f.broke, S.guard = f.broke | S.guard, 0

        return run

    def _Continue(self, node: ast.stmt) -> Block:
        def run(f: Frame) -> None:
            f.continued, S.guard = f.continued | S.guard, 0

        return run

    def _Raise(self, node: ast.Raise) -> Block:
        produce, routine = node.exc and self.expression(node.exc), self.routine

        def run(f: Frame) -> None:
            if not produce:
                raise
            error = produce(f)
            error = RuntimeError() if type(error) in ABSTRACT else error() if isinstance(error, type) else error
            tracebacks.note(error, 0, routine, node)
            raise error

        return run

    # Branches and loops.

    def _If(self, node: ast.If) -> Block:
        test, body, orelse = self.test(node.test, prior_of(node)), self.block(node.body), self._optional(node.orelse)
        return lambda f: _both(f, test(f), body, orelse)

    def _Match(self, node: ast.Match) -> Block:
        subject, slot = self.expression(node.subject), f"match.{id(node)}"
        remaining: Block | None = None
        for case in reversed(node.cases):
            remaining = self._case(case, slot, remaining)
        first = remaining or _nothing

        def run(f: Frame) -> None:
            f.vars[slot] = subject(f)
            first(f)

        return run

    def _case(self, case: ast.match_case, slot: str, orelse: Block | None) -> Block:
        """CPython does the matching, in a function made for this one pattern."""
        parts = ast.walk(case.pattern)
        names = sorted({name for part in parts if (name := getattr(part, "name", None) or getattr(part, "rest", None))})
        text = f"def match(it):\n match it:\n  case {ast.unparse(case.pattern)}: return [{', '.join(names)}]"
        code = next(c for c in compile(text, "<pattern>", "exec").co_consts if isinstance(c, CodeType))
        stores, site, body = [self.store_name(name) for name in names], self.site(case.pattern), self.block(case.body)
        guard = case.guard and self.test(case.guard, 0.5)
        always = isinstance(case.pattern, ast.MatchAs) and case.pattern.pattern is None

        def run(f: Frame) -> None:
            subject = f.vars[slot]
            bound = [subject] if always else apply(FunctionType(code, f.globals), subject)
            entered, S.guard = S.guard, truth(apply(operator.is_not, bound, None), site)
            if S.guard:
                for index, store in enumerate(stores):
                    store(f, heap.get_item(view(bound), index))
            true, S.guard = guard(f) if guard and S.guard else S.guard, entered
            _both(f, true, body, orelse)

        return run

    def _For(self, node: ast.For) -> Block:
        produce, store, body = self.expression(node.iter), self.target(node.target), self.block(node.body)
        head, orelse = self._optional(getattr(node, "head", None)), self._optional(node.orelse)

        def turn(f: Frame, item: Any) -> None:
            store(f, item)
            body(f)

        def end(f: Frame) -> None:
            if orelse and S.guard:
                orelse(f)

        has_call = any(isinstance(part, ast.Call) for statement in node.body for part in ast.walk(statement))
        items = iterate_for_calls if has_call else iterate
        return self._loop(node, lambda f, name: run_loop(f, items(produce(f)), turn, head, end, name))

    def _loop(self, node: ast.For | ast.While, interpret: Callable[[Frame, str], None]) -> Block:
        if not is_movable(node):
            return lambda f: interpret(f, "")
        name = f"loop:{self.site(node).id}"
        hot = functools.cache(lambda: HotLoop(node, name, self))
        return lambda f: hot()(f) if S.facts.weights.get(name) in ("light", "heavy") else interpret(f, name)

    def _While(self, node: ast.While) -> Block:
        test, body = self.test(node.test, 0.6), self.block(node.body)
        head, orelse = self._optional(getattr(node, "head", None)), self._optional(node.orelse)

        def run(f: Frame, name: str) -> None:
            ended = 0

            def turn(f: Frame, _: None) -> None:
                nonlocal ended
                true = test(f)
                ended, S.guard = ended | (S.guard & ~true), true
                if true:
                    body(f)

            def end(f: Frame) -> None:
                S.guard |= ended
                if orelse and S.guard:
                    orelse(f)

            run_loop(f, FOREVER, turn, head, end, name)

        return self._loop(node, run)

    # Exceptions.

    def _Try(self, node: ast.Try) -> Block:
        body, orelse, final = self.block(node.body), self._optional(node.orelse), self._optional(node.finalbody)
        handlers = [
            (h.type and self.expression(h.type), h.name and self.store_name(h.name), self.block(h.body))
            for h in node.handlers
        ]
        recovers = any(not isinstance(h.body[-1], ast.Raise) or len(h.body) > 1 for h in node.handlers)

        def run(f: Frame) -> None:
            entered, before, traced = S.guard, len(S.raised), len(S.trace)
            body(f)
            if recovers and not S.body and len(S.trace) - traced <= _MOST_CALLS_RETRIED:
                S.wakes.update(call.deps for call in S.trace[traced:])  # Its result may well lead to a handler.
            caught = S.raised[before:]
            del S.raised[before:]
            if orelse and S.guard:
                orelse(f)
            going_on = S.guard
            for S.guard, error in caught:
                _handle(f, error, handlers)
                going_on |= S.guard
            S.guard = entered
            if final:
                final(f)
            S.guard &= going_on

        return run

    _TryStar = _Try

    def _With(self, node: ast.With) -> Block:
        item, *others = node.items
        body = self._With(ast.copy_location(ast.With(others, node.body), node)) if others else self.block(node.body)
        produce, store = self.expression(item.context_expr), item.optional_vars and self.target(item.optional_vars)
        site, is_entered = self.site(item.context_expr), hasattr(item, "is_entered")

        def run(f: Frame) -> None:
            manager = produce(f)
            if issubclass(type(manager), _LOCKS):  # The shadow has one thread, and the real one may hold it.
                return body(f)
            value = manager if is_entered else call_at(site, get_attribute(manager, "__enter__"), (), {})
            if store:
                store(f, value)
            entered, before = S.guard, len(S.raised)
            try:
                body(f)
            except SCRIPT_ERRORS as failure:
                S.throw(failure)
            going_on, S.guard = S.guard, entered
            if type(manager) is contextlib.suppress:
                S.guard = going_on | _suppress(manager, before)
                return None
            worlds, error = S.raised[-1] if len(S.raised) > before and not going_on else (0, None)
            details = (type(error), error, None) if error else (None, None, None)
            if call_at(site, get_attribute(manager, "__exit__"), details, {}) is True and error:
                S.raised.pop()
                going_on = worlds
            S.guard &= going_on

        return run


def _suppress(manager: Any, since: int) -> int:
    """The worlds whose errors it swallows."""
    worlds, raised = 0, S.raised[since:]
    del S.raised[since:]
    for mask, error in raised:
        if isinstance(error, manager._exceptions):
            worlds |= mask
        else:
            S.raised.append((mask, error))
    return worlds


def _namespace(f: Frame) -> dict[str, Any]:
    """A function's variables over its globals, for a class defined inside it."""
    namespace = dict(f.globals)
    for name, value in f.vars.items():
        with contextlib.suppress(ValueError):
            namespace[name] = value.cell_contents if type(value) is CellType else value
    return namespace


def _both(f: Frame, true: int, body: Block, orelse: Block | None) -> None:
    false = S.guard & ~true
    going_on = 0
    if true:
        S.guard = true
        body(f)
        going_on = S.guard
    S.guard = false
    if false and orelse:
        orelse(f)
    S.guard |= going_on


def _handle(f: Frame, error: BaseException, handlers: list[tuple[Any, Store | Any, Block]]) -> None:
    for kinds, store, body in handlers:
        if kinds is None or (type(wanted := kinds(f)) not in ABSTRACT and isinstance(error, wanted)):
            try:
                raise error
            except SCRIPT_ERRORS:  # So that `raise` and `traceback.format_exc` find it.
                error.__traceback__ = tracebacks.restore(error)
                if store:
                    store(f, error)
                return body(f)
    S.throw(error)
