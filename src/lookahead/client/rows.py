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

import msgspec

from lookahead.client import tables
from lookahead.core.errors import UsageError, likeliest
from lookahead.core.job import MAX_ARGUMENTS, MIB
from lookahead.store.batches import MAX_ROWS, Input

FORMATS = ("jsonl", "csv", "lines")
_BY_SUFFIX = {".jsonl": "jsonl", ".ndjson": "jsonl", ".csv": "csv", ".tsv": "csv"}
_PLACEHOLDER = re.compile(r"\{\{([^{}]*)\}\}|\{([^{}]*)\}")
# Braces around this are the argument's own, as in JSON. A prefixed name, such as dc:title, is a column's.
_NOT_A_NAME = re.compile(r""""|(?<!\w)'|^\s+$|^(?![A-Za-z_]\w*:[A-Za-z_][\w-]*$)[^:]*:""")
_NOT_UTF8 = re.compile("[\ud800-\udfff]")
_FIELDS = msgspec.json.Decoder(dict[str, msgspec.Raw])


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
    form = form or _BY_SUFFIX.get(suffix, "lines")
    try:
        source, name = (0, "standard input") if path == "-" else (path, path)
        with open(source, encoding="utf-8-sig", errors="surrogateescape", newline="", closefd=path != "-") as file:
            return _read(file, name, form, template, suffix == ".tsv")
    except OSError as error:
        raise UsageError(f"cannot read the rows in {path}: {error.strerror}") from None


def _read(source: Iterable[str], name: str, form: str, template: tuple[str, ...], is_tsv: bool = False) -> list[Input]:
    lines, inputs = _Lines(source), list[Input]()
    places = {place: word for place, word in enumerate(template) if _PLACEHOLDER.search(word)}
    if form == "csv":
        sample, names = list(itertools.islice(source, MAX_ROWS + 2)), _names_in(template)
        lines = _Lines(itertools.chain(sample, source))
        reading = tables.choose(sample, name, is_tsv, any(names))
        rows = _csv_rows(lines, reading, names, sample)
    else:
        rows = _json_rows(lines) if form == "jsonl" else _plain_rows(lines)
    try:
        for row in rows:
            args = {place: _filled(word, row, form) for place, word in places.items()}
            if len(row.json) > MAX_ARGUMENTS or sum(map(len, args.values())) > MAX_ARGUMENTS // 2:
                raise _Bad(f"is too long, at over {MAX_ARGUMENTS / 2 / MIB} MiB: put its data in a file, and name that")
            if any("\0" in word for word in args.values()):
                raise _Bad("has a NUL character, which no argument can hold")
            if len(inputs) == MAX_ROWS:
                raise _Bad("is one too many: split the file into several batches")
            inputs.append(Input(row.json, args))
    except _Bad as bad:
        number = len(inputs) + 1
        where = f"row {number}" + (f" (line {lines.number})" if lines.number > number else "")
        raise UsageError(f"nothing was started, since {where} of {name} {bad}") from None
    if not inputs:
        raise UsageError(f"{name} has no rows" + (" below its header" if form == "csv" else ""))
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
        return json.dumps(value, ensure_ascii=False, allow_nan=False)
    except (TypeError, ValueError) as error:
        raise _Bad(f"cannot be written as JSON: {error}") from None


def _json_rows(lines: Iterable[str]) -> Iterator[_Row]:
    """Text is filled in without its quotes, and any other value as it is written."""
    for line in lines:
        if text := line.strip():
            try:
                json.loads(text)
                fields = _FIELDS.decode(text) if text[0] == "{" else {}
                yield _Row(text, _unquoted(text), {name: _unquoted(str(raw, "utf-8")) for name, raw in fields.items()})
            except (ValueError, RecursionError, msgspec.DecodeError) as error:
                reason = f"{error.msg}, at column {error.colno}" if isinstance(error, json.JSONDecodeError) else error
                raise _Bad(f"is not valid JSON ({reason}): write one whole value on each line") from None


def _unquoted(text: str) -> str:
    return msgspec.json.decode(text, type=str) if text[0] == '"' else text


def _csv_rows(
    lines: Iterable[str], reading: tables.Reading, names: Collection[str], sample: list[str]
) -> Iterator[_Row]:
    """The first row names the columns. `{}` is the row as a JSON object, or its one value if it has one column.

    `names` are those in the arguments' placeholders. `sample` has the same lines, to look ahead in.
    """
    records, below_first, count = reading.records(lines), reading.below_first(sample), reading.count(sample)
    try:
        header = [name.strip() for name in next(records, [])]
        if twice := [name for name in header if name and header.count(name) > 1]:
            raise _Bad(f"has two columns named {twice[0]!r}: rename one in the header")
        above: list[list[str]] = []
        for cells in records:
            if kind := tables.what_else(cells, header, above, below_first, len(above) + 2 == count):
                raise _Bad(f"seems to be {kind}: remove it, or if it is data, convert the file to JSON Lines")
            above.append(cells)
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
    except csv.Error as error:
        raise _Bad(f"is not valid CSV ({error}): close each quote, and write one inside a field twice") from None
