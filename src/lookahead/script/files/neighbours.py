"""Who else works in a local run's folder. A rollback must not take their changes for its command's."""

from __future__ import annotations

import os
import posix
import stat
import sys
from contextlib import suppress

from lookahead.core import vault, wire
from lookahead.core.settings import state_folder
from lookahead.process import proc
from lookahead.script.files import raw

Neighbour = tuple[int, int, float]  # Its process id, its time of birth, and for how long it had run.


def in_folder(root: str) -> list[Neighbour]:
    """List the other programs whose working folder is in `root`, less those that have started the run."""
    ours, found = posix.getpid(), []
    family = {ours, *proc.ancestors(ours)}
    for pid in proc.pids() if sys.platform == "linux" else ():
        with suppress(OSError):
            if pid in family or not (posix.readlink(f"/proc/{pid}/cwd") + "/").startswith(root):
                continue
            above = proc.ancestors(pid)
            if proc.lock_limit(pid) >> 40 == 1 or ours in above or _reads_our_output(pid):
                continue
            # A helper runs `ldconfig` as it loads libseccomp.
            if not any(_is_helper(one, ours) for one in (pid, *above[:1]) if one not in family):
                found.append(_state(pid))
    return found


def at_work(neighbours: list[Neighbour]) -> int | None:
    """Return the id of one that has run since, or has ended. A shell that waited at its prompt has not."""
    return next((pid for pid, *before in neighbours if _state(pid)[1:] != tuple(before)), None)


def _state(pid: int) -> Neighbour:
    """The time counts every thread."""
    threads = []
    with suppress(OSError):
        threads = posix.listdir(f"/proc/{pid}/task")
    return *proc.identity(pid), sum(proc.cpu_seconds(f"{pid}/task/{thread}")[0] for thread in threads)


def _is_helper(pid: int, script: int) -> bool:
    """Whether it is a fork of the script, or a sidecar, which is given a run's state folder as an argument.

    Either has no command line for a moment as it starts or ends.
    """
    command, scripts = (b"".join(raw.read_file(f"/proc/{one}/cmdline")) for one in (pid, script))
    return command in (b"", scripts) or b"\0" + os.fsencode(os.path.join(state_folder(), "runs", "")) in command


def _reads_our_output(pid: int) -> bool:
    """Whether it comes after the run in a pipeline, as `tee` does."""
    source = raw.status(f"/proc/{pid}/fd/0")
    outputs = filter(None, map(raw.status, (1, 2)))
    return bool(source and stat.S_ISFIFO(source.st_mode) and any(os.path.samestat(source, one) for one in outputs))


def being_written() -> set[str]:
    """The files that other processes have open for writing, as `tee` has. A run's commands are known by a limit."""
    paths = set()
    for pid in set(proc.pids()) - {posix.getpid()} if sys.platform == "linux" else ():
        with suppress(OSError):
            if proc.lock_limit(pid) >> 40 != 1:
                for link in (f"/proc/{pid}/fd/{fd}" for fd in posix.listdir(f"/proc/{pid}/fd")):
                    with suppress(OSError):
                        if posix.lstat(link).st_mode & stat.S_IWUSR:
                            paths.add(posix.readlink(link))
    return paths


def other_run(home: str, root: str, since: int, until: int) -> str | None:
    """One that was running between those times, in the folder `root` or below it. `home` is this run's state."""
    runs, ours = os.path.split(home)
    for name in set(posix.listdir(runs)) - {ours}:
        trail, launch = (raw.status(f"{runs}/{name}/{file}") for file in ("trail", "launch"))
        if trail and launch and trail.st_mtime_ns > since and launch.st_mtime_ns < until:
            with suppress(Exception):  # It may be of another version, or have another key.
                # To import the store as the script ends would make Python forget that it has to die of Ctrl-C.
                saved = vault.current().open(b"".join(raw.read_file(f"{runs}/{name}/launch")))
                *_, folder, settings = wire.unpack(saved)
                if (folder + "/").startswith(root):
                    return str(settings.run_id)
    return None
