"""A gRPC call with a stream of requests, each of which is drawn only when the library asks for it.

The library asks on a thread of its own. The script's iterator runs on the thread that made the call, as ordinary script
code, so that what it does is recorded. Each draw is a piece of the call's step, and replay draws as often.
"""

from __future__ import annotations

from _queue import SimpleQueue
from collections.abc import Callable, Iterator
from typing import Any

from lookahead.script.boundary.drivers.port import Call, Outcome, Port, encode


class Upload:
    def __init__(self, port: Port, requests: Iterator[Any], content: Callable[[Any], Any]) -> None:
        """`content` gives what is compared of a request."""
        self._port, self._requests, self._content = port, requests, content
        self._is_wanted: SimpleQueue[bool] = SimpleQueue()  # False once the call has ended.
        self._drawn: SimpleQueue[tuple[Any, Exception | None]] = SimpleQueue()

    def cross(self, call: Call, start: Callable[[Any], Any], conclude: Callable[[Any], Any]) -> Any:
        """Make or replay the call. `start` gives its future from an iterator, and `conclude` its value from that."""
        port, crossing = self._port, self._port.begin(call)
        if not crossing.is_live:
            self._draw_again(call, crossing)
            return port.replay(call, crossing).get()
        crossing.start_over()
        try:
            with port.fence.permit_all:  # The library's threads send at any time.
                outcome = self._send(crossing, start, conclude)
        except BaseException:  # It was interrupted, so whether it took effect is unknown.
            crossing.abandon()
            raise
        crossing.end(encode(outcome))
        return outcome.get()

    def _send(self, crossing: Any, start: Callable[[Any], Any], conclude: Callable[[Any], Any]) -> Outcome:
        try:
            with crossing:
                future = start(self._for_library())
                future.add_done_callback(lambda _: self._is_wanted.put(False))
        except Exception as error:  # It has not begun, as on a closed channel.
            return Outcome(None, error, True)
        try:
            while self._is_wanted.get() and not future.done():
                request, error_or_end, digest = self._draw()
                crossing.add(digest)
                self._drawn.put((request, error_or_end))
        finally:
            with crossing:
                future.cancel()  # Or the server might take the part that it has for the whole.
            self._drawn.put((None, StopIteration()))
        with crossing:
            return Outcome(conclude(future), None, True)

    def _for_library(self) -> Iterator[Any]:
        while True:
            self._is_wanted.put(True)
            request, error = self._drawn.get()
            if isinstance(error, StopIteration):
                return
            if error:
                raise error
            yield request

    def _draw(self) -> tuple[Any, Exception | None, bytes]:
        """Return the next request or else the exception that ended them, and a digest of either."""
        try:
            request = next(self._requests)
        except Exception as error:
            return None, error, type(error).__name__.encode()
        return request, None, self._port.digest(self._content(request))

    def _draw_again(self, call: Call, crossing: Any) -> None:
        error, key = None, f"upload.{crossing.number}"
        for recorded in crossing.pieces:
            _, error, digest = self._draw()
            if digest != recorded and not self._port.steps.settled.is_allowed(key):
                self._port.park(
                    f"replay gives the upload to {call.shown} other requests than the run sent. Restore the script "
                    "and its inputs, or settle this as not done to go on with the answer that the run had.",
                    key,
                )
        while crossing.is_settled_as_done and not error:  # The operator says that all of it has arrived.
            error = self._draw()[1]
