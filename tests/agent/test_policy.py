"""Which guesses start, and the fences that hold whatever a shadow proposes."""

from types import SimpleNamespace

import pytest

from lookahead.agent import policy
from lookahead.agent.budget import STARVED_REST, Budget
from lookahead.agent.guesses import Guesses
from lookahead.agent.knowledge import Knowledge
from lookahead.agent.odds import BranchCounts
from lookahead.core.messages import Call, Head, Part, Request
from lookahead.shadow.processes.protocol import Facts, Findings

pytestmark = pytest.mark.quick

MODEL, SEARCH = Call("ask", "model", "a.py:1"), Call("search", None, "a.py:2")


def test_a_doubtful_call_starts_once_its_branch_is_slow():
    chooser = policy.Policy()
    chooser.took(MODEL, 1.0)
    wanted = {"sure": (MODEL, 1.0), "doubtful": (MODEL, 0.32), "cheap": (SEARCH, 0.25), "remote": (MODEL, 0.05)}
    assert list(chooser.choose(wanted, 20, (), now=0)) == ["sure", "cheap"]
    assert chooser.look_again
    assert list(chooser.choose(wanted, 20, (), now=policy.PATIENCE)) == ["sure", "doubtful", "cheap"]


def test_an_unlikely_call_starts_only_behind_a_branch_that_is_slow_beyond_the_usual():
    chooser = policy.Policy()
    chooser.took(MODEL, 1.0)
    wanted = {"unlikely": (MODEL, 0.15), "remote": (MODEL, 0.05)}
    assert [list(chooser.choose(wanted, 20, (), now)) for now in (0, 4, 10, 1000)] == [[], [], *[["unlikely"]] * 2]


def test_quick_calls_with_no_quota_do_not_make_a_branch_seem_slow():
    chooser = policy.Policy()
    chooser.took(SEARCH, 0.01)
    wanted = {"sure": (MODEL, 1.0), "doubtful": (MODEL, 0.25)}
    assert [list(chooser.choose(wanted, 20, (), now)) for now in (0, 1)] == [["sure"], ["sure"]]


def test_the_last_of_the_waste_is_kept_for_a_likely_call_behind_a_very_slow_one():
    chooser = policy.Policy()
    chooser.took(MODEL, 1.0)
    chooser.wasted(MODEL, 100 * policy.WASTE * (1 - policy.RESERVE / 2))
    wanted = {"likely": (MODEL, 0.7), "unlikely": (MODEL, 0.3)}
    assert [list(chooser.choose(wanted, 100, (), now)) for now in (0, policy.PATIENCE)] == [[], ["likely"]]


def test_expected_waste_stays_within_its_share():
    chooser = policy.Policy()
    chooser.took(MODEL, 1.0)
    wanted = {f"k{n}": (MODEL, 0.5) for n in range(200)}
    chooser.choose(wanted, 0, (), now=0)
    assert 0 < len(chooser.choose(wanted, 0, (), now=10)) * 0.5 <= policy.WASTE * 100
    chooser.wasted(MODEL, 100.0)
    assert list(chooser.choose(wanted | {"sure": (MODEL, 1.0)}, 0, (), now=10)) == ["sure"]


def test_of_two_equally_likely_calls_the_cheaper_gets_the_last_of_the_waste():
    chooser = policy.Policy()
    chooser.took(MODEL, 1.0)
    wanted, sizes = {"long": (MODEL, 0.5), "short": (MODEL, 0.5)}, {"long": 50_000, "short": 500}
    assert [list(chooser.choose(wanted, 1, (), now, sizes.get)) for now in (0, 10)][1] == ["short"]


def test_nothing_starts_before_its_write_or_its_sleep():
    plans = []
    guesses = Guesses(plans.append)
    guesses.recipes["d"] = Request("GET", "http://127.0.0.1/", (), b"")
    for key in "d.1.0.0", "d.0.1.1":
        guesses.sure(key, SEARCH)
    assert not plans
    guesses.written = 1
    guesses.needed("d.0.1.0", SEARCH)
    for key in "d.1.0.0", "d.0.1.1", "d.0.1.0", "d.1.0.0":
        guesses.sure(key, SEARCH)
    assert [plan.add[0].key for plan in plans] == ["d.1.0.0", "d.0.1.1"]


def test_branch_counts_are_kept_between_runs_and_counted_once(tmp_path):
    first = BranchCounts(tmp_path)
    for occasion, taken in ("a", True), ("a", True), ("b", False), ("c", True):
        first.add("0a1b:3:4", occasion, taken)
    first.save()
    assert BranchCounts(tmp_path).of("0a1b:3:4") == (2, 1)
    (tmp_path / "0a1b").write_bytes(b"\xc1 damaged")
    assert BranchCounts(tmp_path).of("0a1b:3:4") == (0, 0)


def test_a_pass_whose_outcomes_overturn_its_odds_is_run_again():
    def report(outcomes):
        wanted = {f"k{n}": (MODEL, 0.5) for n in range(8)}
        return Findings(*[()] * len(Findings._fields))._replace(wanted=wanted, learnt=Facts.none(), outcomes=outcomes)

    knowledge = Knowledge(None)
    knowledge.fall_asleep()
    assert not knowledge.take_report(report(())) and not knowledge.is_awake
    assert knowledge.take_report(report([("0a:1", "a", False), ("0a:1", "b", False)])) and knowledge.is_awake


def test_passes_rest_while_sure_calls_cannot_start_and_wake_when_one_has(monkeypatch):
    clock = SimpleNamespace(now=0.0)
    monkeypatch.setattr("lookahead.agent.guesses.time", SimpleNamespace(monotonic=lambda: clock.now))
    guesses = Guesses(lambda plan: None)
    budget, keys = Budget(guesses), [f"d.0.0.{k}" for k in range(4)]
    guesses.recipes["d"] = Request("GET", "http://127.0.0.1/", (), b"")
    for key in keys:
        guesses.sure(key, MODEL)

    def end(key, ahead):
        clock.now += 1.0
        guesses.arrived(key, [Part(key, 0, b"", True, Head(200, "OK", ()))], ahead)

    clock.now = 10.0
    guesses.needed(keys[0], MODEL)
    end(keys[0], ahead=0.0)
    assert (guesses.gain(), guesses.policy.typical, budget.allows_trial()) == (0, 1, False)
    assert budget.rest() == STARVED_REST
    end(keys[1], ahead=1.0)
    assert (guesses.gain(), budget.rest(), budget.allows_trial()) == (1, 0, True)


@pytest.mark.parametrize("is_behind", [False, True])
def test_no_copy_of_a_read_is_sent_once_the_script_has_made_it(is_behind):
    read, copy, call = "page.1l.0.0", "page.0.0.early", SEARCH
    guesses = Guesses(lambda plan: None)
    guesses.recipes["page"] = b"recipe"
    if is_behind:
        guesses.needed(read, call)
    guesses.sure(copy, call)
    nothing = Findings(*[()] * len(Findings._fields))
    guesses.follow(nothing._replace(wanted={copy: (call, 1.0)}, reached=(read,), foreseen=0))
    assert list(guesses.started) == ([] if is_behind else [copy])
