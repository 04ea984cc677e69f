"""What an operator has said about the parks of earlier attempts."""

from __future__ import annotations

from lookahead.record.trail import Settled, Spent

TYPE_CHECKING = False
if TYPE_CHECKING:
    from lookahead.record.past import Past
    from lookahead.script.journal import Journal


class Settlements(dict[str, Settled]):
    """The settlements that hold in this attempt, by the key of their park."""

    def __init__(self, past: Past, journal: Journal) -> None:
        super().__init__(past.settled)
        self._journal = journal
        self.call_ids: dict[str, str | None] = {}  # Of the calls that replay has passed as done.
        self.correctable = past.doubted  # The last one that is settled as done, until a side effect follows it.

    def is_allowed(self, key: str) -> bool:
        """Tell whether a park with this key has been settled as not done, which lets the run go ahead."""
        return key in self and not self[key].done

    def is_done(self, key: str) -> bool:
        """Tell whether a park with this key has been settled as done."""
        return key in self and bool(self[key].done)

    def allow(self, key: str) -> None:
        """Settle a key as not done, for a user who has said in advance that its step may be repeated."""
        self[key] = settled = Settled(key, False, "", 0)
        self._journal.add(settled)

    def spend(self, key: str) -> None:
        """Record that a settlement has been acted on, so that it does not cover another crash."""
        self._journal.add(Spent(key))
