"""A loop or a transaction on a SQLite file that a crash cuts short goes on rightly, or parks."""

import shutil
import sqlite3
from contextlib import closing

import pytest

from lookahead.script.files import signals
from lookahead.script.files.databases import own_statements

from .test_files_proof import await_end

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


@pytest.mark.parametrize(
    ("default", "other", "code"),
    [
        ("strftime('%Y-%m-%d %H:%M:%f')", "", 0),
        ("julianday()", "", 0),
        ("random()", "", 75),
        ("current_timestamp", "update jobs set done = 5", 75),
    ],
)
def test_a_transaction_may_draw_the_time_again_and_nothing_else_may_differ(attempts, default, other, code):
    change(attempts, f"create table log (n, drawn default ({default}))")
    steps = "db.execute('insert into log (n) values (1)'), db.execute('select * from log, jobs').fetchall()"
    attempts.write(f"{HEAD}{steps}\npause(), crash(), db.commit()")
    attempts.crash(), await_end(attempts)
    change(attempts, other)
    assert attempts.run().code == code


@pytest.mark.parametrize("clock", ["julianday()", "strftime('%Y-%m-%d %H:%M:%f', 'now')"])
@pytest.mark.parametrize("trust", ["on", "off"])
def test_a_transaction_that_is_run_again_stores_the_time_that_the_script_was_given(attempts, clock, trust):
    change(attempts, f"create table log (n, drawn default ({clock}))")
    query = "db.execute('select * from log').fetchall()"
    insert = "db.execute('insert into log (n) values (1)')"
    steps = f"db.execute('pragma trusted_schema = {trust}'), {insert}\nrows = {query}\n"
    steps += f"pause(), crash(), pause(), crash('again'), {insert}, db.commit()"
    attempts.write(f"{HEAD}{steps}\nold, new = {query}\nprint(rows == [old], new > old)")
    attempts.crash()
    if trust == "off":  # SQLite would refuse a clock of Python's.
        assert "may store a later time" in attempts.park()
    else:
        attempts.crash("again")
        assert attempts.finish() == "True True\n"


def each(query, change, last=2):
    return f"""
for at, row in enumerate(db.execute({query})):
    print(row), db.execute({change}), db.commit(), pause(), at == {last} and crash()
"""


