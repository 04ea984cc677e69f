"""What the sessions of one process share: a runner, or the helper of a local run."""

from __future__ import annotations

import asyncio
from typing import Protocol

from lookahead.calls.bulk import Bulk
from lookahead.calls.history import History
from lookahead.calls.holdings import Holdings
from lookahead.calls.likeness import Answers
from lookahead.upstream.client import Upstream


class Hosted(Protocol):
    """A session, as its home sees it."""

    epoch: int

    def detach(self) -> None: ...


class Chores:
    def __init__(self) -> None:
        self.tasks: set[asyncio.Task[None]] = set()

    def watch(self, task: asyncio.Task[None]) -> asyncio.Task[None]:
        """Keep a task alive until it ends, or its owner closes."""
        self.tasks.add(task)
        task.add_done_callback(self.tasks.discard)
        return task


class Home(Chores):
    def __init__(self, holdings: Holdings | None = None, upstream: Upstream | None = None) -> None:
        super().__init__()
        self.holdings, self.upstream = holdings or Holdings(), upstream or Upstream()
        self.contact = self.upstream.contact
        self.sessions: dict[str, Hosted] = {}  # The latest of each run, until it has nothing left to do.
        self.answers, self.bulk, self.history = Answers(), Bulk(), History()

    async def close(self) -> None:
        """Hang up on everything."""
        for session in list(self.sessions.values()):
            session.detach()
        tasks = list(self.tasks)
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        self.upstream.close()
