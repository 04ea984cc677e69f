"""A team's message with a wrong type ends its own run, and reaches nothing that runs share."""

import pytest

from lookahead.core.forms import is_well_formed
from lookahead.core.messages import Call, Exit, Guess, Need, Park, Plan, Request, Trail

pytestmark = pytest.mark.quick

CALL, REQUEST = Call("tool", None, "script.py:1"), Request("GET", "http://127.0.0.1/", (("Name", "value"),), b"", 5)
GUESS = Guess("key", CALL, REQUEST, 0.5)


@pytest.mark.parametrize(
    ("message", "change"),
    [
        (Park("reason", "script.py:1"), {"key": 7}),
        (Need("key", CALL, REQUEST), {"request": REQUEST._replace(read_timeout="long")}),
        (Need("key", CALL, REQUEST), {"request": REQUEST._replace(headers=(("Name",),))}),
        (Need("key", CALL, None), {"call": tuple(CALL)}),
        (Plan((GUESS,), {"key": 1}, ()), {"add": (GUESS, GUESS._replace(position=None))}),
        (Plan((), {}, ()), {"odds": {"key": "high"}}),
        (Trail(0, (b"entry",)), {"entries": (5,)}),
        (Exit(0, {"any": (None,)}), {"notes": ()}),
    ],
)
def test_a_wrong_type_is_found_at_any_depth(message, change):
    assert is_well_formed(message) and not is_well_formed(message._replace(**change))