MARKS_DONE = '"update jobs set done = 1 where id = ?", row[:1]'
ADDS = '"insert into jobs (item) select ? where (select count(*) from jobs) < 20", ["z"]'
LIKE_PYTHON = {
    "a limit": each('"select id from jobs where not done limit 5"', MARKS_DONE),
    "a limit that is a parameter": each('"select id from jobs where done = ? limit ?", [0, 5]', MARKS_DONE),
    "a sorted loop that inserts": each('"select id, item from jobs order by item"', ADDS),
    "a sorted loop that updates": each(
        '"select id, done from jobs order by item"', '"update jobs set done = done + 1"'
    ),
    "an insert at a loop's last row": each('"select id from jobs where id > 8"', ADDS, 0),
    "a sorted query in pieces": """
cursor = db.execute("select id from jobs order by item desc")
print(cursor.fetchone(), cursor.fetchmany(3)), pause(), crash()
print(cursor.fetchmany(4), cursor.fetchmany(4), cursor.fetchall(), cursor.fetchone())
""",
    "the lock of a sorted query": """
(cursor := db.execute("select id from jobs order by item")).fetchone()
for _ in "open", "closed":
    try:
        sqlite3.connect("jobs.db", timeout=0).executescript("update jobs set done = done + 1")
    except sqlite3.OperationalError as error:
        print(error)
    cursor.close()
pause(), crash()
""",
    "no lock on the main file for a sorted query of another": """
db.executescript("create temp table few (n); insert into few values (1), (2), (3)"), pause(), crash()
for row in db.execute("select n from few order by -n"):
    sqlite3.connect("jobs.db", timeout=0).executescript("update jobs set done = done + 1")
""",
    "groups are computed in their turn": """
pause(), crash(), db.create_function("show", 1, lambda n: print(n) or 1 // (n - 3))
try:
    for row in db.execute("select show(min(id)) from jobs group by item"):
        print(row)
except sqlite3.OperationalError as error:
    print(error)
""",
    "an error after the first sorted row": """
pause(), crash()
sqlite3.register_converter("stop", lambda data: data == b"4" and other.interrupt())
other = sqlite3.connect("jobs.db", detect_types=sqlite3.PARSE_COLNAMES)
try:
    for row in other.execute('select id as "id [stop]" from jobs order by item'):
        print(row)
except sqlite3.OperationalError as error:
    print(error)
""",
    "a transaction that has read the clock and chance": """
db.execute("create table log (n, at default (julianday()))"), db.execute("insert into log (n) values (1)")
db.execute("select at from log").fetchall(), db.execute("select id from jobs order by random()").fetchall()
pause(), crash()
""",
    "named values of other kinds": """
import collections
db.execute("insert into jobs (kind, item) values (:a, :b)", collections.Counter("aaa")), pause(), crash()
""",
    "a blob that is only read": """
print(db.blobopen("jobs", "item", 1).read()), pause(), crash(), print(*db.execute("select 'changes()'"))
""",
    "the first row of a large sorted query, many times": """
db.executemany("insert into jobs (item) values (?)", [("x" * 2000,)] * 5000)
for n in range(20):
    job = db.execute("select id, item from jobs where done is null order by item, id").fetchone()
    db.execute("update jobs set done = 1 where id = ?", job[:1]), db.commit()
pause(), crash(), db.execute("update jobs set item = 0")
""",
    "a sorted loop after a look at its first row": 'db.execute("select id, done from jobs order by item").fetchone()'
    + each('"select id, done from jobs order by item"', '"update jobs set done = done + 1"'),
    "a loop over groups that sets another column": each('"select min(id), item from jobs group by item"', MARKS_DONE),
    "a function in an open transaction": """
numbers = iter(range(99))
db.create_function("next", 0, lambda: next(numbers))
db.execute("update jobs set done = next()"), pause(), crash(), db.execute("insert into jobs (done) values (next())")
""",
    "a function in a loop": 'db.create_function("show", 1, lambda _, all=iter(range(99)): next(all))'
    + each('"select id, show(id) from jobs"', MARKS_DONE),
    "values that change afterwards": """
sqlite3.register_adapter(list, repr)
history, buffer = [], bytearray(1)
for n in range(2):
    history.append(n), buffer.append(n), db.execute("insert into jobs (kind, item) values (?, ?)", (history, buffer))
    db.executemany("insert into jobs (kind) values (:kind)", [{"kind": history}])
pause(), crash()
""",
    "an iterator that goes on after an error": """
rows = iter([(11,), (1,), (12,)])
for _ in range(2):
    try:
        db.executemany("insert into jobs (id) values (?)", rows)
    except sqlite3.IntegrityError:
        pause(), crash()
""",
    "an iterator that fails": """
try:
    db.executemany("insert into jobs (id) values (?)", ([int(text)] for text in ["11", "12", "none"]))
except ValueError as error:
    print(error), pause(), crash()
""",
    "the last row's id": """
db.execute("insert into jobs (item) values (0)"), db.commit(), pause(), crash(), db.execute("select 1")
db.execute("insert into jobs (item) values (last_insert_rowid())"), print(db.total_changes)
""",
    "the last row's id in an open transaction": """
db.execute("insert into jobs (item) values (0)"), db.commit()
db.execute("insert into jobs (item) values (last_insert_rowid())"), pause(), crash()
""",
    "a script that leaves a transaction open": """
db.executescript("begin; update jobs set done = done + 1; commit; begin; insert into jobs (id) values (11);")
pause(), crash()
""",
    "a savepoint in a temporary table": """
db.execute("create temp table staged (n)"), db.execute("insert into staged values (11)"), db.execute("savepoint one")
db.execute("insert into staged values (12)"), db.execute("rollback to one"), db.commit(), pause(), crash()
db.execute("insert into jobs (id) select n from staged")
""",
    "a version that is set by a call": """
db.execute("pragma user_version(1)"), db.execute("pragma user_version = 2"), pause(), crash()
print(db.execute("pragma user_version").fetchall())
""",
    "functions of its own, and a schema that is not trusted": """
(one := sqlite3.connect(":memory:")).create_function("random", 0, lambda: 4), print(*one.execute("select random()"))
(other := sqlite3.connect(":memory:")).execute("pragma trusted_schema = off")
pause(), crash()
other.execute("create table log (n, at default current_date)"), other.execute("insert into log (n) values (1)")
""",
    "a trace callback": """
pause(), crash()
db.set_trace_callback(print), db.execute("create temp table seen (n)"), db.execute("delete from jobs where id = ?", [1])
db.commit(), db.executemany("insert into jobs (item) values (?)", "ab")
print(*db.execute("select id from jobs order by item"), *db.execute("select last_insert_rowid()"))
""",
    "an authorizer": """
pause(), crash()
db.set_authorizer(lambda *asked: print(asked) or 0), db.execute("select id from jobs order by item").fetchone()
""",
    "an authorizer that has refused a statement of an open transaction": """
db.execute("update jobs set done = 1"), db.set_authorizer(lambda *_: sqlite3.SQLITE_DENY)
try:
    db.execute("delete from jobs")
except sqlite3.DatabaseError as error:
    print(error), db.set_authorizer(None), pause(), crash()
""",
    "a progress handler": """
pause(), crash(), db.set_progress_handler(lambda: print(end="."), 1)
for row in db.execute("select id from jobs order by item"):
    print(row)
""",
    "changes by triggers and scripts": """
db.executescript("create table log (n); create trigger see after update on jobs begin insert into log values (1); end")
db.executescript("insert into log values (1), (2); create temp table few (n); insert into few values (1)")
db.execute("update jobs set done = 1"), db.commit(), db.execute("update jobs set done = 2"), print(db.total_changes)
pause(), crash(), db.execute("delete from log"), print(db.total_changes)
""",
    "values with no checksum": """
import datetime
db.executemany("insert into jobs (kind, item) values (?, ?)", ((n, datetime.date(2020, 1, n)) for n in (1, 2)))
db.execute("update jobs set done = ? where ? returning id", (datetime.date(2020, 1, 1), os.getpid())).fetchall()
db.executemany("insert into jobs (item) values (?)", []), db.commit(), pause(), crash()
""",
    "values in arrays": """
import numpy
db.executemany("insert into jobs (kind, item) values (?, ?)", numpy.array([[1.5, 2], [3, 4]]))
db.execute("insert into jobs (kind, item) values (?, ?)", numpy.array(["a", 1], dtype=object))
print(db.execute("select ?, ?", numpy.array([1.5, 2])).fetchall()), pause(), crash()
""",
    "a pragma that did nothing": """
db.execute("delete from jobs"), db.execute("pragma foreign_keys = on"), db.commit(), pause(), crash()
print(db.execute("pragma foreign_keys").fetchall())
""",
}


