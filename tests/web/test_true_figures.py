"""What the page says of sessions, speedups, causes and batches, against what was so. In a real browser."""

import re
from urllib.parse import quote

import pytest
from selenium.webdriver.support.wait import WebDriverWait
from support.clusters import primary, running_cluster
from support.pages import kill, listed, part, sign_in, until_shown, visit
from support.teams import Team, ask
from support.waiting import wait_until

from lookahead import Client
from lookahead.core.config import load

ASK = """
import asyncio, json, os, sys, urllib.request
from concurrent.futures import ThreadPoolExecutor
from lookahead import tool

@tool(prefetch=True, quota=sys.argv[1])
def ask(prompt):
    body = {"model": "small", "max_tokens": 200, "messages": [{"role": "user", "content": str(prompt)}]}
    headers = {"Authorization": "Bearer " + os.environ["OPENAI_API_KEY"], "Content-Type": "application/json"}
    url = os.environ["OPENAI_BASE_URL"] + "/chat/completions"
    return urllib.request.urlopen(urllib.request.Request(url, json.dumps(body).encode(), headers)).read()
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with running_cluster(tmp_path_factory.mktemp("figures"), "--runners=2", "--gateways=2") as running:
        yield running


def stored(cluster, statement):
    with primary(load(cluster.config)) as store:
        return store.execute(statement).fetchall()


def test_a_copy_of_the_cookie_is_refused_by_every_gateway_after_signing_out(cluster):
    config = load(cluster.config)
    for secret in config.secret, Team(cluster, "red").token:
        logins = (ask(config.api_urls[0] + "/login", None, "POST", data={"secret": secret}) for _ in range(2))
        copied, other = (dict(login.cookies) for login in logins)
        assert ask(config.api_urls[1] + "/runs", None, cookies=copied).status_code == 200
        assert ask(config.api_urls[0] + "/logout", None, "POST", cookies=copied).status_code == 303
        for url in config.api_urls:
            assert [ask(url + "/runs", None, cookies=it).status_code for it in (copied, other)] == [401, 200]


def test_a_search_ignores_the_teams_prefix_and_the_header_follows_another_tab(browser, cluster, scripts):
    team, other = Team(cluster, "green"), Team(cluster, "blue")
    for name, args in {"plain": [], "my-teammate": [], "given": ["greens"]}.items():
        team.client.submit(scripts.write("pass"), args, run_id=name)
    browser.get(team.url + "/runs?q=team")
    sign_in(browser, team.token)
    until_shown(browser, "#viewer", "green")
    assert listed(browser) == ["my-teammate"]
    browser.get(team.url + "/runs?q=green")
    assert listed(browser) == ["given"]
    [(name, value)] = ask(team.url + "/login", None, "POST", data={"secret": other.token}).cookies.items()
    browser.add_cookie(browser.get_cookie(name) | {"value": value})
    until_shown(browser, "#viewer", "blue")


def test_the_speedup_leaves_out_what_the_scripts_own_pool_overlaps(browser, cluster, scripts, start_sim):
    client, sim = Client(cluster.config), start_sim()
    sim.script(["hold"] * 21)
    script = scripts.write(ASK + "ask('first')\nlist(ThreadPoolExecutor(20).map(ask, range(20)))")
    run = client.submit(script, ["free"], env=sim.env("pool"))
    wait_until(lambda: len(sim.log("pool")) > 8, 120)
    sim.release()
    wait_until(lambda: sim.release() or client.show(run).state == "finished", 120)
    early = [span for span in client.timeline(run) if span.fate == "early"]
    longest = max(span.ended - span.started for span in early)
    shown = scripts.cli("explain", "--json", "--cluster", cluster.config, run).stdout
    assert len(early) > 7 and 0 < float(re.search(r'"saved": ([\d.e-]+)', shown)[1]) <= longest
    config = load(cluster.config)
    metrics = "".join(ask(url + "/metrics", config.secret).text for url in config.api_urls)
    assert 0 < sum(map(float, re.findall(r"(?m)^lookahead_saved_seconds_total\S* (\S+)", metrics))) <= longest
    visit(browser, cluster, f"/run?id={run}")
    assert float(re.search(r"about ([\d.]+)x", part(browser, "#summary"))[1]) <= 2


def test_a_wait_for_the_budget_is_named(browser, cluster, scripts, sim):
    cluster.command("team", "set", "poor", "--budget", "1 tokens/month")
    client = Team(cluster, "poor").client
    run = client.submit(scripts.write(ASK + "ask(ask('first'))"), ["free"], env=sim.env("poor"))
    wait_until(lambda: client.show(run).waiting, 120)
    visit(browser, cluster, "/run?id=" + quote(f"team:poor/{run}"))
    before = part(browser, "#phases")
    WebDriverWait(browser, 60).until(lambda _: part(browser, "#phases") != before)  # A refresh takes seconds.
    cluster.command("team", "set", "poor", "--budget", "none")
    until_shown(browser, "#findings", "for the team's budget")
    assert "--quota" not in part(browser, "#findings")


def test_a_batch_has_its_rows_queued_its_pace_since_a_resume_and_only_its_last_failures(
    browser, cluster, scripts, tmp_path
):
    source = """
        import os, sys, time
        while int(sys.argv[1]) > len(os.listdir(sys.argv[2])):
            time.sleep(0.1)
        sys.exit(sys.argv[1] in FAILING)
    """
    client, gates = Client(cluster.config), tmp_path / "gates"
    gates.mkdir()
    script = scripts.write(source.replace("FAILING", "'34'"))
    client.submit_batch(script, ["{}", str(gates)], each=range(1, 5), name="rows", max_live=1)
    visit(browser, cluster, "/")
    until_shown(browser, "#now", "3 of them as rows")
    client.cancel_batch("rows")
    stored(cluster, "UPDATE lookahead.batches SET submitted = now() - interval '1 hour', resumed_at = NULL RETURNING 1")
    (gates / "1").touch()
    client.resume_batch("rows")
    until_shown(browser, "#batches", " left")
    assert "30.0 min" not in part(browser, "#batches")  # One run in ten minutes.
    for number in "234":
        (gates / number).touch()
    assert client.wait_batch("rows").counts["errored"] == 2
    list(client.retry_batch("rows", script=scripts.write(source.replace("FAILING", "'4'"))) or ())
    assert client.wait_batch("rows").counts["errored"] == 1
    visit(browser, cluster, "/")
    assert re.search(r"Exited with an error\s+1\s", part(browser, "#now"))
    visit(browser, cluster, "/failures")
    assert "none exited" in part(browser, "#count")


def test_a_call_that_is_lost_with_its_runner_is_not_blamed_on_the_server(browser, cluster, scripts, start_sim):
    client, sim = Client(cluster.config), start_sim()
    sim.script(["hold"])
    run = client.submit(scripts.write(ASK + "ask('first')"), ["free"], env=sim.env("lost"))
    wait_until(lambda: sim.log("lost"), 120)
    kill(cluster, *(place.runner for place in wait_until(lambda: client.record(run).places, 60).values()))
    assert client.wait(run).code == 0
    visit(browser, cluster, f"/run?id={run}")
    assert "its runner was lost" in part(browser, "#findings") and "server refused" not in part(browser, "#findings")


def test_a_wait_for_a_rate_is_named_and_stays_so_once_the_quota_has_changed(browser, cluster, scripts, sim):
    cluster.command("quota", "rated=20,1rpm")
    client = Client(cluster.config)
    run = client.submit(scripts.write(ASK + "ask(ask(ask('first')))"), ["rated"], env=sim.env("rated"))
    wait_until(lambda: sim.log("rated"), 120)
    visit(browser, cluster, f"/run?id={run}")
    for _ in range(2):
        before = part(browser, "#phases")
        WebDriverWait(browser, 60).until(lambda _, before=before: part(browser, "#phases") != before)
    cluster.command("quota", "rated=6000rpm")
    assert client.wait(run).code == 0
    cluster.command("quota", "--remove", "rated")
    cluster.command("quota", "rated=1")
    visit(browser, cluster, f"/run?id={run}")
    assert "for the rate of 1 requests a minute" in part(browser, "#findings")
    assert "for a slot" not in part(browser, "#findings")


def test_two_answers_are_shown_apart_and_usage_that_was_not_stated_is_an_estimate(browser, cluster, scripts, sim):
    source = """
        import openai
        ask, messages = openai.OpenAI().chat.completions.create, [{"role": "user", "content": "Why?"}]
        ask(model="whole", messages=messages, n=2)
        list(ask(model="streamed", messages=messages, stream=True))
    """
    client = Team(cluster, "unstated").client
    assert client.run(scripts.write(source), env=sim.env("unstated"), run_id="r").code == 0
    visit(browser, cluster, "/calls?id=" + quote("team:unstated/r"))
    assert re.search(r"\[answer 1\].*\[answer 2\]", part(browser, "main"), re.DOTALL)
    wait_until(lambda: len(client.usage()["usage"]) == 2, 60)
    visit(browser, cluster, "/usage")
    rows = (row for row in part(browser, "#usage").splitlines() if row.startswith("unstated"))
    assert {row.split()[2]: "about" in row for row in rows} == {"whole": False, "streamed": True}


def test_a_second_park_names_its_line(browser, cluster, scripts):
    client = Client(cluster.config)
    source = "import os\nfrom lookahead import tool\nvalue = tool(lambda: os.kill(os.getpid(), 9))()\nvalue[0]"
    run = client.submit(scripts.write(source))
    assert client.wait(run).run.state == "parked"
    client.settle(run, done=True, value=1)
    assert client.wait(run).run.state == "parked"
    visit(browser, cluster, f"/run?id={run}")
    assert ".py:4: the script raised TypeError" in part(browser, "#trouble")
