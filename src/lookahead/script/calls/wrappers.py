"""Takes a `Body` through its life, for each form that a tool can have: function, generator and their async twins."""

from __future__ import annotations

from sys import is_finalizing
from time import monotonic
from types import CoroutineType, GeneratorType

from lookahead.core.errors import Blocked
from lookahead.core.marks import hide_runtime_frames, set_fields
from lookahead.process import forks
from lookahead.record.values import RAISED, RETURNED, YIELDED
from lookahead.script.calls.body import Body
from lookahead.script.calls.states import NEW, RESUMING, SKIPPING
from lookahead.script.threads.waiting import await_out, sit_out

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from functools import partial
    from typing import Any


class _Guard:
    """Takes the runtime's frames out of the traceback of an exception that passes through."""

    def __enter__(self) -> None:
        pass

    def __exit__(self, kind: object, error: BaseException | None, traceback: object) -> None:
        if error is not None:
            hide_runtime_frames(error)


def _keep_shadows_out(body: Body, work: object) -> None:
    """A shadow inherits the script's generators and coroutines, with their drivers."""
    if forks.is_shadow and not body.may_go_on_early:
        forks.kept.append(work)  # To free a generator is to run its `finally`.
        raise Blocked


def _run(body: Body, function: Callable[..., Any], success: int, /, *args: Any, **kwargs: Any) -> tuple[int, Any]:
    _keep_shadows_out(body, function)
    if body.state == SKIPPING:
        if len(body.to_restore) < 2:
            sit_out(body.await_turn())
        return _deliver(body, *body.restore())
    body.enter()
    try:
        how, value = success, function(*args, **kwargs)
    except BaseException as error:
        ended = success == YIELDED and isinstance(error, StopIteration)
        how, value = (RETURNED, error.value) if ended else (RAISED, error)  # type: ignore[attr-defined]
    value = body.leave(how, value)
    if how != YIELDED:
        sit_out(body.await_turn())
    try:
        return _deliver(body, how, value)
    finally:
        del value


async def _run_async(body: Body, function: Callable[[], Any], success: int) -> tuple[int, Any]:
    _keep_shadows_out(body, function)
    if body.state == SKIPPING:
        if len(body.to_restore) < 2:
            await await_out(body.await_turn())
        return _deliver(body, *body.restore())
    body.enter()
    try:
        how, value = success, await function()
    except BaseException as error:
        ended = success == YIELDED and isinstance(error, StopAsyncIteration)
        how, value = (RETURNED, None) if ended else (RAISED, error)
    value = body.leave(how, value)
    if how != YIELDED and not (how == RAISED and type(value).__name__ == "CancelledError"):  # That has no record.
        await await_out(body.await_turn())
    try:
        return _deliver(body, how, value)
    finally:
        del value


def _deliver(body: Body, how: int, value: Any) -> tuple[int, Any]:
    if how != YIELDED:
        body.returned()
    if how != RAISED:
        return how, value
    context = value.__context__
    try:
        raise value
    finally:
        set_fields(value, __context__=context)
        del value, context  # No cycle through this frame: the script's objects are freed when they would have been.


def call(body: Body, function: partial[Any]) -> Any:
    """To call the `partial` would pass through C, and Python 3.12.1 allows few such calls inside each other."""
    sit_out(body.begin())
    return _run(body, function.func, RETURNED, *function.args, **function.keywords)[1]


def wrap(body: Body, made: Any) -> Any:
    """A stand-in for a tool's generator or coroutine, whose call begins when it is first advanced."""
    driver = {GeneratorType: _generate, CoroutineType: _await}.get(type(made), _generate_async)
    wrapped: Any = driver(body, made, _Guard())
    wrapped.__name__, wrapped.__qualname__ = made.__name__, made.__qualname__
    return wrapped


def _generate(body: Body, made: Any, guard: _Guard) -> Any:
    with guard:
        _keep_shadows_out(body, made)
        sit_out(body.begin(made))
        advance, sent = made.send, None
        while True:
            how, value = _run(body, lambda: advance(sent), YIELDED)  # noqa: B023
            if how == RETURNED:
                return value
            try:
                advance, sent = made.send, (yield value)
            except GeneratorExit:
                if is_finalizing():  # The record has ended, and `sys` is being taken apart.
                    made.close()
                elif body.state != SKIPPING or body.to_restore:
                    _run(body, made.close, RETURNED)
                raise
            except BaseException as error:
                advance, sent = made.throw, error


async def _begin_async(body: Body, made: Any) -> None:
    """A call that was cancelled as it waited for its slot never ran, so replay must not run it either."""
    _keep_shadows_out(body, made)
    began = monotonic()
    try:
        await await_out(body.begin(made))
    except BaseException:
        if body.state != NEW:
            body.give_up().note(began)
        raise
    if body.state == RESUMING:
        try:
            await await_out(body.give_up().hold(began))
        except BaseException:
            body.free_slot()
            raise


async def _await(body: Body, made: Any, guard: _Guard) -> Any:
    with guard:
        try:
            await _begin_async(body, made)
            return (await _run_async(body, lambda: made, RETURNED))[1]
        finally:
            made.close()


async def _generate_async(body: Body, made: Any, guard: _Guard) -> Any:
    with guard:
        await _begin_async(body, made)
        advance, sent = made.asend, None
        while True:
            how, value = await _run_async(body, lambda: advance(sent), YIELDED)  # noqa: B023
            if how == RETURNED:
                return
            try:
                advance, sent = made.asend, (yield value)
            except GeneratorExit:
                if body.state != SKIPPING or body.to_restore:
                    await _run_async(body, made.aclose, RETURNED)
                raise
            except BaseException as error:
                advance, sent = made.athrow, error
