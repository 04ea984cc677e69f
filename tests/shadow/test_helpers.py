"""A pass gets through helpers and library objects of any kind to the calls behind them."""

import pytest

from lookahead.core.identity import Ledger
from lookahead.shadow import calls, memory
from lookahead.shadow.libraries import repeats
from lookahead.shadow.processes import jobs
from lookahead.shadow.processes.protocol import Computed, Facts, Step
from lookahead.shadow.state import S
from lookahead.shadow.values import Unknown

pytestmark = pytest.mark.quick


def outcome_of(error):
    def work():
        raise error

    S.begin(Ledger(), {}, None, Step(Facts.none(), 0, 0, 100, (), 0))
    S.facts.values[repr(error)] = jobs._compute(work, Computed("job", None, 0.0)).value
    return memory.awaited(repr(error))


def test_a_jobs_error_is_raised_in_the_pass_unless_the_sandbox_may_have_caused_it():
    with pytest.raises(ValueError, match="stuck"):
        outcome_of(ValueError("stuck"))
    assert type(outcome_of(PermissionError())) is Unknown


def test_an_object_that_has_every_attribute_is_no_array():
    class Anything:
        def __getattr__(self, name):
            return None

    assert not repeats._is_small_array(Anything()) and repeats._is_small_array(memoryview(b"a"))


def helper(name):
    wanted = name.lower()
    return (lambda: wanted)()


def test_a_helper_that_sets_its_own_cell_is_clean_work(monkeypatch):
    monkeypatch.setattr(memory, "SLOW", -1.0)  # So any clean work is worth remembering.
    monkeypatch.setattr(calls, "_other_costs", tuple)
    S.begin(Ledger(), {}, None, Step(Facts.none(), 0, 0, 100, (), 0))
    routine = calls.routine_of(helper.__code__)
    assert calls._invoke(routine, helper, ("A",), {}) == "a"
    assert S.facts.weights.get(routine.id) == "slow"
