"""Finds out how a table is written: by which delimiter, and whether quotes enclose its fields or are only text.

Each way that splits the header is tried on the rows. The one that gives every row the header's width is taken.
"""

from __future__ import annotations

import csv
import itertools
import math
import re
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

from lookahead.core.errors import UsageError
from lookahead.core.job import MAX_ARGUMENTS

_HINT = re.compile(r'sep=([^"\r\n])\s*')  # A first line for Excel.
_TOTAL = re.compile(r"(?i)(grand |sub-?)?(totals?|sum|summe|gesamt|totale|totaal|合計|合计):?")
_AMOUNT = re.compile(r"-?[$€£¥₹]? ?-?\d[\d.,' \xa0]*(?: \D{1,3}|[$€£¥₹%])?")
_UNIT = re.compile(r"\([^\d()][^()]{0,11}\)|\[[^\d\"'\[\]][^\[\]]{0,11}\]")
_FEW_ROWS = 8  # Below fewer than these, one sum may be chance.
_NO_DELIMITER = "\0"  # No line has it.

Rows = Sequence[Sequence[str]]


class Reading(NamedTuple):
    delimiter: str
    has_quotes: bool = True
    is_spaced: bool = False  # A space follows each delimiter.

    def records(self, lines: Iterable[str]) -> Iterator[list[str]]:
        """Those that are not blank, from the header on."""
        csv.field_size_limit(max(csv.field_size_limit(), MAX_ARGUMENTS))
        reader = csv.reader(
            itertools.dropwhile(lambda line: not line.strip() or _HINT.fullmatch(line), lines),
            delimiter=self.delimiter,
            quoting=csv.QUOTE_MINIMAL if self.has_quotes else csv.QUOTE_NONE,
            skipinitialspace=self.is_spaced,
            strict=True,
        )
        return (cells for cells in reader if "".join(cells).strip())

    def header(self, lines: Sequence[str]) -> list[str]:
        try:
            return next(self.records(lines), [])
        except csv.Error:
            return []

    def below_first(self, lines: Sequence[str]) -> Rows:
        try:
            return list(itertools.islice(self.records(lines), 2, 1000))
        except csv.Error:
            return []

    def count(self, lines: Sequence[str]) -> int:
        """The number of records, or 0 unless all have one width."""
        try:
            widths = list(map(len, self.records(lines)))
        except csv.Error:
            return 0
        return len(widths) if len({*widths}) == 1 else 0


def choose(lines: Sequence[str], name: str, is_tsv: bool, is_named: bool) -> Reading:
    """`is_named` says that an argument names a column, so a title cannot pass for the header of a single one."""
    hint = _HINT.fullmatch(next(filter(str.strip, lines), ""))
    tried = [_with_spacing(Reading(one), lines) for one in (hint[1] if hint else "\t,;")]
    wide = [one for one in tried if len(one.header(lines)) > 1 and not (is_tsv and one.is_spaced and one != tried[0])]
    if hint or (tried[0] in wide and not any(cell.endswith((",", ";")) for cell in tried[0].header(lines))):
        chosen = tried[0]  # A column's name may hold commas, but never a tab.
    elif wide:
        chosen = _among(wide, lines, name)
    elif is_tsv or is_named:
        chosen = Reading("\t" if is_tsv else _NO_DELIMITER)
    else:  # A row that any delimiter splits is refused, since it may be the true header.
        chosen = next((one for one in tried if not one.count(lines)), tried[1])
    if not (wide or is_named) and chosen.count(lines) and _begins_with_title(lines):
        raise UsageError(
            f"nothing was started, since the first line of {name} seems to be a title or a comment: remove it, "
            f"or if it is the column's name, write {{{chosen.header(lines)[0]}}} for the row"
        )
    if chosen.delimiter == "\t" and any('"' in line for line in lines):
        plain, quoted = chosen._replace(has_quotes=False), chosen.count(lines)
        if not quoted and (wide or is_tsv) and plain.count(lines):
            return plain
        if wide and not hint and plain.count(lines) > quoted:
            raise UsageError(
                f"nothing was started, since quotes in {name} may enclose a field of several lines, or be only text: "
                "if they enclose one, add a first line of sep= and a tab, and otherwise convert it to JSON Lines"
            )
    return chosen


