"""A call that a runner sends is charged once, whatever becomes of its run and its gateway."""

import os
import signal

from support.clusters import primary
from support.teams import Team
from support.waiting import wait_until

from lookahead.core.config import load

ASK = """
import json, os, urllib.request
from lookahead import tool

@tool(prefetch=True)
def ask():
    body = {"model": "small", "max_tokens": 200, "messages": [{"role": "user", "content": "Hello"}]}
    headers = {"Authorization": "Bearer " + os.environ["OPENAI_API_KEY"], "Content-Type": "application/json"}
    url = os.environ["OPENAI_BASE_URL"] + "/chat/completions"
    return json.load(urllib.request.urlopen(urllib.request.Request(url, json.dumps(body).encode(), headers)))

print(ask()["usage"]["total_tokens"])
"""


def test_calls_count_once_after_a_cancel_and_after_their_gateway_was_paused(start_cluster, start_sim, scripts):
    cluster, sim, script = start_cluster("--runners=1", "--gateways=2"), start_sim(), scripts.write(ASK)
    client = Team(cluster, "red").client

    def counted():
        names = "calls", "tokens", "estimated_tokens"
        return tuple(map(sum, zip((0, 0, 0), *(map(row.get, names) for row in client.usage()["usage"]), strict=True)))

    def stored(query):
        with primary(load(cluster.config)) as store:
            return store.execute(query).fetchall()

    sim.script(["hold"])
    run = client.submit(script, env=sim.env("paused"))
    wait_until(lambda: sim.log("paused"), 120)
    [(boot,)] = stored("SELECT owners[epoch] FROM lookahead.runs")
    [pid] = (node["pid"] for node in cluster.nodes() if node["name"] == boot.partition("/")[0])
    os.kill(pid, signal.SIGSTOP)
    try:
        sim.release()
        wait_until(lambda: stored("SELECT FROM lookahead.usage"), 120)
    finally:
        os.kill(pid, signal.SIGCONT)
    wait_until(lambda: (boot,) in stored("SELECT boot FROM lookahead.usage_reports"), 120)
    assert counted() == (1, int(client.wait(run).stdout), 0) and len(sim.log("paused")) == 1

    sim.script(["hold"])
    run = client.submit(script, env=sim.env("cancelled"))
    wait_until(lambda: sim.log("cancelled"), 120)
    client.cancel(run)
    wait_until(lambda: counted()[0] == 2, 60)


def test_a_stream_that_would_die_with_its_gateway_counts_before_its_end_and_once(start_cluster, start_sim, scripts):
    cluster, sim = start_cluster("--runners=1", "--gateways=1"), start_sim()
    streamed = ASK.replace('"small",', '"small", "stream": True, "stream_options": {"include_usage": True},')
    streamed = streamed.replace("json.load(", "list(").replace('["usage"]["total_tokens"]', "")
    client = Team(cluster, "red").client

    def counted():
        return [(row["calls"], row["estimated_tokens"] > 0) for row in client.usage()["usage"]]

    sim.script(["hold"])
    run = client.submit(scripts.write(streamed), env=sim.env("held"))
    wait_until(lambda: counted() == [(1, True)], 60)
    sim.release()
    assert client.wait(run).code == 0
    wait_until(lambda: counted() == [(1, False)], 60)
