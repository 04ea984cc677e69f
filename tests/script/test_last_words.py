"""A thread that a signal has cut short makes up for its work on a resume, and then sums up all of it or parks."""

import os
import sqlite3
from contextlib import closing

import pytest

SOURCE = """
import glob, shutil, sqlite3, threading
from pathlib import Path
stop, heard = [], threading.Lock()
heard.acquire(), signal.signal(signal.SIGTERM, lambda *_: (stop.append(1), heard.release()))

def add(text):
    with open("log", "a") as file:
        file.write(text)

def work():
    os.mkdir("parts"), (db := sqlite3.connect("rows.db", isolation_level=None)).execute("create table parts (n)")
    held = open("held", "a", buffering=1)
    for n in "0123":
        if stop:
            break
        tool(note)(n)
        {each}
        if n == "1" and "STOP" in os.environ:
            signal.pthread_kill(threading.main_thread().ident, signal.SIGTERM), heard.acquire()
    {last}

(thread := threading.Thread(target=work)).start()
while thread.is_alive():
    thread.join(0.01)
sys.exit(len(stop))
"""
PART = 'Path(f"parts/{n}").write_text(n)'
MERGE = 'Path("out").write_text("".join(Path(one).read_text() for one in sorted(glob.glob("parts/*"))))'
CASES = {
    "a merge": (PART, MERGE, 0),
    "a merge, whose parts are removed": (PART, MERGE + ', shutil.rmtree("parts")', 0),
    "a copy of an open file": ("held.write(n), held.flush()", 'shutil.copyfile("held", "out")', 0),
    "a merge by a rename": (PART, MERGE.replace("out", "new") + ', os.replace("new", "out")', 0),
    "a rename of an open file": ("held.write(n)", 'held.close(), os.replace("held", "out")', 75),
    "a rename": ("add(n)", 'os.replace("log", "out")', 75),
    "a commit of earlier statements": (
        'db.in_transaction or db.execute("begin"), db.execute("insert into parts values (?)", n)',
        'db.commit(), Path("out").write_text("".join(n for (n,) in db.execute("select n from parts")))',
        0,
    ),
    "a statement in a transaction": ("pass", 'db.execute("begin"), db.execute("delete from parts"), db.commit()', 75),
    "a commit": ('db.execute("insert into parts values (?)", n)', 'db.execute("delete from parts")', 75),
}


@pytest.mark.parametrize("name", CASES)
def test_what_it_did_last_is_not_taken_for_done(attempts, name):
    each, last, code = CASES[name]
    attempts.write(SOURCE.format(each=each, last=last))
    assert attempts.run(env={"STOP": ""}).code == 1
    outcome = attempts.run()
    if "earlier statements" in name:
        assert "[commit-at-stop]" in outcome.stderr
        outcome = attempts.settle("--not-done")
    assert outcome.code == code, outcome.stderr
    assert "when it stopped" in outcome.stderr if code else (attempts.cwd / "out").read_text() == "0123"


WRITER = """
import queue, threading
signal.signal(signal.SIGINT, signal.default_int_handler)
items, batch = queue.Queue(), []

def write():
    while True:
        if (item := items.get()) is not None:
            batch.append(item)
        if len(batch) == 2 or item is None:
            with open("out", "a") as file:
                file.write("".join(batch)), batch.clear()
        if item is None:
            return

(writer := threading.Thread(target=write)).start()
try:
    for n in "01234":
        tool(note)(n), items.put(n)
        if n == os.environ.get("STOP"):
            signal.raise_signal(signal.SIGINT)
finally:
    items.put(None), writer.join()
"""


def test_a_batch_that_a_writer_flushed_at_the_clean_ups_sentinel_is_not_written_again_unasked(attempts):
    attempts.write(WRITER)
    assert attempts.run(env={"STOP": "2"}).code == -2
    assert "as the run stopped" in attempts.park()
    out = attempts.cwd / "out"
    assert out.read_text() == "012"
    with out.open("r+") as file:
        file.truncate(2)
    assert attempts.settle("--not-done").code == 0
    assert (out.read_text(), attempts.notes()) == ("01234", list("01234"))


