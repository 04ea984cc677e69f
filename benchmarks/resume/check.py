"""Kills and resumes ordinary scripts, and compares each with an uninterrupted run under plain Python.

    python benchmarks/resume/check.py [-v] [--only calm,local,cluster] [--team] FOLDER_OR_SCRIPT...

It needs the `cluster` and `test` extras, PostgreSQL, redis-server, git, make and curl, and starts its servers on
loopback. The later batches also need pyarrow, duckdb, pillow, openpyxl, h5py, diskcache, lxml, filelock and
python-dotenv. Each script runs twice under plain Python, to show that it is deterministic, and then in three ways:

    calm     `lookahead run`, with no crash
    local    `lookahead run`, killed with its children at each kit.pause() or held request, and resumed
    cluster  `lookahead submit --wait`, whose runner is killed at the same points

The exit code, stdout, the files and what the servers received are compared. A park counts as such only if what was
printed and sent before it is a start of plain Python's. A script's verdict is its worst of the three.

A script's header may have `# before:` (a shell command), `# down:` (one that is run after each kill, or in an
uninterrupted run at the same point), `# stdin:`, `# options:` (for lookahead), `# where:` (some of the three ways),
`# exit:` (the expected code), `# unordered: yes` (side effects come from several threads) and
`# kill: INT` or `TERM` (the signal of a local kill).
"""

import argparse
import contextlib
import glob
import gzip
import hashlib
import json
import os
import re
import shutil
import signal
import socket
import sqlite3
import subprocess
import sys
import tarfile
import tempfile
import threading
import time
import zipfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from email import message_from_bytes
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from queue import Queue

import psycopg
import redis
import tomlkit
from aiosmtpd.controller import Controller

from lookahead.bench.environment import clear_environment
from lookahead.runner.enclosures import SHARED, hand_over

HERE = Path(__file__).resolve().parent
TOP = Path(tempfile.mkdtemp(prefix="resume-"))
CLUSTER = TOP / "cluster"
WAYS = ["calm", "local", "cluster"]
RUNNERS = 8
TEAM = "team:checked/" if "--team" in sys.argv else ""  # Begins the ids of the cluster's runs.


@dataclass
class Run:
    """What the servers know of one run."""

    effects: list = field(default_factory=list)
    values: dict = field(default_factory=dict)
    takes: Counter = field(default_factory=Counter)
    held: dict = field(default_factory=dict)
    crashing: bool = False

    def hold(self, label):
        """Marks a point at which to kill the run, and waits until that is done."""
        if self.crashing:
            self.held.setdefault(label, threading.Event()).wait(30)


RUNS: dict[str, Run] = {}


