"""Prometheus metrics. Labels name only nodes, quotas and fates, so nothing of a script's can leak or multiply them."""

from __future__ import annotations

from collections.abc import Iterator

import aiohttp
from aiohttp import web
from prometheus_client import CONTENT_TYPE_LATEST, CollectorRegistry, Histogram, ProcessCollector, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from lookahead.cluster.health import Health, survey
from lookahead.core.config import Config
from lookahead.gateway.desk import Desk
from lookahead.store.record import Span

_BUCKETS = (0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 5, 10, 30, 60, 300)


class Metrics(Collector):
    def __init__(self, config: Config, desk: Desk, session: aiohttp.ClientSession) -> None:
        self._config, self._desk, self._session = config, desk, session
        self._servers: dict[str, Health] = {}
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
        servers = [node for node in self._config.nodes if "gate" in node.ports]
        self._servers = await survey(self._session, self._config, servers)
        return web.Response(body=generate_latest(self._registry), headers={"Content-Type": CONTENT_TYPE_LATEST})

    def collect(self) -> Iterator[Metric]:
        yield GaugeMetricFamily("lookahead_ready", "Whether this gateway takes runs.", self._desk.ready)
        yield from self._nodes()
        yield from self._quotas()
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
        states = {(node.name, node.role): False for node in self._config.nodes}
        for node in self._desk.nodes():
            states[node["name"], node["role"]] = node["state"] == "live"
            running.add_metric([node["name"], node["role"]], node["running"])
        for name, health in self._servers.items():
            role = self._config.node(name).role
            states[name, role] = health.ready
            if role == "store":
                primary.add_metric([name], health.primary)
        for name_and_role, state in states.items():
            ready.add_metric(name_and_role, state)
        yield from (ready, running, primary)

    def _quotas(self) -> Iterator[Metric]:
        limit = GaugeMetricFamily("lookahead_quota_limit", "For the whole cluster.", labels=["quota", "kind"])
        slots = GaugeMetricFamily("lookahead_quota_calls", "At this gateway.", labels=["quota", "state"])
        for quota in self._desk.quotas():
            limit.add_metric([quota["name"], quota["kind"]], quota["limit"])
        for name, gate in self._desk.hub.gates.items():
            demand = gate.demand()
            for state in ("needed", "guessing", "waiting", "guesses_waiting"):
                slots.add_metric([name, state], getattr(demand, state))
        yield from (limit, slots)

    def _histogram(self, name: str, meaning: str, *labels: str) -> Histogram:
        return Histogram(f"lookahead_{name}", meaning, labels, registry=self._registry, buckets=_BUCKETS)
