"""Teams' usage and budgets as Prometheus metrics. Every gateway gives those of the whole cluster."""

from __future__ import annotations

from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping
from typing import Any

from prometheus_client.core import GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from lookahead.core.budgets import GROUPS

_MOST_SERIES = 50  # For each team. Its smaller scripts and models are summed under empty labels.
_FIGURES = {"calls": "Model calls", "tokens": "Tokens", "cost": "The cost of priced tokens"}


class UsageMetrics(Collector):
    def __init__(self, usage: Mapping[str, Any]) -> None:
        """`usage` is from `Accounts.usage`."""
        self._usage = usage

    def collect(self) -> Iterator[Metric]:
        sums: defaultdict[tuple[str, ...], Counter[str]] = defaultdict(Counter)
        series: Counter[str] = Counter()
        for row in self._usage["usage"]:
            series[team := row["team"]] += 1
            labels = (team, row["script"], row["model"]) if series[team] <= _MOST_SERIES else (team, "", "")
            sums[labels].update({name: row[name] for name in _FIGURES})
        for name, meaning in _FIGURES.items():
            family = GaugeMetricFamily(f"lookahead_usage_{name}", f"{meaning}, in this month of UTC.", labels=GROUPS)
            for names, figures in sums.items():
                family.add_metric(names, figures[name])
            yield family
        yield from self._teams()

    def _teams(self) -> Iterator[Metric]:
        weight = GaugeMetricFamily("lookahead_team_weight", "In the queue and in each quota.", labels=["team"])
        size = GaugeMetricFamily("lookahead_budget", "For one period.", labels=["team", "unit"])
        spent = GaugeMetricFamily("lookahead_budget_spent", "In this period.", labels=["team", "unit"])
        for team in self._usage["teams"]:
            weight.add_metric([team["team"]], team["weight"])
            if budget := team["budget"]:
                size.add_metric([team["team"], budget["unit"]], budget["amount"])
                spent.add_metric([team["team"], budget["unit"]], budget["spent"] + budget["lost"])
        yield from (weight, size, spent)
