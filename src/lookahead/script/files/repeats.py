"""Leaves out of an append what a crashed attempt had appended after its last note."""

from __future__ import annotations

from collections import Counter


def without_repeats(
    data: bytes, there: bytes, most: int | None = None, last_lines: bytes = b""
) -> tuple[bytes, bytes] | None:
    """What to append in place of `data`, and what is left of `there`: the file's bytes that may be the run's own.

    Other writers' lines may lie among those, and threads may have written in another order. So unless one is the start
    of the other, they are matched line by line, up to `most` bytes. Returns None for binary data that differs.

    The `last_lines` among them, which a stop logged, match only up to the first new line: a buffer may have held them.
    """
    room = len(there) if most is None else most
    if there.startswith(data) and len(data) <= room:
        return b"", there[len(data) :]
    if data.startswith(there) and len(there) <= room:
        return data[len(there) :], b""
    if b"\0" in there or b"\0" in data:
        return None
    *lines, torn = there.split(b"\n")
    left, new = Counter(lines), list[bytes]()
    *wanted, rest = data.split(b"\n")
    for line in wanted:
        if left[line] and len(line) < room:
            left[line] -= 1
            room -= len(line) + 1
        else:
            if not new:
                left -= Counter(last_lines.split(b"\n")[:-1])
            new.append(line + b"\n")
    added = b"".join(new) + rest
    if torn and torn.startswith(added):
        added, torn = b"", torn[len(added) :]
    elif torn:  # A line that the crash cut short is completed, or else ended.
        added, torn = added[len(torn) :] if added.startswith(torn) else b"\n" + added, b""
    return added, b"".join(line + b"\n" for line in left.elements()) + torn
