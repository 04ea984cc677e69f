"""Tells whether a request quotes one of the script's latest answers, and so could not have been made sooner. No I/O."""

from __future__ import annotations

import json
import re
from collections.abc import Sequence

from lookahead.agent.lanes.samples import _decoded
from lookahead.core.messages import Part

_TEXT = re.compile(rb'"(?:content|text|delta|response|completion|arguments)":\s*"((?:[^"\\]++|\\.)*+)"')
_ID = re.compile(rb'"(?:call|toolu|resp)_[\w-]{8,}"')
_MOST_BYTES = 1 << 15
_SHORTEST, _PASSAGE = 10, 40


def passages(answer: Sequence[Part]) -> set[bytes]:
    """Return a few passages of a model's answer, its id and those of its tool calls, as a request's JSON holds them."""
    data = (_decoded(tuple(answer)) or b"")[:_MOST_BYTES]
    try:
        text = json.loads(b'"%s"' % b"".join(_TEXT.findall(data))).strip()
    except ValueError:
        text = ""
    pieces = {text[:_PASSAGE], text[len(text) // 2 :][:_PASSAGE], text[-_PASSAGE:]}
    return {*_ID.findall(data)} | {
        json.dumps(piece, ensure_ascii=is_ascii)[1:-1].encode(errors="replace")
        for piece in pieces
        if len(piece) >= _SHORTEST
        for is_ascii in (True, False)
    }


def is_quoted(answer: Sequence[Part], question: bytes, later: bytes) -> bool:
    """Tell whether the `later` request has a passage that the answer brought, and that its own `question` lacked."""
    return any(passage in later and passage not in question for passage in passages(answer))
