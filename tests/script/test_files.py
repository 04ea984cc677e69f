"""A resumed run leaves the files that one plain run would, and never destroys what others have written."""

import fcntl
import os
import sqlite3
import subprocess
import sys
from contextlib import closing
from pathlib import Path

import pytest
from support.trees import tree

from lookahead.record import spool

PRELUDE = """
import csv, gzip, json, logging, logging.handlers, shutil, sqlite3, subprocess, tempfile
from pathlib import Path
from agent_tools import ask
AWAY = Path("../away")

@tool(prefetch=True)
def think(n):
    return n * n if os.getpid() else None

def call(n):
    value = think(n)
    crash(n)
    return value
"""

SCRIPTS = {
    "appends": """
for n in range(4):
    value = call(n)
    for path in "old.txt", "new.jsonl", AWAY / "old.txt", AWAY / "new.txt":
        with open(path, "a") as file:
            print(value, file=file)
    fd = os.open("raw.txt", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    os.write(fd, b"%d\\n" % n)
    os.close(fd)
""",
    "a log that the script and its tools write": """
logging.basicConfig(level=logging.INFO, format="%(message)s", handlers=[
    logging.FileHandler("old.txt"), logging.FileHandler(AWAY / "anew.log", "w")
])

@tool
def act(n):
    logging.info("in %s", n)

for n in range(4):
    logging.info("before %s", n)
    act(n)
    call(n)
""",
    "output that the script sends to files": """
import contextlib
say = tool(lambda n: print("tool", n))
with open("out.txt", "w") as file, contextlib.redirect_stdout(file):
    print("script"), say(0), call(0)
os.dup2(os.open("old.txt", os.O_WRONLY | os.O_APPEND), 1)
for n in range(1, 4):
    print("script"), say(n), call(n)
""",
    "a rotated log": """
log = logging.getLogger("rotated")
log.addHandler(logging.handlers.RotatingFileHandler("old.txt", maxBytes=20, backupCount=2))
for n in range(6):
    log.warning("line number %s", n)
    call(n)
""",
    "a CSV file with one header": """
for n in range(4):
    is_new = not os.path.exists("rows.csv")
    with open("rows.csv", "a", newline="") as file:
        csv.writer(file).writerows([["n"]] * is_new + [[call(n)]])
""",
    "files that are never closed": """
packed, plain = gzip.GzipFile("rows.gz", "ab", mtime=0), open("rows.txt", "a")
for n in range(4):
    packed.write(b"row"), packed.flush(), plain.write("row")
    call(n)
packed.close()
""",
    "work that is skipped if its output exists": """
@tool
def by_tool(path):
    Path(path).write_text("tool")

@tool
def by_process(path):
    subprocess.run(f"mkdir {path}.d; echo made > {path}.d/inner; echo made > {path}", shell=True)

for n in range(4):
    for path in f"out{n}", AWAY / f"out{n}":
        if not os.path.exists(path):
            Path(path).write_text(str(think(n)))
        if not os.path.exists(f"{path}t"):
            by_tool(f"{path}t")
        if not os.path.exists(f"{path}p") and not os.path.exists(f"{path}p.d"):
            by_process(f"{path}p")
    call(n)
""",
    "folders made, renamed and removed": """
os.mkdir("made")
os.rename("old.txt", "made/moved.txt")
os.symlink("made/moved.txt", "link")
call(0)
os.rename("tree", "made/tree")
with open("link", "a") as file:
    file.write("more")
os.remove(AWAY / "old.txt")
os.chmod("counter", 0o600)
call(1)
print(sorted(os.listdir("made/tree")), len(Path("made/tree/big").read_bytes()))
Path("made/tree/big").write_text("small")
shutil.rmtree("made/tree/inner")
call(2)
os.rename("made", "done")
call(3)
""",
    "a counter": """
for n in range(4):
    count = int(Path("counter").read_text()) + 1
    Path("counter.tmp").write_text(str(count))
    os.replace("counter.tmp", "counter")
    with open(AWAY / "old.txt", "r+") as file:
        first = file.read(1)
        file.seek(0)
        file.write(chr(ord(first) + 1))
    print(count, call(n))
""",
    "files opened from a folder's descriptor": """
folder = os.open(AWAY, os.O_RDONLY)
for n in range(4):
    with open(os.open("old.txt", os.O_WRONLY | os.O_APPEND, dir_fd=folder), "a") as file:
        print(call(n), file=file)
    os.close(os.open(f"new{n}", os.O_CREAT | os.O_EXCL, dir_fd=folder))
""",
    "appends through a file's descriptor": """
import numpy
for n in range(4):
    with open("old.txt", "ab") as array, open("raw.txt", "a") as raw:
        numpy.arange(n + 1).tofile(array), os.write(raw.fileno(), b"raw\\n")
    call(n)
""",
    "a file that is mapped into memory": """
import mmap
with open("tree/big", "r+b") as file:
    memory = mmap.mmap(file.fileno(), 9)
with open("counter", "r+b") as file, mmap.mmap(file.fileno(), 1) as brief:
    brief[0] += 1
tool(lambda: os.system("echo more >> counter"))()
for n in range(4):
    memory[n % 2] += 1 + call(n)
""",
    "a file that grows while it is read": """
reader, writer = open("old.txt"), open("old.txt", "a")
for n in range(4):
    print(n, file=writer, flush=True), print(reader.read())
    child = subprocess.Popen("sleep 0.05; echo ready >> old.txt", shell=True)
    while not (line := reader.readline()):
        time.sleep(0.01)
    print(line, child.wait(), call(n))
""",
    "a checkpoint by way of a name with the process id": """
for n in range(4):
    Path(name := f"counter.{os.getpid()}").write_text(str(int(Path("counter").read_text()) + 1))
    os.replace(name, "counter")
    print(Path("counter").read_text(), call(n))
""",
    "a second hard link": """
os.link("counter", "alias")
for n in range(4):
    Path("alias").write_text(str(int(Path("counter").read_text()) + 1))
    print(Path("counter").read_text(), call(n))
""",
    "an archive that is open across calls": """
import zipfile
with zipfile.ZipFile("out.zip", "w") as archive:
    for n in range(4):
        archive.writestr(zipfile.ZipInfo(f"file{n}"), str(call(n)))
""",
    "a transaction that is open across calls": """
db = sqlite3.connect("old.db")
cursor = db.cursor()
for n in range(4):
    tool(lambda: cursor.execute("insert into rows values (?)", [n]).lastrowid)()
    print(cursor.lastrowid, db.in_transaction, db.total_changes, db.execute("select count(*) from rows").fetchone())
    n == 0 and db.commit()
    call(n)
db.commit()
""",
    "rows that come from calls": """
with sqlite3.connect("old.db") as db:
    db.executemany("insert into rows values (?)", ([call(n)] for n in range(4)))
""",
    "a database that is loaded into memory and saved": """
disk, memory = sqlite3.connect("old.db"), sqlite3.connect(":memory:")
disk.backup(memory)
for n in range(4):
    memory.execute("insert into rows select count(*) from rows"), memory.commit(), memory.backup(disk), call(n)
""",
    "a token that the run refreshes": """
Path("token").write_text("first")
for n in range(4):
    print(token := Path("token").read_text()), Path("token").write_text(token + "+"), call(n)
""",
    "attached databases": """
db = sqlite3.connect("main.db", isolation_level=None)
db.execute("attach ? as old", ["old.db"])
db.executescript("attach '../away/new.db' as new; create table new.more (n); insert into more values (7)")
for n in range(4):
    db.execute("insert into rows values (?)", [n])
    tool(lambda: db.execute("insert into more values (?)", [n]).rowcount)()
    call(n)
""",
    "a temporary file that a subprocess replaces": """
with tempfile.NamedTemporaryFile("w") as file:
    for n in range(4):
        print("draft", file=file, flush=True)
        tool(lambda: subprocess.call(["sed", "-i", "s/draft/final/", file.name]))()
        print(Path(file.name).read_text(), call(n))
""",
    "a prefetch tool that runs again, and logs": """
@tool(prefetch=True)
def logged(n):
    with open(AWAY / "asked.log", "a") as file:
        print(n, file=file)
    return ask(str(n))

for n in range(4):
    logged(n)
    call(n)
""",
    "a subprocess that edits the script's files": """
@tool
def shout(path):
    subprocess.run(["sed", "-i", "s/draft/DRAFT/", path])

os.mkdir("work")
tool(lambda: subprocess.run("cd work && touch unseen", shell=True).returncode)()
for n in range(4):
    Path("work/text").write_text(f"draft {n}")
    shout("work/text")
    print(Path("work/text").read_text(), call(n))
""",
    "a file that subprocesses write again and again": """
pages = []
for n in range(4):
    tool(os.system)(f"echo {n} > {AWAY}/page; head -c {2_000_000 + n} /dev/zero > large")
    pages += [(AWAY / "page").read_text(), len(Path("large").read_bytes())]
    call(n)
print(pages)
""",
    "large files from tools": """
@tool
def fetch(path, n):
    Path(path).write_bytes(bytes([n]) * 2_000_000)

for n in range(4):
    fetch("large", n), fetch(AWAY / f"large{n}", n)
    print(Path("large").read_bytes()[-1], (AWAY / f"large{n}").read_bytes()[-1], call(n))
    os.remove(AWAY / f"large{n}")
""",
    "tools on threads and tasks that share the script's file": """
import asyncio
from concurrent.futures import ThreadPoolExecutor
out = open("shared.txt", "a")
rows = csv.writer(out)

@tool
def on_thread(n):
    rows.writerow(["thread", n])

@tool
async def on_task(n, go):
    rows.writerow(["task", n])
    await go.wait()

async def both(n):
    task = asyncio.ensure_future(on_task(n, go := asyncio.Event()))
    await asyncio.sleep(0)
    with open("other.txt", "a") as file:
        file.write("script")
    go.set()
    await task

for n in range(4):
    rows.writerow(["script", n])
    with ThreadPoolExecutor(1) as pool:
        pool.submit(on_thread, n).result()
    asyncio.run(both(n))
    call(n)
""",
    **{
        f"a database in {mode} mode {where}": f"""
db = sqlite3.connect({path!r})
db.execute("pragma journal_mode = {mode}")
db.execute("create table if not exists rows (n)")

@tool
def insert(n):
    db.execute("insert into rows values (?)", [-n])
    db.commit()

for n in range(4):
    db.execute("insert into rows values (?)", [n])
    db.commit()
    insert(n)
    print(db.execute("select * from rows").fetchall(), call(n))
db.close()
"""
        for mode in ("delete", "wal")
        for where, path in (("that is new", "new.db"), ("that was there", "old.db"), ("elsewhere", "../away/new.db"))
    },
}


