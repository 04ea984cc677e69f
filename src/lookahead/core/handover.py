"""How a live script moves from one gateway to another, when its gateway dies, drains or is full.

A script outlives its connection. Its runner keeps all that the gateway may not have saved, and calls a script with no
gateway a *stray*. The store decides who owns the run, as ever: a claim raises the epoch, which fences the old gateway.
The new one reads the record, finds in it where the script is, and asks that runner to let it `Adopt` the script. The
runner then sends again whatever the record lacks, and the script notices only a wait.

A script is named by its run and `born`, the epoch of the attempt that started it.
"""

from __future__ import annotations

from collections.abc import Sequence
from hashlib import sha256
from typing import NamedTuple

from lookahead.core.messages import Part
from lookahead.core.wire import record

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
    local: bool  # As in `Assign`.


@record
class Synced(NamedTuple):
    """In an `Envelope`. All that came before `Sync` is saved."""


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
    """The script is this gateway's. These are the calls of which the record may have only the start."""

    reading: tuple[str, ...]  # The script has read the start, and waits for the rest.
    restoring: tuple[str, ...]  # The rest comes in a `Restore`.
    left: tuple[str, ...]  # The script has hung up.
    answered: tuple[str, ...] = ()  # Apart from those, its latest side effects. A store that has gone back lacks some.
    unsaved: tuple[tuple[Part, ...], ...] = ()  # What it has read of each stream, and the record may lack.


@record
class Restore(NamedTuple):
    """Save these parts of a call that an earlier gateway made or granted. Answered by `Kept`."""

    parts: tuple[Part, ...]
    effect: bool


@record
class Sync(NamedTuple):
    """Answered by `Synced`, so that the runner can forget what it has kept for another gateway."""


def seal_of(entries: Sequence[bytes]) -> bytes:
    """A digest of the last of a trail's entries."""
    return sha256(entries[-1]).digest() if entries else b""
