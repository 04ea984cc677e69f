"""What a local attempt leaves if its sidecar never started. Whoever next needs the run's record enters it there."""

from __future__ import annotations

import os

from lookahead.core import vault, wire
from lookahead.core.errors import UsageError

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

_VERSION = 1


def path_in(folder: str) -> str:
    return os.path.join(folder, "unrecorded")


def begin(folder: str, run: str, script: str, args: tuple[str, ...]) -> int:
    """Returns a descriptor to which to add the messages that the sidecar would have been sent."""
    fd = os.open(path_in(folder), os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600)
    vault.append(fd, vault.current(), wire.pack((_VERSION, run, script, args)))
    return fd


def parse(data: bytes) -> tuple[str, str, tuple[str, ...], list[Any]] | None:
    """The run's id, its script, its arguments and its messages. None if not even the first three were written."""
    reader = wire.reader()
    is_in_clear = data.startswith(b"\x94")  # From 0.2.0.
    reader.feed(data if is_in_clear else b"".join(map(vault.current().open, vault.frames(data)[0])))
    if (head := next(reader, None)) is None:
        return None
    if head[0] != _VERSION:
        raise UsageError("this run was recorded by a newer version of lookahead: upgrade to read it")
    return head[1], head[2], head[3], list(reader)
