"""Prometheus metrics. A team gets only its own of `web.usage`. The labels here name only nodes, quotas and fates."""

from __future__ import annotations

import asyncio
import time
from collections.abc import Iterator
from contextlib import suppress

from aiohttp import web
from prometheus_client import CONTENT_TYPE_LATEST, CollectorRegistry, Histogram, ProcessCollector, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from lookahead.core.waiting import wait_for
from lookahead.gateway.front.desk import Desk
from lookahead.quota.congestion import Phase
from lookahead.store.history import Backlog, History
from lookahead.store.record import Span
from lookahead.web.activity import TOTALS, Activity, Figures, figures_of
from lookahead.web.fleet import Fleet, NodeState
from lookahead.web.overview import starts_of
from lookahead.web.render import VIEWER
from lookahead.web.usage import UsageMetrics

_BUCKETS = (0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 5, 10, 30, 60, 300)
_STORE_SECONDS = 2.0
_WINDOW = "15m"
_FIGURES = {
    "speedup": ("speedup", "The estimated speedup over plain runs"),
    "queue_wait": ("queue_wait_seconds", "A run's mean wait in the queue"),
    "quota_wait": ("quota_wait_seconds", "A call's mean wait for quota"),
    "waste_time": ("wasted_time_ratio", "Time in unused calls over time in used ones"),
    "waste_tokens": ("wasted_tokens_ratio", "Tokens of unused calls over those of used ones"),
}


