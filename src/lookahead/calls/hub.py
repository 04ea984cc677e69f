"""What serves sessions from the far end of their lines: the quotas, and the way to the store.

A gateway has one. So has a local run, whose hub is the home of its session too.
"""

from __future__ import annotations

import asyncio
from collections.abc import Callable, Mapping

from lookahead.calls.home import Home
from lookahead.calls.providers import Providers
from lookahead.calls.saver import Saver
from lookahead.quota.limit import Limit
from lookahead.store.base import Store
from lookahead.store.debt import Debts
from lookahead.store.record import Span


class Hub(Providers, Home):
    def __init__(
        self,
        store: Store,
        limits: Mapping[str, Limit],
        may_send: Callable[[], bool] = lambda: True,
        on_wait: Callable[[str], None] | None = None,
        lanes: int = 1,
        newcomers: int = 2,
    ) -> None:
        """Nothing starts while `may_send` is false: call `reopen` after it turns true.

        `on_wait` gets the name of a quota that something has to wait for. `lanes` writes go to the store at once.
        `newcomers` is as in `Quota`.
        """
        super().__init__(limits, may_send, on_wait, newcomers)
        self.store = store
        self.saved_seconds = 0.0  # The headway of all its runs.
        self.store_lead: float | None = None  # Of the store's wall clock over this machine's monotonic one.
        self.opened: str | None = None  # As `core.addresses.opened_to_teams` gives it.
        self.debts: Debts | None = None
        self.debt_looks: dict[str, asyncio.Future[bool] | None] = {}  # By creditor: see `debt_line`.
        self.on_span: Callable[[str, Span], None] | None = None
        self.saver = Saver(store, self.counters, lanes)

    def count(self, run: str, span: Span) -> None:
        counters: dict[str, float] = self.counters  # type: ignore[assignment]
        counters[f"calls_{span.fate}"] += 1
        counters[f"{span.fate}_seconds"] += span.ended - span.started
        counters[f"{span.fate}_tokens"] += span.tokens
        counters["save_seconds"] += span.saving
        if span.waited:
            counters["needed_waited"] += 1
            counters["needed_waited_behind_guess"] += span.behind_guess
            counters["needed_wait_seconds"] += span.waited
        if self.on_span:
            self.on_span(run, span)

    async def close(self) -> None:
        """Hang up on everything, and save nothing more."""
        await super().close()
        self.saver.close()