class Server(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(self, *_):
        pass

    def body(self):
        if self.headers.get("Transfer-Encoding") != "chunked":
            return self.rfile.read(int(self.headers.get("Content-Length", 0)))
        data = b""
        while size := int(self.rfile.readline(), 16):
            data += self.rfile.read(size)
            self.rfile.readline()
        self.rfile.readline()
        return data

    def stream(self, run, pieces, kind, held):
        self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Type: %s\r\nTransfer-Encoding: chunked\r\n\r\n" % kind)
        for number, piece in enumerate(pieces):
            self.wfile.write(b"%x\r\n%s\r\n" % (len(piece), piece.encode()))
            time.sleep(0.05)
            if held and number == 2:
                time.sleep(0.5)
                run.hold("stream")
        self.wfile.write(b"0\r\n\r\n")

    def do_GET(self):
        _, name, path = self.path.split("/", 2)
        run, raw = RUNS[name], self.body()
        if boundary := re.search("boundary=(.*)", self.headers.get("Content-Type", "")):
            raw = raw.replace(boundary[1].encode(), b"")
        body = raw.decode(errors="replace").replace(name, "RUN")
        word, text, status, extra = re.split("[/?]", path)[0], "ok", 200, "Content-Type: application/json\r\n"
        digest = hashlib.md5(body.encode()).hexdigest()[:6]
        if word == "v1" and '"stream":true' in body.replace(" ", ""):
            deltas = [{"choices": [{"index": 0, "delta": {"content": f"{digest}-{n} "}}]} for n in range(6)]
            events = [f"data: {json.dumps(delta)}\n\n" for delta in deltas] + ["data: [DONE]\n\n"]
            return self.stream(run, events, b"text/event-stream", "HOLD" in body)
        if word == "lines":
            return self.stream(run, [f"{n},row{n}\n" for n in range(6)], b"text/plain", "HOLD" in path)
        if word == "v1":
            time.sleep(0.15)
            text = f"answer-{digest}"
            if "HOLD" in body:
                run.hold(digest)
            if '"messages"' in body:
                text = json.dumps({"choices": [{"index": 0, "message": {"role": "assistant", "content": text}}]})
        elif word in ("effect", "hold"):
            run.effects.append(f"{self.command} {body if len(body) < 200 else digest} {self.headers['Cookie'] or ''}")
            text = str(len(run.effects))
            if word == "hold":
                run.hold(digest)
        elif word == "pause":
            run.held.setdefault(path.split("/")[1], threading.Event())
        elif word == "kv":
            if body:
                run.values[path] = json.loads(body)
            text = run.values.get(path, "unset")
        elif word == "flaky":
            run.takes[path] += 1
            status = 200 if run.takes[path] > 2 else 500
        elif word == "next":
            run.takes[path] += 1
            text = str(run.takes[path])
        elif word == "login":
            run.takes[path] += 1
            extra += f"Set-Cookie: session=s{run.takes[path]}; Path=/\r\n"
        elif word == "blob":
            text = "0123456789" * 300_000
        self.wfile.write(f"HTTP/1.1 {status} -\r\n{extra}Content-Length: {len(text)}\r\n\r\n{text}".encode())

    do_POST = do_PUT = do_DELETE = do_PATCH = do_GET


class Mailbox:
    def __init__(self, run):
        self.run = run

    async def handle_DATA(self, _server, _session, envelope):
        mail = message_from_bytes(envelope.content)
        parts = [part.get_payload(decode=True) for part in mail.walk()]
        self.run.effects.append(f"mail {envelope.rcpt_tos} {mail['Subject']} {parts}")
        return "250 OK"


def free_port():
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        return probe.getsockname()[1]


PG_PORT, REDIS_PORT = free_port(), free_port()


def postgres(program, *words):
    found = shutil.which(program) or sorted(glob.glob(f"/usr/lib/postgresql/*/bin/{program}"))[-1]
    user = "postgres" if os.getuid() == 0 else None
    subprocess.run([found, "-D", TOP / "pg/data", *words], check=True, stdout=subprocess.DEVNULL, cwd="/", user=user)


def cluster(*words):
    command = ["lookahead", "cluster", *words, "--dir", CLUSTER]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True, timeout=180).stdout


def below(pid):
    """A process's descendants. Asking the kernel is much quicker than listing every process."""
    found = []
    for path in glob.glob(f"/proc/{pid}/task/*/children"):
        with contextlib.suppress(OSError):
            for child in map(int, Path(path).read_text().split()):
                found += [child, *below(child)]
    return found


def kill(pid):
    for number in (signal.SIGSTOP, signal.SIGKILL):
        for each in [pid, *below(pid)]:
            with contextlib.suppress(ProcessLookupError):
                os.kill(each, number)


NODES: dict[str, int] = {}
LISTING = threading.Lock()


def note_runners():
    with LISTING:
        nodes = json.loads(cluster("ps", "--json"))
        NODES.update({node["name"]: node["pid"] for node in nodes if node["role"] == "runner" and node["pid"]})


def kill_runner_of(name):
    """Kills the runner below which a process works in this run's folder, and returns the runner's name."""
    for node, pid in list(NODES.items()):
        for child in below(pid):
            with contextlib.suppress(OSError):
                folder = Path(f"/proc/{child}/root" + os.readlink(f"/proc/{child}/cwd"))
                if any((place / f"{name}.id").exists() for place in [folder, *folder.parents]):
                    del NODES[node]
                    kill(pid)
                    return node
    return None


