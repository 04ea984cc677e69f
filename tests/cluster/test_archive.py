"""A restore goes on to the end of the archive, and a run goes on by itself only if nothing can be missing."""

import asyncio
import os
import shutil
import signal
import subprocess
import sys
from contextlib import closing, suppress

import psutil
import pytest
from support.clusters import discard_disks, primary, running_cluster, wait_for_archive
from support.mock_provider import MockProvider
from support.replicas import Replicas
from support.stand_in_runner import JOB
from support.store_nodes import STORES, StoreNodes
from support.stores import joined
from support.waiting import wait_until

from lookahead import Client
from lookahead.cluster import backup, control, layout, programs
from lookahead.cluster.chains import About, Chain, Chains
from lookahead.cluster.node import pid_of
from lookahead.cluster.peers import ask, open_session
from lookahead.cluster.rules import Replica, current_primary
from lookahead.cluster.scratch import replayed
from lookahead.core.config import Node, load
from lookahead.core.errors import UsageError
from lookahead.store.memory import Memory, await_gateways

PAYS = """
import os, sys, time
for word in sys.argv[2:]:
    print("before", word, flush=True)
    while not os.path.exists(f"{sys.argv[1]}/{word}"):
        time.sleep(0.05)
    with open(f"{sys.argv[1]}/paid", "a") as file:
        print(word, file=file)
"""
REPLAYS = """
import pathlib, sys
from lookahead.cluster.chains import Chain
from lookahead.cluster.scratch import replayed
with replayed(Chain(pathlib.Path(sys.argv[1]))):
    print("serving", flush=True)
    sys.stdin.read()
"""
ONE_OF_EACH = "--gateways=1", "--runners=1"


def empty_disks(cluster, *names):
    for name in names:
        shutil.rmtree(cluster.dir / "data" / name)


def start_store(cluster):
    cluster.command("start", "etcd1", "etcd2", "etcd3", *STORES, "archive1")
    cluster.command("wait", *STORES, "archive1")


def stop_in_order(cluster):
    """The gateway gets all the time that it needs to leave."""
    cluster.command("stop", "runner1", "--timeout=0")
    cluster.command("stop", "gateway1")
    cluster.command("down")


def pay_after_a_backup(cluster, scripts, folder):
    """Leave the run "r" between its two payments, with the first made after the backup."""
    client = Client(cluster.config)
    client.submit(scripts.write(PAYS), [str(folder), "one", "two"], run_id="r")
    wait_until(lambda: client.logs("r")[0])
    cluster.command("backup", folder / "store.backup")
    (folder / "one").touch()
    wait_until(lambda: b"before two" in client.logs("r")[0])
    return client


def test_a_store_that_died_under_load_is_restored_to_its_end_and_a_run_goes_on_once_it_is_settled(scripts, tmp_path):
    with running_cluster(tmp_path / "cluster", *ONE_OF_EACH) as cluster:
        client = pay_after_a_backup(cluster, scripts, tmp_path)
        later = scripts.write("import sys; print('later'); open(sys.argv[1], 'a').write('ran')", "later.py")
        client.run(later, [str(tmp_path / "later")], run_id="later")
        wait_for_archive(client.config)
        for node in cluster.nodes():
            os.killpg(node["pid"], signal.SIGKILL)
        cluster.command("down")
        empty_disks(cluster, *STORES, "gateway1")
        cluster.command("up")  # The archive now has a newer chain, of an empty store.
        cluster.command("stop", "gateway1")
        assert "parked until you settle" in cluster.command("restore", tmp_path / "store.backup")
        cluster.command("start", "gateway1")

        assert client.run(later, [str(tmp_path / "later")], run_id="later")[1:3] == (0, b"later\n")
        assert (tmp_path / "later").read_text() == "ran"
        (tmp_path / "two").touch()
        assert client.wait(client.resume("r").id).code == 75
        client.cancel("r")
        assert client.wait(client.resume("r").id).code == 75
        assert (tmp_path / "paid").read_text() == "one\n"
        assert client.wait(client.settle("r", done=False).id)[1:3] == (0, b"before one\nbefore two\n")
        assert (tmp_path / "paid").read_text() == "one\ntwo\n"


