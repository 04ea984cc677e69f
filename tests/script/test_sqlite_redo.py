"""A SQLite statement that a resume runs again gives what it gave, or the run parks before it changes anything."""

import shutil
import sqlite3
import sys
from contextlib import closing

import pytest

from .test_files_proof import await_end
from .test_sqlite_resume import HEAD, change, jobs  # noqa: F401

NOW = "strftime('%Y-%m-%d %H:%M:%f', 'now')"
RENAMES = "update jobs set item = 'other' where id = 1"


def dump(attempts, folder=None):
    with closing(sqlite3.connect((folder or attempts.cwd) / "jobs.db")) as db:
        return list(db.iterdump())


def make(*statements):
    return "".join("db.commit()\n" if one == "commit" else f"db.execute({one!r}).fetchall()\n" for one in statements)


MAY_DIFFER = {  # What comes before the crash, and whether that is right again if no other program writes meanwhile.
    "a copy in a temporary table": (make("create temp table few as select * from jobs"), True),
    "a copy in memory": (make("attach '' as m", "create table m.few as select * from jobs"), True),
    "a copy through a view": (
        make("create temp view v as select item from jobs", "create temp table few (n primary key) without rowid")
        + "db.executemany('insert into few select item from v limit :n', iter([{'n': 3}])), db.commit()\n",
        True,
    ),
    "a copy in an index": (
        make(
            "create virtual table temp.few using fts5(item)", *["insert into few select item from jobs"] * 2, "commit"
        ),
        True,
    ),
    "an open copy": (make("create temp table few (n)", "insert into few select item from jobs"), True),
    "an open copy in the file": (make("create table few (n)", "insert into few select item from jobs"), True),
    "an open update": (make("update jobs set item = 'mine' where id = 1"), True),
    "a snapshot": (make("pragma journal_mode = wal", "begin", "select count(*) from jobs"), True),
    "a blob": ("first = db.blobopen('jobs', 'item', 1, readonly=True).read()\n", True),
    "rows that cannot be saved": ("db.text_factory = memoryview\n" + make("select item from jobs"), True),
    "the time": (make(f"create temp table began as select {NOW}"), False),
    "a default": (
        make(f"create temp table few (n, at default ({NOW}))", "insert into few default values", "commit"),
        False,
    ),
}


@pytest.mark.parametrize(
    ("name", "is_harmless"), [(name, one) for name, (_, may) in MAY_DIFFER.items() for one in sorted({False, may})]
)
def test_what_the_script_has_not_seen_is_proved_or_parks(attempts, name, is_harmless):
    before, needs_writer = MAY_DIFFER[name]
    attempts.write(f"{HEAD}{before}pause(), crash()\n{make('insert into jobs (id) values (99)', 'commit')}")
    attempts.crash(), await_end(attempts)
    if is_harmless:
        attempts.finish()
    else:
        change(attempts, RENAMES * needs_writer)
        rows = dump(attempts)
        assert "--not-done" in attempts.park() and dump(attempts) == rows
        assert attempts.settle("--not-done").code == 0
    assert sum("(99," in line for line in dump(attempts)) == 1


def test_a_snapshot_does_not_show_what_a_command_committed_before_the_crash(attempts):
    code = "import sqlite3; sqlite3.connect('jobs.db').executescript('delete from jobs')"
    before = make("pragma journal_mode = wal", "begin", "select count(*) from sqlite_master")
    command = f"__import__('subprocess').run([sys.executable, '-c', {code!r}])"
    attempts.write(f"{HEAD}{before}{command}, pause(), crash()\n{make('select * from jobs')}")
    attempts.crash()
    assert "later changes" in attempts.park()


def test_a_trigger_does_not_count_changes_that_replay_has_left_out(attempts):
    change(attempts, "create table log (n, count default (changes()))")
    attempts.write(
        f"{HEAD}{make('delete from jobs', 'commit')}pause(), crash()\n{make('insert into log (n) values (1)')}"
    )
    attempts.crash()
    assert "count the changes" in attempts.park()


