"""The trail: the ordered record of what a script did and was told, from which a resume replays it.

A step is a tool call, an HTTP exchange, or a process or socket opened outside any tool. Steps are
numbered from 1, and each lies inside a parent: the tool call in progress, or 0 for the script itself.
"""

from __future__ import annotations

from collections import namedtuple
from typing import Any

import msgpack

VERSION = 1

TOOL, HTTP, OUTSIDE = "tool", "http", "outside"
"""The kinds of step."""

RERUN, SKIP, LOST = "rerun", "skip", "lost"
"""What replay does with a finished body: run it against its saved exchanges, restore its outcome, or neither."""

# These are untyped named tuples because every run pays for creating them, and typed ones cost twice as much.
Start = namedtuple("Start", "version seed hash_seed script args folder")
Step = namedtuple("Step", "number parent ordered kind name asked shown line key write")
"""`ordered` is false on another thread. `asked` is a digest, `shown` a summary. `write` is 0 for a read."""
Touch = namedtuple("Touch", "step outside")
"""A body is about to change something other than by HTTP, in the run's folder or outside it."""
End = namedtuple("End", "step plan legs note check interrupted")
"""`legs` has a `Leg` for each stretch that the body ran. For a `LOST` body, `note` says what cannot be saved,
and `check` is a digest of its value."""
Leg = namedtuple("Leg", "outcome prints files")
Content = namedtuple("Content", "digest base tail")
"""A file's content: that of `base`, then `tail`."""
Input = namedtuple("Input", "step stretch kind value")
"""A clock reading or the like, after `stretch` steps inside `step`. On other threads `stretch` is -1."""
Tally = namedtuple("Tally", "method args")
"""A change to the ledger."""
Settled = namedtuple("Settled", "key done value status")
Spent = namedtuple("Spent", "key")
"""The settlement of `key` has been acted on, so it does not cover another crash."""

_KINDS: tuple[Any, ...] = (Start, Step, Touch, End, Content, Input, Tally, Settled, Spent)
_TAGS = {kind: tag for tag, kind in enumerate(_KINDS)}
_pack = msgpack.Packer(unicode_errors="surrogatepass").pack


def encode(entry: Any) -> bytes:
    data: bytes = _pack((_TAGS[type(entry)], entry))
    return data


def decode(data: bytes) -> Any:
    tag, fields = msgpack.unpackb(data, use_list=False, strict_map_key=False, unicode_errors="surrogatepass")
    return _KINDS[tag](*fields)


def settlement(key: str, done: bool, value: object = None, status: int = 200) -> bytes:
    """The entry that frees a run parked on `key`.

    If the side effect was done, `value` is what its tool returns, or the body of its HTTP response.
    """
    import json

    return encode(Settled(key, done, value if isinstance(value, bytes) else json.dumps(value), status))
