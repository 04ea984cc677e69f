"""A doubt that is open at a crash parks the resume, until it is settled."""

import pytest

from lookahead.record import trail
from lookahead.record.doubts import OpenDoubts

DOUBTS = """
    from lookahead.core import marks

    doubts = marks.runtime.steps.doubts
    is_first = "CRASH" in os.environ
"""


def test_an_open_doubt_parks_the_resume_before_the_script_starts(attempts):
    attempts.write(
        DOUBTS
        + """
    print("started", flush=True)
    if is_first:
        doubts.add("lost-key", "the key was lost.")
        doubts.add("lost-key", "the key was lost.")
        doubts.add("lost-door", "so was the door.")
    crash()
    note("after")
    """
    )
    attempts.crash()
    parked = attempts.run()
    assert (parked.code, parked.stdout, attempts.notes()) == (75, "", [])
    assert parked.stderr.count("the key was lost. [lost-key]") == 1
    assert "is parked at script.py:" in parked.stderr
    assert "so was the door. [lost-door]" in parked.stderr
    assert "settle r --not-done" in parked.stderr
    assert "use `lookahead settle`" in attempts.cli("resume", "r").stderr
    settled = attempts.settle("--not-done")
    assert (settled.code, attempts.notes()) == (0, ["after"])


def test_a_withdrawn_doubt_does_not_park(attempts):
    attempts.write(
        DOUBTS
        + """
    with doubts.during("brief", "it was brief."):
        pass
    crash()
    print("done")
    """
    )
    attempts.crash()
    assert attempts.finish() == "done\n"


def test_a_doubt_stays_until_all_who_added_it_have_withdrawn_it(attempts):
    attempts.write(
        DOUBTS
        + """
    with doubts.during("nested", "one is left."):
        with doubts.during("nested", "one is left."):
            pass
        crash()
    """
    )
    attempts.crash()
    assert "one is left." in attempts.park()


def test_a_fault_of_ours_parks_the_live_run_before_its_next_side_effect(attempts):
    attempts.write(
        DOUBTS
        + """
    from agent_tools import ask, notify

    if is_first:
        doubts.hold_effects("our-fault", "we were late.")
    ask("a read may go on")
    notify("ops", "once")
    """
    )
    parked = attempts.run(env={"CRASH": "never"})
    assert parked.code == 75
    assert "we were late." in parked.stderr
    assert (len(attempts.calls("ask")), len(attempts.calls("notify"))) == (1, 0)
    assert attempts.settle("--not-done").code == 0
    assert (len(attempts.calls("ask")), len(attempts.calls("notify"))) == (1, 1)


@pytest.mark.quick
def test_a_settlement_clears_no_doubt_that_came_after_its_park():
    doubts = OpenDoubts()
    doubts.take(trail.Doubt("first", "first."))
    shown = doubts.key
    doubts.take(later := trail.Doubt("second", "second."))
    doubts.take(trail.decode(trail.settlement(shown, done=False)))
    assert list(doubts.open.values()) == [later]
