"""The parts of the runtime that the adapters for files and SQLite use."""

from __future__ import annotations

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Iterator
    from typing import Any, Protocol

    from lookahead.script.boundary.fence.fence import Fence
    from lookahead.script.boundary.refusals import Refusals
    from lookahead.script.files.handle import Handle
    from lookahead.script.heir import Heir
    from lookahead.script.liaison import Liaison
    from lookahead.script.ordering.waits import Waits

    class Sums(Protocol):
        """The check of what each thread writes, in `output.sums`."""

        @property
        def is_behind(self) -> bool: ...
        def awaits_others(self) -> bool: ...
        def await_all(self) -> Iterator[None]: ...
        def pass_skipped_tool(self, step: int) -> None: ...

    class Taps(Protocol):
        """What shows that check the writes to each open file, in `output.taps`."""

        def open(self, handle: Handle) -> None: ...
        def follow(self, handle: Handle, file: Any, raw: Any) -> None: ...
        def close(self, handle: Handle) -> None: ...


class FileParts:
    # These two are built on top of the files, so they are set afterwards, before the script starts.
    sums: Sums
    taps: Taps

    def __init__(self, liaison: Liaison, fence: Fence, heir: Heir | None, refusals: Refusals, waits: Waits) -> None:
        self.steps, self.home, self.link, self.release = liaison.steps, liaison.home, liaison.link, liaison.release
        self.shares_folder = liaison.settings.in_batch  # Other runs work there at the same time.
        self.left_out = liaison.settings.left_out
        self.fence, self.heir, self.refusals, self.waits = fence, heir, refusals, waits
