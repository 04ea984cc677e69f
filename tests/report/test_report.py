import json
import os
import pty
import re
import signal
import subprocess
import sys
from contextlib import suppress
from itertools import pairwise
from xml.etree import ElementTree

import pytest
from support.waiting import wait_until

from lookahead.core.settings import Settings
from lookahead.report import perfetto, picture
from lookahead.report.explain import findings
from lookahead.report.life import Phase
from lookahead.report.live import Live
from lookahead.report.summary import summarise
from lookahead.store.record import Span

SVG = "{http://www.w3.org/2000/svg}"


def span(fate, started, ended, needed=None, line="a.py:5", tool="ask", **more):
    usual = Span("key", tool, line, "model", False, 0.5, started, ended, needed, fate, 0.0, False, 0.0)
    return usual._replace(**more)


SPANS = [
    span("needed", 100, 104, 100),
    span("early", 100, 103, 104),
    span("early", 101, 106, 104),
    span("unused", 101, 104, line="a.py:9"),
    span("needed", 106, 108, 106, line="a.py:12", tool="POST http://host/search", quota=None, effect=True),
]


def test_the_summary():
    assert str(summarise(SPANS, 8)) == (
        "8.0 s, about 1.8x the speed of a plain run; 2 of 4 calls prefetched; 25% extra model time"
    )


def test_findings_name_the_line_the_cost_and_the_remedy():
    stops = [{"line": f"a.py:{n}", "reason": "it opens a socket", "remedy": "Mark it.", "count": 2} for n in (4, 30)]
    hidden = ["a.py:5", "stopped", 1, 4.0, "a.py:30", "it opens a socket", "mark it"]
    far, unmarked, wrong = findings(SPANS, {"stops": stops, "misses": [hidden]})
    assert unmarked[:3] == ("unmarked", "a.py:12", 2) and "--prefetch 'POST http://host/search'" in unmarked.remedy
    assert far[:3] == ("stop", "a.py:30", 4) and far.remedy == "Mark it." and "it opens a socket" in far.what
    assert wrong[:3] == ("wrong", "a.py:9", 3) and "--max-waste" in wrong.remedy
    assert [finding.kind for finding in findings(SPANS, {})] == ["unrecorded", "unmarked", "wrong"]


def test_time_between_calls_is_charged_to_the_next_call():
    spans = [
        span("needed", 100, 104, 100, saving=0.5),
        span("needed", 101, 102, 101, line="a.py:6"),  # From another thread, while the first is waited for.
        span("early", 100, 103, 106.5, line="a.py:7"),
        span("early", 100, 103, 106.75, line="a.py:8"),
        span("early", 100, 103, 109.75, line="a.py:7"),
    ]
    (work,) = [finding for finding in findings(spans, {}) if finding.kind == "local"]
    assert work[1:4] == ("a.py:7", 5, "ask: the script spent 5.0 s on its way to 2 calls")
    assert "local" not in {finding.kind for finding in findings(spans, {}, resumed=True)}


def test_an_unmarked_call_is_not_also_listed_as_a_stop():
    stops = [{"line": "a.py:12", "reason": "an unmarked request is a side effect", "remedy": "Mark it.", "count": 1}]
    assert [finding.kind for finding in findings(SPANS[4:], {"stops": stops})] == ["unmarked"]


def test_a_mark_or_a_quota_that_met_no_call_is_named():
    def idle(spans, **settings):
        return [found.what for found in findings(spans, {}, Settings("run", **settings)) if found.kind == "setting"]

    marked = span("early", 0, 1, 1, tool="GET */docs")
    [what] = idle([*SPANS, marked], routes=("POST */sned", "get */docs quota=docs"))
    assert "'POST */sned'" in what
    [what] = idle(SPANS, quotas={"llm": 4})
    assert "quota llm" in what and "under model had no limit" in what
    assert not idle(SPANS[:4], routes=("POST */sned",), quotas={"model": 4, "search": 2})


def test_guesses_are_not_called_wrong_if_the_run_stopped_short():
    [cut] = findings([SPANS[3]], {}, whole=False)
    assert (cut.kind, cut.remedy) == ("cut", "")


def test_what_was_meant_gets_no_advice():
    effect, ahead = findings(
        [span("unused", 0, 1, key="a.0.0.early"), span("needed", 0, 1, effect=True, writes=True)], {}
    )
    assert (ahead.kind, ahead.remedy, effect.kind, effect.remedy) == ("ahead", "", "effect", "")


def test_the_limit_on_waste_is_a_finding():
    [limited] = findings(SPANS[:1], {"waste_limited": ("model",), "misses": [["a.py:5", "held", 1, 4.0]]})
    assert (limited.kind, limited.seconds) == ("limit", 4) and "raise --max-waste" in limited.remedy


def test_quota_waits_and_failures_are_findings():
    quota, failed = findings([span("failed", 0, 1), span("early", 2, 3, 0, waited=2.0), span("preempted", 0, 2)], {})
    assert (failed.kind, failed.seconds, quota.kind, quota.seconds) == ("failed", 1, "quota", 2)


