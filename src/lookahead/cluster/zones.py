"""Spreads nodes over zones, and finds the zones whose loss would stop a cluster."""

from __future__ import annotations

from collections import Counter
from collections.abc import Iterable, Iterator, Sequence

from lookahead.core.config import Config


def deal(zones: Sequence[str], taken: Iterable[str], number: int) -> Iterator[str]:
    """Yield a zone for each of so many new nodes. `taken` has the zone of each node that their role already has."""
    counts = Counter(taken)
    for _ in range(number):
        yield (emptiest := min(zones, key=counts.__getitem__, default=""))
        counts[emptiest] += 1


def weak_spots(config: Config) -> Iterator[str]:
    """Yield a warning for each role that could not do without one zone. A cluster in a single zone gets none."""
    if len({node.zone for node in config.nodes} - {""}) < 2:
        return
    for role, needed in {"store": 2, "etcd": 2, "gateway": 1, "relay": 1, "runner": 1}.items():
        nodes = config.of_role(role)
        for zone, count in Counter(node.zone for node in nodes if node.zone).items():
            if len(nodes) - count < needed:
                yield (
                    f"The cluster would not survive the loss of {zone}, which has {count} of its {len(nodes)} {role} "
                    "nodes: spread them over more zones."
                )