def furnish(cwd):
    away = cwd.parent / "away"
    for folder in away, cwd / "tree/inner":
        folder.mkdir(parents=True)
    for path, text in {"old.txt": "old\n", "counter": "5", "tree/inner/leaf": "leaf", "tree/big": "x" * 99999}.items():
        (cwd / path).write_text(text)
    (away / "old.txt").write_text("away\n")
    execute(cwd / "old.db", "create table rows (n); insert into rows values (99)")


def execute(path, statements):
    with closing(sqlite3.connect(path)) as database:
        database.executescript(statements)


def files(cwd):
    return tree(cwd), tree(cwd.parent / "away")


def await_end(attempts):
    """The run's helper notes when the script died, and then lets go of the lock."""
    with open(attempts.scripts.state / "runs/r/lock") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)


def crashed(attempts, source, place=1):
    furnish(attempts.cwd)
    attempts.write(PRELUDE + source)
    attempts.crash(place)
    await_end(attempts)


def edit(attempts, name, text, mode="w"):
    """It is plainly later than the crash, however coarse the file system's clock."""
    with open(attempts.cwd / name, mode) as file:
        file.write(text)
    postdate(attempts.cwd / name)


def postdate(path):
    os.utime(path, ns=(later := path.stat().st_mtime_ns + 10**8, later))


