"""A cluster run's lines and rows outside its folder come once, however often it is resumed."""

import gzip
import pickle
import sqlite3
import sys
import uuid
from contextlib import closing
from unittest.mock import Mock

import pytest

from lookahead.core.nodes import LOST_SECONDS
from lookahead.script import home
from lookahead.script.files import recorder

PRELUDE = """
import csv, json, logging, os, pickle, posix, signal, sqlite3, sys, time
from pathlib import Path
from lookahead import tool
from agent_tools import ask
AWAY, MARKS = Path(os.environ["AWAY"]), Path(os.environ["MARKS"])

@tool(prefetch=True)
def think(n):
    return n * n if os.getpid() else None

def crash(place):
    '''Once, and unheard by the runtime. $THEN is what happens before the resume.'''
    if str(place) in os.environ["CRASHES"].split() and not posix.access(MARKS / str(place), 0):
        posix.mkdir(MARKS / str(place))
        import ctypes
        os.environ["THEN"] and ctypes.CDLL(None).system(os.environ["THEN"].format(AWAY).encode())
        ctypes.CDLL(None).kill(os.getpid(), signal.SIGKILL)

def call(n):
    value = think(n)
    crash(n)
    return value

def put(name, text, mode="a"):
    with open(AWAY / name, mode) as file:
        file.write(text)
"""

