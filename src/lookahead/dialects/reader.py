"""Reads what a response says of itself: its usage, whether it failed after it had said 200, and whether it is whole.

Names do not clash between dialects, so all are looked for on every route, and a proxy on a route of its own is read
too. Each is read from its own place in a parsed event, since a model may write the same names.
"""

from __future__ import annotations

import contextlib
import re
import zlib
from collections.abc import Callable, Iterable
from enum import Enum
from itertools import groupby
from operator import itemgetter
from typing import Any

from lookahead.core.messages import MAX_RESULT, Head, Part
from lookahead.dialects import bedrock, dialect_of, known
from lookahead.dialects.endings import Ending, is_complaint
from lookahead.dialects.errors import Cause, cause_of
from lookahead.dialects.events import Events, parsed
from lookahead.dialects.usage import Stated

_MOST_INFLATED = 8 << 20  # From one part.
_LONGEST_COMPLAINT = 16 << 10
# A server under load may answer 202, or send its client to another page with 302 or 303.
_SUCCESSES = frozenset({200, 201, 203, 204, 206, 207, 301, 304, 307, 308})
_FAILED = [each.failed for each in known() if each.failed]
_BEDROCK_ERROR = re.compile(rb"(?s):(?:exception-type|error-code)\x07..([A-Za-z]+)")
_STREAMS = ("text/event-stream", "application/x-ndjson", "application/jsonl", bedrock.EVENT_STREAM)


class Trouble(Enum):
    FAILED = "failed"
    BUSY = "failed for lack of room"


class Reader:
    """Give it each part of one response in turn. Unless `is_model`, it reads only streams and short documents."""

    def __init__(self, is_model: bool, url: str = "") -> None:
        self.trouble: Trouble | None = None
        self.cause = Cause.UNKNOWN  # Of an error, be that the whole response or an event in it.
        self._is_model = self._is_read = is_model
        self._dialect = dialect_of(url) if is_model else None
        self._ending = Ending(bool(self._dialect and self._dialect.has_status))
        self._is_array_stream = ":streamGenerateContent" in url  # Without `alt=sse`, its events are a JSON array.
        self._status = 0
        self._is_unsuccessful = False
        self._type = ""
        self._decode: Callable[[bytes], bytes] | None = None
        self._brotli: bytearray | None = None  # A body that can be decoded only once it is whole.
        self._events, self._stated = Events(is_document=False), Stated()
        self._frame = b""  # What has come of one of Bedrock's binary events.
        self._short: bytes | None = b""  # The body so far, unless it is too long to be a complaint.

    @property
    def tokens(self) -> int:
        """The usage stated so far, or 0."""
        return self._stated.tokens

    @property
    def written(self) -> int:
        """The likely tokens in the model's words so far, for a server that states no usage."""
        return self._events.written if self._is_model else 0

    @property
    def cache_read(self) -> int | None:
        """The prompt's tokens that came from the cache, if the server says."""
        return self._stated.cache_read

    @property
    def is_pending(self) -> bool:
        """Whether the server has only taken the order, and its model will answer in the background."""
        return self._ending.is_pending and not self.is_stream

    @property
    def usage(self) -> tuple[int, ...]:
        """The tokens of fresh input, those read from the cache, those written to it, and the output with any reasoning.

        It is empty if the server has not stated its input.
        """
        return self._stated.usage

    @property
    def is_stream(self) -> bool:
        return self._type in _STREAMS

    @property
    def is_success(self) -> bool:
        """Whether all that has been read is part of a success. After the last part, whether it is a whole one."""
        return not (self._is_unsuccessful or self.trouble) and self._ending.is_clean

    @property
    def was_cut_for_load(self) -> bool:
        """Whether the server ended the answer for lack of room, in a way at which its SDK raises no error."""
        return self._ending.tells_of_overload

    @property
    def has_odd_ending(self) -> bool:
        """Whether the answer has stopped short with no error, and not for anything that the model wrote."""
        return self._is_model and not (self.is_success or self.trouble or self._ending.is_models_slip)

    def read(self, part: Part) -> None:
        if part.head:
            self._begin(part.head)
            if part.head.status >= 400:
                self.cause = _cause_of_response(part.head, part.data)
        if not self._is_read:
            return
        try:
            self._take(self._decoded(part), part.last)
        except Exception:  # Each decoder has errors of its own. The script's library will report a damaged body.
            self._is_read, self._is_unsuccessful = False, True
        if part.last and self._dialect and self._status == 200 and self._type:
            self._is_unsuccessful |= not self._ending.is_complete(self.is_stream or self._is_array_stream)

    def _begin(self, head: Head) -> None:
        headers = {name.lower(): value for name, value in head.headers}
        self._type = headers.get("content-type", "").partition(";")[0].strip().lower()
        self._status, self._is_unsuccessful = head.status, head.status not in _SUCCESSES
        self._is_read = head.status < 400 and (self._is_read or self.is_stream or self._type.endswith("json"))
        self._events = Events(is_document=self._type == "application/json")
        for name in bedrock.INVOKE.usage:
            if re.fullmatch(r"[0-9]{1,9}", headers.get(name, "")):
                self._stated.note({name: int(headers[name])})
        if self._is_read and (encoding := headers.get("content-encoding", "identity").lower()) != "identity":
            self._decode = decoder(encoding)
            self._brotli = bytearray() if self._is_model and encoding == "br" and not self._decode else None
            self._is_read = self._decode is not None or self._brotli is not None

    def _decoded(self, part: Part) -> bytes:
        if self._brotli is None:
            return self._decode(part.data) if self._decode else part.data
        self._brotli += part.data[: MAX_RESULT - len(self._brotli)]
        return _whole_brotli(self._brotli) if part.last else b""

    def _take(self, data: bytes, last: bool) -> None:
        if self._type == bedrock.EVENT_STREAM:
            frames, self._frame = bedrock.split_frames(self._frame + data)
            for is_exception, run in groupby(frames, itemgetter(0)):
                text = b"".join(payload + b"\n\n" for _, payload in run)
                if is_exception:
                    self._fail(None, [code.decode() for code in _BEDROCK_ERROR.findall(text)])
                else:
                    self._scan(self._events.feed(text, last=False))
        elif self._is_model or self.is_stream:
            self._scan(self._events.feed(data, last))
        if self.is_stream or self._short is None or len(self._short) + len(data) > _LONGEST_COMPLAINT:
            self._short, self._is_read = None, self._is_model or self.is_stream
            return
        self._short += data
        if last and not self._ending.is_stated:
            self._is_unsuccessful |= is_complaint(self._short, is_model=self._dialect is not None)
        self._short = None if last else self._short

    def _scan(self, events: list[dict[str, Any]]) -> None:
        for event in events:
            self._stated.read(event)
            if self._is_model:
                self._ending.read(event)
                if self._ending.tells_of_overload:
                    self.trouble, self.cause = Trouble.BUSY, Cause.BUSY
            if _is_failure(event):
                self._fail(event)

    def _fail(self, event: object, codes: Iterable[str] = ()) -> None:
        self.cause = cause_of(event, codes) if self.cause is Cause.UNKNOWN else self.cause
        self.trouble = Trouble.BUSY if self.cause in (Cause.RATE, Cause.BUSY) else Trouble.FAILED


