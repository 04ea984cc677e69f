"""The trail: the ordered record of what a script did and was told, from which a resume replays it.

A step is a tool call, an HTTP exchange, another crossing of the process's boundary, or something unrecorded that was
sent outside any tool. Steps are numbered from 1, and each lies inside a parent: the tool call in progress, or 0 for the
script itself.

An entry is stored as its tag and its fields. A tag is never used again, and a new field goes last, with a default.
"""

from __future__ import annotations

from lookahead.core.messages import Failure, Head, Part
from lookahead.core.tuples import NamedTuple
from lookahead.process.own_libraries import msgpack

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Sequence
    from typing import Any

VERSION = 5
NO_VALUE: Any = ...  # For a settlement.

TOOL, HTTP, CROSSING, OUTSIDE = "tool", "http", "crossing", "outside"
"""The kinds of step."""

CANCELLED = "cancelled"
"""Begins the kind of an input that says whether a job was cancelled. Settled as not done, it drops those so far."""

RERUN, SKIP, LOST = "rerun", "skip", "lost"
"""What replay does with a finished step: run it against the record, give its saved outcome, or neither."""

Print = tuple[int, str | bytes | None]
"""Where it went, and what, or None for a flush. The place is 0 to 3 for `sys.__stdout__`, `sys.__stderr__`,
`sys.stdout` and `sys.stderr`, or that plus 4 for the stream's buffer, or a negated descriptor."""


class Start(NamedTuple):
    version: int
    seed: bytes
    hash_seed: str | None
    folder: str


class Step(NamedTuple):
    number: int
    parent: int
    ordered: bool  # False on another thread.
    kind: str
    name: str
    asked: str  # A digest of its arguments or its request.
    shown: str
    line: str
    key: str
    write: int  # Its number among the side effects, or 0.
    employers: tuple[int, ...] = ()  # The tool calls for which its thread was, or may have been, working.
    strand: int = 0  # The name of its thread or task.
    time: int = 0  # For a side effect, when it began, in seconds since 1970.
    replaces: int = 0  # For a call that is made anew, the number of its first step.


class Attempt(NamedTuple):
    """The run has been started again. What follows was written in this format."""

    version: int


class Strayed(NamedTuple):
    """A body is about to send something by a way that is not recorded."""

    step: int
    what: str


class Leg(NamedTuple):
    """How a crossing ended, or one stretch of a body. A generator has one for each item."""

    how: int  # As in `values`.
    outcome: bytes
    prints: Sequence[Print] = ()
    budget: int = 0  # Of the look that numbers the script's objects, to which the outcome may refer.


class End(NamedTuple):
    step: int
    plan: str
    legs: Sequence[Leg] = ()  # For a body that runs again, its result, in case it gives another.
    note: str = ""  # For a lost step, what could not be saved.
    result: int = 0  # A digest of it, or 0 if it is not to be checked.
    budget: int = 0  # Of the looks at the body's data, or 0 if there were none.
    added: int = 0  # A digest of the values that it added to that data.
    arguments: int = 0  # A digest of their content, or 0.
    interrupted: bool = False  # By Ctrl-C, or by a signal's handler that exits.
    has_asked: bool = False  # Its workers may have made calls, which running it again would repeat.


class Piece(NamedTuple):
    """A part of a crossing's outcome that the script has seen before its end."""

    step: int
    outcome: bytes


class Woke(NamedTuple):
    """Among threads or tasks, a wait has ended. Replay ends them in the same order."""

    wait: Any  # A tuple that starts with the step that it lies in, or a step whose `End` takes this place.
    strand: int


class Interrupted(NamedTuple):
    """A signal's handler raised an exception in the main thread's `nth` wait since the last step inside `step`."""

    step: int
    stretch: int
    nth: int
    steps: int  # 1 if the wait had made a step by then.
    error: bytes
    ends_run: bool  # It is Ctrl-C or an exit, which counts as a crash unless the script goes on to other steps.


class Observed(NamedTuple):
    """Something outside, or a result that the script has taken, may depend on the clock readings so far."""


class Withdrawn(NamedTuple):
    """A step that was cut short no longer counts: it is made anew, or is a read that the script no longer makes."""

    step: int


class Files(NamedTuple):
    """What the run has done with files and processes. See `notes`."""

    notes: Sequence[tuple[Any, ...]]


class Touch1(NamedTuple):
    """Format 1: a body is about to change something other than by HTTP, in the run's folder or outside it."""

    step: int
    outside: bool


class End1(NamedTuple):
    """Format 1. See `older.tool_calls`."""

    step: int
    plan: str
    legs: Sequence[Any]
    note: str
    check: str
    interrupted: bool
    rivals: tuple[int, ...] = ()


