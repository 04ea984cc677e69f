"""One admitted call, from its arrival to the end of its work, whatever its client does meanwhile."""

from __future__ import annotations

import asyncio
import time
from collections.abc import Callable
from typing import Any

from aiohttp import web

from lookahead.sim.settings import EFFECTS
from lookahead.sim.state import FIRST_TOKEN, Entry, State, Step


class Call:
    def __init__(self, state: State, request: web.Request, entry: Entry, released: asyncio.Event) -> None:
        self._state, self._request, self._entry, self._released = state, request, entry, released
        call = entry["run"], entry["tool"], entry["args"]
        self.step: Step = state.step(*call)
        self.fails = self.step.status >= 300 or self.step.fault == "drop"
        seconds, self.thought = state.latency(*call)
        seconds *= FIRST_TOKEN if self.fails else 1
        self._limits = state.rate_headers(entry) if entry["tool"] == "ask" else {}
        self.seconds = entry["seconds"] = seconds if self.step.seconds is None else self.step.seconds
        self._began = time.monotonic()

    async def answer(
        self, work: Callable[[], Any], batches: Callable[[], list[bytes]], stream: bool
    ) -> web.StreamResponse:
        """Wait out the latency, do the `work`, and send the body. A stream's batches are spread over the wait."""
        kind = "text/event-stream" if stream and not self.fails else "application/json"
        headers = {"Content-Type": kind, "X-Request-Id": self._entry["id"], **self._limits, **self.step.headers}
        response = web.StreamResponse(status=self.step.status, headers=headers)
        try:
            if self.step.fault == "hold":
                await self._released.wait()
            early = batches() if stream and not self.fails and self.step.fault != "drop-after" else []
            for index, batch in enumerate(early[:-1]):
                await self._until(FIRST_TOKEN + (1 - FIRST_TOKEN) * index / (len(early) - 1))
                await response.prepare(self._request)
                if self.step.fault == "cut-stream" and index == len(early) // 2:
                    self._state.end(self._entry, "dropped")
                    return self._drop(response)
                await response.write(batch)
                if self.step.fault == "stall" and not index:
                    await self._released.wait()
            await self._until(1)
        except (asyncio.CancelledError, ConnectionError):
            self._hung_up(work)
            raise asyncio.CancelledError from None
        # The slot is free before the client can tell that the call has ended.
        self._finish(work)
        if self.step.fault in ("drop", "drop-after"):
            return self._drop(response)
        body = early[-1] if early else b"".join(batches())
        if not early:
            response.content_length = len(body)
        try:
            await response.prepare(self._request)
            if self.step.fault == "cut":
                await response.write(body[: len(body) // 2])
                return self._drop(response)
            await response.write_eof(body)
        except ConnectionError:
            self._entry["hung_up"] = time.time()
        return response

    async def _until(self, share: float) -> None:
        while (left := self._began + self.seconds * share - time.monotonic()) > 0:
            await asyncio.sleep(left)

    def _finish(self, work: Callable[[], Any]) -> None:
        if self.fails:
            self._state.end(self._entry, "dropped" if self.step.fault == "drop" else "failed")
        else:
            self._entry["result"] = work()
            self._state.end(self._entry, "done")

    def _hung_up(self, work: Callable[[], Any]) -> None:
        """A side effect always lands. Other calls end as the setting says."""
        self._entry["hung_up"] = time.time()
        settings, loop = self._state.settings, asyncio.get_running_loop()
        left = self._began + self.seconds - time.monotonic()
        patience = {"at-once": 0.0, "late": settings.late_seconds, "never": left}[settings.hang_up]
        if self._entry["tool"] in EFFECTS or (settings.hang_up != "at-once" and patience >= left):
            loop.call_later(left, self._finish, work)
        elif patience:
            loop.call_later(patience, self._state.end, self._entry, "cancelled")
        else:
            self._state.end(self._entry, "cancelled")

    def _drop(self, response: web.StreamResponse) -> web.StreamResponse:
        if self._request.transport:
            self._request.transport.close()
        return response
