"""What a runner and a gateway say to each other. Every runner keeps one connection to every gateway.

An attempt is one go at a run, named by the run's id and an epoch. It lives on one connection. Its script may live on
for the next attempt: see `core.handover`.
"""

from __future__ import annotations

from typing import Any, NamedTuple

from lookahead.core.effort import Effort
from lookahead.core.handover import Gone
from lookahead.core.job import Job
from lookahead.core.learning import Known, Lesson
from lookahead.core.messages import Loose, Part
from lookahead.core.wire import record

BEAT_SECONDS = 0.5
SILENT_SECONDS = 2.0  # A runner not heard for this long gets no slots for guesses, and no new runs.
# After a silence between these two, with no `Behind` either, the gateway hangs up, and the runs start elsewhere.
# It does so after `SILENT_SECONDS` already if the runner is absent, as `core.presence` means it.
SOONEST_LOST_SECONDS, LOST_SECONDS = 3.0, 8.0
ABANDON_SECONDS = 10.0  # A runner hangs up on a gateway that it has not heard for this long, and calls again.
TRYOUT = 0  # The epoch of an attempt that only tries whether a live run can be replayed: see `runner.tryout`.
DRAINING_FILE = "draining"  # In its data folder, a runner that drains lists the runs that it is waiting for.


# From the runner.


@record
class Hello(NamedTuple):
    """The first message."""

    name: str
    machine: str  # `core.machine.identity()`. A gateway sends a script's loopback requests only from its machine.
    capacity: int  # Scripts at once, from all gateways together.
    boot: str = ""  # Names this life of the runner's process.
    cores: float = 1.0  # That it may use, together with the other runners of its machine.
    cores_name: int = 0  # Equal for the runners of one machine that use the same cores.
    process: tuple[Any, ...] = ()  # The fields of its `core.machine.Process`.
    disk: str = ""  # Names its data folder, which only one life of a runner can have at a time.
    zone: str = ""
    token: str = ""  # With `name` and `team`, this is its `core.membership.Identity`.
    team: str = ""
    lacks_walls: bool = False  # It cannot keep scripts apart, so it takes only the runs of its `team`, or of none.
    link: str = ""  # Names this connection: see `core.orders`.
    lacks_moat: bool = False  # It cannot obey `Assign.opened`.
    member: int = 0  # If it is a further process of that runner. Its `boot` then begins with the first one's, and a +.


@record
class Behind(NamedTuple):
    """Instead of `Hello`, and then repeated: this runner is at work, though too far behind to beat."""

    boot: str


@record
class Beat(NamedTuple):
    """Sent after `Hello`, every `BEAT_SECONDS` or on an idle link less often, and at once when draining begins."""

    running: int  # From all gateways together.
    draining: bool = False
    finishing: tuple[
        str, ...
    ] = ()  # Runs whose attempt was cut off, and for which what became of a side effect is still to come.
    capacity: int | None = None  # Replaces that in `Hello`: the runners of one machine share its memory.
    load: float = 0.0  # Threads that run or wait to, for each core of its machine. Above 1, they are waiting.
    suspects: int = 0  # Its attempts that are under suspicion: see `Assign`.
    cpu_capacity: int | None = None  # The scripts that its cores can serve just now. It refuses none for this reason.
    is_slow: bool = False  # As `core.lag` tells. It then gets runs only if no other runner has room.
    pause: float = 0.0  # While this link has no attempt, the next beat may come so many seconds later than usual.
    effort: Effort = Effort()  # Of its event loop, which has its scripts' sessions.


@record
class Evict(NamedTuple):
    """With each beat of a runner that is slow or about to be gone: these runs should start again on another."""

    runs: tuple[str, ...]


@record
class Fetch(NamedTuple):
    """Answered by `Bundle`."""

    bundle: str


@record
class Ended(NamedTuple):
    """This attempt is over without an `Exit`, and its processes are gone. The run is tried again."""

    run: str
    epoch: int
    reason: str
    blame: bool  # Whether the script may be the cause. If so, the run fails after a few of these.
    final: bool = False  # Another try would end the same way, so the run fails at once.


@record
class Outcome(NamedTuple):
    """The whole result of a granted side effect whose attempt was cut off. Any gateway takes it."""

    run: str
    parts: tuple[Part, ...]
    epoch: int = 0  # That attempt's. The outcome counts only if the call has had no intent since.


@record
class LateRows(NamedTuple):
    """What became of the calls of a script that its run has gone on without. Any gateway takes it."""

    run: str
    epoch: int  # The one that started the script.
    number: int
    rows: tuple[tuple[int, str, int, bytes], ...]
    counts: Any = None  # As in `calls.saving`.


@record
class FilePiece(NamedTuple):
    """Of the files that a script made: see `core.kept`. Any gateway takes it, and answers `FilePieceKept`."""

    run: str
    attempt: int
    number: int
    data: bytes


@record
class Usage(NamedTuple):
    """In an `Envelope`. What has been learnt about the script, for the next runs of the same program."""

    imports: tuple[str, ...] = ()  # Libraries that it imported, and that could have been warm.
    cores: float | None = None  # Its CPU time over its running time, once it has ended.
    safe_places: tuple[str, ...] = ()  # As in `runner.habits`, once it has ended well.
    unsafe_places: tuple[str, ...] = ()  # As soon as it has printed or acted during a stream from one.
    branches: dict[str, tuple[float, float]] = Lesson().branches  # As in `Lesson`, once it has ended.
    was_chain: bool | None = None  # Likewise.