def test_an_archive_that_is_whole_needs_no_backup_and_parks_nothing(scripts, tmp_path):
    with running_cluster(tmp_path / "cluster", *ONE_OF_EACH) as cluster:
        client = pay_after_a_backup(cluster, scripts, tmp_path)
        stop_in_order(cluster)
        empty_disks(cluster, *STORES)
        start_store(cluster)
        assert "Nothing is missing" in cluster.command("restore")
        (tmp_path / "two").touch()
        cluster.command("up")
        assert client.wait("r")[1:3] == (0, b"before one\nbefore two\n")
        assert (tmp_path / "paid").read_text() == "one\ntwo\n"


def test_an_archive_that_was_down_while_the_cluster_went_on_is_not_taken_for_whole(scripts, tmp_path):
    with running_cluster(tmp_path / "cluster", *ONE_OF_EACH) as cluster:
        client = pay_after_a_backup(cluster, scripts, tmp_path)
        stop_in_order(cluster)
        cluster.command("start", "etcd1", "etcd2", "etcd3", *STORES, "gateway1", "runner1")
        (tmp_path / "two").touch()
        assert client.wait("r").code == 0
        cluster.command("down")
        empty_disks(cluster, *STORES)
        start_store(cluster)
        assert "parked until you settle" in cluster.command("restore", tmp_path / "store.backup")
        cluster.command("up")
        assert client.wait(client.resume("r").id).code == 75
        assert (tmp_path / "paid").read_text() == "one\ntwo\n"


def test_a_backup_that_is_later_than_the_archives_end_loses_nothing_to_it(scripts, tmp_path):
    with running_cluster(tmp_path / "cluster", *ONE_OF_EACH) as cluster:
        client = pay_after_a_backup(cluster, scripts, tmp_path)
        wait_for_archive(client.config)
        cluster.command("stop", "archive1")
        (tmp_path / "two").touch()
        assert client.wait("r").code == 0
        cluster.command("backup", tmp_path / "store.backup")
        cluster.command("stop", "gateway1")
        assert "No archive has what came after" in cluster.command("restore", tmp_path / "store.backup", "--replace")
        cluster.command("start", "gateway1")
        assert client.show("r").state == "finished"


def test_a_restore_brings_back_a_deleted_run_and_keeps_the_later_ones(scripts, tmp_path):
    with running_cluster(tmp_path / "cluster", *ONE_OF_EACH) as cluster:
        client, file, odd = Client(cluster.config), tmp_path / "store.backup", "it's %s, %1$s"
        client.run(scripts.write("print('back'); open('kept.txt', 'w').write('kept')"), run_id=odd)
        cluster.command("backup", file)
        client.delete(odd)
        client.run(scripts.write("print('later')"), run_id="later")
        cluster.command("stop", "gateway1")
        wait_for_archive(client.config)
        with pytest.raises(AssertionError, match="add --replace"):
            cluster.command("restore", file)
        cluster.command("restore", file, "--replace")
        cluster.command("start", "gateway1")
        assert {run.id: client.logs(run.id)[0] for run in client.list()} == {odd: b"back\n", "later": b"later\n"}
        assert [kept.path for kept in client.files(odd)] == ["kept.txt"]


