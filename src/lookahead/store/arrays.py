"""Lists as arrays in PostgreSQL's binary format. The driver's own adapter took about half of a write's CPU."""

from __future__ import annotations

import struct
from collections.abc import Sequence
from functools import partial

import psycopg
from psycopg.adapt import Dumper
from psycopg.postgres import types
from psycopg.pq import Format

_HEAD = struct.Struct("!iiIii")  # Dimensions, whether any item is null, the items' type, their number, the first index.
_LENGTH = struct.Struct("!i").pack
_NULL = _LENGTH(-1)
_TEXT, _BYTEA = types["text"].oid, types["bytea"].oid


class Array:
    """A statement's value, for `%b`. The server takes its type from where it is used."""

    __slots__ = ("data",)

    def __init__(self, oid: int, pieces: list[bytes], nulls: bool = False) -> None:
        self.data = b"".join([_HEAD.pack(1, nulls, oid, len(pieces), 1), *pieces])


class _ArrayDumper(Dumper):
    format = Format.BINARY

    def dump(self, obj: Array) -> bytes:
        return obj.data


psycopg.adapters.register_dumper(Array, _ArrayDumper)


def _of_numbers(oid: int, item: struct.Struct, numbers: Sequence[int]) -> Array:
    size, pack = item.size - 4, item.pack
    return Array(oid, [pack(size, number) for number in numbers])


def of_bytea(items: Sequence[bytes | None], oid: int = _BYTEA) -> Array:
    return Array(oid, [_NULL if item is None else _LENGTH(len(item)) + item for item in items], None in items)


def of_text(items: Sequence[str | None]) -> Array:
    return of_bytea([None if item is None else item.encode() for item in items], _TEXT)


of_smallint = partial(_of_numbers, types["int2"].oid, struct.Struct("!ih"))
of_int = partial(_of_numbers, types["int4"].oid, struct.Struct("!ii"))
of_bigint = partial(_of_numbers, types["int8"].oid, struct.Struct("!iq"))
