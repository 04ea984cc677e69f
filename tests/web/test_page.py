"""The web page in a real browser. Set SCREENSHOTS to a folder to keep a picture of each page."""

import re
import uuid
from urllib.parse import urlencode

import pytest
from selenium.webdriver.common.by import By
from selenium.webdriver.support.wait import WebDriverWait
from support.clusters import running_cluster
from support.pages import MARKUP, follow, kill, listed, part, sign_in, submit, text, until_shown, visit
from support.waiting import wait_until

from lookahead.client import Client
from lookahead.core.config import load
from lookahead.web.pages import PAGE_SIZE


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    flags = ["--runners=2", "--gateways=2", "--quota=model=12,6000rpm"]
    with running_cluster(tmp_path_factory.mktemp("web"), *flags) as running:
        yield running


def test_the_form_takes_only_the_secret_and_leads_to_the_page_asked_for(browser, cluster):
    config = load(cluster.dir)
    browser.get(config.api_url(config.node("gateway1")) + "/nodes")
    sign_in(browser, "wrong")
    WebDriverWait(browser, 30).until(lambda _: "not this cluster's secret" in text(browser, "sign-in"))
    sign_in(browser, config.secret)
    WebDriverWait(browser, 30).until(lambda _: browser.title.startswith("Nodes"))
    assert "13 of 13 are ready" in text(browser, "nodes")
    assert "primary" in text(browser)

    (cookie,) = browser.get_cookies()
    assert config.secret not in cookie["value"] and cookie["httpOnly"]
    browser.add_cookie(cookie | {"value": "9" + cookie["value"]})
    browser.refresh()
    assert browser.title.startswith("Sign in")


def test_a_run_has_its_timeline_and_what_it_wrote_stays_text(browser, cluster, scripts):
    script = scripts.write("""
        import sys
        from agent_tools import ask, notify
        answers = [ask(f"question {number}") for number in range(8)]
        notify("log", ask(" ".join(answers)))
        print(sys.argv[1])
    """)
    run_id = "<i>a&b=c#d?</i>"
    done = scripts.submit(cluster, script, MARKUP, options=["--run-id", run_id])
    assert done.code == 0, done.stderr
    visit(browser, cluster, "/runs")
    assert "<img src=x" in text(browser, "runs")
    browser.find_element(By.LINK_TEXT, run_id).click()
    assert "finished with exit code 0" in text(browser, "run")
    assert browser.find_element(By.TAG_NAME, "pre").text == MARKUP
    assert browser.find_elements(By.CSS_SELECTOR, "img, #bold, i, body script") == []
    assert len(browser.find_elements(By.CSS_SELECTOR, "svg rect")) >= 10
    assert "the speed of a plain run" in part(browser, "#summary")
    visit(browser, cluster, "/runs?" + urlencode({"q": MARKUP}))
    assert listed(browser) == [run_id] and browser.find_element(By.NAME, "q").get_attribute("value") == MARKUP
    visit(browser, cluster, "/")
    WebDriverWait(browser, 60).until(lambda _: re.search(r"Speedup\s+\d+\.\dx", part(browser, "#plots")))
    assert browser.find_elements(By.CSS_SELECTOR, "#plots rect")
    assert "0 of 13" in text(browser, "overview")
    visit(browser, cluster, "/run?id=%00unknown")
    assert "No such run" in text(browser)


def test_the_holders_of_a_quota_at_every_gateway_are_named(browser, cluster, scripts):
    script = scripts.write("from agent_tools import ask\nask('held for the page')")
    names = [f"holder-{number}" for number in range(4)]
    key = uuid.uuid4().hex
    scripts.sim.script(["hold"] * len(names), run=key)
    try:
        for name in names:
            submit(scripts, cluster, key, script, "--run-id", name)
        scripts.sim.wait_for(lambda log: len(log) == len(names), run=key)

        def shown():
            visit(browser, cluster, "/quotas")
            return "model: 4 of 12 calls at once" in text(browser, "quotas")

        wait_until(shown)
        assert all(name in part(browser, ".holders") for name in names)
        assert "No call waits" in part(browser, ".waiters")
    finally:
        scripts.sim.release()


def test_a_parked_run_shows_why_and_what_to_do(browser, cluster, scripts, tmp_path):
    script = scripts.write("""
        import subprocess, sys
        from lookahead import tool

        @tool
        def launch():
            once = 'test -e "$0" || { touch "$0"; kill -9 "$(cut -d " " -f 4 /proc/$PPID/stat)"; sleep 5; }'
            subprocess.run(["sh", "-c", once, sys.argv[1]])

        launch()
    """)
    assert scripts.submit(cluster, script, str(tmp_path / "launched"), options=["--run-id=stuck"]).code == 75
    visit(browser, cluster, "/runs?state=parked")
    assert "stuck" in text(browser, "parked")
    browser.find_element(By.LINK_TEXT, "stuck").click()
    assert "lookahead settle" in text(browser, "parked-run")
    assert "it was parked at" in part(browser, "#phases")

    # The page goes on by itself, and stays as the operator left it.
    browser.set_window_size(1200, 400)
    browser.execute_script("document.getElementById('calls').open = true; scrollTo(0, 40); window.same = true")
    assert Client(cluster.config).settle("stuck", done=False)
    until_shown(browser, "#state", "finished with exit code 0")
    kept = browser.execute_script("return [document.getElementById('calls').open, scrollY, window.same]")
    assert kept == [True, 40, True]
    browser.set_window_size(1200, 1100)
    assert "3 attempts" in text(browser, "settled-run")
    assert all(why in part(browser, "#phases") for why in ("it was parked at", "it was resumed", "exited with code 0"))


