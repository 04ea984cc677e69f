"""Whose turn it is, and which runs a full quota still lets in."""

from collections import Counter

import pytest
from hypothesis import given
from hypothesis import strategies as st

from lookahead.gateway.runs.admission import Crowd, Room
from lookahead.store.turns import Line, Turns, place

pytestmark = pytest.mark.quick


def by_name(dealt):
    return {f"{line.submitter} {line.program}": count for line, count in dealt.items()}


def test_turns_go_by_submitter_and_then_by_program():
    lines = [Line(0, "ann", name, 100) for name in "abc"] + [Line(0, "bob", "d", 100, oldest=9)]
    assert by_name(Turns().deal(lines, 12)) == {"ann a": 2, "ann b": 2, "ann c": 2, "bob d": 6}


def test_whoever_has_fewer_runs_going_catches_up_first():
    lines = [Line(0, "ann", "a", 2000, running=8), Line(0, "bob", "b", 100, oldest=9)]
    assert by_name(Turns().deal(lines, 10)) == {"ann a": 1, "bob b": 9}


def test_with_room_for_one_run_the_lines_alternate():
    turns, lines = Turns(), [Line(0, "ann", "a", 2000), Line(0, "bob", "b", 5, oldest=9)]
    assert [next(iter(turns.deal(lines, 1))).submitter for _ in range(4)] == ["ann", "bob", "ann", "bob"]


def test_runs_that_lost_their_gateway_go_first_and_then_the_highest_priority():
    lines = [Line(-1, "ann", "a", 9, returning=2), Line(5, "bob", "b", 3, running=50), Line(0, "cy", "c", 9)]
    assert by_name(Turns().deal(lines, 6)) == {"ann a": 2, "bob b": 3, "cy c": 1}
    assert by_name(Turns().deal(lines, 6, lambda line: False)) == {"ann a": 2}


names = st.sampled_from("abc")
counts = st.integers(0, 20)


@given(st.dictionaries(st.tuples(st.integers(0, 1), names, names), st.tuples(counts, counts)), st.integers(0, 60))
def test_no_room_is_wasted_and_nobody_who_waits_has_been_overtaken(sizes, most):
    lines = [Line(*name, queued, 0, running) for name, (queued, running) in sizes.items()]
    dealt = Turns().deal(lines, most)
    assert dealt.total() == min(most, sum(line.queued for line in lines))
    going = Counter()
    for line in lines:
        assert dealt[line] <= line.queued
        going[line.owner] += line.running + dealt[line]
    for waiting in (line for line in lines if dealt[line] < line.queued):
        for served in dealt:
            assert served.priority >= waiting.priority
            if served.owner == waiting.owner:
                assert served.running + dealt[served] <= waiting.running + dealt[waiting] + 1
            elif served.priority == waiting.priority:
                assert going[served.owner] <= going[waiting.owner] + 1


def test_the_place_in_the_queue_counts_only_the_runs_that_will_go_first():
    lines = [Line(0, "ann", "a", 2000, running=9), Line(0, "bob", "b", 5, oldest=9), Line(1, "cy", "c", 3)]
    assert place(lines, (0, "bob", "b"), ahead=0) == 3 + 1
    assert place(lines, (0, "bob", "b"), ahead=4) == 3 + 4 + 5
    assert place(lines, (0, "ann", "a"), ahead=1999) == 2008


def admitted(lines, room):
    crowd = Crowd(room, lines)
    return by_name(Turns().deal(lines, 1000, lambda line: crowd.admits(line) and not crowd.add(line)))


def test_a_quota_lets_in_only_what_it_has_room_for():
    assert admitted([Line(0, "ann", "a", 150)], Room(17, 15)) == {"ann a": 17}
    assert admitted([Line(0, "ann", "a", 150, running=17)], Room(0, 15)) == {}
    assert (
        admitted([Line(0, "ann", str(n), 1) for n in range(150)] + [Line(0, "ann", "a", 0, 0, 17)], Room(0, 15)) == {}
    )


def test_a_full_quota_lets_a_newcomer_have_a_fair_part():
    hog = Line(0, "ann", "a", 2000, running=22)
    assert admitted([hog, Line(0, "bob", "b", 100)], Room(0, 20)) == {"bob b": 10}
    assert admitted([hog, Line(0, "ann", "b", 100)], Room(0, 20)) == {"ann b": 10}
    assert admitted([hog, Line(1, "ann", "a", 100)], Room(0, 20)) == {"ann a": 20}
    assert admitted([hog, Line(-1, "bob", "b", 100)], Room(0, 20)) == {}
