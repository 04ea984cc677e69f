"""Which calls a budget counts, and what a script sees of its wait for one, on a real cluster."""

import json
import threading
import time
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest
from support.clusters import primary
from support.teams import Team
from support.waiting import wait_until

from lookahead.core.config import load

ASK = """
import asyncio, json, multiprocessing, os, urllib.request
from lookahead import tool

URL = os.environ["OPENAI_BASE_URL"] + "/chat/completions"
HEADERS = {"Authorization": "Bearer " + os.environ["OPENAI_API_KEY"], "Content-Type": "application/json"}

def body(prompt):
    return json.dumps({"model": "small", "max_tokens": 100, "messages": [{"role": "user", "content": prompt}]}).encode()

def ask(prompt):
    with urllib.request.urlopen(urllib.request.Request(URL, body(prompt), HEADERS)) as answer:
        return json.load(answer)["usage"]["total_tokens"]
"""


@pytest.fixture
def script(tmp_path, monkeypatch):
    monkeypatch.setenv("LOOKAHEAD_STATE", str(tmp_path / "state"))

    def write(text):
        (path := tmp_path / "code" / "script.py").parent.mkdir()
        path.write_text(ASK + text)
        return path

    return write


def counted(client, figure):
    return sum(row[figure] for row in client.usage()["usage"])


def granted(cluster, team="tight"):
    with primary(load(cluster.config)) as store:
        return sum(row[0] for row in store.execute("SELECT amount FROM lookahead.grants WHERE team = %s", [team]))


def test_asyncios_timeout_stands_still_while_a_tool_waits_for_its_slot(cluster, script, sim):
    cluster.command("quota", "model=1")
    cluster.command("team", "set", "async", "--budget", "1 tokens/month")
    text = """
@tool(quota="model")
async def later():
    return "went on"

ask("first")
print(asyncio.run(asyncio.wait_for(later(), 4)))
"""
    client = Team(cluster, "async").client
    run = client.submit(script(text), env=sim.env("async"))
    wait_until(lambda: counted(client, "calls"), 120)
    time.sleep(6)  # For the script's timeout to pass.
    cluster.command("team", "set", "async", "--budget", "none")
    assert client.wait(run).stdout == b"went on\n"


def test_guesses_that_get_no_slot_keep_none_of_a_budget_from_needed_calls(cluster, script, start_sim):
    sim = start_sim()
    cluster.command("quota", "model=1")
    cluster.command("team", "set", "tight", "--budget", "1M tokens/month")
    text = """
ask = tool(prefetch=True, quota="model")(ask)
for number in range(10):
    print(ask(f"question {number}"))
"""
    client = Team(cluster, "tight").client
    sim.script(["hold"])
    run = client.submit(script(text), env=sim.env("tight"))
    wait_until(lambda: sim.log("tight") and granted(cluster) > 600, 120)
    cluster.command("team", "set", "tight", "--budget", "300 tokens/month")
    wait_until(lambda: granted(cluster) < 300, 60)
    sim.release()
    wait_until(lambda: client.show(run).state == "finished" or client.show(run).waiting, 60)
    cluster.command("team", "set", "tight", "--budget", "none")
    assert len(client.wait(run).stdout.split()) == len(sim.log("tight")) == 10


def test_calls_that_wait_for_a_slot_obey_a_budget_that_is_lowered_meanwhile(cluster, script, start_sim):
    sim = start_sim()
    cluster.command("quota", "model=1")
    cluster.command("team", "set", "lowered", "--budget", "1M tokens/month")
    text = """
from concurrent.futures import ThreadPoolExecutor
print(*ThreadPoolExecutor(10).map(ask, map(str, range(10))))
"""
    client = Team(cluster, "lowered").client
    sim.script(["hold"])
    run = client.submit(script(text), env=sim.env("lowered"), prefetch=["models"], sequential=True)
    wait_until(lambda: sim.log("lowered") and granted(cluster, "lowered") > 1000, 120)
    cluster.command("team", "set", "lowered", "--budget", "1 tokens/month")
    wait_until(lambda: granted(cluster, "lowered") < 200, 60)
    sim.release()
    wait_until(lambda: client.show(run).state == "finished" or client.show(run).waiting, 60)
    wait_until(lambda: counted(client, "calls"), 60)
    assert len(sim.log("lowered")) == 1
    cluster.command("team", "set", "lowered", "--budget", "none")
    assert len(client.wait(run).stdout.split()) == len(sim.log("lowered")) == 10


def test_a_request_on_the_scripts_own_transport_counts_though_it_has_no_quota(cluster, script, sim):
    text = """
import requests
proxies = {"http": URL.partition("/v1")[0]}
requests.post(URL, body("by a proxy"), headers=HEADERS, proxies=proxies).raise_for_status()
ask("direct")
"""
    client = Team(cluster, "proxied").client
    assert client.run(script(text), env=sim.env("proxied")).code == 0
    wait_until(lambda: counted(client, "calls") == 2, 60)


