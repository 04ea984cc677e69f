"""A team's view of the web page, in a real browser."""

from selenium.webdriver.common.by import By
from selenium.webdriver.support.wait import WebDriverWait
from support.pages import follow, listed, part, sign_in, text
from support.teams import Team

from lookahead import Client


def test_a_team_signs_in_follows_its_own_links_and_signs_out(browser, cluster, scripts):
    team, script = Team(cluster, "search"), scripts.write("print('found')")
    assert scripts.cli("submit", "--wait", "--run-id=a&b", script, env=team.env).code == 0
    Client(cluster.config).submit(script)
    browser.get(team.url)
    sign_in(browser, team.token)
    WebDriverWait(browser, 60).until(lambda _: "Failed or cancelled" in text(browser))
    assert "search" in part(browser, "header") and "node" not in text(browser, "team").lower()
    follow(browser, "Runs")
    assert listed(browser) == ["a&b"]
    follow(browser, "a&b")
    assert part(browser, "pre").strip() == "found"
    browser.find_element(By.CSS_SELECTOR, "#viewer input").click()
    WebDriverWait(browser, 60).until(lambda _: browser.title.startswith("Sign in"))
