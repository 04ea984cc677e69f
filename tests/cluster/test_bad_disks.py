"""A replica that may lack a commit never leads, and one bad disk does not stop the other two."""

import asyncio
import os
import signal
from contextlib import closing
from pathlib import Path

import psutil
import pytest
from support.replicas import Replicas
from support.store_nodes import ETCDS, STORES, StoreNodes
from support.waiting import wait_until

from lookahead.cluster import control, layout, scrub
from lookahead.cluster.rules import Position, Replica
from lookahead.cluster.store import StoreNode
from lookahead.store.primary import Lane, Primary

# A real full, unreadable or hanging disk would take a mount. So a node meets each while a file of that name is there.
FAULTS = """
import sys
if any(word.startswith('store') for word in sys.orig_argv):
    import errno, os, pathlib
    from msgspec.structs import replace
    from lookahead.cluster.postgres import Postgres

    def fails(function, number, is_on):
        def failing(first, *rest, **options):
            if is_on(first):
                raise OSError(number, os.strerror(number))
            return function(first, *rest, **options)
        return failing

    def has(path, fault):
        return any((folder / fault).exists() for folder in pathlib.Path(path).parents)

    async def read(self, real=Postgres.read, frozen=[]):
        me = await real(self)
        if me.primary and has(self.pgdata, "it hangs"):
            frozen.append(me.position)
            return replace(me, position=frozen[0], writing=True)
        return me

    Postgres.read = read
    Postgres.start = fails(Postgres.start, errno.ENOSPC, lambda self: has(self.pgdata, "it is full"))
    os.posix_fallocate = fails(
        os.posix_fallocate, errno.ENOSPC, lambda fd: has(os.readlink(f"/proc/self/fd/{fd}"), "it is full")
    )
    pathlib.Path.open = fails(
        pathlib.Path.open, errno.EIO, lambda path: path.name == "1259" and has(path, "it has a bad sector")
    )
"""


@pytest.fixture
def replicas(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(FAULTS)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    with StoreNodes(tmp_path / "cluster") as running:
        yield running


def log_of(replicas, name):
    return control.log_file(replicas.config, replicas.config.node(name)).read_text()


def test_a_primary_that_crashes_with_a_damaged_log_goes_through_the_gate(replicas):
    primary, *standbys = replicas.roles()
    with replicas.connect(primary) as store:
        store.execute("checkpoint")
        [(name, offset, pid)] = store.execute(
            "select file_name, file_offset, pid from pg_walfile_name_offset(pg_current_wal_lsn()), pg_stat_activity "
            "where backend_type = 'background writer'"
        )
    for _ in range(5):
        assert replicas.commit()
    with (replicas.data(primary) / "postgres/pg_wal" / name).open("r+b") as file:
        os.pwrite(file.fileno(), bytes(64), offset)
    replicas.signal(signal.SIGSTOP, *standbys)  # Or one might take over before it has recovered.
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: not psutil.pid_exists(pid))
    wait_until(lambda: "back at the gate: PostgreSQL has ended" in log_of(replicas, primary), 60)
    replicas.signal(signal.SIGCONT, *standbys)
    assert replicas.lost() == set()
    replicas.wait_until_ready()


@pytest.mark.parametrize(
    ("followers", "recovers_to", "standby_has", "passes"),
    [(["store2"], 9, 9, True), (["store2"], 8, 9, False), (["store2"], 6, 6, False), (STORES[1:], 9, 9, False)],
)
async def test_a_crashed_primary_needs_only_the_standbys_it_had(tmp_path, followers, recovers_to, standby_has, passes):
    config = layout.create(tmp_path)
    await (node := StoreNode(config, config.node("store1"))).session.close()
    node._reached = Position(1, 7)
    node._note_followers(Replica("store1", primary=True, readers=tuple(followers)))
    standby = Replica("store2", position=Position(1, standby_has), settled=True, trusted=True)
    assert node._may_pass(Replica("store1", position=Position(1, recovers_to)), [standby]) == passes


def test_an_etcd_that_was_founded_anew_does_not_vouch_for_a_deposed_primary(replicas):
    deposed, *others = replicas.roles()
    replicas.signal(signal.SIGSTOP, deposed)
    [emptied] = set(others) - {late := replicas.primary()}
    assert replicas.commit()
    replicas.kill(*others, *ETCDS)
    replicas.swap_disk(emptied)
    replicas.start(emptied, *ETCDS)
    wait_until(lambda: all(node["ready"] for name, node in replicas.nodes().items() if name in ETCDS), 120)
    replicas.signal(signal.SIGCONT, deposed)
    assert not replicas.commit(timeout=12)
    replicas.start(late)
    assert replicas.lost() == set()


def test_a_primary_is_followed_by_two_new_replicas_though_etcd_was_founded_anew(replicas):
    """As in a new cluster whose etcd loses its quorum while the first copies are made."""
    _, *standbys = replicas.roles()
    assert replicas.commit()
    replicas.kill(*standbys)
    replicas.kill(*ETCDS)
    for name in standbys:
        replicas.swap_disk(name)
    replicas.start(*ETCDS, *standbys)
    replicas.wait_until_ready()
    assert replicas.lost() == set()


def test_a_full_disk_is_waited_for_only_if_it_is_ahead(replicas):
    full, forgetful, absent = replicas.roles()
    old = replicas.copy_disk(forgetful)
    replicas.kill(absent)
    assert replicas.commit()
    replicas.kill(full, forgetful)
    replicas.swap_disk(forgetful, old)
    (replicas.data(full) / "it is full").touch()
    replicas.start(*STORES)
    wait_until(lambda: "PostgreSQL does not start" in log_of(replicas, full), 120)
    assert not replicas.commit(timeout=8)
    replicas.kill(absent)
    (replicas.data(absent) / "it is full").touch()
    (replicas.data(full) / "it is full").unlink()
    replicas.start(absent)
    assert replicas.lost() == set()


def test_a_primary_whose_disk_hangs_gives_way_and_an_unreadable_disk_is_replaced(replicas):
    assert replicas.commit()
    (hangs := Path(replicas.config.folder, "it hangs")).touch()  # Whichever leads, should a stall cause a failover.
    gave_way = "back at the gate: it is making no progress"
    [name, *_] = wait_until(lambda: [name for name in STORES if gave_way in log_of(replicas, name)], 120)
    replicas.kill(name)
    hangs.unlink()
    assert replicas.lost() == set()
    (sector := replicas.data(name) / "postgres" / "it has a bad sector").touch()
    replicas.start(name)
    replicas.wait_until_ready()
    assert not sector.exists()


async def test_a_statement_that_meets_a_bad_sector_reports_it_and_holds_up_no_other():
    with closing(Replicas()) as replicas:
        lane = Lane(primary := Primary(replicas.conninfo("postgres", "primary"), "test"))
        try:
            primary.spawn(lane.run("DO $$ BEGIN RAISE io_error; END $$"))
            async with asyncio.timeout(60):
                while not await lane.run(f"SELECT 1 FROM {scrub.REPORTS}"):
                    await asyncio.sleep(0.05)
        finally:
            await primary.close()


@pytest.mark.parametrize("waits", [False, True])
async def test_a_standby_that_waits_for_its_disk_is_not_stuck(tmp_path, waits):
    config = layout.create(tmp_path)
    await (node := StoreNode(config, config.node("store1"))).session.close()
    node._postgres.waits_for_disk = lambda: waits
    primary = Replica("store2", position=Position(1, 9), primary=True)
    for _ in range(1000):
        node._note_progress(Replica("store1", position=Position(1, 1)), [primary], primary)
    assert node._is_stuck() != waits
