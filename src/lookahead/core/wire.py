"""Records as bytes: MessagePack, with named tuples that keep their type across the wire.

A record is written as its class name and its fields in order. Sequences always come back as tuples.

Two releases can talk, and a later one can read what an earlier one stored, as long as records change in only two ways:

- A field is added at the end, with a default. An older reader drops it.
- A new kind of record is added. An older reader gets an `Unknown`, and a node skips it.

For any other change to what nodes or clients send, raise `PROTOCOL`. Those that differ in it refuse each other.
"""

from __future__ import annotations

from lookahead.process.own_libraries import msgpack

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Sequence
    from typing import Any, TypeVar

    _R = TypeVar("_R", bound=type)
    _T = TypeVar("_T", bound=tuple[Any, ...])

PROTOCOL = 6

_TAG = b""
_RECORDS: dict[str, Any] = {}
_NAMES: dict[type, str] = {}
_PLAIN: dict[type, Any] = {float: float.__float__, int: int.__int__, str: str.__str__, bytes: bytes.__bytes__}
MAX_MESSAGE = 128 << 20


class Unknown:
    """Stands for a record of a kind that a later release added."""

    def __init__(self, kind: str) -> None:
        self.kind = kind


def record(cls: _R) -> _R:
    """Let instances of a NamedTuple class be packed."""
    if _RECORDS.setdefault(cls.__name__, cls) is not cls:
        raise TypeError(f"two records are named {cls.__name__}")
    _NAMES[cls] = cls.__name__
    return cls


def fit(kind: type[_T], fields: Sequence[Any]) -> _T:
    """A named tuple from its bare fields, of which a later release may have written more."""
    return kind(*fields[: len(kind._fields)])  # type: ignore[attr-defined]


def _flatten(value: Any) -> object:
    if type(value) is tuple:
        return list(value)
    if name := _NAMES.get(type(value)):
        return {_TAG: [name, *value]}
    for kind, plain in _PLAIN.items():  # Such as a timeout from numpy, or an `HTTPMethod`.
        if type(value) is not kind and issubclass(type(value), kind):
            return plain(value)
    raise TypeError(f"cannot pack a {type(value).__name__}")


def _revive(mapping: dict[Any, Any]) -> object:
    fields = mapping.get(_TAG)
    if fields is None:
        return mapping
    kind = _RECORDS.get(fields[0])
    if kind is None:
        return Unknown(fields[0])
    if len(fields) == len(kind._fields) + 1:  # This is on the path of every message, and saves two calls.
        return tuple.__new__(kind, fields[1:])
    return fit(kind, fields[1:])


_READING = {"object_hook": _revive, "use_list": False, "strict_map_key": False, "unicode_errors": "surrogatepass"}


def pack(value: object) -> bytes:
    packer = msgpack.Packer(default=_flatten, strict_types=True, unicode_errors="surrogatepass", buf_size=1024)
    data: bytes = packer.pack(value)
    return data


def unpack(data: bytes) -> Any:
    return msgpack.unpackb(data, **_READING)


def reader() -> Any:
    """A stream decoder: `feed` it bytes as they come, and iterate over it for the whole messages."""
    return msgpack.Unpacker(max_buffer_size=MAX_MESSAGE, read_size=1 << 16, **_READING)
