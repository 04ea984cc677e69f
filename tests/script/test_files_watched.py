"""Others may be watching the files outside a run's own folder. Replay repeats no change there, under any name."""

import os
import re
from contextlib import closing
from pathlib import Path

import pytest
from support.trees import tree

from lookahead.record import spool

HEAD = """
import ctypes, io, mailbox, posix, shutil, tempfile, threading
from pathlib import Path
libc, AWAY = ctypes.CDLL(None), Path(os.environ["NOTES"]).with_name("away")

def on_a_thread(function):
    (thread := threading.Thread(target=function)).start(), thread.join()
"""


@pytest.fixture
def away(tmp_path):
    (folder := tmp_path / "away").mkdir()
    return folder


def crashed(attempts, source):
    attempts.write(HEAD + source + "\ntool(note)(1), tool(note)(2), crash()")
    attempts.crash()


def contents(*folders):
    return {path: path.read_bytes() for folder in folders for path in folder.rglob("*") if path.is_file()}


NEW_NAMES = {
    "a Maildir": 'mailbox.Maildir(AWAY / "box").add("Subject: a")',
    "a Maildir in the run's folder": 'mailbox.Maildir("box").add("Subject: a")',
    "a Maildir on a thread": 'on_a_thread(lambda: mailbox.Maildir(AWAY / "box").add("Subject: a"))',
    "a shard": 'print(1, file=open(AWAY / f"results-{os.getpid()}.jsonl", "a"))',
    "a shard on a thread": 'on_a_thread(lambda: (AWAY / f"results-{os.getpid()}").write_text("1"))',
    "a folder": '(job := AWAY / f"job-{os.getpid()}").mkdir(), (job / "order").write_text("1")',
    "a rename": '(AWAY / "new").write_text("1"), os.rename(AWAY / "new", AWAY / f"order-{os.getpid()}")',
    "two such names": '(new := AWAY / f".{os.getpid()}").write_text("1"), new.rename(AWAY / str(os.getpid()))',
}


@pytest.mark.parametrize("name", NEW_NAMES)
def test_a_change_under_a_name_with_the_process_id_is_not_made_again(attempts, away, name):
    crashed(attempts, NEW_NAMES[name])
    before = contents(away, attempts.cwd)
    for _ in range(2):
        assert re.search("which the run had not done|writes something else", attempts.park())
        assert contents(away, attempts.cwd) == before
    assert attempts.settle("--not-done").code == 0


def test_nor_is_one_that_followed_the_last_call(attempts, away):
    attempts.write(f"{HEAD}tool(note)(1), {NEW_NAMES['a Maildir']}, crash()")
    attempts.crash()
    before = contents(away)
    attempts.park()
    assert contents(away) == before


PASSING_NAMES = {
    "a file that is renamed": '(new := AWAY / f"out.{os.getpid()}").write_text("1"), new.replace(AWAY / "out")',
    "a folder that is removed": """
(work := AWAY / f"work-{os.getpid()}").mkdir(), (work / "part").write_text("1")
shutil.copyfile(work / "part", AWAY / "out"), shutil.rmtree(work)
""",
    "a name that is linked": """
(new := AWAY / f"out.{os.getpid()}").write_text("1"), os.link(new, AWAY / "out"), new.unlink()
""",
}


@pytest.mark.parametrize("name", PASSING_NAMES)
def test_a_name_with_the_process_id_that_the_run_took_away_again_needs_no_park(attempts, away, name):
    crashed(attempts, PASSING_NAMES[name])
    attempts.crash(), attempts.finish()
    assert {path.name: path.read_text() for path in away.iterdir()} == {"out": "1"}


BY_C_CODE = {
    "a file that has been consumed": ('io.FileIO(AWAY / "order", "w").write(b"1")', "rm order"),
    "one that is still there": ('io.FileIO(AWAY / "order", "w").write(b"1")', "true"),
    "one that is appended to": ('io.FileIO(AWAY / "order", "a").write(b"1")', "rm order"),
    "a new name each time": ('libc.mkstemp(ctypes.create_string_buffer(bytes(AWAY / "orderXXXXXX")))', "true"),
    "a rename into it": ('io.FileIO("new", "w"), libc.rename(b"new", bytes(AWAY / "order"))', "rm order"),
    "a removal": ('libc.unlink(bytes(AWAY / "order"))', "echo theirs > order"),
    "on a thread": ('on_a_thread(lambda: io.FileIO(AWAY / "order", "w"))', "rm order"),
    "several files": ('[io.FileIO(AWAY / name, "w") for name in "abc"]', "rm a"),
}


