"""What a step printed before it was cut short and made again, which is no part of a finished run's output.

A cluster's saved streams only grow, so that a live reader gets each byte once. The notes of a run's ending name the
ranges of output that its last attempt did not print.
"""

from __future__ import annotations

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Iterator
    from typing import Any

SUPERSEDED = {1: "superseded", 2: "superseded_stderr"}  # The names of those notes, by stream.


def kept_pieces(ending: Any, offset: int, data: bytes, stream: int = 1) -> Iterator[tuple[int, bytes]]:
    """The parts of this piece of output that count, each with its offset. `ending` is the run's, or None."""
    at, end = offset, offset + len(data)
    for first, last in (*(ending.notes.get(SUPERSEDED[stream], ()) if ending else ()), (end, end)):
        if at < min(first, end):
            yield at, data[at - offset : first - offset]
        at = max(at, last)


def last_try(ending: Any, data: bytes, offset: int = 0, stream: int = 1) -> bytes:
    """A stream from `offset` on, without what is superseded."""
    return b"".join(piece for _, piece in kept_pieces(ending, offset, data, stream))


def kept_size(ending: Any, end: int) -> int:
    """How many of the first `end` bytes of standard output count."""
    ranges = ending.notes.get(SUPERSEDED[1], ()) if ending else ()
    return end - sum(int(min(last, end) - min(first, end)) for first, last in ranges)
