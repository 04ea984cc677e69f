"""The messages that carry packs: pieces of a run's folder, which are too large for its record. See `workspace`.

A script sends `SavePack` and `FetchPack` to its runner, and gets a `reply`. The runner compresses the data, and
adds which run it is for. So a script can reach no other run's packs. The run's gateway encrypts and stores them.
"""

from __future__ import annotations

from lookahead.core.messages import Failure, Part
from lookahead.core.tuples import NamedTuple
from lookahead.core.wire import record

PACK_BYTES = 1 << 20
MOST_IN_FLIGHT = 8  # The requests of one script that may be unanswered.
MAX_RUN_BYTES = 16 << 30  # Of new content, over all of a run's commands.


@record
class SavePack(NamedTuple):
    key: str  # A digest of its content, in hex.
    data: bytes


@record
class FetchPack(NamedTuple):
    key: str


def reply(key: str, data: bytes = b"", error: str = "") -> Part:
    """Make the answer to either. A pack that has been saved has no data. An `error` is final."""
    return Part(key, 0, data, True, None, Failure("ours", error) if error else None)


@record
class PackRequest(NamedTuple):
    run: str
    attempt: int
    key: str
    data: bytes | None  # None to fetch it.


@record
class PackAnswer(NamedTuple):
    run: str
    attempt: int
    key: str
    is_fetch: bool
    data: bytes = b""
    error: str = ""
