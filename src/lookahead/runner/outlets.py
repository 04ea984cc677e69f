"""Chooses, for each of one script's requests, whether its runner or a relay sends it. See `calls.outlets`."""

from __future__ import annotations

import asyncio
import contextlib
import itertools
import math
from collections.abc import AsyncGenerator, Awaitable, Callable, Coroutine
from functools import partial
from typing import Any, Protocol, Unpack
from urllib.parse import urlsplit

from lookahead.calls.line import Line
from lookahead.calls.outlets import DirectPassage, Hooks, Passage, Undelivered
from lookahead.core.membership import Ticket
from lookahead.core.messages import UNSENT, Closed, Failure, Part, Pull, Request
from lookahead.core.relaying import GIVEN_UP, NO_RELAY, Carrier, ForScript, MakeWay, Trace, Traced
from lookahead.runner import loopback
from lookahead.runner.passages import Purpose, Relayed
from lookahead.runner.relays import RelayLink, RelayLinks
from lookahead.store.base import Row
from lookahead.store.record import carrier_row
from lookahead.transport import framing, http1
from lookahead.upstream.client import Upstream, asks_to_sign_in, origin_of, signs_in_connection

CONNECT_SECONDS = 2.5  # A firewall may drop a runner's packets in silence. After this, a relay sends the request.
_UNREACHED_SECONDS = 300.0
_RELAY_GONE = Failure("ours", "the relay that was passing on this large response has been lost")


class Recorder(Protocol):
    def row(self, row: Row, then: Callable[[], None] | None = None, awaited: bool = True) -> None: ...


def _may_be_shut_out(part: Part) -> bool:
    """Tell whether this is how a firewall, or a server that admits only the relays' addresses, answers a runner."""
    return part.failure.kind in UNSENT if part.failure else part.head is not None and part.head.status == 403


class Exits:
    """What the outlets of all of a runner's scripts share."""

    def __init__(self, name: str, relays: RelayLinks, upstream: Upstream, sends_calls: bool = True) -> None:
        self.name, self.relays, self.upstream, self._sends_calls = name, relays, upstream, sends_calls
        self._unreached: set[str] = set()

    def reaches(self, origin: str) -> bool:
        return self._sends_calls and origin not in self._unreached

    def note_unreached(self, origin: str) -> None:
        if origin not in self._unreached:
            self._unreached.add(origin)
            asyncio.get_running_loop().call_later(_UNREACHED_SECONDS, self._unreached.discard, origin)


class _FromRunner(DirectPassage):
    """A read that goes to a relay next time if its server turns the runner away."""

    def __init__(self, exits: Exits, script: tuple[str, int], key: str) -> None:
        super().__init__(exits.upstream, script, key, effect=False)
        self._exits = exits

    async def send(self, request: Request, name: str = "", **hooks: Unpack[Hooks]) -> AsyncGenerator[Part, None]:
        origin, seconds = origin_of(request), min(request.connect_timeout or math.inf, CONNECT_SECONDS)
        async with contextlib.aclosing(super().send(request._replace(connect_timeout=seconds), **hooks)) as parts:
            async for part in parts:
                if not part.number and _may_be_shut_out(part):
                    self._exits.note_unreached(origin)
                    raise Undelivered(has_left=False)
                yield part


class _OnThisMachine(DirectPassage):
    """A request to the runner's own loopback, which no relay that it can reach shares."""

    def __init__(
        self, upstream: Upstream, script: tuple[str, int], purpose: Purpose, recorded: asyncio.Future[None] | None
    ) -> None:
        super().__init__(upstream, script, purpose.key, purpose.is_effect)
        self._recorded = recorded

    async def send(self, request: Request, name: str = "", **hooks: Unpack[Hooks]) -> AsyncGenerator[Part, None]:
        if self._recorded:  # An earlier try's carrier would say that the side effect never left.
            await asyncio.shield(self._recorded)
        async with contextlib.aclosing(super().send(request, **hooks)) as parts:
            async for part in parts:
                yield part


class _Later(DirectPassage):
    """Sends nothing. It waits for something, and then ends in such a way that its call lines up again."""

    relay = NO_RELAY

    def __init__(self, wait: Callable[[], Awaitable[object]]) -> None:
        self._wait = wait

    async def send(self, request: Request, name: str = "", **hooks: Unpack[Hooks]) -> AsyncGenerator[Part, None]:
        await self._wait()
        raise Undelivered(has_left=False)
        yield

    def was_away(self, since: float) -> bool:
        return True


