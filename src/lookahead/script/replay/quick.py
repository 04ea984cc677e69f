"""Tools that are quick and only compute. Running one again on replay costs less than recording it."""

from __future__ import annotations

from lookahead.purity import closed
from lookahead.record.trail import Passed

TYPE_CHECKING = False
if TYPE_CHECKING:
    from lookahead.core.marks import Tool
    from lookahead.script.journal import Journal
    from lookahead.script.replay.position import Scope


class QuickTools:
    """Which calls were passed over depends on their timing, so the trail has their number between each two steps."""

    def __init__(self, journal: Journal, root: Scope, recorded: dict[int, int]) -> None:
        self._journal, self._root, self._recorded = journal, root, recorded
        self._stretch = self._calls = 0
        self.thread: int | None = None  # The thread inside an unrecorded quick tool, or None.

    def passes(self, tool: Tool, is_quick: bool) -> bool:
        """Whether to run this call of the script's as plain code."""
        if self._stretch != self._root.stretch:
            self._stretch, self._calls = self._root.stretch, 0
        if self._calls < self._recorded.get(self._stretch, 0):
            is_quick = closed.is_closed(tool)
        elif self._root.replaying:
            return False
        self._calls += is_quick
        return is_quick

    def note(self) -> None:
        """Record how many calls have been passed over. Call this before anything else is recorded."""
        stretch, calls = self._stretch, self._calls
        if calls and calls > self._recorded.get(stretch, 0):
            self._recorded[stretch] = calls
            self._journal.add(Passed(stretch, calls))