SCRIPTS = {
    "lines": """
for n in range(3):
    put("new", f"{call(n)}\\n"), put("old", "same\\n"), put("old", "same\\n"), put("dots", ".")
    fd = os.open(AWAY / "raw", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    os.write(fd, b"%d\\n" % n)
    os.close(fd)
    crash(f"after{n}")
""",
    "bursts, and files that stay open": """
held, packed = open(AWAY / "held", "a"), open(AWAY / "packed", "ab", buffering=0)
for n in range(3):
    for line in range(300):
        put("old", f"{n} {line % 7}\\n"), held.write(f"{line:99}\\n"), pickle.dump([n, line, None], packed)
    crash(f"after{n}")
    call(n)
""",
    "a header, and work that is skipped if it is done": """
path = AWAY / "new"
done = [row[0] for row in csv.reader(open(path))] if path.exists() else []
for n in range(3):
    if str(n) not in done:
        value, is_new = call(n), not path.exists()
        with open(path, "a", newline="") as file:
            csv.writer(file).writerows([["n", "square"]] * is_new + [[n, value]])
        print(path.read_text().split())
        crash(f"after{n}")
""",
    "a log that tools write too": """
logging.basicConfig(filename=AWAY / "old", level=logging.INFO, format="%(message)s")
skipped = tool(lambda: put("old", "same\\n"))

@tool(prefetch=True)
def run_again(n):
    logging.info("asking")
    return ask(str(n))

for n in range(3):
    skipped(), run_again(n), call(n), logging.info("same"), crash(f"after{n}")
""",
    "a path that goes up from a link": """
os.mkdir(AWAY / "below"), os.symlink(AWAY / "below", "link"), os.mkdir("folder")
held = open("link/../held", "a")
for n in range(3):
    for path in "link/../new", "folder/../new":
        with open(path, "a") as file:
            print(call(n), file=file), print(n, file=held, flush=True)
    crash(f"after{n}")
print(Path("new").read_text())
""",
    "a file that is begun anew": """
put("old", "", "w")
for n in range(3):
    put("old", f"{call(n)}\\n"), crash(f"after{n}")
""",
    "files that are begun anew, and that tools add to": """
import subprocess
logging.basicConfig(filename=AWAY / "log", filemode="w", level=logging.INFO)
put("new", "head\\n", "w")
if not (AWAY / "once").exists():
    put("once", "head\\n", "w")

@tool
def save(n):
    put("new", f"{n}\\n"), put("once", f"{n}\\n"), logging.info("saved")
    subprocess.call(f"sed -i s/draft/final/ {AWAY}/code$N", shell=True, env={"N": str(n)})

for n in range(3):
    put("part", f"draft {n}", "w"), os.replace(AWAY / "part", AWAY / f"code{n}")
    save(n), put("once", "script\\n"), print((AWAY / "new").read_text(), call(n)), crash(f"after{n}")
""",
    "files and folders that must not exist yet": """
import shutil
shutil.rmtree(AWAY / "emptied", ignore_errors=True)
os.makedirs(AWAY / "emptied"), os.makedirs(AWAY / "deep/folder")
os.mkdir(AWAY / "brief"), tool(os.rmdir)(AWAY / "brief"), print((AWAY / "brief").exists())
for n in range(3):
    put(f"deep/{n}", "script", "x"), put(f"emptied/{n}", "script", "w"), put(f"pid{os.getpid()}", "")
    tool(put)(f"deep/folder/{n}", "tool"), tool(os.system)("true"), os.remove(AWAY / f"pid{os.getpid()}")
    print((AWAY / f"deep/folder/{n}").read_text(), call(n)), os.mkdir(AWAY / f"last{n}"), crash(f"after{n}")
""",
    "a database that only tools write, and one from a template": """
import shutil
shutil.copy(AWAY / "old.db", AWAY / "template.db") if not (AWAY / "template.db").exists() else None
shutil.copy(AWAY / "template.db", AWAY / "new.db")
sqlite3.register_converter("path", lambda data: Path(data.decode()))
how = {"isolation_level": None, "detect_types": sqlite3.PARSE_COLNAMES}
old, new = sqlite3.connect(AWAY / "old.db", **how), sqlite3.connect(AWAY / "new.db", **how)
left = old.execute('select count(*) as "n [path]" from jobs where result is null').fetchall()
save = tool(lambda n: old.execute("update jobs set result = 1 where n = ?", [n]).rowcount)
for n in range(3):
    save(n), new.execute("insert into jobs values (?, 1)", [call(n)]), crash(f"after{n}")
print(left)
""",
    "temporary files": """
import subprocess, tempfile
shell = tool(lambda command: subprocess.call(command, shell=True))

@tool
def fetch(n):
    with tempfile.NamedTemporaryFile("w", delete=False) as file:
        file.write(f"fetched {n}")
    return Path(file.name)

for n in range(3):
    with tempfile.NamedTemporaryFile() as file, tempfile.TemporaryDirectory() as folder:
        shell(f"echo {n} > {file.name}; cd {folder}")
        print(file.read(), (path := fetch(n)).read_text(), call(n)), path.unlink(), crash(f"after{n}")
""",
    "a database in a temporary folder elsewhere": """
import tempfile
for n in range(3):
    with tempfile.TemporaryDirectory(dir=AWAY) as folder:
        db = sqlite3.connect(f"{folder}/brief.db")
        db.execute("create table rows (n)"), db.execute("insert into rows values (?)", [call(n)]), db.commit()
        print(db.execute("select * from rows").fetchall()), db.close()
    crash(f"after{n}")
""",
    "lines and rows from threads": """
from concurrent.futures import ThreadPoolExecutor

def work(n):
    value = think(n)
    with sqlite3.connect(AWAY / "old.db", timeout=600) as db:
        db.execute("update jobs set result = coalesce(result, 1) + ? where n = ?", (value, n % 3))
    put("new", "done\\n")

for n in range(3):
    with ThreadPoolExecutor(3) as pool:
        list(pool.map(work, range(n * 4, n * 4 + 4)))
    crash(f"after{n}"), call(n)
""",
    **{
        f"rows in {mode} mode, with {isolation} for isolation": f"""
is_new = not (AWAY / "new.db").exists()
db = sqlite3.connect(AWAY / "new.db", isolation_level={isolation!r})
db.row_factory = sqlite3.Row
db.execute("pragma journal_mode = {mode}")
if is_new:
    db.executescript("create table jobs (id integer primary key, n unique); create table parts (job, text)")
db.execute("create temp table seen (n)")
done = {{row["n"] for row in db.execute("select n from jobs")}}
for n in sorted({{0, 1, 2}} - done):
    value = call(n)
    with db:
        job = db.execute("insert into jobs values (null, :n)", {{"n": n}}).lastrowid
        db.executemany("insert into parts values (?, ?)", ((job, text) for text in "aa"))
        db.execute("insert into seen values (?)", [n])
    print(job, [tuple(row) for row in db.execute("update parts set text = text || 'x' returning text")])
    print(db.cursor().execute("delete from parts where job < ?", [n]).rowcount)
    db.commit()
    try:
        db.execute("insert into jobs values (null, 0)")
    except sqlite3.IntegrityError as error:
        print(error, db.rollback())
    print(dict(db.execute("select count(*) as parts, (select count(*) from seen) as seen from parts").fetchone()))
    crash(f"after{{n}}")
"""
        for mode, isolation in (("delete", ""), ("wal", None))
    },
    "rows that are saved inside a query": """
class Cursor(sqlite3.Cursor):
    def execute(self, *args):
        return super().execute(*args)

db = sqlite3.connect(AWAY / "old.db")
for (n,) in db.execute("select n from jobs where result is null"):
    db.cursor(Cursor).execute("update jobs set result = coalesce(result, 1) + ? where n = ?", (call(n), n))
    db.execute("commit")
    print(n), crash(f"after{n}")
""",
}


