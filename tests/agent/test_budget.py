"""What a shadow may spend at each price of a core, on a clock that the tests move."""

from itertools import pairwise
from types import SimpleNamespace

import pytest

from lookahead.agent.budget import FREE, Budget, price_at
from lookahead.agent.guesses import Guesses
from lookahead.core.messages import Call, Head, Part, Request

pytestmark = pytest.mark.quick

MODEL = Call("ask", "model", "script.py:1")
CALL_SECONDS, SNAPSHOT_CPU = 2.0, 0.15


@pytest.fixture
def machine(monkeypatch):
    state = SimpleNamespace(now=0.0, demand=0.0)
    for module in "guesses", "budget":
        monkeypatch.setattr(f"lookahead.agent.{module}.time", SimpleNamespace(monotonic=lambda: state.now))
    return state


def budget_with(machine, early_results, is_chain=False):
    """The budget of a script that has made one call, beside which so many sure guesses have ended."""
    guesses = Guesses(lambda plan: None)
    guesses.recipes["d"] = Request("GET", "http://127.0.0.1/", (), b"")
    keys = [f"d.0.0.{number}" for number in range(1 + early_results)]
    guesses.needed(keys[0], MODEL)
    for key in keys[1:]:
        guesses.sure(key, MODEL)
    machine.now += CALL_SECONDS
    for key in keys:
        guesses.arrived(key, [Part(key, 0, b"", True, Head(200, "OK", ()))], CALL_SECONDS)
    return Budget(guesses, lambda: machine.demand, is_chain)


def test_cores_are_free_until_processes_queue_for_them():
    assert FREE == price_at(0) == price_at(1) < price_at(1.5) < price_at(3)


def test_a_costly_shadow_that_has_saved_nothing_yet_goes_on_while_cores_are_idle(machine):
    budget = budget_with(machine, 0)
    for _ in range(3):
        budget.passed(1.0, has_found=False)
    assert not budget.is_outbid(SNAPSHOT_CPU) and budget.rest() <= 1.0
    assert [budget.lengthen_passes() for _ in range(3)] == [True, True, False] and budget.pass_seconds == 4


def test_scarce_cores_go_to_the_shadows_that_save_most(machine):
    budgets = [budget_with(machine, early_results) for early_results in (0, 2, 40)]
    for number, budget in enumerate(budgets):
        for _ in range(10):
            budget.passed(0.1, has_found=number > 0)
    outbid = {}
    for machine.demand in 1, 1.5, 5, 20:
        outbid[machine.demand] = sum(budget.is_outbid() for budget in budgets)
    assert outbid == {1: 0, 1.5: 1, 5: 2, 20: 3}


def test_nothing_is_forked_tried_or_lengthened_on_overloaded_cores(machine):
    budget = budget_with(machine, 0)
    budget.passed(0.01, has_found=True)
    machine.demand = 20
    assert budget.is_outbid(SNAPSHOT_CPU) and not (budget.allows_trial() or budget.lengthen_passes())
    assert not budget.allows_work(0.1)
    machine.demand = 0
    assert not budget.is_outbid(SNAPSHOT_CPU) and budget.allows_trial() and budget.allows_work(0.1)


def test_a_chain_costs_next_to_nothing_and_its_end_is_seen_at_once(machine):
    budget = budget_with(machine, 0)
    while machine.now < 3600:
        budget.passed(0.05, has_found=False)
        assert budget.rest() <= machine.now / 8
        machine.now += max(CALL_SECONDS, budget.rest())
    assert budget.is_on_chain() and budget.cpu < 0.001 * machine.now and not budget.allows_work(0.1)
    budget.line = "script.py:9"
    assert not budget.is_on_chain() and budget.rest() < CALL_SECONDS / 20


def test_the_shadow_of_a_known_chain_looks_when_its_age_has_doubled_and_from_each_new_line(machine):
    budget, born, looks = budget_with(machine, 0, is_chain=True), machine.now, [0]
    while (age := machine.now - born) < 7200:
        machine.now += CALL_SECONDS
        if age + CALL_SECONDS - looks[-1] >= budget.rest():
            budget.passed(0.05, has_found=False)
            looks.append(age + CALL_SECONDS)
    assert all(later == 2 * earlier for earlier, later in pairwise(looks[4:])) and looks[-1] > 3600
    assert budget.is_on_chain() and not budget.allows_trial()
    budget.reached("script.py:9")
    assert not budget.is_on_chain() and budget.rest() < CALL_SECONDS / 20
    budget.reached("script.py:9")
    assert budget.rest() >= 3600


def test_a_known_chain_that_gains_after_all_is_no_chain(machine):
    budget = budget_with(machine, 2, is_chain=True)
    for _ in range(5):
        budget.passed(0.05, has_found=False)
    assert budget.rest() < CALL_SECONDS and budget.allows_trial() and budget.was_chain() is False


@pytest.mark.parametrize(
    ("calls", "hits", "demand", "verdict"), [(20, 1, 0, True), (20, 5, 0, False), (5, 0, 0, None), (20, 0, 20, None)]
)
def test_only_a_long_run_with_cores_and_few_hits_shows_a_chain(machine, calls, hits, demand, verdict):
    guesses, machine.demand = Guesses(lambda plan: None), demand
    guesses.recipes["d"], budget = Request("GET", "http://127.0.0.1/", (), b""), Budget(guesses, lambda: machine.demand)
    for number in range(calls):
        if number < hits:
            guesses.sure(f"d.0.0.{number}", MODEL)
        guesses.needed(f"d.0.0.{number}", MODEL)
    budget.passed(0.05, has_found=False)
    assert budget.is_outbid() == bool(demand) and budget.was_chain() is verdict
