"""The parser, on every answer of the misbehaving server, however its bytes and its parts are cut."""

import random

import pytest
from transport.misbehaving import INTERIM, answer

from lookahead.transport import framing
from lookahead.transport.http1 import Response

pytestmark = pytest.mark.quick


@pytest.mark.parametrize("block", range(4))
def test_a_client_is_given_the_bytes_that_the_server_sent(block):
    for seed in range(block * 250, block * 250 + 250):
        draw, sent = random.Random(seed), b"".join(answer(seed)[0])
        response, parts, at = Response("key", "GET"), [], 0
        while at < len(sent) and not response.ended:
            size = draw.choice([1, 2, 7, 100] * (at < 600) + [5000, 100_000])
            response.feed(sent[at : (at := at + size)])
            if response.head and not response.ended and draw.random() < 0.3:
                parts.append(response.take())
        is_whole = response.ended
        response.lost(None, 9.0)
        parts.append(response.take())
        if parts[0].head is None:
            assert not sent, seed
            continue
        writer = framing.Writer("GET", parts[0].head)
        pieces = [writer.piece(piece) for part in parts for piece in framing.pieces_of(part)]
        given = writer.head + b"".join(pieces) + (b"" if parts[-1].failure else writer.end())
        sent = sent.removeprefix(INTERIM[0]).replace(b"\r\n000", b"\r\n")
        if b"XY" in sent[-12:] or parts[-1].failure:  # The end of a broken chunk may have been given its line break.
            assert given.lower()[:-16] == sent.lower()[: max(0, len(given) - 16)] and len(given) > len(sent) - 16, seed
        else:
            assert sent.lower().startswith(given.lower().replace(b"\r\n000", b"\r\n")), seed
            assert is_whole or len(given) >= len(sent), seed


def test_a_chunk_that_is_split_between_parts_keeps_its_bad_end():
    start, rest = b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n6\r\nabc", b"defXY0\r\n\r\n"
    response, pieces = Response("key", "GET"), []
    for data in start, rest:
        response.feed(data)
        pieces += framing.pieces_of(response.take())
    writer = framing.Writer("GET", response.head)
    assert writer.head + b"".join(map(writer.piece, pieces)) == start + rest
    assert framing.reopened(*pieces) == b"3\r\n" + rest
