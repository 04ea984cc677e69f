"""Data frames and other objects of extensions, which are read as pickle would read them, and given their state again.

Large buffers and columns of plain values are kept out of the pickle, so that only what changed in them needs saving.
"""

from __future__ import annotations

import _pickle
import gc
import io
import sys

from lookahead.core.errors import Unsaveable
from lookahead.script.data.paths import ATOMS, defines, is_array, peek
from lookahead.script.data.quiet import Quiet
from lookahead.script.data.state import Kind

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

_BLOCK = 1 << 10
_BYTES_AN_ITEM, _PLAIN_CELL, _OTHER_CELL = 64, 0.2, 2  # What watching costs.


def patches_between(before: bytes, now: bytes) -> list[tuple[int, bytes]]:
    """The blocks that differ. Halving finds them with few comparisons."""
    found, spans = [], [(0, len(now))]
    view = memoryview(now)
    while spans:
        start, end = spans.pop()
        if before.startswith(view[start:end], start):
            continue
        if end - start <= _BLOCK:
            found.append((start, now[start:end]))
        else:
            spans += [((start + end) // 2, end), (start, (start + end) // 2)]
    return found


def patched(before: Any, size: int, patches: list[tuple[int, bytes]]) -> bytearray:
    data = bytearray(before)[:size].ljust(size, b"\0")
    for start, block in patches:
        data[start : start + len(block)] = block
    return data


def _is_plain(cells: Any) -> bool:
    return all(kind in ATOMS or kind.__name__ in ("NAType", "NaTType") for kind in set(map(type, cells)))


def _column(number: int) -> Any:
    """Stands in a pickle for one of its columns."""


class _Pickler(_pickle.Pickler):
    columns: list[Any]

    def reducer_override(self, thing: Any) -> Any:
        if not (is_array(thing) and thing.dtype.kind == "O" and thing.ndim and _is_plain(thing.ravel().tolist())):
            return NotImplemented
        self.columns.append(thing.copy())
        return _column, (len(self.columns) - 1,)


class _Unpickler(_pickle.Unpickler):
    columns: list[Any]

    def find_class(self, module: str, name: str) -> Any:
        return self.columns.__getitem__ if module == __name__ else super().find_class(module, name)


def _pickled(value: Any) -> tuple[bytes, list[bytes], list[Any]]:
    buffers: list[Any] = []
    pickler = _Pickler(file := io.BytesIO(), 5, buffer_callback=buffers.append)
    pickler.columns = []
    pickler.dump(value)
    return file.getvalue(), [bytes(buffer.raw()) for buffer in buffers], pickler.columns


def _look(thing: Any) -> Any:
    """What it is built from, less objects that are watched themselves, and the state that it is then given."""
    with Quiet():
        parts: list[Any] = [*thing.__reduce_ex__(5), None]
        _, arguments, state, *items = parts
        held = set(map(id, gc.get_referents(thing)))
        built = [one for one in arguments if type(one) in ATOMS or id(one) not in held]
        head, buffers, columns = _pickled((built, [list(one) for one in items if one]))
        return (head, buffers, [column.tolist() for column in columns]), _pickled(state)


def _changed_cells(old: Any, new: Any) -> Any:
    """Their places and values, or the whole column. The bytes of such an array are the addresses of its values."""
    if old is None or old.shape != new.shape:
        return None, new
    numpy = sys.modules["numpy"]
    places = numpy.flatnonzero(numpy.frombuffer(old.tobytes(), "P") != numpy.frombuffer(new.tobytes(), "P"))
    places = [place for place in places.tolist() if repr(old.flat[place]) != repr(new.flat[place])]
    return places, [new.flat[place] for place in places]


def _change(thing: Any, before: Any) -> object:
    built, (head, buffers, columns) = _look(thing)
    old_head, old, old_columns = before[1]
    cells = list(map(_changed_cells, [*old_columns, *[None] * len(columns)], columns))
    if (built, head, buffers) == (before[0], old_head, old) and all(places == [] for places, _ in cells):
        return None
    if built != before[0] or not hasattr(thing, "__setstate__"):
        raise Unsaveable(f"changed a {type(thing).__name__}, whose state cannot be set from outside")
    from zlib import crc32

    sources = [place if place < len(old) and len(old[place]) == len(data) else -1 for place, data in enumerate(buffers)]
    return (
        head,
        cells,
        [
            (source, len(data), patches_between(old[source] if source >= 0 else b"", data), crc32(data))
            for source, data in zip(sources, buffers, strict=True)
        ],
    )


def _apply(thing: Any, change: tuple[bytes, list[Any], list[Any]]) -> None:
    from zlib import crc32

    (head, cells, blocks), (_, old, old_columns) = change, _look(thing)[1]
    buffers = [patched(old[source] if source >= 0 else b"", size, patches) for source, size, patches, _ in blocks]
    if list(map(crc32, buffers)) != [check for *_, check in blocks]:
        raise ValueError("it held other data before the call")
    unpickler = _Unpickler(io.BytesIO(head), buffers=buffers)
    unpickler.columns = [values if places is None else old_columns[n] for n, (places, values) in enumerate(cells)]
    for column, (places, values) in zip(unpickler.columns, cells, strict=True):
        for place, value in zip(places or (), values, strict=False):
            column.flat[place] = value
    thing.__setstate__(unpickler.load())


def cost_of(thing: Any) -> float:
    kind = type(thing)
    if manager := peek(thing, "_mgr") if kind.__module__.startswith("pandas") or defines(kind, "_mgr") else None:
        return sum(map(_cost_of_column, (block.values for block in getattr(manager, "blocks", ()))))
    size = peek(thing, "nbytes")
    return size // _BYTES_AN_ITEM if type(size) is int else 0


def _cost_of_column(column: Any) -> float:
    cells = getattr(column, "_ndarray", column)
    if not is_array(cells) or cells.dtype.kind != "O":
        return float(column.nbytes // _BYTES_AN_ITEM)
    return float(cells.size * (_PLAIN_CELL if _is_plain(cells.flat[:: cells.size // 16 + 1]) else _OTHER_CELL))


WHOLE = Kind(_look, _change, _apply)
