"""What replay does with each kind of recorded step."""

import pytest

from lookahead.record import trail
from lookahead.record.past import Earlier
from lookahead.script.replay import verdicts

pytestmark = pytest.mark.quick

TABLE = [
    ("crossing effect saved", verdicts.REPLAYED),
    ("crossing effect", verdicts.CUT_SHORT),
    ("crossing effect harmless", verdicts.REPEAT),
    ("crossing effect cancelled", verdicts.GIVEN_UP),
    ("crossing effect unsaved", verdicts.LOST),
    ("crossing effect unsaved cancelled", verdicts.LOST),
    ("crossing unsaved harmless", verdicts.REPEAT),
    ("crossing effect done", verdicts.DONE),
    ("crossing effect saved done", verdicts.DONE),
    ("crossing effect unsaved not-done", verdicts.NOT_DONE),
    ("crossing harmless done", verdicts.DONE),
    ("tool effect saved", verdicts.REPLAYED),
    ("tool effect finished", verdicts.RERUN),
    ("tool effect harmless", verdicts.REPEAT),
    ("tool effect", verdicts.CUT_SHORT),
    ("tool effect unsaved harmless", verdicts.LOST),
    ("tool unsaved harmless", verdicts.RERUN),
    ("tool unsaved harmless has-workers", verdicts.LOST),
    ("tool effect done", verdicts.DONE),
    ("tool unsaved not-done", verdicts.NOT_DONE),
    ("tool harmless done", verdicts.REPEAT),
]


@pytest.mark.parametrize(("case", "expected"), TABLE)
def test_the_verdict(case, expected):
    kind, *facts = case.split()
    earlier = Earlier(trail.Step(1, 0, True, kind, "name", "digest", "name()", "", "", int("effect" in facts)))
    for fact, plan in ("saved", trail.SKIP), ("finished", trail.RERUN), ("unsaved", trail.LOST):
        if fact in facts:
            earlier.end = trail.End(1, plan, has_asked="has-workers" in facts)
    settled = trail.Settled("step.1", "done" in facts, "", 0) if {"done", "not-done"} & {*facts} else None
    assert verdicts.decide(earlier, settled, "harmless" in facts, "cancelled" in facts) == expected
