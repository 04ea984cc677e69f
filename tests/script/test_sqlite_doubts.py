"""What replay cannot do again for SQLite parks a resume, and what only looks like it does not."""

import pytest

from .test_files_proof import await_end
from .test_sqlite_resume import HEAD, change, jobs  # noqa: F401

SUM = """
class Sum:
    total = 0
    def step(self, n):
        self.total += n; {act}
    def finalize(self):
        return self.total
    value, inverse = finalize, lambda self, n: None
"""
CONVERTS = """
sqlite3.register_converter("own", lambda data: ({act}, json.loads(data))[1])
db = sqlite3.connect("jobs.db", detect_types=sqlite3.PARSE_COLNAMES)
list(db.execute('select id as "id [own]" from jobs'))
"""
HANDED = {
    "an aggregate": SUM + 'db.create_aggregate("own", 1, Sum), db.execute("select own(id) from jobs").fetchall()',
    "a window": SUM + 'db.create_window_function("own", 1, Sum), list(db.execute("select own(id) over () from jobs"))',
    "a collation": 'db.create_collation("own", lambda a, b: ({act}, (a > b) - (a < b))[1])\n'
    'db.execute("select item from jobs order by item collate own").fetchall()',
    "a progress handler": 'db.set_progress_handler(lambda: ({act}, 0)[1], 1), db.execute("delete from jobs")',
    "a trace callback": 'db.set_trace_callback(lambda _: {act}), db.execute("delete from jobs"), db.commit()',
    "an authorizer": 'db.set_authorizer(lambda *_: ({act}, 0)[1]), db.execute("select id from jobs").fetchall()',
    "a deterministic function": 'db.create_function("own", 1, lambda _: ({act}, 0)[1], deterministic=True)\n'
    'db.execute("update jobs set done = own(id)"), db.commit()',
    "a text factory": 'db.text_factory = lambda data: ({act}, data)[1]\ndb.execute("select item from jobs").fetchall()',
    "a converter": CONVERTS,
}


def write_handed(attempts, name, act):
    head = "import itertools, json, random\nseen, numbers = [], itertools.count()\n"
    attempts.write(f"{HEAD}{head}{HANDED[name].format(act=act)}\npause(), crash(), tool(note)(len(seen))")


@pytest.mark.parametrize("name", HANDED)
def test_code_that_sqlite_ran_and_that_changed_data_parks_a_resume(attempts, name):
    write_handed(attempts, name, "seen.append(1)")
    attempts.crash()
    assert "[code-in-statement]" in attempts.park() and attempts.notes() == []
    assert attempts.settle("--not-done").code == 0


@pytest.mark.parametrize("act", ["next(numbers)", "print(1)", "random.choice('ab')", "os.utime('.')", "pause()"])
def test_so_does_code_that_acts_in_another_way(attempts, act):
    write_handed(attempts, "an aggregate", act)
    attempts.crash()
    assert "[code-in-statement]" in attempts.park()


@pytest.mark.parametrize(("listener", "unbuffered"), [("print", "1"), ("print", ""), ("seen.append", "")])
def test_so_does_a_built_in_that_listens(attempts, monkeypatch, listener, unbuffered):
    monkeypatch.setenv("PYTHONUNBUFFERED", unbuffered)
    steps = 'db.execute("delete from jobs"), db.commit(), pause(), crash()'
    attempts.write(f"{HEAD}seen = []\ndb.set_trace_callback({listener}), {steps}")
    attempts.crash()
    assert "[code-in-statement]" in attempts.park()
    if unbuffered:  # Its lines had left the process, and are missing from the output too.
        assert attempts.settle("--not-done").code == 75
    assert attempts.settle("--not-done").code == 0


@pytest.mark.parametrize(
    "converter",
    [
        "lambda data: datetime.datetime.fromtimestamp(int(data))",
        "lambda data: numpy.load(io.BytesIO(SAVED)).sum() + decimal.Decimal(data.decode()).is_zero()",
        "lambda data: Kind(int(data) % 2)",
        "lambda data: Point(*PATTERN.findall(data.decode()))",
        "functools.partial(json.loads, parse_int=str)",
    ],
)
def test_nor_does_a_usual_converter(attempts, converter):
    head = """
import dataclasses, datetime, decimal, enum, functools, io, json, numpy, re
numpy.save(buffer := io.BytesIO(), [1]), (SAVED := buffer.getvalue()), (PATTERN := re.compile("[0-9]"))
class Kind(enum.Enum):
    A, B = 0, 1
@dataclasses.dataclass
class Point:
    x: str
"""
    steps = CONVERTS.replace("lambda data: ({act}, json.loads(data))[1]", converter)
    attempts.write(f"{HEAD}{head}{steps}pause(), crash()")
    attempts.crash(), attempts.finish()


@pytest.mark.parametrize("name", HANDED)
def test_code_that_only_computes_parks_nothing(attempts, name):
    write_handed(attempts, name, "json.dumps(seen)")
    attempts.crash(), attempts.finish()
    assert attempts.notes() == ["0"]