@pytest.mark.parametrize("name", LIKE_PYTHON)
def test_a_resume_has_the_output_and_rows_of_plain_python(attempts, tmp_path, name):
    attempts.write(f"{HEAD}{LIKE_PYTHON[name]}db.commit(), print(db.execute('select * from jobs').fetchall())")
    plain = attempts.scripts.plain(attempts.path, cwd=shutil.copytree(attempts.cwd, tmp_path / "plain"))
    attempts.crash()
    assert (plain.code, attempts.finish()) == (0, plain.stdout)


@pytest.mark.parametrize(
    "statement",
    [
        "executemany(ADD, ([n] for n in range(count)))",
        "executemany(ADD, [[n] for n in range(count - 1)])",
        "executemany(ADD, [[datetime.date(2020, 1, count)]])",
        "execute(ADD, [datetime.date(2020, 1, count)])",
        "execute(ADD + ' returning id', [count]).fetchall()",
    ],
)
def test_a_statement_is_not_left_out_if_it_now_writes_other_values(attempts, statement):
    head = "import datetime\nADD, count = 'insert into jobs (item) values (?)', 1 if 'CRASH' in os.environ else 2\n"
    attempts.write(f"{HEAD}{head}db.{statement}, db.commit(), pause(), crash()")
    attempts.crash()
    assert "other values" in attempts.park()


