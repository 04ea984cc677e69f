"""Acknowledged commits against real PostgreSQL, Patroni and etcd, while disks are lost, rolled back and cut off."""

import os
import shlex
import signal
import threading
import time
from pathlib import Path

import psutil
import pytest
from support.store_nodes import ETCDS, STORES, StoreNodes
from support.waiting import wait_until

from lookahead.cluster import control
from lookahead.cluster.programs import postgres_folder


@pytest.fixture
def replicas(tmp_path):
    with StoreNodes(tmp_path / "a clüster") as running:
        yield running


def roll_back_the_only_other_copy(replicas):
    """Leave commits on the dead primary alone: one standby missed them, and the other gets its old disk back."""
    primary, forgetful, absent = replicas.roles()
    assert replicas.commit()
    old = replicas.copy_disk(forgetful)
    replicas.kill(absent)
    for _ in range(5):
        assert replicas.commit()
    replicas.kill(primary, forgetful)
    replicas.swap_disk(forgetful, old)
    replicas.start(forgetful, absent)
    return primary, forgetful, absent


def test_two_returning_replicas_wait_for_the_third_disk(replicas):
    primary, *returning = roll_back_the_only_other_copy(replicas)
    for name in returning:
        wait_until(lambda name=name: replicas.nodes()[name]["state"] == f"waiting for {primary}")
    assert not replicas.commit(timeout=4)
    replicas.start(primary)
    assert replicas.lost() == set()
    replicas.wait_until_ready()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a replica cannot prove that its disk is not an old one")
def test_two_replicas_commit_while_the_last_primary_stays_down(replicas):
    primary, returning, _ = replicas.roles()
    replicas.signal(signal.SIGSTOP, *STORES)  # So that no election comes between the two deaths.
    replicas.kill(primary, returning)
    replicas.signal(signal.SIGCONT, *set(STORES) - {primary, returning})
    replicas.start(returning)
    assert replicas.commit(timeout=15)


