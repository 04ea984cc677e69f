"""What the agent and the processes of lanes say to each other. Each process has its own connection."""

from __future__ import annotations

from typing import NamedTuple

from lookahead.core.messages import Call, Part, Request
from lookahead.core.wire import record

KEEPER, LEADER, CHECKER = "keeper", "leader", "checker"
"""Roles in `Joined`. A lane's role is the key of its first call."""
EARLY_KEEPER = "early keeper"
"""The role of a keeper that was forked while the script waited for an answer."""


@record
class Asked(NamedTuple):
    """From a process that has come to a request which may start early. It waits for `Answered`."""

    key: str
    call: Call
    request: Request
    cpu: float  # Since its last message.
    megabytes: float  # That it no longer shares with the process it was forked from.
    place: int = 0  # Stands for the stack from which the request comes.
    is_certain: bool = False  # A loop with no way out has come round to it from the request before.


@record
class Awaits(NamedTuple):
    """From a process that has come to an errand. It waits for `Answered`, which has no parts if there is no outcome."""

    key: str
    call: Call
    packed: bytes


@record
class Halted(NamedTuple):
    """From a process that can run no more of the script."""

    line: str  # FILE:LINE, if it is known.
    reason: str


@record
class Answered(NamedTuple):
    """To that process: go on with this answer."""

    parts: tuple[Part, ...]
    leaves_lane: bool = False  # The leader first forks a lane, which gets an answer of its own.


@record
class OpenLane(NamedTuple):
    """To the keeper: make the connection for the leader's next lane, since the leader's sandbox has no network."""

    key: str
