"""A run's page gives its cost, its answers, its files and the causes of its waits."""

import json
import re
import shlex
import time
import uuid
from pathlib import Path

import pytest
from selenium.webdriver.common.by import By
from support.clusters import running_cluster
from support.pages import MARKUP, follow, part, submit, text, until_shown, visit
from support.waiting import wait_until

from lookahead.client import Client
from lookahead.core.messages import LEAST_DELAY


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    flags = ["--runners=1", "--gateways=1", "--quota=model=1"]
    with running_cluster(tmp_path_factory.mktemp("seeing"), *flags) as running:
        yield running


def test_a_run_has_its_tokens_its_cost_its_answers_and_its_files(browser, cluster, scripts):
    script = scripts.write("""
        import pathlib, sys
        from agent_tools import ask, search
        search("fjords")
        pathlib.Path("<b id=bold>.txt").write_text(ask("Where is Oslo?", "In Norway & <b id=bold"))
        print(ask(sys.argv[1]))
    """)
    done = scripts.submit(cluster, script, MARKUP, options=["--run-id=trip", "--sequential"])
    assert done.code == 0, done.stderr
    usages = [entry["usage"] for entry in scripts.calls(done, "ask")]
    prompt, completion = (sum(usage[kind] for usage in usages) for kind in ("prompt", "completion"))
    visit(browser, cluster, "/run?id=trip")
    assert re.search(rf"sim\s+2\s+{prompt}\s+0\s+0\s+{completion}\s+0\s+To see the cost of sim", part(browser, "#bill"))
    assert "USD" not in text(browser)
    assert re.search(r"<b id=bold>.txt\s+22\s+kept", part(browser, "#files"))

    prices = Path(cluster.dir, "prices.toml")
    prices.write_text('currency = "<i>EUR"\n[models.sim]\ninput = 1e6\noutput = 2e6')
    browser.refresh()
    assert f"It cost {prompt + 2 * completion:.2f} <i>EUR." in text(browser, "bill")
    assert browser.find_elements(By.CSS_SELECTOR, "img, #bold, i") == []
    prices.write_text("[models.sim]\ninput = -1")
    browser.refresh()
    assert "each a number of 0 or more" in part(browser, "#bill")
    prices.unlink()

    follow(browser, "Calls and answers")
    answers = [pre.text for pre in browser.find_elements(By.CSS_SELECTOR, ".call > pre")]
    assert (
        "In Norway & <b id=bold" in answers and done.stdout.strip() in answers and "snippet" in text(browser, "calls")
    )
    assert browser.find_elements(By.CSS_SELECTOR, "img, #bold, i") == []
    sent = len(scripts.calls(done))
    shown = scripts.cli(*shlex.split(part(browser, "#prompts"))[1:], "--json", run=done.run)
    prompts = [call["prompt"] for call in json.loads(shown.stdout)["answers"] if "prompt" in call]
    assert [prompt.partition("\nuser: ")[2] for prompt in prompts] == ["Where is Oslo?", MARKUP], shown.stderr
    assert len(scripts.calls(done)) == sent


def test_many_calls_come_a_page_at_a_time(browser, cluster, scripts):
    script = scripts.write("from agent_tools import search\nfor number in range(30):\n    search(f'topic {number}')")
    assert scripts.submit(cluster, script, options=["--run-id=many"]).code == 0
    visit(browser, cluster, "/calls?id=many")
    assert "1 to 50 of 60" in text(browser)
    follow(browser, "Next page")
    assert "51 to 60 of 60" in text(browser) and "topic 29" in text(browser) and "Next page" not in text(browser)
    for query, words in {"id=many&skip=-1": "skip is a number", "id=%00": "No such run"}.items():
        visit(browser, cluster, f"/calls?{query}")
        assert words in text(browser)


def test_a_run_that_waited_under_a_full_quota_names_the_queue_and_the_quota(browser, cluster, scripts):
    client, others, own = Client(cluster.config), uuid.uuid4().hex, uuid.uuid4().hex
    script = scripts.write("from agent_tools import ask\nfor topic in 'abc':\n    ask(topic)")
    for key in others, own:
        scripts.sim.script(["hold"], run=key)
    try:
        for _ in range(2):
            submit(scripts, cluster, others, script, "--sequential")
        visit(browser, cluster, "/quotas")
        until_shown(browser, ".fullness", "Scripts are waiting")
        scripts.sim.wait_for(lambda log: log, run=others)
        submit(scripts, cluster, own, script, "--run-id=patient")
        visit(browser, cluster, "/run?id=patient")
        until_shown(browser, "#findings", "Waits in the queue")
        scripts.sim.release()
        scripts.sim.wait_for(lambda log: log, run=own)
        visit(browser, cluster, "/quotas")
        until_shown(browser, ".waiters", "guess")
        until_shown(browser, ".holders", "patient")
        time.sleep(2 * LEAST_DELAY)  # A shorter wait for room does not count.
    finally:
        wait_until(lambda: scripts.sim.release() or client.show("patient").state == "finished")
    visit(browser, cluster, "/run?id=patient")
    text(browser, "waited")
    found = part(browser, "#findings")
    assert "in the queue" in found and "it found the quota model full" in found
    assert "could have started early, but had to wait for a slot under the quota model" in found