def contents(folder):
    def content(path):
        if path.suffix != ".db":
            return path.read_bytes()
        with closing(sqlite3.connect(path)) as database:
            return list(database.iterdump())

    paths = [path for path in sorted(folder.rglob("*")) if path.is_file() and not path.name.endswith(("-wal", "-shm"))]
    return {str(path.relative_to(folder)): content(path) for path in paths}


@pytest.fixture
def run(scripts, cluster, tmp_path):
    """Gives the outcome, and what the files elsewhere hold. With no crashes, it uses plain Python."""

    def run(source, crashes="", then="", code=0):
        root = tmp_path / (name := uuid.uuid4().hex)
        for folder in (away := root / "away"), (marks := root / "marks"):
            folder.mkdir(parents=True)
        (away / "old").write_text("same\n")
        with closing(sqlite3.connect(away / "old.db")) as database:
            database.executescript("create table jobs (n, result); insert into jobs (n) values (0), (1), (2)")
        path, env = scripts.write(PRELUDE + source), {"AWAY": away, "MARKS": marks, "CRASHES": crashes, "THEN": then}
        env = {name: str(value) for name, value in env.items()}
        if crashes:
            outcome = scripts.submit(cluster, path, env=env, options=["--run-id", name], run=name)
        else:
            outcome = scripts.plain(path, env=env)
        assert outcome.code == code, outcome.stderr
        assert sorted(mark.name for mark in marks.iterdir()) == sorted(crashes.split())
        return outcome, contents(away)

    return run


@pytest.mark.parametrize("crashes", ["after0 2", "1 after1"])
@pytest.mark.parametrize("name", SCRIPTS)
def test_output_and_files_are_those_of_one_plain_run(run, name, crashes):
    (plain, expected), (resumed, found) = run(SCRIPTS[name]), run(SCRIPTS[name], crashes)
    assert (resumed.stdout, found) == (plain.stdout, expected)


EACH = """
db = sqlite3.connect(AWAY / "new.db", isolation_level=None)
db.execute("create table if not exists rows (n, pid)")
for n in range(3):
    put("new", "done\\n")
    db.execute("insert into rows values (?, ?)", (n, os.getpid()))
    crash(n)
    think(n)
print([n for n, in db.execute("select n from rows")])
"""


def test_equal_lines_and_rows_from_others_stand_beside_the_runs_own(run):
    insert = (
        "import sqlite3; sqlite3.connect('{0}/new.db', isolation_level=None).execute('insert into rows values (2, 0)')"
    )
    outcome, found = run(EACH, "1", f'echo done >> {{0}}/new; {sys.executable} -c "{insert}"')
    assert (outcome.stdout, found["new"]) == ("[0, 1, 2, 2]\n", b"done\n" * 4)


