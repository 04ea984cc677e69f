"""An early lookup that may yet be found stale does not count as answered when its script moves."""

import pytest
from support.stand_in_runner import JOB

from lookahead.core.handover import Adopt, Restore
from lookahead.core.messages import Arrived, Call, Guess, Need, Part, Plan
from lookahead.core.nodes import Assign
from lookahead.runner.uplink import Uplink

pytestmark = pytest.mark.clusters

CALL = Call("search", None, "script.py:1")


@pytest.mark.parametrize("is_dropped_first", [True, False])
@pytest.mark.parametrize("key", ["digest.0w.0.0", "digest.1jl.0.0"], ids=["after a wait", "after a job"])
def test_the_next_gateway_is_asked_for_it_and_does_not_save_the_old_copy(key, is_dropped_first):
    uplink, sent = Uplink(Assign("run", 1, JOB, {}, {}, (), (), True), lambda _: None, lambda _: None), []
    uplink.from_shadow(Plan((Guess(key, CALL, None, 1.0),), {}, ()))
    uplink.from_gateway(Arrived(Part(key, 0, b"old", True)))
    if is_dropped_first:
        uplink.from_shadow(Plan((), {}, (key,)))
    uplink.detach()
    uplink.join(Adopt("run", 2, 1, 0, b"", (0, 0), True), lambda envelope: sent.append(envelope.message))
    uplink.from_script(need := Need(key, CALL, None))
    assert need in sent and Restore not in map(type, sent)