@pytest.mark.parametrize("name", SCRIPTS)
def test_output_and_files_are_those_of_one_plain_run(attempts, tmp_path, name):
    furnish(plain_cwd := tmp_path / "plain/cwd")
    crashed(attempts, SCRIPTS[name])
    plain = attempts.scripts.plain(attempts.path, **attempts.how() | {"cwd": plain_cwd})
    assert plain.code == 0, plain.stderr
    attempts.crash(2)
    for _ in "resumed", "replayed":
        assert (attempts.finish(), files(attempts.cwd)) == (plain.stdout, files(plain_cwd))
    verdict = attempts.cli("verify", "r")
    assert (verdict.code, files(attempts.cwd)) == (0, files(plain_cwd)), verdict.stdout


def test_temporary_folders_keep_their_names(attempts):
    source = """
tool(lambda: tempfile.mkdtemp(dir="."))()
for n in range(3):
    print(tempfile.mkdtemp(dir=AWAY), tempfile.mkstemp(dir=".")[1], flush=True)
    call(n)
"""
    furnish(attempts.cwd)
    attempts.write(PRELUDE + source)
    before = attempts.crash(1).stdout
    assert attempts.finish().startswith(before)
    assert len(list(attempts.cwd.glob("tmp*"))) == 4 and len(list(attempts.cwd.glob("../away/tmp*"))) == 3


APPENDS = """
@tool
def log(line):
    with open("old.txt", "a") as file:
        print(line, file=file)

for n in range(3):
    log(f"tool {n}")
    with open("old.txt", "a") as file:
        print("script", n, file=file)
    call(n)
"""


def lines(*numbers):
    return "".join(f"tool {n}\nscript {n}\n" for n in numbers)


def test_lines_that_others_appended_stay_and_the_runs_own_come_once(attempts):
    crashed(attempts, APPENDS)
    edit(attempts, "old.txt", "script 2\n", "a")
    for _ in range(2):
        attempts.finish()
        assert (attempts.cwd / "old.txt").read_text() == "old\n" + lines(0, 1) + "script 2\n" + lines(2)


def test_lines_that_others_appended_during_the_run_stay(attempts):
    other = """tool(lambda: os.system("echo other >> old.tx$(echo t)"))()\n"""
    crashed(attempts, 'open("old.txt", "a").close()\n' + other + APPENDS)
    attempts.finish()
    assert (attempts.cwd / "old.txt").read_text() == "old\nother\n" + lines(0, 1, 2)


def test_a_log_that_another_process_has_open_is_not_taken_from_it(attempts):
    crashed(attempts, APPENDS.replace("old.txt", "new.txt"))
    with open(attempts.cwd / "new.txt", "a") as file:
        attempts.finish()
        file.write("other\n")
    assert (attempts.cwd / "new.txt").read_text() == lines(0, 1, 2) + "other\n"


