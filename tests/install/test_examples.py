from pathlib import Path

import pytest
from support.scripts import overlap

ROOT = Path(__file__).parents[2]
OPTIONS = {"no_edit.py": ["--prefetch", "POST */chat/completions"]}


@pytest.mark.parametrize("example", sorted((ROOT / "examples").glob("*.py")), ids=lambda path: path.name)
@pytest.mark.no_stalls
def test_an_example_is_right_and_overlaps_its_calls(scripts, example):
    outcome = scripts.same(example, options=OPTIONS.get(example.name, []), together=3)
    assert outcome.code == 0 and outcome.stdout and "STALE" not in outcome.stdout
    assert overlap(scripts.calls(outcome, "ask")) >= 3


def test_the_demo_shows_both_times_and_compares_the_outputs(scripts):
    outcome = scripts.plain(
        ROOT / "scripts" / "demo.py", scripts.write("import agent_tools\nprint(agent_tools.ask(''))")
    )
    *_, plain, ahead, verdict = outcome.stdout.splitlines()
    assert (outcome.code, verdict) == (0, "The outputs are equal."), outcome.stderr
    assert plain.startswith("plain Python") and ahead.startswith("lookahead")


def test_the_demo_notices_a_difference(scripts):
    outcome = scripts.plain(ROOT / "scripts" / "demo.py", scripts.write("import os; print(os.getpid())"))
    assert outcome.code == 1 and "DIFFER" in outcome.stderr
