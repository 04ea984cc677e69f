"""Reads the rows of a batch, and fills them into the script's arguments. A bad row is refused by its number."""

from __future__ import annotations

import csv
import itertools
import json
import os
import re
import unicodedata
from collections.abc import Collection, Iterable, Iterator
from typing import NamedTuple

from lookahead.client import documents, headers, tables
from lookahead.core.errors import UsageError, likeliest
from lookahead.core.job import MAX_ARGUMENTS, MIB
from lookahead.store.batches import MAX_ROWS, Input

FORMATS = ("jsonl", "csv", "csv-header", "csv-no-header", "lines")
_BY_SUFFIX = {".jsonl": "jsonl", ".ndjson": "jsonl", ".csv": "csv", ".tsv": "csv"}
_PLACEHOLDER = re.compile(r"\{\{([^{}]*)\}\}|\{([^{}]*)\}")
# Braces around this are the argument's own, as in JSON. A prefixed name, such as dc:title, is a column's.
_NOT_A_NAME = re.compile(r""""|(?<!\w)'|^\s+$|^(?![A-Za-z_]\w*:[A-Za-z_][\w-]*$)[^:]*:""")
_NOT_UTF8 = re.compile("[\ud800-\udfff]")
_BETWEEN_VALUES = re.compile(r"[\s:,]*")
_JSON = json.JSONDecoder()
_FIRST_LINES = 20  # These show whether a file is a document.


class _Row(NamedTuple):
    json: str
    whole: str  # What `{}` stands for.
    fields: dict[str, str]


class _Bad(Exception):
    """The message completes "row N"."""


class _Lines:
    """Counts the lines that a reader has taken, and refuses those that are not text."""

    def __init__(self, lines: Iterable[str]) -> None:
        self._lines, self.number = lines, 0

    def __iter__(self) -> Iterator[str]:
        for line in self._lines:
            self.number += 1
            if "\0" in line or _NOT_UTF8.search(line):
                raise _Bad("is not UTF-8 text, or has a NUL character: save the file as UTF-8")
            yield line.removeprefix("\ufeff")  # Each of several joined files may begin with one.


def template_of(args: Iterable[str]) -> tuple[str, ...]:
    """The arguments with a `{}` added, unless one of them has a place for the row."""
    args = tuple(args)
    return args if _names_in(args) else (*args, "{}")


def _names_in(args: Iterable[str]) -> set[str]:
    """The columns that these arguments name. That of `{}` is empty."""
    names = (found[2] for word in args for found in _PLACEHOLDER.finditer(word))
    return {name for name in names if name is not None and not _NOT_A_NAME.search(name)}


def read(
    each: str | os.PathLike[str] | Iterable[object], template: tuple[str, ...], form: str | None = None
) -> list[Input]:
    """`each` is the path of a file, `-` for standard input, or the rows themselves as JSON could hold them."""
    if form not in (None, *FORMATS):
        raise UsageError(f"there is no format {form!r}: use one of {', '.join(FORMATS)}")
    if hasattr(each, "columns"):
        raise UsageError("iterating a table does not give its rows: pass them as `table.to_dict('records')` does")
    if not isinstance(each, str | os.PathLike):
        return _read(map(_as_json, each), "the batch", "jsonl", template)
    path = os.fspath(each)
    suffix = os.path.splitext(path)[1].lower()
    if suffix == ".json" and form is None:
        raise UsageError(
            f"if {path} has a value on each line, give --format jsonl. `jq -c '.[]'` makes that of an array"
        )
    form = form or _BY_SUFFIX.get(suffix)
    try:
        source, name = (0, "standard input") if path == "-" else (path, path)
        with open(source, encoding="utf-8-sig", errors="surrogateescape", newline="", closefd=path != "-") as file:
            first = list(itertools.islice(file, _FIRST_LINES))
            if form is None and (kind := documents.kind_of_text(path, first)):
                raise UsageError(
                    f"nothing was started, since {name} seems to be one {kind} document: convert it to JSON Lines, "
                    "or if each of its lines is a row, give --format lines"
                )
            inputs = _read(itertools.chain(first, file), name, form or "lines", template, suffix == ".tsv")
    except OSError as error:
        raise UsageError(f"cannot read the rows in {path}: {error.strerror}") from None
    if form == "jsonl" and len(inputs) == 1 and documents.holds_rows(json.loads(inputs[0].text), _names_in(template)):
        raise UsageError(
            f"nothing was started, since the one line of {name} seems to hold a whole table: write a row on each line, "
            "as `jq -c '.[]'` or pandas' `to_json(orient='records', lines=True)` does. One run needs no --each"
        )
    return inputs