def content(path):
    """A file's content, less the times and page layouts that differ between any two runs."""
    data = path.read_bytes()
    try:
        if data.startswith(b"SQLite format"):
            with contextlib.closing(sqlite3.connect(path)) as db:
                return "\n".join(db.iterdump()).encode()
        if data.startswith(b"PK"):
            with zipfile.ZipFile(path) as archive:
                return repr([(item.filename, archive.read(item)) for item in archive.infolist()]).encode()
        if ".tar" in path.suffixes:
            with tarfile.open(path) as tar:
                return repr([(item.name, item.isfile() and tar.extractfile(item).read()) for item in tar]).encode()
        return gzip.decompress(data) if data.startswith(b"\x1f\x8b") else data
    except Exception as error:
        return f"unreadable: {error!r}".encode()


def files(folder, name):
    found = {}
    for path in sorted(folder.rglob("*")):
        if {".git", "__pycache__", ".pytest_cache"} & set(path.parts) or path.name.endswith((".id", "-wal", "-shm")):
            continue
        if path.is_symlink():
            text = f"-> {os.readlink(path)}".replace(name, "RUN")
        elif path.is_file():
            data = content(path).replace(name.encode(), b"RUN")
            text = f"{path.stat().st_mode & 0o777:o} {len(data)} {hashlib.md5(data).hexdigest()[:6]} {data[-160:]!r}"
        else:
            text = "folder"
        found[f"{folder.name}/{path.relative_to(folder)}"] = text
    return found


def stored(dsn, url):
    """The rows in the run's PostgreSQL schema, and the keys in its redis database."""
    with psycopg.connect(dsn) as db:
        db.execute("set lock_timeout = '5s'")
        tables = db.execute("select tablename from pg_tables where schemaname = current_schema").fetchall()
        found = {table: sorted(map(repr, db.execute(f"select * from {table}"))) for (table,) in tables}
    with redis.Redis.from_url(url) as keys:
        readers = {
            b"string": keys.get,
            b"hash": lambda key: sorted(keys.hgetall(key).items()),
            b"list": lambda key: keys.lrange(key, 0, -1),
            b"set": lambda key: sorted(keys.smembers(key)),
            b"zset": lambda key: keys.zrange(key, 0, -1, withscores=True),
            b"stream": lambda key: [entry for _, entry in keys.xrange(key)],
        }
        return found | {repr(key): repr(readers[keys.type(key)](key)) for key in keys.keys()}  # noqa: SIM118


def header(script, word):
    return "".join(re.findall(rf"^# {word}: *(.*)", script.read_text(), re.M))


NUMBERS: Queue[int] = Queue()