def test_a_writer_that_had_nothing_left_at_the_clean_ups_sentinel_goes_on_unaided(attempts):
    attempts.write(WRITER)
    assert attempts.run(env={"STOP": "1"}).code == -2
    attempts.finish()
    assert ((attempts.cwd / "out").read_text(), attempts.notes()) == ("01234", list("01234"))


def test_a_statement_that_another_thread_has_committed_is_taken_back(attempts):
    source = SOURCE.format(each="pass", last='shared.execute("insert into sums values (?)", n)')
    opens = 'shared = sqlite3.connect("sums.db", check_same_thread=False)\nshared.execute("create table sums (n)")\n'
    attempts.write(source.replace("(thread :=", opens + "(thread :=").replace("sys.exit", "shared.commit(), sys.exit"))
    assert attempts.run(env={"STOP": ""}).code == 1
    attempts.finish()
    with closing(sqlite3.connect(attempts.cwd / "sums.db")) as db:
        assert db.execute("select n from sums").fetchall() == [("3",)]


@pytest.mark.parametrize(("lines", "code"), [('"0123"[: int(n) + bool(not stop)]', 0), ("n + str(len(stop))", 75)])
def test_its_last_lines_are_not_left_out_of_a_file_that_has_grown_since(attempts, lines, code):
    attempts.write(SOURCE.format(each="pass", last=f'add("".join(one + "\\n" for one in {lines}))'))
    assert attempts.run(env={"STOP": ""}).code == 1
    with (log := attempts.cwd / "log").open("a") as file:
        file.write("other\n")
    assert attempts.run().code == code
    assert code or sorted(log.read_text().split()) == [*"0123", "other"]


DATABASE_WRITER = """
import queue, sqlite3, threading
signal.signal(signal.SIGINT, signal.default_int_handler)
items, stored = queue.Queue(), []

def write():
    db = sqlite3.connect("rows.db", isolation_level=None)
    db.execute("create table parts (n)"), db.execute("BEGIN")
    for n in iter(items.get, None):
        db.execute("insert into parts values (?)", n), stored.append(n)
    db.execute("COMMIT;")

(writer := threading.Thread(target=write)).start()
try:
    for n in "01234":
        tool(note)(n), items.put(n)
        if n == os.environ.get("STOP"):
            while n not in stored:  # Its transaction has to have rows from before the signal.
                os.sched_yield()
            signal.raise_signal(signal.SIGINT)
finally:
    items.put(None), writer.join()
print(*(n for (n,) in sqlite3.connect("rows.db").execute("select n from parts")))
"""


def test_a_writer_that_only_committed_at_the_clean_ups_sentinel_goes_on_once_settled(attempts):
    attempts.write(DATABASE_WRITER)
    assert attempts.run(env={"STOP": "1"}).code == -2
    assert "[commit-at-stop]" in attempts.park()
    assert attempts.settle("--not-done").stdout == "0 1 2 3 4\n"


def test_a_thread_does_not_go_on_without_a_file_that_it_put_back_as_it_stopped(attempts):
    attempts.write(SOURCE.format(each="add(n)", last='stop and os.replace("log", "inbox")'))
    assert attempts.run(env={"STOP": ""}).code == 1
    assert "moved away" in attempts.park() and attempts.notes() == ["0", "1"]


def test_what_a_thread_wrote_only_as_it_stopped_does_not_stay_unnoticed_after_a_command(attempts):
    attempts.write(SOURCE.format(each='os.system("true")', last='stop and Path("failed").write_text(n)'))
    assert attempts.run(env={"STOP": ""}).code == 1
    assert "failed" in attempts.park()


def test_a_thread_does_not_meet_again_an_error_that_the_clean_up_had_caused(attempts):
    source = """
import tempfile, threading
from pathlib import Path
signal.signal(signal.SIGINT, signal.default_int_handler)
has_written = []

def work():
    for n in "012":
        tool(note)(n)
        if os.environ.get("STOP") == n:
            has_written.append(True)
            while len(has_written) < 2:
                pass
        Path(folder, n).write_text(n)

try:
    with tempfile.TemporaryDirectory(dir=".") as folder:
        (thread := threading.Thread(target=work)).start()
        while "STOP" in os.environ:
            has_written and signal.raise_signal(signal.SIGINT)
        thread.join(), print(sorted(os.listdir(folder)))
finally:
    has_written.append(True)
"""
    attempts.write(source)
    assert "FileNotFoundError" in attempts.run(env={"STOP": "1"}).stderr
    assert (attempts.finish(), os.listdir(attempts.cwd)) == ("['0', '1', '2']\n", [])