def test_what_a_task_commits_as_ctrl_c_cancels_it_is_taken_back(attempts):
    source = """
import asyncio

async def main():
    rows = []
    try:
        for n in range(4):
            rows.append([n]), pause()
            if n == 1 and "STOP" in os.environ:
                signal.raise_signal(signal.SIGINT)
            await asyncio.sleep(0)
    finally:
        db.executemany("insert into jobs (item) values (?)", iter(rows)), db.commit()

signal.signal(signal.SIGINT, signal.default_int_handler), asyncio.run(main())
print(*db.execute("select item from jobs where done is null"))
"""
    attempts.write(HEAD + source)
    assert "KeyboardInterrupt" in attempts.run(env={"STOP": ""}).stderr
    assert attempts.finish() == "(0,) (1,) (2,) (3,)\n"


@pytest.mark.parametrize(("between", "code"), [("pass", 0), ("other_writer()", 75)])
def test_a_clean_up_on_several_connections_is_taken_back_unless_another_has_come_between(attempts, between, code):
    source = f"""
import threading

def add(item):
    with sqlite3.connect("jobs.db") as own:
        own.execute("insert into jobs (item) values (?)", [item])

def other_writer():
    (thread := threading.Thread(target=lambda: _sqlite3.connect("jobs.db").executescript("delete from jobs"))).start()
    thread.join()

import _sqlite3
signal.signal(signal.SIGINT, signal.default_int_handler)
try:
    pause(), "STOP" in os.environ and signal.raise_signal(signal.SIGINT), pause()
finally:
    add("one")
    {between}
    add("two")
print(*db.execute("select item from jobs where done is null"))
"""
    attempts.write(HEAD + source)
    assert "KeyboardInterrupt" in attempts.run(env={"STOP": ""}).stderr
    assert attempts.run()[:2] == (code, "" if code else "('one',) ('two',)\n")


def test_a_connection_does_not_go_on_with_another_file_to_which_its_link_now_leads(attempts):
    steps = "db = sqlite3.connect('latest'); pause(), crash(), db.execute('delete from jobs'), db.commit()"
    attempts.write(HEAD + steps)
    (link := attempts.cwd / "latest").symlink_to("jobs.db")
    attempts.crash()
    link.unlink(), link.symlink_to(shutil.copy(attempts.cwd / "jobs.db", attempts.cwd / "other.db"))
    assert "had led" in attempts.park()


@pytest.mark.parametrize("commit", ["own.execute('commit')", "own.commit()"])
def test_a_thread_that_has_committed_as_it_was_stopped_commits_its_later_rows_too(attempts, commit):
    source = f"""
import threading
stop, heard = [], threading.Lock()
heard.acquire(), signal.signal(signal.SIGTERM, lambda *_: (stop.append(1), heard.release()))

def work():
    own = sqlite3.connect("jobs.db")
    for n in "012":
        if not stop:
            tool(note)(n), own.execute("insert into jobs (item) values (?)", n)
        if os.environ.get("STOP") == n:
            signal.pthread_kill(threading.main_thread().ident, signal.SIGTERM), heard.acquire()
    {commit}, own.close()

(thread := threading.Thread(target=work)).start()
while thread.is_alive():
    thread.join(0.01)
sys.exit(1) if stop else print(*db.execute("select item from jobs where done is null"))
"""
    attempts.write(HEAD + source)
    assert attempts.run(env={"STOP": "0"}).code == 1
    assert "[commit-at-stop]" in attempts.park()
    assert attempts.settle("--not-done", env={"STOP": "1"}).code == 1
    assert "[commit-at-stop]" in attempts.park()
    assert attempts.settle("--not-done").stdout == "('0',) ('1',) ('2',)\n"


def test_a_loop_over_groups_parks_rather_than_show_its_own_updates(attempts):
    attempts.write(HEAD + each('"select item, sum(done) from jobs group by item"', '"update jobs set done = done + 1"'))
    attempts.crash()
    assert "rows have changed" in attempts.park()


LOST_STATE = {
    "temporary table": "create temp table seen (n); create temp trigger see after update on jobs begin"
    " insert into seen values (1); end; update jobs set done = 1",
    "the same transaction": "create temp table moved (n); begin; insert into moved select id from jobs;"
    " delete from jobs; commit",
    "random values": "create temp table sample as select id from jobs order by random() limit 3",
    "count the changes": "db.execute('delete from jobs'), db.commit()",
    "open a blob": "db.blobopen('jobs', 'item', 1).write(b'new')",
}


