"""A trail opens whatever its threads were waiting for."""

import pytest

from lookahead.record import trail
from lookahead.record.past import Past

pytestmark = pytest.mark.quick


def test_a_thread_that_has_made_a_request_can_wake_outside_any_tool():
    request = trail.Step(1, 0, False, trail.HTTP, "POST", "", "", "script.py:1", "key", 0, strand=7)
    entries = [trail.Start(trail.VERSION, bytes(32), None, "/"), request, trail.Woke((0, 0, 1), 7)]
    assert Past(map(trail.encode, entries)).wakes == {(0, 0, 1): (0, 7)}
