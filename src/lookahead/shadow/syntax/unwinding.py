"""Compiles the statements by which worlds leave a block, and those that catch them on the way out."""

from __future__ import annotations

import _thread
import ast
import contextlib
import functools
import threading
from collections.abc import Callable
from typing import Any, TypeGuard

from lookahead.core import locks
from lookahead.core.marks import set_fields
from lookahead.shadow import tracebacks
from lookahead.shadow.calls import call_at
from lookahead.shadow.errors import UnknownError
from lookahead.shadow.heap import get_attribute
from lookahead.shadow.loops import Block
from lookahead.shadow.processes.links import describe
from lookahead.shadow.shapes import may_try_again
from lookahead.shadow.source import has_own, is_packaged
from lookahead.shadow.state import SCRIPT_ERRORS, Frame, S, Site
from lookahead.shadow.syntax.bindings import Bindings
from lookahead.shadow.syntax.variables import Store
from lookahead.shadow.values import ABSTRACT, NEVER, Unknown

_LOCKS = (locks.Lock, _thread.LockType, _thread.RLock, threading.Semaphore, threading.Condition)
_JUMPS_AND_SCOPES = ast.Return, ast.Break, ast.Continue, ast.FunctionDef, ast.AsyncFunctionDef, ast.ClassDef
_MOST_CALLS_RETRIED = 4
Handler = tuple[Any, Store | Any, Block]


class Unwinding(Bindings):
    def _optional(self, nodes: list[ast.stmt] | None) -> Block | None:
        return self.block(nodes) if nodes else None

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
            if type(error) in ABSTRACT:
                error = UnknownError(Unknown(error.deps))
            elif isinstance(error, type):
                error = error()
            tracebacks.note(error, 0, routine, node)
            raise error

        return run

    # Exceptions.

    def _Try(self, node: ast.Try) -> Block:
        body, orelse, final = self.block(node.body), self._optional(node.orelse), self._optional(node.finalbody)
        handlers = [
            (h.type and self.expression(h.type), h.name and self.store_name(h.name), self.block(h.body))
            for h in node.handlers
        ]
        handle = _handle if type(node) is ast.Try else _handle_group
        recovers = any(not isinstance(h.body[-1], ast.Raise) or len(h.body) > 1 for h in node.handlers)
        tries_again, skip_rest = recovers and may_try_again(node), self._skipping([*node.body, *node.orelse])

        def run(f: Frame) -> None:
            entered, before, traced = S.guard, len(S.raised), len(S.trace)
            _watched(body, f, functools.partial(_is_caught, f, handlers), tries_again)
            if recovers and not S.body and len(S.trace) - traced <= _MOST_CALLS_RETRIED:
                S.wakes.update(call.deps for call in S.trace[traced:])  # Its result may well lead to a handler.
            caught = S.raised[before:]
            del S.raised[before:]
            if orelse and S.guard:
                orelse(f)
            going_on = S.guard
            for S.guard, error in caught:
                if _is_caught(f, handlers, error) and S.is_own(error, not _is_caught(f, handlers, Exception())):
                    S.stop(f"the shadow met {describe(error)}")
                    skip_rest(f)
                else:
                    handle(f, error, handlers)
                going_on |= S.guard
            S.guard = entered
            if final:
                final(f)
            S.guard &= going_on

        return run

    _TryStar = _Try

    def _skipping(self, statements: list[ast.stmt]) -> Block:
        """Go on as if these had run, with all that they assign unknown. If they may jump, the worlds end instead."""
        nodes = [inner for statement in statements for inner in ast.walk(statement)]
        may_jump = any(isinstance(inner, _JUMPS_AND_SCOPES) for inner in nodes)
        assigned = (target for inner in nodes if isinstance(inner, ast.Assign) for target in inner.targets)
        names = {one.id for target in assigned for one in ast.walk(target) if _is_stored_name(one)}
        stores = [] if may_jump else list(map(self.store_name, names))

        def run(f: Frame) -> None:
            if may_jump:
                S.guard = 0
            for store in stores:
                store(f, Unknown(NEVER))

        return run

    def _With(self, node: ast.With) -> Block:
        item, *others = node.items
        body = self._With(ast.copy_location(type(node)(others, node.body), node)) if others else self.block(node.body)
        produce, store = self.expression(item.context_expr), item.optional_vars and self.target(item.optional_vars)
        site, is_entered = self.site(item.context_expr), hasattr(item, "is_entered")
        enter, leave = ("__enter__", "__exit__") if type(node) is ast.With else ("__aenter__", "__aexit__")
        site.is_awaited = type(node) is not ast.With

        def run(f: Frame) -> None:
            manager = produce(f)
            if issubclass(type(manager), _LOCKS):  # The shadow has one thread, and the real one may hold it.
                S.throttle(1)
                try:
                    return body(f)
                finally:
                    S.throttle(-1)
            value = manager if is_entered else _step(site, manager, enter, ())
            if store:
                store(f, value)
            entered, before = S.guard, len(S.raised)
            try:
                _watched(body, f, functools.partial(_may_swallow, manager), type(manager) is contextlib.suppress)
            except SCRIPT_ERRORS as failure:
                S.throw(failure)
            going_on, S.guard = S.guard, entered
            if type(manager) is contextlib.suppress:
                S.guard = going_on | _suppress(manager, before)
                return None
            worlds, error = S.raised[-1] if len(S.raised) > before and not going_on else (0, None)
            details = (type(error), error, None) if error else (None, None, None)
            is_open = type(value) is not Unknown or not is_packaged(type(manager))  # Else it never got that far.
            if is_open and _step(site, manager, leave, details) is True and error:
                S.raised.pop()
                going_on = worlds
            S.guard &= going_on

        return run

    _AsyncWith = _With