def test_a_run_that_a_restore_brings_back_does_not_repeat_what_its_deleted_retry_did(scripts, tmp_path):
    with running_cluster(tmp_path / "cluster", *ONE_OF_EACH) as cluster:
        client, file, paid = Client(cluster.config), tmp_path / "store.backup", tmp_path / "paid"
        pays = f"import os\nos.system('echo once >> {paid}')"
        client.run(scripts.write("raise ValueError"), run_id="a")
        cluster.command("backup", file)
        assert client.wait(client.retry("a", scripts.write(pays))).code == 0
        client.delete("a-retry1")
        client.delete("a", force=True)
        cluster.command("stop", "gateway1")
        wait_for_archive(client.config)
        cluster.command("restore", file, "--replace")
        cluster.command("start", "gateway1")
        assert (client.wait(client.retry("a", scripts.write(pays))).code, paid.read_text()) == (75, "once\n")
        assert client.wait(client.settle("a-retry1", False).id).code == 0


def test_a_file_is_restored_again_once_the_run_that_it_brought_back_is_sealed(scripts, tmp_path):
    with running_cluster(tmp_path / "cluster", *ONE_OF_EACH) as cluster, MockProvider(scripts) as server:
        client, file = Client(cluster.config), tmp_path / "store.backup"
        posts = scripts.write(f"import urllib.request\nurllib.request.urlopen('{server.url}', b'{{}}').read()")
        assert client.run(posts, run_id="a").code == 0
        cluster.command("backup", file)
        client.delete("a")
        client.run(posts, run_id="later")
        cluster.command("stop", "gateway1")
        wait_for_archive(client.config)
        cluster.command("restore", file, "--replace")
        cluster.config.write_text("seal_after_minutes = 0.01\n" + cluster.config.read_text())
        cluster.command("start", "gateway1")
        with backup.connect(client.config) as store:
            wait_until(lambda: not store.execute("SELECT FROM lookahead.runs WHERE object IS NULL").fetchall())
        cluster.command("stop", "gateway1")
        wait_for_archive(client.config)
        cluster.command("restore", file, "--replace")
        cluster.command("start", "gateway1")
        assert {run.id: run.state for run in client.list()} == {"a": "finished", "later": "finished"}


def test_a_restore_brings_back_the_deleted_rows_of_a_batch(scripts, tmp_path):
    with running_cluster(tmp_path / "cluster", *ONE_OF_EACH) as cluster:
        client, file = Client(cluster.config), tmp_path / "store.backup"
        client.wait_batch(
            client.submit_batch(scripts.write("import sys; print(sys.argv[1])"), each=["a", "b"], name="b")
        )
        cluster.command("backup", file)
        client.delete("b.1")
        cluster.command("stop", "gateway1")
        wait_for_archive(client.config)
        cluster.command("restore", file, "--replace")
        cluster.command("start", "gateway1")
        assert [(row.input, row.stdout) for row in client.results("b")] == [("a", b"a\n"), ("b", b"b\n")]
        assert client.batch("b").counts == {"succeeded": 2}


def archived_marks(chain):
    with replayed(chain) as scratch, scratch.connect() as past:
        return {number for (number,) in past.execute("SELECT number FROM public.marks")}


def test_one_chain_follows_failovers_and_drops_what_only_a_lost_primary_had(tmp_path):
    with StoreNodes(tmp_path / "cluster") as nodes:
        control.start(nodes.config, "archive1")
        chains = Chains(nodes.config.node("archive1"))
        copy = chains.newest_first()[0].base.stat().st_ino
        for has_diverged in False, True:
            assert nodes.commit()
            old, *standbys = nodes.roles()
            if has_diverged:
                with nodes.connect(old) as store:
                    store.execute("SET synchronous_commit = local")
                    store.execute("SELECT pg_switch_wal()")
                    assert nodes.commit()
                    senders = "SELECT pid FROM pg_stat_replication WHERE application_name = ANY (%s)"
                    for (pid,) in store.execute(senders, [standbys]).fetchall():
                        psutil.Process(pid).suspend()
                    nodes.signal(signal.SIGSTOP, *standbys)  # Or after 10 s they would ask for other senders.
                    store.execute("INSERT INTO marks SELECT -generate_series(1, 50000)")
                wait_for_archive(nodes.config, old)
            nodes.kill(old)
            nodes.signal(signal.SIGCONT, *standbys)
            assert nodes.commit()
            nodes.start(old)
            nodes.wait_until_ready()
        wait_for_archive(nodes.config)
        newest = chains.newest_first()[0]
        assert newest.base.stat().st_ino == copy
        assert archived_marks(newest) == nodes.marks(nodes.primary()) >= nodes.acknowledged
        assert min(archived_marks(newest)) >= 0


