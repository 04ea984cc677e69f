"""A run that gives up its place while it waits for its team's budget has to be resumed later."""

import pytest
from support.teams import Team
from support.waiting import wait_until

SCRIPT = """
import json, os, urllib.request
headers = {"Authorization": "Bearer " + os.environ["OPENAI_API_KEY"], "Content-Type": "application/json"}
for prompt in f"from process {os.getpid()} with {object()}", "second":
    body = json.dumps({"model": "small", "max_tokens": 100, "messages": [{"role": "user", "content": prompt}]})
    url = os.environ["OPENAI_BASE_URL"] + "/chat/completions"
    urllib.request.urlopen(urllib.request.Request(url, body.encode(), headers)).read()
"""


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="the script is ended with no trial replay")
def test_a_wait_for_a_budget_does_not_park_a_script_that_cannot_be_replayed(start_cluster, start_sim, scripts):
    cluster, sim = start_cluster("--runners=1", "--gateways=1"), start_sim()
    cluster.command("down")
    cluster.config.write_text(cluster.config.read_text().replace('role = "runner"', 'role = "runner"\ncapacity = 2'))
    cluster.command("up")
    cluster.command("team", "set", "poor", "--budget", "1 tokens/month")
    Team(cluster, "rich")  # With two teams and few places, a run stands down at once.
    client = Team(cluster, "poor").client
    run = client.submit(scripts.write(SCRIPT), env=sim.env("poor"))
    wait_until(lambda: sim.log("poor") and client.show(run).state == "queued", 120)
    cluster.command("team", "set", "poor", "--budget", "none")
    wait_until(lambda: client.show(run).state not in ("queued", "running"), 120)
    assert client.show(run).state == "finished"