def test_lines_that_something_has_taken_from_a_side_effect_are_not_given_again(attempts):
    crashed(attempts, APPENDS.replace('"old.txt"', 'AWAY / "queue"'))
    (queue := attempts.cwd / "../away/queue").unlink()
    attempts.finish()
    assert queue.read_text() == lines(2)


@pytest.mark.parametrize("how", ["mv old.txt old.txt.1", "cp old.txt old.txt-20270105; gzip old.txt-*; : > old.txt"])
def test_a_log_that_was_rotated_after_the_crash_gets_only_new_lines(attempts, how):
    crashed(attempts, APPENDS)
    subprocess.run(how, shell=True, cwd=attempts.cwd, check=True)
    for _ in range(2):
        attempts.finish()
        assert (attempts.cwd / "old.txt").read_text() == lines(2)


def test_a_large_file_that_is_read_through_a_link_is_changed_once(attempts):
    (attempts.cwd / "large").write_bytes(bytes(9 << 20))
    (attempts.cwd / "latest").symlink_to("large")
    crashed(attempts, 'Path("large").write_bytes(Path("latest").read_bytes() + b"x")\ncall(1)')
    attempts.finish()
    assert (attempts.cwd / "large").stat().st_size == (9 << 20) + 1


def test_files_that_came_into_a_folder_in_a_files_place_outlive_the_resume(attempts):
    crashed(attempts, 'print(Path("counter").read_text()), os.remove("counter"), os.mkdir("counter"), call(1), call(2)')
    (attempts.cwd / "counter/mine").mkdir()
    edit(attempts, "counter/mine/notes", "mine")
    for _ in range(2):
        assert (attempts.finish(), (attempts.cwd / "counter/mine/notes").read_text()) == ("5\n", "mine")


def test_a_named_pipe_that_the_run_removed_is_there_again_for_replay(attempts):
    os.mkfifo(attempts.cwd / "pipe")
    crashed(attempts, 'print(Path("pipe").is_fifo()), os.remove("pipe"), call(1)')
    assert attempts.finish() == "True\n" and not (attempts.cwd / "pipe").exists()


def test_a_side_effect_that_is_cut_short_beside_a_temporary_file_needs_no_park(attempts):
    source = """
import httpx

HEADERS = {"Authorization": "Bearer " + os.environ["AGENT_RUN"]}

@tool
def upload():
    with tempfile.NamedTemporaryFile("w+") as file:
        file.write("text"), file.seek(0)
        httpx.post(os.environ["AGENT_URL"] + "/tools/notify", json={"text": file.read()}, headers=HEADERS)
        crash(1)

upload()
"""
    crashed(attempts, source)
    attempts.finish()
    assert len(attempts.calls("notify")) == 1


COUNTER = """
count = int(Path("counter").read_text()) + 1
Path("counter").write_text(str(count))
print(count, call(0), Path("counter").read_text(), flush=True)
call(1)
print(Path("counter").read_text())
"""


def test_an_edit_after_the_crash_takes_effect_from_there(attempts):
    crashed(attempts, COUNTER)
    edit(attempts, "counter", "70")
    for _ in range(2):
        assert (attempts.finish(), (attempts.cwd / "counter").read_text()) == ("6 0 6\n70\n", "70")


def test_an_edit_after_the_end_outlives_replay_and_verify(attempts):
    furnish(attempts.cwd)
    attempts.write(PRELUDE + 'call(0)\nPath("report").write_text("draft")')
    attempts.finish()
    edit(attempts, "report", "polished")
    assert attempts.cli("verify", "r").code == 0
    attempts.finish()
    assert (attempts.cwd / "report").read_text() == "polished"


def test_an_edit_during_the_run_is_replayed(attempts):
    source = """
Path("draft").write_text("first")
call(0)
print("edit it", flush=True)
input()
print(Path("draft").read_text(), flush=True)
call(1)
"""
    attempts.write(PRELUDE + source)
    process = attempts.scripts.start("run", "--run-id", "r", attempts.path, **attempts.how({"CRASH": "1"}))
    assert process.stdout.readline() == "edit it\n"
    edit(attempts, "draft", "second")
    assert process.communicate("\n")[0] == "second\n"
    assert (attempts.finish(), (attempts.cwd / "draft").read_text()) == ("edit it\nsecond\n", "second")


def test_an_edit_to_a_file_that_the_script_had_open_parks_the_run(attempts):
    crashed(attempts, 'with open("out", "w") as file:\n    for n in range(3):\n        print(call(n), file=file)')
    edit(attempts, "out", "mine")
    assert "cwd/out" in attempts.park() and (attempts.cwd / "out").read_text() == "mine"
    assert attempts.settle("--not-done").code == 0 and (attempts.cwd / "out").read_text() == "mine0\n1\n4\n"


def test_one_settlement_frees_a_run_from_all_its_files(attempts):
    crashed(attempts, 'files = [open(name, "w") for name in ("one", "two")]\ncall(1)')
    edit(attempts, "one", "mine"), edit(attempts, "two", "mine")
    assert "cwd/one" in attempts.park()
    assert attempts.settle("--not-done").code == 0


