"""Driving the web page in a browser. Set SCREENSHOTS to a folder to keep a picture of each page."""

import os
import shutil
import signal
from pathlib import Path

from selenium.webdriver.common.by import By
from selenium.webdriver.support.wait import WebDriverWait

from lookahead.core.config import load
from support.scripts import TOOLS

MARKUP = "<img src=x onerror=\"document.title='run'\"></pre><b id=bold>&amp;"


def text(browser, picture=None):
    if picture and "SCREENSHOTS" in os.environ:
        browser.save_screenshot(f"{os.environ['SCREENSHOTS']}/{picture}.png")
    return browser.execute_script("return document.body.innerText")


def part(browser, selector):
    return browser.execute_script("return document.querySelector(arguments[0])?.innerText ?? ''", selector)


def until_shown(browser, selector, words):
    """It waits for the page to refresh itself."""
    WebDriverWait(browser, 60).until(lambda _: words in part(browser, selector), f"{selector} never said {words!r}")


def listed(browser):
    return browser.execute_script("return [...document.querySelectorAll('td:first-child')].map(td => td.innerText)")


def follow(browser, words):
    browser.get(browser.find_element(By.LINK_TEXT, words).get_attribute("href"))


def submit(scripts, cluster, key, script, *options):
    """It does not wait for the run."""
    shutil.copy(TOOLS, Path(script).parent)
    shipped = [f"--env={variable}={value}" for variable, value in scripts.sim.env(key).items()]
    assert scripts.cli("submit", "--cluster", cluster.config, *options, *shipped, script).code == 0


def kill(cluster, *names):
    for node in cluster.nodes():
        if node["name"] in names:
            os.kill(node["pid"], signal.SIGKILL)


def sign_in(browser, secret):
    browser.find_element(By.NAME, "secret").send_keys(secret + "\n")


def visit(browser, cluster, path):
    config = load(cluster.dir)
    browser.get(config.api_url(config.node("gateway1")) + path)
    if browser.title.startswith("Sign in"):
        sign_in(browser, config.secret)
        WebDriverWait(browser, 30).until(lambda _: not browser.title.startswith("Sign in"))