def test_a_live_run_shows_calls_in_flight_and_failures_and_an_error_is_not_green(browser, cluster, scripts):
    script = scripts.write("""
        import contextlib, os, sys, time, urllib.request
        from agent_tools import ask
        from lookahead import tool

        @tool
        def flaky():
            time.sleep(0.2)
            raise LookupError

        with contextlib.suppress(LookupError):
            flaky()
        with contextlib.suppress(OSError):
            urllib.request.urlopen(os.environ["OPENAI_BASE_URL"] + "/nothing", b"{}")
        time.sleep(0.3)
        ask("held")
        sys.exit(3)
    """)
    key = uuid.uuid4().hex
    scripts.sim.script(["hold"], run=key)
    try:
        submit(scripts, cluster, key, script, "--run-id=sad", "--sequential")
        visit(browser, cluster, "/run?id=sad")
        browser.execute_script("document.getElementById('calls').open = true")
        scripts.sim.wait_for(lambda log: log, run=key)
        WebDriverWait(browser, 60).until(lambda _: re.search(r"ask\s+\S+\s+in flight", part(browser, "#calls")))
        assert "needed: LookupError" in text(browser, "live-run") and "needed: HTTP 404" in text(browser)
    finally:
        scripts.sim.release()
    until_shown(browser, "#state", "finished with exit code 3")
    assert browser.find_element(By.ID, "state").get_attribute("class") == "bad"
    assert "failed (2)" in browser.find_element(By.TAG_NAME, "svg").get_attribute("textContent")
    assert "--sequential" in part(browser, "#findings")
    text(browser, "failed-run")
    visit(browser, cluster, "/runs?q=sad")
    assert not browser.find_elements(By.CSS_SELECTOR, ".good")


def test_runs_are_found_by_search_pages_and_duration(browser, cluster, scripts):
    client = Client(cluster.config)
    slow = scripts.write("import time\ntime.sleep(600)", "nightly_report.py")
    client.submit(slow, ["--customer", "Zürich Re"], run_id="needle", submitter="ann")
    quick = client.pack(scripts.write("", "hay.py"))
    names = [f"hay-{number:03}" for number in range(PAGE_SIZE + 5)]
    for name in names:
        client.submit(quick, run_id=name, submitter="bob")
        client.cancel_all(script="hay.py")
    visit(browser, cluster, "/runs")
    assert "needle" not in listed(browser)
    browser.find_element(By.NAME, "q").send_keys("zürich\n")
    WebDriverWait(browser, 30).until(lambda _: listed(browser) == ["needle"])
    for search, found in {"q=needle": 1, "q=nightly": 1, "q=ann&in=submitter": 1, "q=ann&in=script": 0}.items():
        visit(browser, cluster, f"/runs?{search}")
        assert listed(browser) == ["needle"] * found
    visit(browser, cluster, "/runs?q=bob")
    first = listed(browser)
    follow(browser, "Next page")
    assert first + listed(browser) == names[::-1]
    text(browser, "second-page")
    visit(browser, cluster, "/runs?q=n")
    follow(browser, "Duration")
    assert listed(browser)[0] == "needle"
    client.cancel("needle")


def test_the_pages_stay_true_through_lost_gateways_and_a_lost_store(browser, start_cluster, scripts):
    cluster = start_cluster("--runners=1", "--gateways=2", "--quota=model=2")
    key, client = uuid.uuid4().hex, Client(cluster.config)
    script = scripts.write("from agent_tools import ask\nfor topic in 'ab':\n    ask(topic)")
    scripts.sim.script(["hold"] * 8, run=key)
    try:
        cluster.command("stop", "gateway1")
        submit(scripts, cluster, key, script, "--run-id=held")
        scripts.sim.wait_for(lambda log: log, run=key)
        cluster.command("start", "gateway1")
        visit(browser, cluster, "/quotas")
        until_shown(browser, ".holders", "held")
        kill(cluster, "gateway2")
        cluster.command("start", "gateway2")
        until_shown(browser, ".held-back", "UTC")
        until_shown(browser, ".gateways", "gateway2")
        assert part(browser, ".gateways").count("gateway2") == 1
        assert "held back for a lost process of gateway2" in text(browser, "held-back")
    finally:
        scripts.sim.release()
    visit(browser, cluster, "/run?id=held")
    until_shown(browser, "#phases", "gateway2 died or fell silent")
    text(browser, "moved-run")
    client.cancel_all()

    visit(browser, cluster, "/runs")
    stores = [node["name"] for node in cluster.nodes("store")]
    kill(cluster, *stores)
    kill(cluster, "gateway2")
    until_shown(browser, "#stale", "The store is not answering")
    assert listed(browser) == ["held"]
    visit(browser, cluster, "/nodes")
    assert re.search(r"gateway2\s+gateway\s+\S+\s+not answering", text(browser, "store-down-nodes"))
    visit(browser, cluster, "/")
    assert "gateway2: not answering" in text(browser, "store-down")
    visit(browser, cluster, "/runs")
    assert "The store is not answering" in part(browser, "h1")
    cluster.command("start", *stores)
    until_shown(browser, "main", "held")
    kill(cluster, "gateway1")
    until_shown(browser, "#stale", "This gateway is not answering")
    cluster.command("start", "gateway1")
    WebDriverWait(browser, 60).until(lambda _: not browser.find_element(By.ID, "stale").is_displayed())