@pytest.mark.parametrize("words", LOST_STATE)
def test_state_of_a_connection_that_cannot_be_restored_parks(attempts, words):
    steps = f"db.executescript({LOST_STATE[words]!r})" if "temp" in LOST_STATE[words] else LOST_STATE[words]
    attempts.write(f"{HEAD}{steps}, pause(), crash(), db.execute('select changes()')")
    attempts.crash()
    assert ("a temporary table" if "temp" in LOST_STATE[words] else words) in attempts.park()


def test_a_function_that_changes_nothing_may_be_called_any_number_of_times(attempts):
    query = "db.execute('select sum(size(zeroblob(10000000 + id))) from jobs').fetchall()"
    attempts.write(f"{HEAD}db.create_function('size', 1, len)\n{query}\npause(), crash()")
    attempts.crash()
    attempts.finish()


def test_a_loop_whose_rows_now_come_in_another_order_parks(attempts):
    attempts.write(HEAD + LOOP.format(query="select kind, item from jobs order by id", change="pass"))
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


@pytest.mark.parametrize(("last", "code"), [("execute('select * from jobs')", 75), ("rollback()", 0)])
def test_a_reader_is_not_shown_what_the_run_committed_after_its_snapshot(attempts, last, code):
    source = f"""
db.execute("pragma journal_mode = wal"), (reader := sqlite3.connect("jobs.db")).execute("begin")
reader.execute("select count(*) from sqlite_master").fetchall(), db.execute("delete from jobs"), db.commit()
pause(), crash(), reader.{last}
"""
    attempts.write(HEAD + source)
    attempts.crash()
    assert attempts.run().code == code


@pytest.mark.parametrize(
    ("where", "code"),
    [
        ('"id = ?", row[:1]', 0),
        ('"id = :id and not done", {"id": row[0]}', 0),
        ('"id = ?", [at]', 75),
        ('"id = ? or id = 0", row[:1]', 75),
    ],
)
def test_a_long_sorted_loop_goes_on_if_it_has_set_only_rows_that_it_has_had(attempts, where, code):
    source = f"""
db.executemany("insert into jobs values (?, 0, 0, 0)", zip(range(10, 10_010))), db.commit()
done = 0
for at, row in enumerate(db.execute("select * from jobs order by -id")):
    done += row[-1]
    if at < 2:
        db.execute("update jobs set done = 1 where " + {where}), db.execute("insert into log values (1)")
        db.commit(), pause(), crash()
print(at, done)
"""
    change(attempts, "create table log (n)")
    attempts.write(HEAD + source)
    attempts.crash()
    outcome = attempts.run()
    assert (outcome.code, outcome.stdout) == (code, "" if code else "10009 0\n"), outcome.stderr


@pytest.mark.parametrize(
    "drawing",
    [
        'memory.execute("select julianday()").fetchall()',
        'memory.execute("select julianday(?)", ["now"]).fetchall()',
        'memory.execute("select strftime(:form, :at)", {"form": "%f", "at": "NOW"}).fetchall()',
        'memory.execute("select strftime(?)", ["%f"]).fetchall()',
        '(db.execute("create table log (at default (random()))"), db.backup(memory))[1], '
        'memory.execute("insert into log default values returning at").fetchall()',
    ],
)
def test_a_database_in_memory_draws_the_same_again(attempts, drawing):
    memory = 'memory = sqlite3.connect(":memory:")'
    attempts.write(f"{HEAD}{memory}\nprint({drawing}, flush=True), os.system('true'), crash()")
    assert attempts.crash().stdout == attempts.finish()


STOPPED = """
signal.signal(signal.SIGINT, signal.default_int_handler)
db.isolation_level = None
try:
    db.execute("begin")
    for n in "012":
        db.execute("insert into jobs (item) values (?)", n), pause(), crash(n)
        if os.environ.get("STOP") == n:
            signal.raise_signal(signal.SIGINT)
finally:
    db.execute("commit")
print(*db.execute("select item from jobs where done is null"))
"""


@pytest.mark.parametrize("crashes", ["", "1"])
@pytest.mark.parametrize(("begin", "end"), [("begin", "commit"), ("savepoint one", "release one")])
def test_a_transaction_that_ctrl_c_committed_is_open_again_on_a_resume(attempts, crashes, begin, end):
    attempts.write(HEAD + STOPPED.replace("begin", begin).replace("commit", end))
    assert attempts.run(env={"STOP": "0"}).code == -2
    for place in crashes:
        attempts.crash(place)
    assert attempts.finish() == "('0',) ('1',) ('2',)\n"