@pytest.mark.parametrize("spans", [[], SPANS, SPANS * 300])
def test_the_picture_has_a_bar_for_each_call_inside_its_frame(spans):
    root = ElementTree.fromstring(picture.svg(spans, 100, "title", "subtitle"))
    bars = [rect for rect in root.iter(f"{SVG}rect") if len(rect)]
    _, _, width, height = map(float, root.get("viewBox").split())
    assert len(bars) == len(spans)
    assert all(float(bar.get("x")) + float(bar.get("width")) <= width and float(bar.get("y")) < height for bar in bars)


def test_a_long_run_is_sampled_and_its_calls_do_not_pass_for_local_work():
    spans = [span("needed", second, second + 1, second) for second in range(12_000)]
    life = [Phase("running", spans[0].started, spans[-1].ended + 1000)]
    root = ElementTree.fromstring(picture.svg(spans, spans[0].started, "title", "", life))
    fills = [rect.get("fill") for rect in root.iter(f"{SVG}rect")]
    assert len(fills) < 5000 and fills.count(picture._LOCAL) == 1
    assert "sent when needed (12000)" in "".join(root.itertext())


def test_names_stay_text_in_the_picture():
    hostile = "<script>alert(1)</script>\x1b\ud800&"
    root = ElementTree.fromstring(picture.svg([span("early", 0, 1, 1, hostile, hostile)], 0, hostile, "").encode())
    assert not list(root.iter(f"{SVG}script")) and "<script>" in root.find(f"{SVG}title").text


def test_slices_of_a_perfetto_track_never_overlap():
    slices = [event for event in perfetto.trace(SPANS, 100)["traceEvents"] if event["ph"] == "X"]
    assert sum(event["cat"] != "waits" for event in slices) == len(SPANS)
    assert sum(event["dur"] for event in slices if event["cat"] == "waits") == 8e6
    for before, after in pairwise(sorted(slices, key=lambda event: (event["tid"], event["ts"]))):
        assert before["tid"] != after["tid"] or before["ts"] + before["dur"] <= after["ts"]


def test_progress_is_shown_only_when_there_is_some(tmp_path):
    with open(tmp_path / "terminal", "w") as terminal:
        live = Live("my run", terminal.fileno())
        live.progress()
        live.add(SPANS[0])
        live.progress()
        live.progress()
        live.finish()
    progress, summary = (tmp_path / "terminal").read_text().splitlines()
    assert progress.startswith("lookahead: so far") and summary.endswith("(lookahead explain 'my run')")


SCRIPT = """
    import agent_tools, httpx

    for number in range(6):
        print(agent_tools.ask(f"Question {number}"))
    httpx.post(agent_tools.URL + "/v1/chat/completions", json={"messages": []}, trust_env=False)
"""


PATIENT = """
from lookahead.__main__ import main
from lookahead.script import ends
ends.SUMMARY_SECONDS = 60
main()
"""


def on_a_terminal(scripts, *command):
    screen, terminal = pty.openpty()
    program = [sys.executable, "-c", PATIENT]
    process = scripts.start(*command, program=program, stdin=subprocess.DEVNULL, stderr=terminal)
    os.close(terminal)
    assert len(process.communicate(timeout=120)[0].splitlines()) == 6
    os.set_blocking(screen, False)  # The line must be there by the time that the command has ended.
    shown = b""
    with suppress(OSError), open(screen, "rb", buffering=0) as file:
        shown = file.read(4096) or b""
    return shown.decode()


def test_a_local_run_is_summed_up_on_a_terminal_and_nowhere_else(scripts):
    script = scripts.write(SCRIPT)
    assert scripts.ahead(script).stderr == ""
    shown = on_a_terminal(scripts, "run", "--run-id=shown", script)
    assert re.fullmatch(r"lookahead: .* s, about .* of 7 calls prefetched; .*\(lookahead explain shown\)\s+", shown)


def test_explain_and_timeline_of_a_local_run(scripts, tmp_path):
    assert "no run yet" in scripts.cli("explain").stderr
    assert scripts.ahead(scripts.write(SCRIPT), options=["--run-id=one"]).code == 0
    text = scripts.cli("explain", "one").stdout
    assert "script.py:5  httpx.post(" in text and "--prefetch" in text
    explained = json.loads(scripts.cli("explain", "--json").stdout)
    assert (explained["id"], explained["calls"]) == ("one", 7)
    assert [found["line"] for found in explained["findings"] if found["kind"] == "unmarked"] == ["script.py:5"]
    assert ElementTree.fromstring(scripts.cli("timeline", "one").stdout).tag == f"{SVG}svg"
    scripts.cli("timeline", "one", "-o", tmp_path / "trace.json")
    assert json.loads((tmp_path / "trace.json").read_text())["traceEvents"]
    refused = scripts.cli("timeline", "one", "-o", tmp_path / "picture.png")
    assert refused.code == 2 and ".svg" in refused.stderr and not (tmp_path / "picture.png").exists()
    unknown = scripts.cli("explain", "other")
    assert unknown.code == 2 and unknown.stderr.count("\n") == 1


