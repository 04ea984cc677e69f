"""What keeps a failover from waiting for etcd when the primary's whole zone is lost."""

import pytest

from lookahead.cluster import layout, leader_key, programs, settings

pytestmark = pytest.mark.quick


@pytest.mark.parametrize(("leader", "moves"), [("etcd1", [("etcd1", "etcd2")]), ("etcd3", [])])
async def test_a_failover_needs_no_etcd_member_of_the_primarys_zone(tmp_path, monkeypatch, leader, moves):
    config, made = layout.create(tmp_path, runners=1, zones=3), []

    async def call_etcd(session, members, method, **body):
        if method == "maintenance/transfer-leadership":
            made.append((members[0].name, body["targetID"]))
        return {"header": {"member_id": members[0].name}, "leader": leader}

    monkeypatch.setattr(leader_key, "call_etcd", call_etcd)
    await leader_key.LeaderKey(None, config.of_role("etcd")).keep_apart("zone1")
    assert made == moves
    monkeypatch.setattr(programs, "postgres_folder", lambda pgdata: tmp_path)
    hosts = settings.patroni_settings(config, config.node("store3"), tmp_path, tmp_path, tmp_path)["etcd3"]["hosts"]
    assert hosts[0] == config.node("etcd3").address("client") and len(hosts) == 3
