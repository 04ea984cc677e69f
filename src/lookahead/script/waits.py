"""Tells the ledger how the script may have waited for a write to take effect, whatever it waited with."""

from __future__ import annotations

from resource import RUSAGE_SELF, getrusage
from time import monotonic

from lookahead.core.identity import NOWHERE
from lookahead.script import origin

TYPE_CHECKING = False
if TYPE_CHECKING:
    from lookahead.core.messages import Call
    from lookahead.script.journal import Journal

_LONG = 0.02


def _used() -> tuple[float, int]:
    usage = getrusage(RUSAGE_SELF)
    return usage.ru_utime + usage.ru_stime, usage.ru_nvcsw


class Waits:
    def __init__(self, journal: Journal) -> None:
        self._journal = journal
        self._left: tuple[float, float, int] | None = None

    def left_call(self) -> None:
        if self._journal.ledger.writes:
            self._left = monotonic(), *_used()

    def entered_call(self) -> None:
        """A long gap since the last is a wait if the script worked or blocked in it, not if it only lacked a core."""
        left, self._left = self._left, None
        if left and (gap := monotonic() - left[0]) >= _LONG:
            cpu, blocks = _used()
            has_worked = cpu - left[1] >= _LONG
            has_blocked = blocks > left[2] and not (has_worked and gap < 2 * (cpu - left[1]))
            if has_worked or has_blocked:
                self._journal.wait(has_blocked, surprise=True)

    def next_key(self, asked: str, reads: tuple[str, ...], call: Call) -> str:
        follows_write = reads and self._journal.ledger.last_write(reads)
        place = (call.tool, call.line, origin.stack()) if follows_write else NOWHERE
        return self._journal.next_key(asked, reads, place)
