"""What all the sessions of one gateway share: quotas, hosts, connections and the way to the store."""

from __future__ import annotations

import asyncio
import functools
from collections import Counter
from collections.abc import Callable, Mapping
from typing import TYPE_CHECKING

from lookahead.gateway.gate import Gate
from lookahead.gateway.hosts import Host
from lookahead.gateway.prefixes import Prefixes
from lookahead.gateway.saver import Saver
from lookahead.gateway.upstream import Upstream
from lookahead.quota.limit import Limit
from lookahead.store.base import Store
from lookahead.store.record import Span

if TYPE_CHECKING:
    from lookahead.gateway.session import Session


class Hub:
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
        self.store, self.may_send = store, may_send
        self.gates = {
            name: Gate(limit, may_send, on_wait and functools.partial(on_wait, name), newcomers)
            for name, limit in limits.items()
        }
        self.unlimited = Gate(Limit(), may_send)
        self.upstream = Upstream()
        self.prefixes = Prefixes()
        self.sessions: dict[str, Session] = {}  # The latest of each run, while it has anything to hand over.
        self.tasks: set[asyncio.Task[None]] = set()
        self.counters: Counter[str] = Counter()  # Those named `..._seconds` count in floats.
        self.on_span: Callable[[str, Span], None] | None = None
        self.saver = Saver(store, self.counters, lanes)
        self._hosts: dict[str, Host] = {}
        self._sweep_at = 256

    def host(self, url: str) -> Host:
        name = url.partition("://")[2].partition("/")[0].partition("?")[0].rpartition("@")[2].lower()
        if name not in self._hosts:
            if len(self._hosts) >= self._sweep_at:
                self._hosts = {name: host for name, host in self._hosts.items() if not host.is_forgettable()}
                self._sweep_at = 256 + 2 * len(self._hosts)
            self._hosts[name] = Host(self.may_send)
        return self._hosts[name]

    def watch(self, task: asyncio.Task[None]) -> asyncio.Task[None]:
        """Keep a task alive until it ends or the hub closes."""
        self.tasks.add(task)
        task.add_done_callback(self.tasks.discard)
        return task

    def count(self, run: str, span: Span) -> None:
        counters: dict[str, float] = self.counters  # type: ignore[assignment]
        counters[f"calls_{span.fate}"] += 1
        counters[f"{span.fate}_seconds"] += span.ended - span.started
        counters["save_seconds"] += span.saving
        if span.waited:
            counters["needed_waited"] += 1
            counters["needed_waited_behind_guess"] += span.behind_guess
            counters["needed_wait_seconds"] += span.waited
        if self.on_span:
            self.on_span(run, span)

    def call_off(self) -> None:
        """Hang up on every call whose slot that frees, if it can be sent again without the script's knowing."""
        for gate in self.gates.values():
            for holder in gate.quota.holders() if gate.quota.limit.cancellable else ():
                holder.call_off()

    def reopen(self) -> None:
        for gate in (self.unlimited, *self.gates.values(), *(host.gate for host in self._hosts.values())):
            gate.stir()

    async def close(self) -> None:
        """Hang up on everything, and save nothing more."""
        for session in list(self.sessions.values()):
            session.detach()
        tasks = list(self.tasks)
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        self.saver.close()
        self.upstream.close()
