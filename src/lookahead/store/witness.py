"""A file beside a local run's record, whose length says how many side effects that record has begun.

It grows only after the intent is on the disk, so no crash or power cut leaves it ahead of a record that is whole.
"""

from __future__ import annotations

import os
from contextlib import suppress

from lookahead.core.errors import UsageError

_FILE = "intents"


class Incomplete(UsageError):
    def __init__(self, folder: str, what: str) -> None:
        super().__init__(
            f"{folder} has lost {what}, so going on could repeat side effects: "
            "restore the whole folder, or delete it to forget the run"
        )


def count(folder: str) -> int:
    try:
        return os.stat(os.path.join(folder, _FILE)).st_size
    except FileNotFoundError:
        return 0


def note(folder: str, intents: int) -> None:
    """The intent is saved by now, so a failure here must not pass for a failure of its commit."""
    with suppress(OSError):
        fd = os.open(os.path.join(folder, _FILE), os.O_WRONLY | os.O_CREAT, 0o600)
        try:
            os.ftruncate(fd, intents)
        finally:
            os.close(fd)
