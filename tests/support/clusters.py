"""A real cluster on this machine, driven through its commands."""

import json
import shutil
import subprocess
from contextlib import contextmanager

import psycopg

from support.last_words import quoted_on_failure
from support.scripts import LOOKAHEAD
from support.waiting import wait_until


class Cluster:
    def __init__(self, folder):
        self.dir, self.config = folder, folder / "cluster.toml"

    def command(self, *arguments):
        """The output of `lookahead cluster ARGUMENTS`, which must succeed."""
        command = [*LOOKAHEAD, "cluster", *map(str, arguments), "--dir", str(self.dir)]
        done = subprocess.run(command, capture_output=True, text=True, timeout=240)
        assert done.returncode == 0, done.stdout + done.stderr
        return done.stdout

    def nodes(self, role=None):
        return [node for node in json.loads(self.command("ps", "--json")) if role in (None, node["role"])]


def primary(config, *among):
    return psycopg.connect(config.conninfo(*map(config.node, among)), autocommit=True, target_session_attrs="primary")


def wait_for_archive(config, *among):
    """Wait until the archive has all that has been committed. Name the primary if other replicas are frozen."""
    has_it = "SELECT 1 FROM pg_stat_replication WHERE application_name = 'archive1' AND flush_lsn >= %s::pg_lsn"
    with primary(config, *among) as store:
        [(position,)] = store.execute("SELECT pg_current_wal_lsn()::text")
        wait_until(lambda: store.execute(has_it, [position]).fetchall(), 120)


def discard_disks(folder):
    """Free the 450 MB that a stopped cluster holds. Its logs stay."""
    shutil.rmtree(folder / "data", ignore_errors=True)


@contextmanager
def running_cluster(folder, *flags):
    cluster = Cluster(folder)
    try:
        with quoted_on_failure(folder):
            cluster.command("up", *flags)
            yield cluster
    finally:
        if cluster.config.exists():
            cluster.command("down")
        discard_disks(folder)
