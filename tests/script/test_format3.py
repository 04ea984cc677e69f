"""Local runs that a release left interrupted end as under plain Python and repeat nothing, or park for lack of proof.

`formatN.json` has the trail, results and files of each, from release 0.N.0. To make one, with `tests` on PYTHONPATH:
`python THIS_FILE /path/to/that/release/bin/lookahead N`. In `format3.json`, `SHARED_LOG` is from 0.4.0.
"""

import json
import os
import sqlite3
import subprocess
import sys
import tempfile
import time
import zlib
from base64 import b64decode, b64encode
from contextlib import closing, contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from threading import Thread

import msgpack
import pytest
from support.trees import tree
from support.waiting import wait_until

from lookahead.record import spool, trail

STORED = Path(__file__).with_name("format3.json")
BOOT, STORED_BOOT = Path("/proc/sys/kernel/random/boot_id").read_bytes(), b"the boot id"
RUN = "state/runs/r"
HEAD = """
import os, shutil, signal, sqlite3, subprocess
from urllib.request import Request, urlopen
from lookahead import tool
work = tool(lambda n: n * n)

def send(path, body=None):
    return urlopen(Request(os.environ["SERVER_SECRET"] + path, body, {"Host": "server"})).read()

def crash():
    if "CRASH" in os.environ:
        os.kill(os.getpid(), signal.SIGKILL)
"""
CASES = {}
CASES["files"] = """
log = open("log", "a")
os.mkdir("out")
for n in range(5):
    total = int(open("total").read()) if os.path.exists("total") else 0
    with open("total.new", "w") as file:
        print(total + work(n), file=file)
    os.replace("total.new", "total")
    with open(f"out/{n}", "w") as file:
        print(sorted(os.listdir("out")), file=file)
    if n == 1:
        os.remove("out/0")
    print("did", n, total, file=log, flush=True)
    print(n, total, flush=True)
    if n == 2:
        crash()
"""
CASES["a clean-up"] = """
os.mkdir("scratch")
try:
    for n in range(4):
        with open(f"scratch/{n}", "w") as file:
            print(work(n), file=file)
        work(-n)
        if n == 2 and "CRASH" in os.environ:
            raise KeyboardInterrupt
    print([open(f"scratch/{name}").read() for name in sorted(os.listdir("scratch"))])
finally:
    shutil.rmtree("scratch")
    with open("log", "a") as log:
        print("cleaned up", file=log)
"""
CASES["sqlite"] = """
db = sqlite3.connect("rows.db")
db.execute("create table t (n)")
for n in range(5):
    db.execute("insert into t values (?)", [work(n)])
    print(db.execute("select count(*), sum(n) from t").fetchall(), work(-n), flush=True)
    if n == 2:
        crash()
    db.commit()
"""
CASES["a command"] = """
with open("given", "w") as given:
    for n in range(4):
        done = subprocess.run(f"echo {n} >> lines; wc -l < lines; exit {n % 2}", shell=True, capture_output=True)
        subprocess.run(["echo", str(n)], stdout=given)
        print(done.stdout, done.returncode, open("lines").read().split(), work(n), flush=True)
        if n == 1:
            crash()
"""
CASES["http"] = """
for n in range(4):
    looked = send(f"/look/{n}")
    print(looked, send(f"/act/{n}", looked), flush=True)
    if n == 1:
        crash()
"""
CASES["threads"] = """
from concurrent.futures import ThreadPoolExecutor

def job(n):
    answer = send(f"/act/{n}", b"%d" % work(n))
    with open(f"job{n}", "ab") as file:
        file.write(answer)
    return answer

with ThreadPoolExecutor(3) as pool:
    for first in 0, 4:
        print(list(pool.map(job, range(first, first + 4))), work(first), flush=True)
        crash()
"""
CASES["appends that a command sorts"] = """
for n in 3, 2, 1:
    with open("log", "a") as log:
        print(work(n), file=log)
    subprocess.run("sort -o log log", shell=True)
    if n == 2:
        crash()
"""
SHARED_CONNECTION = """
import _thread, select, sys, threading
db = sqlite3.connect("rows.db", check_same_thread=False)
db.execute("create table t (item)")
add = lambda item: db.executemany("insert into t values (?)", iter(item))
may_add = _thread.RLock()
thread = threading.Thread(target=lambda: [may_add.acquire(), add("b")])

def hold_up(frame, event, _):
    if event == "call" and frame.f_code.co_name == "_end" and "is_committed" in frame.f_locals:
        sys.setprofile(None), may_add.release(), select.select([], [], [], 1)

may_add.acquire(), thread.start(), add("a")
{}
print(db.execute("select * from t").fetchall())
"""
CASES["a shared connection"] = SHARED_CONNECTION.format(
    'may_add.release(), thread.join(), db.commit(), add("c"), work(1), crash(), db.commit()'
)

