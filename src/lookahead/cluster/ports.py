"""Chooses ports for new nodes, in blocks that no other cluster on this machine is using or about to use.

A port that looks free may belong to a cluster that is starting, or to one that is stopped. So whoever chooses a block
holds it until its process ends, by when `cluster up` has bound the ports, and also leaves a note for later commands.
"""

from __future__ import annotations

import os
import random
import socket
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from pathlib import Path

from lookahead.core.errors import UsageError

_BLOCK = 32
_BLOCKS = range(10240, 32768, _BLOCK)  # Below the ports that the kernel hands out while a node is down.
_MOST_HOLDS = 8
_holds: list[socket.socket] = []


def free_ports(folder: Path) -> Iterator[int]:
    """Yield unused ports, which other clusters then avoid for as long as `folder` exists.

    Once every block is noted for some cluster, those that were noted the longest ago are used again. But a block
    stays held for as long as this generator lives, since more of its ports may yet be taken.
    """
    blocks = random.SystemRandom().sample(_BLOCKS, len(_BLOCKS))
    with ExitStack() as in_use:
        while first := next((block for block in sorted(blocks, key=_noted_at) if _hold(block, in_use)), None):
            blocks.remove(first)
            with suppress(OSError):
                _note(first).parent.mkdir(mode=0o700, exist_ok=True)
                _note(first).unlink(missing_ok=True)
                _note(first).symlink_to(folder)
            yield from range(first, first + _BLOCK)
    raise UsageError("this machine has no free ports: stop some of its servers")


def _note(first_port: int) -> Path:
    """Return the link that leads from a block to its cluster's folder."""
    return Path(tempfile.gettempdir(), f"lookahead-ports-{os.getuid()}", str(first_port))


def _noted_at(first_port: int) -> float:
    """Return when a block was given to a cluster that still exists, or 0."""
    with suppress(OSError):
        if (note := _note(first_port)).exists():
            return note.lstat().st_mtime
    return 0.0


def _hold(first_port: int, in_use: ExitStack) -> bool:
    """Take a block for this process, unless another has it or one of its ports is in use.

    The hold is an abstract socket, whose name is seen by all who share the ports, whatever their user or $TMPDIR.
    """
    hold = socket.socket(socket.AF_UNIX)
    try:
        hold.bind(f"\0lookahead-ports-{first_port}")
        for port in range(first_port, first_port + _BLOCK):
            with socket.socket() as trial:
                trial.bind(("127.0.0.1", port))
    except OSError:
        hold.close()
        return False
    in_use.enter_context(hold.dup())
    _holds.append(hold)
    if len(_holds) > _MOST_HOLDS:
        _holds.pop(0).close()
    return True
