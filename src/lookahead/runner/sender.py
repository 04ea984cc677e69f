"""Sends scripts' prefetchable requests as gateways order, and keeps each going while its script changes gateways.

`core.orders` describes the exchange. Nothing here judges an answer, or gives one to a script.
"""

from __future__ import annotations

import asyncio
import contextlib
import itertools
import logging
import math
import time
from collections.abc import Callable, Hashable
from typing import Any

from lookahead.core import orders
from lookahead.core.messages import Failure, Part, Pull, Request
from lookahead.core.nodes import SILENT_SECONDS
from lookahead.core.orders import Came, Counted, Landed, Left, Overran, Send, Steer
from lookahead.quota.limit import SLOWEST_SECONDS
from lookahead.runner.leeway import Leeway
from lookahead.transport import framing, http1
from lookahead.upstream.client import Upstream
from lookahead.upstream.deadlines import Watchdog

log = logging.getLogger(__name__)

_CATCH_UP_SECONDS = 0.1
CONNECT_SECONDS = 2.5  # A firewall may drop a runner's packets in silence. After this, the gateway sends the request.
_PROMPT_PARTS = 3  # The head, an event that only names the speaker, and the first word.


class Try:
    """One request, and all that has come of its answer."""

    def __init__(self, line: Line, order: Send, request: Request, leeway: Leeway, script: Hashable) -> None:
        self.order, self.request, self.name = order, request, orders.try_name(line.name, order.number)
        self.parts: list[Part] = []
        self.is_wanted = True  # Its script may yet use it.
        self.is_shown = False  # The script has been given the start of the answer.
        self.overdue_part = 0  # The latest for which the script has said `Overdue`.
        self.held_seconds = 0.0  # By how much its latest batch may be later than usual.
        self._leeway, self._script = leeway, script
        self._granter, self._upstream, self._is_paced = line, line.upstream, request.is_paced
        self._listener: Line | None = None  # Where its parts go,
        self._number = order.number  # and under which number.
        self._is_early = order.is_early
        self._loop = asyncio.get_running_loop()
        self._began = self._loop.time()
        self._may_be_stale = self._began - line.beaten_at > SILENT_SECONDS
        self._pause: asyncio.Future[None] | None = None
        self._cut_off: asyncio.TimerHandle | None = None
        self._watchdog: Watchdog | None = None
        self._pulling: asyncio.Task[None] | None = None
        if order.patience and request.read_timeout:
            self._watchdog = Watchdog(self._upstream.contact, request.read_timeout, self._may_time_out, self._overrun)
        request = request._replace(read_timeout=order.patience or request.read_timeout)
        request = request._replace(connect_timeout=min(request.connect_timeout or math.inf, CONNECT_SECONDS))
        self._task: asyncio.Task[None] | None = asyncio.create_task(self._exchange(request))
        self._task.add_done_callback(self._end)
        self.report_to(line, order.number)

    @property
    def age(self) -> float:
        return self._loop.time() - self._began

    @property
    def is_passing(self) -> bool:
        """Whether the script has the start of a response that is too large to save, and may `pull` the rest."""
        return self.is_shown and framing.is_cut_for_size(self.parts[-1])

    def report_to(self, line: Line, number: int, first: int = 0) -> None:
        """Send this gateway the parts from `first` on, as far as they have come and then the rest. Obey no other."""
        self._stop_reporting()
        self._listener, self._number = line, number
        for part in self.parts[first:]:
            line.send(Came(number, part, self._pause is not None and part is self.parts[-1]))
        if self._task:
            line.heard[number] = self

    def steer(self, how: str) -> None:
        if how == orders.HANG_UP:
            self._hang_up()
        elif how == orders.LET_GO:
            self._stop_reporting()
            self._end_if_abandoned()
        else:
            self._is_early &= how != orders.NEEDED
            self.is_wanted &= how != orders.DRAIN
            self._read_on()

    def disown(self) -> None:
        """Its script has no more use for it. A gateway that still listens may have, for the run's next script."""
        self.is_wanted = False
        self._upstream.release(self.order)
        self._end_if_abandoned()

    def pull(self, asked: Pull, to_script: Callable[[Part], None]) -> None:
        """Give the script the next part of a response that is too large to save."""

        async def answer() -> None:
            if part := await self._upstream.pull(self.order, asked):
                to_script(part)

        self._pulling = asyncio.create_task(answer())

    async def _exchange(self, request: Request) -> None:
        try:
            sending = self._upstream.send(
                self.order.key,
                request,
                run=self._script,
                puller=self.order,
                is_early=lambda: self._is_early,
                progressed=self._progressed,
                may_time_out=self._may_time_out,
                batch_seconds=self._batch_seconds,
                wanted=self._check_grant,
                leaving=self._leaving,
            )
            async with contextlib.aclosing(sending) as parts:
                async for part in parts:
                    await self._pass_on(part)
        except Exception as error:
            log.exception("a call of run %r failed in the runner", self.order.run)
            failure = Failure("ours", f"lookahead's runner failed: {type(error).__name__}")
            await self._pass_on(Part(self.order.key, len(self.parts), b"", True, failure=failure))

    async def _check_grant(self) -> None:
        """Send nothing for a gateway that has hung up. A runner that was paused reads of that only after the order."""
        if self._may_be_stale:
            await asyncio.sleep(_CATCH_UP_SECONDS)
        if not (self._listener or self._granter.is_open):
            self.is_wanted = False
            raise asyncio.CancelledError

    def _leaving(self) -> None:
        if self.order.is_metered:  # Only after the write, since a pause can come just before it.
            self._loop.call_soon(self._granter.send, Left(self.order.number))

    async def _pass_on(self, part: Part) -> None:
        self.parts.append(part)
        # After its first, a guess has a part only when it has grown large, and the gateway rations those.
        waits = self._is_early and self.is_wanted and part.number > 0 and not part.last
        if self._listener:
            self._listener.send(Came(self._number, part, waits))
        if waits:
            if self._watchdog:
                self._watchdog.suspend()
            self._pause = self._loop.create_future()
            await self._pause
        if not part.last:
            self._progressed()
            self._end_if_abandoned()

    def _batch_seconds(self, age: float) -> float:
        """A script may time the start of an answer, so only later parts are held for longer."""
        leeway = self._leeway.seconds(time.monotonic()) if len(self.parts) >= _PROMPT_PARTS else 0.0
        seconds = http1.batch_seconds(age, leeway)
        self.held_seconds = seconds - http1.batch_seconds(age)
        return seconds

    def _progressed(self) -> None:
        if self._watchdog and not self._pause:
            self._watchdog.restart()

    def _may_time_out(self) -> bool:
        """A server's silence is no timeout while the script is busy between two reads."""
        return not (self._is_paced and self.is_shown and self.is_wanted) or self.overdue_part >= len(self.parts)

    def _overrun(self) -> None:
        self.is_wanted = False
        if self._listener:
            self._listener.send(Overran(self._number))
        self._end_if_abandoned()

    def _read_on(self) -> None:
        pause, self._pause = self._pause, None
        if pause and not pause.done():
            pause.set_result(None)

    def _end_if_abandoned(self) -> None:
        """With no script and no gateway to want it, keep it only while its server would work on regardless."""
        if self.is_wanted or self._listener or not self._task:
            return
        if self._cut_off:
            self._cut_off.cancel()
        until = self.order.drain_seconds if self.parts or not self.order.drain_seconds else SLOWEST_SECONDS
        self._cut_off = self._loop.call_later(max(0.0, until - self.age), self._hang_up)
        self._read_on()

    def _hang_up(self) -> None:
        self.is_wanted = False
        if self._task:
            self._task.cancel()

    def _stop_reporting(self) -> None:
        if self._listener:
            was_flying = self._listener.heard.pop(self._number, None)
            if was_flying and self._number < 0:  # That gateway has no slot for it, and may now forget it.
                self._listener.send(Landed(self._number))
        self._listener = None

    def _end(self, _: object) -> None:
        self._task = None
        if self._watchdog:
            self._watchdog.close()
        if self._cut_off:
            self._cut_off.cancel()
        if not self.is_wanted:
            self._upstream.release(self.order)
        granter_listens = self._listener is self._granter and self._number == self.order.number
        if not (granter_listens and self.parts and self.parts[-1].last):
            self._granter.send(Landed(self.order.number))
        del self._granter.granted[self.order.number]
        self._stop_reporting()