DATABASE = """
db = sqlite3.connect("old.db", isolation_level=None)
for n in range(3):
    {}("insert into rows values (?)", [n])
    call(n)
"""


def test_files_that_came_after_the_crash_outlive_a_replayed_clean_up(attempts):
    source = """
shutil.rmtree("out", ignore_errors=True)
os.makedirs("out")
for path in Path().glob("*.tmp"):
    path.unlink()
Path("out/result").write_text(str(call(0)))
call(1)
"""
    crashed(attempts, source)
    (attempts.cwd / "out/mine").mkdir()
    for name in (names := ("out/notes", "out/mine/deep", "late.tmp")):
        edit(attempts, name, "mine")
    for attempt in lambda: attempts.crash(0), attempts.finish, attempts.finish:
        attempt()
        await_end(attempts)
        assert [(attempts.cwd / name).read_text() for name in (*names, "out/result")] == ["mine"] * 3 + ["0"]


def test_a_file_that_replay_does_not_make_again_is_not_lost(attempts):
    crashed(attempts, 'Path(f"pid-{os.getpid()}").write_text("kept")\ncall(1)')
    attempts.finish()
    assert [path.read_text() for path in attempts.cwd.glob("pid-*")] == ["kept"]


DIE_WHEN_ASLEEP = """
def die_when_asleep():
    def ring(_, frame):
        if frame.f_code.co_name == "_live":
            signal.signal(signal.SIGALRM, signal.SIG_DFL)

    signal.signal(signal.SIGALRM, ring)
    signal.setitimer(signal.ITIMER_REAL, 0.05, 0.05)
"""
DEATHS = {
    "os.kill(os.getpid(), signal.SIGKILL)": -9,
    "os._exit(3)": 3,
    "resource.setrlimit(resource.RLIMIT_CORE, (0, 0)), os.abort()": -6,
    "signal.raise_signal(signal.SIGKILL)": -9,
}


@pytest.mark.parametrize("death", DEATHS)
def test_a_script_that_dies_once_after_leaving_a_marker_gets_past_that(attempts, death):
    source = f"""
import resource
with open("old.txt", "a") as file:
    print(call(0), file=file)
if not os.path.exists("died"):
    Path("died").touch()
    {death}
print(call(1))
"""
    furnish(attempts.cwd)
    attempts.write(PRELUDE + DIE_WHEN_ASLEEP + source)
    assert attempts.run().code == DEATHS[death]
    assert (attempts.finish(), (attempts.cwd / "old.txt").read_text()) == ("1\n", "old\n0\n")


def test_a_small_file_is_no_marker_if_work_follows_the_sleep(attempts):
    source = """
if not os.path.exists("begun"):
    Path("begun").touch()
    "CRASH" in os.environ and die_when_asleep()
    time.sleep(600 if "CRASH" in os.environ else 0)
    print("work")
"""
    attempts.write(PRELUDE + DIE_WHEN_ASLEEP + source)
    assert attempts.run(env={"CRASH": ""}).code == -14
    assert attempts.finish() == "work\n"


def test_a_small_file_is_no_marker_once_the_script_has_slept_and_lived(attempts):
    source = 'if not os.path.exists("flag"):\n    Path("flag").touch()\n    print("new")\ntime.sleep(0.01)\ncrash(1)'
    crashed(attempts, source)
    assert attempts.finish() == "new\n"


LOGS = """
for n in range(3):
    with open("audit.log", "a") as audit, open("results.jsonl", "a") as results:
        print("begin", n, file=audit)
        print(n, os.getpid(), file=audit)
        print(n, file=results)
    call(n)
"""


def test_a_log_that_the_script_reads_has_only_one_attempts_lines(attempts):
    crashed(attempts, LOGS + '    print(len(Path("audit.log").read_text().splitlines()))')
    assert attempts.finish() == "2\n4\n6\n"


def test_appending_to_a_huge_file_or_replacing_one_copies_neither(attempts):
    for name in "log", "checkpoint":
        subprocess.run(["truncate", "-s", "1G", attempts.cwd / name], check=True)
    attempts.write(PRELUDE + 'open("log", "a").write("x")\nopen("checkpoint", "w").write("y")\ncall(0)')
    attempts.crash(0)
    attempts.finish()
    assert [(attempts.cwd / name).stat().st_size for name in ("log", "checkpoint")] == [(1 << 30) + 1, 1]
    assert sum(path.stat().st_size for path in attempts.scripts.stored()) < 1 << 22


def test_a_log_has_each_line_once_however_often_the_run_is_resumed(attempts):
    crashed(attempts, LOGS)
    attempts.crash(0), attempts.crash(2), attempts.finish()
    assert [line.split()[0] for line in (attempts.cwd / "audit.log").open()] == "begin 0 begin 1 begin 2".split()


@pytest.mark.parametrize("writer", ["db.execute", "tool(lambda *args: db.execute(*args).rowcount)"])
def test_another_writers_rows_stand_beside_the_runs_own(attempts, writer):
    crashed(attempts, DATABASE.format(writer))
    execute(path := attempts.cwd / "old.db", "insert into rows values (7); update rows set n = 77 where n = 99")
    attempts.finish()
    with closing(sqlite3.connect(path)) as database:
        assert [n for (n,) in database.execute("select n from rows")] == [77, 0, 1, 7, 2]


