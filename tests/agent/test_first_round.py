"""How wide a sweep opens, and the answers that are made up for it, with no process."""

import json
import runpy
import sys
import textwrap

import pytest

from lookahead.agent.causes import is_link_of_chain
from lookahead.agent.guesses import Guesses
from lookahead.agent.lanes.inventions import Invention
from lookahead.agent.lanes.samples import StandIns
from lookahead.agent.lanes.sweep import CERTAIN_WIDTH, FIRST_WIDTH, Limits, Sweep
from lookahead.core.messages import Call, Head, Part, Request
from lookahead.shadow.lanes.loops import Stacks
from lookahead.shadow.lanes.protocol import CHECKER, LEADER, Asked
from lookahead.shadow.processes.protocol import ENDED_WITH, MADE_UP, UNNAMED, Findings

pytestmark = pytest.mark.quick

CALL = Call("ask", "model", "script.py:1")


def chat(prompt, **fields):
    body = {"model": "m", "messages": [{"role": "user", "content": prompt}], **fields}
    return Request("POST", "http://localhost/v1/chat/completions", (), json.dumps(body).encode())


def message(request, is_bare, turn=0):
    return json.loads(Invention(request, is_bare, turn).parts()[0].data)["choices"][0]["message"]


def test_the_two_answers_to_a_forced_tool_fit_its_schema_and_differ_in_every_field():
    fields = {"sure": {"type": "boolean"}, "mood": {"$ref": "#/$defs/mood"}, "age": {"type": "integer", "maximum": 9}}
    schema = {"properties": fields, "$defs": {"mood": {"enum": ["glad", "sad"]}}}
    request = chat("Who is it?", tools=[{"function": {"name": "f", "parameters": schema}}], tool_choice="required")
    answers = [json.loads(message(request, bare)["tool_calls"][0]["function"]["arguments"]) for bare in (True, False)]
    assert answers == [{"sure": False, "mood": "glad", "age": 1}, {"sure": True, "mood": "sad", "age": 9}]


def test_only_one_of_the_two_answers_has_the_words_that_the_prompt_offers():
    request = chat("Say YES or NO, and then <done/>")
    first, second, third = (message(request, False, turn)["content"] for turn in range(3))
    assert (first, second) == ("YES", "NO") and "<done/>" in third
    assert message(request, True)["content"] == f"{MADE_UP}-0"


@pytest.mark.parametrize(
    "schema", [{"$ref": "#"}, {"enum": []}, [1], {"properties": {str(n): {"$ref": "#"} for n in range(50)}}]
)
def test_no_answer_is_made_up_for_a_schema_that_is_broken_or_endless(schema):
    assert Invention(chat("a b", response_format={"json_schema": {"schema": schema}}), True, 0).parts() is None


@pytest.mark.parametrize(
    ("body", "is_certain"),
    [
        ("for n in range(3): ask(n)", True),
        ("return [ask(n) for n in range(3)]", True),
        ("return sorted(range(3), key=ask)", True),
        ("return list(each())", True),
        ("for n in range(3):\n    if ask(n): break", False),
        ("for n in range(3):\n    if ask(n): return", False),
        ("for answer in each():\n    if answer: break", False),
        ("return any(ask(n) for n in range(3))", False),
        ("n = 0\nwhile (n := n + 1) < 4: ask(n)", False),
        ("ask(0)\nask(1)\nask(2)", False),
        ("return ask(depth) or depth == 2 or main(depth + 1)", False),
    ],
)
def test_only_a_loop_with_no_way_out_makes_its_next_request_certain(tmp_path, body, is_certain):
    path, stacks, verdicts = tmp_path / "loop.py", Stacks(), []
    each = "def each():\n    for n in range(3):\n        yield ask(n)\n"
    path.write_text(f"{each}def main(depth=0):\n{textwrap.indent(body, '    ')}\n")

    def ask(_):
        frames = [sys._getframe(1)]
        while frames[-1].f_back.f_code.co_filename == str(path):
            frames.append(frames[-1].f_back)
        verdicts.append(stacks.look(frames)[1])
        return 0

    runpy.run_path(str(path), {"ask": ask})["main"]()
    assert verdicts == [False, is_certain, is_certain]


class Peer:
    def __init__(self, role):
        self.role, self.heard, self.asked, self.is_closed = role, [], 0, False
        self.send = self.heard.append

    def close(self):
        self.is_closed = True


def sweep_over(prompt, is_certain):
    """Return the guesses and the sweep of an endless loop whose items have this prompt."""
    guesses, walkers = Guesses(lambda _: None), [Peer(LEADER), Peer(CHECKER)]
    sweep = Sweep(Peer(""), guesses, StandIns([], may_alter=True), {}, Limits(lambda *_: True, 8, 10))
    for peer in walkers:
        sweep.joined(peer)
    while peer := next((one for one in walkers if len(one.heard) == one.asked and not one.is_closed), None):
        item, peer.asked = peer.asked, peer.asked + 1
        sweep.asked(peer, Asked(f"{item}.0.0.0", CALL, chat(f"{prompt} {item}"), 0.0, 1.0, 7, is_certain))
    return guesses, sweep


@pytest.mark.parametrize(
    ("prompt", "is_certain", "width"),
    [("Translate", True, CERTAIN_WIDTH), ("Translate", False, FIRST_WIDTH), ("Give some JSON for", True, FIRST_WIDTH)],
)
def test_the_first_round_is_wide_only_for_a_certain_loop_on_answers_that_fit(prompt, is_certain, width):
    assert len(sweep_over(prompt, is_certain)[0].started) == width


@pytest.mark.parametrize(("prompt", "goes_on"), [("Translate Hausboot", True), ("Translate 2, unlike 1", False)])
def test_a_lane_that_is_back_at_its_first_place_goes_on_only_with_its_own_answer(prompt, goes_on):
    guesses, sweep = sweep_over("Translate", is_certain=False)
    sweep.joined(lane := Peer("1.0.0.0"))
    sweep.arrived(lane.role, (Part("", 0, b'{"content": "Hausboot"}', True, Head(200, "OK", ())),))
    sweep.asked(lane, Asked("next.0.0.0", CALL, chat(prompt), 0.0, 1.0, 7))
    assert ("next.0.0.0" in guesses.started, lane.is_closed) == (goes_on, not goes_on)


@pytest.mark.parametrize("has_failed", [True, False])
def test_a_pass_that_ends_with_an_error_drops_no_guess_beyond_it(has_failed):
    guesses = Guesses(lambda _: None)
    guesses.recipes["later"] = chat("later")
    guesses.sure("later.0.0.0", CALL)
    empty = {name: () for name in Findings._fields if name not in Findings._field_defaults}
    stops = (("script.py:2", f"{ENDED_WITH}OperationalError", ""),) * has_failed
    guesses.follow(Findings(**empty)._replace(wanted={}, foreseen=0.0, stops=stops, is_whole=not has_failed))
    assert bool(guesses.started) == has_failed


@pytest.mark.parametrize(
    ("rest", "is_awaited", "is_link"),
    [(("post#1", UNNAMED), True, True), ((), False, False), ((), True, False), ((UNNAMED,), False, False)],
)
def test_a_pass_knows_a_chain_only_by_the_next_call(rest, is_awaited, is_link):
    empty = {name: () for name in Findings._fields if name not in Findings._field_defaults}
    report = Findings(**empty)._replace(reached=("a", *rest), names=("a",), wakes=(b"\1",) * is_awaited, is_whole=True)
    assert is_link_of_chain("a", report) == is_link
