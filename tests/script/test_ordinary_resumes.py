"""Ordinary scripts that come close to a cause for a park, and have to resume unaided."""

import pytest

from .test_files_proof import await_end
from .test_sqlite_resume import HEAD, change, jobs  # noqa: F401

STOPPED_LOOP = """
signal.signal(signal.SIGINT, signal.default_int_handler)
try:
    for n, done in db.execute("select id, done from jobs"):
        tool(note)(f"{{n}} {{done}}")
        {act}
        pause()
        if os.environ.get("STOP") == str(n):
            {stop}
finally:
    {last}
"""
MARKS = 'db.execute("update jobs set done = 1 where id = ?", [n])'
STOPS = {"Ctrl-C": "signal.raise_signal(signal.SIGINT)", "an error": "raise ValueError"}
COURSES = {
    "reads": ("pass", "pass"),
    "commits": (MARKS + ", db.commit()", "pass"),
    "closes": (MARKS + ", db.commit()", "db.close()"),
    "commits last": (MARKS, "db.commit(), db.close()"),
}


def stop_loop(attempts, mode, stop, course):
    change(attempts, f"pragma journal_mode = {mode}")
    act, last = COURSES[course]
    attempts.write(HEAD + STOPPED_LOOP.format(act=act, stop=STOPS[stop], last=last))
    assert attempts.run(env={"STOP": "2"}).code == (1 if stop == "an error" else -2)


@pytest.mark.parametrize("stop", STOPS)
@pytest.mark.parametrize(("mode", "course"), [*(("wal", name) for name in COURSES), ("delete", "commits last")])
def test_a_loop_over_a_query_goes_on_after_a_stop(attempts, mode, stop, course):
    stop_loop(attempts, mode, stop, course)
    attempts.finish()
    assert attempts.notes() == [f"{n} 0" for n in range(10)]


@pytest.mark.parametrize("course", ["reads", "closes"])
def test_it_still_parks_if_its_rows_have_changed_since(attempts, course):
    stop_loop(attempts, "wal", "Ctrl-C", course), await_end(attempts)
    change(attempts, "update jobs set done = 7 where id = 9")
    assert "rows have changed" in attempts.park() and len(attempts.notes()) == 3


def test_it_goes_on_after_a_crash_though_replay_closes_a_connection(attempts):
    set_up = 'db.execute("pragma journal_mode = wal"), db.close()\ndb = sqlite3.connect("jobs.db")'
    act = MARKS.replace("db", "(other := sqlite3.connect('jobs.db'))") + ", other.commit(), other.close()"
    attempts.write(HEAD + set_up + STOPPED_LOOP.format(act=act, stop="crash()", last="pass"))
    assert attempts.run(env={"STOP": "2", "CRASH": ""}).code == -9
    attempts.finish()
    assert attempts.notes() == [f"{n} 0" for n in range(10)]


def test_a_folder_that_is_named_after_the_process_leaves_no_older_one_behind(attempts):
    attempts.write("""
        os.makedirs(f"work-{os.getpid()}/empty"), open(f"work-{os.getpid()}/out", "w").close()
        tool(note)(1), crash(), tool(note)(2)
    """)
    attempts.crash(), attempts.finish()
    assert sorted(path.name for path in attempts.cwd.glob("work-*/*")) == ["empty", "out"]


def test_a_pools_jobs_save_through_names_that_hold_the_process_id(attempts):
    attempts.write("""
        from concurrent.futures import ThreadPoolExecutor
        from threading import get_ident
        def save(n):
            with open(name := f"out{n}.{os.getpid()}.{get_ident()}", "w") as file:
                file.write(str(n))
            os.replace(name, f"out{n}")
            return n
        with ThreadPoolExecutor(2) as pool:
            for n in pool.map(save, range(3)):
                print(n, flush=True), tool(note)(n)
        crash()
    """)
    attempts.crash(), attempts.crash()
    assert attempts.finish() == "0\n1\n2\n" and attempts.notes() == ["0", "1", "2"]
    assert sorted(path.name for path in attempts.cwd.glob("out*")) == ["out0", "out1", "out2"]


CLIENT = """
signal.signal(signal.SIGINT, signal.default_int_handler)

class Report:
    def close(self):
        print("closed")

class Client:
    def __init__(self):
        self.file, self.report, self.totals = open("log", "a"), Report(), {{}}
    def close(self):
        if getattr(self, "file", None) is not None:
            self.file.close()
    def __del__(self):
        {}

client = Client()
print("row", file=client.file), tool(note)(1)
"STOP" in os.environ and signal.raise_signal(signal.SIGINT)
"""


@pytest.mark.parametrize("body", ["self.file.close()", "self.close()"])
def test_a_destructor_that_only_closes_a_file_parks_nothing(attempts, body):
    attempts.write(CLIENT.format(body))
    assert attempts.run(env={"STOP": ""}).code == -2
    attempts.finish()
    assert (attempts.cwd / "log").read_text() == "row\n"


@pytest.mark.parametrize("body", ["self.report.close()", "self.file.write('end')", "self.totals[0] = 1"])
def test_one_that_does_more_still_does(attempts, body):
    attempts.write(CLIENT.format(body))
    assert attempts.run(env={"STOP": ""}).code == -2
    assert "[destructor]" in attempts.park()


DIES_ONCE = """
os.system("true")
if not posix.access("{0}/crashed", 0):
    posix.mkdir("{0}/crashed"), ctypes.CDLL(None).kill(os.getpid(), 9)
print("done")
"""


def test_nobody_else_can_have_taken_a_lock_in_a_cluster_runs_folder(scripts, cluster, tmp_path):
    head = 'import ctypes, fcntl, os, posix\nfcntl.flock(lock := open("lock", "w"), fcntl.LOCK_EX)'
    outcome = scripts.submit(cluster, scripts.write(head + DIES_ONCE.format(tmp_path)))
    assert outcome[:2] == (0, "done\n"), outcome.stderr


def test_a_cluster_run_may_have_had_a_named_temporary_file_in_a_shared_folder(scripts, cluster, tmp_path):
    (shared := tmp_path / "shared").mkdir()
    head = f"""
import ctypes, os, posix, tempfile
with tempfile.NamedTemporaryFile(dir="{shared}") as file:
    file.write(b"row")
"""
    outcome = scripts.submit(cluster, scripts.write(head + DIES_ONCE.format(tmp_path)))
    assert outcome[:2] == (0, "done\n") and not any(shared.iterdir()), outcome.stderr
