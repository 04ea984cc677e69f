"""A relay's links to runners, and all its calls. It opens no port, and is given its connections."""

from __future__ import annotations

import asyncio
import hmac
import logging
import os
from collections import Counter
from collections.abc import Callable, Coroutine
from functools import partial
from typing import Any

from lookahead.calls.stored_answers import deletion_of, id_in
from lookahead.core import machine, relaying
from lookahead.core.callers import team_of
from lookahead.core.channel import Channel
from lookahead.core.membership import Ticket, ticket_for
from lookahead.core.messages import Closed, Pull
from lookahead.core.relaying import (
    AwaitEnd,
    Carry,
    Collect,
    Collected,
    Direction,
    Dropped,
    ForScript,
    Linked,
    LooseCall,
    MakeWay,
    RunnerHello,
    Throb,
)
from lookahead.quota.limit import SLOWEST_SECONDS
from lookahead.relay.tally import Tally
from lookahead.relay.trip import Trip
from lookahead.upstream.client import Upstream, origin_of

log = logging.getLogger(__name__)

Script = tuple[str, int]  # A run, and the epoch that started one of its scripts.

FEED_SECONDS = 120.0  # A loose call that may have no end goes on for so long, and any other for `SLOWEST_SECONDS`.
_TRACE_SECONDS = 15.0  # A loose answer that no record needs is kept so long, for its own script.
_KEEP_SECONDS = 24 * 3600.0  # Any other is, if no gateway takes it.
_IDLE_SECONDS = 120.0  # The connections of a script with no link are kept so long.
_MOST_TALLIES = 20_000  # Of links that have ended. Of an older one's side effects nothing can be said.


class Link:
    """One connection from a runner."""

    def __init__(self, channel: Channel, hello: RunnerHello) -> None:
        self.channel, self.send, self.runner = channel, channel.send, hello.identity.name
        self.token = hello.identity.token
        self.name, self.tally = os.urandom(12).hex(), Tally()
        # A joined runner's own word would open this loopback to teams.
        self.is_local = hello.machine == machine.identity() and (channel.is_within_machine or not hello.identity.token)
        self.trips: dict[int, Trip] = {}  # Those that the runner follows, or has yet to release.
        self.scripts: dict[Script, Ticket] = {}
        self.silence, self.heard = 0.0, channel.heard


