"""The value of the expression that a live frame is in the middle of.

If it is a plain call of the next frame, that frame's value is its own. If native code lies in between, such as
`sorted` or a framework, the expression is worked out again, and its earlier calls get the results that they had.
"""

from __future__ import annotations

import ast
import functools
from collections.abc import Callable
from types import BuiltinMethodType, FrameType, FunctionType, GeneratorType
from typing import Any

from lookahead.shadow.calls import call, call_at
from lookahead.shadow.heap import MISSING, fresh
from lookahead.shadow.iteration import drain, iterate, takeovers
from lookahead.shadow.live import tasks
from lookahead.shadow.live.callees import Callee
from lookahead.shadow.live.frames import Live
from lookahead.shadow.live.items import CurrentItem
from lookahead.shadow.models.wrappers import CACHE
from lookahead.shadow.native import BUILT_IN
from lookahead.shadow.source import COMPREHENSIONS, span
from lookahead.shadow.state import Frame, S, Site
from lookahead.shadow.syntax.expressions import Given
from lookahead.shadow.syntax.variables import Expression
from lookahead.shadow.values import NEVER, Unknown

_CLOCKS = frozenset({"time", "monotonic", "perf_counter", "now", "utcnow"})
_ONE_METHOD = (ast.Attribute, ast.Subscript, ast.BinOp, ast.UnaryOp, ast.Compare, ast.FormattedValue, ast.Await)


def given(produce: Expression, like: Any) -> Given:
    node = Given()
    node.produce = produce
    return ast.copy_location(node, like)


def constant(value: Any, like: Any) -> Given:
    return given(lambda f: value, like)


def _is_simple(node: Any) -> bool:
    """Whether working it out again has no effect."""
    if isinstance(node, ast.Subscript):
        return _is_simple(node.value) and _is_simple(node.slice)
    if isinstance(node, ast.Call):
        return isinstance(node.func, ast.Name) and node.func.id == "super"
    is_attribute = isinstance(node, ast.Attribute) and _is_simple(node.value)
    return is_attribute or isinstance(node, ast.Name | ast.Lambda | ast.Constant)


def _arguments(node: Any) -> list[Any]:
    parts = [*node.args, *(keyword.value for keyword in node.keywords)] if isinstance(node, ast.Call) else []
    return [part.value if isinstance(part, ast.Starred) else part for part in parts]


def _simple_arguments(node: Any) -> list[Any]:
    return [found for part in _arguments(node) for found in ([part] if _is_simple(part) else _simple_arguments(part))]


def _handed_to(frame: FrameType, node: ast.Call, has_receiver: bool) -> tuple[tuple[Any, ...], dict[str, Any]]:
    """The arguments of the call `node`, as the frame that it began now holds them."""
    import inspect  # Slow, and seldom needed.

    held = inspect.getargvalues(frame)
    more = held.locals.get(held.keywords or "", {})
    named = {**held.locals, **more}
    args = [*(named[name] for name in held.args[: frame.f_code.co_argcount]), *named.get(held.varargs or "", ())]
    kwargs = {keyword.arg: named[keyword.arg] for keyword in node.keywords if keyword.arg in named}
    return tuple(args[has_receiver:][: len(node.args)]), kwargs | more