def test_a_crash_in_a_call_finds_nothing_in_doubt_however_fast_the_run_has_written(run):
    source = """
db = sqlite3.connect(AWAY / "old.db", isolation_level=None)
db.execute("pragma synchronous = off")
for n in range(40):
    put("new", "done\\n"), db.execute("update jobs set result = coalesce(result, 0) + 1 where n = 0")
    tool(prefetch=True)(crash)(n)
print(db.execute("select result from jobs").fetchone())
"""
    outcome, found = run(source, "38", "echo done >> {0}/new; touch {0}/old.db")
    assert (outcome.stdout, found["new"]) == ("(40,)\n", b"done\n" * 41)


def test_a_log_that_was_rotated_after_the_crash_gets_only_new_lines(run):
    _, found = run(EACH, "1", "mv {0}/new {0}/new.1; gzip {0}/new.1")
    assert (gzip.decompress(found["new.1.gz"]), found["new"]) == (b"done\n" * 2, b"done\n")


def test_a_line_with_the_time_in_it_comes_once(run):
    _, found = run('think(0), put("new", f"{time.time()}\\n"), crash(0)', "0")
    assert len(found["new"].splitlines()) == 1


def test_a_commit_that_was_cut_short_parks_the_run_only_if_it_may_have_been_made(run):
    source = """
db = sqlite3.connect(AWAY / "old.db", isolation_level=None)
db.create_function("crash", 1, crash)
db.execute("insert into jobs values (7, crash('before'))")
db.executemany("insert into jobs values (?, crash(?))", [(8, ""), (9, "between")])
"""
    assert run(source, "before")[1] == run(source)[1]
    outcome, found = run(source, "between", code=75)
    assert "old.db" in outcome.stderr and len([line for line in found["old.db"] if "INSERT" in line]) == 5


HAZARDS = {
    "new": '(AWAY / "new").unlink(missing_ok=True), tool(put)("new", "line")',
    "new.db": """
(AWAY / "new.db").unlink(missing_ok=True)
tool(lambda: sqlite3.connect(AWAY / "new.db").execute("create table made (n)").rowcount)()
""",
    "out/made": """
import shutil
shutil.rmtree(AWAY / "out", ignore_errors=True), os.mkdir(AWAY / "out")
tool(os.system)(f"cd {AWAY}/out; echo text > made")
""",
    "page": 'pages = [(tool(put)("page", text, "w"), (AWAY / "page").read_text()) for text in "ab"]; print(pages)',
    "got": 'print([(tool(os.system)(f"echo {n} > {AWAY}/got"), (AWAY / "got").read_text()) for n in "ab"])',
    "old, moved": 'os.replace(AWAY / "old", AWAY / "backup"), put("old", "line")',
    "old, copied": 'put("backup", (AWAY / "old").read_text(), "w"), put("old", "text", "w")',
    "old, read back": 'with open(AWAY / "old", "a+") as file:\n    file.seek(0), file.read(), file.write("line\\n")',
    "old.db": """
db = sqlite3.connect(AWAY / "old.db", isolation_level=None)
print(db.execute("select * from jobs").fetchall())
db.execute("delete from jobs")
""",
    "counter": 'put("old", (AWAY / "old").read_text() + "more", "w")',
    "outbox": 'put("outbox", "line\\n"), tool(os.rename)(AWAY / "outbox", AWAY / "sent")',
    "run1": 'put("run1" if (AWAY / "run0").exists() else "run0", "text", "w")',
}


@pytest.mark.parametrize("name", HAZARDS)
def test_a_replay_neither_destroys_nor_misreads_the_runs_later_work(run, name):
    source = HAZARDS[name] + "\ncall(0)"
    (plain, expected), (resumed, found) = run(source), run(source, "0")
    assert (resumed.stdout, found) == (plain.stdout, expected)


def test_a_script_may_count_its_attempts_in_a_file_before_it_kills_itself(run):
    source = """
count = len((AWAY / "old").read_text().split())
(AWAY / "old").write_text("attempt " * (count + 1))
if count == 1:
    posix.mkdir(MARKS / "0")
    os.kill(os.getpid(), signal.SIGKILL)
print(count)
"""
    assert run(source, "0")[0].stdout == "2\n"


