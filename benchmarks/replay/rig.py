"""The cluster and the simulator of a recording or a replay, and what its gateway, relay and store have used."""

import os
import tempfile
import time
from collections import Counter
from contextlib import contextmanager, suppress
from pathlib import Path

import psutil
import psycopg

from lookahead.bench.campaign import TOKENS_A_SECOND
from lookahead.cluster import control, layout
from lookahead.cluster.node import pid_of
from lookahead.sim.process import Simulator

GATEWAY, RELAY = "gateway1", "relay1"
_STORE_FIGURES = """
    SELECT (pg_current_wal_lsn() - '0/0')::bigint, pg_snapshot_xmax(pg_current_snapshot())::text::bigint
"""


def simulator(scale):
    """Return the servers of the realistic profile."""
    return Simulator(output="seeded", hang_up="never", tls=True, tokens_per_second=TOKENS_A_SECOND, scale=scale)


@contextmanager
def cluster_with_store(quota, runners):
    """Yield the settings of a new cluster with TLS, one gateway and one relay. Only its store has been started."""
    with tempfile.TemporaryDirectory(prefix="lookahead-replay-") as folder:
        os.chmod(folder, 0o711)  # Under root, the store runs as another user.
        cluster = layout.create(Path(folder, "cluster"), runners=runners, gateways=1, quotas={"model": quota}, tls=True)
        try:
            control.start(cluster, *(node.name for role in ("etcd", "store") for node in cluster.of_role(role)))
            yield cluster
        finally:
            control.down(cluster, 0)


class Meter:
    def __init__(self, cluster):
        primary = cluster.node(next(node["name"] for node in control.ps(cluster) if node["primary"]))
        self.conninfo = cluster.conninfo(primary)
        self.gateway = psutil.Process(pid_of(cluster, cluster.node(GATEWAY)))
        self.relay = psutil.Process(pid_of(cluster, cluster.node(RELAY)))
        below = psutil.Process(pid_of(cluster, primary)).children(recursive=True)
        self._postmaster = next(it for it in below if it.name() == "postgres" != it.parent().name())

    def read(self):
        """Return the totals so far. Only transactions that write are counted."""
        with psycopg.connect(self.conninfo) as store:
            log_bytes, transactions = store.execute(_STORE_FIGURES).fetchone()
        primary = sum(self._postmaster.cpu_times()[:4])  # With its children that have ended.
        for child in self._postmaster.children():
            with suppress(psutil.NoSuchProcess):
                primary += sum(child.cpu_times()[:2])
        return Counter(
            seconds=time.monotonic(),
            gateway=sum(self.gateway.cpu_times()[:2]),
            relay=sum(self.relay.cpu_times()[:2]),
            primary=primary,
            transactions=transactions,
            log_bytes=log_bytes,
        )
