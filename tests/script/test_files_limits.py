"""Cases in which the record cannot easily tell the script's own change from another."""

import pytest

from .test_files_others import HEAD as APPENDS_HEAD
from .test_sqlite_resume import HEAD, jobs  # noqa: F401

COMMITS_AS_IT_FAILS = """
def work():
    db = sqlite3.connect("jobs.db")
    try:
        db.execute("insert into jobs (item) values ('new')"), pause()
        assert "FAIL" not in os.environ
    except AssertionError:
        db.commit()
        raise
    {}

work()
"""


@pytest.mark.parametrize("then", ["pass", "pause()", "db.close()"])
def test_a_resume_that_drops_a_transaction_which_a_failure_had_committed_parks(attempts, then):
    attempts.write(HEAD + COMMITS_AS_IT_FAILS.format(then))
    assert attempts.run(env={"FAIL": ""}).code == 1
    assert "had committed as it stopped" in attempts.park()
    assert attempts.settle("--not-done").code == 0


@pytest.mark.parametrize("then", ["db.commit()", "pause(), db.commit(), db.close()"])
def test_one_that_commits_it_does_not(attempts, then):
    attempts.write(HEAD + COMMITS_AS_IT_FAILS.format(then))
    assert attempts.run(env={"FAIL": ""}).code == 1
    attempts.finish(), attempts.finish()


EQUAL_LINES = {
    "killed in the write": """
import resource
(file := open("out", "a")).write("x" * 99_999 + "\\n"), file.flush(), tool(note)(1)
if IS_FIRST:
    libc.system(b"echo yes >> out")
    signal.signal(signal.SIGXFSZ, signal.SIG_DFL), resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    resource.setrlimit(resource.RLIMIT_FSIZE, (100_000, 100_000))
print("yes", file=file, flush=True)
""",
    "a log": """
import logging
logging.basicConfig(filename="out", format="%(message)s")
tool(note)(1), logging.error("first"), die("echo yes >> out"), logging.error("yes")
""",
}


@pytest.mark.parametrize("name", EQUAL_LINES)
def test_another_writers_equal_line_is_not_taken_for_the_runs(attempts, name):
    attempts.write(APPENDS_HEAD + EQUAL_LINES[name])
    if attempts.run(env={"CRASH": ""}).code >= 0:
        pytest.fail("the script was not killed")
    assert attempts.run().code == 75 or (attempts.cwd / "out").read_text().count("yes") == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the disk is as if the run had made that write")
def test_nor_is_one_that_comes_during_the_write_in_which_the_run_is_killed(attempts):
    source = """
file = open("out", "a")
tool(note)(1), file.write("yes\\n")
def rival(frame, event, function):
    if event == "call" and frame.f_code.co_qualname == "RawWrites.write":
        die("echo yes >> out")
sys.setprofile(rival), file.flush()
"""
    attempts.write(APPENDS_HEAD + source)
    if attempts.run(env={"CRASH": ""}).code >= 0:
        pytest.fail("the script was not killed")
    assert attempts.run().code == 75 or (attempts.cwd / "out").read_text().count("yes") == 2


EDITS = {
    "a database": (
        '(db := sqlite3.connect("rows.db", check_same_thread=False)).execute("create table t (n)")',
        'db.execute("insert into t values (1)"), db.commit()',
        "import glob, sqlite3; sqlite3.connect(*glob.glob('*.db')).executescript('update t set n = 2')",
        'db.execute("select n from t").fetchone()[0]',
    ),
    "a file's new part": (
        'file = open("rows.txt", "a")',
        'file.write("1"), file.flush()',
        "import glob; open(*glob.glob('*.txt'), 'r+').write('2')",
        'open("rows.txt").read()',
    ),
}


@pytest.mark.parametrize("name", EDITS)
def test_a_commands_edit_to_what_a_thread_wrote_meanwhile_is_not_lost(scripts, cluster, tmp_path, name):
    opens, writes, edit, reads = EDITS[name]
    script = scripts.write(f"""
import ctypes, os, posix, sqlite3, subprocess, sys, threading
{opens}
def work():
    while not posix.access("{tmp_path}/begun", 0):
        os.sched_yield()
    {writes}
    posix.access("{tmp_path}/written", 0) or posix.mkdir("{tmp_path}/written")
    done.wait()
done = threading.Event()
(thread := threading.Thread(target=work)).start()
waits = 'touch {tmp_path}/begun; until test -e {tmp_path}/written; do sleep 0.01; done; "$@"; sleep 0.05'
subprocess.run(["sh", "-c", waits, "sh", sys.executable, "-c", {edit!r}])
done.set(), thread.join(), os.system("true")
if not posix.access("{tmp_path}/crashed", 0):
    posix.mkdir("{tmp_path}/crashed"), ctypes.CDLL(None).kill(os.getpid(), 9)
print({reads})
""")
    outcome = scripts.submit(cluster, script)
    if outcome.code not in (0, 75):
        pytest.fail(outcome.stderr)
    assert outcome.code == 75 or outcome.stdout == "2\n"
