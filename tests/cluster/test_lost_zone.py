"""A failover is quick when the primary's whole zone is lost, and patient when the primary may be only late."""

import asyncio
import math
import time
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from support.virtual import run_virtually

from lookahead.cluster import layout, leader_key, peers, programs, settings, store, vigil
from lookahead.cluster.rules import Position, Replica
from lookahead.core import presence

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


@pytest.mark.parametrize(
    ("primary_away", "member_away", "hosts", "is_gone_after"),
    [
        pytest.param((0, 1.2), (), "abc", None, id="a break of the primary"),
        pytest.param((0, 1.2), (0, 1.2), "abb", None, id="a break of a machine that has the member too"),
        pytest.param((0, 1.2), (-5, 60), "abc", None, id="a break long after the member's loss"),
        pytest.param((0, 60), (), "abc", 1.6, id="the primary is lost"),
        pytest.param((0, 60), (0, 60), "abc", 1.1, id="its zone is lost"),
        pytest.param((0, 60), (0, 60), "aaa", 1.1, id="its zone is lost on one machine"),
    ],
)
def test_the_primary_is_given_up_sooner_only_with_its_zone(
    monkeypatch, primary_away, member_away, hosts, is_gone_after
):
    me, primary, member = (
        SimpleNamespace(host=host, zone=zone, ports={"gate": away})
        for host, zone, away in zip(hosts, "122", [(), primary_away, member_away], strict=True)
    )
    fault_at = math.inf

    class Knock(Mock):
        def connect_ex(self, away):
            if away and away[0] <= time.monotonic() - fault_at < away[1]:
                self.getpeername.side_effect = OSError

    async def find(host, away, process):
        return presence.Door(0, away, None)

    async def ask(*_):
        return Mock()

    async def scenario():
        nonlocal fault_at
        fault_at, config = time.monotonic() + 10.15, Mock(of_role=lambda role: [member])
        is_gone, _ = await asyncio.wait(
            [asyncio.create_task(vigil.until_gone(None, config, me, primary, None))], timeout=20
        )
        return round(time.monotonic() - fault_at, 2) if is_gone else None

    monkeypatch.setattr(presence, "socket", Mock(socket=lambda family: Knock()))
    monkeypatch.setattr(presence.Door, "find", find)
    monkeypatch.setattr(vigil, "ask", ask)
    assert run_virtually(scenario()) == is_gone_after


@pytest.mark.parametrize(("noticed_after", "is_hurried"), [(1.0, True), (peers.SILENCE, False)])
def test_nodes_hurry_for_a_peer_that_is_gone_and_not_for_one_that_is_only_silent(noticed_after, is_hurried):
    async def news_of(peer):
        await asyncio.sleep(noticed_after)

    async def tick():
        raise StopAsyncIteration

    async def scenario():
        node = Mock(news_of=news_of, _heard={"peer": Mock(ready=True)}, _hurried_until=0.0, _tick=tick)
        with pytest.raises(StopAsyncIteration):
            await peers.Supervisor._listen_to(node, SimpleNamespace(name="peer"))
        return node._hurried_until > time.monotonic()

    assert run_virtually(scenario()) == is_hurried


@pytest.mark.parametrize(("own_delay", "news"), [(0.0, None), (0.5, "well")])
def test_a_node_that_was_held_up_itself_asks_again_before_it_counts_a_peer_as_gone(monkeypatch, own_delay, news):
    async def ask(session, node, path, kind):
        return "well" if path == "status" else await asyncio.sleep(peers.SILENCE + own_delay)

    monkeypatch.setattr(peers, "ask", ask)
    assert run_virtually(peers.Supervisor.news_of(Mock(), "peer")) == news


@pytest.mark.parametrize("is_at_gate", [False, True])
@pytest.mark.parametrize(
    ("word", "is_absent", "quiet", "gives_up"),
    [
        pytest.param(Replica("store1"), False, 0.1, False, id="its server is too busy to answer its node"),
        pytest.param(None, False, 2.0, False, id="its node is too busy to answer"),
        pytest.param(None, True, 0.1, False, id="knocks are lost and its log is not"),
        pytest.param(None, True, 1.0, True, id="it is gone"),
        pytest.param(Replica("store1"), False, peers.SILENCE, True, id="its server hangs"),
        pytest.param(Replica("store1"), False, None, True, id="its server has ended"),
        pytest.param(Replica("store1", position=Position(2, 9)), False, 0.1, True, id="it is a standby now"),
    ],
)
async def test_a_standby_gives_up_no_primary_that_still_sends_its_log(
    tmp_path, monkeypatch, is_at_gate, word, is_absent, quiet, gives_up
):
    config, at = layout.create(tmp_path, runners=1), Position(2, 10)
    me = Replica("store2", position=at, source=0, quiet=quiet)
    postgres = Mock(empty=False, promised=2, read=AsyncMock(return_value=me))
    monkeypatch.setattr(store, "Postgres", lambda *_: postgres)
    monkeypatch.setattr(store, "Room", lambda _: Mock(lacks=bool, is_nearly_full=bool))
    monkeypatch.setattr(peers, "ask", AsyncMock(return_value=word))
    node = store.StoreNode(config, config.node("store2"))
    node._trusted, node._patroni = True, None if is_at_gate else Mock(returncode=None)
    node._claim = node._compare_disks = give_up = AsyncMock()
    node._vigils["store1"] = watch = asyncio.get_running_loop().create_future()
    if is_absent:
        watch.set_result(None)
    async with node.session:
        node._heard["store1"] = await node.news_of(config.node("store1"))
        node._heard["store3"] = Replica("store3", position=at, trusted=True, managed=True)
        await node.step()
    assert give_up.called == gives_up