def _read(source: Iterable[str], name: str, form: str, template: tuple[str, ...], is_tsv: bool = False) -> list[Input]:
    lines, inputs = _Lines(source), list[Input]()
    places = {place: word for place, word in enumerate(template) if _PLACEHOLDER.search(word)}
    if form.startswith("csv"):
        sample, names = list(itertools.islice(source, MAX_ROWS + 2)), _names_in(template)
        lines = _Lines(itertools.chain(sample, source))
        reading = tables.choose(sample, name, is_tsv, any(names) or form == "csv-no-header")
        if form == "csv-no-header":
            rows = _numbered_rows(reading.records(lines))
        else:
            is_sure = form == "csv-header" or any(name and not name.isdecimal() for name in names)
            rows = _csv_rows(lines, reading, names, sample, None if is_sure else name)
    else:
        rows = _json_rows(lines) if form == "jsonl" else _plain_rows(lines)
    try:
        for row in rows:
            args = {place: _filled(word, row, form) for place, word in places.items()}
            if len(row.json) > MAX_ARGUMENTS or sum(map(len, args.values())) > MAX_ARGUMENTS // 2:
                raise _Bad(f"is too long, at over {MAX_ARGUMENTS / 2 / MIB} MiB: put its data in a file, and name that")
            if any("\0" in word for word in args.values()):
                raise _Bad("has a NUL character, which no argument can hold")
            if any(_NOT_UTF8.search(args[place]) and not _NOT_UTF8.search(word) for place, word in places.items()):
                raise _Bad("has half of a character, as text that was cut inside an emoji does: remove that \\u escape")
            if len(inputs) == MAX_ROWS:
                raise _Bad("is one too many: split the file into several batches")
            inputs.append(Input(row.json, args))
    except (_Bad, csv.Error) as error:
        bad = str(error)
        if isinstance(error, csv.Error):
            bad = f"is not valid CSV ({error}): close each quote, and write one inside a field twice"
        number = len(inputs) + 1
        where = f"row {number}" + (f" (line {lines.number})" if lines.number > number else "")
        raise UsageError(f"nothing was started, since {where} of {name} {bad}") from None
    if not inputs:
        raise UsageError(f"{name} has no rows" + (" below its header" if form in ("csv", "csv-header") else ""))
    return inputs


def _filled(word: str, row: _Row, form: str) -> str:
    def fill(found: re.Match[str]) -> str:
        if (name := found[2]) is None:
            return found[0] if _NOT_A_NAME.search(found[1]) else f"{{{found[1]}}}"
        if not name:
            return row.whole
        if name in row.fields:
            return row.fields[name]
        if _NOT_A_NAME.search(name):
            return found[0]
        if len(alike := [value for key, value in row.fields.items() if _as_typed(key) == _as_typed(name)]) == 1:
            return alike[0]
        if meant := likeliest(name, row.fields):
            remedy = f"did you mean {{{meant}}}?"
        elif form == "lines":
            remedy = "it is read as a plain line. Write {}, or give --format csv or --format jsonl"
        else:
            known = ", ".join(map(repr, itertools.islice(row.fields, 20))) or "none"
            remedy = f"it has {known}. Write {{{found[0]}}} for the braces themselves"
        raise _Bad(f"has no column {name!r}: {remedy}")

    return _PLACEHOLDER.sub(fill, word)


def _as_typed(name: str) -> str:
    """A column's name without what a keyboard and a spreadsheet give differently."""
    return " ".join(unicodedata.normalize("NFKC", name).replace("\u2019", "'").casefold().split())


def _plain_rows(lines: Iterable[str]) -> Iterator[_Row]:
    for line in lines:
        if line.strip():
            text = line.rstrip("\r\n")
            yield _Row(json.dumps(text, ensure_ascii=False), text, {})


def _as_json(value: object) -> str:
    try:
        return _dumped(value)
    except (TypeError, ValueError) as error:
        raise _Bad(f"cannot be written as JSON: {error}") from None


