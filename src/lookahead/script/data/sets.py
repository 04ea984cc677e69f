"""The order of a set, which follows from its history. Replay puts each member in the slot of the table where it was."""

from __future__ import annotations

from functools import cache
from itertools import compress, count

from lookahead.core import cpython

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

    Layout = tuple[int, int, list[int], list[int]]
    """The table's size, where `pop` goes on, the slots that are or were in use, and the hash in each."""

_FILL, _USED, _MASK, _TABLE, _HASH, _FINGER, _FIELDS = range(7)  # The words of a set's structure.
_VACATED = (1 << 64) - 1  # The hash in the slot of a member that was removed.


def _parts(thing: Any) -> tuple[Any, Any]:
    """Its fields, and its table of addresses and hashes, wherever that is when it is read."""
    start = id(thing) + object.__basicsize__
    return cpython.words(_FIELDS).from_address(start), cpython.Pointer.from_address(start + 8 * _TABLE)


def layout_of(thing: Any) -> Layout:
    fields, table = _parts(thing)
    words = table[: 2 * fields[_MASK] + 2]
    hashes = compress(words[1::2], words[::2])
    return len(words) // 2, fields[_FINGER], list(compress(count(), words[::2])), list(hashes)


def lay_out(thing: Any, layout: Layout) -> None:
    """It is left as it is if its members have other hashes now, as those that hash by their address do."""
    size, finger, slots, hashes = layout
    if layout_of(thing) == layout:
        return
    fields, table = _parts(thing)
    old = table[: 2 * fields[_MASK] + 2]
    members: dict[int, list[int]] = {}
    for member, code in zip(old[-2::-2], old[::-2], strict=True):
        if member and code != _VACATED:
            members.setdefault(code, []).append(member)
    used, new = sum(map(len, members.values())), [0] * (2 * size)
    for slot, code in zip(slots, hashes, strict=True):
        if not (members.get(code) or code == _VACATED):
            return
        new[2 * slot : 2 * slot + 2] = _vacated() if code == _VACATED else members[code].pop(), code
    if any(members.values()) or used != fields[_USED]:
        return
    allocate, free = cpython.function("PyMem_Malloc"), cpython.function("PyMem_Free")
    allocate.restype, free.restype = cpython.Word, None
    address = allocate(cpython.Word(16 * size))
    cpython.words(2 * size).from_address(address)[:] = new
    head, whole, values = slice(_HASH), slice(len(old)), [len(slots), used, size - 1, address]
    if 2 * fields[_MASK] + 2 == whole.stop and table[whole] == old:  # With no call, no other thread comes in between.
        address, fields[head], fields[_FINGER] = fields[_TABLE], values, finger
    if address != id(thing) + object.__basicsize__ + 8 * _FIELDS:  # A small table is part of the structure.
        free(cpython.Word(address))


@cache
def _vacated() -> int:
    (probe := {0}).remove(0)
    return int(_parts(probe)[1][0])
