"""What a `Client` needs from the place where runs are kept."""

from __future__ import annotations

from collections.abc import Collection, Iterator, Sequence
from typing import TYPE_CHECKING, NamedTuple, Protocol

if TYPE_CHECKING:
    from lookahead.core.messages import Output
    from lookahead.core.settings import Settings
    from lookahead.store.base import Kind, Run
    from lookahead.store.batches import BatchStatus, RowResult
    from lookahead.store.record import Record


class Origin(NamedTuple):
    """How a run was started."""

    script: str
    args: tuple[str, ...]
    settings: Settings


class Backend(Protocol):
    def runs(self, limit: int, state: str | None) -> Sequence[Run]: ...
    def run(self, run: str) -> Run: ...
    def record(self, run: str, kinds: Collection[Kind]) -> Record: ...
    def checkout(self, run: str, folder: str) -> Origin: ...
    def follow(self, run: str) -> Iterator[Output | Run]: ...
    def cancel(self, run: str, force: bool = False) -> None: ...
    def cancel_all(
        self, state: str | None, submitter: str | None, script: str | None, force: bool
    ) -> Sequence[str]: ...
    def delete(self, run: str) -> None: ...
    def prune(self, seconds: float, states: Sequence[str], submitter: str | None, dry: bool) -> dict[str, int]: ...
    def resume(self, run: Run, entry: bytes | None, force: bool = False) -> None:
        """Start another attempt, unless one has begun since `run` was read. `entry` is first added to the trail."""


class BatchBackend(Protocol):
    """Those that change a batch are given it as it was last read, and leave alone one that has been resumed since."""

    def status(self, name: str) -> BatchStatus: ...
    def newest(self, limit: int) -> Sequence[BatchStatus]: ...
    def cancel(self, batch: BatchStatus, force: bool) -> None: ...
    def resume(self, batch: BatchStatus) -> None: ...
    def delete(self, batch: BatchStatus) -> None: ...
    def results(self, batch: BatchStatus, outcomes: Collection[str], whole: bool) -> Iterator[RowResult]:
        """The rows that have one of these outcomes, in order. Unless `whole`, they may lack output and tokens."""