def test_a_function_is_not_left_out_because_one_call_of_it_changed_nothing(attempts):
    function = "seen = []\ndb.create_function('see', 2, lambda n, _: n == 9 and seen.append(n))\n"
    attempts.write(f"{HEAD}{function}{make('select count(see(id, zeroblob(1000000))) from jobs')}pause(), crash()")
    attempts.crash()
    assert "code-in-statement" in attempts.park()


ATTACHES = "db = sqlite3.connect('main.db')\n" + make("create table other (n)", "attach 'jobs.db' as more")


def test_a_commit_to_an_attached_file_is_not_made_twice(attempts):
    kills = "sys.setprofile(lambda _, event, called: event == 'c_return' and called.__name__ == 'commit' and crash())\n"
    attempts.write(f"{HEAD}{ATTACHES}{make('update jobs set done = done + 1')}{kills}db.commit()")
    attempts.crash()
    rows = dump(attempts)
    assert "was committing" in attempts.park() and dump(attempts) == rows


def test_a_transaction_does_not_overwrite_anothers_change_to_an_attached_file(attempts):
    attempts.write(f"{HEAD}{ATTACHES}{make('update jobs set item = 0')}pause(), crash(), db.commit()")
    attempts.crash(), await_end(attempts), change(attempts, RENAMES)
    assert "may have changed" in attempts.park()


CASCADE = "create table parts (job references jobs on delete cascade); insert into parts values (1);"
LAST_ROW = "pause(), crash(), print(cursor.lastrowid, *db.execute('select last_insert_rowid()'))"
LIKE_PYTHON = {
    "the last row of many": "(cursor := db.execute('insert into jobs (id) values (20)'))"
    f".executemany('insert into jobs (id) values (?)', [[30], [40]]), db.commit(), {LAST_ROW}",
    "the last row of a script": f"cursor = db.executescript('insert into jobs (id) values (20)')\n{LAST_ROW}",
    "a copy whose file has other changes": make("create temp table few as select id from jobs")
    + make("update jobs set done = 1", "commit")
    + "pause(), crash(), print(*db.execute('select * from few'))",
    "a copy that has been dropped": make("create temp table few as select id, random() from jobs")
    + make("delete from jobs where id < 3", "commit", "drop table few")
    + "pause(), crash()",
    "arrays from a converter": """
sqlite3.register_converter("vector", lambda data: __import__("array").array("b", data))
db = sqlite3.connect("jobs.db", detect_types=sqlite3.PARSE_COLNAMES)
row = db.execute('select item as "item [vector]" from jobs').fetchall()[0]
pause(), crash(), print(row)
""",
    "a function that fills a temporary table": """
db.create_function("see", 1, (seen := []).append), db.execute("create temp table few (n)")
db.execute("insert into few values (see(1))"), db.commit(), pause(), crash(), print(seen)
""",
    "a subclass that is made directly, or by `connect`": """
class Jobs(sqlite3.Connection):
    def __init__(self, *_, **__):
        super().__init__("jobs.db"), self.executescript("update jobs set done = done + 1")
Jobs(), sqlite3.connect("jobs.db", factory=Jobs), pause(), crash()
""",
    "a commit to two files before any new call": make("attach 'more.db' as more", "create table more.log (n)")
    + f"pause(), crash()\n{make('insert into log values (1)')}",
    "many commits to a temporary table": """
db.execute("create temp table few (n)")
for n in range(1500):
    db.execute("insert into few " + ("values (lower(?))" if n > 300 else "select id + ? from jobs limit 1"), [n])
    db.commit()
pause(), crash(), print(*db.execute("select count(*) from few"))
""",
    "rows before a duplicate": """
db.execute("create temp table few (n unique)")
try:
    db.executemany("insert into few values (?)", "abbc")
except sqlite3.IntegrityError:
    db.commit(), pause(), crash(), print(*db.execute("select * from few"))
""",
    "a setting in a script that failed": f"""
db.executescript({CASCADE!r})
try:
    db.executescript("pragma foreign_keys = on; create table jobs (n); pragma user_version = 2")
except sqlite3.OperationalError:
    pause(), crash(), db.execute("delete from jobs")
""",
}
OPEN = "db = sqlite3.connect('jobs.db', autocommit=False)\n"
ADD = "db.execute('insert into jobs (id) values (20)')"
MODES = {
    "a script that was committed": f"{OPEN}db.executescript({CASCADE!r}), db.commit(), pause(), crash()",
    "a script that joins": f"{OPEN}{ADD}, db.executescript({CASCADE!r}), pause(), crash()",
    "a rollback": f"{OPEN}{ADD}, db.rollback(), {ADD}, db.commit(), db.commit(), pause(), crash()",
    "a commit of nothing": f"{OPEN}db.commit(), print(db.in_transaction), {ADD}, pause(), crash(), db.rollback()",
    "a setting that did nothing": f"{OPEN}db.executescript('pragma foreign_keys = on;' + {CASCADE!r}), db.commit()\n"
    "pause(), crash(), db.execute('delete from jobs')",
    "a setting in between": f"{OPEN}db.executescript({CASCADE!r} + 'commit; pragma foreign_keys = on; begin')\n"
    "pause(), crash(), db.execute('delete from jobs')",
    "the script's own commit": f"{OPEN}{ADD}, db.execute('commit'), pause(), crash(), db.execute('begin')",
    "a change of mode": f"db.autocommit = True\ndb.execute('begin'), {ADD}\ndb.autocommit = True\n"
    "db.autocommit = False\ndb.commit(), db.execute('delete from jobs where id < 3'), db.commit(), pause(), crash()",
    "a temporary table": f"{OPEN}{make('create temp table few (n)', 'insert into few values (1)', 'commit')}"
    "pause(), crash(), db.rollback(), print(*db.execute('select * from few'))",
    "a script after a begin": f"db.autocommit = True\ndb.execute('begin'), {ADD}, db.executescript({CASCADE!r})\n"
    "pause(), crash(), db.execute('commit')",
}
NEEDS_MODES = pytest.mark.skipif(sys.version_info < (3, 12), reason="Python has `autocommit` from 3.12.")


