"""How a gateway has a runner send a script's prefetchable request, so that the call outlives the gateway.

The gateway gives a try its slot, and orders the runner to `Send` it. The runner passes on each part that `Came`. The
gateway judges and saves the parts as if it had read them itself, and the script sees none before that.

An order has a number on its *link*, which is one connection between the two nodes. The slot stays with that link until
the try has ended, even if the script moves and another gateway takes the rest of the parts. So whoever has to know what
a lost link still holds asks the runner for a `Recount`.
"""

from __future__ import annotations

from typing import NamedTuple

from lookahead.core.messages import Call, Part, Request
from lookahead.core.wire import record

# What `Steer` can say.
NEEDED = "needed"  # The script has reached this guess.
READ_ON = "read on"  # This answers a `Came` that `waits`.
DRAIN = "drain"  # Nobody wants the answer, but the gateway has to see it end.
HANG_UP = "hang up"
LET_GO = "let go"  # This gateway wants no more parts. The script's next gateway may.


def link_name(disk: str, boot: str, number: int) -> str:
    """Name a runner's connection. `disk` and `boot` are as in `Hello`."""
    return f"{disk}/{boot}/{number}"


def try_name(link: str, number: int) -> str:
    """Name a try by its order. No other has that name, and every gateway that goes on with it knows it by that."""
    return f"{link}/{number}"


def disk_of(link: str) -> str:
    return link.split("/")[-3]


def boot_of(link: str) -> str:
    return link.split("/")[-2]


# From the gateway.


@record
class Send(NamedTuple):
    """Send the request that this attempt has under this key. If it has none any more, the answer is `Landed`."""

    number: int
    run: str
    epoch: int
    key: str
    quota: str
    is_early: bool
    drain_seconds: float  # Until what age to read a stream that nobody wants, or 0 if a hang-up frees its slot.
    patience: float | None  # A longer read timeout for the connection. The script's own then gives an `Overran`.
    is_metered: bool = False  # It counts against a rate, so the gateway wants to hear that it has `Left`.


@record
class Steer(NamedTuple):
    number: int
    how: str


@record
class Accepted(NamedTuple):
    """In an `Envelope`. It stands for `Arrived`, with a part of the key's latest try, which the runner still has."""

    key: str
    part: int
    last: bool
    ahead: float


@record
class Recount(NamedTuple):
    """Close this link if it is open, and answer `Counted`. Any gateway may ask."""

    link: str


# From the runner.


@record
class Left(NamedTuple):
    """The request has been written. A runner of an earlier release does not say so."""

    number: int


@record
class Came(NamedTuple):
    number: int
    part: Part
    waits: bool = False  # It is a large guess, which is read no further until `READ_ON` or `NEEDED`.


@record
class Overran(NamedTuple):
    """The server has been silent for the script's read timeout. The connection stays open."""

    number: int


@record
class Landed(NamedTuple):
    """This try has ended, or was never sent, and its last part will not come on this link."""

    number: int


@record
class Counted(NamedTuple):
    link: str
    flying: dict[int, str]  # The quota of each of the link's orders that is still in flight.
    has_died: bool = False  # The link was an earlier life's. Its connections are closed, and nothing more is known.


@record
class Flying(NamedTuple):
    """In an `Envelope`, after `Rejoined`: a try that an earlier gateway ordered. Its other parts follow as `Came`."""

    number: int  # Negative, since the runner has chosen it.
    key: str
    call: Call
    request: Request
    age: float
    began_early: bool
    is_needed: bool
    seen: tuple[Part, ...]  # The script may have read these, so the call can have no other answer.
    name: str = ""  # Its `try_name`.
