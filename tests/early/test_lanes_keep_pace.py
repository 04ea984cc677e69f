"""Lanes keep to a script's polls and sleeps, as passes do."""

import time

import pytest
from early import test_lanes
from early.test_lanes import model

from lookahead.agent.guesses import Guesses
from lookahead.core.identity import Ledger, url_resource
from lookahead.core.messages import Call, Request

__all__ = ["model"]

PAUSE = 0.2
SLEEPERS = {
    "plain": "time.sleep({0})",
    "asyncio": "asyncio.run(asyncio.sleep({0}))",
    "event": "threading.Event().wait({0})",
    "pool": "ThreadPoolExecutor().submit(time.sleep, {0}).result()",
}


@pytest.mark.parametrize("sleeper", SLEEPERS)
def test_calls_keep_the_pace_that_the_script_sets(model, monkeypatch, sleeper):
    times, answer = [], test_lanes.Handler.do_POST
    monkeypatch.setattr(test_lanes.Handler, "do_POST", lambda self: (times.append(time.monotonic()), answer(self)))
    library = f"""
        def main():
            for item in items():
                print(ask(item))
                {SLEEPERS[sleeper].format(PAUSE)}
    """
    model.compare(library, held=None)
    assert times[-1] - times[9] >= 8 * PAUSE  # The first nine are plain Python's.


@pytest.mark.quick
def test_lanes_start_no_lookup_that_may_be_a_poll():
    guesses, ledger = Guesses(lambda _: None), Ledger()

    def starts(asked, reads):
        key = ledger.next_key(asked, reads)
        return guesses.start_for_lane(key, Call("tool", None, ""), Request("GET", "http://host/job", (), b""), 1)

    assert [starts("poll", (url_resource("http://host/job"),)) for _ in range(12)] == [True] + [False] * 11
    assert [starts("vote", ()) for _ in range(3)] == [True] * 3
