"""A program outside the cluster shares a SQLite database with a run, while the cluster stands still."""

import signal
import sqlite3
from contextlib import closing

import pytest
from support.waiting import wait_until

COMMITS = """
import select, sqlite3
with sqlite3.connect(os.environ["TRACES"] + ".db") as db:
    db.execute("insert into rows values (1)"), seen("inserted")
    while not posix.access(os.environ["TRACES"] + ".stalled", os.F_OK):
        select.poll().poll(50)
"""


@pytest.mark.xfail(strict=True, raises=sqlite3.OperationalError, reason="a commit awaits the store under its lock")
def test_a_stall_does_not_lock_another_program_out_of_a_database(clustered):
    gateways = clustered.nodes.named("gateway")
    with closing(sqlite3.connect(f"{clustered.traces}.db", timeout=2, isolation_level=None)) as db:
        db.execute("create table rows (n)")
        clustered.start(COMMITS)
        wait_until(clustered.seen, 200)
        clustered.nodes.signal(gateways, signal.SIGSTOP)
        try:
            clustered.traces.with_name(f"{clustered.traces.name}.stalled").touch()
            db.execute("insert into rows values (2)")
        finally:
            clustered.nodes.signal(gateways, signal.SIGCONT)
            clustered.process.communicate(timeout=200)