def test_ctrl_c_during_replay_does_not_commit_a_part_of_an_open_transaction(attempts):
    attempts.write(HEAD + STOPPED)
    attempts.crash("2")
    assert "a part of a transaction" in attempts.run(env={"STOP": "0"}).stderr
    assert attempts.finish() == "('0',) ('1',) ('2',)\n"


@pytest.mark.parametrize("other", ["db.execute('select 1').fetchall()", "add('a'), db.commit()", "add('a')"])
def test_an_open_transaction_outlasts_an_earlier_statement_that_replay_comes_to_late(attempts, other):
    source = f"""
import threading
db, done = sqlite3.connect("jobs.db", check_same_thread=False), []
def add(item):
    db.execute("insert into jobs (item) values (?)", item)
def in_turn(number, act):
    while len(done) != (number if "CRASH" in os.environ else 1 - number):
        pass
    act(), done.append(1)
acts = lambda: ({other}), lambda: add("b")
threads = [threading.Thread(target=in_turn, args=pair) for pair in enumerate(acts)]
[one.start() for one in threads], [one.join() for one in threads], pause(), crash(), db.commit()
print(*sqlite3.connect("jobs.db").execute("select count(*) from jobs where item = 'b'"))
"""
    attempts.write(HEAD + source)
    attempts.crash()
    assert attempts.finish() == "(1,)\n"


def test_a_new_commit_does_not_pass_for_that_of_rows_that_a_thread_has_yet_to_replay(attempts):
    source = """
import threading
db = sqlite3.connect("jobs.db", check_same_thread=False)
add = lambda item: db.execute("insert into jobs (item) values (?)", item)
add("a"), "CRASH" in os.environ or db.commit()
(thread := threading.Thread(target=add, args="b")).start(), thread.join()
if "CRASH" in os.environ:
    open("mark", "w").close(), crash()
open("mark", "w").close(), db.commit()
print(*sqlite3.connect("jobs.db").execute("select item from jobs where done is null"))
"""
    attempts.write(HEAD + source)
    attempts.crash()
    assert attempts.finish() == "('a',) ('b',)\n"


@pytest.mark.parametrize(
    ("late", "code"), [("add('b')", 0), ("db.execute('select 1')", 0), ("add('b'), db.commit()", 75)]
)
def test_a_rollback_at_ctrl_c_is_not_final_because_a_worker_used_the_connection_later(attempts, late, code):
    source = f"""
import threading
signal.signal(signal.SIGINT, signal.default_int_handler)
db, go = sqlite3.connect("jobs.db", check_same_thread=False), []
add = lambda item: db.execute("insert into jobs (item) values (?)", item)
def work():
    while not go:
        pass
    {late}, open("mark", "w").close()
(thread := threading.Thread(target=work)).start()
try:
    with db:
        add("a"), pause(), "STOP" in os.environ and signal.raise_signal(signal.SIGINT)
        go.append(1), thread.join()
finally:
    go.append(1)
print(*sqlite3.connect("jobs.db").execute("select item from jobs where done is null"))
"""
    attempts.write(HEAD + source)
    assert attempts.run(env={"STOP": ""}).code == -2
    assert attempts.run()[:2] == (code, "" if code else "('a',) ('b',)\n" if "add" in late else "('a',)\n")


@pytest.mark.parametrize("rows", ["list", "iter"])
def test_a_threads_insert_just_after_anothers_commit_is_not_taken_for_committed(attempts, rows):
    """The main thread is held up between its commit and the note of that."""
    source = f"""
import _thread, select, threading
db = sqlite3.connect("jobs.db", check_same_thread=False)
add = lambda item: db.executemany("insert into jobs (item) values (?)", {rows}(item))
thread, may_add = threading.Thread(target=lambda: [may_add.acquire(), add("b")]), _thread.RLock()
def hold_up(frame, event, _):
    if event == "call" and frame.f_code.co_name == "_end" and "is_committed" in frame.f_locals:
        sys.setprofile(None), may_add.release(), select.select([], [], [], 0.05)
may_add.acquire(), thread.start(), add("a")
"CRASH" in os.environ and sys.setprofile(hold_up)
db.commit(), "CRASH" in os.environ or may_add.release(), thread.join(), pause(), crash(), db.commit()
print(*sqlite3.connect("jobs.db").execute("select item from jobs where done is null"))
"""
    attempts.write(HEAD + source)
    attempts.crash()
    assert attempts.finish() == "('a',) ('b',)\n"


