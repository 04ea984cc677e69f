"""A gateway whose thread is full leaves new runs to the others."""

import asyncio

from lookahead.client.gateways import Gateways
from lookahead.core.messages import Output


async def test_a_full_gateway_queues_what_it_is_given_and_another_runs_it(start_rig):
    full = "from lookahead.gateway.runs.strain import Strain\nif sys.argv[2] == 'gateway1': Strain.room = lambda *_: 0"
    rig = await start_rig(2, patch=full)
    for number in range(5):
        await rig.submit(f"run{number}", at="gateway1")
    attempts = [await rig.next_attempt() for _ in range(5)]
    assert {(attempt.gateway, attempt.assign.epoch) for attempt in attempts} == {("gateway2", 1)}
    for attempt in attempts:
        attempt.finish(b"done")
    assert (await rig.result("run0", at="gateway1"))[1] == b"done"


async def test_output_of_many_runs_elsewhere_is_read_in_turn(start_rig):
    rig = await start_rig(2, patch="from lookahead.gateway.front import follow\nfollow._READS_A_SECOND = 20")
    attempts = [await rig.begin(f"run{number}") for number in range(4)]
    client = Gateways(rig.config._replace(nodes=(rig.config.node("gateway2"),)))
    streams = [client.stream("follow", lambda run=attempt.assign.run: (run, (0, 0))) for attempt in attempts]
    for offset in range(3):
        for attempt in attempts:
            attempt.send(Output(1, offset, b"x"))
        assert [await asyncio.to_thread(next, stream) for stream in streams] == [Output(1, offset, b"x")] * 4
    for stream in streams:
        stream.close()