def test_lines_that_ctrl_c_flushed_are_there_once_if_the_resume_renames_their_open_file(attempts):
    source = """
signal.signal(signal.SIGINT, signal.default_int_handler)
with open("part", "a") as file:
    for n in "012":
        tool(note)(n), os.environ.get("STOP") == n and signal.raise_signal(signal.SIGINT)
        print(n, file=file)
    os.rename("part", "out")
"""
    attempts.write(source)
    assert attempts.run(env={"STOP": "2"}).code == -2
    attempts.finish()
    assert (attempts.cwd / "out").read_text() == "0\n1\n2\n"


def test_the_scripts_own_exception_from_a_stops_handler_is_not_raised_again(attempts):
    source = """
def stop(*_):
    raise RuntimeError("stopped")

@tool(idempotent=True)
def wait():
    if "STOP" in os.environ:
        signal.raise_signal(signal.SIGTERM)

signal.signal(signal.SIGTERM, stop), wait(), print("done")
"""
    attempts.write(source)
    assert "stopped" in attempts.run(env={"STOP": ""}).stderr
    assert attempts.finish() == "done\n"


def test_a_tasks_clean_up_lists_its_folder_anew(attempts):
    source = """
import asyncio, tempfile, threading
from pathlib import Path
signal.signal(signal.SIGINT, signal.default_int_handler)

async def fill(folder):
    for n in "012":
        await asyncio.to_thread(lambda: (tool(note)(n), Path(folder, n).touch()))
        os.environ.get("STOP") == n and signal.raise_signal(signal.SIGINT)
        await asyncio.sleep(0)

async def main():
    with tempfile.TemporaryDirectory(dir=".") as folder:
        await asyncio.create_task(fill(folder))

try:
    asyncio.run(main())
finally:  # Something that lasts follows the clean-up.
    (thread := threading.Thread(target=Path(os.environ["NOTES"]).touch)).start(), thread.join()
"""
    attempts.write(source)
    assert attempts.run(env={"STOP": "1"}).code == -2
    attempts.finish()
    assert not os.listdir(attempts.cwd)


def test_threads_that_each_had_a_file_open_at_the_signal_append_their_lines_once(attempts):
    source = """
import threading
stop, ready = [], []
signal.signal(signal.SIGTERM, lambda *_: stop.append(1))

def work(name):
    with open("log", "a") as file:
        for n in "01":
            if not stop:
                tool(note)(n), print(name + n, file=file)
            ready.append(name)
            while not stop if "STOP" in os.environ else len(ready) < 3 * (int(n) + 1):
                pass

threads = [threading.Thread(target=work, args=name) for name in "abc"]
[one.start() for one in threads]
while "STOP" in os.environ and not stop:
    len(ready) == 3 and signal.raise_signal(signal.SIGTERM)
[one.join() for one in threads], sys.exit(len(stop))
"""
    attempts.write(source)
    assert attempts.run(env={"STOP": ""}).code == 1
    attempts.finish()
    assert sorted((attempts.cwd / "log").read_text().split()) == ["a0", "a1", "b0", "b1", "c0", "c1"]


@pytest.mark.parametrize("look", ['glob.glob("f*")', 'os.path.exists("failed") * "failed"', 'open("failed").name'])
def test_the_script_does_not_see_a_file_that_a_thread_wrote_only_as_it_stopped(attempts, look):
    source = SOURCE.format(each="pass", last='stop and Path("failed").write_text(n)')
    attempts.write(source.replace("sys.exit", f"print({look}), sys.exit"))
    assert attempts.run(env={"STOP": ""}).code == 1
    outcome = attempts.run()
    assert (outcome.code, outcome.stdout) == (75, "") and "a thread changed when it stopped" in outcome.stderr