class Outlets:
    def __init__(self, exits: Exits, ticket: Ticket, recorder: Recorder, line: Line) -> None:
        self.ticket, self.is_closed = ticket, False
        self._exits, self._recorder, self._line = exits, recorder, line
        self._script = ticket.run, ticket.born
        self._loop = asyncio.get_running_loop()
        self._link: RelayLink | None = None
        self._links: set[RelayLink] = set()  # All that may have its clients' connections.
        self._bound: set[str] = set()  # The servers that may know the script by its connection,
        self._signed_in: set[str] = set()  # and those at which it has, or was asked to.
        self._relayed: dict[str, Relayed] = {}  # The latest try at each call, until it is released.
        self._out: set[Relayed] = set()
        self._passing: dict[str, RelayLink] = {}  # Where the rest is of each response that is too large to save.
        self._pulls: dict[str, asyncio.Future[Part]] = {}
        self._carriers = itertools.count()
        self._held: set[object] = set()
        self._held_until = -math.inf
        self._tasks: set[asyncio.Task[None]] = set()

    @property
    def is_held_up(self) -> bool:
        return bool(self._held) or any(passage.is_late for passage in self._out)

    @property
    def held_up_at(self) -> float:
        return max([self._held_until, *(passage.back_at for passage in self._out)])

    def passage(
        self,
        key: str,
        request: Request,
        *,
        effect: bool = False,
        must_outlive: bool = False,
        asks_model: bool = False,
        is_metered: bool = False,
    ) -> Passage:
        if (earlier := self._relayed.pop(key, None)) and not earlier.is_stored:
            earlier.release()
        origin = origin_of(request)
        if signs_in_connection(request):
            self._signed_in.add(origin)
        if effect or origin in self._signed_in:
            self._bound.add(origin)
        # A provider knows a script by its key.
        is_bound = origin in self._bound and (effect or origin in self._signed_in or not asks_model)
        if not (must_outlive or is_bound) and self._exits.reaches(origin):
            if origin in self._bound and self._link:
                self._tell(self._link, MakeWay(request._replace(headers=(), body=b"")))
            return _FromRunner(self._exits, self._script, key)
        return self._by_relay(request, Purpose(key, effect, is_metered))

    def _by_relay(self, request: Request, purpose: Purpose) -> Passage:
        link = self._link = self._exits.relays.choose(self._link)
        host = urlsplit(request.url).hostname or "" if link and not link.is_local else None
        is_this_machine = host is not None and loopback.is_this_machine(host)
        if link and is_this_machine is False:
            self._links.add(link)
            link.scripts[self.ticket] = partial(self._hear_pulled, link)
            passage = self._relayed[purpose.key] = Relayed(self, link, purpose)
            return passage
        carrier = Carrier(self._exits.name if is_this_machine else "")
        recorded = self.note_carrier(purpose.key, carrier) if purpose.is_effect else None
        if is_this_machine:
            return _OnThisMachine(self._exits.upstream, self._script, purpose, recorded)
        return _Later(self._await_link if host is None else partial(_resolve, host))

    def release(self, key: str) -> None:
        if passage := self._relayed.pop(key, None):
            passage.release()

    async def pull(self, asked: Pull) -> Part | None:
        if (link := self._passing.get(asked.key)) is None:
            return await self._exits.upstream.pull(self._script, asked)
        self._tell(link, asked)
        part = None
        if asked.wanted and link.is_open:
            self._pulls[asked.key] = self._loop.create_future()
            part = await self._pulls[asked.key]
        elif asked.wanted:
            part = http1.failed(asked.key, _RELAY_GONE)
        if part is None or part.last:
            self._passing.pop(asked.key, None)
        return part

    def close_client(self, client: str) -> None:
        self._exits.upstream.release(self._script, client)
        for link in self._links:
            self._tell(link, Closed(client))

    def close(self) -> None:
        self.is_closed = True
        for task in self._tasks:
            task.cancel()
        self._leave_if_done()

    # For its passages.

    def note_carrier(self, key: str, carrier: Carrier) -> asyncio.Future[None]:
        """Record where a try is, along with the next row that is waited for. The future is set once it is saved."""
        saved: asyncio.Future[None] = self._loop.create_future()
        row = carrier_row(key, self.ticket.born, next(self._carriers), carrier)
        self._recorder.row(row, partial(saved.set_result, None), awaited=False)
        return saved

    def note_answer(self, request: Request, part: Part, link: RelayLink) -> None:
        if part.head and asks_to_sign_in(part.head) and origin_of(request) in self._bound:
            self._signed_in.add(origin_of(request))
        if framing.is_cut_for_size(part):
            self._passing[part.key] = link

    def note_held_up(self, passage: object, is_held: bool) -> None:
        """Note whether a try is waiting for a node rather than for its server."""
        if is_held:
            self._held.add(passage)
        elif passage in self._held:
            self._held.remove(passage)
            self._held_until = self._loop.time()

    def note_out(self, passage: Relayed, is_out: bool) -> None:
        """Note whether a relay may have a try's connection."""
        if is_out:
            self._out.add(passage)
        else:
            self._out.discard(passage)
            self._held_until = max(self._held_until, passage.back_at)
            self._loop.call_soon(self._leave_if_done)

    def spawn(self, work: Coroutine[Any, Any, Any]) -> asyncio.Task[Any]:
        self._tasks.add(task := asyncio.create_task(work))
        task.add_done_callback(self._tasks.discard)
        return task

    async def trace(self, trace: Trace) -> Traced:
        """Ask the run's gateway, or the next one. Once the script has ended, none is waited for."""
        if not self.is_closed:
            await asyncio.wait([asking := self.spawn(self._line.ask(trace))])
        return Traced(GIVEN_UP) if self.is_closed else asking.result()

    async def _await_link(self) -> None:
        self.note_held_up(waiter := object(), True)
        try:
            await self._exits.relays.await_link()
        finally:
            self.note_held_up(waiter, False)

    def _tell(self, link: RelayLink, message: Any) -> None:
        link.channel.send(ForScript(self.ticket, message))

    def _hear_pulled(self, link: RelayLink, part: Part | None) -> None:
        parts = [part] if part else [http1.failed(key, _RELAY_GONE) for key, at in self._passing.items() if at is link]
        for each in parts:
            if (waiting := self._pulls.pop(each.key, None)) and not waiting.done():
                waiting.set_result(each)

    def _leave_if_done(self) -> None:
        if self.is_closed and not self._out:
            self._exits.upstream.release(self._script)
            links, self._links = self._links, set()
            for link in links:
                self._tell(link, None)
                link.leave(self.ticket)


async def _resolve(host: str) -> None:
    loopback.resolve(host, (known := asyncio.Event()).set)
    await known.wait()
