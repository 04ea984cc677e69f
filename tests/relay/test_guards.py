"""Whom a relay serves, where it sends for them, and on which connections."""

import asyncio
import contextlib
import pickle
from functools import partial
from unittest.mock import AsyncMock, Mock

import pytest
from support.virtual import run_virtually
from support.waiting import until

from lookahead.core import channel, config, machine
from lookahead.core.membership import Identity, relay_identity, ticket_for
from lookahead.core.messages import Request
from lookahead.core.relaying import (
    GO,
    Ban,
    Carried,
    Carry,
    Connected,
    Direction,
    Dropped,
    Linked,
    RelayAddress,
    RelayBeat,
    RelayHello,
    RelayRoll,
    RunnerHello,
    Throb,
)
from lookahead.gateway.front.warrants import Warrants
from lookahead.gateway.members.relays import Relays
from lookahead.relay.depot import Depot
from lookahead.relay.setup import setup_from
from lookahead.relay.tally import Tally
from lookahead.runner.relays import RelayLinks
from lookahead.upstream.client import Upstream

pytestmark = pytest.mark.quick

KEY, SECRET, RUNNER = b"tickets", "the relay's", Identity("runner1", "its token")


class Rig:
    """A relay, one link to it, and a server that notes the port from which each request comes."""

    def __init__(self):
        self.depot, self.heard, self.served = Depot("boot", KEY, Upstream()), asyncio.Queue(), []

    def accept(self, runner):
        runner.start(partial(self.depot.greet, runner))

    async def serve(self, reader, writer):
        with contextlib.suppress(asyncio.IncompleteReadError, ConnectionError), contextlib.closing(writer):
            while await reader.readuntil(b"\r\n\r\n"):
                self.served.append(writer.get_extra_info("peername")[1])
                writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok")

    async def call(self, says=RUNNER):
        self.link = await channel.connect(
            "127.0.0.1", self.port, channel.key_for(SECRET, RUNNER.mark), None, RUNNER.mark
        )
        self.link.send(RunnerHello(says, machine.identity()))
        self.link.start(lambda it: self.heard.put_nowait(it) if type(it) in (Carried, Connected, Dropped) else None)
        self.link.closed.add_done_callback(lambda _: self.heard.put_nowait(None))

    async def carry(self, number, run="run", holder=RUNNER.name):
        """Return the last that is heard of a request, or None if the relay hangs up."""
        request = Request("GET", self.url, (("Host", "server"),), b"", client="client")
        self.link.send(Carry(number, ticket_for(KEY, holder, run, 1), "key", "", request, False, 0.0))
        if type(heard := await self.heard.get()) is Connected:
            self.link.send(Direction(number, GO))
            heard = await self.heard.get()
        return heard


@pytest.fixture
async def rig():
    rig = Rig()
    listener = await channel.listen("127.0.0.1", 0, SECRET, rig.accept)
    server = await asyncio.start_server(rig.serve, "127.0.0.1", 0)
    rig.port, rig.url = listener.sockets[0].getsockname()[1], f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}/"
    await rig.call()
    yield rig
    rig.link.abort()
    await rig.depot.close()
    rig.depot._upstream.release(("run", 1))
    listener.close()
    server.close()


async def test_a_clients_side_effects_and_later_lookups_share_one_connection(rig):
    for number in 1, 2, -1:
        assert (await rig.carry(number)).part.data == b"ok"
    assert len(rig.served) == 3 and len(set(rig.served)) == 1


async def test_a_number_that_has_been_forgotten_is_not_taken_again(rig):
    await rig.carry(1)
    rig.link.send(Direction(1, "forget"))
    await until(lambda: rig.depot.is_empty)
    assert await rig.carry(1) == Dropped(1, has_left=True) and len(rig.served) == 1


async def test_another_runners_ticket_opens_nothing(rig):
    assert await rig.carry(1, holder="runner2") is None and not rig.served


async def test_a_runner_cannot_go_by_another_name(rig):
    await rig.call(says=Identity("runner2"))
    assert await rig.carry(1, holder="runner2") is None and not rig.served


async def test_a_runner_whose_token_is_revoked_is_turned_away(rig):
    await until(lambda: rig.depot.links)
    rig.depot.ban(RUNNER.token)
    assert await rig.heard.get() is None
    await rig.call()
    assert await rig.carry(1) is None and not rig.served


@pytest.mark.parametrize(("opened", "is_served"), [("", False), ("10.0.0.0/8", False), (None, True)])
async def test_a_team_is_kept_from_the_relays_own_machine_whatever_its_runner_says(rig, opened, is_served):
    rig.depot.opened = opened
    part = (await rig.carry(-1, run="team:red/run")).part
    assert (part.failure is None, bool(rig.served)) == (is_served, is_served)


