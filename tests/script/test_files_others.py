"""Other processes use the script's files too: they append equal lines, and take the locks that a crash has freed."""

import pytest

HEAD = """
import ctypes, fcntl, subprocess, threading
from agent_tools import ask
libc, IS_FIRST = ctypes.CDLL(None), "CRASH" in os.environ

def die(then="true"):
    IS_FIRST and (libc.system(then.encode()), libc.kill(os.getpid(), 9))

def on_a_thread(function):
    (thread := threading.Thread(target=function)).start(), thread.join()
"""
APPENDS = {
    "a text file": 'file = open("out", "a")\nadd = lambda: print("yes", file=file, flush=True)',
    "an unbuffered one": 'file = open("out", "ab", 0)\nadd = lambda: file.write(b"yes\\n")',
    "its descriptor": 'file = open("out", "a")\nadd = lambda: os.write(file.fileno(), b"yes\\n")',
    "a bare descriptor": 'fd = os.open("out", os.O_WRONLY | os.O_CREAT | os.O_APPEND)\n'
    'add = lambda: os.write(fd, b"yes\\n")',
    "a thread": 'file = open("out", "a")\nadd = lambda: on_a_thread(lambda: print("yes", file=file, flush=True))',
}
THEIRS = "echo yes >> out"


@pytest.mark.parametrize("course", ["add(), die({0!r})", "IS_FIRST and libc.system({0!r}.encode()), add(), die()"])
@pytest.mark.parametrize("name", APPENDS)
def test_another_writers_equal_line_costs_the_run_none(attempts, name, course):
    attempts.write(f"{HEAD}{APPENDS[name]}\nadd(), tool(note)(1), {course.format(THEIRS)}, add()")
    attempts.crash()
    assert "another writer may have added" in attempts.park()
    out = attempts.cwd / "out"
    assert out.read_text() == "yes\n" * 3
    with out.open("a") as file:
        file.write("yes\n")
    assert attempts.settle("--not-done").code == 0 and out.read_text() == "yes\n" * 4


@pytest.mark.parametrize("then", ["true", "echo other >> out"])
@pytest.mark.parametrize("name", APPENDS)
def test_the_runs_own_equal_lines_need_no_park(attempts, name, then):
    attempts.write(f"{HEAD}{APPENDS[name]}\nadd(), tool(note)(1), add(), add(), die({then!r}), add(), crash(2), add()")
    attempts.crash()
    attempts.write(attempts.path.read_text().replace('"CRASH" in os.environ', "False"))
    attempts.crash(2), attempts.finish()
    assert (attempts.cwd / "out").read_text().split().count("yes") == 5


def test_nor_does_such_a_line_cost_a_cluster_run_one(scripts, cluster, tmp_path):
    script = scripts.write(f"""
import ctypes, os, posix
libc, file = ctypes.CDLL(None), open("{tmp_path}/out", "a")
os.system("true"), print("yes", file=file, flush=True)
if not posix.access("{tmp_path}/crashed", 0):
    posix.mkdir("{tmp_path}/crashed"), libc.system(b"echo yes >> {tmp_path}/out"), libc.kill(os.getpid(), 9)
print("yes", file=file)
""")
    outcome = scripts.submit(cluster, script)
    assert outcome.code == 75 and "another writer may have added" in outcome.stderr


@pytest.mark.parametrize(
    ("command", "content"),
    [("printf S 1<> $name", "Script\n"), ("printf x > $name", "x"), ("cat $name > /dev/null", "script\n")],
)
def test_a_commands_edit_to_a_file_that_a_thread_has_open_is_not_lost(scripts, cluster, tmp_path, command, content):
    """The next snapshot would take in a file that had changed in the last 20 ms, so the command outlasts those."""
    script = scripts.write(f"""
import ctypes, os, posix, threading
print("script", file=(file := open("results", "a")), flush=True)
(thread := threading.Thread(target=(done := threading.Event()).wait)).start()
os.system("for name in res*; do {command}; done; sleep 0.05")
done.set(), thread.join(), os.system("true"), os.system("true")
if not posix.access("{tmp_path}/crashed", 0):
    posix.mkdir("{tmp_path}/crashed"), ctypes.CDLL(None).kill(os.getpid(), 9)
os.system("cat results")
""")
    outcome = scripts.submit(cluster, script)
    is_parked = outcome.code == 75 and "what a command did to results" in outcome.stderr
    assert (outcome.code, outcome.stdout) == (0, content) or (is_parked and content != "script\n"), outcome.stderr


def test_an_unbuffered_file_that_nothing_holds_can_be_written(scripts, cluster, tmp_path):
    script = scripts.write(f"""
import ctypes, os, posix
print(open("{tmp_path}/out", "ab", 0).write(b"row"), open("own", "wb", 0).write(b"row")), os.system("true")
if not posix.access("{tmp_path}/crashed", 0):
    posix.mkdir("{tmp_path}/crashed"), ctypes.CDLL(None).kill(os.getpid(), 9)
""")
    outcome = scripts.submit(cluster, script)
    assert (outcome.code, outcome.stdout, (tmp_path / "out").read_text()) == (0, "3 3\n", "row"), outcome.stderr


LOCKED = """
def work():
    {lock}
    {read}
    {release}
    ask("first"), crash(), tool(note)("written")

{run}
"""
POLLS = 'fcntl.flock(lock := open("lock", "a"), fcntl.LOCK_EX | fcntl.LOCK_NB)'
READS = 'subprocess.getoutput("echo 1")'


@pytest.mark.parametrize("run", ["work()", "on_a_thread(work)"])
@pytest.mark.parametrize(
    ("lock", "read", "release", "code"),
    [
        (POLLS, READS, "", 75),
        ('fcntl.lockf(lock := open("lock", "a"), fcntl.LOCK_EX)', READS, "", 75),
        ('fcntl.flock(os.open(".", os.O_RDONLY), fcntl.LOCK_EX)', READS, "", 75),
        (POLLS, READS, "fcntl.flock(lock, fcntl.LOCK_UN)", 0),
        (POLLS, READS, "lock.close()", 0),
        (f"{READS}, {POLLS}", 'ask("a model")', "", 0),
    ],
    ids=["polled", "a range", "a folder", "released", "closed", "no read"],
)
def test_what_was_read_under_a_lost_lock_is_not_trusted(attempts, run, lock, read, release, code):
    attempts.write(HEAD + LOCKED.format(lock=lock, read=read, release=release, run=run))
    attempts.crash()
    outcome = attempts.run()
    assert outcome.code == code, outcome.stderr
    if code:
        assert "was lost with the crash" in outcome.stderr and attempts.notes() == []
        assert attempts.settle("--not-done").code == 0
    assert attempts.notes() == ["written"]
