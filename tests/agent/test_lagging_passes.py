"""A pass that lags behind its script."""

import pytest

from lookahead.agent.guesses import Guesses
from lookahead.core.messages import Call, Request

pytestmark = pytest.mark.quick

CALL = Call("search", None, "script.py:1")


def test_a_lookup_that_the_script_has_made_after_an_unforeseen_wait_is_not_sent_again():
    guesses = Guesses((plans := []).append)
    guesses.recipes.update(dict.fromkeys(["made", "fresh"], Request("GET", "http://server/", (), b"")))
    guesses.needed("made.0w.0.0", CALL)
    guesses.sure("made.0l.0.0", CALL), guesses.sure("fresh.0l.0.0", CALL)
    assert [guess.key for plan in plans for guess in plan.add] == ["fresh.0l.0.0"]