class Depot:
    def __init__(self, boot: str, ticket_key: bytes, upstream: Upstream) -> None:
        self.opened: str | None = ""  # As in `RelayTerms`. Until a gateway has said, teams get no private address.
        self.is_draining = False
        self.counters: Counter[str] = Counter()
        self.links: set[Link] = set()
        self._boot, self._ticket_key, self._upstream = boot, ticket_key, upstream
        self._loop = asyncio.get_running_loop()
        self._tallies: dict[str, Tally] = {}  # By link, with those that ended the longest ago first.
        self._trips: dict[tuple[str, int], Trip] = {}  # By link and number.
        self._loose: dict[Trip, None] = {}
        self._named: dict[str, Trip] = {}  # By the try's name.
        self._refused: dict[str, float] = {}  # Names that came too late, with the oldest first.
        self._unlinked: dict[Script, float] = {}  # Scripts whose link has ended, and when.
        self._banned: set[str] = set()
        self._tasks: set[asyncio.Task[None]] = set()

    @property
    def flying(self) -> int:
        return sum(not trip.is_over for trip in self._trips.values())

    @property
    def is_empty(self) -> bool:
        """Whether nothing would be lost if this relay ended now."""
        return not self._tasks and all(
            trip.is_over and trip.loose_at is not None and not trip.is_of_record for trip in self._trips.values()
        )

    # Runners.

    def greet(self, channel: Channel, hello: RunnerHello) -> None:
        """Serve a runner, whose first message this is."""
        if (
            type(hello) is not RunnerHello
            or channel.mark != hello.identity.mark
            or hello.identity.token in self._banned
        ):
            return channel.abort()
        self.links.add(link := Link(channel, hello))
        self._tallies[link.name] = link.tally
        self.counters["links"] += 1
        channel.closed.add_done_callback(lambda _: self._part(link))
        channel.send(Linked(self._boot, link.name, link.is_local))
        if self.is_draining:
            channel.send(Throb(is_draining=True))
        channel.start(partial(self._hear, link))

    def ban(self, token: str) -> None:
        self._banned.add(token)
        for link in [link for link in self.links if link.token == token]:
            link.channel.abort()

    def drain(self) -> None:
        self.is_draining = True
        for link in self.links:
            link.send(Throb(is_draining=True))

    def ask_for_word(self) -> None:
        for link in self.links:
            if link.trips:
                link.send(Throb(True, self.is_draining))

    def _hear(self, link: Link, message: Any) -> None:
        """An error here ends the link, and so harms only the runner that has caused it."""
        self._upstream.contact.heard()
        if type(message) is Carry:
            self._carry(link, message)
        elif type(message) is Direction:
            if trip := link.trips.get(message.number):
                self._steer(trip, message)
        elif type(message) is ForScript:
            self._serve_script(link, message)
        elif type(message) is not Throb:
            raise TypeError(f"{link.runner} has sent a {type(message).__name__}")

    def _check(self, link: Link, ticket: Ticket) -> Script:
        """Return the script that a runner speaks for, or raise `PermissionError` if it was not given that."""
        script = ticket.run, ticket.born
        if link.scripts.get(script) != ticket:
            if not hmac.compare_digest(ticket.proof, ticket_for(self._ticket_key, link.runner, *script).proof):
                raise PermissionError(f"{link.runner} has no ticket for run {ticket.run!r}")
            link.scripts[script] = ticket
            self._unlinked.pop(script, None)
        return script

    def _carry(self, link: Link, order: Carry) -> None:
        self._check(link, order.ticket)
        number, request = order.number, order.request
        if (link.name, number) in self._trips:
            raise ValueError(f"{link.runner} has used a number twice")
        is_new = number < 0 or link.tally.take(number)
        if not is_new or self.is_draining or self._refused.pop(order.name, None) is not None:
            return link.send(Dropped(number, not (is_new or link.tally.is_unsent(number))))
        if team_of(order.ticket.run) and (self.opened is not None or not link.is_local):
            order = order._replace(request=request.confined_to(self.opened or ""))
        trip = link.trips[number] = self._trips[link.name, number] = Trip(link, order, self._upstream, self._landed)
        if trip.name:
            self._named[trip.name] = trip
        self.counters["side_effects" if trip.is_effect else "reads"] += 1

    def _steer(self, trip: Trip, direction: Direction) -> None:
        if direction.how == relaying.LET_GO and trip.is_of_record:
            self._loosen(trip)
        elif direction.how in (relaying.HANG_UP, relaying.LET_GO):
            trip.stop()
            self._forget(trip)
        elif direction.how == relaying.FORGET:
            self._forget(trip)
        else:
            trip.steer(direction)

    def _serve_script(self, link: Link, request: ForScript) -> None:
        script, message = self._check(link, request.ticket), request.message

        async def pull() -> None:
            if part := await self._upstream.pull(script, message):
                link.send(ForScript(request.ticket, part))

        if type(message) is Closed:
            self._upstream.release(script, message.client)
        elif type(message) is MakeWay:
            self._upstream.make_way(script, message.request)
        elif type(message) is Pull:
            self._spawn(pull())
        else:
            del link.scripts[script]
            for trip in [trip for trip in link.trips.values() if trip.script == script]:
                self._steer(trip, Direction(trip.number, relaying.LET_GO))
            self._upstream.release(script)
            self._unlinked[script] = self._loop.time()  # Its loose calls may yet leave connections.

    def _part(self, link: Link) -> None:
        self.links.remove(link)
        for trip in list(link.trips.values()):
            self._loosen(trip)
        held = {script for other in self.links if other.runner == link.runner for script in other.scripts}
        self._unlinked |= dict.fromkeys(link.scripts.keys() - held, self._loop.time())
        self._tallies[link.name] = self._tallies.pop(link.name)
        if len(self._tallies) > _MOST_TALLIES + len(self.links):
            live = {other.name for other in self.links}
            del self._tallies[next(name for name in self._tallies if name not in live)]

    # Gateways.

    def loose_calls(self) -> tuple[LooseCall, ...]:
        """Return those about which a gateway has to decide."""
        due = (trip for trip in self._loose if trip.is_kept and trip.is_of_record)
        due = (trip for trip in due if trip.is_over or trip.is_effect)
        return tuple(LooseCall(*it.script, it.key, it.link.name, it.number, it.creditor) for it in due)

    def finishing(self) -> tuple[str, ...]:
        return tuple({trip.script[0] for trip in self._loose if trip.is_effect and not trip.is_over})

    def collect(self, asked: Collect, answer: Callable[[Collected], None]) -> None:
        trip = self._trips.get((asked.link, asked.number))
        if trip is None or trip.script[0] != asked.run:
            tally = self._tallies.get(asked.link) if asked.number > 0 and trip is None else None
            if tally:
                tally.take(asked.number)
            is_unsent = tally is not None and tally.is_unsent(asked.number)
            return answer(Collected(asked.question, relaying.UNSENT if is_unsent else relaying.LOST))
        self._loosen(trip)
        if asked.how == relaying.DELETE:
            return self._spawn(self._delete(trip, asked.question, answer))
        if asked.how in (relaying.HANG_UP, relaying.FORGET):
            trip.stop()
            self._forget(trip)
        else:
            trip.steer(Direction(trip.number, asked.how))
        parts = tuple(trip.parts[asked.first :]) if trip.has_left and asked.how in ("", relaying.NEEDED) else ()
        answer(Collected(asked.question, trip.state, parts, origin_of(trip.shape)))

    def await_end(self, asked: AwaitEnd, answer: Callable[[Collected], None]) -> None:
        if (trip := self._named.get(asked.name)) is None:
            self._refused[asked.name] = self._loop.time()
            return answer(Collected(asked.question, relaying.LOST))
        if asked.hang_up and trip.is_early and not trip.creditor:
            trip.stop()
        trip.task.add_done_callback(lambda _: answer(Collected(asked.question, trip.state)))

    async def _delete(self, trip: Trip, question: int, answer: Callable[[Collected], None]) -> None:
        self._forget(trip)
        sending = self._upstream.send("", deletion_of(id_in(trip.parts), trip.shape), is_early=lambda: True)
        first, *_ = [part async for part in sending]
        answer(Collected(question, relaying.WHOLE, (first,)))

    # Keeping house.

    def pulse(self) -> None:
        """Call this every `PULSE_SECONDS`. Silence is counted in these, so a late relay blames no runner."""
        now = self._loop.time()
        for link in [link for link in self.links if link.trips or link.silence]:
            is_silent = link.trips and link.heard == link.channel.heard
            link.silence, link.heard = link.silence + relaying.PULSE_SECONDS if is_silent else 0.0, link.channel.heard
            if link.silence > relaying.LOST_SECONDS:
                log.warning("%s is silent, so its %d calls go on without it", link.runner, len(link.trips))
                link.channel.abort()
            else:
                link.send(Throb(is_draining=self.is_draining))
        for trip in list(self._loose):
            waited = now - (trip.loose_at or now)
            if not trip.is_over and waited > (FEED_SECONDS if trip.is_feed else SLOWEST_SECONDS):
                trip.stop()
            elif trip.is_over and waited > (_KEEP_SECONDS if trip.is_of_record else _TRACE_SECONDS):
                self._forget(trip)
        while self._refused and self._refused[name := next(iter(self._refused))] < now - SLOWEST_SECONDS:
            del self._refused[name]
        while self._unlinked and self._unlinked[script := next(iter(self._unlinked))] < now - _IDLE_SECONDS:
            del self._unlinked[script]
            self._upstream.release(script)

    async def close(self) -> None:
        """Hang up on everything."""
        for link in list(self.links):
            link.channel.close()
        tasks = [*self._tasks, *(trip.task for trip in self._trips.values())]
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)

    def _loosen(self, trip: Trip) -> None:
        if trip not in self._loose:
            self.counters["calls_loosened"] += 1
        self._loose[trip] = None
        self._unfollow(trip)
        trip.loosen()

    def _unfollow(self, trip: Trip) -> None:
        assert isinstance(trip.link, Link)
        trip.link.trips.pop(trip.number, None)

    def _forget(self, trip: Trip) -> None:
        trip.is_kept = False
        if trip.is_over:
            self._landed(trip)

    def _landed(self, trip: Trip) -> None:
        if not trip.is_kept:
            if self._named.get(trip.name) is trip:
                del self._named[trip.name]
            self._unfollow(trip)
            self._loose.pop(trip, None)
            self._trips.pop((trip.link.name, trip.number), None)

    def _spawn(self, work: Coroutine[Any, Any, None]) -> None:
        self._tasks.add(task := asyncio.create_task(work))
        task.add_done_callback(self._tasks.discard)