def execute(script, way):
    number = NUMBERS.get()
    name = f"run{number:04}"
    run = RUNS[name] = Run(crashing=way in ("local", "cluster"))
    home = TOP / name
    work, shared = home / "work", home / "shared"
    work.mkdir(parents=True)
    shared.mkdir()
    shutil.copy(script, work / "agent.py")
    shutil.copy(HERE / "kit.py", work)
    (work / f"{name}.id").touch()
    (home / "in").write_text(header(script, "stdin").replace("\\n", "\n"))
    dsn = f"host=127.0.0.1 port={PG_PORT} user=postgres dbname=postgres options=-csearch_path={name}"
    with psycopg.connect(dsn) as db:
        db.execute(f"create schema {name}; create table log (line text)")
    mail, mail_port = None, free_port()
    if "MAIL" in script.read_text():
        mail = Controller(Mailbox(run), hostname="127.0.0.1", port=mail_port, server_hostname="localhost")
        mail.start()
    mine = {"W_URL": f"http://127.0.0.1:{SERVER.server_port}/{name}", "W_SHARED": str(shared), "W_DSN": dsn}
    mine |= {"W_REDIS": f"redis://127.0.0.1:{REDIS_PORT}/{number}", "W_MAIL": str(mail_port)}
    env = os.environ | mine | {"W_REMOTE": "yes" * (way == "cluster")}

    def shell(word):
        subprocess.run(header(script, word), shell=True, cwd=work, env=env, stdout=subprocess.DEVNULL, timeout=60)

    passed = [f"--env={key}" for key in env if key.startswith(("W_", "GIT_"))]
    options = [*re.findall(r"'[^']*'|\S+", header(script, "options")), "--run-id", TEAM * (way == "cluster") + name]
    options = [word.strip("'") for word in options]
    if way == "plain":
        command = [sys.executable]
    elif way == "cluster":
        command = ["lookahead", "submit", "--cluster", CLUSTER / "cluster.toml", "--wait", *passed, *options]
    else:
        command = ["lookahead", "run", *options]

    def begin():
        with open(home / "in") as source, open(home / "out", "w") as out, open(home / "err", "w") as err:
            return subprocess.Popen([*command, "agent.py"], cwd=work, env=env, stdin=source, stdout=out, stderr=err)

    shell("before")
    if TEAM and way == "cluster":
        hand_over(shared)
    process, seen, kills, deadline = begin(), set(), 0, time.time() + 90
    while process.poll() is None and time.time() < deadline:
        time.sleep(0.1)
        said = "" if way == "cluster" else (home / "err").read_text(errors="replace")
        points = {*re.findall(r"@pause (\w+)\n", said), *run.held} - seen
        if not points:
            continue
        seen |= points
        time.sleep(0.3)
        node = None
        if way == "local":
            if header(script, "kill"):
                process.send_signal(signal.Signals["SIG" + header(script, "kill")])
                with contextlib.suppress(subprocess.TimeoutExpired):
                    process.wait(15)
            if process.poll() is None:
                kill(process.pid)
            kills += process.wait() != 0
        elif way == "cluster":
            node = kill_runner_of(name) or note_runners() or kill_runner_of(name)
            kills += node is not None
        for point in points & set(run.held):
            run.held[point].set()
        shell("down")
        if way == "local":
            time.sleep(1.1)
            process = begin()
        elif node:
            time.sleep(0.5)
            cluster("start", node)
            note_runners()
    code = process.poll()
    if code is None:
        kill(process.pid)
        code = "hung"
    if mail:
        mail.stop()
    if way == "cluster":
        fetch = ["lookahead", "files", "--cluster", CLUSTER / "cluster.toml", "--into", home / "made", TEAM + name]
        subprocess.run(fetch, capture_output=True, timeout=60)
        if (home / "made").exists():
            shutil.copytree(home / "made", work, symlinks=True, dirs_exist_ok=True)
    effects = sorted(run.effects) if header(script, "unordered") else run.effects
    out, err = ((home / stream).read_text(errors="replace").replace(name, "RUN") for stream in ("out", "err"))
    state = {"exit": code, "stdout": out, "effects": effects, "counters": dict(run.takes), "values": run.values}
    state |= stored(dsn, mine["W_REDIS"]) | files(shared, name) | files(work, name)
    return {"state": state, "err": err, "missed": run.crashing and not kills, "home": home}


def differences(plain, ours, way):
    """A cluster hands back new and changed files only, so the rest of its folder is left out."""
    unknown = [key for key in plain if key not in ours and plain[key] == "folder"] + [*ours.keys() - plain.keys()]
    keys = [key for key in {**plain, **ours} if not (way == "cluster" and key.startswith("work/") and key in unknown)]
    return [
        f"{key}: plain {plain.get(key)!r:.400} | ours {ours.get(key)!r:.400}"
        for key in keys
        if plain.get(key) != ours.get(key)
    ]


def judge(script, first, second, ours, way):
    plain, state = first["state"], ours["state"]
    if plain["exit"] != int(header(script, "exit") or 0) or plain != second["state"]:
        return "bad test", [first["err"][-500:], *differences(plain, second["state"], "plain")]
    found = differences(plain, state, way)
    if state["exit"] == 75:
        began = plain["effects"][: len(state["effects"])] == state["effects"]
        if header(script, "unordered"):
            began = not Counter(state["effects"]) - Counter(plain["effects"])
        rows = not Counter(state["log"]) - Counter(plain["log"])
        if began and rows and plain["stdout"].startswith(state["stdout"]):
            return "parked", [ours["err"][max(ours["err"].find("parked") - 30, 0) :][:520]]
    if found:
        return "wrong", [*found, ours["err"][-600:]]
    return ("bad test", ["It was never killed."]) if ours["missed"] else ("right", [])