# From format 4 on, a command's variables are compared, and these depend on the machine. In format 4, a run that was
# killed just after a thread's call parks: see `test_stops.py`.
RESUMED = {3: [*CASES], 4: ["files", "a clean-up", "sqlite", "http"]}
RESUMED[5] = [*RESUMED[4], "threads"]

# The variable stands for an input that is not recorded.
UNPROVED = {}
UNPROVED["another append"] = """
with open("log", "a") as log:
    log.write("first" if "CRASH" in os.environ else "other")
work(1), crash(), send("/act", b"")
"""
UNPROVED["another append to an open file"] = """
log = open("log", "a")
print("first" if "CRASH" in os.environ else "other", file=log, flush=True)
work(1), print("more", file=log, flush=True), work(2), crash(), send("/act", b"")
"""
UNPROVED["an insert during a commit"] = SHARED_CONNECTION.format("""
"CRASH" in os.environ and sys.setprofile(hold_up)
db.commit(), "CRASH" in os.environ or may_add.release(), thread.join(), work(1), crash(), db.commit()
""")
UNPROVED["a rollback"] = """
@tool(idempotent=True)
def build():
    os.system('echo line > built; test -z "${CRASH+set}" || kill -9 $PPID')

build(), send("/act", b"")
"""
UNPROVED["other output beside a thread"] = """
import threading
has_called = threading.Event()
threading.Thread(target=lambda: [send("/look"), has_called.set(), threading.Event().wait()], daemon=True).start()
has_called.wait(), send("/look/0"), print("CRASH" in os.environ, flush=True), send("/look/1"), crash()
send("/act", b"")
"""
SHARED_LOG = "a line beside a command's"
UNPROVED[SHARED_LOG] = """
import posix, select
log = open("log", "w")
child = subprocess.Popen("until [ -s log ]; do sleep 0.01; done; echo late", shell=True, stdout=log)
for _ in range(0 if "CRASH" in os.environ else 3000):  # Until replay has had the command's end, which is at once.
    posix.fstat(log.fileno()).st_size or select.select([], [], [], 0.01)
print("own", file=log, flush=True)
child.wait(), send("/look")
if "CRASH" in os.environ:
    posix.kill(os.getpid(), 9)  # The runtime gets no warning of this.
log.close()
"""


@contextmanager
def server():
    """Gives the variable that names it, and the paths that it is asked for.

    A secret is compared by its variable's name, so the record fits a server on any port.
    """
    asked = []

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            asked.append(self.path)
            body = self.path.encode() + self.rfile.read(int(self.headers.get("Content-Length", 0)))
            self.send_response_only(200)
            self.send_header("Content-Length", len(body))
            self.end_headers()
            self.wfile.write(body)

        do_POST = do_GET

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as serving:
        Thread(target=serving.serve_forever, args=[0.01]).start()
        try:
            yield {"SERVER_SECRET": f"http://127.0.0.1:{serving.server_port}", "PYTHONHASHSEED": "1"}, asked
        finally:
            serving.shutdown()


def lay_out(top, case):
    for folder in "cwd", RUN:
        (top / folder).mkdir(parents=True)
    (top / "script.py").write_text(HEAD + (CASES | UNPROVED)[case])
    (top / "state/key").write_bytes(bytes(32))


def moved(value, places):
    """`places` has the new name of each folder, and what stands for any other whole value, such as an inode."""
    if type(value) is str:
        return next((value.replace(old, places[old]) for old in places if type(old) is str and old in value), value)
    if type(value) is list:
        return [moved(one, places) for one in value]
    return places.get(value, value) if type(value) in (int, bytes) else value


def as_text(data):
    return b64encode(zlib.compress(data)).decode()


def as_bytes(text):
    return zlib.decompress(b64decode(text))


def make(program, case, top):
    lay_out(top, case)
    with server() as (env, asked):
        env |= {"LOOKAHEAD_STATE": str(top / "state"), "CRASH": "", "PATH": os.defpath}
        command = [program, "run", "--run-id", "r", top / "script.py"]
        subprocess.run(command, cwd=top / "cwd", env=env, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, umask=0o22)
        time.sleep(2)  # A sidecar may still be starting.
        wait_until(lambda: not (asked and any(top.glob(f"{RUN}/alive-*"))))  # The sidecar has the results.
    for path in top.glob(f"{RUN}/record.db"):
        with closing(sqlite3.connect(path)) as database:
            database.execute("pragma wal_checkpoint(truncate)")
    entries = [msgpack.unpackb(one, strict_map_key=False) for one in spool.read(str(top / RUN / "trail"))]
    places = {str(Path(program).parents[2]): "/opt/release", sys.base_prefix: "/opt/python", str(top): "/the/top"}
    entries = moved(entries, places | {BOOT: STORED_BOOT, os.uname().nodename: "host"})
    files = {}
    patterns = "cwd/**/*", f"{RUN}/copies/*", f"{RUN}/record.db", f"{RUN}/append-counts*"
    for path in sorted(path for pattern in patterns for path in top.glob(pattern)):
        status, data = path.stat(), None if path.is_dir() else as_text(path.read_bytes())
        files[str(path.relative_to(top))] = status.st_mode, status.st_mtime_ns, status.st_ino, data
    return {"trail": as_text(msgpack.packb(entries)), "files": files, "asked": asked}


