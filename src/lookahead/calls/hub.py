"""What all the sessions of one gateway share: quotas, hosts, connections and the way to the store."""

from __future__ import annotations

import asyncio
import functools
import heapq
from collections import Counter
from collections.abc import Awaitable, Callable, Iterator, Mapping
from typing import Protocol

from lookahead.calls.bulk import Bulk
from lookahead.calls.gate import Gate
from lookahead.calls.history import History
from lookahead.calls.hosts import Host
from lookahead.calls.ledger import Ledger
from lookahead.calls.prefixes import Prefixes
from lookahead.calls.saver import Saver
from lookahead.calls.scopes import Selectors
from lookahead.core.messages import Request
from lookahead.quota.congestion import Signal
from lookahead.quota.fairness import Owner
from lookahead.quota.limit import LONGEST_CALL, Limit
from lookahead.store.base import Store
from lookahead.store.debt import Debts
from lookahead.store.record import Span
from lookahead.upstream.client import Upstream

_MOST_SIGNALS = 64


class Hosted(Protocol):
    """A session, as the hub sees it."""

    run: str
    epoch: int
    owner: Owner
    detached: bool

    def detach(self) -> None: ...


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
        self.gates: dict[str, Gate] = {}
        self._on_wait, self._newcomers = on_wait, newcomers
        self.longest_call = LONGEST_CALL  # For how long a server may work on a call whose end cannot be seen.
        self.store_lead: float | None = None  # Of the store's wall clock over this machine's monotonic one.
        self.opened: str | None = None  # As `core.addresses.opened_to_teams` gives it.
        self.unlimited = Gate(Limit(), may_send)
        self.upstream = Upstream()
        self.contact = self.upstream.contact
        self.ledger: Ledger | None = None  # Only on a cluster.
        self.debts: Debts | None = None
        self.debt_looks: dict[str, Request | None] = {}  # By creditor: the request of an attempt that wants a look.
        self.prefixes = Prefixes()
        self.sessions: dict[str, Hosted] = {}  # The latest of each run, while it has anything to hand over.
        self.tasks: set[asyncio.Task[None]] = set()
        self.counters: Counter[str] = Counter()  # Those named `..._seconds` count in floats.
        self.on_span: Callable[[str, Span], None] | None = None
        self.saver = Saver(store, self.counters, lanes)
        self._hosts: dict[str, Host] = {}
        self._sweep_at = 256
        self.bulk, self.history = Bulk(), History()
        self.on_news: Callable[[], None] | None = None  # Other gateways should have the `signals` at once.
        self.on_doubt: Callable[[], Awaitable[None]] | None = None  # Returns after a fresh `hear`.
        self._me = ""
        self._others: Mapping[str, Mapping[str, Signal]] = {}
        self.declare(limits)

    def declare(self, limits: Mapping[str, Limit]) -> None:
        """Make a gate for each of these quotas that has none, and lift the limits of any other."""
        self.selectors = Selectors(limits)
        self.saved_seconds = 0.0  # The headway of all its runs.
        self.declared = limits  # Whole, where a gate has only this gateway's share.
        for name in self.gates.keys() - limits.keys():
            self.gates[name].resize(Limit())
        for name in sorted(limits.keys() - self.gates.keys()):
            on_wait = self._on_wait and functools.partial(self._on_wait, name)
            self.gates[name] = gate = Gate(limits[name], self.may_send, on_wait, self._newcomers)
            self._connect(name, gate)
            for session in self.sessions.values():
                if not session.detached:
                    gate.join(session.run, session.owner)

    def gate_for(self, quota: str | None, request: Request | None) -> tuple[Gate, Host | None]:
        """A call counts against its declared quota, or else against its host."""
        if quota is not None and quota in self.gates:
            return self.gates[quota], None
        if request is None:
            return self.unlimited, None
        host = self.host(request.url)
        return host.gate, host

    def host(self, url: str) -> Host:
        name = url.partition("://")[2].partition("/")[0].partition("?")[0].rpartition("@")[2].lower()
        if name not in self._hosts:
            if len(self._hosts) >= self._sweep_at:
                self._hosts = {name: host for name, host in self._hosts.items() if not host.is_forgettable()}
                self._sweep_at = 256 + 2 * len(self._hosts)
            self._hosts[name] = Host(name, self.may_send)
            self._connect(f"//{name}", self._hosts[name].gate)
        return self._hosts[name]

    # The congestion controllers of all gateways hear each other. A host is named `//HOST`, and a quota by its name.

    def signals(self) -> dict[str, Signal]:
        """Those that say anything, with refusals first."""
        found = {}
        for name, gate in self._providers():
            signal = gate.quota.congestion.signal(gate.now(), gate.quota.has_guesses_waiting())
            signal = signal._replace(overdrawn=gate.quota.may_be_overdrawn(gate.now()))
            if signal.alarms or signal.guessed or signal.exposed or signal.overdrawn:
                found[name] = signal
        return dict(
            heapq.nlargest(_MOST_SIGNALS, found.items(), key=lambda item: (item[1].pause, item[0] in self.gates))
        )

    def hear(self, me: str, others: Mapping[str, Mapping[str, Signal]]) -> None:
        """The latest `signals` of each other gateway. The guesses of one that is gone count as this one's."""
        gone = [signals for other, signals in self._others.items() if other not in others]
        self._me, self._others = me, others
        for name, signal in (item for signals in gone for item in signals.items()):
            if signal.guessed:
                self.recall(name, "", signal.quiet)
        for name, gate in self._providers():
            self._pass_on(name, gate)

    def recall(self, name: str, run: str, quiet: float) -> None:
        """Enter guesses that another process made until `quiet` seconds ago in the account of this host or quota."""
        if gate := self.host(f":{name}").gate if name.startswith("//") else self.gates.get(name):
            gate.quota.congestion.footprint.recall(run, gate.now(), quiet)
            gate.spread_news()

    async def confer(self) -> None:
        """Before a failure is taken for the call's own, hear whether another gateway has just begun to guess."""
        if self.on_doubt and self._others:
            await self.on_doubt()

    def _providers(self) -> Iterator[tuple[str, Gate]]:
        yield from self.gates.items()
        yield from ((f"//{name}", host.gate) for name, host in self._hosts.items())

    def _connect(self, name: str, gate: Gate) -> None:
        gate.quota.congestion.is_shared = self.on_news is not None
        gate.on_news = lambda: self.on_news() if self.on_news and self._others else None
        self._pass_on(name, gate)

    def _pass_on(self, name: str, gate: Gate) -> None:
        theirs = {other: signals[name] for other, signals in self._others.items() if name in signals}
        gate.quota.congestion.hear(self._me, theirs, gate.now())
        if theirs or gate.quota.is_short():
            gate.stir()

    def watch(self, task: asyncio.Task[None]) -> asyncio.Task[None]:
        """Keep a task alive until it ends or the hub closes."""
        self.tasks.add(task)
        task.add_done_callback(self.tasks.discard)
        return task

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
