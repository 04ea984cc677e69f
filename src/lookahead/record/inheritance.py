"""What a retry inherits from the run before it, as it is stored in the retry's own trail.

That trail begins with one `Heading` and an `Item` for each lookup and side effect of the earlier run. The retry then
adds a `Choice` for each such step of its own, so a resume comes to the same choices. All three are stored as
`facts`. `bequest` writes the beginning, and `script.heir` makes the choices.
"""

from __future__ import annotations

from lookahead.core.identity import digest
from lookahead.core.tuples import NamedTuple
from lookahead.dialects import is_model_route
from lookahead.record import private

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

LOOKUP, EFFECT, MODEL, CALL = "lookup", "effect", "model", "call"
"""What an item is. A `CALL` is one of a side-effect tool. Only 86da5a3f wrote `MODEL`, for an unmarked model call."""

TAKEN, NEW, HELD = "taken", "new", "held"
"""A step has had an item's outcome, or is made afresh, or has parked the run."""

UNTELLING = "subprocess", "smtplib"
"""The crossings whose outcomes are not compared with the earlier run's. A mail server's differ each time."""

FREED = "freed"
"""In place of a role: the step that parked the run has been settled. The settlement itself is spent once it is used."""


class Heading(NamedTuple):
    earlier: str  # The id of the run that is retried.
    request: str  # A digest of the code and the options, by which a repeat of the command is known.
    may_repeat: bool  # The user has said that side effects may be made again.
    has_threads: bool
    keys: tuple[str, ...]  # Of the model calls whose results are in the retry's record.
    written: tuple[str, ...]  # The files that earlier runs changed.
    edited: tuple[str, ...]  # Those of them that they had read first.
    removed: tuple[str, ...]
    filled: tuple[str, ...] = ()  # Those that are known to have got data, unlike a lock file that was left open.
    since: int = 0  # When the first of those runs began, by the clock that stamps files.
    steps: int = 0  # The most that any of them made.


class Item(NamedTuple):
    role: str
    name: str  # These three are as in its step.
    asked: str
    shown: str
    outcome: Any  # None if it cannot be replayed.
    is_excused: bool = False  # Only an equal side effect parks for it, since a step was settled in its place.
    context: str | None = None  # As in `facts.CONTEXT`. Earlier releases noted none.


class Choice(NamedTuple):
    step: int
    role: str
    what: str
    item: int  # The item that it has used up, or -1.
    excuses: int = -1  # The item that a held step may stand for. With `FREED`, the one that it did not.


def read_item(fields: Any) -> Item:
    item = Item(*fields)
    return item._replace(role=EFFECT) if item.role == MODEL else item


def context_for(credentials: str) -> str:
    """The context of a request that has these. It stays the same if a secret variable is rotated."""
    return digest(ascii(private.cut(credentials.encode(errors="replace"))).encode())[:16]


def call_prefix(seed: bytes, earlier: str) -> str:
    """What a run's call ids begin with. A retry has the seed of the `earlier` run, and must not have its ids."""
    return digest(seed + earlier.encode(errors="surrogatepass"))[:20]


def stream_of(write: int, earlier: str) -> str:
    """The name of a side-effect tool's random stream, in a retry of the `earlier` run or else in a plain run."""
    return f"effect.{write}.{call_prefix(b'', earlier)}" if earlier else f"effect.{write}"


def is_model_call(shown: str) -> bool:
    """Whether the request of an HTTP step that is shown so went to a route which only model servers have."""
    method, _, url = shown.rpartition(" (")[0].partition(" ")
    is_ambiguous = url.endswith(("/messages", "/responses")) and not url.endswith(("/v1/messages", "/v1/responses"))
    return method == "POST" and not is_ambiguous and is_model_route(url)
