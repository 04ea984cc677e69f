"""The runners that send requests for this gateway, and what each has in flight. See `core.orders`.

A slot is free only once its runner has said that the try has ended. If the link is lost, the runner is asked again when
it is back. If it stays away, its tries count until they must have ended.
"""

from __future__ import annotations

import asyncio
import itertools
from collections import deque
from collections.abc import AsyncGenerator, Callable
from typing import Any

from lookahead.core import orders
from lookahead.core.messages import Part
from lookahead.core.nodes import BEAT_SECONDS
from lookahead.core.orders import Came, Counted, Landed, Left, Overran, Recount, Send, Steer

_LOOK_SECONDS = 0.25
_LATE_SECONDS, _GAP_SECONDS = 1.25 * BEAT_SECONDS, 2.5 * BEAT_SECONDS
_UNREACHED_SECONDS = 300.0


class Undelivered(Exception):
    """No more of a try's answer will come, though its server has not failed."""


class Order:
    """One try that a runner makes."""

    def __init__(self, send: Callable[[Any], None], number: int, age: float = 0.0) -> None:
        self._send, self.number = send, number
        self._loop = asyncio.get_running_loop()
        self.placed_at = self._loop.time() - age
        self.is_over = False  # The runner's connection to the server has ended, or must have.
        self.on_over: Callable[[], None] | None = None
        self.on_left: Callable[[], None] | None = None
        self.longest_seconds = 0.0  # For how long its server may work on it unseen,
        self.ends_at_hang_up = False  # and whether that work ends with its runner.
        self.is_heard = True  # This gateway wants its parts.
        self._news: deque[Came | Overran | Landed] = deque()
        self._waiter: asyncio.Future[None] | None = None

    async def parts(self, overran: Callable[[], None]) -> AsyncGenerator[Part, None]:
        """Yield the parts of the answer, or raise `Undelivered`. `overran` is called at the script's timeout."""
        while True:
            if not self._news:
                self._waiter = self._loop.create_future()
                await self._waiter
            news = self._news.popleft()
            if isinstance(news, Came):
                yield news.part
                if news.part.last:
                    return
                if news.waits:
                    self.steer(orders.READ_ON)
            elif isinstance(news, Overran):
                overran()
            else:
                raise Undelivered

    def steer(self, how: str) -> None:
        if self.is_heard and not self.is_over:
            self._send(Steer(self.number, how))
        self.is_heard &= how not in (orders.HANG_UP, orders.LET_GO)

    def hear(self, news: Came | Overran | Landed) -> None:
        if self.is_heard:
            self._news.append(news)
            if self._waiter and not self._waiter.done():
                self._waiter.set_result(None)

    def end(self) -> None:
        self.is_over, on_over, self.on_over, self.on_left = True, self.on_over, None, None
        if on_over:
            on_over()


