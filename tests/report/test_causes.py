"""`explain` names the cause that the agent recorded for each late call."""

import json

import pytest

from lookahead.agent.causes import Causes, View
from lookahead.core import misses
from lookahead.core.identity import PROOF
from lookahead.core.messages import Call, Head, Part, Request
from lookahead.core.settings import Settings
from lookahead.report.explain import findings
from lookahead.shadow.processes.protocol import UNNAMED, Findings
from lookahead.store.record import Span

FIRST, LATE, OTHER = "first.0.0.0", "late.0.0.0", "other.0.0.0"
CALL = Call("ask", "model", "a.py:5")
COMMAND, WEBHOOK = ("a.py:40", "a subprocess runs in order", ""), ("a.py:6", "an unmarked request", "mark it")
AWAITED = {"names": ("", FIRST), "wakes": (b"\x02",)}


def report(*after, **fields):
    """Make the findings of a pass that came to the first call, and then to those in `after`."""
    path = FIRST, *after
    usual = {"wanted": {}, "reached": path, "places": dict.fromkeys(path, ""), "is_whole": True}
    return Findings(*[()] * len(Findings._fields))._replace(**usual | fields)


def recorded(found, absence=None, guessed_at=None, ahead=0.0):
    """Play calls of 2 s, each of which the script reaches in the middle of a pass. Return the last one's misses."""
    views = [View(0), View(2), View(2), View(4, found, absence), View(4, found, misses.BEHIND), View(6)]
    causes = Causes(iter(views).__next__)
    for key in "opening.0.0.0", FIRST:
        causes.reached(key, CALL._replace(line="a.py:1"), None, has_result=False)
        causes.ended(key, 0.0)
    causes.reached(LATE, CALL, guessed_at, has_result=False)
    causes.ended(LATE, ahead)
    return [misses.Miss(*row) for row in causes.rows() if row[0] == CALL.line]


@pytest.mark.parametrize(
    ("found", "cause"),
    [
        (report(UNNAMED, **AWAITED, placed=[(1, WEBHOOK), (2, WEBHOOK)]), misses.CHAIN),
        (report(UNNAMED, is_blind=True, placed=[(1, COMMAND), (2, WEBHOOK)]), COMMAND),
        (report(UNNAMED, is_blind=True, placed=[(2, WEBHOOK)]), misses.UNKNOWABLE),
        (report(placed=[(1, WEBHOOK)]), misses.UNFORESEEN),
        (report(placed=[(1, WEBHOOK), (1, COMMAND)], is_whole=False), COMMAND),
        (report(cut_short=True, is_whole=False), misses.WINDOW),
        (report("save#0", UNNAMED, names=("", "save#0"), wakes=(b"\x02",)), misses.EFFECT),
        (report(OTHER, **AWAITED), misses.UNLIKELY),
        (report(LATE, names=("", f"{PROOF}#0"), wakes=(b"\x02",)), misses.UNPROVED),
        (report(LATE, wanted={LATE: (CALL, 0.2)}), misses.UNLIKELY),
        (report(LATE, wanted={LATE: (CALL, 1.0)}, pauses={1: (5.0, False)}), misses.PACED),
        (report(OTHER, wanted={OTHER: (CALL, 1.0)}), misses.MISMATCH),
    ],
)
def test_only_what_lies_before_a_call_on_the_path_is_blamed(found, cause):
    [miss] = recorded(found)
    assert (miss[4:] if miss.cause == misses.STOPPED else miss.cause, miss.calls, miss.seconds) == (cause, 1, 2)


def test_a_shadow_is_behind_only_if_it_was_so_while_the_script_waited():
    assert [miss.cause for miss in recorded(None, misses.BEHIND)] == [misses.BEHIND]


def test_a_guess_is_a_miss_if_the_gateway_kept_it_back():
    assert [miss.cause for miss in recorded(report(), guessed_at=1.0)] == [misses.HELD]
    assert not recorded(report(), guessed_at=1.0, ahead=3.0)


def span(tool="ask", line=CALL.line, effect=False, started=0.0):
    quota = None if effect else "model"
    return Span(LATE, tool, line, quota, effect, 1.0, started, started + 2, started, "needed", 0.0, False, 0.0)


@pytest.mark.parametrize(("slots", "limit"), [(8, "the allowance"), (1, "a slot under the quota model")])
def test_the_limit_that_held_a_guess_back_is_named(slots, limit):
    notes = {"misses": [[CALL.line, misses.HELD, 1, 2.0]], "allowance_limited": ["model"]}
    [found] = findings([span()], notes, Settings("run", quotas={"model": slots}))
    assert limit in found.what