@pytest.mark.parametrize("name", [*LIKE_PYTHON, *(pytest.param(name, marks=NEEDS_MODES) for name in MODES)])
def test_a_resume_has_the_output_and_rows_of_plain_python(attempts, tmp_path, name):
    attempts.write(f"{HEAD}{(LIKE_PYTHON | MODES)[name]}\n{make('insert into jobs (id) values (99)', 'commit')}")
    plain = attempts.scripts.plain(attempts.path, cwd=shutil.copytree(attempts.cwd, tmp_path / "plain"))
    attempts.crash()
    assert (plain.code, attempts.finish()) == (0, plain.stdout), plain.stderr
    assert dump(attempts) == dump(attempts, tmp_path / "plain")


@pytest.mark.parametrize("mode", ["wal", "delete"])
@pytest.mark.parametrize("clean_up", ["pass", "db.close()", "db.commit(), db.close()"])
def test_what_ctrl_c_does_to_the_files_is_not_taken_for_another_programs_change(attempts, mode, clean_up):
    source = f"""
signal.signal(signal.SIGINT, signal.default_int_handler)
{make(f"pragma journal_mode = {mode}", "delete from jobs where id > 0", "commit", "update jobs set done = done + 1")}
try:
    pause(), "CRASH" in os.environ and signal.raise_signal(signal.SIGINT)
    db.commit(), print(*db.execute("select done from jobs"))
finally:
    {clean_up}
"""
    attempts.write(HEAD + source)
    assert "KeyboardInterrupt" in attempts.run(env={"CRASH": "1"}).stderr
    assert attempts.finish() == "(1,)\n"


def test_a_run_can_park_while_the_support_for_sqlite_is_half_imported(attempts):
    attempts.write("""
        @tool
        def step(is_resumed):
            pass

        name, is_resumed = "lookahead.script.files.databases.connections", "CRASH" not in os.environ
        if is_resumed:
            sys.modules[name] = type(sys)(name)
        step(is_resumed), crash()
    """)
    attempts.crash()
    assert "AttributeError" not in attempts.park()
