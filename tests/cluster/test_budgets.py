"""Budgets and usage on a real cluster, with real scripts."""

import json
import os
import signal
import subprocess
import time

import pytest
from support.clusters import primary
from support.scripts import LOOKAHEAD
from support.teams import Team
from support.waiting import wait_until

from lookahead.core.config import load

ASK = """
import json, os, sys, urllib.request
from concurrent.futures import ThreadPoolExecutor
from lookahead import tool

@tool(prefetch=True, quota="model")
def ask(prompt):
    body = {"model": "small", "max_tokens": 200, "messages": [{"role": "user", "content": prompt}]}
    headers = {"Authorization": "Bearer " + os.environ["OPENAI_API_KEY"], "Content-Type": "application/json"}
    url = os.environ["OPENAI_BASE_URL"] + "/chat/completions"
    with urllib.request.urlopen(urllib.request.Request(url, json.dumps(body).encode(), headers)) as answer:
        return json.load(answer)["usage"]["total_tokens"]
"""
LOOP = ASK + "for number in range(int(sys.argv[1])):\n    print(ask(f'question {number} {sys.argv}'))\n"
IMPATIENT = ASK + "print(ThreadPoolExecutor().submit(ask, 'question').result(timeout=4))\n"


@pytest.fixture
def write(tmp_path, monkeypatch):
    monkeypatch.setenv("LOOKAHEAD_STATE", str(tmp_path / "state"))

    def write(name, text):
        (folder := tmp_path / name).mkdir()
        (folder / f"{name}.py").write_text(text)
        return folder / f"{name}.py"

    return write


def command(team, *words):
    return subprocess.run([*LOOKAHEAD, *words], env=os.environ | team.env, capture_output=True, text=True).stdout


def budget_of(client):
    return client.usage()["teams"][0]["budget"]


def bills(sim, run):
    return [sum(call["usage"].values()) for call in sim.log(run) if call["usage"]]


def test_runs_wait_for_a_spent_budget_and_go_on_in_the_next_period(cluster, write, sim):
    cluster.command("team", "set", "thrifty", "--budget", "1k tokens/month", "--weight", "2")
    team, other, script = Team(cluster, "thrifty"), Team(cluster, "other"), write("loop", LOOP)
    client = team.client
    runs = [client.submit(script, ["60", str(number)], env=sim.env("thrifty")) for number in range(4)]
    wait_until(lambda: budget_of(client)["is_spent"] and all(client.show(run).waiting for run in runs), 120)
    assert other.client.run(script, ["3"], env=sim.env("other")).code == 0
    late = client.submit(script, ["1"], env=sim.env("thrifty"))
    wait_until(lambda: "queued (budget spent)" in command(team, "list"), 60)
    assert "its team has spent its budget of 1,000 tokens for the month" in command(team, "show", late)
    assert "has spent its budget" in team.http("GET", "/run", params={"id": late}).text
    assert 1000 <= sum(paid := bills(sim, "thrifty")) <= 1000 + 2 * max(paid)

    def has_ended_after_another_period():
        with primary(load(cluster.config)) as store:
            store.execute("UPDATE lookahead.spending SET start = start - interval '1 month' WHERE team = 'thrifty'")
        return all(run.state == "finished" for run in client.list())

    wait_until(has_ended_after_another_period, 120)
    results = [client.wait(run) for run in (*runs, late)]
    printed = [int(line) for result in results for line in result.stdout.split()]
    assert {result.code for result in results} == {0} and sorted(printed) == sorted(bills(sim, "thrifty"))
    wait_until(lambda: client.usage()["usage"][0]["calls"] == 241, 60)
    [row] = json.loads(command(team, "usage", "--json"))["usage"]
    assert (row["team"], row["script"], row["model"], row["tokens"]) == ("thrifty", "loop.py", "small", sum(printed))
    assert team.http("GET", "/v1/usage").json()["usage"] == [row]
    assert team.http("GET", "/v1/usage", params={"team": "other"}).status_code == 400
    assert team.http("GET", "/v1/usage", params={"since": "9999-01-01"}).json()["usage"] == []
    assert f"{sum(printed):,}" in command(team, "usage")
    for path in "/usage", "/metrics":
        assert "thrifty" in team.http("GET", path).text and "thrifty" not in other.http("GET", path).text


