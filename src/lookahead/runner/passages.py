"""One try at a call that a relay sends, as the script's session sees it.

If the link to the relay ends, the call goes on there. It is then *traced* through the run's gateway, so a broken link
or a short pause loses nothing.
"""

from __future__ import annotations

import asyncio
import math
from collections import deque
from collections.abc import AsyncGenerator, Callable, Coroutine
from typing import Any, NamedTuple, Protocol, Unpack

from lookahead.calls.outlets import Hooks, Undelivered
from lookahead.core import relaying
from lookahead.core.identity import is_stored
from lookahead.core.membership import Ticket
from lookahead.core.messages import Part, Request
from lookahead.core.relaying import (
    Carried,
    Carrier,
    Carry,
    Connected,
    Direction,
    Dropped,
    Progressed,
    Stalled,
    Trace,
    Traced,
    Written,
)
from lookahead.runner.relays import RelayLink

_LOOK_SECONDS = 0.05
_TRACE_SECONDS = 0.25


class Script(Protocol):
    """A script's outlets, as its passages see them."""

    ticket: Ticket
    is_closed: bool

    def note_carrier(self, key: str, carrier: Carrier) -> asyncio.Future[None]: ...
    def note_answer(self, request: Request, part: Part, link: RelayLink) -> None: ...
    def note_held_up(self, passage: object, is_held: bool) -> None: ...
    def note_out(self, passage: Relayed, is_out: bool) -> None: ...
    def spawn(self, work: Coroutine[Any, Any, None]) -> object: ...
    async def trace(self, trace: Trace) -> Traced: ...


class Purpose(NamedTuple):
    key: str
    is_effect: bool
    is_metered: bool


