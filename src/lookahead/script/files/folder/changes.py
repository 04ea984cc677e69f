"""What a checkpoint says of one path."""

from __future__ import annotations

from lookahead.core.tuples import NamedTuple

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

GONE, IN_PLACE, NEW, LINK, DATABASE, LOST, MIXED, LEFT = range(8)
"""The path has been removed; has this content in the file that it had, or in another; is a further name of the file
that `detail` names; is a database with this image; could not be read; was being changed by a thread as it was read; or
is left to replay."""


class Change(NamedTuple):
    how: int
    path: str
    mode: int = 0
    time: int = 0
    detail: Any = ()  # The digests of its content.
    tally: int = 0  # Of the script's operations on it, and on its other `names`.
    names: tuple[str, ...] = ()
    origin: str = ""  # The name that its file had before, if that file is open or has other names.
    extras: Any = ()  # As from `saving.extras_of`.
