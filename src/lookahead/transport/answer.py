"""One exchange as a library's hook sees it: a head, then pieces of body, whoever sends the request."""

from __future__ import annotations

import errno
from collections.abc import Callable, Generator, Iterator
from contextlib import contextmanager
from itertools import accumulate
from typing import Any

from lookahead.core import marks
from lookahead.core.errors import Blocked
from lookahead.core.messages import MAX_RESULT, UNSENT, Failure, Head, Part, Request
from lookahead.transport import cookies, framing, in_own_transport

UNREAD = ""
"""In place of the digest of an upload that had no connection to go on."""
CLOSED = Failure("disconnected", "[Errno 9] Bad file descriptor", errno.EBADF)
"""What a reader gets once another thread or task has closed the response."""
_UNFRAMED = "+"  # Before the digest of a chunked upload's content alone.
FULL_READ = 16_000
"""After a read of this size, more of a body is on its way. After a smaller one, the server may be waiting for us."""

Pieces = Generator[Head | bytes | Part, None, None]
"""A response from the script's own transport: either parts, or a head and then the body as it was on the wire."""


@contextmanager
def own_transport(is_at_work: bool = True) -> Iterator[None]:
    """What happens inside is part of an exchange, and no act of the script's. With False, it is the script's again."""
    token = in_own_transport.set(is_at_work)
    try:
        yield
    finally:
        in_own_transport.reset(token)


class Failed(Exception):
    """The exchange has ended with a failure, which a hook has its library raise."""

    def __init__(self, failure: Failure, original: Exception | None = None) -> None:
        self.failure = failure
        self.original = original  # If the script's own transport has just raised it.


class Upload:
    """A request body that is streamed, and so is known only once it has been sent.

    A replay reads the script's iterator as far as the recorded run did, and checks that it gives the same bytes.
    """

    def __init__(self) -> None:
        from hashlib import blake2b

        self.size, self.has_ended = 0, False
        self.recorded: tuple[int, str, bool] | None = None
        self.park: Callable[[str], None] | None = None
        self._hash, self._mark = blake2b(digest_size=16), ""

    def add(self, data: bytes) -> None:
        self.size += len(data)
        self._hash.update(data)

    def add_chunked(self, framed: bytes, content: bytes) -> None:
        """Where its chunks end may depend on timing, as in a piped download. Earlier releases compared that too."""
        self._mark = _UNFRAMED * (not self.recorded or self.recorded[1].startswith(_UNFRAMED))
        self.add(content if self._mark else framed)

    def note(self) -> tuple[int, str, bool]:
        return self.size, self._mark + self._hash.hexdigest(), self.has_ended

    def check(self) -> None:
        """Call it once the script's iterator has been read."""
        if self.recorded and self.recorded[1] != UNREAD and self.recorded[:2] != self.note()[:2] and self.park:
            self.park("uploads other bytes in this replay than it did in the run. Restore the script and its inputs")

    @property
    def stops_here(self) -> bool:
        """Whether the recorded run's sending broke off at this point."""
        return self.recorded is not None and not self.recorded[2] and self.size >= self.recorded[0]


