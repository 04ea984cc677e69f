"""The socket at which errands are handed in. A connection carries one order, and then its outcome or nothing.

The caller's hanging up cancels the errand.
"""

from __future__ import annotations

import _socket
import marshal
from collections.abc import Callable, Mapping
from contextlib import AbstractContextManager, suppress
from typing import Any

from lookahead.process import descriptors, origin, proc
from lookahead.shadow.errands.orders import LARGEST, PREFIX

addresses: dict[str, Any] = {}
"""Of the desks, by the kind of mark that each serves. Forks inherit it."""
_SIZE_BYTES = 8


def listen(*kinds: str) -> _socket.socket:
    listener = _socket.socket(_socket.AF_UNIX)
    listener.setblocking(True)
    listener.bind(b"")  # The kernel picks an abstract address.
    listener.listen(512)
    addresses.update(dict.fromkeys(kinds, listener.getsockname()))
    return listener


def accept(listener: _socket.socket) -> _socket.socket:
    """Wait for a caller. Abstract addresses have no permissions, so other users are turned away here."""
    while True:
        caller = _socket.socket(fileno=listener._accept()[0])  # type: ignore[attr-defined]
        if proc.own_peer(caller) > 0:
            caller.setblocking(True)
            return caller
        caller.close()


def open_beside_script(
    makers: Mapping[str, Callable[[Any], bytes | None]], quiet: AbstractContextManager[None]
) -> None:
    """Have threads of this process make these kinds of errand, unless they do already. They work inside `quiet`."""

    def serve(listener: _socket.socket) -> None:
        with quiet, suppress(OSError):
            while True:
                origin.start_relay(make, _out_of_the_way(accept(listener)))

    def make(caller: _socket.socket) -> None:
        with quiet, suppress(Exception):  # The script then makes the call itself.
            kind, order = read_order(caller)
            if outcome := makers[kind](order):
                send(caller, outcome)
        with quiet, suppress(OSError):
            caller.shutdown(_socket.SHUT_RDWR)  # A fork may have a copy.
            descriptors.release(caller.detach())

    if new := makers.keys() - addresses.keys():
        origin.start_relay(serve, _out_of_the_way(listen(*new)))


def _out_of_the_way(link: _socket.socket) -> _socket.socket:
    (moved := _socket.socket(fileno=descriptors.keep(link.detach(), is_one_of_many=True))).setblocking(True)
    return moved


def read_order(caller: _socket.socket) -> Any:
    """Return the kind of an errand, and its order."""
    return marshal.loads(_receive(caller))


def send(link: _socket.socket, data: bytes) -> None:
    link.sendall(len(data).to_bytes(_SIZE_BYTES) + data, _socket.MSG_NOSIGNAL)


def fetch(packed: bytes) -> bytes | None:
    """Have a packed errand made, and return its outcome if it has one."""
    order, link = packed.removeprefix(PREFIX), _socket.socket(_socket.AF_UNIX)
    try:
        link.setblocking(True)
        link.connect(addresses[marshal.loads(order)[0]])
        send(link, order)
        return outcome if len(outcome := _receive(link)) <= LARGEST else None
    except (EOFError, KeyError, OSError):
        return None
    finally:
        link.close()


def _receive(link: _socket.socket) -> bytes:
    return _read(link, int.from_bytes(_read(link, _SIZE_BYTES)))


def _read(link: _socket.socket, size: int) -> bytes:
    data = bytearray()
    while len(data) < size:
        if not (piece := link.recv(min(size - len(data), 1 << 20))):
            raise EOFError
        data += piece
    return bytes(data)
