"""The web page in a real browser. Set SCREENSHOTS to a folder to keep a picture of each page."""

import os
import shutil
import uuid

import pytest
from selenium import webdriver
from selenium.webdriver.common.by import By
from selenium.webdriver.support.wait import WebDriverWait
from support.clusters import running_cluster
from support.waiting import wait_until

from lookahead.core.config import load

MARKUP = "<img src=x onerror=\"document.title='run'\"></pre><b id=bold>&amp;"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    flags = ["--runners=2", "--gateways=2", "--quota=model=12,6000rpm"]
    with running_cluster(tmp_path_factory.mktemp("web"), *flags) as running:
        yield running


@pytest.fixture
def browser(tmp_path):
    chromium, driver = shutil.which("chromium"), shutil.which("chromedriver")
    if not (chromium and driver):
        pytest.skip("needs `apt-get install chromium chromium-driver`")
    options = webdriver.ChromeOptions()
    options.binary_location = chromium
    quiet = ["background-networking", "component-update", "sync", "gpu", "quic"]
    for flag in ["headless", "no-first-run", "window-size=1200,900", *(f"disable-{name}" for name in quiet)]:
        options.add_argument(f"--{flag}")
    options.add_argument("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1")
    options.add_argument(f"--user-data-dir={tmp_path / 'profile'}")
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    with webdriver.Chrome(options, webdriver.ChromeService(driver)) as chrome:
        yield chrome


def text(browser, picture=None):
    if picture and "SCREENSHOTS" in os.environ:
        browser.save_screenshot(f"{os.environ['SCREENSHOTS']}/{picture}.png")
    return browser.execute_script("return document.body.innerText")


def sign_in(browser, secret):
    browser.find_element(By.NAME, "secret").send_keys(secret + "\n")


def visit(browser, cluster, path):
    config = load(cluster.dir)
    browser.get(config.api_url(config.node("gateway1")) + path)
    if browser.title.startswith("Sign in"):
        sign_in(browser, config.secret)
        WebDriverWait(browser, 30).until(lambda _: not browser.title.startswith("Sign in"))


def test_the_form_takes_only_the_secret_and_leads_to_the_page_asked_for(browser, cluster):
    config = load(cluster.dir)
    browser.get(config.api_url(config.node("gateway1")) + "/nodes")
    sign_in(browser, "wrong")
    WebDriverWait(browser, 30).until(lambda _: "not this cluster's secret" in text(browser, "sign-in"))
    sign_in(browser, config.secret)
    WebDriverWait(browser, 30).until(lambda _: browser.title.startswith("Nodes"))
    assert "10 of 10 are ready" in text(browser, "nodes")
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
    visit(browser, cluster, "/")
    assert "<img src=x" in text(browser, "runs")
    browser.find_element(By.LINK_TEXT, run_id).click()
    assert "finished with exit code 0" in text(browser, "run")
    assert browser.find_element(By.TAG_NAME, "pre").text == MARKUP
    assert browser.find_elements(By.CSS_SELECTOR, "img, #bold, i, script") == []
    assert len(browser.find_elements(By.CSS_SELECTOR, "svg rect")) >= 10
    visit(browser, cluster, "/run?id=%00unknown")
    assert "No such run" in text(browser)


def test_the_holders_of_a_quota_at_every_gateway_are_named(browser, cluster, scripts):
    script = scripts.write("from agent_tools import ask\nask('held for the page')")
    assert scripts.submit(cluster, scripts.write("", "nothing.py")).code == 0
    names = [f"holder-{number}" for number in range(4)]
    key = uuid.uuid4().hex
    scripts.sim.script(["hold"] * len(names), run=key)
    try:
        for name in names:
            shipped = [f"--env={variable}={value}" for variable, value in scripts.sim.env(key).items()]
            assert scripts.cli("submit", "--cluster", cluster.config, "--run-id", name, *shipped, script).code == 0
        scripts.sim.wait_for(lambda log: len(log) == len(names), run=key)

        def shown():
            visit(browser, cluster, "/quotas")
            return "model: 4 of 12 calls at once" in text(browser, "quotas")

        wait_until(shown)
        assert all(name in text(browser) for name in names)
    finally:
        scripts.sim.release()


def test_a_parked_run_shows_why_and_what_to_do(browser, cluster, scripts, tmp_path):
    script = scripts.write("""
        import os, signal, sys
        from lookahead import tool

        @tool
        def launch():
            if not os.path.exists(sys.argv[1]):
                open(sys.argv[1], "w").close()
                os.kill(os.getppid(), signal.SIGKILL)
                signal.pause()

        launch()
    """)
    assert scripts.submit(cluster, script, str(tmp_path / "launched"), options=["--run-id=stuck"]).code == 75
    visit(browser, cluster, "/?state=parked")
    assert "stuck" in text(browser, "parked")
    browser.find_element(By.LINK_TEXT, "stuck").click()
    assert "lookahead settle" in text(browser, "parked-run")
