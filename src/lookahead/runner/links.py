"""A runner's connections to the gateways, and which attempt is on which.

An attempt outlives its connection: it is then a stray, which the runner reports until a gateway adopts or revokes it.
One that has ended is kept in the same way until its end is known to be saved.
"""

from __future__ import annotations

import asyncio
import math
import random
from collections.abc import Callable
from functools import partial
from typing import Any

from lookahead.calls import holdings
from lookahead.calls.holdings import Holdings
from lookahead.core.channel import Channel
from lookahead.core.handover import Adopt, Gone, NoScript, Release, Strays
from lookahead.core.membership import Ticket
from lookahead.core.nodes import (
    ABANDON_SECONDS,
    BEAT_SECONDS,
    TRYOUT,
    Assign,
    Beat,
    Bundle,
    Ended,
    Envelope,
    Fetch,
    LateRows,
    Outcome,
    OutcomeKept,
    Revoke,
    Saved,
    SavedRows,
    receipt_for,
)
from lookahead.core.orders import Recount
from lookahead.runner.attempt import Attempt
from lookahead.runner.roster import Tickets
from lookahead.store.base import Kind

OUTCOME_RETRY_SECONDS = 2.0
DOUBT_SECONDS = 3.0  # The scripts of a gateway that is silent for this long are reported, in case it has lost them.
ALONE_SECONDS = 60.0  # A runner that reaches no gateway for this long ends its scripts.
IDLE_BEATS = 4  # With each beat, so many of the gateways that have no attempt here get one, however many there are.
_LONGEST_PAUSES = 1.0, 1.0, 1.0, 2.0, 4.0  # A gateway waits 6 s for runners to gather.

News = Outcome | Gone | LateRows


def _is_outcome(news: News) -> bool:
    """Tell whether a run may be waiting for this."""
    return any(row[0] != Kind.TIMELINE for row in news.rows) if type(news) is LateRows else type(news) is Outcome


def _urgent(state: Beat) -> tuple[object, ...]:
    """Return the part of a runner's state whose changes every gateway has to hear of at once."""
    return state.draining, state.finishing, state.suspects, state.is_slow


class Redial:
    """How long to wait before calling a gateway again. Each handshake that comes to nothing spreads the next wider."""

    def __init__(self) -> None:
        self._wasted = 0

    def after_failure(self, error: OSError) -> float:
        """A port that is closed costs nobody anything, and a gateway that starts should soon have its runners."""
        return self._pause(is_wasted=not isinstance(error, ConnectionRefusedError))

    def after_link(self, lasted: float) -> float:
        return self._pause(is_wasted=lasted < 2 * ABANDON_SECONDS)

    def _pause(self, is_wasted: bool) -> float:
        self._wasted = min(self._wasted + 1, len(_LONGEST_PAUSES) - 1) if is_wasted else 0
        return random.uniform(0.2, _LONGEST_PAUSES[self._wasted])


class Link:
    """One connection to a gateway."""

    def __init__(self, channel: Channel, slots: holdings.Link) -> None:
        self.channel, self.slots = channel, slots
        self.attempts: dict[str, Attempt] = {}  # The latest for each run.
        self.preparing: set[asyncio.Task[None]] = set()
        self.saved: dict[int, Saved] = {}  # By stream, for the next `Assign`.
        self.rows: list[tuple[int, str, int, bytes]] = []  # Likewise.
        self.silence = 0.0
        self._bundles: dict[str, asyncio.Future[bytes | None]] = {}
        self._heard = channel.heard
        self._last_sent: Beat | None = None
        self._skipped, self._stride, self._promised = 0, 1, 1  # In beats.

    def beat(self, state: Beat, stride: int = 1) -> None:
        """Send a beat. A gateway with nothing here hears only one in `stride`, and no repeat of the one before."""
        last, self._stride, self._skipped = self._last_sent, 1 if self.attempts else stride, self._skipped + 1
        due = 1 if self.attempts or not last or _urgent(state) != _urgent(last) else max(stride, 1 + (state == last))
        if self._skipped >= min(due, self._promised):
            self.channel.send(state._replace(pause=(stride - 1) * BEAT_SECONDS) if stride > 1 else state)
            self._last_sent, self._skipped, self._promised = state, 0, max(2, stride)

    def check(self) -> None:
        """Silence is counted in beats, so the time that this runner is itself held up is not blamed on the gateway."""
        self.silence = self.silence + BEAT_SECONDS / self._stride if self._heard == self.channel.heard else 0.0
        self._heard = self.channel.heard
        if self.silence > ABANDON_SECONDS:
            self.channel.abort()

    async def fetch(self, name: str) -> bytes | None:
        if name not in self._bundles:
            self._bundles[name] = asyncio.get_running_loop().create_future()
            self.channel.send(Fetch(name))
        return await asyncio.shield(self._bundles[name])

    def fetched(self, bundle: Bundle) -> None:
        if waiting := self._bundles.pop(bundle.hash, None):
            waiting.set_result(bundle.data)