def test_a_call_by_http_client_counts_though_its_timeout_is_short(cluster, script, sim):
    text = """
import http.client
while True:
    connection = http.client.HTTPConnection(URL.split("/")[2], timeout=4)
    try:
        connection.request("POST", "/v1/chat/completions", body("hurry"), HEADERS)
        connection.getresponse().read()
        break
    except TimeoutError:
        continue
"""
    client = Team(cluster, "hurried").client
    assert client.run(script(text), env=sim.env("hurried"), prefetch=["models"]).code == 0
    wait_until(lambda: counted(client, "calls"), 60)


def test_cached_input_counts_where_the_server_states_it_apart(cluster, script):
    stated = {"input_tokens": 1, "output_tokens": 20, "cache_creation_input_tokens": 300}
    stated["cache_read_input_tokens"] = 4000

    class Model(BaseHTTPRequestHandler):
        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            self.send_response(200)
            self.send_header("Content-Type", "application/json")
            self.end_headers()
            self.wfile.write(json.dumps({"stop_reason": "end_turn", "usage": stated}).encode())

    client = Team(cluster, "cached").client
    with HTTPServer(("127.0.0.1", 0), Model) as server:
        threading.Thread(target=server.handle_request, daemon=True).start()
        url = f"http://127.0.0.1:{server.server_port}/v1"
        text = f"urllib.request.urlopen(urllib.request.Request('{url}/messages', body('question'), HEADERS)).read()"
        assert client.run(script(text), env={"OPENAI_BASE_URL": url, "OPENAI_API_KEY": "key"}).code == 0
    wait_until(lambda: counted(client, "calls"), 60)
    assert counted(client, "tokens") == 4321


WORKERS = """
import joblib

marked = tool(quota="model")(lambda prompt: ask(prompt))

def in_a_tool(prompt):
    return marked(prompt)

def in_workers(start, method="fork"):
    with multiprocessing.get_context(method).Pool(1) as pool:
        return pool.apply(ask, [f"{start} {method}"]) + pool.apply(in_a_tool, [f"{start} {method}, marked"])

if __name__ == "__main__":
    tokens = sum(in_workers("by", method) for method in ("fork", "spawn", "forkserver"))
    tokens += tool(quota="model")(in_workers)("with a borrowed slot")
    tokens += sum(joblib.Parallel(2)(joblib.delayed(ask)(prompt) for prompt in ("one job", "another")))
    print(tokens + ask("in the script"))
"""


@pytest.mark.parametrize(("quota", "prefetch"), [(0, []), (4, []), (5, ["models"])])
def test_each_call_of_a_scripts_workers_counts_once(cluster, script, sim, quota, prefetch):
    cluster.command("quota", f"model={quota or 1}")
    if not quota:
        cluster.command("quota", "--remove", "model")
    client = Team(cluster, team := f"forking-{quota}").client
    tokens = int(client.run(script(WORKERS), env=sim.env(team), prefetch=prefetch, sequential=True).stdout)
    wait_until(lambda: counted(client, "tokens") >= tokens, 30)
    assert (counted(client, "calls"), counted(client, "tokens")) == (len(sim.log(team)), tokens)


def test_a_workers_call_waits_for_the_budget(cluster, script, sim):
    cluster.command("team", "set", "waiting", "--budget", "1 tokens/month")
    client = Team(cluster, "waiting").client
    text = "with multiprocessing.get_context('fork').Pool(1) as pool:\n    pool.map(ask, 'abc')"
    run = client.submit(script(text), env=sim.env("waiting"))
    wait_until(lambda: client.show(run).state == "finished" or client.show(run).waiting, 60)
    assert len(sim.log("waiting")) == 1
    cluster.command("team", "set", "waiting", "--budget", "none")
    assert client.wait(run).code == 0 and len(sim.log("waiting")) == 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no node sees into a command's connections")
def test_a_teams_script_has_no_connection_that_no_node_sees(cluster, script, sim):
    text = """
import subprocess, sys
send = f"import urllib.request as u; u.urlopen(u.Request({URL!r}, {body('unseen')!r}, {HEADERS!r})).read()"
subprocess.run([sys.executable, "-I", "-S", "-c", send])
ask("seen")
"""
    client = Team(cluster, "unseen").client
    client.run(script(text), env=sim.env("unseen"))
    wait_until(lambda: counted(client, "calls"), 60)
    assert counted(client, "calls") == len(sim.log("unseen"))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="`http.client` is followed only on marked routes")
def test_an_unmarked_call_by_http_client_counts(cluster, script, sim):
    text = """
import http.client
connection = http.client.HTTPConnection(URL.split("/")[2])
connection.request("POST", "/v1/chat/completions", body("unseen"), HEADERS)
connection.getresponse().read()
ask("seen")
"""
    client = Team(cluster, "unmarked").client
    client.run(script(text), env=sim.env("unmarked"))
    wait_until(lambda: counted(client, "calls"), 60)
    assert counted(client, "calls") == len(sim.log("unmarked"))
