"""Values and entries come back as they were stored, and name none of our modules."""

import datetime
import decimal
import random
import subprocess
import uuid

import pytest

from lookahead.core.errors import Unsaveable, UsageError
from lookahead.record import trail, values
from lookahead.record.past import Past
from lookahead.record.trail import Attempt, End, Input, Observed, Settled, Start, Step

LEAVES = [None, True, -1, 2**80, 1.5, 2j, "", "é\udc80", b"\xff", decimal.Decimal("1.10"), uuid.UUID(int=7)]
LEAVES += [datetime.datetime(2020, 1, 2, tzinfo=datetime.UTC), frozenset({1, 2}), range(3)]


def made_up(chance, depth):
    kind = chance.choice([list, tuple, dict, None]) if depth else None
    items = [made_up(chance, depth - 1) for _ in range(chance.randrange(4))] if kind else []
    if kind is dict:
        return dict(zip(chance.sample([1, "a", (1, "b"), None, b"c"], len(items)), items, strict=True))
    return kind(items) if kind else chance.choice(LEAVES)


@pytest.mark.parametrize("shared", [None, {}])
def test_any_value_comes_back_with_its_types(shared):
    chance = random.Random(1)
    for _ in range(500):
        value = made_up(chance, 4)
        data = values.encode(value, shared)
        assert repr(values.decode(data)) == repr(value) and b"lookahead" not in data


def test_an_exception_comes_back_with_its_attributes_and_its_cause():
    try:
        raise subprocess.CalledProcessError(3, ["make"], b"out") from FileNotFoundError(2, "gone", "a.txt")
    except subprocess.CalledProcessError as error:
        again = values.decode(values.encode(error))
    assert (type(again), again.returncode, again.cmd, again.output) == (
        subprocess.CalledProcessError,
        3,
        ["make"],
        b"out",
    )
    assert (again.__cause__.errno, again.__cause__.filename) == (2, "a.txt")


def test_an_object_of_ours_is_never_stored():
    with pytest.raises(Unsaveable, match="lookahead"):
        values.encode([Attempt(2)])


def test_stored_tags_keep_their_meaning():
    names = "Start Step Touch1 End1 Content Input Tally Settled Spent Passed Printed Fetched Elsewhere Attempt End"
    names += " Strayed Piece Woke Interrupted Files Observed Withdrawn"
    assert [trail._KINDS[tag].__name__ for tag in range(22)] == names.split()


def past_of(*entries, version=trail.VERSION):
    return Past(map(trail.encode, (Start(version, b"seed", None, "/"), *entries)))


def request(number, write=0):
    return Step(number, 0, True, trail.HTTP, "POST", f"asked {number}", "", "", f"key.{number}", write)


def left(past):
    return [earlier.step.number for earlier in past.root.ordered]


def test_a_newer_format_is_refused_with_a_remedy():
    with pytest.raises(UsageError, match="version that started it"):
        past_of(version=trail.VERSION + 1)


def test_correcting_a_settlement_forgets_the_reads_that_followed_it():
    first, second = Settled("key.1", True, "1", 200), Settled("key.1", True, "2", 200)
    past = past_of(request(1, 1), first, Attempt(2), request(2), second)
    assert (left(past), past.last_step, past.settled["key.1"], past.doubted) == ([1], 2, second, second)
    assert past_of(request(1, 1), first, Attempt(2), request(2, 2)).doubted is None


def test_asking_a_cut_stream_again_forgets_what_followed_from_it_unless_that_was_a_side_effect():
    again = Settled("key.1", False, "", 200)
    assert left(past_of(request(1), request(2), End(2, trail.RERUN), again)) == [1]
    assert left(past_of(request(1), request(2, 1), again)) == [1, 2]
    assert [one.has_consequences for one in past_of(request(1), request(2)).root.ordered] == [True, False]


@pytest.mark.parametrize(("waker", "expected"), [(7, [True, False]), (8, [False, True]), (9, [False, False])])
def test_a_tasks_blocking_call_is_a_consequence_of_the_stream_that_this_task_reads(waker, expected):
    streams = [request(number)._replace(ordered=False, strand=6 + number) for number in (1, 2)]
    wakes = trail.Woke((1, False), 7), trail.Woke((2, False), 8)
    past = past_of(*streams, *wakes, request(3), trail.Woke((3, True), waker))
    assert [past.steps[number].has_consequences for number in (1, 2)] == expected


@pytest.mark.parametrize(
    "sent", [trail.Strayed(2, "a socket"), Step(3, 0, False, trail.OUTSIDE, "socket", "k", "", "", "k", 0)]
)
def test_an_unrecorded_send_counts_as_a_side_effect_after_a_settlement(sent):
    first, second = Settled("key.1", True, "1", 200), Settled("key.1", True, "2", 200)
    assert past_of(request(1, 1), first, request(2), sent).doubted is None
    assert left(past_of(request(1, 1), first, request(2), sent, second)) == [1, 2]


def test_asking_a_cut_stream_again_keeps_what_other_threads_have_had():
    others = request(2)._replace(ordered=False, strand=7)
    inner, again = request(3)._replace(parent=2), Settled("key.1", False, "", 200)
    past = past_of(request(1), others, inner, End(2, trail.RERUN), request(4), End(4, trail.RERUN), again)
    assert sorted(past.steps) == [0, 1, 2, 3] and past.steps[2].end


@pytest.mark.parametrize(("after", "is_kept"), [((), False), ((Observed(),), True), ((request(2, 1),), True)])
def test_a_reading_before_the_last_read_is_kept_only_if_something_may_depend_on_it(after, is_kept):
    past = past_of(Input(0, 0, "clock.monotonic", 5), request(1), *after)
    assert bool(past.root.inputs[0, "clock.monotonic"]) == is_kept != past.steps[1].is_optional


def test_settling_one_threads_cut_stream_keeps_the_settlement_of_anothers():
    tools = [Step(number, 0, False, trail.TOOL, "read", str(number), "", "", "", 0, (), number) for number in (1, 2)]
    streams = [request(number + 2)._replace(parent=number, strand=number) for number in (1, 2)]
    settlements = [Settled(key, False, "", 200) for key in ("key.4", "key.3")]
    assert past_of(*tools, *streams, *settlements).settled.keys() == {"key.3", "key.4"}