def start_cluster():
    """Each runner takes one script at a time, so that a kill hits no other."""
    cluster("up", "--runners", str(RUNNERS), "--gateways", "1")
    cluster("down")
    config = tomlkit.parse((CLUSTER / "cluster.toml").read_text())
    for name, node in config["nodes"].items():
        if name.startswith("runner"):
            node["capacity"] = 1
    (CLUSTER / "cluster.toml").write_text(tomlkit.dumps(config))
    cluster("up")
    note_runners()


def check(scripts, ways):
    cases = [(script, way) for script in scripts for way in ways if way in (header(script, "where") or WAYS)]
    with ThreadPoolExecutor(12) as here, ThreadPoolExecutor(RUNNERS - 1) as there:
        plain = {script: [here.submit(execute, script, "plain") for _ in range(2)] for script in scripts}
        runs = {case: here.submit(execute, *case) for case in cases if case[1] != "cluster"}
        if remote := [case for case in cases if case[1] == "cluster"]:
            start_cluster()
            runs |= {case: there.submit(execute, *case) for case in remote}
        verdicts = {script: [] for script in scripts}
        for (script, way), run in runs.items():
            verdict, notes = judge(script, *(each.result() for each in plain[script]), run.result(), way)
            verdicts[script].append(verdict)
            if verdict != "right":
                print(f"{verdict.upper()} {script.stem} {way} {run.result()['home']}", flush=True)
                print(*("    " + note.strip().replace("\n", "\n    ") for note in notes), sep="\n", flush=True)
    order = ["right", "parked", "bad test", "wrong"]
    tally = Counter(max(found, key=order.index) for found in verdicts.values() if found)
    print(f"{len(scripts)} scripts: " + ", ".join(f"{tally[verdict]} {verdict}" for verdict in order))
    return tally["wrong"] + tally["bad test"]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("paths", nargs="+", type=Path)
    parser.add_argument("--only", default=",".join(WAYS))
    parser.add_argument("-v", "--keep", action="store_true", help="keep the runs' folders")
    parser.add_argument("--team", action="store_true", help="make the cluster's runs a team's, which are sandboxed")
    given = parser.parse_args()
    scripts = [each for path in given.paths for each in (sorted(path.glob("*.py")) if path.is_dir() else [path])]
    for number in range(len(scripts) * 5):
        NUMBERS.put(number)
    os.environ["PATH"] = f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"
    os.environ.update(LOOKAHEAD_STATE=str(TOP / "state"), GIT_CEILING_DIRECTORIES=str(TOP))
    os.environ[SHARED] = str(TOP)
    for who in ("AUTHOR", "COMMITTER"):
        os.environ.update({f"GIT_{who}_NAME": "Ann Example", f"GIT_{who}_EMAIL": "author@example.org"})
        os.environ[f"GIT_{who}_DATE"] = "2020-01-01T00:00:00Z"
    threading.Thread(target=SERVER.serve_forever, daemon=True).start()
    TOP.chmod(0o755)
    (TOP / "pg").mkdir()
    (TOP / "pg").chmod(0o777)
    postgres("initdb", "-A", "trust", "-U", "postgres", "--no-sync")
    postgres("pg_ctl", "-w", "-l", TOP / "pg/log", "-o", f"-p {PG_PORT} -k {TOP / 'pg'} -h 127.0.0.1 -F", "start")
    words = f"redis-server --bind 127.0.0.1 --port {REDIS_PORT} --databases {len(scripts) * 5}".split()
    keys = subprocess.Popen([*words, "--save", ""], cwd=TOP, stdout=subprocess.DEVNULL)
    try:
        return check(scripts, given.only.split(","))
    finally:
        keys.kill()
        postgres("pg_ctl", "-m", "immediate", "stop")
        if CLUSTER.exists():
            cluster("down")
        if not given.keep:
            shutil.rmtree(TOP, ignore_errors=True)


ThreadingHTTPServer.request_queue_size = 256
ThreadingHTTPServer.handle_error = lambda *_: None
SERVER = ThreadingHTTPServer(("127.0.0.1", 0), Server)

if __name__ == "__main__":
    clear_environment()
    sys.exit(bool(main()))
