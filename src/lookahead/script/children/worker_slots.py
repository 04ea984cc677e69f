"""The slots that a worker process holds for its tools and requests.

A plain function holds one from its start, and that stands for its requests too, unless the quota has to see each of
them. Any other request takes its own. A generator or coroutine may be left idle at any point, so only its requests do.
Nothing waits for long while it holds a slot that it is not using: the tools around it give theirs back.

On a cluster, a model call that the gateway would not see otherwise takes a slot of no quota, by which it is billed.
"""

from __future__ import annotations

import os
from collections import deque
from contextlib import contextmanager, nullcontext
from contextvars import ContextVar
from functools import partial
from time import monotonic
from types import SimpleNamespace

from lookahead import transport
from lookahead.core import marks
from lookahead.core.messages import BILLED, BORROWS, Call, Heard, Leave, Need
from lookahead.dialects import asks_model
from lookahead.process import origin
from lookahead.script.boundary.own_responses import OwnResponse
from lookahead.script.calls import idle_slots
from lookahead.transport import framing
from lookahead.transport.answer import CLOSED, Failed

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable, Iterator
    from typing import Any

    from lookahead.core.marks import Exchange
    from lookahead.core.messages import Part, Request
    from lookahead.script.link import Link

_PATIENCE = 0.5
_NO_RECORD: Any = SimpleNamespace(quiet=nullcontext())


class RunEnded(Exception):
    """Raised by the link of a program that has outlived its run."""


class Hold:
    """One tool call or request under a limited quota, and the slot that it has, if any."""

    def __init__(self, name: str, quota: str) -> None:
        self.name, self.quota, self.key = name, quota, ""
        self.covers_requests, self.is_lent = True, False  # As in `Granted`.
        self.is_displaced = False  # It has given its slot back during a wait, and wants one again afterwards.


class WorkerSlots:
    def __init__(self, connect: Callable[[], Link | None], limited: set[str] | None, lent: frozenset[str]) -> None:
        """`connect` gives None once the process has lost its socket. The others are as in `ChildRuntime`."""
        self._connect, self._limited, self._lent = connect, limited, lent
        self._around: ContextVar[tuple[Hold, ...]] = ContextVar("lookahead.holds", default=())
        self._delegated: set[Hold] = set()  # Those whose tool has used a thread.
        self._requesters: set[str] = set()  # The tools that have made a request.
        idle_slots.forget_all()

    def held(self) -> frozenset[str]:
        """Return the quotas of which a child that began now might borrow a slot."""
        return self._lent | {hold.quota for hold in self._around.get() if hold.key}

    def delegate(self) -> None:
        """A tool may wait for its threads, so it gives up its slot once another thread asks for one."""
        self._delegated.update(hold for hold in self._around.get() if hold.key)

    @contextmanager
    def in_tool(self, name: str, quota: str | None, takes_slot: bool = False) -> Iterator[None]:
        if not (quota and self._is_limited(quota)):
            yield
            return
        hold, around = Hold(name, quota), self._around.get()
        if takes_slot and not any(outer.key and outer.quota == quota for outer in around):
            self._take(hold)
        self._around.set((*around, hold))
        try:
            yield
        finally:
            self._around.set(around)
            self._give_back(hold)
            if takes_slot:
                self._retake()

    def exchange(self, request: Request, routes_quota: str | None, direct: Callable[[], Exchange]) -> Exchange:
        around = self._around.get()
        self._requesters.update(outer.name for outer in around)
        quota = routes_quota if routes_quota and self._is_limited(routes_quota) else around[-1].quota if around else ""
        name = around[-1].name if around else request.method
        billed = direct
        if self._is_limited(BILLED) and len(request.body) <= framing.MAX_UPLOAD and asks_model(request):
            billed = partial(self._exchange, Hold(name, BILLED), request, direct, direct)
        if not quota or any(outer.key and outer.covers_requests and outer.quota == quota for outer in around):
            return billed()
        return self._exchange(Hold(name, quota), request, direct, billed)

    def _exchange(
        self, hold: Hold, request: Request, direct: Callable[[], Exchange], if_lent: Callable[[], Exchange]
    ) -> Exchange:
        self._take(hold, request)
        if (line := transport.line.get()) and line.is_given_up:
            self._give_back(hold, unused=True)
            raise Failed(CLOSED)

        def tell(part: Part) -> None:
            if hold.key:
                self._send(Heard(part))
            if part.last:
                self._give_back(hold)

        try:
            response = OwnResponse(_NO_RECORD, if_lent() if hold.is_lent else direct(), hold.key, hold.quota, tell)
            return _Response(response, lambda: self._give_back(hold))
        except BaseException:
            self._give_back(hold)
            raise

    def _is_limited(self, quota: str) -> bool:
        return self._limited is None or quota in self._limited

    def _retake(self) -> None:
        for hold in self._around.get()[-1:]:
            if hold.is_displaced:
                self._take(hold)

    def _take(self, hold: Hold, request: Request | None = None) -> None:
        if (link := self._connect()) is None:
            return
        idle = [other for other in (*self._around.get(), *self._delegated.copy()) if other.key and hold.quota != BILLED]
        for other in idle:
            if other.quota == hold.quota:
                self._give_back(other, unused=True)
        kind = BORROWS if hold.quota in self._lent or self._limited is None else "slot."
        hold.key, hold.is_displaced = f"{kind}{os.urandom(8).hex()}-{os.getpid()}", False
        inbox = link.inboxes[hold.key] = deque()
        need = Need(hold.key, Call(hold.name, hold.quota or None, origin.line()), None, own=request)
        link.send(need._replace(will_request=not request and hold.name in self._requesters))
        try:
            with idle_slots.wanted(hold.quota):
                link.wait(inbox.__len__, monotonic() + _PATIENCE)
                for other in () if inbox else idle:
                    other.is_displaced = bool(other.key) and other.covers_requests
                    self._give_back(other, unused=not other.covers_requests)
                link.wait(inbox.__len__)
            hold.covers_requests, hold.is_lent = inbox[0].covers_requests, inbox[0].is_lent
        except RunEnded:
            marks.runtime = None
        except BaseException:
            self._give_back(hold)
            raise

    def _give_back(self, hold: Hold, unused: bool = False) -> None:
        key, hold.key = hold.key, ""
        self._delegated.discard(hold)
        if key and (link := self._connect()) and link.inboxes.pop(key, None) is not None:
            self._send(Leave(key, unused=unused))

    def _send(self, message: object) -> None:
        try:
            if link := self._connect():
                link.send(message)
                link.drain()
        except RunEnded:
            marks.runtime = None


class _Response:
    def __init__(self, response: OwnResponse, on_close: Callable[[], None]) -> None:
        self._response, self._on_close = response, on_close

    def __next__(self) -> Part:
        return next(self._response)

    def close(self) -> None:
        self._on_close()
        self._response.close()
