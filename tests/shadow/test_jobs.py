"""Local work is repeated in the shadow only where it brings enough forward."""

import pytest

from lookahead.agent.knowledge import Knowledge
from lookahead.agent.passes import Rivals
from lookahead.core.identity import Ledger
from lookahead.core.messages import Worked
from lookahead.shadow.native import note_blocked_call
from lookahead.shadow.processes import jobs
from lookahead.shadow.processes.protocol import Facts, Step
from lookahead.shadow.state import S

pytestmark = pytest.mark.quick


def test_many_jobs_are_not_done_for_one_call_but_are_for_many():
    S.begin(Ledger(), {}, None, Step(Facts.none(), 0, 0, 100, (), 0))
    names = [f"sum {n}" for n in range(20)]
    S.jobs = dict.fromkeys(["parse", "unused", *names])
    everything = sum(map(S.pending, names))
    note_blocked_call(S.pending("parse"), 0)
    note_blocked_call(everything, 0)
    assert jobs.waited_on((), 0.1) == {"parse"}
    assert jobs.waited_on(("parse",), 0) == set(names)
    for _ in range(4):
        note_blocked_call(everything, 0)
    assert jobs.waited_on((), 0.1) == {"parse", *names}


def rivals():
    knowledge, cancelled = Knowledge(None), []
    return Rivals(knowledge, cancelled.append), knowledge.all.values, cancelled


BEGUN, OWN = Worked("f", "key", 77, job="job"), Worked("f", "key", 0)


@pytest.mark.parametrize("turn", range(3))
def test_a_worker_is_spared_what_the_script_computes_whichever_begins_first(turn):
    both, values, cancelled = rivals()
    news = [(both.from_script, OWN), (both.from_script, OWN._replace(piece=b"value", last=True))]
    news.insert(turn, (both.from_worker, BEGUN))
    for hear, message in news:
        hear(message)
    assert values == {"job": b"value"} and [*filter(None, cancelled)] == [77]


def test_a_worker_computes_a_value_that_the_script_could_not_pass_on():
    both, values, cancelled = rivals()
    both.from_script(OWN)
    both.from_script(OWN._replace(last=True))
    both.from_worker(BEGUN)
    assert not values and not cancelled
