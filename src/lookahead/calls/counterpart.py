"""What serves one session from the far end of its line: at the run's gateway, or beside it in `lookahead run`."""

from __future__ import annotations

from lookahead.calls.hub import Hub
from lookahead.calls.line import Line
from lookahead.quota.fairness import Owner


class Counterpart:
    def __init__(self, hub: Hub, line: Line, run: str, epoch: int, owner: Owner) -> None:
        self.hub, self.line, self.run, self.epoch, self.owner = hub, line, run, epoch, owner
        self.born = epoch  # The epoch that started the script. It is lower if the script has been adopted.
        self.detached = False

    @property
    def is_busy(self) -> bool:
        """Whether the session still has something to report here. After `detach`, the line is heard until then."""
        return False

    def open(self, is_new: bool) -> None:
        """A runner has been chosen, and the line has its leg. A run that `is_new` has nothing in its record."""

    def mute(self, is_silent: bool) -> None:
        """The runner has gone silent, or is back."""

    def detach(self) -> None:
        """The script has ended, or has left for another gateway."""
        self.detached = True
