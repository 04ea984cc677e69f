"""The cluster as it is now. Each node is asked for itself, since the store may be down, or list a node that is gone."""

from __future__ import annotations

import asyncio
import contextlib
import time
from collections import Counter, defaultdict
from pathlib import Path
from typing import NamedTuple, TypeVar

import aiohttp
import msgspec
from aiohttp import web

from lookahead.cluster.health import CALLERS, survey
from lookahead.cluster.peers import UNREACHABLE, answer
from lookahead.core.config import Config, Node, load
from lookahead.core.errors import UsageError
from lookahead.gateway.front.desk import Desk
from lookahead.quota.machine import State
from lookahead.store.record import Span

_T = TypeVar("_T")
_WAITING = (State.ASKING.value, State.HOPING.value)


class NodeState(NamedTuple):
    name: str
    role: str
    host: str
    zone: str
    state: str
    good: bool
    primary: bool = False
    running: int | None = None
    capacity: int | None = None


class Use(msgspec.Struct):
    """One gateway's own account of one limit."""

    share: int
    busy: int
    needed: int
    guessing: int
    scripts: int
    waited: float
    phase: str  # Of the congestion controller.
    calls: dict[str, dict[str, int]]  # By run, how many calls are in each state.
    lost: dict[str, tuple[int, float | None, float | None]]  # By boot, as in `Desk.quotas`.


class Account(msgspec.Struct):
    boot: str
    pools: dict[str, Use]


class HeldBack(NamedTuple):
    gateway: str
    amount: int
    until: float | None  # None until the others have given up on that gateway.
    all_by: float | None


class Pool(NamedTuple):
    name: str
    kind: str
    limit: int
    cancellable: bool
    uses: dict[str, Use]  # By gateway.
    held_back: list[HeldBack]
    holders: list[tuple[str, str, dict[str, int]]]  # The run, its gateway and its calls, the largest first.
    waiters: list[tuple[str, str, dict[str, int]]]

    @property
    def busy(self) -> int:
        return sum(use.busy for use in self.uses.values())

    @property
    def longest_wait(self) -> float:
        return max((use.waited for use in self.uses.values()), default=0.0)

    @property
    def is_full(self) -> bool:
        """Whether nothing is left of it. A call under a limit on tokens may find too few while some are left."""
        left = self.limit - self.busy - sum(held.amount for held in self.held_back)
        return left <= 0 or (self.kind == "tokens" and self.longest_wait > 0 and left < self.limit / 10)


class Fleet:
    def __init__(self, config: Config, desk: Desk, session: aiohttp.ClientSession) -> None:
        self._config, self._desk, self._session = config, desk, session
        self._config_text = b""

    async def nodes(self) -> list[NodeState]:
        with contextlib.suppress(UsageError, OSError):  # Runners may have been added or removed.
            # Parsing the entries of 1,000 runners would hold up every call.
            if (text := Path(self._config.path).read_bytes()) != self._config_text:
                self._config, self._config_text = self._config._replace(nodes=load(self._config.path).nodes), text
        asked = [node for node in self._config.nodes if node.role not in CALLERS]
        healths = await survey(self._session, self._config, asked)
        heard = {node["name"]: node for node in self._desk.nodes()}
        found = []
        for node in self._config.nodes:
            known, health = heard.pop(node.name, {}), healths.get(node.name)
            if health is None:
                state, good = known.get("state", "not connected"), known.get("state") == "live"
            elif node.role == "gateway" and health.state == "not ready":
                state, good = "draining" if known.get("state") == "draining" else "has lost the store", False
            else:
                state, good = health.state, health.ready
            counts = (known.get("running"), known.get("capacity")) if good or state == "draining" else ()
            is_primary = bool(health and health.primary)
            found.append(NodeState(node.name, node.role, node.host, node.zone, state, good, is_primary, *counts))
        return found + [
            NodeState(
                name,
                "runner",
                "",
                node["zone"],
                node["state"],
                node["state"] == "live",
                False,
                node["running"],
                node["capacity"],
            )
            for name, node in heard.items()
            if node["role"] == "runner"
        ]

    async def pools(self) -> tuple[list[Pool], list[str]]:
        """Each limit of each quota, and the gateways that did not answer."""
        gateways = self._config.of_role("gateway")
        answers = await asyncio.gather(*(self._ask(node, "/holders", Account) for node in gateways))
        accounts = {node.name: account for node, account in zip(gateways, answers, strict=True) if account}
        alive, pools = {account.boot for account in accounts.values()}, []
        for quota in self._desk.quotas():
            key = f"{quota['kind']}:{quota['name']}"
            uses = {name: account.pools[key] for name, account in accounts.items() if key in account.pools}
            held_back = [
                _held_back(boot, amount, [use.lost[boot] for use in uses.values() if boot in use.lost])
                for boot, (amount, *_) in quota["others"].items()
                if boot not in alive
            ]
            facts = quota["name"], quota["kind"], quota["limit"], quota["cancellable"]
            pools.append(Pool(*facts, uses, held_back, _runs(uses, waiting=False), _runs(uses, waiting=True)))
        return pools, [node.name for node in gateways if node.name not in accounts]

    async def flights(self, gateway: str, run: str) -> list[Span]:
        """A run's calls in flight. Its gateway first saves the ended ones that it was holding."""
        node = next((node for node in self._config.of_role("gateway") if node.name == gateway), None)
        return (node and await self._ask(node, "/flights", list[Span], id=run)) or []

    async def serve_holders(self, request: web.Request) -> web.Response:
        pools = {}
        for quota in self._desk.quotas():
            calls: defaultdict[str, Counter[str]] = defaultdict(Counter)
            for run, _, state in quota["holders"]:
                calls[run][state] += 1
            lost = {boot: other for boot, other in quota["others"].items() if other[1] is not None}
            own = {name: quota["own"][name] for name in ("share", "busy", "needed", "guessing", "scripts", "waited")}
            use = Use(**own, phase=quota["phase"], calls={run: dict(each) for run, each in calls.items()}, lost=lost)
            pools[f"{quota['kind']}:{quota['name']}"] = use
        return answer(Account(self._desk.boot, pools))

    async def serve_flights(self, request: web.Request) -> web.Response:
        return answer(await self._desk.flights(request.query.get("id", "")))

    async def _ask(self, gateway: Node, path: str, kind: type[_T], **query: str) -> _T | None:
        url, headers = self._config.api_url(gateway) + path, {"Authorization": f"Bearer {self._config.secret}"}
        try:
            async with self._session.get(url, params=query, headers=headers) as response:
                return msgspec.json.decode(await response.read(), type=kind)
        except (*UNREACHABLE, msgspec.DecodeError):
            return None


def _held_back(boot: str, amount: int, views: list[tuple[int, float | None, float | None]]) -> HeldBack:
    """Whichever gateway's wait ends first frees the share."""
    waits = [min((wait for view in views if (wait := view[field]) is not None), default=None) for field in (1, 2)]
    until, all_by = (None if wait is None else time.time() + wait for wait in waits)
    return HeldBack(boot.partition("/")[0], amount, until, all_by)


def _runs(uses: dict[str, Use], waiting: bool) -> list[tuple[str, str, dict[str, int]]]:
    found = [
        (run, gateway, chosen)
        for gateway, use in uses.items()
        for run, calls in use.calls.items()
        if (chosen := {state.partition(",")[0]: n for state, n in calls.items() if (state in _WAITING) == waiting})
    ]
    return sorted(found, key=lambda each: (-sum(each[2].values()), each[0]))