@record
class Resting(NamedTuple):
    """In an `Envelope`, with a beat: the script has used no CPU since the last, and is in no call."""


@record
class Doing(NamedTuple):
    """In an `Envelope`: how far the script has got, for `gateway.runs.witness`."""

    reads: int = 0  # Calls so far that are no side effects. A replay asks for them all again.
    progress: int = 0  # As in `record.steps`.
    is_waiting: bool = False  # For the answer to a request.
    has_news: bool = False  # It has printed or done something that no earlier attempt had saved.
    quotas: tuple[str | None, ...] = ()  # Those that it has needed.


@record
class AwaitOutcome(NamedTuple):
    """A question, as are the next three. `gateway.runs.outcomes` answers this and the next two."""

    key: str
    epoch: int


@record
class AwaitAlone(NamedTuple):
    pass


@record
class AwaitStream(NamedTuple):
    """Its answer is the parts from `first` on that a relay has read for an earlier script, or none if it never will."""

    key: str
    first: int = 0
    least: int = 1  # It waits until so many have come in all, or the last.


@record
class DropStream(NamedTuple):
    """No question. The script has hung up on such a call."""

    key: str


@record
class TryOut(NamedTuple):
    """Could the run be resumed on another runner? The answer is None if none can tell just now."""


@record
class Verdict(NamedTuple):
    """In an `Envelope`, from the runner that has tried that."""

    may_move: bool
    obstacle: str = ""


class Why:
    """The reasons for which a script leaves its gateway."""

    EVICTED, STREAM_CUT, OUT_OF_BUDGET, HANDED_OVER = "evicted", "stream cut", "out of budget", "handed over"


@record
class Quit(NamedTuple):
    """In an `Envelope`: the script has stopped where that does no harm. Only one that is handed over lives on."""

    why: str


# From the gateway.


@record
class Alive(NamedTuple):
    """Sent every few seconds."""

    wants_beat: bool = False  # The gateway has to know at once whether it is in touch.


@record
class Saved(NamedTuple):
    """Just before an `Assign`: all that earlier attempts wrote to one stream, if they wrote anything."""

    stream: int
    data: bytes
    loose: tuple[Loose, ...] = ()


@record
class Inquire(NamedTuple):
    """Answered by `Gone`, if the runner has no process of this script."""

    run: str
    born: int


@record
class SavedRows(NamedTuple):
    """Just before an `Assign`: some of the rows that the session needs to replay the run's calls."""

    rows: tuple[tuple[int, str, int, bytes], ...]


@record
class Depart(NamedTuple):
    """In an `Envelope`: `Quit` for this reason, if and when that does no harm."""

    why: str


@record
class Ration(NamedTuple):
    """In an `Envelope`: whether the session may start guesses. It may with each new gateway."""

    may_guess: bool


@record
class ShowFlights(NamedTuple):
    """A question, for the web page. Its answer is the spans of the calls in flight, once the others are saved."""


@record
class Assign(NamedTuple):
    """Start an attempt. Any attempt at this run with a lower epoch is revoked."""

    run: str
    epoch: int
    job: Job
    env: dict[str, str]
    quotas: dict[str, tuple[Any, ...]]  # The fields of each `config.Quota`, as the gateway knows them.
    trail: tuple[bytes, ...]
    written: tuple[tuple[int, str], ...]  # For streams 1 and 2: how many bytes are saved, and their SHA-256 in hex.
    local: bool  # Whether the gateway has the script's loopback.
    suspect: bool = False  # This script may be what killed its last runner. That holds until `Cleared`.
    cores: float = 0.0  # That it is expected to keep busy.
    store_time: float | None = None  # By the store's clock, which tells a resumed script how long it was down.
    is_alone: bool = False  # All of the run's earlier scripts are known to have ended.
    opened: str | None = None  # If the script may reach only public addresses and these networks: see `core.addresses`.
    known: Known = Known()  # Of the job's program.


@record
class Prepare(NamedTuple):
    """Get the folder, packages and interpreter of this job ready, in case one of its runs has to resume here."""

    job: Job
    env: dict[str, str]


@record
class Cleared(NamedTuple):
    """In an `Envelope`. The script has got past the point at which its last runner died."""


@record
class FilePieceKept(NamedTuple):
    run: str
    attempt: int
    number: int


@record
class Bundle(NamedTuple):
    hash: str
    data: bytes | None  # None if the store has no such bundle.


@record
class Revoke(NamedTuple):
    """End any attempt at this run up to this epoch, whichever gateway assigned it."""

    run: str
    epoch: int


@record
class OutcomeKept(NamedTuple):
    run: str
    key: str
    epoch: int = 0  # That of `LateRows`, minus that of an `Outcome`, or the `born` of a `Gone`.


def receipt_for(news: Outcome | Gone | LateRows) -> OutcomeKept:
    if isinstance(news, LateRows):
        return OutcomeKept(news.run, f"#{news.number}", news.epoch)
    if isinstance(news, Gone):
        return OutcomeKept(news.run, "", news.born)
    return OutcomeKept(news.run, news.parts[0].key, -news.epoch)


# Both ways.


@record
class Envelope(NamedTuple):
    """A message on the line between a script's session and its gateway: see `calls.line`."""

    run: str
    epoch: int
    message: Any
