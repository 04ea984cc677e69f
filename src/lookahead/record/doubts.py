"""Which of a trail's doubts are still open. `replay.doubts` says what a doubt is for."""

from __future__ import annotations

from lookahead.core.parking import DOUBT
from lookahead.record.trail import Doubt, Settled, Undoubt


class OpenDoubts:
    """Doubts are numbered from 1, in the order of the trail."""

    def __init__(self) -> None:
        self.count = 0
        self.open: dict[int, Doubt] = {}

    @property
    def key(self) -> str:
        """The key whose settlement clears all doubts so far, and none that is added later."""
        return f"{DOUBT}{self.count}"

    def take(self, entry: object) -> bool:
        """Apply an entry if it concerns doubts, and say whether it did."""
        if type(entry) is Doubt:
            self.count += 1
            self.open[self.count] = entry
        elif type(entry) is Undoubt:
            self.open.pop(entry.number, None)
        elif type(entry) is Settled and entry.key.startswith(DOUBT):
            last = int(entry.key.removeprefix(DOUBT))
            self.open = {number: doubt for number, doubt in self.open.items() if number > last}
        else:
            return False
        return True
