"""What a runner, its warm interpreters and their keepers say to each other."""

from __future__ import annotations

import os
from typing import Any, NamedTuple

from lookahead.core.job import Job
from lookahead.core.settings import Settings
from lookahead.core.wire import record


@record
class Warmed(NamedTuple):
    """A warm interpreter is ready to fork."""

    variables: tuple[str, ...]  # Environment variables that were read while it imported.
    modules: tuple[str, ...]  # Top-level modules that it holds, and that a script's own could replace.
    forkable: bool  # False if an import failed or started a thread.


@record
class Launch(NamedTuple):
    folder: str
    job: Job
    env: dict[str, str]
    settings: Settings
    trail: tuple[bytes, ...]
    shadowed: tuple[str, ...]  # Modules to forget, because the script's folder has its own.
    watched: tuple[str, ...]  # Libraries that could have been warm. The keeper says which the script imports.
    hidden: tuple[str, ...] = ()  # Paths that the script must not read.
    view: tuple[Any, ...] = ()  # The fields of a `walls.View`, for a team's script.


class Descriptors(NamedTuple):
    """What is passed to a warm interpreter for each script."""

    launch: int  # A file that holds the `Launch`.
    place: int  # Among the scripts that are starting. The keeper closes it to give that up.
    folder_lock: int
    keeper: int  # The keeper writes its reports here, and kills the script when the other end closes.
    agent: int
    stdin: int
    stdout: int
    stderr: int


@record
class Started(NamedTuple):
    """The script sends this itself, so the kernel adds the id by which the runner knows it."""

    pid: int  # As the script knows it.
    keeper: tuple[int, ...] = ()  # The identity of its keeper, unless that is inside walls.


@record
class Imported(NamedTuple):
    """All of `Launch.watched` so far."""

    libraries: tuple[str, ...]


@record
class Finished(NamedTuple):
    code: int  # Negative for a signal.
    cause: str  # exit, memory, or stopped: by the runner, or by a signal to the keeper.
    cores: float | None = None  # The CPU time of the script and its children, over its running time.


def search_path(env: dict[str, str]) -> list[str]:
    """The entries of PYTHONPATH."""
    return env["PYTHONPATH"].split(os.pathsep) if env.get("PYTHONPATH") else []
