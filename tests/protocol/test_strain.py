"""A gateway whose thread is full leaves new runs to the others."""

import asyncio
import time

import pytest

from lookahead.client.gateways import Gateways
from lookahead.core.messages import Output
from lookahead.gateway.strain import ALWAYS, Strain


@pytest.mark.quick
@pytest.mark.parametrize(
    ("runs", "late", "busy", "expected"),
    [
        (400, 0.0, 0.2, 1000),
        (400, 0.0, 0.9, 400),
        (400, 0.005, 1.0, 200),
        (400, 0.01, 1.0, 0),
        (400, 0.05, 0.5, 0),
        (400, 0.5, 0.05, 1000),
        (1, 1.0, 1.0, ALWAYS - 1),
    ],
)
def test_room_follows_the_time_to_spare(runs, late, busy, expected):
    strain = Strain()
    strain.observe([late], busy, runs)
    assert strain.room(runs, 1000) == expected


@pytest.mark.quick
def test_a_full_gateway_replaces_no_run_until_it_has_time_again():
    strain = Strain()
    strain.observe([0, 0.5, 0], 1.0, 400)
    assert strain.room(400, 1) == 1  # A short burst counts for nothing.
    strain.observe([0.05] * 3, 1.0, 400)
    assert (strain.room(390, 1), strain.room(300, 1)) == (0, 1)
    rooms = []
    for _ in range(5):
        strain.observe([0.001] * 3, 0.8, 390)
        rooms.append(strain.room(390, 1))
    assert rooms == [0, 0, 0, 0, 1]  # Nor does a short lull.


@pytest.mark.quick
async def test_a_thread_that_is_held_up_is_seen_to_be_late():
    seen, strain = [], Strain()
    strain.observe = lambda *observed: seen.append(observed)
    watching = asyncio.create_task(strain.watch(lambda: 7))
    while not seen:
        await asyncio.sleep(0)
        time.sleep(0.1)
    watching.cancel()
    late, _, runs = seen[0]
    assert min(late) > 0.04 and runs == 7


async def test_a_full_gateway_queues_what_it_is_given_and_another_runs_it(start_rig):
    full = "from lookahead.gateway.strain import Strain\nif sys.argv[2] == 'gateway1': Strain.room = lambda *_: 0"
    rig = await start_rig(2, patch=full)
    for number in range(5):
        await rig.submit(f"run{number}", at="gateway1")
    attempts = [await rig.next_attempt() for _ in range(5)]
    assert {(attempt.gateway, attempt.assign.epoch) for attempt in attempts} == {("gateway2", 1)}
    for attempt in attempts:
        attempt.finish(b"done")
    assert (await rig.result("run0", at="gateway1"))[1] == b"done"


async def test_output_of_many_runs_elsewhere_is_read_in_turn(start_rig):
    rig = await start_rig(2, patch="from lookahead.gateway import follow\nfollow._READS_A_SECOND = 20")
    attempts = [await rig.begin(f"run{number}") for number in range(4)]
    client = Gateways(rig.config._replace(nodes=(rig.config.node("gateway2"),)))
    streams = [client.stream("follow", lambda run=attempt.assign.run: (run, (0, 0))) for attempt in attempts]
    for offset in range(3):
        for attempt in attempts:
            attempt.send(Output(1, offset, b"x"))
        assert [await asyncio.to_thread(next, stream) for stream in streams] == [Output(1, offset, b"x")] * 4
    for stream in streams:
        stream.close()
