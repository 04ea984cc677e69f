"""What serves one session from the far end of its line: at the run's gateway, or beside it in `lookahead run`."""

from __future__ import annotations

import asyncio

from lookahead.calls.claims import Claims
from lookahead.calls.debt_line import DebtClerk
from lookahead.calls.hub import Hub
from lookahead.calls.line import Line
from lookahead.calls.saving import Scribe
from lookahead.core.nodes import AwaitStream
from lookahead.quota.fairness import Owner


class Counterpart:
    def __init__(self, hub: Hub, line: Line, run: str, epoch: int, owner: Owner) -> None:
        self.hub, self.line, self.run, self.epoch, self.owner = hub, line, run, epoch, owner
        self.scribe = Scribe(hub, line, run, epoch)
        self.detached = False
        self.claims = Claims(hub, line, run, owner)
        DebtClerk(hub, line, run)
        line.answer(AwaitStream, lambda _: asyncio.sleep(0, ()))  # A gateway, which has relays to ask, replaces this.

    def detach(self) -> None:
        """The script has ended, or has left for another gateway."""
        self.detached = True
        self.claims.close(has_run_ended=self.scribe.ended.done() and self.scribe.ended.result() is not None)