def test_the_archive_stays_small_however_much_is_logged(tmp_path):
    with StoreNodes(tmp_path / "cluster") as nodes:
        small = "from lookahead.cluster import archive, node; archive.LONGEST_LOG_BYTES = 0; import sys; "
        small += "config = node.load(sys.argv[1]); node.run(config, config.node('archive1'))"
        chains = Chains(nodes.config.node("archive1"))

        def fill_a_chain():
            with nodes.connect(nodes.primary()) as store:
                for _ in range(4):
                    store.execute("SELECT pg_logical_emit_message(true, 'filler', 'x'), pg_switch_wal()")
            assert nodes.commit()
            return [chain.folder.name for chain in chains.newest_first()][:1] >= ["000004"]

        with subprocess.Popen([sys.executable, "-c", small, nodes.config.path]) as archive:
            try:
                wait_until(fill_a_chain, 180)
                wait_until(lambda: len(chains.newest_first()) == 2)
                wait_for_archive(nodes.config)
            finally:
                archive.terminate()
        assert archived_marks(chains.newest_first()[0]) >= nodes.acknowledged


def test_the_chain_of_a_lost_store_outlasts_those_of_empty_ones(tmp_path):
    chains = Chains(Node("archive1", "archive", "", "", {}, str(tmp_path)))
    lineages = ["lost", "lost", "empty", "", "again", "new", "new", "new"]
    for number, lineage in enumerate(lineages, 1):
        (chain := Chain(chains.folder / f"{number:06}")).log.mkdir(parents=True)
        chain.base.touch()
        chain.describe(About(lineage=lineage, has_runs=lineage == "lost"))
        chains.prune()
    assert [int(chain.folder.name) for chain in chains.newest_first()] == [8, 7, 5, 2]


def zero_first_page(store, table):
    [(folder, path)] = store.execute("SELECT current_setting('data_directory'), pg_relation_filepath(%s)", [table])
    store.execute("CHECKPOINT")
    with open(os.path.join(folder, path), "r+b") as file:
        file.write(bytes(8192))
    # Fill the server's cache with other pages, which it does not log, so that it reads the disk again.
    store.execute("CREATE EXTENSION pg_prewarm")
    store.execute("CREATE UNLOGGED TABLE other (data text) WITH (fillfactor = 10)")
    store.execute("INSERT INTO other SELECT repeat('x', 800) FROM generate_series(1, 40000)")
    for _ in range(8):
        store.execute("SELECT pg_prewarm('other')")
    store.execute("DROP TABLE other")


def test_a_large_value_that_a_zeroed_page_took_from_every_replica_comes_back(scripts, tmp_path):
    with running_cluster(tmp_path / "cluster", *ONE_OF_EACH) as cluster:
        client, text = Client(cluster.config), os.urandom(20_000).hex().encode()
        client.submit(scripts.write(f"import os, time; os.write(1, {text}); time.sleep(3600)"), run_id="r")
        wait_until(lambda: client.logs("r")[0] == text)
        client.cancel("r")
        cluster.command("stop", "gateway1")
        with primary(client.config) as store:
            [(toast,)] = store.execute(
                "SELECT reltoastrelid::regclass::text FROM pg_class WHERE oid = 'lookahead.records'::regclass"
            )
            store.execute("VACUUM FREEZE lookahead.records")
            zero_first_page(store, toast)
            store.execute(f"VACUUM (DISABLE_PAGE_SKIPPING) {toast}")  # It notes that the page has room.
            store.execute("SET session_replication_role = replica")
            store.execute("ALTER TABLE lookahead.records RESET (toast_tuple_target)")
            for number in range(8):
                store.execute("INSERT INTO lookahead.records VALUES ('other', 1, '', %s, %s)", [number, bytes(3000)])
            store.execute("DELETE FROM lookahead.records WHERE run = 'other'")
        with pytest.raises(AssertionError, match="chunk"):
            cluster.command("backup", tmp_path / "store.backup")
        wait_for_archive(client.config)
        assert cluster.command("repair") == "Repaired: r\n"
        cluster.command("start", "gateway1")
        assert client.logs("r")[0] == text
        cluster.command("backup", tmp_path / "store.backup")


