"""Who else works in a local run's folder. A rollback must not take their changes for its command's."""

from __future__ import annotations

import os
import posix
import stat
import sys
from contextlib import suppress

from lookahead.core import proc
from lookahead.script.files import raw

_RLIMIT_LOCKS = 10


def being_written() -> set[str]:
    """The files that other processes have open for writing, as `tee` has. A run's commands are known by a limit."""
    import resource

    paths = set()
    for pid in set(proc.pids()) - {posix.getpid()} if sys.platform == "linux" else ():
        with suppress(OSError):
            if resource.prlimit(pid, _RLIMIT_LOCKS)[0] >> 40 != 1:
                for link in (f"/proc/{pid}/fd/{fd}" for fd in posix.listdir(f"/proc/{pid}/fd")):
                    with suppress(OSError):
                        if posix.lstat(link).st_mode & stat.S_IWUSR:
                            paths.add(posix.readlink(link))
    return paths


def other_run(home: str, root: str, since: int, until: int) -> str | None:
    """One that was running between those times, in the folder `root` or below it. `home` is this run's state."""
    from lookahead.store.sqlite import read_launch

    runs, ours = os.path.split(home)
    for name in set(posix.listdir(runs)) - {ours}:
        trail, launch = (raw.status(f"{runs}/{name}/{file}") for file in ("trail", "launch"))
        if trail and launch and trail.st_mtime_ns > since and launch.st_mtime_ns < until:
            with suppress(Exception):  # It may be of another version, or have another key.
                *_, folder, settings = read_launch(f"{runs}/{name}")
                if (folder + "/").startswith(root):
                    return settings.run_id
    return None
