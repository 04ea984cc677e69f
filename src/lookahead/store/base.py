"""What a session asks of a store. A run's record is a set of rows, each written once."""

from __future__ import annotations

from collections.abc import Collection, Sequence
from enum import IntEnum
from typing import Any, NamedTuple, Protocol

from lookahead.core.limits import PASSED
from lookahead.core.messages import Park
from lookahead.core.wire import record


class Kind(IntEnum):
    """What a row holds. `store.record` makes and reads them."""

    TRAIL = 1  # number: the index of its first entry.
    RESULT = 2  # One part of a call that may be prefetched. key: the call's. number: the part's.
    INTENT = 3  # A side effect is about to start. key: the call's. number: the sender's epoch.
    OUTPUT = 4  # key: "1" or "2". number: the offset in that stream. data: the bytes.
    TIMELINE = 5  # key: the epoch. number: counts that epoch's rows, or is -1 for what died with its runner.
    OUTCOME = 6  # One part of a side effect's result, laid out like RESULT.
    UNSENT = 7  # Takes back the INTENT with this key and number: it never started, and never will.
    PLACE = 8  # Where a script was started. It is saved before anything that the script sends. number: the epoch.
    GONE = 9  # Every process of the script with this number has ended. data: when its runner said so, in Unix time.
    LOOSE = 10  # A `Loose` range of standard output. key: its end. number: its start.
    SETTLED = 11  # An operator has settled the run, so some of its output may be superseded. number: the epoch.
    # With a side effect's key: an operator has said that the relay which had it is gone too.
    WARNED = 12  # An operator was told that a script or a node had outlived this park. number: the epoch.
    # With a side effect's key, and its sender's epoch: its relay was silent at the park, so such a warning is due.
    LEFT = 13  # One part of a stream that a gateway read to its end after it had lost the run, laid out like RESULT.
    CARRIER = 14  # The relay that has a try at a call. key: the call's. number: as in `record.carrier_row`.


UNFENCED = frozenset({Kind.OUTCOME, Kind.UNSENT, Kind.GONE, Kind.WARNED, Kind.TIMELINE, Kind.LEFT})
"""The epoch does not fence the network, so what became of an intent or a script is accepted from an earlier one.

So is the timeline, since a call that ends after its attempt is still paid for. Each epoch has its own rows of it.
"""


SEALED = b"\x03"
"""Begins the data of a row that is encrypted. `store.record` has the other first bytes."""


LOCKED_SECONDS = 0.02
"""The pause before the batch of a run that was locked is tried again."""


class Unsavable(Exception):
    """The store refuses something in these batches, and always will."""


class Postponed(Exception):
    """Other transactions have locked some `runs`, whose batches are left for another try. The rest are written."""

    def __init__(self, runs: Collection[str], fenced: Collection[tuple[str, int]]) -> None:
        self.runs, self.fenced = runs, fenced


class Row(NamedTuple):
    """(run, kind, key, number) is unique. Writing a row that exists changes nothing."""

    kind: int
    key: str
    number: int
    data: bytes


@record
class Ending(NamedTuple):
    """How an attempt ended, if it did not just die."""

    code: int  # The exit code, which is 75 for a parked run. Negative for a signal.
    park: Park | None
    notes: dict[str, Any]  # The agent's account of the lookahead.

    @property
    def has_passed_limit(self) -> bool:
        """Then the run counts as finished, but goes on if it is started again with a higher limit."""
        return PASSED in self.notes


class Batch(NamedTuple):
    """One run's writes, to be made all at once or not at all. Making them twice does no harm.

    If `epoch` is no longer the run's, only rows of the `UNFENCED` kinds are written: none if it is a deleted run's, and
    no outcome whose intent has been taken back or followed by another. A writer that never owned it negates `epoch`.
    """

    run: str
    epoch: int
    rows: Sequence[Row]
    forget: Sequence[str] = ()  # Delete the RESULT rows of these keys. No batch both forgets a key and adds to it.
    ending: Ending | None = None  # Marks the run finished or parked, and leaves its epoch as it is.
    may_postpone: bool = False  # If its run is locked, the store raises `Postponed` and does not wait.


@record
class Run(NamedTuple):
    """What `list` and `show` say about a run. Times are Unix times."""

    id: str
    script: str
    args: tuple[str, ...]
    state: str  # queued, running, finished, parked, interrupted, cancelled or failed
    epoch: int  # Raised for each attempt.
    submitted: float
    ended: float | None = None
    ending: Ending | None = None
    submitter: str = ""
    priority: int = 0
    starts: int = 0  # How often a runner has started its script, if that is recorded.
    base: int = 0  # Epochs up to this one belonged to deleted runs with the same id.
    turn: str = ""  # On a cluster, changes whenever an operator resumes it, and differs between runs with one id.
    restored: float | None = None  # When the store was last restored, if that was after the submit. Lists lack it.
    restored_from: str = ""
    has_lost_record: bool = False  # It may have done more than its record says. Lists lack this too.
    waiting: str = ""  # Why it cannot start, or make its next model call, if that is its team's budget.

    @property
    def attempts(self) -> int:
        """On a cluster, the epoch also rises when a live script moves to another gateway."""
        return self.starts or self.own_epochs

    @property
    def own_epochs(self) -> int:
        return self.epoch - self.base


class Store(Protocol):
    async def write(self, batches: Sequence[Batch]) -> Collection[tuple[str, int]]:
        """Save these for good, and return the (run, epoch) of those that were fenced.

        No two have the same run and epoch. After any exception but `Unsavable`, the same batches are written again,
        or those that it names if it is `Postponed`.
        """

    async def rows(self, run: str, kinds: Collection[Kind] = tuple(Kind)) -> Sequence[Row]:
        """A run's saved rows, in any order."""