class Metrics(Collector):
    def __init__(self, desk: Desk, fleet: Fleet, history: History, activity: Activity) -> None:
        self._desk, self._fleet, self._history, self._activity = desk, fleet, history, activity
        self._states: list[NodeState] = []
        self._stored: tuple[Backlog, Figures] | None = None
        self._unfunded = 0  # The queued runs that wait for a budget, and so need no runner.
        self._registry = CollectorRegistry()
        self._registry.register(self)
        ProcessCollector(registry=self._registry)
        self._calls = self._histogram("call_seconds", "How long tries at calls took, by their fate.", "fate")
        self._waits = self._histogram("quota_wait_seconds", "How long needed calls waited for their quota.")
        self._saves = self._histogram("save_seconds", "From a result's arrival until it was on two replicas.")

    def observe(self, run: str, span: Span) -> None:
        self._calls.labels(span.fate).observe(span.ended - span.started)
        if span.fate == "needed":
            self._waits.observe(span.waited)
        if span.saving:
            self._saves.observe(span.saving)

    async def serve(self, request: web.Request) -> web.Response:
        if (team := VIEWER.get().only_team) is not None:
            body = await self._usage(team)
        else:
            reads = self._fleet.nodes(), self._read_store(), self._usage(None)
            self._states, self._stored, usage = await asyncio.gather(*reads)
            body = generate_latest(self._registry) + usage
        return web.Response(body=body, headers={"Content-Type": CONTENT_TYPE_LATEST})

    async def _usage(self, team: str | None) -> bytes:
        """With no teams this is left out, since its labels name scripts and models."""
        registry = CollectorRegistry()
        with suppress(TimeoutError):
            if team or self._desk.accounts.balances:
                registry.register(UsageMetrics(await wait_for(self._desk.accounts.usage(team), _STORE_SECONDS)))
        return generate_latest(registry)

    async def _read_store(self) -> tuple[Backlog, Figures] | None:
        """While the store is down its figures are left out, and the others are still served."""
        starts = starts_of(_WINDOW, time.time())
        with suppress(TimeoutError):
            async with asyncio.timeout(_STORE_SECONDS):
                self._unfunded = await self._desk.accounts.unfunded_runs()
                totals = await self._history.totals(starts.start, list(TOTALS))
                return await self._history.backlog(), figures_of(totals)
        return None

    def collect(self) -> Iterator[Metric]:
        yield GaugeMetricFamily("lookahead_ready", "Whether this gateway takes runs.", self._desk.ready)
        yield from self._nodes()
        yield from self._relays()
        yield from self._quotas()
        yield from self._whole_fleet(*self._stored) if self._stored else ()
        for name, total in self._activity.totals().items():
            yield CounterMetricFamily(f"lookahead_{name}", TOTALS[name], total)
        events = CounterMetricFamily("lookahead_events", "What has happened at this gateway.", labels=["event"])
        for event, count in {**self._desk.hub.counters, **self._desk.counters}.items():
            if not event.endswith("_seconds"):  # The histograms have those.
                events.add_metric([event], count)
        yield events

    def _nodes(self) -> Iterator[Metric]:
        labels = ["node", "role"]
        ready = GaugeMetricFamily("lookahead_node_ready", "As this gateway sees it.", labels=labels)
        running = GaugeMetricFamily("lookahead_node_runs", "Runs that a gateway owns or a runner runs.", labels=labels)
        primary = GaugeMetricFamily("lookahead_store_primary", "Whether a replica is the primary.", labels=["node"])
        for node in self._states:
            ready.add_metric([node.name, node.role], node.good)
            if node.role == "store":
                primary.add_metric([node.name], node.primary)
            elif node.role in ("gateway", "runner"):
                running.add_metric([node.name, node.role], node.running or 0)
        yield from (ready, running, primary)
        sick = sum(not node.good for node in self._states)
        yield GaugeMetricFamily("lookahead_sick_nodes", "Nodes that are not ready.", sick)

    def _relays(self) -> Iterator[Metric]:
        flying = GaugeMetricFamily("lookahead_relay_calls", "Requests that a relay has in flight.", labels=["node"])
        events = CounterMetricFamily("lookahead_relay_events", "Since that relay started.", labels=["node", "event"])
        for name, relay in self._desk.relays.by_name.items():
            flying.add_metric([name], relay.beat.flying)
            for event, count in relay.beat.counters.items():
                events.add_metric([name, event], count)
        yield from (flying, events)

    def _whole_fleet(self, backlog: Backlog, figures: Figures) -> Iterator[Metric]:
        runs = GaugeMetricFamily("lookahead_runs", "In the whole cluster.", labels=["state"])
        for state in ("queued", "running", "parked", "resumable"):
            runs.add_metric([state], getattr(backlog, state))
        yield runs
        cores = self._desk.cores(backlog.running, max(0, backlog.queued - self._unfunded))
        yield GaugeMetricFamily("lookahead_runner_cores", "Of the runners that take runs.", cores.present)
        yield GaugeMetricFamily("lookahead_runner_cores_needed", "For the running and the queued runs.", cores.needed)
        yield GaugeMetricFamily("lookahead_queue_oldest_seconds", "The oldest queued run's wait.", backlog.longest_wait)
        for field, (name, meaning) in _FIGURES.items():
            if (value := getattr(figures, field)) is not None:
                yield GaugeMetricFamily(f"lookahead_fleet_{name}", f"{meaning}, in the last {_WINDOW}.", value)

    def _quotas(self) -> Iterator[Metric]:
        limit = GaugeMetricFamily("lookahead_quota_limit", "For the whole cluster.", labels=["quota", "kind"])
        slots = GaugeMetricFamily("lookahead_quota_calls", "At this gateway.", labels=["quota", "state"])
        held = GaugeMetricFamily("lookahead_quota_held_back", "For lost gateways.", labels=["quota", "kind"])
        slowed = GaugeMetricFamily("lookahead_quota_congested", "Whether a refusal limits guesses.", labels=["quota"])
        for quota in self._desk.quotas():
            labels = [quota["name"], quota["kind"]]
            limit.add_metric(labels, quota["limit"])
            held.add_metric(labels, sum(amount for amount, wait, _ in quota["others"].values() if wait is not None))
        for name, gate in self._desk.hub.gates.items():
            demand = gate.demand()
            slowed.add_metric([name], gate.quota.congestion.phase is not Phase.CALM)
            for state in ("needed", "guessing", "waiting", "guesses_waiting"):
                slots.add_metric([name, state], getattr(demand, state))
        yield from (limit, slots, held, slowed)

    def _histogram(self, name: str, meaning: str, *labels: str) -> Histogram:
        return Histogram(f"lookahead_{name}", meaning, labels, registry=self._registry, buckets=_BUCKETS)
