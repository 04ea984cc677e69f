"""A loop or a transaction on a SQLite file that a crash cuts short goes on rightly, or parks."""

import sqlite3
from contextlib import closing

import pytest

HEAD = """
import sqlite3
db = sqlite3.connect("jobs.db")
pause = tool(lambda: None)
"""
LOOP = """
for row in db.execute({query!r}):
    tool(note)(row[-1])
    {change}
    pause()
    crash(row[-1])
"""
DONE = 'db.execute("update jobs set done = 1 where item = ?", row[-1:]), db.commit()'


def change(attempts, script):
    with closing(sqlite3.connect(attempts.cwd / "jobs.db")) as db:
        db.executescript(script)


@pytest.fixture(autouse=True)
def jobs(attempts):
    rows = ", ".join(f"({n}, 'kind {n // 5}', 'item {n}', 0)" for n in range(10))
    change(attempts, f"create table jobs (id integer primary key, kind, item, done); insert into jobs values {rows}")


@pytest.mark.parametrize(
    ("query", "marks"),
    [
        ("select kind, item from jobs where not done", DONE),
        ("select done, id, item from jobs", DONE),
        ("select kind, item from jobs", "pass"),
    ],
)
def test_a_loop_gets_each_row_once(attempts, query, marks):
    attempts.write(HEAD + LOOP.format(query=query, change=marks))
    attempts.crash("item 2")
    attempts.finish()
    assert attempts.notes() == [f"item {n}" for n in range(10)]


def test_a_loop_over_equal_rows_goes_on_if_it_writes_only_to_another_table(attempts):
    writes = 'db.execute("insert into log values (1)"), db.commit()'
    change(attempts, "create table log (n)")
    attempts.write(HEAD + LOOP.format(query="select kind from jobs where not done", change=writes))
    attempts.crash("kind 0")
    attempts.finish()
    assert attempts.notes() == ["kind 0"] * 5 + ["kind 1"] * 5


def test_a_transaction_that_read_back_a_default_of_chance_goes_on(attempts):
    change(attempts, "create table log (n, drawn default (random()))")
    steps = "db.execute('insert into log (n) values (1)'), db.execute('select * from log').fetchall()"
    attempts.write(f"{HEAD}{steps}\npause(), crash(), db.commit()")
    attempts.crash()
    attempts.finish()


def test_a_function_that_changes_nothing_may_be_called_any_number_of_times(attempts):
    query = "db.execute('select sum(size(zeroblob(10000000 + id))) from jobs').fetchall()"
    attempts.write(f"{HEAD}db.create_function('size', 1, len)\n{query}\npause(), crash()")
    attempts.crash()
    attempts.finish()


def test_a_loop_whose_rows_now_come_in_another_order_parks(attempts):
    attempts.write(HEAD + LOOP.format(query="select kind, item from jobs order by kind, id", change="pass"))
    attempts.crash("item 2")
    change(attempts, "update jobs set id = -id")
    assert "rows have changed" in attempts.park() and len(attempts.notes()) == 3


@pytest.mark.parametrize(("other", "code", "total"), [("", 0, 1), ("update jobs set done = 5", 75, 5)])
def test_a_transaction_goes_on_only_if_what_it_read_still_holds(attempts, other, code, total):
    attempts.write(
        HEAD
        + """
db.execute("begin immediate")
(done,) = db.execute("select done from jobs where id = 0").fetchone()
pause(), crash()
db.execute("update jobs set done = ?", [done + 1]), db.commit()
"""
    )
    attempts.crash()
    change(attempts, other)
    assert attempts.run().code == code
    with closing(sqlite3.connect(attempts.cwd / "jobs.db")) as db:
        assert db.execute("select distinct done from jobs").fetchall() == [(total,)]


def test_the_scripts_functions_are_called_for_statements_that_are_left_out(attempts):
    attempts.write(
        HEAD
        + """
seen = []
db.create_function("see", 1, lambda value: (seen.append(value), pause())[1])
db.execute("update jobs set done = see(id) where id < 2"), db.commit()
list(db.execute("select see(item) from jobs where id > 7"))
pause(), crash()
print(seen)
"""
    )
    attempts.crash()
    assert attempts.finish() == "[0, 1, 'item 8', 'item 9']\n"