def _dumped(value: object) -> str:
    """Return JSON in which only half characters, which UTF-8 cannot hold, are escaped."""
    return json.dumps(value, ensure_ascii=False).encode(errors="backslashreplace").decode()


def _json_rows(lines: Iterable[str]) -> Iterator[_Row]:
    """Text is filled in without its quotes, and any other value as it is written."""
    for line in lines:
        if text := line.strip():
            odd_numbers: list[str] = []  # Python writes `NaN`, which the readers of a batch's results would refuse.
            try:
                value = json.loads(text, parse_constant=odd_numbers.append)
            except (ValueError, RecursionError) as error:
                reason = f"{error.msg}, at column {error.colno}" if isinstance(error, json.JSONDecodeError) else error
                raise _Bad(f"is not valid JSON ({reason}): write one whole value on each line") from None
            fields = dict(_fields_of(text)) if isinstance(value, dict) else {}
            yield _Row(_dumped(value) if odd_numbers else text, value if isinstance(value, str) else text, fields)


def _fields_of(text: str) -> Iterator[tuple[str, str]]:
    """Yield the names and values of a valid JSON object."""

    def after(place: int) -> int:
        return gap.end() if (gap := _BETWEEN_VALUES.match(text, place)) else place

    start = after(1)
    while text[start] != "}":
        name, end = _JSON.raw_decode(text, start)
        value, end = _JSON.raw_decode(text, start := after(end))
        yield name, value if isinstance(value, str) else text[start:end]
        start = after(end)


def _numbered_rows(records: Iterable[list[str]]) -> Iterator[_Row]:
    """Read a table with no header. `{1}` is its first column, and `{}` the row as a JSON array, or its one value."""
    width = 0
    for cells in records:
        if len(cells) != (width := width or len(cells)):
            raise _Bad(f"has {len(cells)} fields, and the first has {width}: put quotes around any with a delimiter")
        text = _dumped(cells if cells[1:] else cells[0])
        yield _Row(text, text if cells[1:] else cells[0], {str(place): cell for place, cell in enumerate(cells, 1)})


def _csv_rows(
    lines: Iterable[str], reading: tables.Reading, names: Collection[str], sample: list[str], unsure: str | None
) -> Iterator[_Row]:
    """The first row names the columns. `{}` is the row as a JSON object, or its one value if it has one column.

    `names` are those in the arguments' placeholders. `sample` has the same lines, to look ahead in. `unsure` is the
    file's name, if only its rows can show that it has a header.
    """
    records, below_first, count = reading.records(lines), reading.below_first(sample), reading.count(sample)
    header = [name.strip() for name in next(records, [])]
    twice = [name for name in header if name and header.count(name) > 1]
    above: list[list[str]] = []
    since = 0  # The rows from here on may add up to a subtotal.
    for cells in () if twice else records:
        if kind := tables.what_else(cells, header, above, since, below_first, len(above) + 2 == count):
            raise _Bad(f"seems to be {kind}: remove it, or if it is data, convert the file to JSON Lines")
        above.append(cells)
        since = len(above) if tables.is_labelled_total(cells) else since
        # The first column may have no name, as pandas writes its index.
        unnamed = (cell for name, cell in zip(header[1:], cells[1:], strict=False) if not name)
        if len(cells) != len(header) or any(unnamed):
            raise _Bad(
                f"has {len(cells)} fields, and the header names {sum(map(bool, header))}: begin the file with the "
                f"columns' names, and put quotes around any field that holds a {reading.delimiter!r}"
                + f", or write {{{header[0]}}} if that is its only column"
                * (len(header) == 1 and not any(names))
            )
        if not header[0] and cells[0] and not cells[0].isdecimal() and "" in names:
            raise _Bad(f"has {cells[0][:50]!r} in a column with no name: name that column in the header")
        fields = {name: cell for name, cell in zip(header, cells, strict=True) if name}
        text = json.dumps(fields, ensure_ascii=False)
        yield _Row(text, text if len(fields) != 1 else "".join(fields.values()), fields)
    if unsure and header and not headers.names_columns(header, above[:1000] or below_first):
        raise UsageError(
            f"nothing was started, since the first line of {unsure}, {reading.delimiter.join(header)[:60]!r}, may be "
            "data and not the columns' names: say which with --format csv-no-header or --format csv-header"
        )
    if twice:
        raise _Bad(f"has two columns named {twice[0]!r}: rename one in the header")
