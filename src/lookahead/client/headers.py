"""Tells whether a table's first record names its columns. Taking data for names would silently lose a row."""

from __future__ import annotations

import enum
import re
from collections.abc import Sequence

_LONGEST_NAME = 3  # In words.
_MARKED = re.compile(r"@|://|\w\.\w|\d")  # As an address, a file's name, a date or an id is.
_COMMON_NAMES = frozenset(
    """account address answer article author body category city code column comment company content context country
    customer date description doc document email example expected file filename first id image index input instruction
    issue item key keyword label language last link location message model name note number output path person problem
    product prompt query question repo request row sentence source subject symbol tag target task term text ticker
    ticket title topic type url user username value word""".split()
)


class _Shape(enum.Enum):
    LOWER_CASE_WORDS = enum.auto()
    OTHER_WORDS = enum.auto()
    MARKED = enum.auto()
    SENTENCE = enum.auto()


def names_columns(first: Sequence[str], below: Sequence[Sequence[str]]) -> bool:
    """Tell whether the rows `below` show that the `first` is not one of them."""
    if first[1:] and [cell for cell in first if cell] == list(map(str, range(len(first) - (not first[0])))):
        return True  # As pandas numbers the columns that have no names.
    stands_out = False
    for place, name in enumerate(first):
        column = {row[place].strip() for row in below if len(row) == len(first)} - {""}
        if not name:
            continue
        shape, shapes = _shape(name), set(map(_shape, column))
        if name in column or (shape is _Shape.SENTENCE and shape in shapes):
            return False
        stands_out |= _COMMON_NAMES.issuperset(re.findall(r"[^\W_]+", name.lower()) or [""])
        stands_out |= bool(shapes) and _differs(name, shape, shapes)
    return stands_out


def _differs(name: str, shape: _Shape, shapes: set[_Shape]) -> bool:
    """Tell whether a cell is written as a name is, and none of those below it is."""
    if shape is _Shape.LOWER_CASE_WORDS:
        return shape not in shapes
    if shape is _Shape.OTHER_WORDS and not shapes & {_Shape.LOWER_CASE_WORDS, _Shape.OTHER_WORDS}:
        return _Shape.SENTENCE not in shapes or " " not in name  # A few words may be a short sentence.
    return False


def _shape(cell: str) -> _Shape:
    if len(cell.split()) > _LONGEST_NAME or cell.endswith((".", "?", "!", "\u3002", "\uff1f")):
        return _Shape.SENTENCE
    if _MARKED.search(cell):
        return _Shape.MARKED
    return _Shape.LOWER_CASE_WORDS if cell.islower() else _Shape.OTHER_WORDS