def test_guesses_that_a_later_attempt_takes_count_as_used(scripts, start_sim):
    scripts.sim = start_sim(latency={"ask": 0.2})
    scripts.sim.script(["hold"], match="Question 0")
    script = scripts.write("""
        import agent_tools, os

        for number in range(6):
            agent_tools.ask(f"Question {number}")
            if "STOP" in os.environ:
                print("waiting", flush=True)
                os.read(0, 1)
    """)
    first = scripts.start("run", "--run-id=twice", script, env={"STOP": "1"}, run="twice")
    wait_until(lambda: sum(call["status"] == "done" for call in scripts.sim.log("twice")) == 5)
    scripts.sim.release()
    assert first.stdout.readline() == "waiting\n"
    first.send_signal(signal.SIGINT)
    first.wait()
    assert scripts.ahead(script, options=["--run-id=twice"], run="twice").code == 0
    explained = json.loads(scripts.cli("explain", "--json").stdout)
    assert (explained["calls"], explained["early"], explained["wasted"]) == (6, 5, 0)


def test_a_sequential_run_is_explained_as_one(scripts):
    scripts.ahead(scripts.write(SCRIPT), options=["--sequential"])
    assert "it ran with --sequential; the script waited" in scripts.cli("explain").stdout


def test_the_suggested_mark_works(scripts):
    script = scripts.write(SCRIPT)
    scripts.ahead(script)
    listed = json.loads(scripts.cli("explain", "--json").stdout)["findings"]
    [remedy] = [found["remedy"] for found in listed if found["kind"] == "unmarked"]
    assert scripts.ahead(script, options=["--prefetch", remedy.split("'")[1]]).code == 0
    assert "unmarked" not in {
        found["kind"] for found in json.loads(scripts.cli("explain", "--json").stdout)["findings"]
    }


def test_a_cluster_run_is_summed_up_and_explained(scripts, cluster):
    script = scripts.write(SCRIPT)
    scripts.submit(cluster, script, options=["--run-id=explained"])
    assert "script.py:5  httpx.post(" in scripts.cli("explain", "--cluster", cluster.config, "explained").stdout
    shown = on_a_terminal(scripts, "submit", "--cluster", cluster.config, "--wait", "--env=AGENT_URL", script)
    assert "of 7 calls prefetched" in shown and "lookahead explain --cluster" in shown


def test_a_line_whose_calls_no_shadow_was_there_for_is_not_blamed_on_its_chain():
    late = [span("needed", 100 + n, 101 + n, 100 + n) for n in range(4)]
    [absent] = findings(late, {"misses": [["a.py:5", "no copy", 3]]})
    assert absent[:3] == ("absent", "a.py:5", 3) and "no shadow ran" in absent.what
    assert [finding.seconds for finding in findings(late, {"misses": [["a.py:5", "behind", 1]]})] == [1]
    assert "needs Linux" in findings(late, {"has_shadow": False})[0].what


def test_a_request_that_has_its_mark_is_not_told_to_get_one():
    effect = span("needed", 100, 104, 100, tool="POST models", effect=True)
    [found] = findings([effect], {}, Settings("run", routes=("models",)))
    assert found.kind == "effect" and "hosted tool" in found.remedy


@pytest.mark.parametrize(("cpu", "unseen"), [(1.0, [8.0]), (8.5, []), (None, [9.0])])
def test_time_in_no_call_is_named_unless_it_was_work(cpu, unseen):
    found = findings([span("needed", 100, 104, 100)], {"script_cpu": cpu}, times=(100, 113))
    assert [finding.seconds for finding in found if finding.kind == "unseen"] == unseen


SLOW_RUNS = {
    "traffic that it cannot see": ("import select\nselect.select([], [], [], 3)", "cannot see"),
    "calls that only ever come in groups": (
        """
import threading
from agent_tools import ask
def work(name):
    for n in range(3):
        ask(f"{name} {n}")
threads = [threading.Thread(target=work, args=[name]) for name in "abcd"]
[thread.start() for thread in threads]
while any(thread.is_alive() for thread in threads):
    pass
""",
        "no shadow ran",
    ),
    "a shadow that crashes": (
        """
import ctypes, os
from agent_tools import ask
me = os.getpid()
for n in range(6):
    ask(str(n))
    if os.getpid() != me:
        ctypes.string_at(0)
""",
        "ended by a signal",
    ),
}


@pytest.mark.parametrize("name", SLOW_RUNS)
def test_explain_names_the_real_cause(scripts, start_sim, name):
    source, cause = SLOW_RUNS[name]
    scripts.sim = sim = start_sim()
    sim.script([{"seconds": 0.5}] * 12)
    assert scripts.ahead(scripts.write(source), options=["--run-id=slow"]).code == 0
    assert cause in " ".join(scripts.cli("explain", "slow").stdout.split())