class Courier:
    """One link to a runner that sends requests."""

    def __init__(self, link: str, send: Callable[[Any], None]) -> None:
        self.link, self.send = link, send
        self.orders: dict[int, Order] = {}
        self._numbers = itertools.count()
        self._unreached: set[str] = set()
        self._heard_at = asyncio.get_running_loop().time()
        self._back_at = self._heard_at  # When the last gap in its runner's words ended. One comes before any link.

    def order(self, send: Send, longest_seconds: float, ends_at_hang_up: bool) -> Order:
        """Give this order its number, and send it."""
        number = next(self._numbers)
        self.send(send._replace(number=number))
        order = self.expect(number)
        order.longest_seconds, order.ends_at_hang_up = longest_seconds, ends_at_hang_up
        return order

    def expect(self, number: int, age: float = 0.0) -> Order:
        """A try that another link has ordered is `age` seconds old."""
        self.orders[number] = Order(self.send, number, age)
        return self.orders[number]

    def reaches(self, origin: str) -> bool:
        return origin not in self._unreached

    def note_unreached(self, origin: str) -> None:
        """The runner could not connect to this server, which only gateways may be able to reach."""
        self._unreached.add(origin)
        asyncio.get_running_loop().call_later(_UNREACHED_SECONDS, self._unreached.discard, origin)

    def was_away(self, since: float) -> bool:
        """Tell whether its runner has been silent since that time, or is late with a beat."""
        return self._back_at > since or asyncio.get_running_loop().time() - self._heard_at > _LATE_SECONDS

    def note_word(self) -> None:
        """Call for each message from its runner."""
        now = asyncio.get_running_loop().time()
        self._back_at, self._heard_at = now if now - self._heard_at > _GAP_SECONDS else self._back_at, now

    def hear(self, news: Left | Came | Overran | Landed) -> None:
        """A runner that has been silent may have been cut off from the server too, so its failure is no result."""
        order = self.orders.get(news.number)
        if isinstance(news, Left):
            if order and order.on_left:
                order.on_left()
        elif order:
            failure = news.part.failure if isinstance(news, Came) else None
            is_broken = isinstance(news, Overran) or (failure and failure.kind in ("read_timeout", "disconnected"))
            order.hear(Landed(news.number) if is_broken and self.was_away(order.placed_at) else news)
            if news.part.last if isinstance(news, Came) else isinstance(news, Landed):
                self.orders.pop(news.number).end()


class Couriers:
    def __init__(self) -> None:
        self._by_disk: dict[str, Courier] = {}  # The open link to each runner.
        self._tasks: set[asyncio.Task[None]] = set()
        self._counts: dict[str, tuple[Counted, float] | None] = {}  # The answers that are awaited or have come.

    def open(self, link: str, send: Callable[[Any], None]) -> Courier:
        courier = self._by_disk[orders.disk_of(link)] = Courier(link, send)
        return courier

    def close(self, courier: Courier, is_dead: Callable[[], bool]) -> None:
        """Tell the tries of a lost link that no more will come. `is_dead` says if its runner has certainly died."""
        if self._by_disk.get(disk := orders.disk_of(courier.link)) is courier:
            del self._by_disk[disk]
        for number, order in courier.orders.items():
            order.hear(Landed(number))
        if courier.orders:
            self._tasks.add(task := asyncio.create_task(self._see_out(courier, is_dead)))
            task.add_done_callback(self._tasks.discard)

    def recount(self, link: str) -> tuple[Counted, float] | None:
        """Ask a runner to close a link, of this gateway's or another's. Return its last answer, and that one's age."""
        last = self._counts.setdefault(link, None)
        if (last is None or last[0].flying) and (courier := self._by_disk.get(orders.disk_of(link))):
            courier.send(Recount(link))
        return last and (last[0], asyncio.get_running_loop().time() - last[1])

    def hear(self, counted: Counted) -> None:
        if counted.link in self._counts:
            self._counts[counted.link] = counted, asyncio.get_running_loop().time()

    def forget(self, link: str) -> None:
        self._counts.pop(link, None)

    async def _see_out(self, courier: Courier, is_dead: Callable[[], bool]) -> None:
        """End each order of a lost link once its runner says that it is over, or once it must be."""
        loop = asyncio.get_running_loop()
        lost_at = loop.time()
        while courier.orders:
            counted, _ = self.recount(courier.link) or (None, 0.0)
            has_died = counted.has_died if counted else is_dead()
            for number, order in list(courier.orders.items()):
                has_ended = order.ends_at_hang_up if has_died else counted and number not in counted.flying
                longest = max(order.longest_seconds, 1.5 * (lost_at - order.placed_at))
                is_vouched_for = counted and number in counted.flying and orders.disk_of(courier.link) in self._by_disk
                if has_ended or (loop.time() > order.placed_at + longest and not is_vouched_for):
                    courier.orders.pop(number).end()
            await asyncio.sleep(_LOOK_SECONDS)
        self.forget(courier.link)
