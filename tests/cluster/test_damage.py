"""A replica whose disk has lost or changed a page is mended from the others, and nothing is taken for not yet done."""

import asyncio
import os
import shutil
from contextlib import closing
from functools import partial

import psycopg
import pytest
from support.replicas import Replicas
from support.stand_in_runner import JOB
from support.store_nodes import StoreNodes
from support.stores import REPORT, joined
from support.waiting import wait_until

from lookahead import Client
from lookahead.cluster import backup, control, layout, scrub
from lookahead.store.files import Files
from lookahead.store.memory import Memory
from lookahead.store.postgres import PostgresStore
from lookahead.store.primary import Lane

PAYS = """
import os, sys, time
with open(sys.argv[1], "a") as file:
    print("paid", file=file)
print("receipt", flush=True)
while sys.argv[2:] and not os.path.exists(sys.argv[2]):
    time.sleep(0.1)
"""
ROWS = "select count(*), sum(length(data)) from filled"


def zero(file):
    file.write(bytes(8192))


def behead(file):
    file.write(bytes(4096))


def postdate(file):
    file.write(b"\x7f" * 8)


def flip(file):
    os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, 8000)[0] ^ 1]), 8000)


def cut(file):
    file.truncate(8192)


def empty(file):
    file.truncate(0)


def remove(file):
    os.unlink(file.name)


def checkpoint(primary, standby):
    """Afterwards no replay of the log writes the standby's pages again."""
    with primary() as first, standby() as second:
        first.execute("checkpoint")
        [(position,)] = first.execute("select checkpoint_lsn::text from pg_control_checkpoint()")
        saved = "select checkpoint_lsn >= %s::pg_lsn from pg_control_checkpoint()"
        wait_until(lambda: second.execute("checkpoint") and second.execute(saved, [position]).fetchone()[0], 120)


def test_a_damaged_disk_does_not_pass_the_gate_and_a_whole_one_is_not_copied(tmp_path):
    with StoreNodes(tmp_path / "cluster") as nodes:
        name = nodes.roles()[1]
        log = control.log_file(nodes.config, nodes.config.node(name))
        with nodes.connect(nodes.primary()) as store:
            store.execute("create table filled as select repeat('x', 99) as data from generate_series(1, 999)")
            store.execute("vacuum freeze analyze filled")
            [(path,)], rows = store.execute("select pg_relation_filepath('filled')"), store.execute(ROWS).fetchall()
        for damage, place in [
            *((damage, path) for damage in (None, zero, behead, postdate, flip, cut, empty, remove)),
            (zero, "pg_xact/0000"),
        ]:
            checkpoint(lambda: nodes.connect(nodes.primary()), lambda: nodes.connect(name))
            control.stop(nodes.config, name)
            seen = len(log.read_text())
            if damage:
                with (nodes.data(name) / "postgres" / place).open("r+b") as file:
                    damage(file)
            nodes.start(name)
            nodes.wait_until_ready()
            with nodes.connect(name) as store:
                assert store.execute(ROWS).fetchall() == rows
            said = log.read_text()[seen:]
            assert "copying from" in said if damage else "its disk has" not in said


def test_an_empty_replica_takes_no_damage_from_the_primary_which_is_then_mended(tmp_path):
    with StoreNodes(tmp_path / "cluster") as nodes:
        for damage in flip, behead, zero:
            primary, moved, third = nodes.roles()
            with nodes.connect(primary) as store:
                store.execute("drop table if exists filled")
                store.execute("create table filled as select repeat('x', 99) as data from generate_series(1, 999)")
                store.execute("vacuum freeze analyze filled")
                [(path,)] = store.execute("select pg_relation_filepath('filled')")
                rows = store.execute(ROWS).fetchall()
            checkpoint(partial(nodes.connect, primary), partial(nodes.connect, third))
            with (spoilt := nodes.data(primary) / "postgres" / path).open("r+b") as file:
                damage(file)
            content, log = spoilt.read_bytes(), control.log_file(nodes.config, nodes.config.node(primary))
            seen = len(log.read_text())
            control.stop(nodes.config, moved)
            nodes.swap_disk(moved)
            nodes.start(moved)
            wait_until(lambda log=log, seen=seen: "copying from" in log.read_text()[seen:], 120)
            nodes.wait_until_ready()
            for name in primary, moved, third:
                assert (nodes.data(name) / "postgres" / path).read_bytes() != content
                with nodes.connect(name) as store:
                    assert store.execute(ROWS).fetchall() == rows