@pytest.mark.parametrize("ending", ["crash('early')", "think(77)"], ids=["killed", "parked"])
def test_a_replay_that_stops_early_costs_no_file(attempts, tmp_path, ending):
    source = SCRIPTS["folders made, renamed and removed"] + SCRIPTS["work that is skipped if its output exists"]
    whole = source.replace("call(n)", "call(n + 4)")
    furnish(plain_cwd := tmp_path / "plain/cwd")
    crashed(attempts, whole, 5)
    before = files(attempts.cwd)
    attempts.write(PRELUDE + source.replace("call(0)", f"call(0), {ending}"))
    code = attempts.run(env={"CRASH": "early"}).code
    await_end(attempts)
    assert code in (-9, 75) and before[0].items() <= files(attempts.cwd)[0].items()
    assert code == -9 or files(attempts.cwd) == before
    attempts.write(PRELUDE + whole)
    plain = attempts.scripts.plain(attempts.path, **attempts.how() | {"cwd": plain_cwd})
    assert (attempts.finish(), files(attempts.cwd)) == (plain.stdout, files(plain_cwd))


LOOKS = {
    "exists": "os.path.exists('old.txt'), Path('new').exists(), os.access('old.txt', os.W_OK)",
    "stat": "os.stat('counter'), os.path.getmtime('counter'), Path('counter').stat().st_mtime_ns",
    "listings": "os.listdir(), list(os.walk('tree')), list(Path().rglob('*'))",
    "entries": "[(one, one.path, one.is_dir(), one.stat(), isinstance(one, os.DirEntry)) for one in os.scandir()]",
    "reads": "open('old.txt').read(), Path('tree/big').read_bytes(), os.read(os.open('counter', 0), 9)",
    "errors": "[error_of(open, 'new'), str(error_of(os.rename, 'new', Path('x'))), error_of(os.mkdir, 'tree')]",
}


@pytest.mark.parametrize("name", LOOKS)
def test_replay_is_told_what_the_run_was_told_whatever_has_become_of_the_files(attempts, name):
    source = f"""
def error_of(function, *args):
    try:
        function(*args)
    except OSError as error:
        return error

print({LOOKS[name]}, flush=True)
call(1)
"""
    furnish(attempts.cwd)
    attempts.write(PRELUDE + source)
    plain, first = attempts.scripts.plain(attempts.path, **attempts.how()), attempts.crash(1)
    assert first.stdout == plain.stdout or name in ("stat", "entries")  # Those show when a file was last read.
    subprocess.run("rm -r old.txt tree; echo 77 > counter; touch new", shell=True, cwd=attempts.cwd, check=True)
    assert attempts.finish() == first.stdout


def test_a_large_input_that_has_changed_parks_the_run(attempts):
    (large := attempts.cwd / "large").write_bytes(bytes(9 << 20))
    crashed(attempts, 'is_zero = not any(Path("large").read_bytes()[:9])\ncall(1)\nprint(is_zero)')
    large.write_bytes(b"1" * (9 << 20))
    postdate(large)
    assert "cwd/large, which has changed" in attempts.park()


def test_a_credential_is_not_stored_and_a_resume_gets_the_new_one(attempts):
    (token := attempts.cwd / "api_token.txt").write_text("old-secret-value")
    crashed(attempts, 'token = Path("api_token.txt").read_text()\ncall(1)\nprint(token)')
    token.write_text("new")
    attempts.scripts.write('secret_files = ["api_token.txt"]', "lookahead.toml")
    assert attempts.finish() == "new\n"
    assert b"old-secret-value" not in b"".join(spool.read(str(attempts.scripts.state / "runs/r/trail")))


def test_an_input_on_which_the_script_has_failed_can_be_put_right(attempts):
    attempts.write(PRELUDE + 'call(0)\nprint(Path("missing").read_text())')
    assert attempts.run().code == 1
    edit(attempts, "missing", "there")
    assert attempts.finish() == "there\n"


def test_a_finished_run_whose_last_part_was_edited_writes_its_new_report(attempts):
    for text in "first", "second", "second":
        attempts.write(PRELUDE + f'call(0)\nPath("report").write_text({text!r})')
        attempts.finish()
        assert (attempts.cwd / "report").read_text() == text


def test_a_file_that_something_has_consumed_is_not_made_again(attempts):
    crashed(attempts, 'Path("mail.tmp").write_text("text"), os.rename("mail.tmp", "mail"), call(1), call(2)')
    (attempts.cwd / "mail").unlink()
    attempts.finish()
    assert not list(attempts.cwd.glob("mail*"))


