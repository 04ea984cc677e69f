"""Retells a model's finished stream in a few events, for the shadow. The script always gets the events as they came.

An SDK takes about 30 microseconds for each event, and a stream has one for each token. So neighbouring events that
differ only in one piece of text are joined. No dialect is told apart: any stream of JSON events will do. Nothing is
parsed either, since the insides of two JSON strings, put together, are the inside of one. A script that goes by where
the pieces end makes its shadow guess wrong, and the director then stops condensing.
"""

from __future__ import annotations

import base64
import re
import zlib
from collections.abc import Iterable, Iterator
from itertools import groupby

from lookahead.core.messages import Part
from lookahead.dialects.bedrock import EVENT_STREAM

_TEXT = re.compile(
    rb'"(?:content|text|delta|response|completion|generation|outputText|reasoning|reasoning_content|thinking|refusal'
    rb'|arguments|partial_json|input)": ?"(?!")([^"\\]*(?:\\.[^"\\]*)*)"'
)
_RUNNING = re.compile(
    rb'"(?:obfuscation|p|sequence_number|created|created_at|\w*(?:TokenCount|_tokens|token_count))": ?(?:\d+|"[^"\\]*")'
)
"""Padding, clock readings and running totals, in which events that are otherwise alike differ."""
_MOST_BYTES = 4 << 20
_WRAPPED = b'{"bytes":"'  # Bedrock's InvokeModel has each of the model's own events in Base64.


def condensed(parts: tuple[Part, ...]) -> tuple[Part, ...]:
    """Return a whole result with its like events joined, or `parts` itself if it is no stream that has any."""
    head = parts[0].head
    if not head or head.status != 200 or any(part.failure or part.raw_from is not None for part in parts):
        return parts
    headers = {name.lower(): value.lower() for name, value in head.headers}
    join = _JOINERS.get(headers.get("content-type", "").partition(";")[0].strip())
    if not join:
        return parts
    try:
        body = _decoded(b"".join(part.data for part in parts), headers.get("content-encoding", "identity"))
        short = join(body) if len(body) < _MOST_BYTES else body
    except Exception:  # Each decoder has errors of its own. The shadow's library will meet the damage as it is.
        return parts
    if len(short) >= len(body):
        return parts
    kept = [(name, value) for name, value in head.headers if name.lower() not in ("content-encoding", "content-length")]
    if "content-length" in headers:
        kept.append(("Content-Length", str(len(short))))
    cuts = (len(short),) if "transfer-encoding" in headers else ()
    return (parts[-1]._replace(number=0, head=head._replace(headers=tuple(kept)), data=short, cuts=cuts),)


def _decoded(body: bytes, encoding: str) -> bytes:
    if encoding == "identity":
        return body
    from lookahead.dialects.reader import decoder

    if not (decode := decoder(encoding)):
        raise ValueError(f"no package reads {encoding}")
    return decode(body)


def _take_apart(event: bytes) -> tuple[object, bytes, bytes, bytes]:
    """Return what like events have in common, and then this one's bytes before its text, of it, and after it."""
    text = _TEXT.search(event)
    if not text or _TEXT.search(event, text.end()):
        return object(), event, b"", b""
    before, after = event[: text.start(1)], event[text.end(1) :]
    return _RUNNING.sub(b"", before + after), before, text[1], after


def _all_apart(events: Iterable[bytes]) -> Iterator[tuple[object, bytes, bytes, bytes]]:
    """Take each event apart. Most differ from the one before in a plain word alone, which takes no search."""
    shape, before, after = object(), b"", b""
    for event in events:
        text = event[len(before) : -len(after)]
        if not text or b'"' in text or event != before + text + after:
            shape, before, text, after = _take_apart(event)
        yield shape, before, text, after


def _joined(events: Iterable[bytes]) -> Iterator[bytes]:
    """Yield one event for each run of like ones: the last of them, with the text of all."""
    for _, group in groupby(_all_apart(events), key=lambda pieces: pieces[0]):
        run = list(group)
        yield b"".join([run[-1][1], *(pieces[2] for pieces in run), run[-1][3]])


def _join_events(body: bytes) -> bytes:
    gap = b"\r\n\r\n" if b"\r\n\r\n" in body else b"\n\n"
    *events, unfinished = body.split(gap)
    return gap.join([*_joined(events), unfinished])


def _join_lines(body: bytes) -> bytes:
    return b"\n".join(_joined(body.split(b"\n")))


def _join_frames(body: bytes) -> bytes:
    """Join the events of an AWS event stream. A frame has two lengths, headers, a payload and two checksums."""
    frames, at = [], 0
    while at < len(body):
        end, middle = at + int.from_bytes(body[at : at + 4]), at + 12 + int.from_bytes(body[at + 4 : at + 8])
        if end < middle + 4 or zlib.crc32(body[at : end - 4]).to_bytes(4) != body[end - 4 : end]:
            return body
        payload = body[middle : end - 4]
        if is_wrapped := payload.startswith(_WRAPPED):
            payload = base64.b64decode(payload.split(b'"')[3])
        frames.append(((body[at + 12 : middle], is_wrapped), payload))
        at = end
    return b"".join(
        _frame(headers, _WRAPPED + base64.b64encode(payload) + b'"}' if is_wrapped else payload)
        for (headers, is_wrapped), run in groupby(frames, key=lambda frame: frame[0])
        for payload in _joined(payload for _, payload in run)
    )


def _frame(headers: bytes, payload: bytes) -> bytes:
    lengths = (16 + len(headers) + len(payload)).to_bytes(4) + len(headers).to_bytes(4)
    frame = lengths + zlib.crc32(lengths).to_bytes(4) + headers + payload
    return frame + zlib.crc32(frame).to_bytes(4)


_JOINERS = {
    "text/event-stream": _join_events,
    "application/x-ndjson": _join_lines,
    "application/jsonl": _join_lines,
    EVENT_STREAM: _join_frames,
}
