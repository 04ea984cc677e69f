"""A pass looks beyond the usual number of calls only for a script that waits at the end of them."""

from types import SimpleNamespace

import pytest

from lookahead.agent.director import USUAL_WINDOW, WIDEST_WINDOW, Director
from lookahead.agent.kin import Kin
from lookahead.agent.odds import BranchCounts
from lookahead.core.messages import Call, Head, Part, Request

pytestmark = pytest.mark.quick

MODEL = Call("ask", "model", "script.py:1")


@pytest.mark.parametrize(("waits", "window"), [(False, USUAL_WINDOW), (True, WIDEST_WINDOW)])
async def test_a_long_fan_widens_only_if_its_script_waits(monkeypatch, waits, window):
    clock = SimpleNamespace(now=0.0)
    for module in "guesses", "director":
        monkeypatch.setattr(f"lookahead.agent.{module}.time", SimpleNamespace(monotonic=lambda: clock.now))
    director, done = Director(lambda _: None, lambda _: None, BranchCounts(), float, Kin()), 0
    director._guesses.recipes["d"] = Request("GET", "http://127.0.0.1/", (), b"")
    for _ in range(5):
        keys = [f"d.0.0.{done + number}" for number in range(director._window)]
        done += len(keys)
        for key in keys:
            director._guesses.sure(key, MODEL)
        if waits:
            director.reached(keys[0], MODEL)
        clock.now += 8
        for key in keys:
            director.arrived(Part(key, 0, b"", True, Head(200, "OK", ())), 8.0)
        for key in keys:
            director.reached(key, MODEL)
    director.close()
    assert director._window == window
