"""A resume changes a file only with proof that the change is the run's own to make. Otherwise it parks first."""

import fcntl
import os
import sqlite3
import subprocess
import sys
import uuid
from contextlib import closing
from pathlib import Path

import pyseccomp
import pytest
from support.trees import tree
from support.waiting import wait_until

from lookahead.record import notes, spool, trail
from lookahead.script.files import neighbours, pids, raw

PRELUDE = """
import ctypes, json, logging, shutil, sqlite3, subprocess, tempfile, threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
signal.signal(signal.SIGINT, signal.default_int_handler)
libc, IS_FIRST = ctypes.CDLL(None), "CRASH" in os.environ or "STOP" in os.environ
KEY = "first" if IS_FIRST else "again"  # It stands for what C code draws.

@tool(prefetch=True)
def think(n):
    return n * n if os.getpid() else None

def call(n):
    value = think(n)
    crash(n)
    if os.environ.get("STOP") == str(n):
        signal.raise_signal(getattr(signal, os.environ.get("BY", "SIGINT")))
    return value

def add(path, text):
    with open(path, "a") as file:
        print(text, file=file)

def save(path, text):
    Path(f"{path}.part").write_text(str(text)), os.replace(f"{path}.part", path)

def c_save(path, text):
    fd = libc.open(path.encode(), os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o644)
    libc.write(fd, text.encode(), len(text)), libc.close(fd)

def c_read(path):
    fd, data = libc.open(path.encode(), 0), ctypes.create_string_buffer(99)
    libc.read(fd, data, 99), libc.close(fd)
    return data.value.decode()

def elsewhere(function, *args):
    with ThreadPoolExecutor(1) as pool:
        return pool.submit(function, *args).result()

def tick():
    '''Waits until files get a later time than any that has been noted.'''
    now = time.clock_gettime_ns(time.CLOCK_REALTIME)
    while time.clock_gettime_ns(5) <= now:
        pass
"""


def home(attempts):
    return attempts.scripts.state / "runs/r"


def await_end(attempts):
    """The run's helper has noted the end, and files get a later time than that."""
    with open(home(attempts) / "lock") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
    ended = (home(attempts) / "ended").stat().st_mtime_ns
    wait_until(lambda: raw.now() > ended)


def crashed(attempts, source, place=1):
    attempts.write(PRELUDE + source)
    attempts.crash(place)
    await_end(attempts)


def stopped(attempts, source, place=1, by="SIGINT"):
    attempts.write(PRELUDE + source)
    outcome = attempts.run(env={"STOP": str(place), "BY": by})
    assert outcome.code != 75, outcome.stderr
    await_end(attempts)
    return outcome


def lose_the_sidecar(attempts):
    """Leave the state as it is when the run's helper has died with the script."""
    os.utime(home(attempts) / "ended", (0, 0))


def ends_as_plain(attempts, tmp_path):
    (folder := tmp_path / "plain").mkdir()
    plain = attempts.scripts.plain(attempts.path, **attempts.how() | {"cwd": folder})
    assert plain.code == 0, plain.stderr
    for _ in "resumed", "replayed":
        assert (attempts.finish(), tree(attempts.cwd)) == (plain.stdout, tree(folder))


def parks(attempts, words):
    before = tree(attempts.cwd)
    assert words in attempts.park()
    assert tree(attempts.cwd) == before


# Stops, and the clean-ups that follow them.

GRACEFUL = """
stopping = []
signal.signal(signal.SIGTERM, lambda *_: stopping.append(True))
"""
STOPS = {
    **{
        f"last words in a file that stays open in mode {mode}": f"""
file = open("rows", "{mode}")
try:
    for n in range(4):
        print(call(n), file=file, flush=n < 1)
except BaseException:
    print("stopped before the end", file=file)
    raise
"""
        for mode in "aw"
    },
    "a file that another thread closes": """
file = elsewhere(open, "rows", "a")
try:
    for n in range(4):
        elsewhere(file.write, f"{call(n)}\\n")
finally:
    elsewhere(file.close)
""",
    "buffered appends": """
with open("rows", "a") as file:
    for n in range(4):
        print(call(n), file=file)
""",
    "rows saved after the handler": """
rows = []
try:
    for n in range(4):
        rows.append(call(n))
except KeyboardInterrupt:
    pass
add("rows", rows), save("state", rows)
""",
    "a summary written as the file closes": """
with open("out", "w") as file:
    try:
        rows = [call(n) for n in range(4)]
    except BaseException:
        file.write("stopped before the end, with no rows to show for it")
        raise
    file.write(str(rows))
""",
    "a last line in a file that is appended to": """
with open("rows", "a") as file:
    try:
        for n in range(4):
            print(call(n), file=file, flush=n < 1)
    finally:
        print("ended at", n, file=file)
""",
    **{
        f"a buffer and commands in mode {mode}": f"""
with open("report", "{mode}") as file:
    for n in range(4):
        print("script", n, file=file), subprocess.run(["echo", str(n)], stdout=file), call(n)
"""
        for mode in "wa"
    },
    "a commit in finally": """
db = sqlite3.connect("rows.db")
db.execute("create table rows (n)")
try:
    for n in range(4):
        db.execute("insert into rows values (?)", [call(n)])
finally:
    db.commit()
""",
    "an open file in a folder that is removed": """
with tempfile.TemporaryDirectory(dir=".") as folder, open(f"{folder}/rows", "a") as file:
    IS_FIRST and libc.link(file.name.encode(), b"../another-name")  # So it cannot come back as the same file.
    for n in range(4):
        print(call(n), file=file, flush=True)
    print(Path(file.name).read_text())
""",
    "a pool's map": """
with open("rows", "a") as file, ThreadPoolExecutor(1) as pool:
    go = threading.Event()
    try:
        for value in pool.map(lambda n: (n == 2 and go.wait(), think(n))[1], range(6)):
            print(value, file=file), call(1), go.set()
    finally:
        go.set(), print("ended", file=file)
""",
    "a worker that goes on meanwhile": """
go = threading.Event()
work = tool(lambda: (go.wait(), add("worker", "once")) and None)
with tempfile.TemporaryDirectory(dir=".") as folder, ThreadPoolExecutor(1) as pool:
    try:
        add(f"{folder}/parts", call(0)), pool.submit(work), add(f"{folder}/parts", call(1))
        print(Path(folder, "parts").read_text())
    finally:
        add("ended", "once"), go.set()
""",
}
GRACEFUL_STOPS = {
    "a temporary folder": """
with tempfile.TemporaryDirectory(dir=".") as folder:
    for n in range(4):
        if stopping:
            break
        Path(folder, str(n)).write_text(str(call(n)))
    save("report", sorted(os.listdir(folder)))
""",
    "commits and an open file": """
db = sqlite3.connect("rows.db", isolation_level=None)
db.execute("create table rows (n)")
with open("out", "w") as file:
    for n in range(4):
        if stopping:
            break
        db.execute("insert into rows values (?)", [value := call(n)]), print(value, file=file)
""",
}


@pytest.mark.parametrize("name", STOPS)
def test_a_script_that_ctrl_c_has_stopped_ends_as_one_plain_run(attempts, tmp_path, name):
    stopped(attempts, STOPS[name])
    ends_as_plain(attempts, tmp_path)


@pytest.mark.parametrize("name", GRACEFUL_STOPS)
def test_a_script_that_has_stopped_gracefully_ends_as_one_plain_run(attempts, tmp_path, name):
    stopped(attempts, GRACEFUL + GRACEFUL_STOPS[name], by="SIGTERM")
    attempts.crash(3)
    ends_as_plain(attempts, tmp_path)