class Links:
    def __init__(self, holdings: Holdings) -> None:
        self.holdings = holdings
        self.open: set[Link] = set()
        self.tickets = Tickets()
        self._strays: dict[str, Attempt] = {}  # The latest for each run.
        self._news: dict[OutcomeKept, tuple[News, float]] = {}  # Not yet saved, and when to send each.
        self._once_saved: dict[OutcomeKept, Callable[[], None]] = {}
        self.alone_seconds = 0.0
        self._is_due = False

    def channels(self) -> list[Channel]:
        return [link.channel for link in self.open]

    def channel_of(self, run: str) -> Channel | None:
        """Return the connection to the gateway that has this run."""
        return next((link.channel for link in self.open if run in link.attempts), None)

    def unsettled(self) -> set[str]:
        """The runs of which this runner has something to save, and should not leave before it has."""
        news = {news.run for news, _ in self._news.values() if self.open or _is_outcome(news)}
        return news.union(self.holdings.awaited_runs(), self._strays, *(link.attempts for link in self.open))

    def forget_tickets(self, running: set[str]) -> None:
        """Drop the tickets for runs of which there is nothing left to say."""
        self.tickets.forget_all_but(running | self.unsettled() | {receipt.run for receipt in self._news})

    def finishing(self) -> set[str]:
        return {news.run for news, _ in self._news.values() if _is_outcome(news)}

    def close(self, link: Link) -> None:
        self.open.remove(link)
        link.slots.close()
        for attempt in list(link.attempts.values()):
            self._release(link, attempt)

    def receive(self, link: Link, message: Any) -> bool:
        """Returns whether that was all there is to do about the message."""
        link.slots.note_word()
        if type(message) is Envelope:
            attempt = link.attempts.get(message.run)
            if attempt and attempt.epoch == message.epoch:
                attempt.receive(message.message)
        elif type(message) is Recount:
            for other in self.open:
                if other.slots.name == message.link:
                    other.slots.close()
                    other.channel.abort()
            link.channel.send(self.holdings.count(message.link))
        elif type(message) is Assign:
            self._revoke(message.run, message.epoch - 1)
            return False
        elif type(message) is Ticket:
            self.tickets.keep(message)
        elif type(message) is Saved:
            link.saved[message.stream] = message
        elif type(message) is SavedRows:
            link.rows += message.rows
        elif type(message) is Revoke:
            self._revoke(message.run, message.epoch)
        elif type(message) is Release:
            if (attempt := link.attempts.get(message.run)) and attempt.epoch == message.epoch:
                self._release(link, attempt)
        elif type(message) is Adopt:
            self._adopt(link, message)
        elif type(message) is Bundle:
            link.fetched(message)
        elif type(message) is OutcomeKept:
            self._news.pop(message, None)
            if then := self._once_saved.pop(message, None):
                then()
        else:
            return False
        return True

    def hold(self, link: Link, attempt: Attempt) -> None:
        """Note that this connection's gateway has the attempt now."""
        link.attempts[attempt.assign.run] = attempt
        attempt.on_leaving = partial(self._release, link, attempt)

    def ended(self, attempt: Attempt, assigned_on: Link) -> None:
        """All of its processes are gone."""
        if attempt.epoch == TRYOUT:
            assigned_on.channel.send(Ended(attempt.assign.run, TRYOUT, "its replay has ended", blame=True))
        elif not attempt.exited:
            self.deliver(Gone(attempt.assign.run, attempt.assign.epoch))
        if not attempt.adoptable:
            attempt.dismiss()
            for holder, held in self._find(attempt.assign.run):
                if held is attempt:
                    del holder[attempt.assign.run]

    def deliver(self, news: News, then: Callable[[], None] | None = None) -> None:
        if then:
            self._once_saved[receipt_for(news)] = then
        self._news[receipt_for(news)] = news, 0.0
        self._send_soon()

    def beat(self, state: Beat) -> None:
        stride = max(1, math.ceil(sum(not link.attempts for link in self.open) / IDLE_BEATS))
        for link in self.open:
            link.beat(state, stride)

    def check(self) -> None:
        """Call this with each beat."""
        for link in self.open:
            link.check()
        self.alone_seconds = 0.0 if self.open else self.alone_seconds + BEAT_SECONDS
        while self._strays and self.alone_seconds > ALONE_SECONDS:
            self._strays.popitem()[1].dismiss()
        self._send()

    def _find(self, run: str) -> list[tuple[dict[str, Attempt], Attempt]]:
        holders = (self._strays, *(link.attempts for link in self.open))
        return [(holder, holder[run]) for holder in holders if run in holder]

    def _revoke(self, run: str, epoch: int) -> None:
        for holder, attempt in self._find(run):
            if attempt.epoch <= epoch:
                del holder[run]
                attempt.dismiss()

    def _release(self, link: Link, attempt: Attempt) -> None:
        run = attempt.assign.run
        if link.attempts.get(run) is not attempt:
            return
        del link.attempts[run]
        attempt.release()
        is_superseded = attempt.epoch == TRYOUT or any(other.epoch > attempt.epoch for _, other in self._find(run))
        if is_superseded or not attempt.adoptable:
            return attempt.dismiss()
        self._revoke(run, attempt.epoch)
        self._strays[run] = attempt
        self._send_soon()

    def _adopt(self, link: Link, adopt: Adopt) -> None:
        for holder, attempt in self._find(adopt.run):
            if attempt.assign.epoch == adopt.born and attempt.epoch < adopt.epoch and attempt.may_join(adopt):
                del holder[adopt.run]
                self._revoke(adopt.run, adopt.epoch - 1)
                self.hold(link, attempt)
                return attempt.join(adopt, link.channel.send, link.slots.name)
        self._revoke(adopt.run, adopt.epoch - 1)
        link.channel.send(Envelope(adopt.run, adopt.epoch, NoScript()))

    def _send_soon(self) -> None:
        if not self._is_due:
            self._is_due = True
            asyncio.get_running_loop().call_soon(self._send)

    def _send(self) -> None:
        """An outcome goes to every gateway, since a run may be waiting for it. The rest goes to any that is heard."""
        self._is_due = False
        if not (heard := [link for link in self.open if link.silence < DOUBT_SECONDS]):
            return
        now, one = asyncio.get_running_loop().time(), random.choice(heard)
        for name, (news, due) in self._news.items():
            if due <= now:
                one.channel.send(self.tickets.attach(news))
                news = news._replace(counts=None) if type(news) is LateRows else news  # Figures are counted once.
                for link in self.open - {one} if _is_outcome(news) else ():
                    link.channel.send(self.tickets.attach(news))
                self._news[name] = news, now + OUTCOME_RETRY_SECONDS
        holders = (self._strays, *(link.attempts for link in self.open if link not in heard))
        if scripts := tuple((run, each.epoch, each.assign.epoch) for held in holders for run, each in held.items()):
            one.channel.send(self.tickets.attach(Strays(scripts)))
