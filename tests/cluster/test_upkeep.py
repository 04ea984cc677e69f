"""What the store's servers do in the background must not get in the way of commits."""

import time

import pytest
from support.store_nodes import StoreNodes
from support.waiting import wait_until


@pytest.fixture(scope="module")
def replicas(tmp_path_factory):
    with StoreNodes(tmp_path_factory.mktemp("upkeep") / "cluster") as running:
        yield running


def test_a_standby_is_not_reloaded_at_each_of_patronis_loops(replicas):
    _, *standbys = replicas.roles()
    for name in standbys:
        with replicas.connect(name) as connection:
            left_alone = "select now() - pg_conf_load_time() > interval '4 s'"
            wait_until(lambda query=left_alone: connection.execute(query).fetchone()[0], what=f"a rest for {name}")


def test_vacuum_is_paced_over_pages_that_are_already_dirty(replicas):
    """A slow machine only makes it slower still."""
    with replicas.connect(replicas.primary()) as connection:
        connection.execute("create table fresh (data text) with (autovacuum_enabled = off)")
        connection.execute("insert into fresh select repeat('x', 1800) from generate_series(1, 8000)")
        [(size,)] = connection.execute("select pg_relation_size('fresh')")
        connection.execute(
            "select set_config('vacuum_cost_delay', current_setting('autovacuum_vacuum_cost_delay'), false)"
        )
        began = time.monotonic()
        connection.execute("vacuum fresh")
        assert size / (time.monotonic() - began) < 50e6