def test_a_commit_is_not_left_out_for_the_note_of_one_that_replay_has_passed_by(attempts):
    source = """
import threading
db = sqlite3.connect("jobs.db", check_same_thread=False)
def add(item):
    insert = "insert into jobs (item) values (?)"
    (thread := threading.Thread(target=db.execute, args=(insert, item))).start(), thread.join()
add("a"), "CRASH" in os.environ and db.commit()  # As if it had found nothing to commit yet.
add("b"), open("mark", "w").close(), crash(), db.commit(), db.close()
"""
    attempts.write(HEAD + source)
    attempts.crash(), attempts.finish()
    with closing(sqlite3.connect(attempts.cwd / "jobs.db")) as db:
        assert db.execute("select item from jobs where done is null").fetchall() == [("a",), ("b",)]


def test_ctrl_c_during_a_query_of_the_runtimes_own_waits_for_its_end():
    with pytest.raises(TypeError) as caught:
        own_statements.ask(None, "select 1")
    assert signals._is_busy(caught.tb.tb_next.tb_frame)


@pytest.mark.parametrize("crashes", ["", "1"])
@pytest.mark.parametrize("undo", ["db.rollback()", "db.close()", "db.execute('rollback to one'), db.commit()", "db"])
def test_rows_that_ctrl_c_has_committed_are_gone_if_the_resumed_script_discards_them(attempts, undo, crashes):
    source = STOPPED.replace('"begin")', '"begin"), db.execute("savepoint one")')
    attempts.write(HEAD + source.replace("finally:", f"    {undo}, os._exit(0)\nfinally:"))
    assert attempts.run(env={"STOP": "0"}).code == -2
    for place in crashes:
        attempts.crash(place)
    attempts.finish()
    with closing(sqlite3.connect(attempts.cwd / "jobs.db")) as db:
        assert db.execute("select item from jobs where done is null").fetchall() == []


@pytest.mark.parametrize("undo", ["db.rollback()", "db.close()", "db.execute('rollback to one')"])
@pytest.mark.parametrize("crashes", ["", "1", "12"])
def test_a_resume_parks_before_it_discards_a_transaction_that_a_failure_has_partly_committed(attempts, undo, crashes):
    source = STOPPED.replace('"begin")', '"begin"), db.execute("savepoint one")')
    source = source.replace("signal.raise_signal(signal.SIGINT)", "raise ValueError")
    attempts.write(HEAD + source.replace("finally:", f"    {undo}, os._exit(0)\nfinally:"))
    assert attempts.run(env={"STOP": "0"}).code == 1
    for place in crashes:
        attempts.crash(place)
    assert "had committed as it stopped" in attempts.park()


def test_a_second_ctrl_c_before_replay_has_come_to_the_rolled_back_rows_parks_nothing(attempts):
    source = """
import threading
signal.signal(signal.SIGINT, signal.default_int_handler)
db = sqlite3.connect("jobs.db", check_same_thread=False)
add = lambda item: db.execute("insert into jobs (item) values (?)", item)
touched = [os.environ["NOTES"]] * len(os.environ.get("STOP", ""))  # A new change follows the insert at each stop.
def work():
    (thread := threading.Thread(target=lambda: (add("b"), *map(os.utime, touched)))).start(), thread.join()
try:
    with db:
        os.environ.get("STOP") == "early" and signal.raise_signal(signal.SIGINT)
        add("a"), "STOP" in os.environ and signal.raise_signal(signal.SIGINT), work()
except KeyboardInterrupt:
    work()
    raise
print(*db.execute("select item from jobs where done is null"))
"""
    attempts.write(HEAD + source)
    assert [attempts.run(env={"STOP": when}).code for when in ("late", "early")] == [-2, -2]
    assert attempts.finish() == "('a',) ('b',)\n"