def unpack(stored, top):
    places = {"/the/top": str(top), STORED_BOOT: BOOT}
    for name, (mode, changed, inode, data) in stored["files"].items():
        (path := top / name).parent.mkdir(exist_ok=True)
        if data is None:
            path.mkdir()
        else:
            path.write_bytes(as_bytes(data))
        path.chmod(mode)
        os.utime(path, ns=(changed, changed))
        places[inode] = path.stat().st_ino
    (top / RUN / "ended").touch()  # A file that has changed later than this is someone else's.
    entries = moved(msgpack.unpackb(as_bytes(stored["trail"]), strict_map_key=False), places)
    with closing(spool.Spool(str(top / RUN / "trail"))) as written:
        written.write(map(msgpack.packb, entries))


@pytest.mark.parametrize(("version", "case"), [(version, case) for version in RESUMED for case in RESUMED[version]])
def test_it_resumes(scripts, tmp_path, case, version):
    lay_out(top := tmp_path / "old", case)
    unpack(stored := json.loads(STORED.with_stem(f"format{version}").read_text())[case], top)
    assert trail.decode(spool.read(str(top / RUN / "trail"))[0]).version == version
    with server() as (env, asked_by_python):
        plain = scripts.plain(top / "script.py", env=env, umask=0o22)
    with server() as (env, asked):
        env |= {"LOOKAHEAD_STATE": str(top / "state")}
        for _ in "resumed", "replayed":
            outcome = scripts.ahead(top / "script.py", options=["--run-id", "r"], cwd=top / "cwd", env=env, umask=0o22)
            assert outcome[:2] == (0, plain.stdout) and tree(top / "cwd") == tree(plain.cwd), outcome.stderr
    assert sorted(stored["asked"] + asked) == sorted(asked_by_python)


NO_SUM = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the record has nothing to compare that with")


@pytest.mark.parametrize(
    ("case", "reason"),
    [
        ("another append", "writes something else to"),
        ("another append to an open file", "writes something else to"),
        ("an insert during a commit", "while another committed"),
        ("a rollback", "another program may be what has changed built"),
        pytest.param("other output beside a thread", "printed something else", marks=NO_SUM),
    ],
)
def test_it_stays_parked_until_it_is_settled(scripts, tmp_path, case, reason):
    lay_out(top := tmp_path / "old", case)
    unpack(json.loads(STORED.read_text())[case], top)
    before = tree(top / "cwd")
    with server() as (env, asked):
        how = {"cwd": top / "cwd", "env": env | {"LOOKAHEAD_STATE": str(top / "state")}}
        for _ in range(2):
            outcome = scripts.ahead(top / "script.py", options=["--run-id", "r"], **how)
            assert outcome.code == 75 and reason in outcome.stderr, outcome.stderr
        assert (tree(top / "cwd"), asked) == (before, [])
        outcome = scripts.cli("settle", "r", "--not-done", "--wait", **how)
        assert outcome.code == 0, outcome.stderr
        outcome = scripts.ahead(top / "script.py", options=["--run-id", "r"], **how)
        assert outcome.code == 0, outcome.stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the record does not say who wrote first")
def test_a_line_beside_a_commands_is_not_written_twice(scripts, tmp_path):
    lay_out(top := tmp_path / "old", SHARED_LOG)
    unpack(json.loads(STORED.read_text())[SHARED_LOG], top)
    with server() as (env, _):
        how = {"cwd": top / "cwd", "env": env | {"LOOKAHEAD_STATE": str(top / "state")}}
        if scripts.ahead(top / "script.py", options=["--run-id", "r"], **how).code == 75:
            scripts.cli("settle", "r", "--not-done", "--wait", **how)
    assert (top / "cwd/log").read_text() == "own\nlate\n"


if __name__ == "__main__":
    made = {}
    for name in CASES | UNPROVED if sys.argv[2] == "3" else RESUMED[int(sys.argv[2])]:
        with tempfile.TemporaryDirectory() as folder:
            made[name] = make(sys.argv[1], name, Path(folder))
    STORED.with_stem(f"format{sys.argv[2]}").write_text(json.dumps(made))