def test_buffered_lines_come_once_after_a_stop_and_then_a_crash(attempts, tmp_path):
    stopped(attempts, STOPS["buffered appends"].replace("range(4)", "range(6)"), 2)
    attempts.crash(4)
    ends_as_plain(attempts, tmp_path)


def test_a_handler_that_exits_inside_a_tool_counts_as_a_crash(attempts, tmp_path):
    source = """
signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))

@tool
def work():
    IS_FIRST and signal.raise_signal(signal.SIGTERM)
    return 1

print(call(0), work())
"""
    assert stopped(attempts, source, "none").code == 143
    ends_as_plain(attempts, tmp_path)


@pytest.mark.parametrize(
    "change", ['db.execute("insert into rows values (?)", [n])', 'add("rows", n)', "os.mkdir(str(n))"]
)
def test_ctrl_c_does_not_come_between_a_change_and_its_note(attempts, tmp_path, change):
    source = f"""
from lookahead.record import notes
from lookahead.script.files import neighbours, recorder
plain, times = recorder.Recorder.add, []

def add_note(self, *fields):
    if times and fields[0] == notes.MADE and not times.clear():
        signal.raise_signal(signal.SIGINT)
    plain(self, *fields)

add_note.__code__ = add_note.__code__.replace(co_filename=recorder.__file__)
recorder.Recorder.add = add_note
db = sqlite3.connect("rows.db", isolation_level=None)
db.execute("create table rows (n)")
with tempfile.TemporaryDirectory(dir=".") as folder:
    for n in range(3):
        add(folder + "/parts", call(n)), IS_FIRST and n and times.append(1), {change}
    print(Path(folder, "parts").read_text())
"""
    assert stopped(attempts, source, "none").code == -2
    kinds = [
        note[0]
        for entry in map(trail.decode, spool.read(str(home(attempts) / "trail")))
        for note in getattr(entry, "notes", ())
    ]
    before_clean_up = kinds[: kinds.index(notes.UNWINDING)]
    assert [kind for kind in before_clean_up if kind in (notes.BEGUN, notes.MADE)][-1] == notes.MADE
    ends_as_plain(attempts, tmp_path)


@pytest.mark.parametrize(
    "wait", ['os.mkfifo("pipe"), open("pipe")', '[fcntl.flock(one, 2) for one in (open("a", "w"), open("a"))]']
)
def test_a_signal_ends_a_wait_for_a_pipe_or_a_lock(attempts, wait):
    source = f"""
import fcntl
signal.signal(signal.SIGALRM, lambda *_: os.kill(os.getpid(), signal.SIGINT))
signal.alarm(1), {wait}
"""
    assert stopped(attempts, source, "none").code == -2


def test_a_script_sees_its_own_signal_handlers(attempts):
    source = """
import traceback
print(signal.getsignal(signal.SIGINT) is signal.default_int_handler, signal.signal(signal.SIGTERM, print))
print(signal.signal(signal.SIGTERM, signal.SIG_IGN) is print, signal.getsignal(signal.SIGTERM))
try:
    signal.raise_signal(signal.SIGINT)
except KeyboardInterrupt as error:
    print([frame.name for frame in traceback.extract_tb(error.__traceback__)])
"""
    attempts.write(PRELUDE + source)
    assert attempts.finish() == attempts.scripts.plain(attempts.path, **attempts.how()).stdout


CLEANS_UP = """
try:
    call(0), call(1)
finally:
    save("state", KEY), add("log", KEY)
"""
MEDDLING = {
    "an edit": "echo edited > state",
    "an older file moved in": "echo older > other; touch -d 2001-01-01 other; mv other state",
    "an append": "echo theirs >> log",
    "a removal": "rm state",
}


@pytest.mark.parametrize("name", MEDDLING)
def test_a_clean_up_is_not_taken_back_once_anyone_has_touched_one_of_its_files(attempts, name):
    (attempts.cwd / "state").write_text("before"), (attempts.cwd / "log").write_text("before\n")
    stopped(attempts, CLEANS_UP)
    subprocess.run(MEDDLING[name], shell=True, cwd=attempts.cwd, check=True)
    parks(attempts, "as it stopped")
    assert attempts.settle("--not-done").code == 0


def test_a_clean_up_that_shared_a_file_with_another_writer_is_not_taken_back(attempts):
    source = """
try:
    call(0), call(1)
finally:
    with open("log", "a") as file:
        file.write("ours\\n"), IS_FIRST and libc.system(b"echo theirs >> log")
"""
    stopped(attempts, source)
    parks(attempts, "cwd/log as it stopped")


BATCHES = """
db, batch = sqlite3.connect("rows.db"), []
db.executescript("pragma journal_mode = {}; create table rows (n)")
try:
    for n in range(3):
        db.execute("insert into rows values ('open')"), batch.append([call(n)])
finally:
    db.executemany("insert into rows values (?)", batch), db.commit()
    db.execute("insert into rows values ('ended')"), db.commit()
"""


@pytest.mark.parametrize("mode", ["delete", "wal"])
def test_rows_that_a_clean_up_has_committed_are_taken_back(attempts, tmp_path, mode):
    stopped(attempts, BATCHES.format(mode))
    stopped(attempts, BATCHES.format(mode))  # This one is still being watched as it cleans up.
    stopped(attempts, BATCHES.format(mode), 2)
    ends_as_plain(attempts, tmp_path)


@pytest.mark.parametrize("mode", ["delete", "wal"])
def test_they_park_the_run_once_another_has_committed(attempts, mode):
    stopped(attempts, BATCHES.format(mode))
    with closing(sqlite3.connect(attempts.cwd / "rows.db", isolation_level=None)) as database:
        database.execute("insert into rows values ('theirs')")
        parks(attempts, "rows.db as it stopped")


def test_a_clean_ups_line_in_a_shared_open_file_does_not_stay(attempts):
    stopped(attempts, STOPS["a last line in a file that is appended to"])
    subprocess.run("echo theirs >> rows", shell=True, cwd=attempts.cwd, check=True)
    assert "what the run appended as it stopped" in attempts.park()
    assert attempts.settle("--not-done").code == 0
    assert (attempts.cwd / "rows").read_text() == "0\nended at 1\ntheirs\n1\n4\n9\nended at 3\n"


def test_lines_that_a_stop_has_only_flushed_need_no_operator_among_those_of_others(attempts):
    stopped(attempts, STOPS["buffered appends"], 2)
    subprocess.run("echo theirs >> rows", shell=True, cwd=attempts.cwd, check=True)
    attempts.finish()
    assert (attempts.cwd / "rows").read_text() == "0\n1\ntheirs\n4\n9\n"


@pytest.mark.parametrize(
    ("before", "lines"),
    [
        ('IS_FIRST and libc.system(b"echo yes >> out")', 3),
        ('print("yes", file=file, flush=True)', 3),
        ('os.write(file.fileno(), b"yes\\n")', 3),
        ("pass", 2),
    ],
)
def test_a_line_from_just_before_the_crash_is_the_runs_own_only_if_it_had_begun_to_append(attempts, before, lines):
    source = f"""
print("yes", file=(file := open("out", "a")), flush=True), os.system("true")
{before}
IS_FIRST and libc.kill(os.getpid(), 9)
print("yes", file=file)
"""
    crashed(attempts, source)
    attempts.finish()
    assert (attempts.cwd / "out").read_text() == "yes\n" * lines