def test_rows_that_were_too_many_to_save_park_the_run_once_it_has_changed_them(run):
    source = HAZARDS["old.db"].replace("print(", 'db.execute("select zeroblob(5000000)").fetchall(), print(')
    outcome, found = run(source + "call(0)", "0", code=75)
    assert "away/old.db" in outcome.stderr and found == run(source)[1]


ANOTHER_DISK = """
from lookahead.script.files import zones
zones._disk = lambda folder: (len(posix.listdir(MARKS)),) * 2
"""


def test_a_runner_with_another_disk_gets_every_line_and_row(run):
    outcome, found = run(ANOTHER_DISK + EACH, "1", "rm {0}/new.db; echo another >{0}/new")
    assert (outcome.stdout, found["new"]) == ("[0, 1, 2]\n", b"another\n" + b"done\n" * 3)


@pytest.mark.parametrize("pause", ["in the wait for the store", "between two changes"])
def test_an_attempt_that_has_been_paused_asks_the_store_again_before_it_changes_a_file(monkeypatch, pause):
    """A runner that wakes passes on an answer that came before the takeover."""
    clock, answers = [100.0], []

    def save():
        answers.append(clock[0])
        clock[0] += LOST_SECONDS if pause == "in the wait for the store" and len(answers) == 1 else 0

    for module in recorder, home:
        monkeypatch.setattr(module, "monotonic", lambda: clock[0])
    monkeypatch.setattr(recorder.Allowance, "__bool__", lambda _: False)
    parts = Mock(heir=None, home=home.ClusterHome(), **{"steps.journal.save": save, "sums.awaits_others": bool})
    keeper = recorder.Recorder(parts, Mock(attempts=[], window=None))
    keeper.intend((), ())
    clock[0] += LOST_SECONDS if pause == "between two changes" else 0
    keeper.intend((), ())
    assert answers == [100, 100 + LOST_SECONDS]


def test_a_runner_with_another_disk_does_not_go_on_without_what_a_command_left_elsewhere(run):
    source = ANOTHER_DISK + 'tool(os.system)(f"mkdir {AWAY}/clone"), call(0), think(1)'
    assert "away/clone, which is on another machine" in run(source, "0", code=75)[0].stderr


@pytest.mark.parametrize("name", [".settings", "deep/data"])
def test_nor_without_what_a_command_left_in_its_home_folder(run, name):
    command = f"cd; mkdir deep; echo text > {name}"
    source = f'import subprocess\nsubprocess.run("{command}", shell=True, env={{"HOME": AWAY}}), call(0), think(1)'
    assert "which is on another machine" in run(ANOTHER_DISK + source, "0", code=75)[0].stderr


@pytest.mark.parametrize("command", ["echo text > $AWAY/deep/data", "cd ${AWAY}; echo text > deep/data"])
def test_nor_without_a_file_that_a_command_names_by_a_variable_or_by_a_folder_above_it(run, command):
    source = f'posix.access(AWAY / "deep", 0) or posix.mkdir(AWAY / "deep"), time.sleep(0.1), os.system({command!r})'
    assert "which is on another machine" in run(ANOTHER_DISK + source + ", call(0), think(1)", "0", code=75)[0].stderr


def test_a_pickle_that_differs_on_replay_parks_the_run(run):
    _, found = run('put("new", pickle.dumps(len(posix.listdir(MARKS))), "ab"), call(0)', "0", code=75)
    assert found["new"] == pickle.dumps(0)


def test_a_new_disk_that_has_the_old_ones_device_number_is_another_disk(run):
    source = ANOTHER_DISK.replace("(len(posix.listdir(MARKS)),) * 2", "(7, len(posix.listdir(MARKS)))")
    source += 'tool(os.system)(f"mkdir {AWAY}/clone"), call(0), think(1)'
    assert "which is on another machine" in run(source, "0", code=75)[0].stderr
