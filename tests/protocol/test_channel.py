import asyncio
import socket
import struct
from contextlib import asynccontextmanager, suppress

import msgpack
import pytest

from lookahead.core import wire
from lookahead.core.channel import GREETING, Channel, Refused, _warn_once, connect, listen
from lookahead.core.config import Config, Node
from lookahead.core.nodes import Bundle, Fetch

pytestmark = pytest.mark.quick

SECRET = "the cluster's secret"


@asynccontextmanager
async def echoing(tls=None):
    accepted = []

    def accept(channel):
        accepted.append(channel)
        channel.start(channel.send)

    server = await listen("127.0.0.1", 0, SECRET, accept, tls)
    yield server.sockets[0].getsockname()[1], accepted
    server.close()
    for channel in accepted:
        channel.abort()


@pytest.mark.parametrize("tls", [False, True])
async def test_messages_arrive_whole_and_in_order(tls):
    node = Node("gateway1", "gateway", "127.0.0.1", "127.0.0.1", {}, "")
    config = Config("", SECRET, (node,), {}, tls=tls)
    sent = [Fetch(str(number)) for number in range(1000)] + [Bundle("large", b"x" * (5 << 20)), None]
    async with echoing(config.server_tls(node)) as (port, _):
        channel, heard = await connect("127.0.0.1", port, SECRET, config.client_tls()), asyncio.Queue()
        for message in sent:
            channel.send(message)
        channel.start(heard.put_nowait)
        assert [await heard.get() for _ in sent] == sent
        channel.close()
        await channel.closed


async def test_a_caller_with_another_secret_is_refused():
    async with echoing() as (port, accepted):
        with pytest.raises(Refused, match="same secret"):
            await connect("127.0.0.1", port, "another secret")
        assert not accepted


@pytest.mark.parametrize("data", [b"GET / HTTP/1.1\r\n\r\n", GREETING + wire.pack(Fetch("x" * 100))])
async def test_a_caller_that_skips_the_proof_learns_only_the_challenge(data):
    async with echoing() as (port, accepted):
        reader, writer = await asyncio.open_connection("127.0.0.1", port)
        writer.write(data)
        assert len(await reader.read()) == len(GREETING) + 4 + 32
        assert not accepted
        writer.close()


async def test_a_listener_that_echoes_is_refused_and_never_sees_the_secret():
    seen = bytearray()

    async def mirror(reader, writer):
        while data := await reader.read(1000):
            seen.extend(data)
            writer.write(data)
        writer.close()

    async with await asyncio.start_server(mirror, "127.0.0.1", 0) as server:
        with pytest.raises(Refused):
            await connect("127.0.0.1", server.sockets[0].getsockname()[1], SECRET)
    assert seen
    assert SECRET.encode() not in seen


async def test_kinds_and_fields_from_a_later_release_are_skipped(caplog):
    later = [["Hint", 1], ["Fetch", "first", {b"": ["Hint", 2]}], ["Hint", 3], ["Fetch", "second"]]
    async with echoing() as (port, _):
        channel, heard = await connect("127.0.0.1", port, SECRET), asyncio.Queue()
        channel.start(heard.put_nowait)
        channel._transport.write(b"".join(msgpack.packb({b"": fields}) for fields in later))
        assert [await heard.get(), await heard.get()] == [Fetch("first"), Fetch("second")]
        channel.close()
    assert caplog.text.count("kind Hint") == 1


@pytest.fixture(autouse=True)
def warnings_afresh(caplog):
    caplog.set_level("WARNING")  # An earlier test may have turned logging off.
    _warn_once.cache_clear()


async def _call_as(monkeypatch, oldest, newest):
    """Each end reads the range when it is made and when it compares, so only the caller's opening is replaced."""
    made = Channel.connection_made

    def connection_made(self, transport):
        if self._caller:
            self._opening = GREETING + struct.pack("!HH", oldest, newest) + self._opening[-32:]
        made(self, transport)

    monkeypatch.setattr(Channel, "connection_made", connection_made)
    async with echoing() as (port, accepted):
        with suppress(Refused):
            await connect("127.0.0.1", port, SECRET)
        return len(accepted)


async def test_a_node_that_speaks_this_protocol_among_others_is_accepted(monkeypatch):
    assert await _call_as(monkeypatch, 1, wire.PROTOCOL + 3) == 1


async def test_a_node_with_no_common_protocol_is_refused_with_the_remedy(monkeypatch, caplog):
    assert await _call_as(monkeypatch, wire.PROTOCOL + 1, wire.PROTOCOL + 3) == 0
    assert "127.0.0.1 runs a newer release" in caplog.text and "upgrade this node" in caplog.text


async def test_a_gateway_of_an_earlier_release_is_named_as_older():
    async def earlier_release(reader, writer):
        writer.write(GREETING + struct.pack("!HH", 3, 5) + bytes(32))
        with suppress(ConnectionError):
            await reader.read()
        writer.close()

    async with await asyncio.start_server(earlier_release, "127.0.0.1", 0) as server:
        with pytest.raises(Refused, match=r"runs an older release .* upgrade that node"):
            await connect("127.0.0.1", server.sockets[0].getsockname()[1], SECRET)


@pytest.mark.xfail(reason="the kernel goes on sending what a closed socket holds", raises=AssertionError, strict=True)
async def test_an_aborted_channel_resets_its_connection():
    """Otherwise a request that a runner has written to a silent relay may still arrive."""
    async with echoing() as (port, _):
        channel = await connect("127.0.0.1", port, SECRET)
        with channel._transport.get_extra_info("socket").dup() as twin:
            channel.abort()
            await channel.closed
            assert struct.unpack("ii", twin.getsockopt(socket.SOL_SOCKET, socket.SO_LINGER, 8)) == (1, 0)