@pytest.mark.parametrize(("table", "by"), [("records", "itself"), ("runs", "repair"), ("records", "restore")])
def test_rows_that_a_zeroed_page_took_from_every_replica_come_back(scripts, tmp_path, table, by):
    with running_cluster(tmp_path / "cluster", *ONE_OF_EACH) as cluster:
        client = pay_after_a_backup(cluster, scripts, tmp_path)
        client.cancel("r")
        cluster.command("stop", "gateway1")
        with primary(client.config) as store:
            # However long the record has grown, the first page gets room, so that the next row is put there.
            store.execute(f"ALTER TABLE lookahead.{table} SET (fillfactor = 50)")
            store.execute(f"VACUUM FULL lookahead.{table}")
            store.execute(f"ALTER TABLE lookahead.{table} RESET (fillfactor)")
            store.execute(f"VACUUM FREEZE ANALYZE lookahead.{table}")
            store.execute(f"CREATE TABLE public.one AS SELECT * FROM lookahead.{table} LIMIT 1")
            store.execute(f"UPDATE public.one SET {'run' if table == 'records' else 'id'} = 'other'")
            zero_first_page(store, f"lookahead.{table}")
            store.execute("SET session_replication_role = replica")
            assert store.execute(f"INSERT INTO lookahead.{table} TABLE public.one RETURNING ctid::text").fetchall() == [
                ("(0,1)",)
            ]
            store.execute(f"DELETE FROM lookahead.{table} WHERE ctid = '(0,1)'")
        with pytest.raises(AssertionError, match="lost a part of run r"):
            cluster.command("backup", tmp_path / "store.backup")
        wait_for_archive(client.config)
        if by == "repair":
            assert cluster.command("repair") == "Repaired: r\n"
        elif by == "restore":
            assert "Nothing is missing" in cluster.command("restore", tmp_path / "store.backup", "--replace")
        cluster.command("start", "gateway1")
        (tmp_path / "two").touch()
        assert client.logs("r")[0] == b"before one\nbefore two\n"  # This waits for the archive node's own repair.
        assert client.wait(client.resume("r").id).code == 0
        assert (tmp_path / "paid").read_text() == "one\ntwo\n"
        wait_until(lambda: asyncio.run(has_lasting_primary(client.config)), 120, "the end of the failovers")
        cluster.command("backup", tmp_path / "store.backup")


async def has_lasting_primary(config):
    """One that has met the damage still gives way after the repair, once it can be spared. That would end a backup."""
    async with open_session(config, config.nodes[0]) as session:
        replicas = [await ask(session, node, "status", Replica) for node in config.of_role("store")]
    leader = all(replicas) and current_primary(replicas)
    return leader and leader.ready and not leader.damaged


def test_a_cluster_starts_though_its_archive_cannot_write(tmp_path, monkeypatch):
    monkeypatch.setattr(control, "_ARCHIVE_SECONDS", 0)
    config = layout.create(tmp_path / "cluster", runners=1, gateways=1)
    (chains := Chains(config.node("archive1")).folder).parent.mkdir(parents=True)
    chains.touch()
    try:
        control.up(config)
        assert [node["name"] for node in control.ps(config) if not node["ready"]] == ["archive1"]
    finally:
        control.down(config)
        discard_disks(tmp_path / "cluster")


