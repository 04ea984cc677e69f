"""One exchange as a library's hook sees it: a head, then pieces of body, whoever sends the request."""

from __future__ import annotations

import time
from collections.abc import Callable, Generator, Iterator
from itertools import accumulate

from lookahead.core import marks
from lookahead.core.messages import MAX_RESULT, Failure, Head, Part, Request
from lookahead.transport import cookies, framing
from lookahead.transport.digests import replay_digest_of

Pieces = Generator[Head | bytes, None, None]
"""A response from the script's own transport: its head, then its body as it was on the wire."""

_BATCH_SECONDS = 0.05
_too_large: set[str] = set()


class ResultTooLarge(Exception):
    """A response is over the size limit. It is none of the libraries' errors, which retry loops catch."""


class Failed(Exception):
    """For a hook to turn into its library's error."""

    def __init__(self, failure: Failure, original: Exception | None) -> None:
        self.failure = failure
        self.original = original  # If the script's own transport has just raised it.


class Answer:
    """Creating it waits for the head. It raises `Failed`, as does iterating over the body."""

    def __init__(self, request: Request, send: Callable[[], Pieces], classify: Callable[[Exception], Failure]) -> None:
        self._request, self._send, self._classify = request, send, classify
        self._original: Exception | None = None
        self._exchange: marks.Exchange | None = None
        if _too_large and _is_sdk_retry(request) and replay_digest_of(request) in _too_large:
            self._part = _refusal()
        else:
            runtime = marks.runtime
            self._exchange = runtime.exchange(request, self._direct) if runtime else self._direct()
            self._advance()
        if self._part.head is None:
            raise self._error()
        self.head = self._part.head
        cookies.observe(request, self.head)

    def __iter__(self) -> Iterator[bytes]:
        while True:
            yield from framing.chunks_of(self._part)
            if self._part.failure:
                raise self._error()
            if self._part.last or not self._exchange:
                return
            self._advance()

    def close(self) -> None:
        exchange, self._exchange = self._exchange, None
        if exchange:
            exchange.close()

    def _advance(self) -> None:
        assert self._exchange
        try:
            self._part = next(self._exchange)
        except BaseException:
            self.close()
            raise
        if self._part.last:
            self.close()

    def _error(self) -> Exception:
        assert self._part.failure
        if self._part.failure.kind == "too_large":
            _too_large.add(replay_digest_of(self._request))
            return ResultTooLarge(self._part.failure.message)
        return Failed(self._part.failure, self._original)

    def _direct(self) -> Generator[Part, None, None]:
        """Send the request by the script's own transport."""
        pieces = self._send()
        head: Head | None = None
        held: list[bytes] = []
        number = size = sent = 0
        failure = None
        try:
            first = next(pieces)
            assert isinstance(first, Head)
            head, length = first, framing.body_length(self._request.method, first)
            # A read may block for long, so only a body that is of no use in pieces is held across reads.
            whole = length is not None or framing.header(head.headers, "content-type").startswith("application/json")
            due = time.monotonic() + _BATCH_SECONDS
            while max(size, length or 0) <= MAX_RESULT:
                if size != length and (not whole or size - sent >= framing.PART_SIZE or time.monotonic() > due):
                    yield _part(number, held, False, head)
                    head, held, number, sent, due = None, [], number + 1, size, time.monotonic() + _BATCH_SECONDS
                if not isinstance(piece := next(pieces, None), bytes):
                    break
                held.append(piece)
                size += len(piece)
            else:
                head, held, failure = None, [], framing.TOO_LARGE
        except Exception as error:
            self._original, failure = error, self._classify(error)
        finally:
            pieces.close()
        yield _part(number, held, True, head, failure)


def _part(number: int, pieces: list[bytes], last: bool, head: Head | None, failure: Failure | None = None) -> Part:
    return Part("", number, b"".join(pieces), last, head, failure, tuple(accumulate(map(len, pieces[:-1]))))


def _is_sdk_retry(request: Request) -> bool:
    return framing.header(request.headers, "x-stainless-retry-count") not in ("", "0")


def _refusal() -> Part:
    """Ends the retries of an SDK that retries after any exception."""
    body = b'{"error": {"type": "result_too_large", "message": "%b"}}' % framing.TOO_LARGE.message.encode()
    headers = ("content-type", "application/json"), ("content-length", str(len(body))), ("x-should-retry", "false")
    return Part("", 0, body, True, Head(413, "Content Too Large", headers))
