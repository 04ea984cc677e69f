"""The shadow's copies of a script's pages count against its memory, and the pages that it shares do not."""

import asyncio
import subprocess
import sys
from contextlib import closing
from types import SimpleNamespace

import pytest

from lookahead.agent import footprint
from lookahead.agent.director import Director
from lookahead.agent.footprint import Gauge
from lookahead.agent.kin import Kin
from lookahead.agent.odds import BranchCounts
from lookahead.shadow.lanes.protocol import KEEPER
from lookahead.shadow.processes.protocol import Joined

pytestmark = pytest.mark.processes

MOST = 48 << 20
SCRIPT = """
import os
data = bytearray(b"x") * (64 << 20)
stay, ended = os.pipe()

def fork():
    if not (child := os.fork()):
        os.close(ended)
    return child

if not (idle := fork()):
    os.read(stay, 1)
elif busy := fork():
    os.write(1, b"%d %d\\n" % (idle, busy))
    os.waitpid(busy, 0)
elif os.fork():
    os.wait()
else:
    while os.read(0, 1):
        data[::4096] = bytes(len(data) // 4096)
        os.write(1, b"copied\\n")
"""


@pytest.fixture
def script():
    """It has 64 MiB and two families. The second's child copies those at `copy`."""
    with subprocess.Popen([sys.executable, "-c", SCRIPT], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        idle, busy = map(int, process.stdout.readline().split())

        def copy():
            process.stdin.write(b".")
            process.stdin.flush()
            assert process.stdout.readline() == b"copied\n"

        yield SimpleNamespace(pid=process.pid, idle=idle, busy=busy, copy=copy)


def test_only_copied_pages_count(script):
    gauge, firsts = Gauge("", script.pid), [script.idle, script.busy]
    assert gauge.too_large(firsts, MOST) is None
    script.copy()
    assert gauge.too_large(firsts, 2 * MOST) is None
    assert gauge.too_large(firsts, MOST) == script.busy
    assert gauge.too_large([script.idle], MOST) is None


@pytest.mark.parametrize("role", ["snapshot", KEEPER])
async def test_the_family_with_most_copies_is_ended(script, monkeypatch, role):
    monkeypatch.setattr(footprint, "_MOST_BYTES", MOST)
    ended, others = asyncio.Event(), []
    peer = SimpleNamespace(role=role, snapshot=script.busy, send=lambda _: None, close=ended.set)
    with closing(Director(lambda _: None, lambda _: None, BranchCounts(), float, Kin())) as director:
        hear = director._lanes._from_process if role == KEEPER else director._from_shadow
        director._footprint.watch(Joined("snapshot", 0.0, 70.0, script.idle, script.pid), lambda: others.append(1))
        hear(peer, Joined(role, 0.0, 70.0, script.busy, script.pid))
        assert not ended.is_set()
        script.copy()
        await asyncio.wait_for(ended.wait(), 120)
        assert not (others or director._lanes.are_running)