async def test_a_relay_that_drains_takes_no_call_and_keeps_an_answer_until_it_is_saved(rig):
    await rig.carry(1)
    rig.depot.drain()
    assert await rig.carry(2) == Dropped(2, has_left=False) and not rig.depot.is_empty
    rig.link.send(Direction(1, "forget"))
    await until(lambda: rig.depot.is_empty)


async def test_a_bad_message_ends_only_its_own_link(rig):
    rig.link.send(Throb())
    rig.link.send(Carry("one", None, 1, 2, 3, 4, 5))
    assert await rig.heard.get() is None
    await rig.call()
    assert (await rig.carry(1)).part.data == b"ok"


@pytest.mark.parametrize(("identity", "is_taken"), [(Identity("relay1"), False), (relay_identity("relay1"), True)])
async def test_a_runners_key_does_not_pass_for_a_relays(identity, is_taken):
    relays = Relays("secret", None, list)
    relays.greet(Mock(mark=identity.mark), RelayHello("relay1", "boot", ("host", 1), "", "", (), "", ""))
    assert bool(relays.by_name) == is_taken


async def test_a_gateway_tells_a_relay_which_of_its_runners_tokens_are_revoked():
    relays, end = Relays("secret", None, list), Mock(mark=relay_identity("relay1").mark)
    tokens, checks = Mock(holder=AsyncMock(side_effect={"valid": "holder"}.get)), []
    Warrants(config.Config("", "secret", (), {}), Mock(), relays, None, tokens, checks.append)
    relays.greet(end, RelayHello("relay1", "boot", ("host", 1), "", "", (), "", ""))
    end.start.call_args.args[0](RelayBeat(False, 0, (), {}, ("valid", "revoked")))
    await asyncio.gather(*checks)
    assert [call.args[0] for call in end.send.call_args_list if type(call.args[0]) is Ban] == [Ban("revoked")]


def test_a_relay_is_given_no_key_to_the_store():
    node = config.Node("relay1", "relay", "127.0.0.1", "127.0.0.1", {"channel": 1}, "")
    cluster = config.Config("", "the secret of the cluster", (node,), {}, tls=True)
    given = pickle.dumps(setup_from(cluster, node))
    keys = cluster.secret.encode(), cluster.key("postgres"), *cluster.data_keys("records")
    assert not any(key in given or key.hex().encode() in given for key in keys)


def test_a_tally_takes_each_number_once_in_any_order():
    tally = Tally()
    assert [tally.take(number) for number in (3, 1, 3, 2, 1, 0, 1 << 40)] == [True, True, False, True] + [False] * 3
    tally.leave(1)
    assert [tally.is_unsent(number) for number in (1, 2, 3, 1 << 40)] == [False, True, True, False]


def test_a_runner_uses_a_spare_only_while_it_can_reach_no_relay_node():
    async def connect(address):
        if address.name in firewalled:
            raise ConnectionRefusedError
        end = Mock(closed=asyncio.get_running_loop().create_future(), heard=0.0)
        end.start.side_effect = lambda hear: end.start.call_count > 1 or hear(Linked("boot", "link", False))
        return end

    async def scenario():
        node, spare = (RelayAddress(name, "boot", "", 1, "", (), "", "") for name in ("relay1", "gateway1"))
        links = RelayLinks(lambda: RUNNER, connect)
        links.hear("gateway1", RelayRoll((node,), (spare,)))
        serving = asyncio.create_task(links.serve())
        await links.await_link()
        first = links.choose()
        firewalled.clear()
        await asyncio.sleep(30)
        serving.cancel()
        return first.address.name, links.choose(first).address.name

    firewalled = {"relay1"}
    assert run_virtually(scenario()) == ("gateway1", "relay1")


def test_a_runner_uses_the_relay_of_its_own_zone():
    async def connect(address):
        end = Mock(closed=asyncio.get_running_loop().create_future(), heard=0.0)
        end.start.side_effect = lambda hear: end.start.call_count > 1 or hear(Linked("boot", "link", False))
        return end

    async def scenario(zone):
        relays = tuple(RelayAddress(f"relay{n}", "boot", "", 1, "", (), "", "", f"zone{n}") for n in range(6))
        links = RelayLinks(lambda: RUNNER, connect, zone)
        links.hear("gateway1", RelayRoll(relays, ()))
        serving = asyncio.create_task(links.serve())
        await asyncio.sleep(30)
        serving.cancel()
        return {links.choose().address.name for _ in range(20)}

    for n in range(6):
        assert run_virtually(scenario(f"zone{n}")) == {f"relay{n}"}
