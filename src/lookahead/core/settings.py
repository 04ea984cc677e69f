"""What one run was asked to do, and where local runs keep their state."""

from __future__ import annotations

import os
import sys

from lookahead.core.errors import UsageError
from lookahead.core.tuples import NamedTuple
from lookahead.core.wire import record

_ID_CHARACTERS = frozenset("abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-_.")

MODULE = "-m"  # In place of a script's path: its first argument names a module to run.


@record
class Settings(NamedTuple):
    run_id: str
    sequential: bool = False
    quotas: dict[str, int] = {}  # noqa: RUF012  # Slots by name. A quota that is not here is unlimited.
    cancellable: tuple[str, ...] = ()
    routes: tuple[str, ...] = ()  # The --prefetch patterns.
    volatile_headers: tuple[str, ...] = ()  # Left out of a request's identity.
    max_waste: float | None = None  # Most time in unused calls, as a share of the time in needed ones.
    loopback_is_remote: bool = False  # The gateway is on another machine, so it cannot reach this one's loopback.
    rates: dict[str, tuple[int | None, ...]] = {}  # noqa: RUF012  # By quota, as in `core.quotas.Rated`.
    time_limit: float | None = None  # Seconds, for each attempt.
    memory_limit: int | None = None  # Resident bytes of the script and its children.
    install: bool = False  # A local script gets its PEP 723 dependencies.
    private: tuple[str, ...] = ()  # The names of a cluster run's --env variables.
    in_batch: bool = False  # A local script sends no read by itself, since its batch's driver counts them all.
    search_path: tuple[str, ...] = ()  # As in a cluster run's `Job`, for `verify`.
    store_lead: float | None = None  # Of the store's wall clock over this machine's monotonic one, in seconds.
    is_alone: bool = False  # As in `Assign`, for a script whose walls keep it from finding that out.
    new_folders: tuple[str, ...] = ()  # Those that a team's script may write, and that are empty in each attempt.
    left_out: tuple[str, ...] = ()  # As in a cluster run's `Job`.


RUN_FOLDER_PREFIX = "lookahead-run-"
"""Begins the name of the folder that a runner makes for an attempt."""


def state_folder() -> str:
    """`$LOOKAHEAD_STATE`, else the user's state folder."""
    if chosen := os.environ.get("LOOKAHEAD_STATE"):
        return os.path.abspath(chosen)
    if sys.platform == "linux":  # What platformdirs says, without its import time at the start of every run.
        return os.path.join(os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state"), "lookahead")
    import platformdirs

    return platformdirs.user_state_dir("lookahead")


def absolute(script: str, folder: str) -> str:
    """The path of a script that was named so in that folder."""
    return script if script == MODULE else os.path.normpath(os.path.join(folder, script))


def run_folder(run_id: str) -> str:
    """Where a local run keeps its lock and its trail."""
    if not (0 < len(run_id) <= 1000):
        raise UsageError("a run id has 1 to 1,000 characters: choose another, or leave out --run-id")
    if len(run_id) > 100 or run_id[0] == "." or not _ID_CHARACTERS.issuperset(run_id):
        from lookahead.core.identity import digest

        run_id = "=" + digest(run_id.encode(errors="surrogatepass"))
    return os.path.join(state_folder(), "runs", run_id)
