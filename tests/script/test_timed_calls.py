"""A script that times its own calls is told, once, that the early ones look instant."""

import pytest

# The first calls are held until all four have come, so three of them have begun early.
SCRIPT = """
import time
from agent_tools import ask

began = time.monotonic()
for number in range(4):
    BEFORE
    answer = ask(f"Question {number}")
    AFTER
print(time.monotonic() - began > 0)
"""


@pytest.mark.parametrize(
    ("before", "after", "times"),
    [("start = time.perf_counter()", "seconds = time.perf_counter() - start", 1), ("", "", 0)],
    ids=["each call", "the whole run"],
)
def test_it_is_told_once(scripts, before, after, times):
    scripts.changes["agent.relay"] = "_HEAD_START = 1e-9"
    outcome = scripts.ahead(scripts.write(SCRIPT.replace("BEFORE", before).replace("AFTER", after)), together=4)
    assert outcome.stdout == "True\n", outcome.stderr
    assert outcome.stderr.count("look instant") == times