def _cause_of_response(head: Head, body: bytes) -> Cause:
    headers = {name.lower(): value for name, value in head.headers}
    if decode := decoder(headers.get("content-encoding", "").lower()):
        with contextlib.suppress(Exception):  # Each decoder has errors of its own.
            body = decode(body)
    cause = cause_of(parsed(body), [headers.get("x-amzn-errortype", "").partition(":")[0]])
    is_final = headers.get("x-should-retry") == "false" and (head.status == 429 or cause in (Cause.RATE, Cause.BUSY))
    return Cause.LASTING if is_final else cause


def _is_failure(event: dict[str, Any]) -> bool:
    return bool(event.get("error")) or event.get("type") == "error" or any(failed(event) for failed in _FAILED)


def _whole_brotli(body: bytearray) -> bytes:
    """For a gateway. With `brotli` itself installed, the clients of scripts beside it would send other headers."""
    import mmap

    import cramjam

    with mmap.mmap(-1, MAX_RESULT) as room:
        return room[: cramjam.brotli.decompress_into(body, room)]


def decoder(encoding: str) -> Callable[[bytes], bytes] | None:
    """A client asks for Brotli or Zstandard only if it has the package, which a gateway elsewhere may lack."""
    if encoding in ("gzip", "deflate"):
        inflater = zlib.decompressobj(zlib.MAX_WBITS | 32)  # This takes either header.
        return lambda data: inflater.decompress(data, _MOST_INFLATED)
    import importlib

    for name, make in _PACKAGES.get(encoding, {}).items():
        try:
            return make(importlib.import_module(name))  # type: ignore[no-any-return, no-untyped-call]
        except ImportError:
            continue
    return None


_PACKAGES = {
    "br": dict.fromkeys(("brotli", "brotlicffi"), lambda package: package.Decompressor().process),
    "zstd": {
        "compression.zstd": lambda package: package.ZstdDecompressor().decompress,
        "zstandard": lambda package: package.ZstdDecompressor().decompressobj().decompress,
    },
}
