"""A run's timeline and the web page's figures, against the simulator's log, when a node dies."""

import signal
from collections import Counter
from urllib.request import Request, urlopen

import pytest
from prometheus_client.parser import text_string_to_metric_families
from support.waiting import wait_until

from lookahead import Client
from lookahead.core.config import load
from lookahead.report.summary import used
from lookahead.store.base import Kind

FAN_OUT = """
for number in range(24):
    answer = ask(f"question {number}")
    if number == 3:
        seen("waiting")
        ask("gate " + answer)
"""


@pytest.mark.parametrize("role", ["runner", "gateway"])
def test_a_timeline_and_the_figures_agree_with_the_servers_log_after_a_node_dies(clustered, role):
    before = figures(clustered)
    clustered.steps("hold", match="gate")
    clustered.start(FAN_OUT)
    clustered.await_call("gate")
    clustered.scripts.sim.wait_for(lambda log: sum("end" in entry for entry in log) >= 24, run=clustered.run)
    client = Client(clustered.nodes.config)
    wait_until(lambda: len(client.record(clustered.run, [Kind.RESULT]).parts) >= 24)
    clustered.nodes.signal(victims := clustered.nodes.named(role), signal.SIGKILL)
    clustered.nodes.start(victims, wait=True)
    clustered.scripts.sim.release()
    clustered.finish()
    answered = sum("question" in str(entry["args"]) for entry in clustered.calls()) + 1
    assert answered == 25 == sum(map(used, client.timeline(clustered.run)))
    assert not [span for span in client.timeline(clustered.run) if span.fate == "unused"]
    if role == "runner":
        after = figures(clustered)
        assert after["used_calls"] - before["used_calls"] == 25
        wasted = sum(span.tokens for span in client.timeline(clustered.run) if not used(span))
        assert after["wasted_tokens"] - before["wasted_tokens"] == wasted


def figures(clustered):
    """The totals from which the web page draws its plots, over all gateways."""
    config, totals = load(clustered.nodes.config), Counter()
    for gateway in config.of_role("gateway"):
        request = Request(config.api_url(gateway) + "/metrics", headers={"Authorization": f"Bearer {config.secret}"})
        with urlopen(request) as response:
            for family in text_string_to_metric_families(response.read().decode()):
                totals[family.name.removeprefix("lookahead_")] += sum(sample.value for sample in family.samples[:1])
    return totals
