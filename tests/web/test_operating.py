"""An operator's jobs on the web page: following many runs, finding those that raised, and acting on what it says."""

import re
import subprocess
import sys
import uuid
from pathlib import Path

import pytest
from selenium.webdriver.common.by import By
from selenium.webdriver.support.wait import WebDriverWait
from support.clusters import running_cluster
from support.pages import MARKUP, follow, listed, part, submit, text, until_shown, visit

from lookahead.client import Client
from lookahead.store.base import Ending, Run
from lookahead.web.progress import series_of

# It raises for 3 and 5, and for 7 waits until a file is there.
ROWS = """
    import os, sys, time
    number = int(sys.argv[1])
    while number == 7 and not os.path.exists(sys.argv[2]):
        time.sleep(0.1)
    if number in (3, 5):
        raise ValueError(f"no city {number} in {sys.argv[3]}")
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    flags = ["--runners=1", "--gateways=1", "--quota=model=2"]
    with running_cluster(tmp_path_factory.mktemp("a page"), *flags) as running:
        yield running


def test_a_batch_shows_its_progress_its_end_and_its_errors(browser, cluster, scripts, tmp_path):
    client, gate, name = Client(cluster.config), tmp_path / "go", "<i>trips&x=#"
    client.submit_batch(scripts.write(ROWS), ["{}", str(gate), MARKUP], each=range(8), name=name)
    visit(browser, cluster, "/")
    until_shown(browser, "#batches", "7 of 8")
    assert re.search(r"2 failed\s+about .* left, at", text(browser, "overview-batch"))
    follow(browser, name)
    assert re.search(r"7 of 8 ended; about .* left", text(browser, "batch"))
    assert re.search(rf"2\s+ValueError: no city 3 in {re.escape(MARKUP)}", part(browser, "#errors"))
    assert all(f"{name}.{row}" in part(browser, "#failures") for row in (4, 6))
    assert browser.find_elements(By.CSS_SELECTOR, "img, #bold, i") == []
    gate.touch()
    until_shown(browser, "#progress", "8 of 8")
    assert "left" not in part(browser, "#progress") and part(browser, "#tally") == "6 succeeded, 2 errored"
    visit(browser, cluster, "/failures")
    assert name in part(browser, "#batches")
    for unknown in "nothing", "%00":
        visit(browser, cluster, f"/batch?name={unknown}")
        assert "No such batch" in text(browser)


def test_runs_outside_a_batch_are_counted_and_those_that_raised_are_found(browser, cluster, scripts, tmp_path):
    client, gate = Client(cluster.config), tmp_path / "go"
    shipment = client.pack(scripts.write(ROWS, "loose.py"))
    for number in range(2, 8):
        client.submit(shipment, [str(number), str(gate), MARKUP], run_id=f"loose-{number}")
    visit(browser, cluster, "/batches")
    until_shown(browser, "#series", "5 of 6")
    assert re.search(r"loose.py\s+running\s+5 of 6\s+2 failed\s+about .* left", text(browser, "batches"))
    gate.touch()
    visit(browser, cluster, "/runs?state=failed")
    browser.get(browser.find_element(By.CSS_SELECTOR, "#hint a").get_attribute("href"))
    assert re.search(r"loose-5\s.*ValueError: no city 5 in <img", text(browser, "failures"))
    assert "loose-3" in part(browser, "#failures") and "loose-4" not in part(browser, "#failures")
    assert browser.find_elements(By.CSS_SELECTOR, "img, #bold") == []
    follow(browser, "loose-3")
    assert part(browser, "#trouble").startswith("ValueError: no city 3")


def test_a_series_ends_at_a_long_break_and_its_end_goes_by_its_pace():
    def run(submitted, ended=None, submitter="ann"):
        state, ending = ("finished", Ending(0, None, {})) if ended else ("queued", None)
        return Run("id", "a.py", (), state, 1, submitted, ended, ending, submitter)

    runs = [run(1000, 1010), run(5000, 5010), run(5001, 5020), *[run(5002)] * 6, run(5003, submitter="bob")]
    others, latest, earlier = series_of(runs, 5020)
    assert [(it.done, it.size) for it in (others, latest, earlier)] == [(0, 1), (2, 8), (1, 1)]
    assert [it.seconds_left(5020) for it in (others, latest, earlier)] == [None, 60, None]


def test_the_tile_lists_cancelled_runs_and_focus_stays_on_its_run(browser, cluster, scripts):
    client = Client(cluster.config)
    shipment = client.pack(scripts.write("import time\ntime.sleep(600)"))
    client.cancel(client.submit(shipment, run_id="first"))
    visit(browser, cluster, "/")
    browser.get(browser.find_element(By.PARTIAL_LINK_TEXT, "Failed or cancelled").get_attribute("href"))
    assert listed(browser) == ["first"]
    browser.execute_script("arguments[0].focus()", browser.find_element(By.LINK_TEXT, "first"))
    client.cancel(client.submit(shipment, run_id="second"))
    WebDriverWait(browser, 60).until(lambda _: listed(browser) == ["second", "first"])
    assert browser.switch_to.active_element.get_attribute("href").endswith("id=first")
    client.delete("first", force=True)
    WebDriverWait(browser, 60).until(lambda _: listed(browser) == ["second"])
    assert browser.switch_to.active_element.tag_name == "body"


def test_a_parked_runs_command_works_as_pasted(browser, cluster, scripts, tmp_path):
    script = scripts.write("""
        import subprocess, sys
        from lookahead import tool

        @tool
        def launch():
            once = 'test -e "$0" || { touch "$0"; kill -9 "$(cut -d " " -f 4 /proc/$PPID/stat)"; sleep 5; }'
            subprocess.run(["sh", "-c", once, sys.argv[1]])

        launch()
    """)
    assert scripts.submit(cluster, script, str(tmp_path / "launched"), options=["--run-id=it's stuck"]).code == 75
    visit(browser, cluster, "/run?id=it's stuck")
    [command] = [line for line in part(browser, "#trouble").splitlines() if line.endswith("# Make it again.")]
    env = scripts.env("pasted") | {"PATH": f"{Path(sys.executable).parent}:/usr/bin:/bin"}
    subprocess.run(command, shell=True, check=True, cwd=tmp_path, env=env)
    until_shown(browser, "#state", "finished with exit code 0")


def test_a_run_that_passed_its_time_limit_says_so(browser, cluster, scripts):
    script = scripts.write("import time\ntime.sleep(600)")
    assert Client(cluster.config).run(script, run_id="late", time_limit=1).code == 124
    visit(browser, cluster, "/runs?q=late&in=id")
    assert "passed its time limit (exit code 124)" in text(browser)
    follow(browser, "late")
    assert "passed its time limit" in part(browser, "#phases")
    assert "raise --time-limit" in part(browser, "#trouble")


def test_a_full_quota_says_so_and_names_its_holders_scripts(browser, cluster, scripts):
    script, key = scripts.write("from agent_tools import ask\nask('held')", "greedy.py"), uuid.uuid4().hex
    scripts.sim.script(["hold"] * 2, run=key)
    visit(browser, cluster, "/quotas")
    assert "full" not in part(browser, ".fullness")
    try:
        for _ in range(2):
            submit(scripts, cluster, key, script, "--submitter=<b id=bold>ann")
        until_shown(browser, ".fullness", "This quota is full")
        assert len(re.findall(r"greedy.py\s+<b id=bold>ann", text(browser, "full-quota"))) == 2
    finally:
        scripts.sim.release()
