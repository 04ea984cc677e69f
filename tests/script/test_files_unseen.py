"""Inputs and changes that go past the usual stand-ins for files. A resume gets them right, or parks."""

import shutil
import sqlite3
from contextlib import closing

import pytest
from support.trees import tree

PRELUDE = """
import sqlite3, subprocess
from pathlib import Path

@tool(prefetch=True)
def think(n):
    return n * n if os.getpid() else None

def call(n):
    time.sleep(0.005)  # Steps that are closer than 2 ms share one note of the time.
    think(n), crash(n)
"""


def crashed(attempts, source, place=1):
    attempts.write(PRELUDE + source)
    attempts.crash(place)


def test_a_cursor_that_the_script_makes_itself_is_recorded(attempts):
    source = """
class Own(sqlite3.Cursor):
    pass

db = sqlite3.connect("rows.db", isolation_level=None)
db.execute("create table rows (n)")
for n in range(3):
    sqlite3.Cursor(db).execute("insert into rows values (?)", [n])
    print(Own(db).execute("select count(*) from rows").fetchone()), call(n)
"""
    crashed(attempts, source)
    assert attempts.finish() == "(1,)\n(2,)\n(3,)\n"
    with closing(sqlite3.connect(attempts.cwd / "rows.db")) as database:
        assert database.execute("select n from rows").fetchall() == [(0,), (1,), (2,)]


def test_cursors_of_a_connection_that_the_script_makes_itself_are_as_in_python(attempts):
    source = """
import abc
class Own(sqlite3.Cursor, abc.ABC):
    pass

db = sqlite3.Connection(":memory:")
for cursor in db.cursor(), sqlite3.Cursor(db), db.cursor(Own):
    cursor.execute("create table if not exists rows (n)").executemany("insert into rows values (?)", [[1]])
    print(cursor.executescript("select 1").execute("select * from rows").fetchall(), cursor.rowcount)
    print(isinstance(cursor, sqlite3.Cursor), isinstance(cursor, Own), issubclass(type(cursor), sqlite3.Cursor))
"""
    attempts.write(PRELUDE + source)
    assert attempts.finish() == attempts.scripts.plain(attempts.path, **attempts.how()).stdout


def test_a_named_pipe_that_the_run_has_read_parks_it(attempts):
    source = """
os.mkfifo("pipe")
fd = os.open("pipe", os.O_RDONLY | os.O_NONBLOCK)
subprocess.run("echo news > pipe", shell=True)
Path("got").write_text(str(len(news := os.read(fd, 9)) < 9)), call(1), print(news)
"""
    crashed(attempts, source)
    assert "read the pipe" in attempts.park()


@pytest.mark.parametrize(
    "use",
    [
        'Path("out/draft").read_text()',
        'Path("out/other").write_text("text")',
        'Path("history").open("a").write("two"), Path("history").read_text()',
        'Path("history").open("a+").read()',
        'Path("state").read_text()',
    ],
)
def test_a_file_that_the_run_wrote_and_needs_parks_it_once_it_has_vanished(attempts, tmp_path, use):
    source = """
os.mkdir("out"), Path("out/draft").write_text("draft"), Path("history").open("a").write("one")
Path("part").write_text("state"), os.replace("part", "state"), call(0), call(1)
"""
    crashed(attempts, source + use)
    attempts.cwd.rename(tmp_path / "saved"), attempts.cwd.mkdir()
    assert "which the run had written" in attempts.park()
    shutil.copytree(tmp_path / "saved", attempts.cwd, dirs_exist_ok=True)
    attempts.finish()


@pytest.mark.parametrize("removal", ['os.remove("out/cache")', 'os.rename("out", "old")', 'os.system("rm out/cache")'])
def test_a_file_that_the_run_itself_removed_has_not_vanished(attempts, removal):
    source = f"""
os.mkdir("out"), Path("out/cache").write_text("text"), {removal}, time.sleep(0.05), call(0), call(1)
try:
    open("out/cache")
except FileNotFoundError:
    print("missing")
"""
    crashed(attempts, source)
    assert attempts.finish() == "missing\n"


def test_a_settlement_of_files_lasts_through_a_park_for_something_else(attempts):
    source = """
Path("key").write_text(os.environ.get("CRASH", "2"))
subprocess.run(["sh", "-c", 'test -z "$CRASH" || kill -9 $PPID'])
"""
    crashed(attempts, source)
    assert "something else to" in attempts.park()
    assert "cut short" in attempts.settle("--not-done").stderr
    assert attempts.settle("--not-done").code == 0


def test_a_file_with_the_id_of_the_parent_process_needs_no_park(attempts):
    source = """
import posix
os.getppid = posix.getppid = lambda: 1000 + int(os.environ.get("CRASH", "2"))
Path("parent").write_text(str(os.getppid())), call(0), call(1)
"""
    crashed(attempts, source)
    attempts.finish()
    assert (attempts.cwd / "parent").read_text() == "1002"


def test_c_code_that_would_list_later_files_parks_the_run(attempts):
    source = """
import ctypes
os.mkdir("out")
for n in range(3):
    ctypes.CDLL(None).opendir(b"out"), call(n), time.sleep(0.02), Path(f"out/{n}").touch()
"""
    crashed(attempts, source, 2)
    assert "list the later files of" in attempts.park()


