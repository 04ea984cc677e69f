"""A script dies of a SQLite statement's error, and is resumed after a mend."""

import sqlite3
from contextlib import closing

import pytest

HEAD = """
import sqlite3
from pathlib import Path
db, INSERT = sqlite3.connect("rows.db", isolation_level={!r}), "insert into t values (?)"
tool(note)(1)
n = int(Path("input").read_text()) if os.environ.get("FROM_FILE") else int(os.environ["N"])
"""
WRITES = {
    "execute": "db.execute(INSERT, [1]), db.execute(INSERT, [n])",
    "a list": "db.executemany(INSERT, [[1], [n]])",
    "a generator": "db.executemany(INSERT, ([one] for one in (1, n)))",
    "a generator that raises": "db.executemany(INSERT, ([range(9)[one]] for one in (1, n)))",
}
BAD, GOOD = {"N": "10"}, {"N": "2"}


def failed(attempts, source, isolation="", env=BAD):
    with closing(sqlite3.connect(attempts.cwd / "rows.db")) as db:
        db.execute("create table t (n check (n < 9))")
    attempts.write(HEAD.format(isolation) + source)
    assert attempts.run(env=env).code == 1


def rows(attempts):
    with closing(sqlite3.connect(attempts.cwd / "rows.db")) as db:
        return [n for (n,) in db.execute("select n from t")]


@pytest.mark.parametrize("name", WRITES)
def test_a_transaction_that_the_error_rolled_back_is_made_anew(attempts, name):
    failed(attempts, f"with db:\n    {WRITES[name]}")
    for _ in range(2):
        attempts.finish(env=GOOD)
        assert rows(attempts) == [1, 2] and attempts.notes() == ["1"]


def test_a_bad_input_that_was_read_before_the_rollback_can_be_put_right(attempts):
    (attempts.cwd / "input").write_text("10")
    failed(attempts, f"with db:\n    {WRITES['execute']}", env={"FROM_FILE": "1"})
    (attempts.cwd / "input").write_text("2")
    attempts.finish(env={"FROM_FILE": "1"})
    assert rows(attempts) == [1, 2]


def test_the_part_of_that_transaction_before_a_call_is_kept(attempts):
    failed(attempts, "with db:\n    db.execute(INSERT, [1]), tool(note)(2), db.execute(INSERT, [n])")
    attempts.finish(env=GOOD)
    assert rows(attempts) == [1, 2] and attempts.notes() == ["1", "2"]


@pytest.mark.parametrize("end", ["db.commit()", "tool(note)(2)"])
@pytest.mark.parametrize("name", WRITES)
def test_an_error_that_the_run_had_acted_on_is_not_given_for_other_values(attempts, name, end):
    failed(attempts, f"try:\n    {WRITES[name]}\nfinally:\n    {end}")
    assert attempts.run(env=BAD).code == 1
    outcome = attempts.run(env=GOOD)
    assert outcome.code == 75 and "now has other values" in outcome.stderr


def test_a_settlement_runs_it_with_those(attempts):
    failed(attempts, f"try:\n    {WRITES['execute']}\nfinally:\n    db.commit()")
    assert attempts.run(env=GOOD).code == 75
    assert attempts.settle("--not-done", env=GOOD).code == 0
    attempts.finish(env=GOOD)
    assert rows(attempts) == [1, 2]


SCRIPT = "db.executescript(f'insert into t values (1); insert into t values ({n})')"


@pytest.mark.parametrize("write", [*[*WRITES.values()][1:], SCRIPT], ids=[*[*WRITES][1:], "a script"])
def test_the_rows_that_a_failed_statement_had_committed_are_not_written_again(attempts, write):
    failed(attempts, write, isolation=None)
    assert (attempts.run(env=BAD).code, rows(attempts)) == (1, [1])
    assert (attempts.run(env=GOOD).code, rows(attempts)) == (75, [1])
    assert attempts.settle("--not-done", env=GOOD).code == 0
    assert rows(attempts)[-1] == 2


def test_nor_are_those_in_an_attached_database(attempts):
    source = """
db.execute("attach 'more.db' as more"), db.execute("create table more.u (n check (n < 9))")
db.execute("insert or fail into u values (1), (?)", [n])
"""
    failed(attempts, source, isolation=None)
    assert attempts.run(env=GOOD).code == 75


def test_a_failure_that_left_nothing_is_forgotten_after_many_commits(attempts):
    failed(attempts, "for one in *[1] * 40, n:\n    db.execute(INSERT, [one])", isolation=None)
    attempts.finish(env=GOOD)
    assert rows(attempts) == [1] * 40 + [2]


def test_a_mended_commit_parks_before_it_is_made_beside_the_old_one(attempts):
    failed(attempts, "db.execute(f'insert into t values (1 + 0 * {n})'), db.execute(INSERT, [n])", isolation=None)
    assert (attempts.run(env=GOOD).code, rows(attempts)) == (75, [1])


def test_a_statement_that_cannot_be_prepared_leaves_its_iterator_alone(attempts):
    source = """
values = iter([[1], [2]])
try:
    db.executemany("insert into missing values (?)", values)
except sqlite3.OperationalError:
    tool(note)(2), print([*values]), 1 / (n < 9)
"""
    failed(attempts, source)
    assert attempts.finish(env=GOOD) == "[[1], [2]]\n"
