"""A restore takes the fullest source or refuses, and what it replaces can be got back."""

import asyncio
import os
import re
import shutil

import pytest
from support.clusters import primary, running_cluster, wait_for_archive
from support.store_nodes import ETCDS, STORES
from support.waiting import wait_until

from lookahead import Client
from lookahead.cluster import chain_check, programs, sources
from lookahead.cluster.chains import Chain, Chains
from lookahead.core.errors import UsageError


def test_each_wrong_source_is_refused_or_can_be_undone(scripts, tmp_path):
    with running_cluster(tmp_path / "cluster", "--gateways=1", "--runners=1") as cluster:
        client, file, script = Client(cluster.config), tmp_path / "store.backup", scripts.write("print('done')")
        config, data = client.config, cluster.dir / "data"
        chains = Chains(config.node("archive1"))

        def restore(*arguments):
            wait_for_archive(config)
            return cluster.command("restore", "--replace", *arguments)

        def runs():
            with primary(config) as store:
                return {run for (run,) in store.execute("SELECT id FROM lookahead.runs")}

        client.run(script, run_id="first")
        cluster.command("down")
        for name in STORES:
            shutil.copytree(data / name, tmp_path / name)
        cluster.command("up")
        client.wait_batch(client.submit_batch(script, [], each=["a", "b"], name="nightly"))
        cluster.command("backup", file)
        client.delete_batch("nightly")
        client.wait_batch(client.submit_batch(script, [], each=["c"], name="nightly"))
        cluster.command("backup", data / "archive1/lookahead-replaced-0.backup")  # As a restore leaves if it is killed.
        client.run(script, run_id="later")
        with primary(config) as store:
            for _ in range(2):
                store.execute("SELECT pg_logical_emit_message(true, 'filler', 'x'), pg_switch_wal()")
        cluster.command("down")

        # The replicas go back to before the backup, so the archive's newest chain is not its fullest.
        for name in STORES:
            shutil.rmtree(data / name)
            (tmp_path / name).rename(data / name)
        cluster.command("start", *ETCDS, *STORES, "archive1")
        wait_until(lambda: len(chains.newest_first()) == 2, 120)
        restore(file)
        assert runs() == (everything := {"first", "nightly.1", "later"})

        damaged = Chain(shutil.copytree((whole := chains.newest_first()[-1]).folder, tmp_path / "damaged"))
        with damaged.segments()[-3].open("r+b") as log:
            os.pwrite(log.fileno(), bytes([os.pread(log.fileno(), 1, 60)[0] ^ 1]), 60)
        with pytest.raises(AssertionError, match="damaged or has a gap"):
            restore("--chain", damaged.folder)
        foreign = sources.named(config._replace(secret="the secret of another cluster"), whole.folder, None)
        with pytest.raises(UsageError, match="another secret"), foreign:
            pass
        with pytest.raises(UsageError, match="another store"), sources.named(config, whole.folder, "another lineage"):
            pass

        shutil.rmtree(whole.folder)
        assert "The replaced store had more of later, nightly.1" in restore(file, "--backup-only")
        with pytest.raises(AssertionError, match="an earlier restore replaced a store that had more") as refusal:
            restore()
        restore(re.search(r"restore (\S+) with --backup-only", str(refusal.value))[1], "--backup-only")
        assert runs() == everything
        assert "is damaged" not in (cluster.dir / "logs/archive1.log").read_text()
        assert not asyncio.run(chain_check.is_sound(damaged, programs.postgres_folder()))


def test_after_a_restore_the_archive_repairs_a_batch_and_is_not_trusted_if_behind_or_damaged(scripts, tmp_path):
    with running_cluster(tmp_path / "cluster", "--gateways=1", "--runners=1") as cluster:
        client, file, script = Client(cluster.config), tmp_path / "store.backup", scripts.write("print('done')")
        config, chains = client.config, Chains(client.config.node("archive1"))
        client.wait_batch(client.submit_batch(script, [], each=["c"], name="nightly"))
        client.run(script, run_id="later")
        cluster.command("backup", file)
        cluster.command("stop", "gateway1")
        cluster.command("restore", "--replace", file, "--backup-only")

        with primary(config) as store:  # As a page of zeros does on every replica, once it is written to.
            rows = store.execute("DELETE FROM lookahead.batch_rows RETURNING *").fetchall()
            wait_for_archive(config)
            assert cluster.command("repair") == "Repaired: batch nightly\n"
            assert store.execute("TABLE lookahead.batch_rows").fetchall() == rows

        # An archive that is behind does not replace the store, and its node replaces a chain that it finds damaged.
        cluster.command("stop", "archive1")
        with primary(config) as store:
            store.execute("UPDATE lookahead.runs SET epoch = epoch + 1 WHERE id = 'later'")
        with pytest.raises(AssertionError, match="the store has more of later than the archive"):
            cluster.command("restore", "--replace")
        assert "is damaged" not in (cluster.dir / "logs/archive1.log").read_text()
        with (newest := chains.newest_first()[0]).base.open("ab") as base:
            base.write(b"damage")
        cluster.command("start", "archive1")
        wait_until(lambda: chains.newest_first()[0] != newest, 120)
