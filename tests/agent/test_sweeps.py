"""The stand-ins that lanes are given, and the limits of a sweep, with no process."""

import gzip
import json

import pytest

from lookahead.agent.guesses import Guesses
from lookahead.agent.lanes.samples import Sample, StandIns
from lookahead.agent.lanes.sweep import FIRST_WIDTH, GROWTH, MOST_MEGABYTES, Limits, Sweep
from lookahead.core.messages import Call, Head, Part, Request
from lookahead.shadow.lanes.protocol import CHECKER, LEADER, Asked

pytestmark = pytest.mark.quick

CALL = Call("ask", "model", "script.py:1")


def request(prompt):
    return Request("POST", "http://localhost/ask", (), json.dumps(prompt).encode())


def sample(prompt, content, encode=bytes, headers=()):
    data = json.dumps({"id": "chat-1", "role": "assistant", "content": content}).encode()
    return Sample("ask", request(prompt), (Part("", 0, encode(data), True, Head(200, "OK", headers)),))


@pytest.mark.parametrize("coding", [(bytes, ()), (gzip.compress, (("Content-Encoding", "gzip"),))])
def test_an_altered_answer_keeps_its_format(coding):
    fields = {"label": "positive", "reason": "Lovely\nweather é", "score": 7, "sure": False}
    (part,), words = sample("Is it positive or negative?", json.dumps(fields), *coding).altered(0)
    answer = json.loads(part.data)
    altered = json.loads(answer.pop("content"))
    assert answer == {"id": "chat-1", "role": "assistant"}
    assert {name for name in fields if altered[name] != fields[name]} == {"reason", "score"}
    assert altered["reason"].split()[0].encode() in words
    assert part.head.headers == (("Content-Length", str(len(part.data))),)


def test_answers_that_cannot_be_altered_are_never_shared_by_the_leader_and_the_checker():
    samples = [sample("Is 1 odd, yes or no?", "yes")]
    stand_ins, asked = StandIns(samples, may_alter=True), request("Is 3 odd, yes or no?")
    assert b'"yes"' not in stand_ins.choose("ask", asked, for_leader=True)[0].data
    assert stand_ins.choose("ask", asked, for_leader=False) == samples[0].parts and not stand_ins.are_plausible
    samples.append(sample("Is 2 odd, yes or no?", "no"))
    leaders, checkers = ({stand_ins.choose("ask", asked, who) for _ in range(4)} for who in (True, False))
    assert leaders | checkers == {one.parts for one in samples} and not leaders & checkers


def test_a_stand_in_comes_from_the_same_place_and_ends_a_conversation_that_goes_on():
    samples = [sample("Grade this answer: 4", "Grade 7"), sample("Solve the task 1", "DONE")]
    samples.append(sample("Solve the task 2", "thinking"))
    samples[1].may_end_item = True
    stand_ins = StandIns(samples, may_alter=True)
    assert stand_ins.choose("ask", request("Grade this answer: 5"), for_leader=False) == samples[0].parts
    assert b"DONE" not in stand_ins.choose("ask", request("Solve the task 3"), for_leader=True)[0].data
    for who in True, False:
        assert b"DONE" in stand_ins.choose("ask", request("Solve the task 3"), who, is_lost=True)[0].data


def test_an_answer_with_no_word_of_its_own_is_still_known_when_quoted():
    echo = "every word of this answer is in its request"
    samples = [sample("begin", "something"), sample(echo, echo)]
    stand_ins = StandIns(samples, may_alter=True)
    stand_ins.choose("ask", request("begin"), for_leader=True)
    assert echo.encode() in stand_ins.choose("ask", request(echo), for_leader=True, is_lost=True)[0].data
    assert stand_ins.are_quoted_in(request(f"Improve: {echo}")) and not stand_ins.are_quoted_in(request("next"))
    assert stand_ins.are_quoted_in(request("begin")), "it only goes over the script's own steps again"


class Peer(list):
    def __init__(self, role):
        self.role, self.send, self.is_closed = role, self.append, False

    def __bool__(self):
        return True

    def close(self):
        self.is_closed = True


class Loop:
    """A sweep whose leader and checker come to one request for each item."""

    def __init__(self, megabytes=10):
        self.guesses, self.keeper, self.walkers = Guesses(lambda _: None), Peer(""), [Peer(LEADER), Peer(CHECKER)]
        stand_ins = StandIns([sample("item", "something")], may_alter=True)
        self.sweep = Sweep(self.keeper, self.guesses, stand_ins, {}, Limits(lambda *_: True, 8, megabytes))
        self._asked = {LEADER: 0, CHECKER: 0}
        for peer in self.walkers:
            self.sweep.joined(peer)
        self._run()

    def reach(self, item):
        self.guesses.needed(key := f"{item}.0.0.0", CALL)
        self.sweep.reached(key)
        self._run()

    def _run(self):
        while ready := [peer for peer in self.walkers if len(peer) == self._asked[peer.role] and not peer.is_closed]:
            peer, item = ready[0], len(ready[0])
            self._asked[peer.role] += 1
            self.sweep.asked(peer, Asked(f"{item}.0.0.0", CALL, request(f"item {item}"), 0.0, 1.0))


def test_a_sweep_widens_with_each_hit():
    loop = Loop()
    for hits in range(3):
        assert len(loop.guesses.started) == FIRST_WIDTH + GROWTH * hits
        loop.reach(hits + 1)


def test_a_sweep_stops_once_the_script_has_passed_over_its_calls():
    loop = Loop()
    loop.reach(FIRST_WIDTH)
    assert loop.sweep.is_over and not loop.guesses.started
    assert all(peer.is_closed for peer in loop.walkers)


def test_a_large_script_gets_few_lanes_and_its_first_calls_still_start():
    loop = Loop(megabytes=2 * MOST_MEGABYTES)
    assert (len(loop.keeper), len(loop.guesses.started)) == (2, FIRST_WIDTH)
