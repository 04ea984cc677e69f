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
    last_report = "SELECT boot, number FROM lookahead.open_tries JOIN lookahead.usage_reports USING (boot)"
    [(boot, number)] = wait_until(lambda: stored(last_report), 120)
    [pid] = (node["pid"] for node in cluster.nodes() if node["name"] == boot.partition("/")[0])
    os.kill(pid, signal.SIGSTOP)
    try:
        sim.release()
        wait_until(lambda: stored("SELECT FROM lookahead.usage"), 120)
    finally:
        os.kill(pid, signal.SIGCONT)
    wait_until(lambda: (boot,) in stored(f"SELECT boot FROM lookahead.usage_reports WHERE number > {number}"), 120)
    assert counted() == (1, int(client.wait(run).stdout), 0) and len(sim.log("paused")) == 1

    sim.script(["hold"])
    run = client.submit(script, env=sim.env("cancelled"))
    wait_until(lambda: sim.log("cancelled"), 120)
    client.cancel(run)
    wait_until(lambda: counted()[0] == 2, 60)


def test_a_stream_that_a_relay_sends_is_listed_before_its_end_and_counts_once(start_cluster, start_sim, scripts):
    cluster, sim = start_cluster("--runners=1", "--gateways=1"), start_sim()
    streamed = ASK.replace('"small",', '"small", "stream": True, "stream_options": {"include_usage": True},')
    streamed = streamed.replace("json.load(", "list(").replace('["usage"]["total_tokens"]', "")
    client = Team(cluster, "red").client

    def counted():
        return [(row["calls"], row["estimated_tokens"] > 0) for row in client.usage()["usage"]]

    def is_listed():
        with primary(load(cluster.config)) as store:
            return store.execute("SELECT FROM lookahead.open_tries").fetchall()

    sim.script(["hold"])
    run = client.submit(scripts.write(streamed), env=sim.env("held"))
    wait_until(lambda: sim.log("held") and is_listed(), 60)
    sim.release()
    assert client.wait(run).code == 0
    wait_until(lambda: counted() == [(1, False)] and not is_listed(), 60)


def test_a_call_counts_once_though_its_gateway_and_its_runner_are_lost_together(start_cluster, start_sim, scripts):
    cluster, sim = start_cluster("--runners=1", "--gateways=2"), start_sim()
    client, script = Team(cluster, "red").client, scripts.write(ASK)

    def counted():
        return [(row["calls"], row["estimated_tokens"] > 0) for row in client.usage()["usage"]]

    def stored(query):
        with primary(load(cluster.config)) as store:
            return store.execute(query).fetchall()

    sim.script(["hold"])
    run = client.submit(script, env=sim.env("whole"))
    wait_until(lambda: sim.log("whole") and stored("SELECT FROM lookahead.open_tries"), 120)
    sim.release()
    assert client.wait(run).code == 0
    wait_until(lambda: not stored("SELECT FROM lookahead.open_tries"), 60)
    assert counted() == [(1, False)]

    sim.script(["hold"])
    client.submit(script, env=sim.env("lost"))
    wait_until(lambda: sim.log("lost"), 120)
    [(boot,)] = wait_until(lambda: stored("SELECT boot FROM lookahead.open_tries"), 120)
    pids = {node["name"]: node["pid"] for node in cluster.nodes()}
    for number in signal.SIGSTOP, signal.SIGKILL:
        for name in boot.partition("/")[0], "runner1":
            os.killpg(pids[name], number)
    wait_until(lambda: counted() == [(2, True)], 120)
