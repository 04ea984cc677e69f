"""A script that never stops sending leaves its runner time for the others."""

import socket
from types import SimpleNamespace

import pytest

from lookahead.core import wire
from lookahead.runner.attempt import Attempt

pytestmark = pytest.mark.quick


def test_a_runner_reads_what_has_come_and_then_turns_away():
    ours, theirs = socket.socketpair()
    with ours, theirs:
        ours.setblocking(False)
        message, heard, endless = wire.pack(bytes(10_000)), [], 10_000

        def hear(_):
            heard.append(None)
            if len(heard) < endless:
                theirs.sendall(message)

        theirs.sendall(message * 10)
        attempt = SimpleNamespace(_process=SimpleNamespace(agent=ours), _reader=wire.reader(), _from_script=hear)
        Attempt._read_script(attempt)
    assert 10 <= len(heard) < endless