def is_labelled_total(cells: Sequence[str]) -> bool:
    """Tell whether a record that is not blank begins with a word such as "Total"."""
    return bool(_TOTAL.fullmatch(next(filter(None, map(str.strip, cells)))))


def what_else(
    cells: Sequence[str], header: Sequence[str], above: Rows, since: int, below_first: Rows, is_last: bool
) -> str:
    """What a record is if it is not data, given the rows above it, and some of those below the first.

    Only the last record is compared with all above it. Any other can be the total of those from `since` on.
    """
    cells = [cell.strip() for cell in cells]
    if len(header) < 2 or len(cells) != len(header):
        return ""
    if cells == list(header):
        return "the columns' names again"
    if not above and (all(map(_UNIT.fullmatch, filter(None, cells))) or _heads_amounts(cells, below_first)):
        return "a row of units"
    is_labelled, since = is_labelled_total(cells), 0 if is_last else since
    if len(above) > since and (is_labelled or (is_last and _has_only_label_and_amounts(cells, above))):
        columns = zip(cells, zip(*above[since:], strict=True), strict=True)
        sums = sum(any(_adds_up(cell, column, point) for point in ".,") for cell, column in columns)
        is_bare = is_labelled and sum(not _AMOUNT.fullmatch(cell) for cell in cells if cell) == 1
        if sums > (not is_bare and (not is_last or len(above) < _FEW_ROWS)):
            return "a row of totals"
    return ""


def _heads_amounts(cells: Sequence[str], below: Rows) -> bool:
    """Whether a record has several texts, all above columns of amounts, and a gap above one that is otherwise full."""
    if len(below) < 2 or any(len(row) != len(cells) for row in below) or re.search(r"\d", "".join(cells)):
        return False
    columns = [(cell, [row[place].strip() for row in below]) for place, cell in enumerate(cells)]
    has_gap = any(not cell and all(column) for cell, column in columns)
    return (
        has_gap
        and len({*cells} - {""}) > 1
        and all(all(map(_AMOUNT.fullmatch, column)) for cell, column in columns if cell)
    )


def _has_only_label_and_amounts(cells: Sequence[str], above: Rows) -> bool:
    """Whether a record has at most one text, and is the first to leave some column empty."""
    gaps = (place for place, cell in enumerate(cells) if not cell)
    is_first = any(all(row[place].strip() for row in reversed(above)) for place in gaps)
    return is_first and len(above) > 2 and sum(not _AMOUNT.fullmatch(cell) for cell in cells if cell) <= 1


def _adds_up(total: str, column: Sequence[str], point: str) -> bool:
    def number(cell: str) -> float:
        return float(re.sub(rf"[^-\d{point}]", "", cell).replace(point, ".")) if cell.strip() else 0.0

    if not all(_AMOUNT.fullmatch(cell.strip()) for cell in (total, *column) if cell.strip()):
        return False
    try:
        terms = list(filter(None, map(number, column)))
        return bool(total and terms[1:]) and math.isclose(number(total), math.fsum(terms))
    except ValueError:
        return False


def _begins_with_title(lines: Sequence[str]) -> bool:
    first, second, *_ = *itertools.islice(itertools.dropwhile(str.isspace, lines), 2), ""
    return first.startswith(("# ", "```")) or bool(second and not second.strip().strip('"'))


def _with_spacing(reading: Reading, lines: Sequence[str]) -> Reading:
    _, *later = reading.header(lines) or [""]
    return reading._replace(is_spaced=bool(later) and all(cell.startswith(" ") for cell in later))


def _among(wide: Sequence[Reading], lines: Sequence[str], name: str) -> Reading:
    """Choose between the delimiters that split the header. One that a space always follows may be punctuation."""
    wide = [one for one in wide if one.delimiter != "\t"] or wide
    fitting = [one for one in wide if one.count(lines)] if wide[1:] else wide
    if not fitting:
        return max(wide, key=lambda one: len(one.header(lines)))
    first, *others = [one for one in fitting if not one.is_spaced] or fitting
    if others:
        raise UsageError(
            f"nothing was started, since {name} can be split at {first.delimiter!r} or at {others[0].delimiter!r}: "
            f"say which in a first line, such as sep={others[0].delimiter}"
        )
    return first