class Relayed:
    def __init__(self, script: Script, link: RelayLink, purpose: Purpose) -> None:
        self.key, self.relay = purpose.key, link.address.name
        self._script, self._link, self._purpose = script, link, purpose
        self._carrier = link.reserve(purpose.is_effect)
        self._recorded = script.note_carrier(self.key, self._carrier) if purpose.is_effect else None
        self._loop = asyncio.get_running_loop()
        self._news: deque[Any] = deque()
        self._waiter: asyncio.Future[None] | None = None
        self._sent_at = math.inf
        self._count = 0  # Of the parts that have been passed on.
        self._is_early = False
        self.is_stored = False  # It is a guess whose answer has to be deleted unless it is used.
        self._may_have_left = False
        self._is_out = False  # The relay has been given it, and may have its connection.
        self._is_held = False  # The relay keeps it for this runner.
        self._is_traced = False
        self._is_sure = True  # As in `when_over`.
        self._on_over: Callable[[bool], None] | None = None

    async def send(self, request: Request, name: str = "", **hooks: Unpack[Hooks]) -> AsyncGenerator[Part, None]:
        if wanted := hooks.get("wanted"):
            await wanted()
        if not self._link.is_usable:
            raise Undelivered(has_left=False)
        self._is_early = hooks.get("is_early", bool)()
        self.is_stored = self._is_early and is_stored(self.key)
        if not self._purpose.is_effect:
            self._leave(hooks)
        terms = self._is_early, hooks.get("waited", 0.0), self._purpose.is_metered
        self._link.follow(self._carrier.number, self._script.ticket, self._hear)
        self._link.channel.send(Carry(self._carrier.number, self._script.ticket, self.key, name, request, *terms))
        self._is_out = self._is_held = True
        self._sent_at = self._loop.time()
        self._script.note_out(self, True)
        request = request._replace(body=b"")
        try:
            while (news := await self._next(hooks)) is not None:
                yield self._take(request, news.part)
                if news.part.last:
                    return
                if news.waits:
                    self._direct(relaying.READ_ON)
            self._script.note_held_up(self, True)
            while True:
                for part in await self._trace():
                    yield self._take(request, part)
                    if part.last:
                        return
        finally:
            self._script.note_held_up(self, False)
            if self._is_out:
                self._hang_up()

    def promote(self) -> None:
        self._is_early = False
        if self._is_out:
            self._direct(relaying.NEEDED)

    def when_over(self, then: Callable[[bool], None]) -> None:
        if self._is_out:
            self._on_over = then
        else:
            then(self._is_sure)

    def was_away(self, since: float) -> bool:
        return self._is_traced or self._link.was_away(since)

    @property
    def is_late(self) -> bool:
        """Whether the script waits for it, and its relay seems to stand still."""
        return not (self._is_early or self._is_traced) and self._link.is_late

    @property
    def back_at(self) -> float:
        """When its relay last ceased to stand still while it was out."""
        return self._link.back_at if self._link.back_at > self._sent_at and not self._is_early else -math.inf

    def release(self) -> None:
        """Let the relay forget the answer. A call that is being drained goes on.

        Once the script has ended, only a gateway can tell whether the answer is still needed.
        """
        if self._is_held and not self._script.is_closed:
            self._is_held = False
            if self._is_traced and not self._is_out:
                self._script.spawn(self._tell_by_gateway(relaying.FORGET))
            self._direct(relaying.FORGET)
            self._unfollow()

    async def _next(self, hooks: Hooks) -> Carried | None:
        """Return the next part that comes on the link, or None once it will bring no more."""
        stalled: Stalled | None = None
        while True:
            if not self._news:
                self._waiter = self._loop.create_future()
                look = self._loop.call_later(_LOOK_SECONDS, self._wake) if stalled else None
                await self._waiter
                if look:
                    look.cancel()
            news = self._news.popleft() if self._news else stalled
            stalled = None
            if news is None or type(news) is Carried:
                return news
            if type(news) is Dropped:
                self.release()
                raise Undelivered(news.has_left)
            if type(news) is Connected:
                await self._give_go(hooks)
            elif type(news) is Progressed:
                hooks.get("progressed", bool)()
            elif type(news) is Written:
                hooks.get("leaving", bool)()
            elif hooks.get("may_time_out", lambda: True)():
                self._link.channel.send(Direction(self._carrier.number, relaying.TIME_OUT, news.parts))
            else:
                stalled = news

    async def _give_go(self, hooks: Hooks) -> None:
        """A side effect leaves only once the run's record says which relay has it."""
        assert self._recorded
        await asyncio.shield(self._recorded)
        if self._is_out and not self._is_traced and (connected := hooks.get("connected")):
            await connected()
        if self._is_out and not self._is_traced:
            self._leave(hooks)
            self._direct(relaying.GO)

    def _leave(self, hooks: Hooks) -> None:
        if not self._purpose.is_metered:
            hooks.get("leaving", bool)()
        self._may_have_left = True

    def _take(self, request: Request, part: Part) -> Part:
        self._count += 1
        self._script.note_answer(request, part, self._link)
        if self.key and not (part.last or self._recorded):  # A script may use a stream's start, and then be lost.
            self._recorded = self._script.note_carrier(self.key, self._carrier)
        if part.last and self._is_early and not self.is_stored:
            self.release()
        return part

    async def _trace(self) -> tuple[Part, ...]:
        """Return more parts of a call whose link has ended, or raise `Undelivered`."""
        while self._may_have_left:
            traced = await self._script.trace(
                Trace(self._carrier, self._count, "" if self._is_early else relaying.NEEDED)
            )
            self._script.note_held_up(self, traced.state == relaying.SILENT)
            if traced.state == relaying.WHOLE:
                self._end(is_sure=True)
            if traced.parts:
                return traced.parts
            is_hopeful = self._purpose.is_effect or (self._count > 0 and not self._is_early)
            if traced.state != relaying.AT_WORK and not (traced.state == relaying.SILENT and is_hopeful):
                self._is_held = False
                self._end(is_sure=traced.state in (relaying.UNSENT, relaying.LOST))
                raise Undelivered(traced.state != relaying.UNSENT, may_go_on=not self._is_sure)
            await asyncio.sleep(_TRACE_SECONDS)
        self._is_held = False
        self._end(is_sure=True)
        raise Undelivered(has_left=False)

    def _hang_up(self) -> None:
        """Once its script has ended, a call that the run's record may need is left to the relay."""
        self._is_held = False
        if not self._is_traced:
            self._direct(relaying.LET_GO if self._script.is_closed else relaying.HANG_UP)
        elif self._script.is_closed or not self._may_have_left:
            self._end(is_sure=not self._may_have_left)
        else:
            self._script.spawn(self._tell_by_gateway(relaying.HANG_UP))

    async def _tell_by_gateway(self, how: str) -> None:
        state = relaying.SILENT
        try:
            state = (await self._script.trace(Trace(self._carrier, self._count, how))).state
        finally:
            self._end(is_sure=state not in (relaying.SILENT, relaying.GIVEN_UP))

    def _hear(self, message: Any) -> None:
        is_lost = message is None or (type(message) is Dropped and message.is_loose)
        if is_lost:
            self._is_traced = True
            self._link.calls.pop(self._carrier.number, None)
            if not self._is_held:
                self._end(is_sure=not self._may_have_left)
        elif type(message) is Dropped or (type(message) is Carried and message.part.last):
            self._end(is_sure=True)
        self._news.append(None if is_lost else message)
        self._wake()

    def _wake(self) -> None:
        if self._waiter and not self._waiter.done():
            self._waiter.set_result(None)

    def _direct(self, how: str) -> None:
        if not self._is_traced:
            self._link.channel.send(Direction(self._carrier.number, how))

    def _end(self, is_sure: bool) -> None:
        if self._is_out:
            self._is_out, self._is_sure = False, is_sure
            self._script.note_out(self, False)
            self._unfollow()
            then, self._on_over = self._on_over, None
            if then:
                then(is_sure)

    def _unfollow(self) -> None:
        if not (self._is_out or self._is_held):
            self._link.calls.pop(self._carrier.number, None)