class InProgress:
    def __init__(self, node: Any, callee: Callee, live: Live, compile: Callable[[Any], Expression], site: Site) -> None:
        self._node, self._callee, self._live, self._site = node, callee, live, site
        self._whole, self._current_item = compile(node), CurrentItem(callee)
        self._function = compile(node.func) if isinstance(node, ast.Call) and _is_simple(node.func) else None
        self._handed = [compile(part) for part in _simple_arguments(node)]
        self._is_repeatable = not any(isinstance(n, ast.Call) for part in _arguments(node) for n in ast.walk(part))
        self._reads_clock = any(getattr(n, "attr", getattr(n, "id", "")) in _CLOCKS for n in ast.walk(node))

    def value(self, f: Frame, is_discarded: bool) -> Any:
        callee = self._callee
        if callee.finish is None:
            return self._library_call(f)
        if isinstance(self._node, COMPREHENSIONS):
            return callee.finish()
        if not isinstance(self._node, ast.Call):
            if callee.is_generator:
                return self._again_if_first(f, callee.lost)
            is_method = callee.direct and isinstance(self._node, _ONE_METHOD)
            return self._at_site(callee.finish) if is_method else self._again(f)
        function = self._function(f) if self._function else MISSING
        consume = functools.partial(self._at_site, lambda: self._consume(f, function))
        if callee.is_generator:
            is_own = any(isinstance(part, ast.Call | ast.GeneratorExp) for part in _arguments(self._node))
            return self._again_if_first(f, consume) if is_own else consume()
        if CACHE in (type(function), type(getattr(function, "__func__", None))) and self._is_repeatable:
            return self._again(f)  # So that the cache gets its value.
        if callee.is_reached_by(function) or (callee.is_task() and (is_discarded or not callee.packaged)):
            return self._at_site(callee.finish)
        if callee.constructs(function):
            self._at_site(callee.finish)
            return callee.arguments[0]
        if any(callee.is_reached_by(argument(f)) for argument in self._handed):
            return self._again(f)
        if function is MISSING and callee.direct and not self._is_implied():
            return self._at_site(callee.finish)
        if is_discarded or self._iterators(f, function):
            return consume()
        return self._again(f)

    def _library_call(self, f: Frame) -> Any:
        """If an argument such as `next(keys)` comes out differently the second time, later passes use the first.

        Not so if it reads a clock, as the next call could not be foreseen either.
        """
        attempt, library, callable_ = f"arguments:{self._site.id}", self._callee.library, self._function
        if self._is_repeatable or self._reads_clock or not (callable_ and library and S.in_flight):
            return self._again(f)
        if attempt not in S.facts.weights:
            S.attempt = attempt
            return self._again(f)
        function = callable_(f)
        args, kwargs = _handed_to(library, self._node, type(function) is not FunctionType)
        return self._again(f, lambda f: call_at(self._site, function, args, kwargs))

    def _is_implied(self) -> bool:
        """Whether the frame is a special method that the callee has called, as `format_map` does `__missing__`."""
        name = self._callee.frame.f_code.co_name if self._callee.frame else ""
        return name.startswith("__") and name not in ("__call__", "__init__", getattr(self._node.func, "attr", name))

    def _at_site(self, run: Callable[[], Any]) -> Any:
        S.stack.append(self._site)
        try:
            return run()
        finally:
            S.stack.pop()

    def _again(self, f: Frame, whole: Expression | None = None) -> Any:
        """Work out the expression again.

        If a library does not come to the call in progress that way, the next pass skips the items that it has done.
        If that fails too, passes go on without its value.
        """
        attempt, callee = f"redo:{self._site.id}", self._callee
        is_checked = S.replaying and S.in_flight and callee.library and (callee.packaged or callee.finish)
        tasks.reset(callee.tokens)
        if is_checked and attempt in S.facts.weights and callee.finish and callee.arguments and not callee.is_generator:
            attempt = f"skip:{self._site.id}"
            S.skipper = None if attempt in S.facts.weights else self._current_item.skipper()
        if is_checked and attempt in S.facts.weights:
            S.reached.append(S.in_flight or "")
            if not callee.finish:
                self._at_site(S.unwind_call)
            return self._at_site(callee.lost)
        S.redoing = attempt if is_checked and S.stand_ins is None and (callee.finish or not self._reads_clock) else ""
        try:
            return (whole or self._whole)(f)
        finally:
            if S.replaying and S.watching and S.redoing:
                S.attempt, S.is_last = attempt, True
                S.give_up_attempt()
            S.replaying, S.redoing, S.group, S.skipper = False, "", [], None

    def _again_if_first(self, f: Frame, otherwise: Callable[[], Any]) -> Any:
        """At the script's first call, a generator that the expression itself made can usually just start over."""
        attempt = f"again:{self._site.id}"
        if sum(S.ledger.counts.values()) + S.ledger.writes > 1 or not S.in_flight or attempt in S.facts.weights:
            return otherwise()
        S.attempt = attempt
        try:
            return self._whole(f)
        finally:
            if S.replaying and S.watching:
                S.give_up_attempt()

    def _iterators(self, f: Frame, function: Any) -> list[Any]:
        """Those among the arguments. A built-in function's arguments are still on the stack."""
        values = []
        for part in _arguments(self._node):
            if isinstance(part, ast.Name):
                values.append(self._handed[_simple_arguments(self._node).index(part)](f))
            elif isinstance(part, ast.Call) and self._callee.direct and type(function) in (type, *BUILT_IN):
                slot = self._live.operand(span(part), is_call=True)
                values += [] if slot is None else [self._live.slot(slot)]
        callee = self._callee
        return [v for v in values if type(v) in takeovers and (callee.is_generator or callee.is_called_by(v))]

    def _consume(self, f: Frame, function: Any) -> Any:
        """Native code is asking for items. Those that it has had are out of reach, but the calls to come are not."""
        callee, iterators = self._callee, self._iterators(f, function)
        if type(function) is BuiltinMethodType and type(function.__self__) is GeneratorType:
            return next(callee.generator(), Unknown(NEVER))
        if not iterators and not callee.is_generator:
            return callee.lost()
        items = callee.feeding(iterators[0]) if iterators else callee.generator()
        if function is next or function is any or function is all:  # What they have had so far no longer matters.
            return call(function, (fresh(iterate(items)), *[Unknown(NEVER)] * (function is next)), {})
        drain(items)
        S.replaying = False
        return Unknown(NEVER)
