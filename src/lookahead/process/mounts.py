"""The file systems that a process sees."""

from __future__ import annotations

import io
import os


def kinds(process: int | str) -> dict[str, str]:
    """Return the kind of each by its mount point. Raises `OSError` if the process has ended."""
    with io.open(f"/proc/{process}/mounts", "rb") as table:
        rows = [line.split() for line in table]
    return {os.fsdecode(row[1].decode("unicode_escape").encode("latin-1")): row[2].decode() for row in rows}
