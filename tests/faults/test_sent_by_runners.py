"""Runners send reads, so a gateway's loss cuts none and locks no slot. The server counts what it has at once."""

import signal

import pytest
from support.waiting import wait_until

from lookahead import Client
from lookahead.store.base import Kind

PREAMBLE = """
import json, os, sys, httpx
from concurrent.futures import ThreadPoolExecutor
from lookahead import tool
http = httpx.Client(
    base_url=os.environ["AGENT_URL"], headers={"Authorization": "Bearer " + os.environ["AGENT_RUN"]}, timeout=600
)

@tool(prefetch=True, quota="model")
def lines(prompt, stream):
    body = {"model": "sim", "messages": [{"role": "user", "content": prompt}], "stream": stream}
    # Spelt so, the field is not seen, and the runner sends even the script's first stream.
    content = json.dumps(body).replace('"stream"', '"\\\\u0073tream"')
    with http.stream("POST", "/v1/chat/completions", content=content) as response:
        yield from filter(None, response.raise_for_status().iter_lines())
"""
READER = """
http.post("/tools/notify", json={"text": "before"})
for line in lines("streamed", True):
    print(line, flush=True)
"""
BURST = """
with ThreadPoolExecutor(4) as pool:
    print(len(list(pool.map(lambda number: list(lines(f"burst {number}", False)), range(4)))))
"""


@pytest.fixture
def stage(own_cluster, start_sim, scripts):
    """A script has printed the start of a stream, which has one of four slots."""
    sim = start_sim(quota=4, hang_up="never")
    sim.script(["stall"], run="reader", tool="ask")
    sim.script(["hold"] * 3, run="burst")
    with own_cluster("--runners=2", "--gateways=2", "--quota=model=4") as cluster:
        client = Client(cluster.config)
        client.submit(scripts.write(PREAMBLE + READER), run_id="reader", env=sim.env("reader"))
        wait_until(lambda: client.record("reader", [Kind.OUTPUT]).output[1])
        yield cluster, client, sim
        sim.release()


def fill_the_other_slots(client, sim, scripts):
    client.submit(scripts.write(PREAMBLE + BURST, "burst.py"), run_id="burst", env=sim.env("burst"))
    wait_until(lambda: len(sim.log("burst")) >= 3)


@pytest.mark.parametrize("how", [signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM], ids=lambda how: how.name)
def test_a_stream_outlives_its_gateway_and_keeps_just_its_own_slot(stage, scripts, how):
    """A share that waited for stragglers would keep two slots for ten minutes, and the burst could not have three."""
    cluster, client, sim = stage

    def owners():
        return [node["name"] for node in client._backend._gateways.ask("nodes", "gateway") if node["running"]]

    [owner] = wait_until(owners)
    cluster.signal([owner], how)
    if how == signal.SIGTERM:
        wait_until(lambda: not cluster.nodes()[owner]["pid"])
    fill_the_other_slots(client, sim, scripts)
    cluster.signal([owner] if how == signal.SIGSTOP else [], signal.SIGCONT)
    sim.release()
    result = client.wait("reader")
    assert result.code == 0 and result.stdout.endswith(b"data: [DONE]\n") and result.run.epoch > 1
    record = client.record("reader", [Kind.PLACE, Kind.RESULT])
    [saved] = [b"".join(part.data for part in parts) for parts in record.parts.values() if parts[0].head]
    assert saved.split() == result.stdout.split() and len(record.places) == 1
    assert [call["tool"] for call in sim.log("reader")] == ["notify", "ask"]
    assert client.wait("burst").stdout == b"4\n"
    assert [call["status"] for call in sim.log("burst")] == ["done"] * 4


@pytest.mark.parametrize("with_gateways", [False, True], ids=["alone", "with the gateways"])
def test_a_dead_runners_call_keeps_its_slot_while_the_server_may_work_on_it(stage, scripts, with_gateways):
    cluster, client, sim = stage
    [place] = client.record("reader", [Kind.PLACE]).places.values()
    names = [place.runner, *(cluster.named("gateway") if with_gateways else ())]
    cluster.signal(names, signal.SIGKILL)
    cluster.start(names, wait=True)
    fill_the_other_slots(client, sim, scripts)
    sim.release()
    assert client.wait("burst").run.state == "finished"
    [stream] = sim.log("reader")[1:]
    longest_call = 30
    assert all(call["status"] == "done" for call in sim.log("burst") if call["start"] < stream["start"] + longest_call)
