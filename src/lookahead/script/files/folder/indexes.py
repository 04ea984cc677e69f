"""Git's index has the inode and change time of each file, which no rebuilt folder can have.

Most of git's commands then compare the content. Others, such as `apply --index`, take every file for modified.
"""

from __future__ import annotations

import os
import posix
from contextlib import suppress

from lookahead.script.files import raw

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Iterable

_REFRESH = "-c", "core.hooksPath=/dev/null", "-c", "core.fsmonitor=", "update-index", "-q", "--unmerged", "--refresh"


def refresh(paths: Iterable[str]) -> None:
    """Have git bring up to date the index of each repository among these paths."""
    silence = [(os.POSIX_SPAWN_OPEN, fd, os.devnull, os.O_RDWR, 0) for fd in range(3)]
    env = {name: value for name, value in os.environ.items() if not name.startswith("GIT_")}
    for folder in [path.removesuffix("/.git") for path in paths if path.endswith("/.git")]:
        with suppress(OSError), raw.permit:
            posix.waitpid(posix.posix_spawnp("git", ["git", "-C", folder, *_REFRESH], env, file_actions=silence), 0)
