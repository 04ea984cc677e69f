"""Runs each leg of a tool's generator or coroutine inside a context, as a worker has no `Body` to do that."""

from __future__ import annotations

from types import AsyncGeneratorType, CoroutineType, GeneratorType

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from contextlib import AbstractContextManager
    from typing import Any

    Context = Callable[[], AbstractContextManager[None]]


def within(context: Context, made: Any) -> Any:
    """Return a stand-in for what a tool has returned, if its body has yet to run."""
    if (driver := _DRIVERS.get(type(made))) is None:
        return made
    wrapped = driver(context, made)
    wrapped.__name__, wrapped.__qualname__ = made.__name__, made.__qualname__
    return wrapped


async def _await(context: Context, made: Any) -> Any:
    with context():
        return await made


def _generate(context: Context, made: Any) -> Any:
    advance, sent = made.send, None
    while True:
        try:
            with context():
                value = advance(sent)
        except StopIteration as end:
            return end.value
        try:
            advance, sent = made.send, (yield value)
        except BaseException as error:
            advance, sent = made.throw, error


async def _generate_async(context: Context, made: Any) -> Any:
    advance, sent = made.asend, None
    while True:
        try:
            with context():
                value = await advance(sent)
        except StopAsyncIteration:
            return
        try:
            advance, sent = made.asend, (yield value)
        except BaseException as error:
            advance, sent = made.athrow, error


_DRIVERS: dict[type, Any] = {GeneratorType: _generate, CoroutineType: _await, AsyncGeneratorType: _generate_async}