class Content(NamedTuple):
    """Format 1: a file's content: that of `base`, then `tail`."""

    digest: str
    base: str
    tail: bytes


class Elsewhere(NamedTuple):
    """Format 1: what a cluster run has done to a file outside its folder, since the last such entry."""

    kind: str
    path: str
    is_open: bool  # It may go on to change the file without saying so first.
    state: tuple[int, ...]
    news: Sequence[Any]


class Fetched(NamedTuple):
    """The whole result of a read that a local script sent by itself, with the fields of a `Part`."""

    key: str
    number: int
    data: bytes
    last: bool
    head: Any
    failure: Any
    cuts: tuple[int, ...]
    raw_from: int | None = None
    upload: tuple[int, str, bool] | None = None

    def part(self) -> Part:
        head, failure = self.head and Head(*self.head), self.failure and Failure(*self.failure)
        return Part(self.key, self.number, self.data, self.last, head, failure, self.cuts, self.raw_from, self.upload)


class Input(NamedTuple):
    """A clock reading or the like, after `stretch` steps inside `step`. On other threads `stretch` is -1."""

    step: int
    stretch: int
    kind: str
    value: object


class Passed(NamedTuple):
    """So many calls of trifling tools were run as plain code after the script's first `stretch` steps."""

    stretch: int
    calls: int


class Printed(NamedTuple):
    """So many bytes had gone to stdout before the step at `line`."""

    size: int
    digest: bytes
    medium: str
    line: str
    samples: Sequence[int]  # Up to format 3, checksums of some later texts. They are no longer used.


class Tally(NamedTuple):
    """A change to the ledger."""

    method: str
    args: tuple[object, ...]


class Settled(NamedTuple):
    key: str
    done: bool
    value: bytes | str  # Text is JSON, or empty if no value was given. Since 0.3.0, JSON ends with a newline.
    status: int

    def suits_a_command(self) -> bool:
        """Whether the value is plainly a command's outcome. Earlier releases always gave it to the command's tool."""
        if isinstance(self.value, bytes) or not self.value.endswith("\n"):
            return False
        if type(value := self.given()) is dict:
            return bool(value) and value.keys() <= {"returncode", "stdout", "stderr"}
        return type(value) is int and value == 0

    def given(self) -> Any:
        import json

        return self.value if isinstance(self.value, bytes) else json.loads(self.value or "null")


class Spent(NamedTuple):
    """The settlement of `key` has been acted on, so it does not cover another crash."""

    key: str


class Doubt(NamedTuple):
    """From here on, a resume cannot be trusted until this is withdrawn or settled. See `replay.doubts`."""

    kind: str
    reason: str
    line: str = ""


class Undoubt(NamedTuple):
    """The trail's doubt with this number, counting from 1, is withdrawn."""

    number: int


class Work(NamedTuple):
    """The value of a heavy, pure call, which the script adopted from a worker. Replay need not compute it."""

    function: str
    key: str
    value: bytes
    seconds: float


_KINDS: dict[int, Any] = {
    0: Start,
    1: Step,
    2: Touch1,
    3: End1,
    4: Content,
    5: Input,
    6: Tally,
    7: Settled,
    8: Spent,
    9: Passed,
    10: Printed,
    11: Fetched,
    12: Elsewhere,
    13: Attempt,
    14: End,
    15: Strayed,
    16: Piece,
    17: Woke,
    18: Interrupted,
    19: Files,
    20: Observed,
    21: Withdrawn,
    22: Doubt,
    23: Undoubt,
    30: Work,
}
_TAGS = {kind: tag for tag, kind in _KINDS.items()}
_pack = msgpack.Packer(unicode_errors="surrogatepass").pack


def encode(entry: Any) -> bytes:
    data: bytes = _pack((_TAGS[type(entry)], entry))
    return data


def decode(data: bytes) -> Any:
    tag, fields = msgpack.unpackb(data, use_list=False, strict_map_key=False, unicode_errors="surrogatepass")
    return _KINDS[tag](*fields)


def kind_of(data: bytes) -> type | None:
    """Without decoding it. The tag follows the byte that opens a pair."""
    return _KINDS.get(data[1]) if len(data) > 1 else None


def name_of(step: Any) -> str:
    """The key under which it is settled. A `prefetch` call may have none of its own."""
    return str(step.key or f"step.{step.number}")


def settlement(key: str, done: bool, value: object = NO_VALUE, status: int = 200) -> bytes:
    """The entry that frees a run parked on `key`.

    If the side effect was done, `value` is what its tool returns, or the body of its HTTP response.
    """
    import json

    text = "" if value is NO_VALUE else value if isinstance(value, bytes) else json.dumps(value) + "\n"
    return encode(Settled(key, done, text, status))
