"""A node is absent only on evidence that a busy one cannot give, and slow only if it keeps work waiting for long."""

import asyncio
import ctypes
import signal
import socket
import struct
import subprocess

import pytest
from support.waiting import until, wait_until

from lookahead.core.lag import Lag
from lookahead.core.machine import Process
from lookahead.core.presence import LOOK_SECONDS, LOOKS, Acknowledgements, Door, Standstill

SO_ATTACH_FILTER = 26


@pytest.fixture
def listener():
    """A port whose owner never accepts or reads, like one that gets no CPU."""
    with socket.create_server(("127.0.0.1", 0)) as server:
        yield server


@pytest.fixture
def sleeper():
    with subprocess.Popen(["sleep", "600"]) as process:
        yield process
        process.kill()


def lose_packets(receiver):
    """Have the kernel drop all that comes for a socket, as if its machine were gone."""
    keep_nothing = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))
    receiver.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(keep_nothing)))


def test_acknowledgements_stop_with_the_machine_and_not_with_its_process(listener):
    with socket.create_connection(listener.getsockname()) as near, listener.accept()[0] as far:
        near.send(b"never read")
        wait_until(lambda: Acknowledgements.of(near).quiet > LOOKS * LOOK_SECONDS)
        assert not Acknowledgements.of(near).have_stopped
        lose_packets(far)
        near.send(b"lost")
        wait_until(lambda: Acknowledgements.of(near).have_stopped)


@pytest.mark.parametrize("fate", ["cut off", "dead", "stopped"])
async def test_a_door_shows_that_a_node_is_gone_but_not_that_it_is_busy(listener, sleeper, fate):
    door = await Door.find(*listener.getsockname(), Process.current()._replace(pid=sleeper.pid))
    vigil = asyncio.create_task(door.until_absent())
    for _ in range(LOOKS + 3):
        await asyncio.sleep(LOOK_SECONDS)
    assert not vigil.done()
    if fate == "cut off":
        lose_packets(listener)
    elif fate == "dead":
        listener.close()
    else:
        sleeper.send_signal(signal.SIGSTOP)
    await until(vigil.done)
    vigil.result()


async def test_a_door_that_has_never_opened_is_no_evidence():
    with socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        assert await Door.find(*closed.getsockname(), None) is None


def test_a_stopped_process_says_nothing_of_one_with_its_id_on_another_machine(sleeper):
    process = Process.current()._replace(pid=sleeper.pid)
    here, elsewhere = Standstill(process), Standstill(process._replace(table="another"))
    sleeper.send_signal(signal.SIGSTOP)
    wait_until(here.look)
    assert [elsewhere.look(), elsewhere.look()] == [False, False]


STUTTERS, CALM = ([0.9], 1.0, 0.05, 0.0), ([0.01] * 9, 1.0, 0.05, 0.001)


@pytest.mark.parametrize(
    ("periods", "is_slow"),
    [
        pytest.param([STUTTERS] * 4, True, id="runs for a tenth of each second"),
        pytest.param([CALM, STUTTERS] * 3, True, id="runs for every other second"),
        pytest.param([([], 1.0, 0.05, 0.3)] * 4, True, id="has a slow network"),
        pytest.param([STUTTERS] * 9 + [CALM] * 3, False, id="has recovered"),
        pytest.param([CALM] * 3 + [([20.0], 20.1, 0.0, 0.0)], False, id="has stalled once"),
        pytest.param([([0.9], 1.0, 0.9, 0.0)] * 9, False, id="is busy with its own work"),
        pytest.param([([0.1] * 5, 1.0, 0.05, 0.0)] * 9, False, id="shares a crowded machine"),
    ],
)
def test_a_node_is_slow_only_if_moving_its_work_would_help(periods, is_slow):
    lag = Lag()
    for period in periods:
        lag.observe(*period)
    assert bool(lag.seconds) == is_slow


def test_others_hear_that_a_node_lags_two_periods_before_it_would_move_its_work():
    lag, seen = Lag(), []
    for period in CALM, STUTTERS, STUTTERS, STUTTERS:
        lag.observe(*period)
        seen.append((bool(lag.to_report), bool(lag.seconds)))
    assert seen == [(False, False), (True, False), (True, False), (True, True)]


def test_a_stopped_process_is_seen_though_it_is_another_users(sleeper):
    """Under root, a store node runs as another user than the rest of its zone."""
    me = Process.current()
    standstill = Standstill(me._replace(pid=sleeper.pid, table=me.table + "1"))
    sleeper.send_signal(signal.SIGSTOP)
    wait_until(standstill.look)
