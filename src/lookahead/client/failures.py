"""Sorts failed runs into groups whose errors differ only in their particulars."""

from __future__ import annotations

import re
from collections.abc import Iterable
from typing import NamedTuple

from lookahead.store.base import Run

_MOST_GROUPS = 1000  # Past that, errors are told apart only by what comes before their first colon.
_PARTICULAR = re.compile(r"""(?<!\w)'[^']*'|"[^"]*"|(?<!code: )(?<!Error )\b[\w-]*\d[\w-]*""")


class Failure(NamedTuple):
    run: Run
    error: str


class ErrorGroup(NamedTuple):
    runs: int
    error: str  # That of its first run,
    example: str  # which has this id.


def group(failures: Iterable[Failure]) -> list[ErrorGroup]:
    """The largest group first. Numbers other than an HTTP status, quoted text and a run's arguments are passed over."""
    groups: dict[str, ErrorGroup] = {}
    for run, error in failures:
        kind, colon, message = error.partition(":")
        for word in run.args:
            if word and word in message:
                message = re.sub(rf"(?<!\w){re.escape(word)}(?!\w)", "0", message)
        key = _PARTICULAR.sub("0", kind + colon + message)
        if key not in groups and len(groups) >= _MOST_GROUPS:
            key = kind if colon else ""
        before = groups.get(key) or ErrorGroup(0, error, run.id)
        groups[key] = before._replace(runs=before.runs + 1)
    return sorted(groups.values(), key=lambda each: -each.runs)