class Answer:
    """Creating it waits for the head, unless told not to. That raises `Failed`, as does iterating over the body."""

    head: Head

    def __init__(
        self, request: Request, send: Callable[[], Pieces], upload: Upload | None = None, wait: bool = True
    ) -> None:
        """`send` is the script's own transport. It raises `Failed`, or ends its parts with a failure."""
        self.is_direct = False  # Whether the script's own transport has been told to send it.
        if request.portable and not framing.has_plain_origin(request.url):
            request = request._replace(portable=False)
        self._request, self._send, self._upload = request, send, upload
        self._original: Exception | None = None
        runtime = marks.runtime
        self._exchange: Any = runtime.exchange(request, self._direct) if runtime else self._direct()
        exchange: Any = self._exchange
        if upload and hasattr(exchange, "park"):  # Only the real thread's exchanges can be replays.
            upload.park, upload.recorded = exchange.park, exchange.saved_upload()
        if wait:
            self.wait_for_head()

    def wait_for_head(self) -> None:
        self._advance()
        if self._part.head is None:
            assert self._part.failure
            raise Failed(self._part.failure, self._original)
        self.head = self._part.head
        cookies.observe(self._request, self.head)

    def __iter__(self) -> Iterator[bytes]:
        for batch in self.batches():
            yield from batch

    def batches(self) -> Iterator[list[bytes]]:
        """The pieces that came together. The first batch came with the head, and takes no wait."""
        while True:
            part = self._part
            yield framing.pieces_of(part)
            if part.failure and not framing.is_cut_for_size(part):
                raise Failed(part.failure, self._original)
            if part.last and not framing.is_cut_for_size(part):
                return
            self._advance()

    @property
    def is_open(self) -> bool:
        """Whether parts are still to come."""
        return self._exchange is not None

    @property
    def is_whole(self) -> bool:
        return self._part.last and not self._part.failure

    def close(self) -> None:
        exchange, self._exchange, self._send = self._exchange, None, _closed
        if exchange:
            exchange.close()

    def set_timeout(self, seconds: float | None) -> None:
        """For the reads that are still to come."""
        if hasattr(self._exchange, "set_timeout"):
            self._exchange.set_timeout(seconds)

    def _advance(self) -> None:
        if (exchange := self._exchange) is None:
            raise Failed(CLOSED)
        try:
            part: Part | None = next(exchange, None)
            if part is None:  # Only a shadow runs out of parts, at the end of what was saved of a large response.
                raise Blocked
        except BaseException:
            self.close()
            raise
        self._part: Part = part
        if part.last and not framing.is_cut_for_size(part):
            self.close()

    def _direct(self) -> Generator[Part, None, None]:
        self.is_direct = True
        return self._parts(self._send())

    def _parts(self, pieces: Pieces) -> Generator[Part, None, None]:
        try:
            parts, upload = self._gather(pieces), self._upload
            while True:
                with own_transport():
                    part = next(parts, None)
                if part is None:
                    return
                is_unsent = part.failure is not None and part.failure.kind in UNSENT
                yield part._replace(upload=(0, UNREAD, False) if is_unsent else upload.note()) if upload else part
                upload = None
        finally:
            with own_transport():
                pieces.close()

    def _gather(self, pieces: Pieces) -> Iterator[Part]:
        """Makes parts of the pieces. A read may block for long, so little is held across one."""
        head: Head | None = None
        held: list[bytes] = []
        length: int | None = None
        size = sent = 0
        limit: float = MAX_RESULT
        try:
            for piece in pieces:
                if isinstance(piece, Part):
                    yield piece
                    continue
                if isinstance(piece, Head):
                    head, length = piece, framing.body_length(self._request.method, piece)
                else:
                    held.append(piece)
                    size += len(piece)
                is_too_large = max(size, length or 0) > limit
                more_is_coming = length and held and len(piece) >= FULL_READ and size - sent < framing.PART_SIZE
                if is_too_large or not (size == length or more_is_coming):
                    yield _part(held, is_too_large, head, framing.TOO_LARGE if is_too_large else None)
                    head, held, sent, limit = None, [], size, float("inf") if is_too_large else limit
        except Failed as failed:
            self._original = failed.original
            yield _part(held, True, head, failed.failure)
        else:
            yield _part(held, True, head, None)


def _part(pieces: list[bytes], last: bool, head: Head | None, failure: Failure | None) -> Part:
    return Part("", 0, b"".join(pieces), last, head, failure, tuple(accumulate(map(len, pieces[:-1]))))


def _closed() -> Pieces:
    """Takes the place of a hook's `send`, which refers back to the answer. A dropped response then hangs up at once."""
    yield from ()