def test_ctrl_c_as_the_trail_is_written_loses_no_entry(attempts):
    source = """
from lookahead.record import spool
from lookahead.script import journal as writer
write = spool.Spool.write

def interrupted(self, entries):
    spool.Spool.write = write
    signal.raise_signal(signal.SIGINT)
    write(self, entries)
    libc.mkdir(b"written", 0o700)

@tool(idempotent=True)
def work():
    if IS_FIRST:  # As if the signal came in the runtime's own code.
        spool.Spool.write = type(write)(interrupted.__code__.replace(co_filename=spool.__file__), globals())
    os.system("echo once >> out")

work()
"""
    assert stopped(attempts, source, "none").code == -2 and (attempts.cwd / "written").exists()
    attempts.finish()
    assert (attempts.cwd / "out").read_text() == "once\n"


@pytest.mark.parametrize(
    "wait", ["subprocess.run({})", "subprocess.Popen({}).wait(999)", "subprocess.Popen({}).wait()"]
)
def test_a_stops_handler_does_not_wait_for_a_command_to_end(attempts, wait):
    """The command sends the signal once the script sleeps, and waits for a sign from the handler."""
    asleep = "until grep -q 'State:.S' /proc/$PPID/status; do :; done; sleep 0.2"
    command = f"{asleep}; kill $PPID; for _ in $(seq 6000); do test -e heard && exec touch seen; sleep 0.01; done"
    handler = 'signal.signal(signal.SIGTERM, lambda *_: libc.mkdir(b"heard", 0o700))'
    attempts.write(f"{PRELUDE}{handler}\n{wait.format(['sh', '-c', command])}")
    attempts.finish()
    assert (attempts.cwd / "seen").exists()


def test_a_partial_result_may_be_deleted_before_the_resume(attempts, tmp_path):
    stopped(attempts, 'try:\n    call(0), call(1)\nexcept KeyboardInterrupt:\n    save("partial", 1)')
    (attempts.cwd / "partial").unlink()
    ends_as_plain(attempts, tmp_path)


def test_a_change_for_an_error_that_was_handled_is_no_clean_up(attempts):
    source = """
try:
    int(f"{call(0)}x")
except ValueError:
    add("rejected", "ours"), Path("message").write_text("review")
print(call(len(Path("input").read_text())))
"""
    assert stopped(attempts, source, "none").code == 1
    subprocess.run("echo theirs >> rejected; rm message; touch input", shell=True, cwd=attempts.cwd, check=True)
    attempts.finish()
    assert (attempts.cwd / "rejected").read_text() == "ours\ntheirs\n" and not (attempts.cwd / "message").exists()


@pytest.mark.parametrize("change", ['Path("out/report").write_text("text")', 'os.mkdir("out/inner")'])
def test_a_change_on_which_the_script_has_failed_is_tried_again(attempts, change):
    assert stopped(attempts, f"call(0), {change}", "none").code == 1
    (attempts.cwd / "out").mkdir()
    attempts.finish()
    assert len(list((attempts.cwd / "out").iterdir())) == 1


@pytest.mark.parametrize("start", ["subprocess.run({}).returncode", "subprocess.Popen({}).wait()"])
def test_a_command_that_ctrl_c_has_ended_on_another_thread_was_cut_short(attempts, start):
    command = """["sh", "-c", 'test -z "$STOP" || kill -INT $$']"""
    source = f"""
build = tool(idempotent=True)(lambda: {start.format(command)})
code = elsewhere(build)
IS_FIRST and signal.raise_signal(signal.SIGINT)
print(code)
"""
    stopped(attempts, source, "none")
    assert attempts.finish() == "0\n"


def test_a_stamp_is_no_marker_if_the_script_remembers_that_it_was_missing(attempts):
    source = """
call(0)
is_new = not os.path.exists("stamp")
if is_new:
    Path("stamp").touch()
    IS_FIRST and libc.alarm(1), time.sleep(600 * IS_FIRST)
print(is_new)
"""
    assert stopped(attempts, source, "none").code == -14
    assert attempts.finish() == "True\n"


# Files that were open at the crash.

OPEN = """
with open("one", "w") as one, open("two", "w") as two:
    for n in range(3):
        for file in one, two:
            print(n, file=file, flush=True)
        call(n), os.environ["NOTES"] if "LACKING" not in os.environ else 1 / 0
"""


def test_an_edit_to_an_open_file_parks_the_run_though_nobody_saw_it_end(attempts):
    crashed(attempts, OPEN)
    lose_the_sidecar(attempts)
    (attempts.cwd / "one").write_text("x\n1\n")
    assert "cwd/one" in attempts.park() and (attempts.cwd / "one").read_text() == "x\n1\n"


def test_open_files_need_no_park_though_nobody_saw_the_run_end(attempts, tmp_path):
    crashed(attempts, OPEN)
    lose_the_sidecar(attempts)
    ends_as_plain(attempts, tmp_path)


def test_a_settlement_overwrites_no_edit(attempts):
    crashed(attempts, OPEN)
    for name in "one", "two":
        (attempts.cwd / name).write_text("edited\n")
    parks(attempts, "cwd/one")
    assert attempts.settle("--not-done").code == 0
    assert [(attempts.cwd / name).read_text() for name in ("one", "two")] == ["edited\n2\n"] * 2


def test_a_replay_that_goes_astray_leaves_an_open_file_as_it_was(attempts):
    crashed(attempts, OPEN, 2)
    before = tree(attempts.cwd)
    assert attempts.run(env={"LACKING": ""}).code == 75 and tree(attempts.cwd) == before


def test_an_equal_line_that_came_while_the_run_was_down_is_not_taken_for_its_own(attempts):
    crashed(attempts, 'file = open("votes", "a")\nfor n in range(3):\n    call(n), print("yes", file=file, flush=True)')
    subprocess.run("echo yes >> votes", shell=True, cwd=attempts.cwd, check=True)
    attempts.crash(0), attempts.finish()
    assert (attempts.cwd / "votes").read_text() == "yes\n" * 4


@pytest.mark.parametrize("is_changed", [True, False])
def test_what_was_read_under_a_lock_is_checked_once_a_crash_has_let_the_lock_go(attempts, is_changed):
    source = """
import fcntl
fcntl.flock(lock := open("lock", "w"), fcntl.LOCK_EX)
count = int(Path("count").read_text())
call(0), call(1), Path("count").write_text(str(count + 1)), call(2)
"""
    (count := attempts.cwd / "count").write_text("1")
    crashed(attempts, source)
    if is_changed:
        count.write_text("7")
        parks(attempts, "while its lock was free")
    else:
        assert attempts.finish() == "" and count.read_text() == "2"


def test_a_file_whose_size_and_time_are_kept_is_read_as_it_was(attempts):
    source = """
for text in "one", "two", "six":
    Path("input").write_text(text), os.utime("input", (1, 1)), print(Path("input").read_text(), call(len(text) + 3))
call(1), call(2)
"""
    crashed(attempts, source)
    assert attempts.finish() == "one 36\ntwo 36\nsix 36\n"


def test_a_look_at_a_file_that_is_being_written_is_not_forgotten(attempts, tmp_path):
    source = """
file = open("rows", "a")
call(0)
size = os.path.getsize("rows")
print("row", file=file, flush=True), IS_FIRST and libc.kill(os.getpid(), 9), print(size)
"""
    crashed(attempts, source)
    ends_as_plain(attempts, tmp_path)


BY_NAME = {
    "a lock": 'Path("rows").touch()\nfile = open("rows", "r+")\nfor n in range(3):\n    add("rows", call(n))',
    "read back": """
with tempfile.NamedTemporaryFile("w+", dir=".") as file:
    Path(file.name).write_text("head"), add(file.name, call(0)), print(file.read(), call(1), call(2))
""",
    "by a command, among threads": """
threading.Thread(target=threading.Event().wait, daemon=True).start()
with open("rows", "w+") as file:
    os.system("echo command > rows"), call(1), call(2)
""",
}


