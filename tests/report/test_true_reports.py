"""Speedups, causes of waits and answers, as `explain`, `show` and the page give them."""

import asyncio
import json

import pytest
from support.providers import Fleet, Provider
from support.virtual import run_virtually

from lookahead.core.settings import Settings
from lookahead.dialects.text import answer_in
from lookahead.quota.limit import Limit
from lookahead.report.explain import findings
from lookahead.report.summary import summarise
from lookahead.script.threads.strands import Strand
from lookahead.store.record import Span


class Task:
    def __init__(self, name, parent):
        self.is_done, self.strand = False, Strand(name)
        self.strand.made = lambda: self
        self.strand.branch_from(parent, is_task=True)

    def done(self):
        return self.is_done


@pytest.mark.quick
@pytest.mark.parametrize(("waves", "width"), [(1, 30), (30, 1), (3, 10)])
def test_tasks_save_only_the_time_of_calls_that_would_have_followed_each_other(waves, width):
    main, spans = Strand(0), []
    for wave in range(waves):
        for task in [Task(1 + wave * width + number, main) for number in range(width)]:
            span = Span("key", "ask", "a.py:1", None, False, 1.0, 0.0, 1.0, 2.0, "early", 0.0, False, 0.0)
            spans.append(span._replace(track=task.strand.track))
            task.is_done = True
    assert summarise(spans, 2).saved == waves


@pytest.mark.quick
def test_a_rate_is_named_though_the_gateway_had_no_slot_and_the_quota_has_changed_since():
    async def play():
        fleet = Fleet(Provider(), limit=Limit(20, requests=1))
        script, gate = fleet.script("run"), fleet.hubs[0].gates["model"]
        await script.ask("first")
        gate.resize(Limit(0, requests=1))  # A gateway that cannot send has no use for a share of the slots.
        asyncio.get_running_loop().call_later(55, gate.resize, Limit(20, requests=1))
        await script.ask("second")
        await asyncio.sleep(1)  # Its session sends the last span.
        await fleet.close()
        return fleet.spans

    found = findings(run_virtually(play()), {}, Settings("run", quotas={"model": 200}))
    [wait] = (finding for finding in found if finding.kind == "quota")
    assert "for the rate of 1 requests a minute" in wait.what


@pytest.mark.quick
def test_several_answers_to_one_request_are_shown_apart():
    whole = json.dumps({"choices": [{"message": {"content": text}} for text in ("ab", "cd")]})
    pieces = ({"choices": [{"index": n % 2, "delta": {"content": text}}]} for n, text in enumerate("acbd"))
    streamed = "".join(f"data: {json.dumps(piece)}\n\n" for piece in pieces)
    assert answer_in(whole.encode()) == answer_in(streamed.encode()) == "[answer 1] ab\n\n[answer 2] cd"


def test_a_park_for_a_wrong_settlement_names_the_line_that_raised(scripts):
    script = scripts.write(
        "import os\nfrom lookahead import tool\nvalue = tool(lambda: os.kill(os.getpid(), 9))()\nvalue[0]"
    )
    scripts.cli("run", "--run-id=r", script)
    scripts.cli("resume", "--wait", "r")
    said = scripts.cli("settle", "r", "--done", "--value=1", "--wait").stderr
    assert ".py:4: the script raised TypeError" in said
