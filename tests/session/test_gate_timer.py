"""A gate's timer, on the event loop that gateways use."""

import pytest
import uvloop

from lookahead.calls.gate import Gate
from lookahead.quota.limit import Limit

pytestmark = pytest.mark.quick


def test_a_timer_for_a_time_that_has_passed_stands_for_a_later_one():
    async def set_twice():
        gate = Gate(Limit(1), may_send=lambda: True)
        gate._wake_at(0.0)
        first = gate._timer
        gate._wake_at(1.0)
        assert gate._timer is first

    uvloop.run(set_twice())
