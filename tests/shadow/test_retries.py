"""A call that has failed and been retried is not sent again, however often passes and trials come by it."""

import pytest
from support.waves import TOOLS, Waves, _Handler, check_waves

from lookahead.agent.trials import FREE_TRIALS, TRIALS, Trials
from lookahead.core.messages import Call, Head, Part
from lookahead.shadow.processes.protocol import Facts, Findings

SCRIPT = """
import os, time, httpx
from lookahead import tool
from wave_tools import ask

client = httpx.Client(base_url=os.environ["WAVES"], trust_env=False)

@tool(prefetch=True, quota="model")
def insist(prompt):
    while (response := client.post("/refuse-once", json=[prompt, None])).status_code != 200:
        time.sleep(0.001)
    return response.json()

print(insist("first"))
for text in "ab":
    print(ask(ask(ask(ask(text)))))
"""
MODEL = Call("ask", "model", "a.py:1")


class RefusingOnce(_Handler):
    def do_POST(self):
        if self.path != "/refuse-once":
            return super().do_POST()
        self.rfile.read(int(self.headers["Content-Length"]))
        self.server.tries.append(self.path)
        self.send_response(503 if len(self.server.tries) == 1 else 200)
        self.send_header("Content-Length", "2")
        self.end_headers()
        self.wfile.write(b"[]")


def test_later_passes_give_a_retry_the_key_that_the_script_gave_it(scripts):
    scripts.write(TOOLS, "wave_tools.py")
    with Waves([2, 2, 2, 2]) as server:
        server.RequestHandlerClass, server.tries = RefusingOnce, []
        run = scripts.ahead(scripts.write(SCRIPT), options=["--quota", "model=20"], env={"WAVES": server.url})
    assert (run.code, server.stalled, len(server.tries)) == (0, None, 2), run.stderr


def findings(wanted, places=None):
    """The call `slow` holds up another."""
    wanted = dict.fromkeys(wanted, (MODEL, 1.0))
    awaited = ("", "slow.0.0.0"), (b"\2",)
    return Findings(wanted, (), {}, places or {}, 0, *awaited, Facts.none(), (), (), (), 0, (), (), (), False, False, 0)


def one_round(statuses, found):
    """Returns the results that stood in, and the calls that were wanted in the end."""
    results = {key: (Part(key, 0, b"", True, Head(status, "", ())),) for key, status in statuses.items()}
    trials, report = Trials(), findings(["slow.0.0.0"], dict.fromkeys([*results, "slow.0.0.0"], "here"))
    trials.note(report)
    used = set()
    for _ in range(TRIALS):
        used.update(trials.next(results)["here"][0])
        if trials.take(findings(found), now=0.0):
            break
    return used, list(trials.added_to(report).wanted)


@pytest.mark.quick
def test_a_failure_never_stands_in():
    statuses = {f"call{status}.0.0.0": status for status in (200, 503, 201, 429, 202, 203)}
    used, _ = one_round(statuses, ["then.0.0.0"])
    assert used == {key for key, status in statuses.items() if status < 400}


@pytest.mark.quick
def test_trials_that_agree_on_retrying_an_awaited_call_do_not_start_it():
    retries = [f"slow.0.0.{k}" for k in range(50)]
    _, wanted = one_round({f"call{n}.0.0.0": 200 for n in range(TRIALS)}, [*retries, "then.0.0.0"])
    assert wanted == ["slow.0.0.0", "then.0.0.0"]


@pytest.mark.parametrize("leave", ["break", "return"])
def test_a_side_effects_back_off_does_not_hold_the_lookups_behind_it(scripts, leave):
    source = f"""
import time
from wave_tools import post, tool

@tool(prefetch=True)
def search(query):
    return post("/ask", query, None)

@tool(writes="outbox")
def notify(text):
    for attempt in range(3):
        if post("/write", "outbox", text):
            {leave}
        time.sleep(2**attempt)

for query in "abcd":
    notify(search(query))
"""
    check_waves(scripts, source, [4])


@pytest.mark.quick
@pytest.mark.parametrize(("comes_true", "count"), [(False, FREE_TRIALS), (True, 20)])
def test_trials_for_one_place_stop_unless_their_hunches_come_true(comes_true, count):
    results = {f"call{number}.0.0.0": (Part("", 0, b"", True),) for number in range(8)}
    trials, report = Trials(), findings(["slow.0.0.0"], dict.fromkeys([*results, "slow.0.0.0"], "here"))
    trials.note(report)
    for number in range(5):
        hunches = [f"hunch{number}-{nth}.0.0.0" for nth in range(TRIALS)]
        while trials.is_due(results):
            trials.next(results)
            trials.take(findings(hunches), now=0.0)
        results |= dict.fromkeys(hunches, results["call0.0.0.0"])
        trials.note(report._replace(reached=tuple(hunches) * comes_true))
    assert trials.count == count
    trials.note(findings([], dict.fromkeys([*results, "slow.0.0.0"], "another place")))
    assert trials.is_due(results)
