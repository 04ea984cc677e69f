"""A place keeps the trust in its reads' early copies for as long as those lead to the right calls."""

import pytest

from lookahead.agent.knowledge import Knowledge
from lookahead.core.messages import Part
from lookahead.shadow.processes.protocol import Facts, Findings

pytestmark = pytest.mark.quick

COPY, READ = "page.0.0.early", "page.1jl.0.0"


def report(calls):
    path, probes = (READ, *(f"{name}.0.0.0" for name in calls)), (("here", COPY, READ),)
    return Findings({}, path, {}, {}, 0, (), (), Facts.none(), (), probes, (), 0, (), (), (), False, False, 0)


@pytest.mark.parametrize(
    ("by_copy", "by_read", "is_trusted"), [("ab", "ab", True), ("ab", "ac", False), ("a", "c", False), ("", "", False)]
)
def test_a_copy_that_differs_is_judged_by_the_calls_that_follow(by_copy, by_read, is_trusted):
    knowledge = Knowledge(None)
    knowledge.add_result(COPY, (Part(COPY, 0, b"text, id 1", True),))
    knowledge.take_report(report(by_copy))
    knowledge.add_result(READ, (Part(READ, 0, b"text, id 2", True),))
    knowledge.take_report(report(by_read))
    assert knowledge.all.trust == {"here": is_trusted}