def test_the_programs_are_those_of_the_disks_version(tmp_path, monkeypatch):
    real = programs.postgres_folder()
    (newer := tmp_path / "bin").mkdir()
    (newer / "initdb").write_text("#!/bin/sh\necho 'initdb (PostgreSQL) 98.1'\n")
    (newer / "initdb").chmod(0o755)
    with running_cluster(tmp_path / "cluster", *ONE_OF_EACH) as cluster:
        cluster.command("down")
        shutil.rmtree(cluster.dir / "data/store2")
        monkeypatch.setenv("PATH", os.pathsep.join([str(newer), str(real), os.environ["PATH"]]))
        assert programs.postgres_folder() == newer
        cluster.command("up")
        cluster.command("backup", tmp_path / "store.backup")
        cluster.command("down")
        (cluster.dir / "data/store3/postgres/PG_VERSION").write_text("97\n")
        with pytest.raises(UsageError, match="made by PostgreSQL 97, which is not installed"):
            control.up(config := load(cluster.dir))
        assert not any(pid_of(config, node) for node in config.nodes)


async def test_a_submit_that_followed_the_last_archived_mark_parks(tmp_path):
    with closing(Replicas()) as replicas:
        async with joined(replicas.conninfo("postgres")) as store:
            await (memory := Memory(store, str(tmp_path), "gateway1/a")).begin()
            memory.note("lost", 0)
            replicas.sql(await_gateways(["gateway1"]))  # As a restore does.
            await Memory(store, str(tmp_path), "gateway1/b").begin()
            for run in "lost", "new":
                await store.queue.submit(run, JOB, {}, take=False)
            assert {run.id: run.state for run in await store.runs()} == {"lost": "parked", "new": "queued"}


def test_a_batch_starts_no_row_again_after_a_restore(scripts, tmp_path):
    with (
        closing(Replicas()) as replicas,
        running_cluster(tmp_path / "cluster", *ONE_OF_EACH, "--postgres", replicas.conninfo("postgres")) as cluster,
    ):
        client, file = Client(cluster.config), tmp_path / "store.backup"
        client.submit_batch(scripts.write(PAYS), [str(tmp_path)], each=["one", "two"], name="b", max_live=1)
        wait_until(lambda: client.list(state="running"))
        cluster.command("backup", file)
        (tmp_path / "one").touch(), (tmp_path / "two").touch()
        assert client.wait_batch("b").state == "finished"
        cluster.command("stop", "gateway1")
        replicas.sql("DROP SCHEMA lookahead CASCADE")
        empty_disks(cluster, "gateway1")
        cluster.command("restore", file)
        cluster.command("start", "gateway1")
        assert client.wait_batch("b").state == "stopped"
        client.resume_batch("b")
        assert client.wait_batch("b").counts == {"parked": 2}
    assert (tmp_path / "paid").read_text() == "one\ntwo\n"


def test_a_scratch_server_ends_with_the_program_that_started_it(tmp_path):
    with StoreNodes(tmp_path / "cluster") as nodes:
        control.start(nodes.config, "archive1")
        assert nodes.commit()
        wait_for_archive(nodes.config)
        chain = Chains(nodes.config.node("archive1")).newest_first()[0]
        command = [sys.executable, "-c", REPLAYS, chain.folder]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as program:
            assert program.stdout.readline() == b"serving\n"
            [server] = psutil.Process(program.pid).children()
            program.kill()
            program.wait()
        with suppress(psutil.NoSuchProcess):
            try:
                wait_until(lambda: server.status() == psutil.STATUS_ZOMBIE, 60)
            except AssertionError:
                with suppress(psutil.NoSuchProcess):
                    server.send_signal(signal.SIGQUIT)
                raise
