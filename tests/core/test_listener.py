"""A busy node takes many connections in each turn of its event loop, and spends nothing on those that have ended."""

import asyncio
import errno
import socket
from contextlib import ExitStack, closing

import pytest
import uvloop

from lookahead.core.listener import HANDSHAKES_A_TURN, Listener

pytestmark = pytest.mark.quick


def call(stack, listener, words=b"hello"):
    caller = stack.enter_context(socket.create_connection(listener.sockets[0].getsockname()))
    caller.sendall(words)
    return caller


def test_a_storm_of_callers_takes_few_turns_and_knocks_take_no_handshake():
    async def main():
        turns, made = 0, []
        with closing(Listener("127.0.0.1", 0, lambda: made.append(turns) or Closing(), None)) as listener:
            with ExitStack() as knocks:
                for _ in range(200):
                    call(knocks, listener, b"")
            with ExitStack() as callers:
                for _ in range(4 * HANDSHAKES_A_TURN):
                    call(callers, listener)
                while len(made) < 4 * HANDSHAKES_A_TURN:
                    turns += 1
                    await asyncio.sleep(0)
                for _ in range(10):
                    await asyncio.sleep(0)
        return made

    class Closing(asyncio.Protocol):
        def connection_made(self, transport):
            transport.close()

    made = uvloop.run(main())
    assert len(made) == 4 * HANDSHAKES_A_TURN and max(map(made.count, made)) == HANDSHAKES_A_TURN


async def test_a_caller_that_has_said_all_is_heard_even_after_a_shortage_of_descriptors(monkeypatch):
    heard, accept = asyncio.get_running_loop().create_future(), socket.socket.accept

    class Hearing(asyncio.Protocol):
        data_received = heard.set_result

    def fail_once(listening):
        monkeypatch.setattr(socket.socket, "accept", accept)
        raise OSError(errno.EMFILE, "Too many open files")

    monkeypatch.setattr(socket.socket, "accept", fail_once)
    with closing(Listener("127.0.0.1", 0, Hearing, None)) as listener, ExitStack() as stack:
        call(stack, listener).shutdown(socket.SHUT_WR)
        assert await heard == b"hello"


async def test_a_kernel_without_ipv6_is_listened_to_at_a_names_other_address(monkeypatch):
    def create_without_ipv6(address, family, **options):
        if family == socket.AF_INET6:
            raise OSError(errno.EAFNOSUPPORT, "Address family not supported by protocol")
        return create_server(address, family=family, **options)

    create_server, found = socket.create_server, [(socket.AF_INET6, 1, 6, "", ("::1", 0, 0, 0))]
    monkeypatch.setattr(socket, "create_server", create_without_ipv6)
    monkeypatch.setattr(socket, "getaddrinfo", lambda *_, **__: found)
    with pytest.raises(OSError, match="not supported"):
        Listener("localhost", 0, asyncio.Protocol, None)
    found.append((socket.AF_INET, 1, 6, "", ("127.0.0.1", 0)))
    with closing(Listener("localhost", 0, asyncio.Protocol, None)) as listener:
        assert [each.family for each in listener.sockets] == [socket.AF_INET]
