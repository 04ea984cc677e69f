import json

import pytest

SOURCE = """
from agent_tools import ask, notify
for n in range(3):
    print(ask(f"question {n}", temperature=1), notify("a", str(n)), tool(note)(n), time.time())
sys.exit(3)
"""


def test_a_run_is_verified_with_no_call_sent(attempts):
    attempts.write(SOURCE)
    assert attempts.run().code == 3
    outcome = attempts.cli("verify", "r", "--json")
    assert json.loads(outcome.stdout) == {"run": "r", "verified": True, "calls": 9, "faults": []}
    assert (outcome.code, len(attempts.calls("ask")), len(attempts.calls("notify"))) == (0, 3, 3)
    assert attempts.notes() == ["0", "1", "2"]


@pytest.mark.parametrize(
    ("old", "new", "fault"),
    [
        ("question", "riddle", "diverged"),
        ("print(", "print(1, ", "line 1 of stdout"),
        ("exit(3)", "exit(4)", "exited with 3"),
        ("range(3)", "range(4)", "a call that the run did not"),
        ("sys.exit(3)", "tool(note)('more')", "a call that the run did not"),
    ],
)
def test_each_kind_of_difference_is_reported(attempts, old, new, fault):
    attempts.write(SOURCE)
    attempts.run()
    attempts.write(SOURCE.replace(old, new))
    outcome = attempts.cli("verify", "r")
    assert outcome.code == 1 and fault in outcome.stdout
    assert len(attempts.calls("ask")) == len(attempts.notes()) == 3


def test_an_unfinished_run_is_refused(attempts):
    attempts.write("crash()")
    attempts.crash()
    outcome = attempts.cli("verify", "r")
    assert outcome.code == 2 and "resume" in outcome.stderr
