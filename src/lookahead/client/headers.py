"""Tells whether a table's first record names its columns. Taking data for names would silently lose a row."""

from __future__ import annotations

import enum
import itertools
import re
from collections.abc import Sequence

_LONGEST_NAME = 3  # In words.
_MARKED = re.compile(r"@|://|\w\.\w|\d")  # As an address, a file's name, a date or an id is.
_COMMON_NAMES = frozenset(
    """account address answer article author body category city code col column comment company content context country
    customer date description destination doc document email example expected file filename first id image index input
    instruction issue item key keyword label language last link location message model name note number origin output
    path person problem product prompt query question repo request row sentence source src subject symbol tag target
    task term text ticker ticket time timestamp title topic type url user username value word""".split()
)
_MISSING_VALUES = frozenset({"na", "n/a", "nan", "none", "null", "unknown"})
_YEAR = re.compile(r"(19|20)\d\d")


class _Shape(enum.Enum):
    LOWER_CASE_WORDS = enum.auto()
    OTHER_WORDS = enum.auto()
    MARKED = enum.auto()
    SENTENCE = enum.auto()


def names_columns(first: Sequence[str], below: Sequence[Sequence[str]]) -> bool:
    """Tell whether the rows `below` show that the `first` is not one of them."""
    if first[1:] and [cell for cell in first if cell] == list(map(str, range(len(first) - (not first[0])))):
        return True  # As pandas numbers the columns that have no names.
    numbers = [int(cell) for cell in first if cell.isdecimal() and len(cell) < 10]
    counts_up = len(numbers) > 1 and all(later == earlier + 1 for earlier, later in itertools.pairwise(numbers))
    stands_out = blends_in = heads_ids = False
    for place, name in enumerate(first):
        column = {row[place].strip() for row in below if len(row) == len(first)} - {""}
        if not name or name.lower() in _MISSING_VALUES:
            continue
        shape, shapes = _shape(name), set(map(_shape, column))
        may_number_a_column = _YEAR.fullmatch(name) or (counts_up and name.isdecimal())
        if shape is _Shape.MARKED and not may_number_a_column and _form(name) in map(_form, column):
            return False
        blends_in |= name in column or (shape is _Shape.SENTENCE and shape in shapes)
        heads_ids |= _is_common(name) and shapes == {_Shape.MARKED}
        stands_out |= _is_common(name) or (bool(shapes) and _differs(name, shape, shapes))
    return heads_ids or (stands_out and not blends_in)


def _is_common(name: str) -> bool:
    """Tell whether each word of a name is common in names. It may be a plural, or have a number after it."""
    words = re.findall(r"[^\W_]+", re.sub(r"(?<=[a-z])(?=[A-Z])|(?<=[a-z])\d+$", " ", name).lower())
    spellings = ({word, word.removesuffix("s"), re.sub("ies$", "y", word)} for word in words)
    return bool(words) and not any(map(_COMMON_NAMES.isdisjoint, spellings))


def _form(cell: str) -> str:
    """Return what numbers, dates, ids or addresses of one kind have in common."""
    return address[0] if (address := re.search("@|://", cell)) else re.sub(r"\d+(\.\d+)?", "0", cell)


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