@pytest.mark.parametrize("name", BY_NAME)
def test_what_was_written_by_name_to_an_open_file_stays(attempts, tmp_path, name):
    crashed(attempts, BY_NAME[name])
    ends_as_plain(attempts, tmp_path)


# Rolling the folder back for an idempotent tool.

BUILDS = """
@tool(idempotent=True)
def build(n, **how):
    subprocess.run(f'echo {n} >> built; echo {n}; test "$CRASH" != {n} || kill -9 $PPID', shell=True, **how)
"""
ROLLBACKS = {
    "a database in WAL mode": """
db = sqlite3.connect("rows.db", isolation_level=None)
db.executescript("pragma journal_mode = wal; create table rows (n)")
for n in range(4):
    db.execute("insert into rows values (?)", [n]), build(n)
""",
    "an open output": 'with open("out", "a") as file:\n    for n in range(4):\n        build(n, stdout=file)',
}


@pytest.mark.parametrize("is_seen", [True, False], ids=["its end was seen", "its end was not seen"])
@pytest.mark.parametrize("name", ROLLBACKS)
def test_a_command_that_was_cut_short_runs_again_as_it_did(attempts, tmp_path, name, is_seen):
    crashed(attempts, BUILDS + ROLLBACKS[name], 2)
    is_seen or lose_the_sidecar(attempts)
    ends_as_plain(attempts, tmp_path)


def test_a_rollback_spares_what_another_thread_has_done_since_the_resume_began(attempts, tmp_path):
    source = """
is_done = threading.Event()
worker = threading.Thread(target=lambda: (IS_FIRST and is_done.wait(), save("result", 1), is_done.set()))
worker.start(), IS_FIRST or is_done.wait(), build(2), worker.join()
"""
    crashed(attempts, BUILDS + source, 2)
    ends_as_plain(attempts, tmp_path)


def test_a_resume_from_another_folder_parks_and_never_rolls_that_back(attempts, tmp_path):
    crashed(attempts, BUILDS + "build(1)")
    attempts.cwd = tmp_path / "other"
    attempts.cwd.mkdir(), (attempts.cwd / "mine").write_text("mine")
    parks(attempts, "though the run's files are in")


@pytest.mark.parametrize(("change", "is_seen"), [("rm message", True), ("echo edited > message", False)])
def test_what_was_done_long_after_the_crash_is_not_rolled_back(attempts, change, is_seen):
    crashed(attempts, BUILDS + 'Path("message").write_text("text"), build(1)')
    later = raw.now() + 5_100_000_000
    is_seen or lose_the_sidecar(attempts)
    wait_until(lambda: raw.now() > later)
    subprocess.run(change, shell=True, cwd=attempts.cwd, check=True)
    parks(attempts, "may have been after the crash")


BESIDE_OTHERS = """
@tool(idempotent=True)
def build():
    os.system('echo line >> built; test -z "$CRASH" || { sh -c "$MEANWHILE"; kill -9 $PPID; }')

build()
"""


def test_a_rollback_parks_if_another_run_was_at_work_in_the_folder(attempts):
    other = attempts.scripts.write("open('theirs', 'w').write('result')", "other.py")
    attempts.write(PRELUDE + BESIDE_OTHERS)
    meanwhile = f"sleep 0.05; {sys.executable} -m lookahead run --run-id other {other}"
    assert attempts.run(env={"CRASH": "1", "MEANWHILE": meanwhile}).code == -9
    await_end(attempts)
    parks(attempts, "the run other was at work in the same folder")