CLEANS_UP = """
sh = tool(lambda command, folder: subprocess.getoutput(f"cd {{folder}}; {{command}}"))
db = sqlite3.connect("old.db")
with tempfile.TemporaryDirectory(dir=".") as folder, open("out", "w") as out, db:
    try:
        for n in range(3):
            sh(f"echo {{n}} >> seen", folder), print(call(n), file=out), db.execute("insert into rows values (?)", [n])
            if n == 1 and "STOP" in os.environ:
                {}
        print(sh("cat seen", folder).split())
    finally:
        Path("counter").write_text(str(int(Path("counter").read_text()) + 1))
        with open("old.txt", "a") as file:
            print("ended after", n, file=file)
"""


@pytest.mark.parametrize("stop", ["signal.raise_signal(signal.SIGINT)", "1 / 0", "sys.exit(3)"])
def test_the_clean_up_after_an_interruption_is_taken_back(attempts, tmp_path, stop):
    furnish(plain_cwd := tmp_path / "plain/cwd"), furnish(attempts.cwd)
    attempts.write(PRELUDE + CLEANS_UP.format(stop))
    plain = attempts.scripts.plain(attempts.path, **attempts.how() | {"cwd": plain_cwd})
    for _ in range(2):
        assert attempts.run(env={"STOP": ""}).code not in (0, 75)
        await_end(attempts)
    assert (attempts.finish(), files(attempts.cwd)) == (plain.stdout, files(plain_cwd))


def test_c_code_finds_the_temporary_files_that_it_found_before(attempts):
    source = """
import ctypes
for n in range(3):
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "in").write_bytes(bytes([n]))
        libc, seen = ctypes.CDLL(None), ctypes.create_string_buffer(1)
        print(libc.read(libc.open(f"{folder}/in".encode(), 0), seen, 1), seen.raw, call(n))
"""
    crashed(attempts, source, 2)
    assert attempts.finish() == attempts.scripts.plain(attempts.path, **attempts.how()).stdout


def test_an_append_by_c_code_parks_the_run_before_it_is_made_twice(attempts):
    source = (
        'import ctypes\nc = ctypes.CDLL(None)\nc.write(c.open(b"old.txt", os.O_WRONLY | os.O_APPEND), b"c", 1)\ncall(1)'
    )
    crashed(attempts, source)
    assert "cwd/old.txt" in attempts.park() and (attempts.cwd / "old.txt").read_text() == "old\nc"


def test_a_lock_that_was_held_at_the_crash_is_held_again(attempts):
    source = """
import fcntl
fcntl.flock(lock := open("lock", "w"), fcntl.LOCK_EX | fcntl.LOCK_NB)
call(1)
print(subprocess.call("flock -n lock true", shell=True))
"""
    crashed(attempts, source)
    assert attempts.finish() == "1\n"


def test_a_module_that_the_run_rewrites_is_imported_as_it_was(attempts):
    source = """
import importlib, runpy
sys.path.insert(0, os.getcwd())
sys.dont_write_bytecode = True
for n in range(3):
    Path("solution.py").write_text(f"answer = {n}")
    importlib.invalidate_caches(), sys.modules.pop("solution", None)
    answers.append((importlib.import_module("solution").answer, runpy.run_path("solution.py")["answer"]))
    call(n)
print(answers)
"""
    crashed(attempts, "answers = []" + source)
    assert attempts.finish() == "[(0, 0), (1, 1), (2, 2)]\n"


REBOOTS = """
from lookahead.script.files import recorder
recorder.Allowance.__bool__ = lambda self: {}
"""


def cut_power(attempts, trail=None):
    """The machine gets another boot id, and the record may lose its end."""
    home = attempts.scripts.state / "runs/r"
    boot = Path("/proc/sys/kernel/random/boot_id").read_bytes()
    entries = spool.read(str(home / "trail"))[: len(trail) if trail else None]
    (home / "ended").unlink(), (home / "trail").unlink()
    with closing(spool.Spool(str(home / "trail"))) as new:
        new.write(entry.replace(boot, boot[::-1]) for entry in entries)


COUNTS = APPENDS.replace(
    "    call(n)", """    Path("counter").write_text(Path("counter").read_text() + "+"), call(n)"""
)


@pytest.mark.parametrize("is_synced", [True, False], ids=["fast disk", "slow disk"])
def test_a_power_cut_that_has_cost_nothing_needs_no_park(attempts, is_synced):
    crashed(attempts, REBOOTS.format(is_synced) + COUNTS)
    cut_power(attempts)
    attempts.finish()
    assert [(attempts.cwd / name).read_text() for name in ("counter", "old.txt")] == ["5+++", "old\n" + lines(0, 1, 2)]


def test_what_a_power_cut_has_taken_from_the_files_is_written_again(attempts):
    crashed(attempts, REBOOTS.format(True) + COUNTS)
    for name, size in ("counter", 0), ("old.txt", 14):
        os.truncate(attempts.cwd / name, size), os.utime(attempts.cwd / name, (1, 1))
    cut_power(attempts)
    attempts.finish()
    assert [(attempts.cwd / name).read_text() for name in ("counter", "old.txt")] == ["5+++", "old\n" + lines(0, 1, 2)]


