"""How much work the runtime adds where there is nothing to overlap. It is counted in function calls, and not timed."""

import pytest

SCRIPT = """
import datetime, pathlib, sqlite3, subprocess, sys, uuid

db = sqlite3.connect("rows.db")
db.execute("create table seen (id)")
STEPS = {
    "files": lambda n: pathlib.Path(f"{n}.txt").write_text("a line"),
    "sqlite": lambda n: db.execute("insert into seen values (?)", (n,)),
    "clocks": lambda n: (uuid.uuid4(), datetime.datetime.now()),
    "commands": lambda n: subprocess.run(["true"], check=True),
}
calls = []
for n in range(400):
    calls.append(0)
    sys.setprofile(lambda frame, event, _: calls.append(calls.pop() + (event in ("call", "c_call"))))
    STEPS[sys.argv[1]](n)
    sys.setprofile(None)
print(min(calls[20:60]), min(calls[-40:]))
"""
KINDS = "files", "sqlite", "clocks", "commands"


def work(outcome):
    """The least calls for a step near the start, and for one near the end."""
    if outcome.code:
        raise RuntimeError(outcome.stderr)
    return tuple(map(int, outcome.stdout.split()))


@pytest.mark.parametrize("kind", KINDS)
def test_the_work_for_a_step_does_not_grow_with_the_run(scripts, kind):
    early, late = work(scripts.ahead(scripts.write(SCRIPT), kind))
    assert late < 2 * early


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each step is recorded before the script goes on")
@pytest.mark.parametrize("kind", KINDS)
def test_a_step_takes_at_most_5_percent_more_work_than_under_python(scripts, kind):
    script = scripts.write(SCRIPT)
    assert work(scripts.ahead(script, kind))[1] <= 1.05 * work(scripts.plain(script, kind))[1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the runtime has to be loaded before the script starts")
def test_start_up_loads_at_most_5_percent_more_than_python(scripts):
    script = scripts.write("import sys\nprint(len(sys.modules), 0)")
    assert work(scripts.ahead(script))[0] <= 1.05 * work(scripts.plain(script))[0]