class Line:
    """The tries of one link."""

    def __init__(self, name: str, send: Callable[[Any], None], upstream: Upstream) -> None:
        self.name, self.send, self.upstream = name, send, upstream
        self.is_open = True
        self.beaten_at = math.inf  # By the event loop's clock.
        self.granted: dict[int, Try] = {}  # Those in flight under slots that were given on this link.
        self.heard: dict[int, Try] = {}  # Those in flight whose parts go to this link.
        self.own_numbers = itertools.count(-1, -1)

    def start(self, order: Send, request: Request, leeway: Leeway, script: Hashable = None) -> Try:
        """Send a request. `script` is the name under which `upstream` keeps its clients' connections."""
        self.granted[order.number] = Try(self, order, request, leeway, script)
        return self.granted[order.number]

    def steer(self, steer: Steer) -> None:
        if sent := self.heard.get(steer.number):
            sent.steer(steer.how)

    def close(self) -> None:
        self.is_open = False
        for sent in list(self.heard.values()):
            sent.steer(orders.LET_GO)


class Sender:
    """A runner's connections to servers, and the lines that use them."""

    def __init__(self, disk: str, boot: str) -> None:
        self._disk, self._boot = disk, boot
        self._upstream = Upstream(may_muffle=False, may_bind=False)
        self._lines: dict[str, Line] = {}
        self._numbers = itertools.count()

    def open_line(self, send: Callable[[Any], None]) -> Line:
        self._lines = {name: line for name, line in self._lines.items() if line.is_open or line.granted}
        name = orders.link_name(self._disk, self._boot, next(self._numbers))
        self._lines[name] = Line(name, send, self._upstream)
        return self._lines[name]

    def count(self, link: str) -> Counted:
        granted = self._lines[link].granted if link in self._lines else {}
        flying = {number: sent.order.quota for number, sent in granted.items()}
        return Counted(link, flying, has_died=orders.boot_of(link) != self._boot)

    def awaited_runs(self) -> set[str]:
        """Return the runs that have a try whose end some gateway is waiting for."""
        return {sent.order.run for line in self._lines.values() for sent in line.heard.values()}