@pytest.mark.parametrize("name", BY_C_CODE)
def test_c_code_changes_nothing_again_outside_the_runs_folder(attempts, away, name):
    source, meanwhile = BY_C_CODE[name]
    crashed(attempts, source)
    assert os.system(f"cd {away} && {meanwhile}") == 0
    before = tree(away), away.stat().st_mtime_ns
    assert "others may be watching" in attempts.park()
    assert (tree(away), away.stat().st_mtime_ns) == before
    assert attempts.settle("--not-done").code == 0


@pytest.mark.parametrize(
    "source",
    [
        'io.FileIO("own", "w").write(b"1")',
        'with tempfile.TemporaryDirectory() as folder:\n    io.FileIO(folder + "/part", "w").write(b"1")',
        'libc.mkstemp(name := ctypes.create_string_buffer(b"/tmp/partXXXXXX")), libc.unlink(name)',
        'libc.mkdtemp(name := ctypes.create_string_buffer(b"/tmp/partXXXXXX"))\n'
        'io.FileIO(part := name.value + b"/part", "w"), libc.unlink(part), libc.rmdir(name)',
    ],
)
def test_c_code_may_change_the_runs_private_folders_again(attempts, source):
    crashed(attempts, source)
    attempts.finish()


def test_one_settlement_gets_past_all_that_c_code_does_with_files(attempts, away):
    (away / "old").write_text("1")
    crashed(attempts, 'io.FileIO(AWAY / "log", "a").write(b"1"), io.FileIO(AWAY / "old", "w"), tool(note)(0)')
    attempts.park()
    assert attempts.settle("--not-done").code == 0


def test_a_script_may_keep_a_trace_of_each_attempt_through_posix(attempts, away):
    crashed(attempts, 'posix.open(AWAY / f"trace-{os.getpid()}", os.O_WRONLY | os.O_CREAT | os.O_TRUNC)')
    attempts.finish()
    assert len(os.listdir(away)) == 2


JOB = '(job := AWAY / "job").mkdir(), (job / "order").write_text("1"), {}, {}'
LEAVINGS = ["shutil.rmtree(job)", 'job.rename(AWAY / "done")']


@pytest.mark.parametrize("leaving", LEAVINGS)
def test_a_shared_folder_that_the_script_went_on_to_remove_is_not_made_again(attempts, away, leaving):
    crashed(attempts, JOB.format('print((job / "order").read_text(), os.listdir(job))', leaving))
    before = away.stat().st_mtime_ns
    assert attempts.finish() == "1 ['order']\n" and away.stat().st_mtime_ns == before


@pytest.mark.parametrize(
    "source",
    [
        '(job := AWAY / "job").write_text("1"), libc.open(bytes(job), 0), job.unlink()',
        *(JOB.format('libc.open(bytes(job / "order"), 0)', leaving) for leaving in LEAVINGS),
        JOB.format('io.FileIO(job / "new", "w")', LEAVINGS[1]),
    ],
)
def test_c_code_does_not_miss_a_shared_file_that_the_script_went_on_to_remove(attempts, away, source):
    crashed(attempts, source)
    assert "went on to remove" in attempts.park()


@pytest.mark.parametrize(
    "source",
    [
        'with tempfile.TemporaryDirectory(dir=AWAY) as top:\n    Path(top, "part").write_text("1"), tool(note)(0)',
        'with tempfile.NamedTemporaryFile("w", dir=AWAY, delete=False) as file:\n    file.write("1")\n'
        'os.replace(file.name, AWAY / "out")',
    ],
)
def test_nor_is_a_temporary_one_in_a_shared_folder(attempts, away, source):
    crashed(attempts, source)
    before = tree(away), away.stat().st_mtime_ns
    attempts.finish()
    assert (tree(away), away.stat().st_mtime_ns) == before


def test_one_in_the_runs_own_folder_is_there_again_for_c_code(attempts):
    crashed(attempts, 'with tempfile.TemporaryDirectory(dir=".") as top:\n    print(libc.access(top.encode(), 0))')
    assert attempts.finish() == "0\n" and not os.listdir(attempts.cwd)


def test_a_database_in_such_a_folder_is_replayed(attempts, away):
    rows = 'sqlite3.connect(job / "rows.db").execute("select 7").fetchall()'
    crashed(attempts, "import sqlite3\n" + JOB.format(f"print({rows})", LEAVINGS[0]))
    assert attempts.finish() == "[(7,)]\n" and not os.listdir(away)