@pytest.mark.parametrize(
    ("route", "is_suggested"),
    [
        ("POST https://api.example/v1/chat/completions", True),
        ("POST $URL/search", True),
        ("GET https://api.example/pages/*", True),
        ("POST https://hooks.example/services/query", False),
        ("POST https://search.example/orders", False),
        ("POST $REPORT_URL", False),
        ("PUT $URL/embeddings/1", False),
        ("GET https://api.example/jobs/1/cancel", False),
    ],
)
def test_no_mark_is_suggested_for_what_may_be_a_write(route, is_suggested):
    notes = {"misses": [[CALL.line, misses.STOPPED, 1, 2.0, *WEBHOOK]]}
    found = findings([span(), span(route, WEBHOOK[0], effect=True)], notes)
    assert [bool(finding.remedy) for finding in found] == [is_suggested] * 2


def test_a_side_effect_that_waited_with_no_quota_is_not_said_to_have_been_refused():
    waited = span("POST $HOOK", effect=True)._replace(waited=0.5)
    found = {finding.kind: finding.what for finding in findings([waited], {}, Settings("run"))}
    assert "server" not in found and "for early lookups to leave its server" in found["order"]


def test_a_command_is_not_said_to_have_a_server():
    [found] = findings([span("command git show *")._replace(fate="failed", quota=None)], {})
    assert "server" not in found.what + found.remedy


def test_a_line_with_several_tools_names_those_that_were_late():
    spans = [span("POST models")._replace(fate="early"), span("GET */search")]
    [found] = findings(spans, {"misses": [[CALL.line, misses.WRITE, 1, 2.0]]})
    assert found.what.startswith("GET */search: ")


@pytest.mark.parametrize("cause", [misses.STORED, misses.TIED])
@pytest.mark.parametrize(("early", "is_advised"), [(0, True), (3, False)])
def test_no_remedy_is_given_for_what_did_not_stop_a_lines_other_calls(cause, early, is_advised):
    spans = [span(), *[span()._replace(fate="early")] * early]
    [found] = findings(spans, {"misses": [[CALL.line, cause, 1, 2.0]], "lane_hits": 0})
    assert bool(found.remedy) == is_advised


def cause_of_quoting(exchanges):
    """Play requests with their answers and seconds, and then one that quotes them and that lanes would not start."""
    now, of_lanes = [0.0], {f"a.py:{len(exchanges)}": misses.STORED}
    causes = Causes(lambda: View(now[0], absence=misses.BEHIND), lambda _, line, __: of_lanes.get(line))
    quoting = b" ".join(answer for _, answer, _ in exchanges), b"", 2
    for number, (body, answer, seconds) in enumerate([*exchanges, quoting]):
        key, request = f"call{number}.0.0.0", Request("POST" if body else "GET", "http://host/", (), body)
        causes.reached(key, CALL._replace(line=f"a.py:{number}"), None, False, request)
        now[0] += seconds
        causes.ended(key, 0.0, [Part(key, 0, b'{"text": "%s"}' % answer, True, Head(200, "OK", ()))])
    return next(row[1] for row in causes.rows() if row[0] in of_lanes)


def test_a_quick_command_does_not_hide_that_a_prompt_quotes_the_last_answer():
    assert cause_of_quoting([(b"a prompt", b"the words of a model", 2), (b"", b"", 0.01)]) == misses.CHAIN


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a model's answers are looked for in a request")
def test_a_prompt_that_quotes_a_lookup_is_not_blamed_on_stored_answers():
    assert cause_of_quoting([(b"a prompt", b"", 2), (b"", b"what a search has found", 2)]) == misses.CHAIN


def test_local_work_is_told_to_be_pure_and_comes_first_if_it_cost_most():
    assert "@tool(pure=True)" in findings([span(), span(started=9.0)], {})[0].remedy


def test_a_tool_that_is_not_closed_is_blamed_and_not_the_last_request(scripts):
    script = scripts.write("""
        import agent_tools, httpx, time
        from lookahead import tool
        seen = []
        @tool(prefetch=True)
        def slow(number):
            seen.append(number)
            time.sleep(0.1)
        for number in range(3):
            slow(number)
        httpx.post(agent_tools.URL + "/hooks/done", trust_env=False)
    """)
    assert scripts.ahead(script).code == 0
    listed = json.loads(scripts.cli("explain", "--json").stdout)["findings"]
    [stop] = [found for found in listed if found["kind"] == "stop" and found["line"]]
    assert stop["line"] == "script.py:9" and "more than its arguments" in stop["what"]
    # A stall of the machine may add a finding of time spent in no call, with advice of its own.
    assert not any("--prefetch" in found["remedy"] for found in listed if found["kind"] != "unseen")
