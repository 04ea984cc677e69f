"""A wrapper that only makes one call is run once for each call, and not again by every pass."""

from collections import Counter

import pytest

from lookahead.core.identity import Ledger
from lookahead.core.messages import Call
from lookahead.shadow import redo, shortcuts, undo
from lookahead.shadow.occurrences import reach
from lookahead.shadow.processes.protocol import Facts, Step
from lookahead.shadow.state import Body, S, Site
from lookahead.shadow.syntax.variables import set_global
from lookahead.shadow.tools import WORTH_CALLING, run_body, unlikely_call
from lookahead.shadow.values import ALL, WORLDS, Unknown, choice

pytestmark = pytest.mark.quick

HALF, FEW = ALL >> WORLDS // 2, ALL >> WORLDS - 8


class Wrapper:
    def __init__(self, name):
        self.name, self.runs, self.globals, self.inside = name, [], None, bool

    def __call__(self, prompt):
        return shortcuts.through(self.name, None, self._run, (prompt,), {})

    def _run(self, args, kwargs):
        self.runs += args
        self.inside(args[0])
        if self.globals:
            redo.change(set_global, self.globals, "last", args[0])
        if S.odds() < WORTH_CALLING:
            return unlikely_call()
        return Unknown(reach(args[0], Call("ask", "model", "a.py:1"), ()).deps)


def begin_pass():
    undo.roll_back()
    S.begin(Ledger(), {}, None, Step(Facts.none(), 0, 0, 100, (), 0))
    S.replaying, S.stack = False, [Site("site", "a.py:1", True)]


@pytest.fixture
def ask(request, monkeypatch):
    monkeypatch.setattr(S, "send", lambda message: None, raising=False)
    S.undo.clear()
    begin_pass()
    return Wrapper(request.node.name)


def test_each_case_of_an_argument_is_run_once_and_stays_wanted(ask):
    for _ in range(3):
        begin_pass()
        ask("first")
        ask(choice([(HALF, "yes"), (ALL & ~HALF, "no")], S.pending("label")))
        odds = {key: odds for key, (_, odds) in S.wanted.items()}
        assert odds == {"first.0.0.0": 1, "yes.0.0.0": 0.5, "no.0.0.0": 0.5}
        assert S.pending("label") in S.wakes and S.guard == ALL
    assert ask.runs == ["first", "yes", "no"]


def test_an_unlikely_call_is_not_run_but_its_branch_is_waited_for(ask):
    ask("first")
    S.note_doubt(label := S.pending("label"))
    S.guard = FEW
    assert ask("rare").deps == label
    assert (ask.runs, set(S.wakes)) == (["first"], {label})


def test_an_unlikely_call_still_makes_its_stores(ask):
    ask.globals = {"__builtins__": {}}
    ask("first")
    S.note_doubt(S.pending("label"))
    S.guard = FEW
    ask("rare")
    assert sorted(ask.globals["last"].cases) == [(FEW, "rare"), (ALL & ~FEW, "first")]


def test_a_client_that_draws_a_request_id_is_still_skipped(ask, monkeypatch):
    monkeypatch.setattr(S, "draws", Counter())
    for stream, runs in ("openai", 1), ("", 3):
        wrapper = Wrapper(f"{ask.name} {stream}")
        wrapper.inside = lambda _, stream=stream: S.draws.update([("", stream)])
        for _ in range(3):
            begin_pass()
            wrapper("first")
        assert len(wrapper.runs) == runs


@pytest.mark.parametrize(("doubt", "runs"), [("its own answer", 1), ("another result", 3)])
def test_a_tool_that_branches_only_on_its_own_answer_is_skipped(ask, doubt, runs):
    def body():
        ask.runs.append("first")
        if doubt == "another result":
            S.note_doubt(S.pending("other"))
        S.body.waits = reach("first", Call("ask", "model", "a.py:1"), ()).deps
        S.note_doubt(S.body.waits)
        return choice([(HALF, Unknown(S.body.waits)), (ALL & ~HALF, Unknown(S.doubt))], S.doubt)

    for _ in range(3):
        begin_pass()
        shortcuts.through(ask.name, None, lambda *_: run_body(Body(None, ()), body), ("first",), {})
        assert list(S.wanted) == ["first.0.0.0"]
    assert len(ask.runs) == runs