def test_an_import_may_list_a_folder_that_has_changed(attempts):
    (attempts.cwd / "helper.py").touch()
    crashed(attempts, 'sys.path.insert(0, "."); import helper; call(0), time.sleep(0.02), Path("a").touch(), call(1)')
    attempts.finish()


@pytest.mark.parametrize("mode", ["a", "w", "ab"])
def test_other_content_in_a_file_that_is_still_open_parks_the_run(attempts, mode):
    """The key stands for one that C code draws."""
    source = f"""
file, key = open("keys", "{mode}"), os.environ.get("CRASH", "2")
file.write(key.encode() if "b" in file.mode else key), file.flush(), call(0), call(1)
"""
    crashed(attempts, source)
    assert "something else to" in attempts.park() and (attempts.cwd / "keys").read_text() == "1"


@pytest.mark.parametrize(
    ("command", "text"),
    [
        ("echo command >> results", "script\ncommand"),
        ("sed -i s/script/edited/ res*", "edited"),
        ("test -s results", "script"),
    ],
)
def test_a_commands_change_to_a_file_that_a_thread_has_open_is_not_lost(scripts, cluster, tmp_path, command, text):
    source = f"""
import ctypes, os, posix, threading
from lookahead import tool
think = tool(prefetch=True)(lambda n: os.getpid() and n)
file = open("results", "a")
print("script", file=file, flush=True)
(thread := threading.Thread(target=(done := threading.Event()).wait)).start()
os.system("{command}; sleep 0.05")  # A later snapshot would have a file that had only just changed.
done.set(), thread.join(), file.close()
think(0), os.system("true")
if not posix.access("{tmp_path}/crashed", 0):
    posix.mkdir("{tmp_path}/crashed"), ctypes.CDLL(None).kill(os.getpid(), 9)
os.system("true"), print(open("results").read())
"""
    outcome = scripts.submit(cluster, scripts.write(source))
    assert outcome[:2] == (0, text + "\n\n"), outcome.stderr


C_CODE = """
import ctypes
libc = ctypes.CDLL(None)

def save(path, text):
    fd = libc.open(path.encode(), os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o644)
    libc.write(fd, text.encode(), len(text)), libc.close(fd)
"""
OVERWRITES = {
    "then appended to": 'save("out", "head"), Path("out").open("a").write(" more"), call(0), call(1)',
    "by creat": 'libc.close(libc.creat(b"out", 0o644)), Path("out").open("a").write("more"), call(0), call(1)',
    "by truncate": """
Path("out").write_text("old"), libc.truncate(b"out", 0), Path("out").open("a").write("more"), call(0), call(1)
""",
    "by openat2": """
how = (ctypes.c_uint64 * 3)(os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o644, 0)
libc.close(libc.syscall(437, -100, b"out", how, 24)), Path("out").open("a").write("more"), call(0), call(1)
""",
    "then edited by a command": 'save("out", "draft"), call(0), os.system("sed -i s/draft/final/ out"), call(1)',
    "then renamed": 'save("part", "text"), os.replace("part", "out"), call(0), call(1)',
    "renamed by C code": """
save(part := f"/tmp/part-{os.getpid()}", "a"), libc.rename(part.encode(), b"out"), os.system("echo b >> out"), call(1)
""",
    "removed, then written": 'libc.unlink(b"out"), call(0), Path("out").write_text("text"), call(1)',
    "in a loop": 'for n in range(3):\n    save("out", str(n)), call(n)',
    "just before the crash": 'save("out", "old"), call(0), save("out", "new"), crash(1)',
    "only after the crash": 'save("out", "old"), call(0), crash(1), save("out", "new")',
    "still open": """
fd = libc.open(b"out", os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o644)
libc.write(fd, b"one", 3), call(0), crash(1), libc.write(fd, b"two", 3), libc.close(fd), call(2)
""",
}


@pytest.mark.parametrize("name", OVERWRITES)
def test_what_c_code_overwrites_on_replay_ends_as_in_one_plain_run(attempts, tmp_path, name):
    crashed(attempts, C_CODE + OVERWRITES[name])
    (plain := tmp_path / "plain").mkdir()
    assert attempts.scripts.plain(attempts.path, **attempts.how() | {"cwd": plain}).code == 0
    for _ in "resumed", "replayed":
        attempts.finish()
        assert tree(attempts.cwd) == tree(plain)


def test_an_edit_to_what_c_code_wrote_outlives_a_crash_during_replay(attempts):
    crashed(attempts, C_CODE + 'save("out", "draft"), crash("early"), call(0), call(1), call(2)')
    (attempts.cwd / "out").write_text("edited")
    attempts.crash("early"), attempts.finish()
    assert (attempts.cwd / "out").read_text() == "edited"


def test_c_code_does_not_overwrite_what_the_script_had_open(attempts):
    crashed(
        attempts, C_CODE + 'save("out", "a"), (file := open("out", "a")).write("b"), file.flush(), call(0), call(1)'
    )
    assert "cwd/out" in attempts.park() and (attempts.cwd / "out").read_text() == "ab"


def test_c_code_does_not_rename_what_it_has_renamed_already(attempts):
    crashed(attempts, C_CODE + 'Path("a").touch(), print(libc.rename(b"a", b"b")), call(0), call(1)')
    assert "C code that would rename" in attempts.park()
