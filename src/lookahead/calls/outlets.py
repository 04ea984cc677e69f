"""The ways by which a session's requests reach their servers: straight from this process, or through a relay.

`Direct` is all that a local run has. A runner's sessions have `runner.outlets.Outlets`, which chooses for each try.
"""

from __future__ import annotations

import math
from collections.abc import AsyncGenerator, Awaitable, Callable, Hashable
from typing import Protocol, TypedDict, Unpack

from lookahead.core.messages import Part, Pull, Request
from lookahead.upstream.client import Upstream


class Undelivered(Exception):
    """No more of a try's answer will come, though its server has not failed.

    It may simply go again, unless it is a side effect that `has_left`.
    """

    def __init__(self, has_left: bool, may_go_on: bool = False) -> None:
        self.has_left = has_left  # Or may have. A side effect is then in doubt.
        self.may_go_on = may_go_on  # A silent relay may still have its connection, even under a cancellable quota.


class Hooks(TypedDict, total=False):
    """As in `Upstream.send`."""

    waited: float
    is_early: Callable[[], bool]
    progressed: Callable[[], None]
    may_time_out: Callable[[], bool]
    connected: Callable[[], Awaitable[None]] | None
    wanted: Callable[[], Awaitable[None]] | None
    leaving: Callable[[], None]


class Passage(Protocol):
    """The way of one try."""

    @property
    def relay(self) -> str:
        """The name of the relay that sends it, or nothing if this process does."""

    def send(self, request: Request, name: str = "", **hooks: Unpack[Hooks]) -> AsyncGenerator[Part, None]:
        """As `Upstream.send`, but it may raise `Undelivered`. Closing it early hangs up.

        `name` is that by which its slot's gateway may ask a relay about it.
        """

    def promote(self) -> None:
        """Note that the script has reached this guess."""

    def release(self) -> None:
        """As `Outlet.release`, for this try alone."""

    def when_over(self, then: Callable[[bool], None]) -> None:
        """After a hang-up, call `then` once the connection is closed, or with False if that cannot be known."""

    def was_away(self, since: float) -> bool:
        """Tell whether its relay has been silent since that time, so that the server's silence proves nothing."""


class Outlet(Protocol):
    """All the ways of one script."""

    @property
    def held_up_at(self) -> float:
        """When it last ceased to be `is_held_up`, by `time.monotonic`."""

    @property
    def is_held_up(self) -> bool:
        """Whether a call is waiting for a relay rather than for its server."""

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
        """Choose the way for a try. For a side effect, call it before the intent is recorded.

        A side effect always outlives its runner, and a read if it `must_outlive`. `leaving` is called after the write
        if the try `is_metered`, and otherwise at any time before it.
        """

    def release(self, key: str) -> None:
        """Note that a call's result is saved. Until then a relay keeps it."""

    async def pull(self, asked: Pull) -> Part | None:
        """As `Upstream.pull`."""

    def close_client(self, client: str) -> None:
        """Close the connections of a client that the script has closed."""

    def close(self) -> None:
        """Note that the script has ended. Relays finish what they have: call this before any try is cancelled."""


class DirectPassage:
    relay = ""

    def __init__(self, upstream: Upstream, script: Hashable, key: str, effect: bool) -> None:
        self._upstream, self._script, self._key, self._effect = upstream, script, key, effect

    def send(self, request: Request, name: str = "", **hooks: Unpack[Hooks]) -> AsyncGenerator[Part, None]:
        return self._upstream.send(self._key, request, effect=self._effect, run=self._script, **hooks)

    def promote(self) -> None:
        pass

    def release(self) -> None:
        pass

    def when_over(self, then: Callable[[bool], None]) -> None:
        then(True)

    def was_away(self, since: float) -> bool:
        return False


class Direct:
    """Sends all of a script's requests from this process."""

    held_up_at, is_held_up = -math.inf, False

    def __init__(self, upstream: Upstream, script: Hashable) -> None:
        self._upstream, self._script = upstream, script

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
        return DirectPassage(self._upstream, self._script, key, effect)

    def release(self, key: str) -> None:
        pass

    async def pull(self, asked: Pull) -> Part | None:
        return await self._upstream.pull(self._script, asked)

    def close_client(self, client: str) -> None:
        self._upstream.release(self._script, client)

    def close(self) -> None:
        self._upstream.release(self._script)
