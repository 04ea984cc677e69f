"""Tells a file that is one document from a list of rows. A batch would run it as one row, or as a row for each line."""

from __future__ import annotations

import json
import os
import re
from collections.abc import Collection, Sequence
from contextlib import suppress

_SUFFIXES = frozenset(".yaml .yml .toml .xml .html .htm .md .json5 .jsonc .geojson .ipynb .ini .rtf".split())
# The first lines of a document that comes by a pipe or under another name.
_BEGINNINGS = {
    "JSON": r'[\[{]\s*\n\s*\S|[\[{]\s*["\[{].*[,\[{]\s*\n\s*["\[{]|\[\s*["{].*["}]\s*\]\s*\Z',
    "YAML": r"(#.*\n)*(---\s*\n|[\w-]+:\s*\n\s*(- |[\w-]+:\s)|- [\w-]+:\s.*\n +[\w-]+:\s)",
    "XML or HTML": r"<(\?xml|(?i:!doctype|html))\b",
    "Markdown": r"\|.*\n\|?[ :|-]*---[ :|-]*\n",
}
_NAMES_OF_ROWS = "data", "rows", "records", "items", "results", "examples"


def kind_of_text(path: str, first_lines: Sequence[str]) -> str:
    """Return the format of a file that is not plain lines, or nothing."""
    if (suffix := os.path.splitext(path)[1].lower()) in _SUFFIXES:
        return suffix[1:].upper()
    start = "".join(line.strip("\r\n") + "\n" for line in first_lines if line.strip())
    with suppress(ValueError, RecursionError):
        if holds_rows(json.loads(start)):
            return "JSON"
    return next((kind for kind, shape in _BEGINNINGS.items() if re.match(shape, start)), "")


def holds_rows(value: object, names: Collection[str] = ()) -> bool:
    """Tell whether the only value in a file is a whole table: by rows, by columns or in a wrapper.

    `names` are the columns that the arguments name. If one holds a plain value, this is the row that they expect.
    """
    if not isinstance(value, dict):
        return _is_list_of_rows(value)
    if any(name in value and not isinstance(value[name], list | dict) for name in names):
        return False
    parts = list(value.values())
    if parts and all(isinstance(part, dict) for part in parts):
        return len(parts[0]) > 1 and all(part.keys() == parts[0].keys() for part in parts)
    if parts[1:] and all(isinstance(part, list) and len(part) == len(parts[0]) > 1 for part in parts):
        return True
    return any(_is_list_of_rows(part) for name, part in value.items() if name in _NAMES_OF_ROWS or not parts[1:])


def _is_list_of_rows(value: object) -> bool:
    """The messages of one conversation are one row."""
    return isinstance(value, list) and len(value) > 1 and not all(isinstance(it, dict) and "role" in it for it in value)