def _is_stored_name(node: ast.AST) -> TypeGuard[ast.Name]:
    return isinstance(node, ast.Name) and isinstance(node.ctx, ast.Store)


def _step(site: Site, manager: Any, method: str, args: tuple[Any, ...]) -> Any:
    try:
        return call_at(site, get_attribute(manager, method), args, {})
    except Exception as error:
        return S.past(error, site)


def _watched(body: Block, f: Frame, catches: Callable[[BaseException], bool], tries_again: bool) -> None:
    """If a failure may lead to more calls, another pass is due once the steps that can fail have their values."""
    catchers, risked, S.risked = S.catchers, S.risked, 0
    catchers.append(catches)
    try:
        body(f)
    finally:
        catchers.remove(catches)
        if tries_again and not S.body:
            S.wakes.add(S.risked)
        S.risked |= risked


def _may_swallow(manager: Any, error: BaseException) -> bool:
    """A generator's `try` speaks for itself."""
    return type(manager) is contextlib.suppress or has_own(type(manager), "__exit__")


def _is_caught(f: Frame, handlers: list[Handler], error: BaseException) -> bool:
    return any(_matches(f, kinds, error) for kinds, _, _ in handlers)


def _matches(f: Frame, kinds: Any, error: BaseException) -> bool:
    return kinds is None or (type(wanted := kinds(f)) not in ABSTRACT and isinstance(error, wanted))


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


def _handle(f: Frame, error: BaseException, handlers: list[Handler]) -> None:
    for kinds, store, body in handlers:
        if _matches(f, kinds, error):
            try:
                raise error
            except SCRIPT_ERRORS:  # So that `raise` and `traceback.format_exc` find it.
                set_fields(error, __traceback__=tracebacks.restore(error))
                if store:
                    store(f, error.args[0] if type(error) is UnknownError else error)
                return body(f)
    S.throw(error)


def _handle_group(f: Frame, error: BaseException, handlers: list[Handler]) -> None:
    """`except*`: each handler takes its part of the group."""
    left: Any = error if isinstance(error, BaseExceptionGroup) else BaseExceptionGroup("", [error])
    for kinds, store, body in handlers:
        if left and S.guard and type(wanted := kinds(f)) not in ABSTRACT:
            part, left = left.split(wanted)
            if part:
                _handle(f, part, [(None, store, body)])
    if left:
        S.throw(left if isinstance(error, BaseExceptionGroup) else error)
