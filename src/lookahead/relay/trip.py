"""One request at a relay, and all that has come of its answer."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import time
from collections.abc import Callable
from typing import Any, Protocol

from lookahead.calls.stored_answers import creditor_of
from lookahead.core import relaying
from lookahead.core.identity import is_stored
from lookahead.core.messages import Failure, Part, Request
from lookahead.core.relaying import Carried, Carry, Connected, Direction, Dropped, Progressed, Stalled, Written
from lookahead.relay.tally import Tally
from lookahead.transport.framing import header
from lookahead.upstream.client import Upstream

log = logging.getLogger(__name__)

_CATCH_UP_SECONDS = 0.1


class Source(Protocol):
    """The link on which a request came."""

    name: str
    tally: Tally

    def send(self, message: Any) -> None: ...


class Trip:
    def __init__(self, link: Source, order: Carry, upstream: Upstream, on_end: Callable[[Trip], None]) -> None:
        self.link, self.number, self.key, self.name = link, order.number, order.key, order.name
        self.script = order.ticket.run, order.ticket.born
        self.is_effect, self.is_early = order.number > 0, order.is_early
        self.creditor = creditor_of(self.script[0], order.request) if self.is_early and is_stored(self.key) else ""
        self.shape = order.request._replace(body=b"")
        self.parts: list[Part] = []
        self.has_left = False
        self.is_kept = True  # Nobody has said to forget it.
        self.loose_at: float | None = None  # When its runner stopped following it, or last traced it.
        self._upstream, self._is_metered, self._on_end = upstream, order.is_metered, on_end
        self._loop = asyncio.get_running_loop()
        self._began = time.monotonic()
        self._pause: asyncio.Future[None] | None = None  # For `GO` or `READ_ON`.
        self._is_stopped = False
        self._stalled_after = self._times_out_after = -1  # Counts of parts.
        self.task = asyncio.create_task(self._exchange(order.request, order.waited))
        self.task.add_done_callback(self._end)

    @property
    def is_over(self) -> bool:
        return self.task.done()

    @property
    def is_whole(self) -> bool:
        return bool(self.parts) and self.parts[-1].last

    @property
    def state(self) -> str:
        """As in `Collected`, once it is loose."""
        if not self.has_left:
            return relaying.UNSENT
        return relaying.WHOLE if self.is_whole else relaying.LOST if self.is_over else relaying.AT_WORK

    @property
    def is_feed(self) -> bool:
        """Whether it may have no end."""
        head = self.parts[0].head if self.parts and self.shape.method == "GET" else None
        return head is not None and not header(head.headers, "content-length")

    @property
    def is_of_record(self) -> bool:
        """Whether a gateway has to hear of it if its runner does not see it through."""
        if self.is_effect or self.creditor:
            return True
        is_stream = bool(self.parts) and not self.parts[0].last
        return is_stream and not (self.is_early or self.is_feed)

    def steer(self, direction: Direction) -> None:
        if direction.how == relaying.TIME_OUT:
            self._times_out_after = direction.parts
        elif direction.how == relaying.NEEDED:
            self.is_early = False
        if direction.how in ((relaying.GO,) if self.is_effect else (relaying.NEEDED, relaying.READ_ON)):
            self._go_on()

    def loosen(self) -> None:
        """Go on without its runner. A request that has not left never will."""
        self._tell(Dropped(self.number, self.has_left, is_loose=True))
        self.loose_at = self._loop.time()
        if self.has_left:
            self._go_on()
        else:
            self.stop()

    def stop(self) -> None:
        self._is_stopped = True
        self.task.cancel()

    async def _exchange(self, request: Request, waited: float) -> None:
        sending = self._upstream.send(
            self.key,
            request,
            effect=self.is_effect,
            run=self.script,
            waited=waited,
            is_early=lambda: self.is_early,
            progressed=self._progressed,
            may_time_out=self._may_time_out,
            connected=self._await_go if self.is_effect else None,
            wanted=self._catch_up,
            leaving=self._leave,
        )
        del request  # A prompt is large, and a stream lasts.
        try:
            async with contextlib.aclosing(sending) as parts:
                async for part in parts:
                    if part.failure and self._upstream.contact.was_away(self._began, relaying.LOST_SECONDS):
                        return  # The failure may be this relay's own.
                    await self._pass_on(part)
        except Exception as error:
            log.exception("a call of run %r failed in the relay", self.script[0])
            failure = Failure("ours", f"lookahead's relay failed: {type(error).__name__}")
            await self._pass_on(Part(self.key, len(self.parts), b"", True, failure=failure))

    async def _await_go(self) -> None:
        self._tell(Connected(self.number))
        self._pause = self._loop.create_future()
        await self._pause

    async def _catch_up(self) -> None:
        """A relay that was paused reads that its link has ended only after the request."""
        if self._upstream.contact.was_away(time.monotonic() - _CATCH_UP_SECONDS, relaying.LOST_SECONDS):
            await asyncio.sleep(_CATCH_UP_SECONDS)

    def _leave(self) -> None:
        if self._is_stopped:
            raise asyncio.CancelledError
        self.has_left = True
        self.link.tally.leave(self.number)
        if self._is_metered:  # Only after the write, since a pause can come just before it.
            self._loop.call_soon(self._tell, Written(self.number))

    async def _pass_on(self, part: Part) -> None:
        self.parts.append(part)
        # After its first, a guess has a part only when it has grown large, and its session rations those.
        waits = self.is_early and self.loose_at is None and part.number > 0 and not part.last
        self._tell(Carried(self.number, part, waits))
        if waits:
            self._pause = self._loop.create_future()
            await self._pause

    def _progressed(self) -> None:
        self._stalled_after = self._times_out_after = -1
        self._tell(Progressed(self.number))

    def _may_time_out(self) -> bool:
        """Only its session knows whether the script has waited for long enough."""
        count = len(self.parts)
        if self._stalled_after != count:
            self._stalled_after = count
            self._tell(Stalled(self.number, count))
        return self.loose_at is not None or self._times_out_after == count

    def _go_on(self) -> None:
        pause, self._pause = self._pause, None
        if pause and not pause.done():
            pause.set_result(None)

    def _tell(self, message: Any) -> None:
        if self.loose_at is None:
            self.link.send(message)

    def _end(self, _: object) -> None:
        if not self.is_whole:
            self._tell(Dropped(self.number, self.has_left))
        self._on_end(self)
