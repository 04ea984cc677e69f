"""Local work is repeated in the shadow only where it brings enough forward."""

import pytest

from lookahead.core.identity import Ledger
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
