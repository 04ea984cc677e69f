"""The log that a replica has yet to read is kept for it, on real PostgreSQL under Patroni."""

import asyncio
from pathlib import Path
from unittest.mock import AsyncMock

from support.store_nodes import STORES, StoreNodes
from support.waiting import wait_until

from lookahead.cluster import layout, slots
from lookahead.cluster.rules import Position, Replica
from lookahead.cluster.store import StoreNode


def sql(replicas, name, *statements):
    with replicas.connect(name) as connection:
        for statement in statements:
            cursor = connection.execute(statement)
        return cursor.fetchone()[0] if cursor.description else None


def write_log(replicas, primary, standby):
    for _ in range(3):
        for _ in range(4):
            assert replicas.commit()
            sql(replicas, primary, "select pg_switch_wal()")
        end = sql(replicas, primary, "checkpoint", "select pg_current_wal_flush_lsn()")
        wait_until(lambda end=end: sql(replicas, standby, f"select pg_last_wal_replay_lsn() >= '{end}'"))
        sql(replicas, standby, "checkpoint")


def test_a_replica_that_was_away_catches_up_with_no_copy_until_its_log_would_fill_the_disk(tmp_path):
    with StoreNodes(tmp_path / "cluster") as replicas:
        primary, standby, away = replicas.roles()
        for name in STORES:
            sql(replicas, name, "alter system set wal_keep_size = 0", "select pg_reload_conf()")
            wait_until(lambda name=name: sql(replicas, name, "select count(*) from pg_replication_slots") == 2)
        replicas.kill(away)
        needed = sql(replicas, primary, "select pg_walfile_name(pg_current_wal_flush_lsn())")
        files = [Path(replicas.data(name), "postgres/pg_wal", needed) for name in (primary, standby)]
        (witness := replicas.data(away) / "postgres/witness").touch()  # A copy would not have it.
        write_log(replicas, primary, standby)
        assert [file.exists() for file in files] == [True, True]
        replicas.start(away)
        replicas.wait_until_ready()
        wait_until(lambda: replicas.marks(away) >= replicas.acknowledged)
        assert witness.exists()
        wait_until(lambda: write_log(replicas, primary, standby) or not any(file.exists() for file in files), 200)

        replicas.kill(away)
        write_log(replicas, primary, standby)
        asyncio.run(slots.keep_log(replicas.config.conninfo(replicas.config.node(primary)), {}, free_bytes=1 << 20))
        wait_until(lambda: sql(replicas, primary, "select count(*) from pg_replication_slots") == 1)


async def test_a_replica_that_is_catching_up_moves_its_own_slots_on(tmp_path):
    config = layout.create(tmp_path)
    node = StoreNode(config, config.node("store1"))
    primary = Replica("store2", position=Position(1, 900), primary=True, trusted=True, managed=True)
    node.others = lambda: [primary, Replica("store3", position=Position(1, 800), trusted=True)]
    node.status = AsyncMock(return_value=Replica("store1", position=Position(1, 100)))
    node._catch_up, node._postgres = AsyncMock(), AsyncMock()
    await node.step()
    await asyncio.sleep(0)
    await node.stop()
    await node.session.close()
    node._catch_up.assert_awaited_once()
    node._postgres.keep_log_for.assert_awaited_once_with({"store2": 900, "store3": 800})