def test_without_the_gate_the_same_faults_lose_commits(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(
        "import sys\n"
        "if any(word.startswith('store') for word in sys.orig_argv):\n"
        "    from lookahead.cluster import rules\n"
        "    rules.holds_everything = lambda me, others: True\n"
    )
    with StoreNodes(tmp_path / "cluster") as replicas:
        monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
        roll_back_the_only_other_copy(replicas)
        assert len(replicas.lost()) >= 5


def test_a_primary_back_at_once_with_an_old_or_empty_disk_catches_up(replicas):
    for keep_copy in (True, False):
        primary = replicas.primary()
        old = replicas.copy_disk(primary) if keep_copy else None
        assert replicas.commit()
        replicas.kill(primary)
        replicas.swap_disk(primary, old)
        replicas.start(primary)
        assert replicas.lost() == set()
        replicas.wait_until_ready()
        wait_until(lambda name=primary: replicas.acknowledged <= replicas.marks(name))


def test_both_standbys_back_empty_copy_the_primary(replicas):
    _, *standbys = replicas.roles()
    assert replicas.commit()
    replicas.kill(*standbys)
    assert not replicas.commit(timeout=1), "a commit was acknowledged on one replica"
    for name in standbys:
        replicas.swap_disk(name)
    replicas.start(standbys[0])
    assert replicas.commit()
    replicas.start(standbys[1])
    replicas.wait_until_ready()
    replicas.kill(replicas.primary())
    assert replicas.lost() == set()


def test_power_loss_with_an_old_store_disk_and_old_etcd_disks(replicas):
    primary = replicas.primary()
    old = {name: replicas.copy_disk(name) for name in (primary, *ETCDS[:2])}
    replicas.wait_until_ready()
    assert replicas.commit()
    replicas.kill(*STORES, *ETCDS)
    for name, copy in old.items():
        replicas.swap_disk(name, copy)
    replicas.start(*STORES, *ETCDS)
    assert replicas.lost() == set()
    replicas.wait_until_ready()


def test_etcd_members_return_with_any_disk_and_failover_still_works(replicas):
    old = replicas.copy_disk("etcd1")
    for lost in (["etcd1"], ["etcd2", "etcd3"]):
        replicas.kill(*lost)
        for name in lost:
            replicas.swap_disk(name, old if name == "etcd1" else None)
        replicas.start(*lost)
        assert replicas.commit()
        replicas.wait_until_ready()
    replicas.kill(replicas.primary(), "etcd1")
    assert replicas.lost() == set()


def test_a_frozen_primary_is_replaced_and_wakes_to_lose_nothing(replicas):
    primary = replicas.primary()
    stop = threading.Event()

    def write():
        while not stop.is_set():
            replicas.commit(timeout=5)

    writer = threading.Thread(target=write)
    writer.start()
    try:
        time.sleep(0.5)
        family = psutil.Process(replicas.nodes()[primary]["pid"]).children(recursive=True)
        assert any(process.name() == "postgres" for process in family)
        replicas.signal(signal.SIGSTOP, primary)
        wait_until(lambda: all(p.status() in ("stopped", "zombie") for p in family if p.is_running()))
        assert replicas.primary() != primary
        replicas.signal(signal.SIGCONT, primary)
        replicas.wait_until_ready()
    finally:
        stop.set()
        writer.join()
    assert replicas.lost() == set()
    wait_until(lambda: replicas.acknowledged <= replicas.marks(primary))


def test_a_longer_log_on_an_older_timeline_does_not_win(replicas):
    first, *standbys = replicas.roles()
    replicas.signal(signal.SIGSTOP, *standbys)
    with replicas.connect(first) as connection:
        connection.execute("set synchronous_commit = local")
        connection.execute("create table never_acknowledged as select generate_series(1, 600000)")
    replicas.kill(first)
    replicas.signal(signal.SIGCONT, *standbys)
    assert replicas.commit()
    replicas.kill(*standbys)
    replicas.start(*STORES)
    assert replicas.lost() == set()
    replicas.wait_until_ready()
    wait_until(lambda: replicas.acknowledged <= replicas.marks(first))
    log = control.log_file(replicas.config, replicas.config.node(first)).read_text()
    assert "copying from" not in log.partition("rewinding to")[2] and "rewinding to" in log


def test_an_unfinished_election_uses_up_its_timeline(replicas):
    replicas.kill(*STORES)
    (replicas.data("store2") / "promised-timeline").write_text("7")
    replicas.start(*STORES)
    assert replicas.lost() == set()
    replicas.wait_until_ready()
    with replicas.connect(replicas.primary()) as connection:
        assert int(connection.execute("select pg_walfile_name(pg_current_wal_lsn())").fetchone()[0][:8], 16) > 7
    replicas.kill(replicas.primary())
    assert replicas.lost() == set()


def test_a_server_that_was_slow_to_start_is_handed_to_patroni(replicas, monkeypatch):
    programs = Path(replicas.config.folder, "slow programs")
    programs.mkdir()
    for program in postgres_folder().iterdir():
        (programs / program.name).write_text(f'#!/bin/sh\nexec {shlex.quote(str(program))} "$@"\n')
        (programs / program.name).chmod(0o755)
    slow = programs / "postgres"
    slow.write_text(slow.read_text().replace("\nexec", '\n[ "$1" = -D ] && [ $# = 2 ] && sleep 5\nexec'))
    _, standby, _ = replicas.roles()
    replicas.kill(standby)
    monkeypatch.setenv("PATH", str(programs), prepend=os.pathsep)
    replicas.start(standby)
    wait_until(lambda: replicas.nodes()[standby]["ready"], 120)
    assert "is not postmaster" not in control.log_file(replicas.config, replicas.config.node(standby)).read_text()


def test_a_damaged_disk_is_replaced(replicas):
    _, damaged, _ = replicas.roles()
    assert replicas.commit()
    replicas.kill(damaged)
    (replicas.data(damaged) / "postgres/global/pg_control").write_bytes(b"\xff" * 8192)
    (replicas.data(damaged) / "promised-timeline").write_bytes(b"\0\xff")
    replicas.start(damaged)
    replicas.wait_until_ready()
    assert replicas.acknowledged <= replicas.marks(damaged)


def test_a_replica_that_lacks_the_log_to_become_consistent_holds_up_no_election(replicas):
    """As one does whose primary dies just after it has been rewound."""
    primary, waiting, third = replicas.roles()
    with replicas.connect(primary) as store:
        store.execute("checkpoint")
        store.execute("select pg_switch_wal()")
        assert replicas.commit()
        [(last,)] = store.execute("select pg_walfile_name(pg_current_wal_lsn())")
    wait_until(lambda: replicas.acknowledged <= replicas.marks(waiting))
    control.stop(replicas.config, waiting)
    for segment in (replicas.data(waiting) / "postgres/pg_wal").glob("?" * 24):
        if segment.name >= last:
            segment.unlink()
    replicas.kill(primary, third)
    replicas.start(*STORES)
    assert not replicas.lost()


SEEMS_FULL = """
import os, shutil
usage = shutil.disk_usage
shutil.disk_usage = lambda path: usage(path)._replace(free=0) if os.path.exists(f"{path}/../full") else usage(path)
"""


def test_a_primary_whose_disk_is_full_makes_way(tmp_path, monkeypatch):
    """The disk only seems full, since a small one would take a mount."""
    (tmp_path / "sitecustomize.py").write_text(SEEMS_FULL)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    with StoreNodes(tmp_path / "cluster") as replicas:
        assert replicas.commit()
        (replicas.data(full := replicas.primary()) / "full").touch()
        wait_until(lambda: replicas.primary() != full, 120)
        assert not replicas.lost()
        replicas.wait_until_ready()