def test_entries_of_a_listing_are_as_in_python(attempts):
    attempts.write("""
import posix
os.mkdir("d"), os.symlink("../a", "d/gone"), os.symlink("../b", "d/new"), open("a", "w").close()
gone, new = sorted(os.scandir("d"), key=os.fspath)
os.remove("a"), os.mkdir("b")
print(gone.is_file(), new.is_dir(), new.is_dir(follow_symlinks=False), gone.is_symlink())
for entry in gone, next(os.scandir("/dev")):
    print(type(entry) is os.DirEntry is entry.__class__, type(entry))
print(isinstance(next(posix.scandir("d")), os.DirEntry), isinstance("d", os.DirEntry))
tool(note)(1), crash()
""")
    attempts.crash()
    assert attempts.finish() == attempts.scripts.plain(attempts.path, env=attempts.how()["env"]).stdout


def reboot(attempts):
    """The machine gets another boot id. The run's helper had seen the script end."""
    trail, boot = attempts.scripts.state / "runs/r/trail", Path("/proc/sys/kernel/random/boot_id").read_bytes()
    entries = spool.read(str(trail))
    trail.unlink()
    with closing(spool.Spool(str(trail))) as new:
        new.write(entry.replace(boot, boot[::-1]) for entry in entries)


@pytest.mark.parametrize("rest", ['print(open("out").read())', "tool(note)(2)"])
def test_what_a_command_wrote_just_before_a_stop_is_not_trusted_after_a_reboot(attempts, rest):
    attempts.write(f'os.system("echo text > out"), tool(note)(1), "STOP" in os.environ and sys.exit(1), {rest}')
    assert attempts.run(env={"STOP": ""}).code == 1
    reboot(attempts)
    assert "commands wrote in the last minute" in attempts.park() and attempts.notes() == ["1"]
    assert attempts.settle("--not-done").code == 0


def test_a_finished_run_is_replayed_after_a_reboot(attempts):
    attempts.write('os.system("echo text > out"), print("done")')
    attempts.finish(), reboot(attempts)
    assert attempts.finish() == "done\n"


# On a cluster.

ON_CLUSTER = """
import ctypes, os, posix, threading
from pathlib import Path
from lookahead.core import marks
libc, AWAY = ctypes.CDLL(None), Path(os.environ["AWAY"])
IS_FIRST = not posix.access(f"{AWAY}/../crashed", 0)

def crash(then="true"):
    if IS_FIRST:
        posix.mkdir(f"{AWAY}/../crashed"), libc.system(then.encode()), libc.kill(os.getpid(), 9)
"""


@pytest.fixture
def submit(scripts, cluster, away):
    return lambda source: scripts.submit(cluster, scripts.write(ON_CLUSTER + source), env={"AWAY": str(away)})


def test_rebuilt_files_keep_their_inodes_and_times_until_they_change(submit):
    outcome = submit("""
os.mkdir("box"), os.mkdir("other"), Path("file").write_text("a"), os.system("echo b > made; mkdir built")
print("row", file=(held := open("held", "a")), flush=True)
names = ["box", "other", "file", "made", "built", "held", ".", __file__]

def look():
    found = {name: os.stat(name) for name in names}
    return {name: (one.st_dev, one.st_ino, one.st_mtime_ns, one.st_ctime_ns) for name, one in found.items()}

old, listed = look(), {entry.name: entry.inode() for entry in os.scandir()}
os.system("true"), os.system("true"), crash()
print(old == look(), listed == {entry.name: entry.inode() for entry in os.scandir()})
print(os.path.samestat(os.fstat(held.fileno()), os.stat("held")))
Path("file").write_text("b"), Path("box/new").touch()
print([name for name, now in look().items() if now != old[name]])
""")
    assert outcome.stdout == "True True\nTrue\n['box', 'file']\n", outcome.stderr


BURST = """
from lookahead.record import notes
from lookahead.script.files import raw, recorder

os.system("true")
if IS_FIRST:  # A burst has begun, whose notes are lost. No runner's report of this script's death will match it.
    files = marks.runtime.files
    files.recorder.add(notes.ATTEMPT, *recorder.machine(), raw.now(), None, 0, 0)
    files.recorder.add(notes.WINDOW, raw.now(), True), files.operations.zones.note_disk(f"{AWAY}/out")
    files.recorder.save(), crash(f"printf %s > {AWAY}/out")
%s
os.system("true")
"""
REWRITES = '(AWAY / "out").write_text("ours")'


@pytest.mark.parametrize(
    ("change", "found", "code"),
    [
        (REWRITES, "edited", 75),
        ('(AWAY / "new").write_text("ours"), os.replace(AWAY / "new", AWAY / "out")', "edited", 75),
        ('os.truncate(AWAY / "out", 1)', "edited", 75),
        (REWRITES, "ours", 0),
    ],
)
def test_an_edit_just_after_a_burst_of_changes_is_not_taken_for_the_runs_own(submit, away, change, found, code):
    outcome = submit(BURST % (found, change))
    assert (outcome.code, (away / "out").read_text()) == (code, found), outcome.stderr
