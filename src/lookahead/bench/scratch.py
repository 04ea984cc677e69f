"""Waits for the sidecars of local runs, which go on writing to the state folder just after their scripts have ended."""

from __future__ import annotations

import os
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from lookahead.process import proc
from lookahead.store.sqlite import script_pid, unless_running

_LONGEST_WAIT = 120.0


def await_sidecars(top: Path) -> None:
    """Wait until no script that has ended, and has its state below `top`, still has a sidecar."""
    deadline = time.monotonic() + _LONGEST_WAIT
    for parent, names, _ in os.walk(top):
        if os.path.basename(parent) == "runs":
            while names:
                if not _is_closing(folder := os.path.join(parent, names[-1])):
                    names.pop()
                elif time.monotonic() > deadline:
                    raise TimeoutError(f"the sidecar of {folder} has not ended")
                else:
                    time.sleep(0.01)


@contextmanager
def scratch_folder() -> Iterator[str]:
    """A temporary folder that may hold the state of local runs."""
    with tempfile.TemporaryDirectory() as folder:
        yield folder
        await_sidecars(Path(folder))


def _is_closing(folder: str) -> bool:
    if (pid := script_pid(folder)) is None or proc.status(pid)[:1] not in ([], [b"Z"]):
        return False
    with unless_running(folder) as is_free:
        return not is_free