def test_a_change_whose_note_a_power_cut_has_taken_is_not_made_twice(attempts):
    crashed(attempts, REBOOTS.format(False) + COUNTS, 0)
    trail = spool.read(str(attempts.scripts.state / "runs/r/trail"))
    attempts.crash(1)
    await_end(attempts)
    cut_power(attempts, trail)
    before = files(attempts.cwd)
    assert "its machine went down" in attempts.park() and files(attempts.cwd) == before


def test_c_code_that_would_read_a_later_version_of_a_file_parks_the_run(attempts):
    source = """
import ctypes
libc, seen, total = ctypes.CDLL(None), ctypes.create_string_buffer(1), 0
for n in range(3):
    Path("input").write_bytes(bytes([n]))
    total += libc.read(libc.open(b"input", 0), seen, 1) and seen.raw[0]
    call(n), time.sleep(0.02)
print(total)
"""
    crashed(attempts, source, 2)
    assert "cwd/input" in attempts.park()


def test_a_private_checkpoint_is_not_stored_and_is_read_as_the_run_wrote_it(attempts):
    source = """
for n in range(3):
    with tempfile.NamedTemporaryFile("w", dir=AWAY, delete=False) as file:
        file.write("private" * n)
    os.replace(file.name, AWAY / "state"), print((AWAY / "state").read_text(), call(n))
"""
    crashed(attempts, source, 2)
    assert attempts.finish() == " 0\nprivate 1\nprivateprivate 4\n"
    assert b"privateprivate" not in b"".join(spool.read(str(attempts.scripts.state / "runs/r/trail")))


def test_a_pid_file_has_the_id_of_the_attempt_that_is_running(attempts):
    source = """
Path("pid").write_text(f"{os.getpid()}\\n")
for n in range(3):
    print(int(Path("pid").read_text()) == os.getpid(), call(n))
"""
    crashed(attempts, source, 0)
    attempts.crash(1)
    assert attempts.finish() == "True 0\nTrue 1\nTrue 4\n"


@pytest.mark.parametrize("mode", ["a", "w"])
def test_a_file_does_not_keep_what_the_script_no_longer_holds(attempts, mode):
    """The key stands for one that C code draws."""
    source = f"""
with open("public", "{mode}") as file:
    file.write(key := os.environ.get("CRASH", "2"))
call(1)
print(Path("public").read_text() == key)
"""
    crashed(attempts, source)
    assert "something else to" in attempts.park() and (attempts.cwd / "public").read_text() == "1"


@pytest.mark.parametrize(
    "change",
    [
        'sqlite3.connect("old.db", isolation_level=None).execute("insert into rows values (?)", [key])',
        'Path(f"report-{key}").write_text("text")',
        'Path("moved").write_text(key), os.system("mv moved away")',
    ],
)
def test_a_row_a_name_or_a_moved_file_that_differs_on_replay_parks_the_run(attempts, change):
    crashed(attempts, f'key = os.environ.get("CRASH", "2")\n{change}\ncall(1)')
    before = files(attempts.cwd)
    assert "the run" in attempts.park() and files(attempts.cwd) == before


def test_a_large_file_that_is_edited_in_place_is_not_taken_for_one_that_has_grown(attempts):
    (attempts.cwd / "large").write_bytes(bytes(3 << 20))
    source = """
from lookahead.script.files import contents
contents.Contents.blob = lambda *_: None  # There is no room for a copy.
for n in range(3):
    with open("large", "r+b") as file:
        file.seek(1 << 20), file.write(b"%d" % n)
    call(n)
"""
    crashed(attempts, source)
    assert "cwd/large, which has changed" in attempts.park()


DIES_IN_RESUME = """
import os, signal, sys
left = int(sys.argv.pop(1))

def hook(event, args):
    global left
    is_ours = event.startswith(("open", "os.")) and "script/files/" in sys._getframe(1).f_code.co_filename
    if is_ours and not (left := left - 1):
        os.kill(os.getpid(), signal.SIGKILL)

from lookahead.local import aftermath
aftermath.tidy = lambda folder: None  # As if the machine had gone down.
sys.addaudithook(hook)
from lookahead.core.settings import Settings
from lookahead.local.launch import launch
launch(sys.argv[1], (), Settings("r"))
"""


def test_a_crash_at_any_point_of_a_resume_loses_nothing(attempts, tmp_path):
    source = SCRIPTS["folders made, renamed and removed"] + APPENDS.replace("old.txt", "log").replace("(n)", "(n + 4)")
    furnish(plain_cwd := tmp_path / "plain/cwd")
    crashed(attempts, source, 5)
    plain = attempts.scripts.plain(attempts.path, **attempts.how() | {"cwd": plain_cwd})
    program, how = [sys.executable, "-c", DIES_IN_RESUME], attempts.how({"PYTHONHASHSEED": "0", "CRASH": "0"})
    for events in range(3, 130, 9):
        assert attempts.scripts.cli(events, attempts.path, program=program, **how).code == -9
    assert (attempts.finish(), files(attempts.cwd)) == (plain.stdout, files(plain_cwd))
