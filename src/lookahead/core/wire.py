"""Records as bytes: MessagePack, with named tuples that keep their type across the wire.

A record is written as its class name and its fields in order, so a field may be added at the end if
it has a default. Sequences always come back as tuples.
"""

from __future__ import annotations

import msgpack

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any, TypeVar

    _R = TypeVar("_R", bound=type)

_TAG = b""
_RECORDS: dict[str, Any] = {}
MAX_MESSAGE = 128 << 20


def record(cls: _R) -> _R:
    """Let instances of a NamedTuple class be packed."""
    if _RECORDS.setdefault(cls.__name__, cls) is not cls:
        raise TypeError(f"two records are named {cls.__name__}")
    return cls


def _flatten(value: Any) -> object:
    if type(value) is tuple:
        return list(value)
    if _RECORDS.get(type(value).__name__) is type(value):
        return {_TAG: [type(value).__name__, *value]}
    raise TypeError(f"cannot pack a {type(value).__name__}")


def _revive(mapping: dict[Any, Any]) -> object:
    fields = mapping.get(_TAG)
    if fields is None:
        return mapping
    kind = _RECORDS[fields[0]]
    return kind(*fields[1 : len(kind._fields) + 1])  # A newer writer may know more fields.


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