@pytest.mark.parametrize(("argument", "count"), [("runs/r", 0), ("other", 2)])
def test_a_program_that_a_helper_runs_is_no_neighbour(tmp_path, monkeypatch, argument, count):
    monkeypatch.setenv("LOOKAHEAD_STATE", str(tmp_path))
    line = ["setsid", "--fork", "sh", "-c", "sh -c 'echo; read line'; true", str(tmp_path / argument)]
    with subprocess.Popen(line, cwd=tmp_path, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as starter:
        starter.wait(), starter.stdout.readline()
        assert len(neighbours.in_folder(f"{tmp_path}/")) == count


def test_a_rollback_leaves_a_file_that_another_process_is_writing(attempts):
    with open(attempts.cwd / "log", "w") as log:
        attempts.write(PRELUDE + BESIDE_OTHERS)
        assert attempts.run(env={"CRASH": "1", "MEANWHILE": "true"}).code == -9
        print("theirs", file=log, flush=True)
        await_end(attempts)
        attempts.finish()
    assert [(attempts.cwd / name).read_text() for name in ("log", "built")] == ["theirs\n", "line\n"]


def test_what_another_process_wrote_during_the_command_is_not_rolled_back(attempts):
    source = """
@tool(idempotent=True)
def build():
    os.system('test -z "$CRASH" || { echo > ../begun; until test -e theirs; do sleep 0.01; done; kill -9 $PPID; }')

build()
"""
    other = "until test -e ../begun; do sleep 0.01; done; echo result > theirs"
    with subprocess.Popen(["timeout", "100", "sh", "-c", other], cwd=attempts.cwd):
        crashed(attempts, source)
    assert attempts.run().code == 75 or (attempts.cwd / "theirs").exists()


# Differences.

DIFFERENCES = {
    "a name with temp in it": 'Path(f"attempt-{KEY}").write_text("text")',
    "an append that is new": 'IS_FIRST or add("rows", 1)',
    "a change that does not come": 'IS_FIRST and add("rows", 1)',
    "a file that also has the process id": 'Path("out").write_text(f"{os.getpid()} {int(IS_FIRST)}")',
    "a line that also has the process id": 'add("out", f"{os.getpid()} {KEY}")',
    "the last of many files": '[Path(str(n)).write_text("x" * 9999) for n in range(300)], save("out", KEY)',
    "under another temporary name": 'Path(KEY).write_text(KEY), os.replace(KEY, "out")',
    "a large file": 'save("out", KEY * 500_000)',
    "a file that is called a log": 'add("out.log", KEY)',
    "a file that is open for reading too": 'print(KEY, file=(file := open("out", "a+")), flush=True)',
    "a line of another length": 'print(KEY * (1 + IS_FIRST), file=(file := open("out", "a")), flush=True)',
    "beside a thread": 'threading.Thread(target=threading.Event().wait, daemon=True).start(), save("out", KEY)',
}


@pytest.mark.parametrize("name", DIFFERENCES)
def test_a_replay_that_changes_files_in_another_way_parks(attempts, name):
    crashed(attempts, DIFFERENCES[name] + "\ncall(0), call(1), call(2)")
    parks(attempts, "replay would")


@pytest.mark.parametrize("rest", ["time.sleep(600)", "threading.Event().wait()"])
def test_output_is_compared_beside_a_thread_that_rests(attempts, rest):
    source = f"""
def beat():
    think(5), has_called.set()
    {rest}

def rests():
    return sys._current_frames()[thread.ident].f_code.co_name in ("_live", "wait")

has_called = threading.Event()
(thread := threading.Thread(target=beat, daemon=True)).start(), has_called.wait()
while IS_FIRST and not rests():
    pass
call(0), print(KEY, flush=True), call(1), call(2)
"""
    crashed(attempts, source)
    assert "printed something else" in attempts.park()


@pytest.mark.parametrize("how", ['save("progress", {})', 'Path("progress").write_text({})'])
def test_a_thread_may_save_another_snapshot_of_its_data_on_replay(attempts, how):
    crashed(attempts, f"elsewhere(lambda: [{how.format('KEY + n')} for n in '012']), call(0), call(1), call(2)")
    attempts.finish(), attempts.finish()
    assert {path.name: path.read_text() for path in attempts.cwd.iterdir()} == {"progress": "again2"}


def test_a_line_may_have_an_address_or_the_id_of_a_thread(attempts):
    line = 'f"<Agent object at 0x7f00c0de{int(IS_FIRST)}0> on 1401234567890{int(IS_FIRST)}0"'
    crashed(attempts, f'add("events", {line}), call(0), call(1), call(2)')
    attempts.finish()


def test_the_process_id_may_differ_in_a_files_content_and_in_a_temporary_name(attempts):
    source = """
save("status", {"pid": os.getpid(), "padding": "x" * 999}), add("rows", f"pid={os.getpid()}")
Path(part := f"part{os.getpid()}").write_text("text"), os.replace(part, "out")
Path(KEY).write_text("text"), os.replace(KEY, "out")
call(0), call(1), call(2), call(3)
"""
    crashed(attempts, source), attempts.crash(2), attempts.finish()
    assert sorted(os.listdir(attempts.cwd)) == ["out", "rows", "status"]


def test_a_process_id_is_found_only_as_a_whole_number_and_across_pieces():
    assert pids.without(b"12 112 121 a12b 1212 12", [12]) == b"\0 112 121 a\0b 1212 \0"
    data = b"x" * 40 + b" %d " % os.getpid()
    assert pids.checksums([data[:43], data[43:]]) == pids.checksums([data])


def test_the_user_is_told_of_files_that_are_gone(attempts):
    crashed(attempts, 'Path("report").write_text("text"), call(0), call(1), call(2)')
    (attempts.cwd / "report").unlink()
    outcome = attempts.run()
    assert outcome.code == 0 and "cwd/report" in outcome.stderr and not os.listdir(attempts.cwd)


def test_a_file_that_a_command_removed_has_not_vanished_whoever_changes_its_folder(attempts):
    source = """
Path("cache").write_text("text"), os.system("rm cache"), call(0), call(1)
try:
    open("cache")
except FileNotFoundError:
    print("missing")
"""
    crashed(attempts, source)
    (attempts.cwd / "other").touch()
    assert attempts.finish() == "missing\n"


# Links, and ways past the stand-ins.

LINKS = {
    "a link in a temporary folder": """
os.mkdir("real")
for n in range(3):
    with tempfile.TemporaryDirectory(dir=".") as folder:
        os.symlink(os.path.abspath("real"), f"{folder}/link"), add(f"{folder}/link/rows", call(n))
""",
    "a folder entered through a link that moves": """
top = os.getcwd()
for n in range(3):
    os.mkdir(str(n)), os.symlink(str(n), "next"), os.replace("next", "current")
    os.chdir("current"), add("rows", n), call(n), os.chdir(top)
""",
    "an opener that is None": """
with open("rows", "w", -1, None, None, None, True, None) as file:
    file.write("head\\n")
for n in range(3):
    add("rows", call(n))
with open("rows", "a", -1, None, None, None, True, None) as file:
    file.write("tail\\n")
call(4)
""",
}


@pytest.mark.parametrize("name", LINKS)
def test_changes_by_another_way_are_made_once(attempts, tmp_path, name):
    crashed(attempts, LINKS[name], 2)
    ends_as_plain(attempts, tmp_path)


APPEND = 'libc.write(libc.open(b"{}", os.O_WRONLY | os.O_APPEND | os.O_CREAT | {}, 0o644), b"c", 1)'
C_CODE = {
    "an append to a journal": APPEND.format("rows-journal", 0),
    "an append to a script": APPEND.format("rows.py", 0),
    "an append with O_NOCTTY": APPEND.format("rows", "os.O_NOCTTY"),
    "a read of what it then overwrites": 'tick(), c_save("old", c_read("old") + "+")',
    "a read of what the script overwrites at once": 'Path("old").write_text(c_read("old") + "+")',
    "a read on a thread": 'text = elsewhere(c_read, "old")\ncall(0), tick(), os.system("echo new > old")',
    "an overwrite on a thread": 'elsewhere(lambda: (c_save("rows", "head"), add("rows", 1)))',
    "a folder moved aside": 'libc.rename(b"folder", b"aside"), tick(), call(0), tick(), os.mkdir("folder")',
}


@pytest.mark.parametrize("name", C_CODE)
def test_c_code_that_would_repeat_or_misread_a_change_parks_the_run(attempts, name):
    (attempts.cwd / "old").write_text("old"), (attempts.cwd / "folder").mkdir()
    crashed(attempts, C_CODE[name] + "\ncall(1)")
    parks(attempts, "C code that would")


READS = {
    "what the script has written": 'Path("new").write_text("text")\nprint(c_read("new"))',
    "the same, on a thread": 'print(elsewhere(lambda: Path("new").write_text("text") and c_read("new")))',
    "what a command has written, on a thread": 'os.system("echo text > new"), print(elsewhere(c_read, "new"))',
    "what it has written itself": 'for n in 5, 6:\n    c_save("new", str(n)), print(c_read("new")), call(n)',
}


@pytest.mark.parametrize("name", READS)
def test_c_code_may_read_a_file_that_has_not_changed_since(attempts, tmp_path, name):
    crashed(attempts, READS[name] + "\ncall(0), call(1), call(2)")
    ends_as_plain(attempts, tmp_path)


@pytest.mark.parametrize("use", ["print(text, flush=True)", "note(text)", "tool(len)(text)"])
def test_c_code_that_reads_what_another_process_wrote_just_after_it_had_read_parks_if_the_first_had_left(attempts, use):
    (attempts.cwd / "old").write_text("old")
    source = f"""
text = c_read("old")
IS_FIRST and libc.system(b"printf new > old")
{use}
call(0), call(1), print(text)
"""
    crashed(attempts, source)
    outcome = attempts.run()
    assert outcome.code == 75 or (outcome.stdout.endswith("old\n") and "new" not in attempts.notes())


def test_c_code_may_list_folders_above_the_run_whoever_changes_them(attempts, tmp_path):
    crashed(attempts, 'libc.opendir(b".."), libc.opendir(b"/tmp"), call(0), call(1)')
    (tmp_path / "other").touch()
    attempts.finish()


def test_a_file_of_c_codes_that_was_taken_away_is_not_left_again(attempts):
    crashed(attempts, 'c_save("order", "text"), call(0), call(1), call(2)')
    (attempts.cwd / "order").unlink()
    assert "others may be watching" in attempts.park() and not os.listdir(attempts.cwd)
    assert attempts.settle("--not-done").code == 0
    assert not os.listdir(attempts.cwd)


def test_shared_memory_is_not_changed_again(attempts, tmp_path):
    (block := Path(f"/dev/shm/lookahead-test-{os.getpid()}-{tmp_path.name}")).write_bytes(b"\0")
    try:
        source = f"""
import mmap
mmap.mmap(libc.open(b"{block}", os.O_RDWR), 1)[0] += 1
call(1)
"""
        crashed(attempts, source)
        os.utime(block, (1, 1))
        assert "C code that would write to" in attempts.park() and block.read_bytes() == b"\1"
    finally:
        block.unlink()


def test_nothing_is_sent_again_on_an_inherited_descriptor(attempts):
    ours, theirs = os.pipe()
    attempts.write(PRELUDE + f'os.write({theirs}, b"pay;"), call(1)')
    attempts.crash(1, pass_fds=[theirs])
    outcome = attempts.run(pass_fds=[theirs])
    os.close(theirs)
    assert outcome.code == 75 and "inherited descriptor" in outcome.stderr and os.read(ours, 99) == b"pay;"
    os.close(ours)


def forbid_tracing():
    rules = pyseccomp.SyscallFilter(pyseccomp.ALLOW)
    rules.add_rule(pyseccomp.ERRNO(1), "ptrace")
    rules.load()


def test_without_a_tracer_a_raw_file_is_not_appended_to_again(attempts):
    attempts.write('import io\nio.FileIO("rows", "a").write(b"row"), tool(os.getpid)(), crash(1)')
    attempts.crash(1)
    outcome = attempts.run(preexec_fn=forbid_tracing)
    assert outcome.code == 75 and "cwd/rows" in outcome.stderr and (attempts.cwd / "rows").read_text() == "row"


# Power cuts.


def cut_power(attempts, damage):
    """The machine gets another boot id, and `damage` is what a shell does to the files. They keep their times."""
    boot = Path("/proc/sys/kernel/random/boot_id").read_bytes()
    entries = spool.read(str(home(attempts) / "trail"))
    (home(attempts) / "ended").unlink(), (home(attempts) / "trail").unlink()
    with closing(spool.Spool(str(home(attempts) / "trail"))) as new:
        new.write(entry.replace(boot, boot[::-1]) for entry in entries)
    times = {path: path.stat().st_mtime_ns for path in attempts.cwd.rglob("*")}
    subprocess.run(damage, shell=True, cwd=attempts.cwd, check=True)
    for path in filter(Path.exists, times):
        os.utime(path, ns=(times[path], times[path]))


TORN = {
    "renamed": ('for n in range(3):\n    save(f"out{n}", call(n))', "truncate -s 0 out*"),
    "in a renamed folder": ('os.mkdir("new"), add("new/out", 1), os.rename("new", "done"), call(2)', "> done/out"),
    "a header": ('Path("out").write_text("head\\n")\nfor n in range(3):\n    add("out", call(n))', "> out"),
    "half of it": ('save("out", "head\\n")\nfor n in range(3):\n    add("out", call(n))', "truncate -s 6 out"),
    "zeros": ('save("out", "text"), call(2)', "truncate -s 0 out; truncate -s 4 out"),
    "an open log": (
        'logging.basicConfig(filename="out")\nfor n in range(4):\n    logging.error(call(n))',
        "truncate -s 3 out",
    ),
}


@pytest.mark.parametrize("name", TORN)
def test_data_that_a_power_cut_has_taken_is_written_again(attempts, tmp_path, name):
    source, damage = TORN[name]
    crashed(attempts, source, 2)
    cut_power(attempts, damage)
    ends_as_plain(attempts, tmp_path)


def test_files_that_a_disk_has_forgotten_are_made_again(attempts, tmp_path):
    """A copy from before the run stands for the disk as the power cut has left it."""
    (older := tmp_path / "older/out").mkdir(parents=True), (attempts.cwd / "out").mkdir()
    (link := tmp_path / "disk").symlink_to(attempts.cwd)
    made = older.stat().st_ctime_ns
    wait_until(lambda: raw.now() > made)
    source = f"""
os.mkdir(top := "{link}/out/new")
for n in range(3):
    save(f"{{top}}/{{n}}", call(n)), add(top + "/rows", n)
"""
    crashed(attempts, source, 2)
    cut_power(attempts, f"ln -sfn {older.parent} {link}")
    attempts.finish()
    found = {path.name: path.read_text() for path in (older / "new").iterdir()}
    assert found == {"0": "0", "1": "1", "2": "4", "rows": "0\n1\n2\n"}


def test_what_a_command_wrote_just_before_a_power_cut_is_not_trusted(attempts):
    crashed(attempts, 'os.system("echo text > out"), call(1), call(2), call(3)')
    (home(attempts) / "ended").touch()
    cut_power(attempts, "> out")
    parks(attempts, "commands wrote in the last minute")
    assert attempts.settle("--not-done").code == 0
    attempts.finish()


# Files that stay open while something else changes them.

EMPTIES = ['open("rows", "w").close()', 'os.truncate("rows", 0)', "file.truncate(0)"]


@pytest.mark.parametrize("place", [1, 3])
@pytest.mark.parametrize("emptying", EMPTIES)
def test_lines_that_the_script_has_drained_from_its_open_file_do_not_come_back(attempts, tmp_path, emptying, place):
    source = f"""
file = open("rows", "a+", buffering=1)
for n in range(5):
    os.system("true"), print("line", n, file=file)
    if n == 1:
        file.seek(0), print(file.read()), {emptying}
    os.environ.get("CRASH") == str(n) and libc.kill(os.getpid(), 9)
"""
    crashed(attempts, source, place)
    assert attempts.finish() == "line 0\nline 1\n\n"
    assert (attempts.cwd / "rows").read_text() == "line 2\nline 3\nline 4\n"


@pytest.mark.parametrize("mode", "aw")
def test_a_file_that_is_renamed_while_it_is_open_needs_no_operator(attempts, tmp_path, mode):
    source = f"""
file = open("rows.part", "{mode}", buffering=1)
for n in range(4):
    print(call(n), file=file), n == 1 and os.rename("rows.part", "rows")
"""
    crashed(attempts, source, 3)
    ends_as_plain(attempts, tmp_path)


def test_a_followed_file_is_read_as_it_is_once_the_record_has_ended(attempts):
    source = """
Path("log").write_text("first "), (log := open("log")), os.system("echo second >> log")
IS_FIRST and libc.kill(os.getpid(), 9)
print(log.read())
"""
    crashed(attempts, source)
    assert attempts.finish() == "first second\n\n"


def test_a_writer_thread_that_a_failure_had_ended_gets_its_later_rows_into_the_file(attempts):
    source = """
import queue
rows = queue.Queue()

def write():
    with open("out", "a") as file:
        file.writelines(iter(rows.get, None))

(thread := threading.Thread(target=write)).start()
try:
    for n in range(4):
        rows.put(subprocess.getoutput(f"echo {n}") + "\\n"), n == 1 and IS_FIRST and 1 / 0
finally:
    rows.put(None), thread.join()
"""
    assert stopped(attempts, source, "none").code == 1
    attempts.finish(), attempts.finish()
    assert (attempts.cwd / "out").read_text() == "0\n1\n2\n3\n"


def test_a_database_that_a_clean_up_has_begun_is_taken_back(attempts):
    ending = 'sqlite3.connect("rows.db").executescript("create table rows (n)")'
    stopped(attempts, f"try:\n    call(0), call(1), call(2)\nfinally:\n    {ending}")
    attempts.finish()


# What commands and process ids do to the script's files.

MOVES = {
    "a file": 'file = open("rows", "a", buffering=1)\nprint(call(0), file=file), os.system("mv rows old")',
    "its folder": 'os.mkdir("a")\nprint(call(0), file=(file := open("a/rows", "w", buffering=1))), os.system("mv a b")',
}
AFTER_MOVE = """
for n in range(1, 4):
    print(call(n), file=file)
file.close(), print(subprocess.getoutput("grep -r '' old b rows a 2>/dev/null"))
"""


@pytest.mark.parametrize("name", MOVES)
def test_an_open_file_is_followed_to_where_a_command_has_moved_it(attempts, tmp_path, name):
    crashed(attempts, MOVES[name] + AFTER_MOVE, 2)
    ends_as_plain(attempts, tmp_path)


def test_an_open_file_that_a_command_has_removed_is_not_made_again(attempts, tmp_path):
    crashed(attempts, 'print("row", file=(file := open("rows", "a")), flush=True), os.system("rm rows"), call(1)')
    ends_as_plain(attempts, tmp_path)


def test_a_token_that_others_rotate_between_two_commands_is_not_stored(attempts):
    (attempts.cwd / "api_token.txt").write_text("old")
    source = """
token = open("api_token.txt").read()
os.system("true"), IS_FIRST and libc.system(b"printf newer > api_token.txt"), os.system("true"), call(1), print(token)
"""
    attempts.scripts.write('secret_files = ["api_token.txt"]', "lookahead.toml")
    crashed(attempts, source)
    assert attempts.finish() == "newer\n"


def test_variables_that_a_command_went_on_to_edit_are_read_as_they_were(attempts):
    (attempts.cwd / "app.env").write_text("MODE=old")
    crashed(attempts, 'text = open("app.env").read()\nos.system("sed -i s/old/new/ app.env"), call(1), print(text)')
    assert attempts.finish() == "MODE=old\n"


@pytest.mark.parametrize("way", ["sed -i s/10/99/ solution.py", "rm solution.py; echo SCORE = 99 > solution.py"])
def test_a_module_that_a_command_went_on_to_edit_is_imported_as_it_was(attempts, way):
    source = f"""
import inspect, solution
text = inspect.getsource(solution)
os.system({way!r}), call(1), print(solution.SCORE, text)
"""
    (attempts.cwd / "solution.py").write_text("SCORE = 10\n")
    crashed(attempts, "sys.path.insert(0, os.getcwd())" + source)
    assert attempts.finish() == "10 SCORE = 10\n\n"


PARTS = 'for n in range(4):\n    add(f"part-{os.getpid()}", call(n)), os.system("true")'


def test_rows_in_a_file_that_is_named_after_the_process_are_there_once(attempts):
    crashed(attempts, PARTS), attempts.crash(3), attempts.finish()
    assert [path.read_text() for path in attempts.cwd.iterdir()] == ["0\n1\n4\n9\n"]


def test_a_listing_after_the_last_call_has_such_a_file_once(attempts):
    crashed(
        attempts, PARTS + '\ncrash("end"), print(len(os.listdir())), os.rename(f"part-{os.getpid()}", "all")', "end"
    )
    assert (attempts.finish(), os.listdir(attempts.cwd)) == ("1\n", ["all"])


def test_such_a_file_is_not_written_again_once_it_has_been_consumed(attempts):
    crashed(attempts, PARTS)
    next(attempts.cwd.iterdir()).unlink()
    parks(attempts, "which something has consumed")


# On a cluster.

ON_CLUSTER = """
import posix
AWAY = os.environ["AWAY"]

def crash(place):
    place == 2 and os.system("true")  # All that came before a command is saved.
    if place == 2 and not posix.access(AWAY + "/../crashed", 0):
        posix.mkdir(AWAY + "/../crashed"), libc.system(os.environ["THEN"].encode()), libc.kill(os.getpid(), 9)
"""
LOOP = "\nfor n in range(4):\n    {}"
SHARED = {
    "a hard link": (
        'add(AWAY + "/out", "head"), os.link(AWAY + "/out", "own")' + LOOP.format('add("own", call(n))'),
        "",
    ),
    "an open file that was moved": (
        'file = open("own", "w")\nos.rename("own", AWAY + "/out")'
        + LOOP.format("print(call(n), file=file, flush=True)"),
        "",
    ),
    "an overwrite by C code": ('c_save(AWAY + "/out", "head\\n")' + LOOP.format('add(AWAY + "/out", call(n))'), ""),
    "an edit": (
        'file = open(AWAY + "/out", "w")' + LOOP.format("print(call(n), file=file, flush=True)"),
        "printf x 1<> $AWAY/out",
    ),
}
AT_THE_CRASH = ["head\n0\n1\n", "0\n1\n", "head\n0\n1\n", "x\n1\n"]


def submit(scripts, cluster, tmp_path, source, then="", options=()):
    (away := tmp_path / "away").mkdir()
    path = scripts.write("import os, signal, time\nfrom lookahead import tool\n" + PRELUDE + ON_CLUSTER + source)
    return scripts.submit(cluster, path, options=options, env={"AWAY": str(away), "THEN": then or "true"})


@pytest.mark.parametrize(("name", "content"), list(zip(SHARED, AT_THE_CRASH, strict=True)))
def test_a_cluster_run_parks_before_it_loses_or_repeats_a_shared_files_lines(scripts, cluster, tmp_path, name, content):
    outcome = submit(scripts, cluster, tmp_path, *SHARED[name])
    assert (outcome.code, (tmp_path / "away/out").read_text()) == (75, content), outcome.stderr


def test_a_commands_append_to_an_open_file_that_it_does_not_name_is_not_lost(scripts, cluster, tmp_path):
    source = """
print("script", file=(file := open("results", "a")), flush=True)
(thread := threading.Thread(target=(done := threading.Event()).wait)).start()
os.system("for name in res*; do echo command >> $name; done; sleep 0.05")
done.set(), thread.join(), file.close(), os.system("true"), call(2), os.system("true"), print(open("results").read())
"""
    outcome = submit(scripts, cluster, tmp_path, source)
    assert "what a command did to results" in outcome.stderr or outcome.stdout == "script\ncommand\n\n"


def test_a_library_that_a_runner_imports_in_advance_has_its_files_recorded(scripts, cluster, tmp_path):
    source = 'import numpy\nnumpy.savetxt(AWAY + "/out", [7], "%d")' + LOOP.format('add(AWAY + "/out", call(n))')
    outcome = submit(scripts, cluster, tmp_path, source)
    assert (outcome.code, (tmp_path / "away/out").read_text()) == (0, "7\n0\n1\n4\n9\n"), outcome.stderr


BACKGROUND = """
from lookahead.core import marks
os.system("(until test -e $AWAY/go; do sleep 0.01; done; echo built > result) >/dev/null 2>&1 &")
posix.access(AWAY + "/go", 0) or posix.mkdir(AWAY + "/go")
while marks.runtime.files.operations.commands:  # Until the runtime has seen it end, and has that saved.
    time.sleep(0.01)
with marks.runtime.files.recorder.lock:
    marks.runtime.files.recorder.save()
"""


def test_what_a_background_process_left_after_the_last_call_is_there_on_a_resume(scripts, cluster, tmp_path):
    outcome = submit(scripts, cluster, tmp_path, BACKGROUND + 'crash(2), print(Path("result").read_text())')
    assert outcome.stdout == "built\n\n", outcome.stderr


def test_it_is_kept_also_by_a_resume_that_has_nothing_new_to_do(scripts, cluster, tmp_path):
    name = uuid.uuid4().hex
    dies = 'posix.access(AWAY + "/died", 0) or (posix.mkdir(AWAY + "/died"), libc.kill(os.getpid(), 9))'
    assert submit(scripts, cluster, tmp_path, BACKGROUND + dies, options=["--run-id", name]).code == 0
    scripts.cli("files", "--cluster", cluster.config, "--into", tmp_path / "kept", name)
    assert (tmp_path / "kept/result").read_text() == "built\n"


@pytest.mark.parametrize("makes", ['Path("job").write_text("1")', 'Path("new").touch(), os.rename("new", "job")'])
def test_a_file_that_was_consumed_stays_gone_if_replay_comes_to_its_removal_first(scripts, cluster, tmp_path, makes):
    source = f"""
is_resumed, done = posix.access(AWAY + "/../crashed", 0), []
def make():
    while is_resumed and not done:
        pass
    {makes}, done.append(1)
(thread := threading.Thread(target=make)).start()
while not (is_resumed or done):
    pass
os.remove("job"), done.append(1), thread.join()
if not is_resumed:
    from lookahead.core import marks
    marks.runtime.files.recorder.save(), posix.mkdir(AWAY + "/../crashed"), libc.kill(os.getpid(), 9)
print(posix.access("job", 0))
"""
    outcome = submit(scripts, cluster, tmp_path, source)
    assert outcome.stdout == "False\n", outcome.stderr


def test_files_beside_a_cluster_runs_folder_are_made_again(scripts, cluster, tmp_path):
    source = """
os.mkdir("../outputs"), os.system("echo command > ../outputs/other")
for n in range(4):
    add("../outputs/rows", call(n)), os.system("true")
print(Path("../outputs/other").read_text().split(), Path("../outputs/rows").read_text().split())
"""
    outcome = submit(scripts, cluster, tmp_path, source)
    assert outcome.stdout == "['command'] ['0', '1', '4', '9']\n", outcome.stderr


def test_an_equal_line_from_another_writer_costs_a_cluster_run_none(scripts, cluster, tmp_path):
    source = 'file = open(AWAY + "/out", "a")\nos.system("true"), call(2), print("yes", file=file, flush=True)'
    outcome = submit(scripts, cluster, tmp_path, source, "echo yes >> $AWAY/out")
    assert (outcome.code, (tmp_path / "away/out").read_text()) == (0, "yes\nyes\n"), outcome.stderr


LOSES_NOTES = """
from lookahead.core import marks
recorder = marks.runtime.files.recorder
if not posix.access(AWAY + "/../crashed", 0):  # The notes that nothing has waited for are lost with the runner.
    recorder.flush = recorder.hand_over = lambda: None
    recorder.save = lambda: (type(recorder).hand_over(recorder), marks.runtime.journal.save())
with open(AWAY + "/out", "w") as file:
    print("ours", file=file, flush=True)
    if not posix.access(AWAY + "/../crashed", 0):
        posix.mkdir(AWAY + "/../crashed"), libc.system(os.environ["THEN"].encode()), libc.kill(os.getpid(), 9)
    print("more", file=file)
"""


@pytest.mark.parametrize(
    ("then", "code", "content"), [("", 0, "ours\nmore\n"), ("echo edited > $AWAY/out", 75, "edited\n")]
)
def test_an_open_whose_note_was_lost_does_not_empty_the_file_again(scripts, cluster, tmp_path, then, code, content):
    outcome = submit(scripts, cluster, tmp_path, LOSES_NOTES, then)
    assert (outcome.code, (tmp_path / "away/out").read_text()) == (code, content), outcome.stderr


def test_a_cluster_run_does_not_leave_c_codes_consumed_file_again(scripts, cluster, tmp_path):
    source = 'c_save(AWAY + "/order", "text"), os.system("true"), call(2), os.system("true")'
    submit(scripts, cluster, tmp_path, source, "rm $AWAY/order")
    assert not (tmp_path / "away/order").exists()


@pytest.mark.parametrize(("name", "found"), [("a file", "old:"), ("its folder", "b/rows:")])
def test_a_cluster_run_follows_an_open_file_that_a_command_has_moved(scripts, cluster, tmp_path, name, found):
    outcome = submit(scripts, cluster, tmp_path, MOVES[name] + AFTER_MOVE)
    assert outcome.stdout.splitlines() == [f"{found}{n * n}" for n in range(4)], outcome.stderr


@pytest.mark.parametrize(
    "making", ['os.mkdir("job"), add("job/source", 1)', 'os.mkdir("a"), add("a/source", 1), os.rename("a", "job")']
)
def test_a_threads_files_are_rebuilt_in_a_folder_that_a_command_went_on_to_change(scripts, cluster, tmp_path, making):
    source = f"""
def job():
    {making}
    time.sleep(0.1), os.system("cp job/source job/built")

elsewhere(job), call(2), print(subprocess.getoutput("cat job/source job/built").split())
"""
    assert submit(scripts, cluster, tmp_path, source).stdout == "['1', '1']\n"


def test_a_folder_that_nothing_has_touched_keeps_its_time_on_a_cluster(scripts, cluster, tmp_path):
    source = 'os.mkdir("box")\nold = os.stat("box").st_mtime_ns\ncall(2), print(old == os.stat("box").st_mtime_ns)'
    assert submit(scripts, cluster, tmp_path, source).stdout == "True\n"


KEEPINGS = [
    'os.mkdir("b"), os.replace("a/draft", "b/draft")',
    'os.rename("a", "b"), os.mkdir("a")',
    'os.mkdir("b"), os.link("a/draft", "b/draft")',
]


@pytest.mark.parametrize("keeping", KEEPINGS)
def test_a_file_that_a_thread_has_renamed_is_rebuilt_though_a_command_used_its_name_again(
    scripts, cluster, tmp_path, keeping
):
    source = f"""
def job():
    os.mkdir("a"), add("a/draft", "one"), {keeping}
    time.sleep(0.1), os.system("rm -f a/draft; echo two > a/draft")

elsewhere(job), call(2), print(subprocess.getoutput("cat b/draft a/draft").split())
"""
    assert submit(scripts, cluster, tmp_path, source).stdout == "['one', 'two']\n"


def test_a_cluster_run_with_a_signal_handler_does_not_wait_for_the_store_inside_a_write(scripts, cluster, tmp_path):
    source = """
from lookahead.core import marks
journal, file = marks.runtime.journal, open(AWAY + "/out", "a", buffering=1)
signal.signal(signal.SIGUSR1, lambda *_: print("heard", file=file))
os.system("true")
save, journal.save = journal.save, lambda **how: (signal.raise_signal(signal.SIGUSR1), save(**how))
marks.runtime.files.recorder._is_stale = bool  # The lease is no matter here.
print("row", file=file)
journal.save = save
"""
    outcome = submit(scripts, cluster, tmp_path, source)
    assert (outcome.code, (tmp_path / "away/out").read_text()) == (0, "row\n"), outcome.stderr


APPLIED_EARLY = """
from lookahead.core import marks
checkpoints, is_resumed = marks.runtime.files.operations.checkpoints, posix.access(AWAY + "/../crashed", 0)

def job():
    os.mkdir("work"), add("work/kept", 1), add("work/junk", 2)
    with marks.runtime.steps.quiet:
        is_resumed and checkpoints.apply_all()  # As another thread does that replays sooner.
    os.rename("work", "done"), time.sleep(0.1), os.system("rm done/junk")

elsewhere(job), call(2), print(subprocess.getoutput("find work done -type f 2>/dev/null"))
"""


def test_a_renamed_folder_does_not_bring_back_what_an_applied_snapshot_has_removed(scripts, cluster, tmp_path):
    outcome = submit(scripts, cluster, tmp_path, APPLIED_EARLY)
    assert outcome.stdout == "done/kept\n", outcome.stderr


@pytest.mark.parametrize("move", ['os.rename("work", f"old{n}")', 'os.system(f"mv work old{n}")'])
def test_a_folder_that_replay_has_made_only_to_enter_it_is_not_seen_afterwards(attempts, move):
    source = f"""
import contextlib, glob
for n in range(2):
    os.makedirs(f"work/{{n}}")
    with contextlib.chdir(f"work/{{n}}"), open("result", "w") as file:
        file.write(str(n))
    tool(note)("made"), crash(n)
    print([open(path).read() for path in glob.glob("work/*/result")]), {move}
"""
    attempts.write(source)
    attempts.crash(1)
    assert attempts.finish() == "['0']\n['1']\n"
    assert os.listdir(attempts.cwd / "old1") == ["1"]
