"""What replay has told the script of whether paths exist, so that what a lost lock guarded can be looked at again."""

from __future__ import annotations

import errno
import os

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Iterator

    from lookahead.script.files.earlier import Answer

    Look = tuple[str, str, Answer]  # The function's name, its path and what it gave.

_LOGS = "-wal", "-shm", "-journal"


def differences(look: Look) -> Iterator[str]:
    """The paths that have come or gone since."""
    name, path, answer = look
    if name in ("stat", "lstat") and answer.errno in (0, errno.ENOENT):
        if (os.path.exists if name == "stat" else os.path.lexists)(path) == bool(answer.errno):
            yield path
    elif name in ("listdir", "scandir") and answer.errno in (0, errno.ENOENT):
        listed = {os.fsdecode(one if name == "listdir" else one[0]) for one in answer.value or ()}
        try:
            now = set(os.listdir(path))
        except OSError:
            now = set()
        logs = {one + end for one in now for end in _LOGS}  # SQLite makes and removes these unseen, even as it reads.
        yield from (os.path.join(path, one) for one in sorted((listed ^ now) - logs))
