"""A lane that comes to a marked command, MCP call or gRPC call gets its real outcome, or none."""

from types import SimpleNamespace

import pytest

from lookahead.agent.guesses import Guesses
from lookahead.agent.lanes.errands import Errands
from lookahead.core.messages import Call, Part
from lookahead.shadow.lanes.protocol import Answered, Awaits

pytestmark = pytest.mark.quick
CALL = Call("grpc /store/*", None, "script.py:1")


def test_two_lanes_share_one_early_call_which_is_dropped_if_the_script_never_comes_to_it():
    plans, heard = [], []
    errands, lane = Errands(Guesses(plans.append), {}), SimpleNamespace(send=heard.append)
    for _ in range(2):
        errands.fetch(lane, Awaits(key := "a.0l.0.0", CALL, b"packed"), False, 1)
    assert ([guess.key for plan in plans for guess in plan.add], heard) == ([key], [])
    errands.arrived(key, parts := (Part(key, 0, b"found", True),))
    assert heard == [Answered(parts)] * 2
    errands.close()
    assert plans[-1].drop == (key,)


@pytest.mark.parametrize(("key", "is_nonsense"), [("a.0l.0.0", True), ("a.0w.0.0", False), ("a.1l.0.0", False)])
def test_none_starts_that_quotes_a_stand_in_or_follows_a_wait_or_a_write(key, is_nonsense):
    plans, heard = [], []
    Errands(Guesses(plans.append), {}).fetch(SimpleNamespace(send=heard.append), Awaits(key, CALL, b""), is_nonsense, 1)
    assert (plans, heard) == ([], [Answered(())])
