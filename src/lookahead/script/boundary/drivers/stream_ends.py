"""Redis's `XREAD BLOCK ... $` waits for what comes after it has begun, so a repeat of it would miss entries.

Each `$` is therefore replaced by its stream's last id, which is saved before the wait. A repeat waits after the same.
"""

from __future__ import annotations

from collections.abc import Callable, Iterator
from functools import cache
from typing import Any

from lookahead.process import origin
from lookahead.record import facts
from lookahead.script.boundary.drivers.port import Port

_REASON = (
    "a wait for a Redis stream's new entries was cut short, and another would miss those that have come since. "
    "Settle this as not done to wait from now on."
)


def _word(value: Any) -> str:
    value = value.decode(errors="replace") if isinstance(value, bytes) else value
    return value.upper() if isinstance(value, str) else ""


def open_ends(args: tuple[Any, ...]) -> dict[int, Any]:
    """Return the key for each `$` of a blocking `XREAD`, by the place of that `$` counted from the end."""
    if not (args and _word(args[0]).startswith("XREAD")):
        return {}
    args = (*args[0].split(), *args[1:])
    words = list(map(_word, args))
    if words[0] != "XREAD" or "STREAMS" not in words or "BLOCK" not in words[: (at := words.index("STREAMS"))]:
        return {}
    count = (len(args) - at - 1) // 2
    return {place: args[place - count] for place in range(-count, 0) if words[place] == "$"}


def _bare(client: Any) -> Any:
    """Return the same client without the methods of the script's subclass, which must not hear of our commands."""
    base = next(kind for kind in type(client).__mro__ if kind.__module__.startswith("redis."))
    if base is type(client):
        return client
    bare: Any = object.__new__(_never_closing(base))
    bare.__dict__ = vars(client)
    return bare


@cache
def _never_closing(base: type) -> type:
    return type(base.__name__, (base,), {"__del__": lambda _: None})


class Wait:
    """One call that has such ends. Make it on replay too, since such calls are counted."""

    def __init__(self, port: Port, args: tuple[Any, ...], refusal: type[Exception]) -> None:
        self._steps, self._args, self._refusal = port.steps, args, refusal
        self._fact = facts.STREAM_ENDS.of(port.name_next(f"xread {port.digest(args).hex()[:16]}"))

    def make(self, send: Callable[..., Any], client: Any, options: dict[str, Any]) -> Any:
        if (ids := self._earlier_ids()) is None:
            try:
                ids = self._note([send(_bare(client), *query, NEVER_DECODE=True) for query in self._queries()])
            except self._refusal:
                ids = self._note([])
        return send(client, *self._with(ids), **options)

    async def make_async(self, send: Callable[..., Any], client: Any, options: dict[str, Any]) -> Any:
        if (ids := self._earlier_ids()) is None:
            try:
                ids = self._note([await send(_bare(client), *query, NEVER_DECODE=True) for query in self._queries()])
            except self._refusal:
                ids = self._note([])
        return await send(client, *self._with(ids), **options)

    def make_once(self, act: Callable[[], Any]) -> Any:
        """For a pipeline, whose earlier commands may wait too, so that nothing says where its streams will end."""
        if self._earlier_ids() is None:
            self._note([])
        return act()

    def _note(self, lasts: list[Any]) -> tuple[Any, ...]:
        self._steps.facts.note(self._fact, ids := tuple(last[0][0] if last else b"0-0" for last in lasts))
        self._steps.journal.save()
        return ids

    def _earlier_ids(self) -> tuple[Any, ...] | None:
        ids: tuple[Any, ...] | None = self._steps.facts.last(self._fact)
        if ids == ():
            self._steps.park_unless_allowed(_REASON, origin.line(), "redis.stream")
        return ids

    def _queries(self) -> Iterator[tuple[Any, ...]]:
        """A command's name in bytes has no response callback, which the script may have replaced."""
        return ((b"XREVRANGE", key, "+", "-", "COUNT", 1) for key in open_ends(self._args).values())

    def _with(self, ids: tuple[Any, ...]) -> list[Any]:
        args = [*self._args[0].split(), *self._args[1:]]
        for place, last in zip(open_ends(self._args), ids, strict=False):
            args[place] = last
        return args