async def test_a_replica_that_is_behind_raises_no_false_alarm_and_still_shows_a_lost_page():
    with closing(Replicas()) as replicas:
        for table in "shrunk", "dropped", "filled":
            rows = "SELECT repeat('x', 99) FROM generate_series(1, 999)"
            replicas.sql(f"CREATE TABLE public.{table} WITH (autovacuum_enabled = off) AS {rows}")
        [(path,)] = replicas.sql("SELECT pg_relation_filepath('public.filled')")
        replicas.sql("SELECT pg_create_physical_replication_slot('keeps_the_log', true)")
        own, other = (replicas.conninfo("postgres", name) for name in ("primary", "standby"))
        checkpoint(*(partial(psycopg.connect, login, autocommit=True) for login in (own, other)))
        replicas.sql("SELECT pg_wal_replay_pause()", server="standby")
        wait_until(lambda: replicas.sql("SELECT pg_get_wal_replay_pause_state()", server="standby") == [("paused",)])
        replicas.sql("DELETE FROM public.shrunk; DROP TABLE public.dropped")
        size = "SELECT pg_relation_size('public.shrunk')"
        wait_until(lambda: replicas.sql("VACUUM public.shrunk") or replicas.sql(size) == [(0,)])
        replicas.sql("CHECKPOINT")
        assert await scrub.lost_page(replicas.folder / "primary", own, [other], 1) is None
        with (replicas.folder / "primary" / path).open("r+b") as file:
            zero(file)
        assert await scrub.lost_page(replicas.folder / "primary", own, [other], 1) == path


@pytest.mark.parametrize(("table", "damage"), [("records", zero), ("runs", zero), ("records", flip)])
def test_damage_to_a_running_primary_is_noticed_and_mended(start_cluster, scripts, tmp_path, table, damage):
    cluster, marks, go = start_cluster("--gateways=1", "--runners=1"), tmp_path / "marks", tmp_path / "go"
    client = Client(cluster.config)
    client.submit(scripts.write(PAYS), [str(marks), str(go)], run_id="r")
    wait_until(lambda: client.logs("r")[0])
    client.cancel("r")
    cluster.command("stop", "runner1")
    cluster.command("stop", "gateway1")
    with psycopg.connect(client.config.conninfo(), autocommit=True, target_session_attrs="primary") as store:
        [(folder, path)] = store.execute(
            "select current_setting('data_directory'), pg_relation_filepath(%s)", [f"lookahead.{table}"]
        )
        store.execute(f"vacuum freeze analyze lookahead.{table}")
        store.execute("checkpoint")
        with open(os.path.join(folder, path), "r+b") as file:
            damage(file)
        # Fill the server's cache with other pages, which it does not log, so that it reads the disk again.
        store.execute("create extension pg_prewarm")
        store.execute("create unlogged table other (data text) with (fillfactor = 10)")
        store.execute("insert into other select repeat('x', 800) from generate_series(1, 40000)")
        for _ in range(8):
            store.execute("select pg_prewarm('other')")
        store.execute("drop table other")
    cluster.command("start", "gateway1")
    assert client.logs("r")[0] == b"receipt\n"
    cluster.command("start", "runner1")
    go.touch()
    client.resume("r")
    assert client.wait("r")[1:3] == (0, b"receipt\n") and marks.read_text() == "paid\n"
    cluster.command("wait")
    assert any("its disk is damaged" in log.read_text() for log in cluster.dir.glob("logs/store*.log"))


def test_a_gateway_notices_that_two_disks_have_gone_back(start_cluster, scripts, tmp_path):
    cluster, marks, go = start_cluster("--gateways=1", "--runners=1"), tmp_path / "marks", tmp_path / "go"
    client, script, stores = Client(cluster.config), scripts.write(PAYS), ["store1", "store2", "store3"]
    client.submit(script, [str(marks), str(go)], run_id="unfinished")
    wait_until(lambda: client.logs("unfinished")[0])
    cluster.command("stop", "--timeout=0", "gateway1", *stores)
    for name in stores:
        shutil.copytree(cluster.dir / "data" / name, cluster.dir / "data" / f"old {name}")
    cluster.command("up")
    go.touch()
    assert client.wait("unfinished").code == client.run(script, [str(marks)], run_id="later").code == 0
    cluster.command("stop", *stores)
    for name in stores:
        shutil.rmtree(cluster.dir / "data" / name)
        (cluster.dir / "data" / f"old {name}").rename(cluster.dir / "data" / name)
    cluster.command("up")
    assert client.run(script, [str(marks)], run_id="later").code == 75
    assert "went back in time" in client.wait("unfinished").run.ending.notes["error"]
    assert client.resume("unfinished").state == "parked"
    assert marks.read_text() == "paid\n" * 2 and client.run(script, [str(marks)]).code == 0