def test_a_scripts_own_timeout_stands_still_while_it_waits_for_money(cluster, write, sim, tmp_path):
    (cluster.dir / "prices.toml").write_text("[models.small]\ninput = 1000\noutput = 1000\n")
    client = Team(cluster, "hasty").client
    sim.script(["hold"], run="hasty")
    run = client.submit(
        write("hasty", IMPATIENT.replace("print(", "print(ask('first'), ")), env=sim.env("hasty"), sequential=True
    )
    wait_until(lambda: sim.log("hasty"), 120)
    cluster.command("team", "set", "hasty", "--budget", "0.001 usd/month")

    def all_gateways_know():
        with primary(load(cluster.config)) as store:
            return store.execute("SELECT 1 FROM lookahead.grants WHERE team = 'hasty'").fetchall()

    wait_until(all_gateways_know, 60)
    sim.release()
    wait_until(lambda: client.show(run).waiting, 60)
    time.sleep(7)  # For the script's timeout to pass.
    assert len(sim.log("hasty")) == 1 and budget_of(client)["spent"] == pytest.approx(bills(sim, "hasty")[0] / 1000)
    cluster.command("team", "set", "hasty", "--budget", "none")
    assert client.wait(run).code == 0


def test_waiting_runs_give_up_their_places_and_a_killed_gateway_spends_nothing_twice(start_cluster, write, start_sim):
    cluster, sim = start_cluster("--runners=1", "--gateways=2"), start_sim()
    cluster.command("down")
    # With three places, a waiting run goes back at once even if the other has gone before it.
    cluster.config.write_text(cluster.config.read_text().replace('role = "runner"', 'role = "runner"\ncapacity = 3'))
    cluster.command("up")
    cluster.command("team", "set", "poor", "--budget", "3000 tokens/month")
    poor, rich, script = Team(cluster, "poor").client, Team(cluster, "rich").client, write("loop", LOOP)
    sim.script(["hold"] * 2, match="question 5 ")
    runs = [poor.submit(script, ["150", str(n)], env=sim.env("poor"), sequential=True) for n in range(2)]
    wait_until(lambda: len(sim.log("poor")) == 12, 120)
    for gateway in cluster.nodes("gateway"):
        os.killpg(gateway["pid"], signal.SIGKILL)
    sim.release()
    wait_until(lambda: not any(node["pid"] for node in cluster.nodes("gateway")), 60)
    cluster.command("up")

    def is_spent():
        with primary(load(cluster.config)) as store:
            lost = "boot NOT IN (SELECT boot FROM lookahead.gateways WHERE state = 'live')"
            store.execute(f"UPDATE lookahead.grants SET renewed = now() - interval '31 seconds' WHERE {lost}")
        return budget_of(poor)["is_spent"]

    wait_until(is_spent, 120)
    wait_until(lambda: {run.state for run in poor.list()} == {"queued"}, 120)
    assert sum(paid := bills(sim, "poor")) <= 3000 + 2 * max(paid) and budget_of(poor)["lost"] > 0
    assert rich.run(script, ["2"], env=sim.env("rich")).code == 0
    cluster.command("team", "set", "poor", "--budget", "1M tokens/month")
    assert [(result.code, len(result.stdout.split())) for result in map(poor.wait, runs)] == [(0, 150)] * 2
    assert len(sim.log("poor")) <= 302


@pytest.mark.parametrize("words", ["--weight=0", "--weight=nan", "--budget=5 EUR/day", "--max-priority=9999999999"])
def test_bad_terms_are_refused(cluster, words):
    done = subprocess.run([*LOOKAHEAD, "cluster", "team", "set", "x", words, "--dir", cluster.dir], capture_output=True)
    assert done.returncode == 2 and done.stderr.startswith(b"lookahead: ")
    assert "x" not in [team["team"] for team in json.loads(cluster.command("team", "list", "--json"))]
