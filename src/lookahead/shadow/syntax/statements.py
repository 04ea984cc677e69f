"""Compiles statements to closures over a `Frame`.

A statement runs for the worlds in `S.guard`, and leaves there the worlds that go on to the next one.
"""

from __future__ import annotations

import ast
import functools
import operator
import sys
from collections.abc import Callable
from types import CodeType, FunctionType
from typing import Any

from lookahead.shadow import heap
from lookahead.shadow.branches import truth
from lookahead.shadow.heap import view
from lookahead.shadow.hot_loops import HotLoop, is_movable
from lookahead.shadow.iteration import iterate, iterate_for_calls
from lookahead.shadow.loops import FOREVER, Block, run_loop
from lookahead.shadow.shapes import drains, is_check, prior_of
from lookahead.shadow.state import SCRIPT_ERRORS, Frame, S
from lookahead.shadow.syntax.bindings import nothing
from lookahead.shadow.syntax.unwinding import Unwinding
from lookahead.shadow.worlds import apply


class Compiler(Unwinding):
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

    def _Pass(self, node: ast.stmt) -> Block:
        return nothing

    _Global = _Nonlocal = _Pass

    def _Assert(self, node: ast.Assert) -> Block:
        kind = ast.copy_location(ast.Constant(AssertionError), node)  # type: ignore[arg-type]
        error = ast.copy_location(ast.Call(kind, [node.msg] if node.msg else [], []), node)
        failure = ast.copy_location(ast.Raise(error), node)
        return nothing if sys.flags.optimize else self._If(ast.If(node.test, [ast.Pass()], [failure]))

    def _Expr(self, node: ast.Expr) -> Block:
        return self.expression(node.value)

    # Branches and loops.

    def _If(self, node: ast.If) -> Block:
        test = self.test(node.test, prior_of(node), isinstance(node.body[-1], ast.Break | ast.Return), is_check(node))
        body, orelse = self.block(node.body), self._optional(node.orelse)
        return lambda f: _both(f, test(f), body, orelse)

    def _Match(self, node: ast.Match) -> Block:
        subject, slot = self.expression(node.subject), f"match.{id(node)}"
        remaining: Block | None = None
        for case in reversed(node.cases):
            remaining = self._case(case, slot, remaining)
        first = remaining or nothing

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

    _AsyncFor = _For

    def _loop(self, node: ast.For | ast.While, interpret: Callable[[Frame, str], None]) -> Block:
        if not is_movable(node):
            return lambda f: interpret(f, "")
        name = f"loop:{self.site(node).id}"
        hot = functools.cache(lambda: HotLoop(node, name, self))
        return lambda f: hot()(f) if S.facts.weights.get(name) in ("light", "heavy") else interpret(f, name)

    def _While(self, node: ast.While) -> Block:
        test, body = self.test(node.test, 0.6, ends_loop=True), self.block(node.body)
        head, orelse = self._optional(getattr(node, "head", None)), self._optional(node.orelse)
        takes_all = drains(node)

        def run(f: Frame, name: str) -> None:
            ended, outer = 0, S.drains

            def turn(f: Frame, _: None) -> None:
                nonlocal ended
                true = test(f)
                ended, S.guard = ended | (S.guard & ~true), true
                if true:
                    S.drains = takes_all
                    body(f)

            def end(f: Frame) -> None:
                S.guard, S.drains = S.guard | ended, outer
                if orelse and S.guard:
                    orelse(f)

            run_loop(f, FOREVER, turn, head, end, name)

        return self._loop(node, run)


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
