"""What a gateway keeps of the providers for all its runs: a gate for each quota, a window for each host."""

from __future__ import annotations

import functools
import heapq
from collections import Counter
from collections.abc import Awaitable, Callable, Iterator, Mapping
from typing import Any, NamedTuple, Protocol

from lookahead.calls.bookings import Terms, Where
from lookahead.calls.couriers import Couriers
from lookahead.calls.gate import Gate
from lookahead.calls.home import Chores
from lookahead.calls.hosts import Host
from lookahead.calls.ledger import Ledger
from lookahead.calls.prefixes import Prefixes
from lookahead.quota.congestion import Scope, Signal
from lookahead.quota.fairness import Owner
from lookahead.quota.limit import LONGEST_CALL, Limit

_MOST_SIGNALS = 64


class Place(NamedTuple):
    """What a `Where` names."""

    gate: Gate
    host: Host | None  # If that gate is its window.
    server: Host | None  # Its host, also if a quota governs the call.
    scope: Scope
    declared: Limit | None

    def gates_at_host(self) -> set[Gate]:
        """Return all the gates through which guesses come to its provider."""
        return {self.gate, *(self.server.gates if self.server else ())}


class Patron(Protocol):
    """The `claims.Claims` of a live script."""

    run: str
    owner: Owner

    def tell(self, message: Any) -> None: ...


class Providers(Chores):
    def __init__(
        self,
        limits: Mapping[str, Limit],
        may_send: Callable[[], bool] = lambda: True,
        on_wait: Callable[[str], None] | None = None,
        newcomers: int = 2,
    ) -> None:
        """No slot is given while `may_send` is false: call `reopen` after it turns true.

        `on_wait` gets the name of a quota that something has to wait for. `newcomers` is as in `Quota`.
        """
        super().__init__()
        self.may_send, self._on_wait, self._newcomers = may_send, on_wait, newcomers
        self.gates: dict[str, Gate] = {}
        self.unlimited = Gate(Limit(), may_send)
        self.longest_call = LONGEST_CALL  # For how long a server may work on a call whose end cannot be seen.
        self.ledger: Ledger | None = None  # Only on a cluster.
        self.couriers, self.prefixes = Couriers(), Prefixes()
        self.counters: Counter[str] = Counter()  # Those named `..._seconds` count in floats.
        self.on_news: Callable[[], None] | None = None  # Other gateways should have the `signals` at once.
        self.on_doubt: Callable[[], Awaitable[None]] | None = None  # Returns after a fresh `hear`.
        self._patrons: dict[str, Patron] = {}  # By run.
        self._hosts: dict[str, Host] = {}
        self._sweep_at = 256
        self._me = ""
        self._others: Mapping[str, Mapping[str, Signal]] = {}
        self.declare(limits)

    def declare(self, limits: Mapping[str, Limit]) -> None:
        """Make a gate for each of these quotas that has none, and lift the limits of any other."""
        self.declared = limits  # Whole, where a gate has only this gateway's share.
        for name in self.gates.keys() - limits.keys():
            self.gates[name].resize(Limit())
        for name in sorted(limits.keys() - self.gates.keys()):
            on_wait = self._on_wait and functools.partial(self._on_wait, name)
            self.gates[name] = gate = Gate(limits[name], self.may_send, on_wait, self._newcomers)
            self._connect(name, gate)
            for patron in self._patrons.values():
                gate.join(patron.run, patron.owner)
        terms = self.terms
        for patron in self._patrons.values():
            patron.tell(terms)

    @property
    def terms(self) -> Terms:
        limits = {name: tuple(self.declared[name]) if name in self.declared else None for name in self.gates}
        return Terms(limits, self.longest_call)

    def attend(self, patron: Patron) -> None:
        """Keep a run's script told of the quotas, and give it a seat in any new one."""
        self._patrons[patron.run] = patron

    def dismiss(self, patron: Patron) -> None:
        """Take a run's seats away, unless a later attempt has them."""
        if self._patrons.get(patron.run) is patron:
            del self._patrons[patron.run]
            for gate in self.gates.values():
                gate.leave(patron.run)

    def place(self, where: Where) -> Place:
        """A call counts against its declared quota, or else against its host."""
        server, scope = self.host(where.host) if where.host else None, Scope(where.key, where.route)
        if gate := self.gates.get(where.quota):
            return Place(gate, None, server, scope, self.declared.get(where.quota))
        if server and where.is_by_node:
            return Place(server.gate, server, server, scope, None)
        return Place(self.unlimited, None, server, scope, None)

    def host(self, name: str) -> Host:
        """`name` is as `scopes.host_of` gives it."""
        if name not in self._hosts:
            if len(self._hosts) >= self._sweep_at:
                self._hosts = {name: host for name, host in self._hosts.items() if not host.is_forgettable()}
                self._sweep_at = 256 + 2 * len(self._hosts)
            self._hosts[name] = Host(name, self.may_send)
            self._connect(f"//{name}", self._hosts[name].gate)
        return self._hosts[name]

    # The congestion controllers of all gateways hear each other. A host is named `//HOST`, and a quota by its name.

    def signals(self) -> dict[str, Signal]:
        """Return each provider's congestion signal, omitting idle providers. Longest pause first."""
        found = {}
        for name, gate in self._providers():
            signal = gate.quota.congestion.signal(gate.now(), gate.quota.has_guesses_waiting())
            signal = signal._replace(overdrawn=gate.quota.may_be_overdrawn(gate.now()))
            signal = host.add_to(signal) if (host := self._host_named(name)) else signal
            if signal.alarms or signal.guessed or signal.exposed or signal.overdrawn or signal.clearing:
                found[name] = signal

        def urgency(name: str) -> tuple[float, bool, bool]:
            return found[name].pause, name in self.gates, bool(found[name].clearing or found[name].clear_for)

        return {name: found[name] for name in heapq.nlargest(_MOST_SIGNALS, found, key=urgency)}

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
        if gate := self.host(name[2:]).gate if name.startswith("//") else self.gates.get(name):
            gate.quota.congestion.footprint.recall(run, gate.now(), quiet)
            gate.spread_news()

    async def confer(self) -> None:
        """Before a failure is taken for the call's own, hear whether another gateway has just begun to guess."""
        if self.on_doubt and self._others:
            await self.on_doubt()

    def _providers(self) -> Iterator[tuple[str, Gate]]:
        yield from self.gates.items()
        yield from ((f"//{name}", host.gate) for name, host in self._hosts.items())

    def _host_named(self, name: str) -> Host | None:
        return self._hosts.get(name[2:]) if name.startswith("//") else None

    def _connect(self, name: str, gate: Gate) -> None:
        gate.quota.congestion.is_shared = self.on_news is not None
        gate.on_news = lambda: self.on_news() if self.on_news and self._others else None
        self._pass_on(name, gate)

    def _pass_on(self, name: str, gate: Gate) -> None:
        theirs = {other: signals[name] for other, signals in self._others.items() if name in signals}
        gate.quota.congestion.hear(self._me, theirs, gate.now())
        if host := self._host_named(name):
            host.hear(theirs)
        if gate.quota.is_short() or (theirs and gate.quota.has_guesses_out()):
            gate.stir()
        elif theirs:
            gate.spread_news()

    def call_off(self) -> None:
        """Hang up on every call whose slot that frees, if it can be sent again without the script's knowing."""
        for gate in self.gates.values():
            for holder in gate.quota.holders() if gate.quota.limit.cancellable else ():
                holder.call_off()

    def reopen(self) -> None:
        for gate in (self.unlimited, *self.gates.values(), *(host.gate for host in self._hosts.values())):
            gate.stir()
