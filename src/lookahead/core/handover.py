"""How a live script moves from one gateway to another, when its gateway dies, drains or is full.

A script and its session outlive their connection. A runner calls a script with no gateway a *stray*. The store decides
who owns the run, as ever: a claim raises the epoch, which fences the old gateway. The new one reads the record, finds
in it where the script is, and asks that runner to let it `Adopt` the script. The session then sends again whatever the
record may lack, and the script notices only a wait.

A script is named by its run and `born`, the epoch of the attempt that started it.
"""

from __future__ import annotations

from collections.abc import Sequence
from hashlib import sha256
from typing import NamedTuple

from lookahead.core.wire import record

# Seconds from when the last gateway is told to stop.
FINISH_SECONDS = 15.0  # Until then, a script's own side effects are left to end.
LAST_SECONDS = 120.0  # Until then, a stream may end, and a script may come to a safe point.

# From the gateway.


@record
class Release(NamedTuple):
    """This gateway has let go of the run. The script may live on for another."""

    run: str
    epoch: int


@record
class Adopt(NamedTuple):
    """Join a live script to this epoch. Answered in an `Envelope`, by `Rejoined` or `NoScript`."""

    run: str
    epoch: int
    born: int
    trail: int  # How many entries are saved,
    last: bytes  # and their `seal_of`. Anything else than the script's own means that the run has gone on without it.
    written: tuple[int, int]  # How many bytes of each output stream are saved.


# From the runner.


@record
class Strays(NamedTuple):
    """The run, epoch and `born` of scripts whose gateway is gone or silent. Any gateway claims or revokes them."""

    scripts: tuple[tuple[str, int, int], ...]


@record
class Gone(NamedTuple):
    """Every process of this script has ended, short of the run's end. Any gateway saves that, for `settle`."""

    run: str
    born: int


# From the runner, in an `Envelope`.


@record
class NoScript(NamedTuple):
    """There is none to adopt."""


@record
class Rejoined(NamedTuple):
    """The script is this gateway's."""


def seal_of(entries: Sequence[bytes]) -> bytes:
    """A digest of the last of a trail's entries."""
    return sha256(entries[-1]).digest() if entries else b""