@pytest.mark.parametrize(
    "drawing",
    [
        '[memory.execute("select random()").fetchall() for _ in memory.execute("values (1), (2)")]',
        'memory.execute("pragma trusted_schema = off"), memory.execute("select julianday()").fetchall()',
    ],
)
def test_a_draw_in_memory_that_could_not_be_recorded_parks_a_resume(attempts, drawing):
    attempts.write(f"{HEAD}memory = sqlite3.connect(':memory:')\n{drawing}, pause(), crash()")
    attempts.crash()
    assert "[sqlite-chance]" in attempts.park()
    assert attempts.settle("--not-done").code == 0


OVERLAP = """
import threading
db = sqlite3.connect("jobs.db", check_same_thread=False)
def rows():
    yield "a"
    (thread := threading.Thread(target=db.commit)).start(), thread.join()
    yield "b"
db.executemany("insert into jobs (item) values (?)", rows())
pause(), crash("open"), db.commit(), pause(), crash("committed")
print(*db.execute("select item from jobs where done is null"))
"""


def test_a_commit_in_the_middle_of_another_threads_rows_parks_a_resume(attempts):
    attempts.write(HEAD + OVERLAP)
    attempts.crash("open")
    assert "[shared-connection]" in attempts.park()


def test_that_doubt_ends_with_the_transaction(attempts):
    attempts.write(HEAD + OVERLAP.replace("target=db.commit", "target=lambda: db.execute('select 1').fetchall()"))
    attempts.crash("committed")
    assert attempts.finish() == "('a',) ('b',)\n"


LOOP = """
db.execute("pragma journal_mode = {mode}"), (other := sqlite3.connect("jobs.db"))
for n, done in db.execute("select id, done from jobs"):
    tool(note)(f"{{n}} {{done}}")
    {act}
    pause(), crash(n)
"""
OUTSIDER = "import sqlite3; sqlite3.connect('jobs.db').executescript('update jobs set done = 7')"
MARKS = '.execute("update jobs set done = 1 where id = ?", [n]).connection.commit()'


@pytest.mark.parametrize("mode", ["delete", "wal"])
@pytest.mark.parametrize("statement", ["update jobs set done = 7", "delete from jobs where id = 9"])
def test_a_loop_does_not_go_on_with_rows_that_changed_while_the_run_was_down(attempts, mode, statement):
    attempts.write(HEAD + LOOP.format(mode=mode, act="db" + MARKS))
    attempts.crash(2), await_end(attempts)
    change(attempts, statement)
    assert "rows have changed" in attempts.park() and len(attempts.notes()) == 3
    assert attempts.settle("--not-done").code == 0


@pytest.mark.parametrize(
    "act",
    [
        f"n == 1 and subprocess.run([sys.executable, '-c', {OUTSIDER!r}]), other" + MARKS,
        'other.execute("delete from jobs where id = 9"), other.commit()',
    ],
    ids=["another process", "another connection"],
)
def test_nor_with_rows_that_changed_behind_its_snapshot(attempts, act):
    attempts.write(HEAD + "import subprocess" + LOOP.format(mode="wal", act=act))
    attempts.crash(2)
    assert "rows have changed" in attempts.park() and len(attempts.notes()) == 3


@pytest.mark.parametrize(("mode", "writer"), [("delete", "db"), ("wal", "db"), ("wal", "other")])
def test_a_loop_that_marks_its_own_rows_goes_on(attempts, mode, writer):
    attempts.write(HEAD + LOOP.format(mode=mode, act=writer + MARKS))
    attempts.crash(2), attempts.crash(5), attempts.finish()
    assert attempts.notes() == [f"{n} 0" for n in range(10)]


@pytest.mark.parametrize(("source", "code"), [("sqlite3.connect(':memory:')", 75), ("db", 0)])
def test_replay_does_not_bring_back_a_copy_that_vacuum_made_and_the_script_removed(attempts, source, code):
    steps = "own.execute('create table log (n)'), own.execute('vacuum into ?', ['copy.db']), os.remove('copy.db')"
    attempts.write(f"{HEAD}own = {source}\n{steps}, pause(), crash()")
    attempts.crash()
    assert attempts.run().code == code and not (attempts.cwd / "copy.db").exists()


@pytest.mark.parametrize("name", ["jobs.db", ":memory:"])
def test_types_and_warnings_are_those_of_plain_python(attempts, name):
    attempts.write(f"""
        import datetime, sqlite3, warnings
        class Own(sqlite3.Connection):
            pass
        sqlite3.register_adapter(complex, lambda _: warnings.warn("old", DeprecationWarning, stacklevel=2) or 0)
        for db in sqlite3.connect({name!r}), sqlite3.connect({name!r}, factory=Own), sqlite3.Connection({name!r}):
            print(type(db) is sqlite3.Connection, isinstance(db, sqlite3.Connection), isinstance(db, Own), type(db))
            db.execute("select ?", [0j])
            db.execute("select ?, ?", [0j, datetime.date(2020, 1, 1)])
            db.close()
    """)
    plain, outcome = attempts.scripts.plain(attempts.path, cwd=attempts.cwd), attempts.run()
    assert (outcome.stdout, outcome.stderr) == (plain.stdout, plain.stderr) and plain.stderr.count(": old") == 2
