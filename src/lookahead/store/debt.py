"""What a session asks of a ledger of stored guesses. `debts` is a cluster's, and `local_debts` a machine's."""

from __future__ import annotations

from math import inf
from typing import NamedTuple, Protocol

from lookahead.core.wire import record

KEEP_SECONDS = 30 * 86400.0
MOST_AT_ONCE = 256


@record
class Debt(NamedTuple):
    """An answer that a provider has stored for a guess. It has to be deleted unless the script uses it."""

    name: str  # 32 hexadecimal digits.
    creditor: str  # A digest of the team, the route and the credentials, which are never saved.
    run: str
    epoch: int
    key: str
    stored_id: str
    age: float = inf  # The seconds since it was entered, if it was found abandoned.


class Debts(Protocol):
    def enter(self, debt: Debt, is_unwanted: bool) -> None:
        """Add a debt, or note that its guess has been given up."""

    def remove(self, debt: Debt, is_used: bool) -> None:
        """Forget a debt, since its answer is deleted or `is_used`. Call it before a used answer is saved."""

    def leave(self, debt: Debt) -> None:
        """Leave an unwanted answer for a later run to delete."""

    async def abandoned(self, creditor: str) -> list[Debt]:
        """Return some debts whose answers no run can use. `remove` or `leave` each."""
