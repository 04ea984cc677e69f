"""What a program's earlier runs say about the lines from which a runner may send streams."""

import pytest

from lookahead.calls.history import History
from lookahead.calls.safe_places import SafePlaces
from lookahead.core.job import Job

pytestmark = pytest.mark.quick

JOB = Job("bundle", "script.py", ("--limit=3", "row 1"), code="one", team="red")


def next_run(history, job=JOB, variables=("KEY",)):
    places = SafePlaces()
    places.lessons = history.places(job, variables)
    places.lessons.watch(lambda known: setattr(places, "program", known))
    return places


def taught(runs=3):
    history = History()
    for _ in range(runs):
        next_run(history).lessons.note_safe(["line", "line", "line"])
    return history


def test_a_line_is_safe_from_the_start_once_three_runs_have_only_gathered_there():
    assert ["line" in next_run(taught(runs)) for runs in range(5)] == [False, False, False, True, True]
    assert "other line" not in next_run(taught())


def test_the_rows_of_a_batch_share_what_is_known():
    assert "line" in next_run(taught(), JOB._replace(args=("--limit=4", "- another row"), bundle="other data"))


@pytest.mark.parametrize(
    "change",
    [{"team": "blue"}, {"code": "two"}, {"script": "b.py"}, {"args": (*JOB.args, "-v")}, {"line_buffered": True}],
    ids=str,
)
def test_another_program_or_another_way_to_start_it_shares_nothing(change):
    assert "line" not in next_run(taught(), JOB._replace(**change))
    assert "line" not in next_run(taught(), variables=("KEY", "DEBUG"))


def test_one_run_that_acts_on_a_stream_makes_its_line_unsafe_for_good_and_for_live_runs_too():
    history = taught(100)
    live = next_run(history)
    live.own = ("line",)
    next_run(history).lessons.note_unsafe(["line"])
    next_run(history).lessons.note_safe(["line"])
    assert "line" not in live and "line" not in next_run(history)


def test_a_program_with_more_unsafe_lines_than_are_kept_starts_with_no_safe_one():
    history = taught()
    next_run(history).lessons.note_unsafe([*map(str, range(1000)), "line"])
    assert "line" not in next_run(history)
