"""Rows are small, and those of every release read as they were written."""

import hashlib
import zlib

import pytest

from lookahead.core.messages import Head, Part
from lookahead.core.wire import pack
from lookahead.store.base import Kind, Row
from lookahead.store.phrases import PHRASES
from lookahead.store.record import Record, inflated, result_rows

pytestmark = pytest.mark.quick
EVENT = b'data: {"choices":[{"index":0,"delta":{"content":"word"},"finish_reason":null}]}\n\n'


def stream(chunks, number=0, last=True):
    cuts = tuple(range(len(EVENT), len(EVENT) * chunks + 1, len(EVENT)))
    return Part("key", number, EVENT * chunks, last, None if number else Head(200, "OK", ()), None, cuts)


def test_the_preset_dictionary_never_changes():
    assert hashlib.sha256(PHRASES).hexdigest() == "d37394fec4c7249a5af0f75030a1f000f3a0e4f816afd684ce71cb5c0b982867"


@pytest.mark.parametrize("chunks", [0, 1, 7, 8, 20, 1000, 5000])
def test_parts_come_back_with_their_cuts(chunks):
    parts = [stream(chunks, 0, False), stream(9, 1, False)._replace(cuts=(0,) * 9), stream(chunks, 2)]
    rows = result_rows(parts)
    assert Record(rows).whole("key") == Record(map(inflated, rows)).whole("key") == parts


def test_a_long_streams_cuts_take_little_room():
    assert len(result_rows([stream(1000)])[0].data) < 600


@pytest.mark.parametrize("encode", [lambda data: b"\x01" + data, lambda data: b"\x02" + zlib.compress(data)])
def test_rows_of_earlier_releases_are_read(encode):
    part = stream(20)
    assert Record([Row(Kind.RESULT, "key", 0, encode(pack((None, *part[2:]))))]).whole("key") == [part]


def test_a_row_that_is_cut_short_is_damaged():
    [row] = result_rows([stream(20)])
    with pytest.raises(ValueError, match="damaged"):
        Record([row._replace(data=row.data[:-3])])


@pytest.mark.parametrize("size", ["a", b"a", (1,)])
def test_sizes_that_are_no_numbers_are_damage_since_their_sums_could_fill_the_memory(size):
    row = Row(Kind.OUTCOME, "key", 0, b"\x01" + pack((None, *stream(0)._replace(cuts=((size,) * 100,))[2:])))
    with pytest.raises(ValueError, match="damaged"):
        Record([row])
