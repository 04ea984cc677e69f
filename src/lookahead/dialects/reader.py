"""Reads what a response says of itself: its usage, whether it failed after it had said 200, and whether it is whole.

Names do not clash between dialects, so all are looked for on every route, and a proxy on a route of its own is read
too. Only the few events with a telling word in them are parsed.
"""

from __future__ import annotations

import contextlib
import json
import re
import zlib
from collections.abc import Callable, Iterable, Iterator
from enum import Enum

from lookahead.core.messages import Head, Part
from lookahead.dialects import bedrock, dialect_of, known
from lookahead.dialects.endings import Ending, is_complaint
from lookahead.dialects.errors import Cause, cause_of

_MOST_HELD = 8 << 20
_LONGEST_COMPLAINT = 16 << 10
# A server under load may answer 202, or send its client to another page with 302 or 303.
_SUCCESSES = frozenset({200, 201, 203, 204, 206, 207, 301, 304, 307, 308})
_KINDS = {name.encode(): kind for each in known() for name, kind in each.usage.items()}
_FAILED = [each.failed for each in known() if each.failed]
_COUNT = re.compile(rb'"(\w+)"\s*:\s*(\d{1,9})')
_TEXT = re.compile(
    rb'"(?:\w*content|text|reasoning|thinking|arguments|partial_json|response|delta)"\s*:\s*"((?:[^"\\]++|\\.)++)'
)
_COUNT_WORDS = b"oken", b"eval_count"
_FAILURE_WORDS = b"error", b"failed"
_CACHE_READS_IN_INPUT = b"cached_tokens", b"cachedContentTokenCount"  # The other dialects count them apart from it.
_CACHE_READS = *_CACHE_READS_IN_INPUT, b"cache_read_input_tokens", b"cacheReadInputTokens"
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
        self.cache_read: int | None = None  # The prompt's tokens that came from the cache, if the server says.
        self.written = 0  # The likely tokens in the model's words so far, for a server that states no usage.
        self._is_model = self._is_read = is_model
        self._dialect = dialect_of(url) if is_model else None
        self._ending = Ending(bool(self._dialect and self._dialect.has_status))
        self._is_array_stream = ":streamGenerateContent" in url  # Without `alt=sse`, its events are a JSON array.
        self._status = 0
        self._is_unsuccessful = False
        self._type = ""
        self._decode: Callable[[bytes], bytes] | None = None
        self._rest = b""  # The event that has not ended yet. For a body that is one document, all of it so far.
        self._counts: dict[str, int] = {}
        self._is_cache_in_input = False

    @property
    def tokens(self) -> int:
        """The usage stated so far, or 0."""
        return self._counts.get("total") or sum(self._counts.values())

    @property
    def usage(self) -> tuple[int, ...]:
        """The tokens of fresh input, those read from the cache, those written to it, and the output with any reasoning.

        It is empty if the server has not stated its input.
        """
        if "input" not in self._counts:
            return ()
        stated, written, total = (self._counts.get(kind, 0) for kind in ("input", "cached", "total"))
        read, output = self.cache_read or 0, self._counts.get("output", 0) + self._counts.get("thought", 0)
        fresh = max(0, stated - read - written) if self._is_cache_in_input else stated
        if output and "thought" not in self._counts:  # Some servers count reasoning only in the total.
            output = max(output, total - fresh - read - written)
        return fresh, read, written, output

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
            text = self._rest + (self._decode(part.data) if self._decode else part.data)
            if self._is_model or self.is_stream:
                self._rest = self._take(text, part.last)[-_MOST_HELD:]
            else:
                self._take_lookup(text, part.last)
        except Exception:  # Each decoder has errors of its own. The script's library will report a damaged body.
            self._is_read, self._rest, self._is_unsuccessful = False, b"", True
        if part.last and self._dialect and self._status == 200 and self._type:
            self._is_unsuccessful |= not self._ending.is_complete(self.is_stream or self._is_array_stream)

    def _take_lookup(self, text: bytes, last: bool) -> None:
        self._is_read = len(text) <= _LONGEST_COMPLAINT
        self._rest = text if self._is_read and not last else b""
        self._is_unsuccessful |= last and self._is_read and is_complaint(text, is_model=False)

    def _begin(self, head: Head) -> None:
        headers = {name.lower(): value for name, value in head.headers}
        self._type = headers.get("content-type", "").partition(";")[0].strip().lower()
        self._status, self._is_unsuccessful = head.status, head.status not in _SUCCESSES
        self._is_read = head.status < 400 and (self._is_read or self.is_stream or self._type.endswith("json"))
        for name in bedrock.INVOKE.usage:
            if re.fullmatch(r"[0-9]{1,9}", headers.get(name, "")):
                self._counts[bedrock.INVOKE.usage[name]] = int(headers[name])
        if self._is_read and (encoding := headers.get("content-encoding", "identity").lower()) != "identity":
            self._decode = decoder(encoding)
            self._is_read = self._decode is not None

    def _take(self, text: bytes, last: bool) -> bytes:
        """Read the events that have ended, and return the rest."""
        if self._type == bedrock.EVENT_STREAM:
            frames, rest = bedrock.split_frames(text)
            for is_exception, payload in frames:
                if is_exception:
                    self._fail(None, [code.decode() for code in _BEDROCK_ERROR.findall(payload)])
                self._scan(payload)
            return rest
        if last:
            self._scan(text)
            if self._is_model and not (self.is_stream or self._ending.is_stated) and len(text) <= _LONGEST_COMPLAINT:
                self._is_unsuccessful |= is_complaint(text, is_model=self._dialect is not None)
            return b""
        end = 0 if self._type == "application/json" else max(text.rfind(b"\n"), text.rfind(b"\r")) + 1
        self._scan(text[:end])
        return text[end:]

    def _scan(self, text: bytes) -> None:
        for at in _places(text, _COUNT_WORDS):
            count = _COUNT.match(text, max(0, text.rfind(b'"', max(0, at - 32), at)))
            if count and (kind := _KINDS.get(count[1])):  # A stream states running totals.
                self._counts[kind] = max(self._counts.get(kind, 0), int(count[2]))
            elif count and count[1] in _CACHE_READS:
                self.cache_read = max(self.cache_read or 0, int(count[2]))
                self._is_cache_in_input |= count[1] in _CACHE_READS_IN_INPUT
        if self._is_model:
            self.written += sum(max(1, len(words) // 4) for words in _TEXT.findall(text))
            self._ending.read(text, self.is_stream)
            if self._ending.tells_of_overload:
                self.trouble, self.cause = Trouble.BUSY, Cause.BUSY
        if not any(word in text for word in _FAILURE_WORDS):
            return
        if text.lstrip()[:1] in b"{[" and (document := _parse(text)) is not None:
            if any(map(_is_failure, document if isinstance(document, list) else [document])):
                self._fail(document)
            return
        for line in text.splitlines():
            if any(word in line for word in _FAILURE_WORDS):
                is_named = line.startswith(b"event:") and line[6:].strip() in (b"error", b"response.failed")
                event = _parse(line.removeprefix(b"data:"))
                if is_named or _is_failure(event):
                    self._fail(event)

    def _fail(self, event: object, codes: Iterable[str] = ()) -> None:
        self.cause = cause_of(event, codes) if self.cause is Cause.UNKNOWN else self.cause
        self.trouble = Trouble.BUSY if self.cause in (Cause.RATE, Cause.BUSY) else Trouble.FAILED


def _cause_of_response(head: Head, body: bytes) -> Cause:
    headers = {name.lower(): value for name, value in head.headers}
    if decode := decoder(headers.get("content-encoding", "").lower()):
        with contextlib.suppress(Exception):  # Each decoder has errors of its own.
            body = decode(body)
    cause = cause_of(_parse(body), [headers.get("x-amzn-errortype", "").partition(":")[0]])
    is_final = headers.get("x-should-retry") == "false" and (head.status == 429 or cause in (Cause.RATE, Cause.BUSY))
    return Cause.LASTING if is_final else cause


def _places(text: bytes, words: tuple[bytes, ...]) -> Iterator[int]:
    for word in words:
        at = -1
        while (at := text.find(word, at + 1)) >= 0:
            yield at


def _parse(text: bytes) -> object:
    try:
        return json.loads(text)
    except (ValueError, RecursionError):
        return None


def _is_failure(event: object) -> bool:
    if not isinstance(event, dict):
        return False
    return bool(event.get("error")) or event.get("type") == "error" or any(failed(event) for failed in _FAILED)


def decoder(encoding: str) -> Callable[[bytes], bytes] | None:
    """A client asks for Brotli or Zstandard only if it has the package, which a gateway elsewhere may lack."""
    if encoding in ("gzip", "deflate"):
        inflater = zlib.decompressobj(zlib.MAX_WBITS | 32)  # This takes either header.
        return lambda data: inflater.decompress(data, _MOST_HELD)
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