async def test_a_commit_that_a_changed_setting_has_let_go_does_not_count():
    async def until(condition):
        await asyncio.to_thread(wait_until, condition)

    with closing(Replicas()) as replicas:
        store = PostgresStore(replicas.conninfo("postgres", "primary"), "test")
        try:
            await store.open()
            lane = Lane(store.primary, seconds=600)
            await lane.run("SET statement_timeout = 0")
            replicas.stop("standby")
            saving = asyncio.create_task(lane.run("SELECT barrier()", barrier=False))
            await until(lambda: replicas.sql("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'SyncRep'"))
            replicas.sql("ALTER SYSTEM SET synchronous_standby_names = ''")
            replicas.sql("SELECT pg_reload_conf()")
            await until(lambda: saving.done() or store.primary.troubles)
            assert not saving.done()
            replicas.start("standby")
            replicas.sql("ALTER SYSTEM RESET synchronous_standby_names")
            replicas.sql("SELECT pg_reload_conf()")
            await saving
        finally:
            await store.close()


@pytest.mark.parametrize("table", ["files", "bundles", "runs", "version"])
async def test_a_backup_passes_over_a_server_that_has_lost_rows(tmp_path, monkeypatch, table):
    with closing(Replicas()) as replicas:
        async with joined(replicas.conninfo("postgres")) as store:
            await store.queue.submit("run", JOB, {}, take=False)
            await Files(store.primary).put("run", 1, 0, b"kept")
        replicas.sql(f"VACUUM FREEZE {table}")
        [(path,)] = replicas.sql(f"SELECT pg_relation_filepath('{table}')")
        logins = [replicas.conninfo("postgres", name) for name in ("primary", "standby")]
        checkpoint(*(partial(psycopg.connect, login, autocommit=True) for login in logins))
        replicas.stop("standby")
        with (replicas.folder / "standby" / path).open("r+b") as file:
            zero(file)
        replicas.start("standby")

        async def standby_first(config):
            return [{"host": "127.0.0.1", "port": str(replicas.ports[name])} for name in ("standby", "primary")]

        monkeypatch.setattr(backup, "_complete_servers", standby_first)
        config, file = layout.create(tmp_path, postgres=replicas.conninfo("postgres")), tmp_path / "backup"
        await asyncio.to_thread(backup.backup, config, file)
        replicas.sql("DELETE FROM gateways")
        await asyncio.to_thread(backup.restore, config, file, replace=True)
        assert replicas.sql("SELECT data FROM runs JOIN files ON run = id") == [(b"kept",)]


async def test_a_lost_version_ends_no_gateway_and_is_reported_as_damage():
    with closing(Replicas()) as replicas:
        async with joined(replicas.conninfo("postgres")) as store:
            replicas.sql("CREATE TABLE public.copy AS SELECT * FROM version; DELETE FROM version")
            await store.members.beat(REPORT, {}, False)
            opening = asyncio.create_task(store.open())
            reports = f"SELECT 1 FROM {scrub.REPORTS}"
            await asyncio.to_thread(wait_until, lambda: opening.done() or replicas.sql(reports))
            assert not opening.done()
            replicas.sql("INSERT INTO version SELECT * FROM public.copy")  # As a replica that takes over would have it.
            await opening


async def test_a_gateway_puts_its_ids_and_its_mark_on_its_disk(tmp_path, monkeypatch):
    synced = set()
    with closing(Replicas()) as replicas:
        async with joined(replicas.conninfo("postgres")) as store:
            await (memory := Memory(store, str(tmp_path), "a")).begin()
            monkeypatch.setattr(os, "fsync", lambda fd: synced.add(os.fstat(fd).st_ino))
            memory.note("run", 0)
            keeping = asyncio.create_task(memory.keep())
            wanted = {(tmp_path / name).stat().st_ino for name in ("", "mark", "runs")}
            await asyncio.to_thread(wait_until, lambda: wanted <= synced)
            keeping.cancel()
