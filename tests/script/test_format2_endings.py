"""Runs that 0.2.0 left in a database transaction, or after a clean-up, end as under plain Python.

`format2_endings.json` has each one's trail and files. To make it: `python THIS_FILE /path/to/0.2.0/bin/lookahead`,
with `tests` on PYTHONPATH.
"""

import json
import os
import subprocess
import sys
import tempfile
from base64 import b64decode, b64encode
from contextlib import closing, contextmanager
from functools import partial
from pathlib import Path

import msgpack
import psycopg
import pytest
from psycopg.conninfo import conninfo_to_dict
from support.servers import mysql_server
from support.trees import tree

from lookahead.chaos import database
from lookahead.record import spool

STORED = Path(__file__).with_name("format2_endings.json")
HEAD = """
import os, shutil, signal, sys
from lookahead import tool
work = tool(lambda n: n * n)
"""
ROWS = """
db = driver.connect({})
cursor = db.cursor()
cursor.execute("insert into t values (%s)", [1])
db.commit()
cursor.execute("select n, 'a', 1.5 from t")
print(list(cursor.fetchall()), cursor.description[0][0])
try:
    cursor.execute("insert into t values (1)")
except driver.IntegrityError:
    db.rollback()
    print("refused")
cursor.executemany("insert into t values (%s)", [(2,), (3,)])
print(work(2), flush=True)
if "CRASH" in os.environ:
    os.kill(os.getpid(), signal.SIGKILL)
cursor.execute("insert into t values (4)")
db.commit()
cursor.execute("select n from t order by n")
print(list(cursor.fetchall()))
"""
CLEANS_UP = """
os.mkdir("scratch")
try:
    for n in range(4):
        with open(f"scratch/{{n}}", "w") as file:
            print(work(n), file=file)
        work(-n)
        if n == 2 and "CRASH" in os.environ:
            {}
    print([open(f"scratch/{{name}}").read() for name in sorted(os.listdir("scratch"))])
finally:
    shutil.rmtree("scratch")
    with open("log", "a") as log:
        print("cleaned up", file=log)
"""
CASES = {
    "psycopg": "import psycopg as driver" + ROWS.format('""'),
    "psycopg2": "import psycopg2 as driver" + ROWS.format('""'),
    "pymysql": "import pymysql as driver"
    + ROWS.format('host="127.0.0.1", port=int(os.environ["PORT"]), user="root", database="old"'),
    "Ctrl-C": CLEANS_UP.format("raise KeyboardInterrupt"),
    "an exception": CLEANS_UP.format("raise ValueError"),
}


@contextmanager
def server(case, folder, *rows):
    """Gives the variables by which the script finds a table with these rows."""
    inserts = [f"insert into t values ({n})" for n in rows]
    if case == "pymysql":
        folder.mkdir()
        with mysql_server(folder) as db, db.cursor() as cursor:
            for statement in "create schema old", "use old", "create table t (n int primary key)", *inserts, "commit":
                cursor.execute(statement)
            yield {"PORT": str(db.port)}
    elif case.startswith("psycopg"):
        with database.serving("127.0.0.1") as login, psycopg.connect(login, autocommit=True) as db:
            db.execute("; ".join(["create table t (n int primary key)", *inserts]))
            port = str(conninfo_to_dict(login)["port"])
            yield {"PGHOST": "127.0.0.1", "PGPORT": port, "PGUSER": "load", "PGDATABASE": "postgres"}
    else:
        yield {}


def make(program, case, top):
    (top / "cwd").mkdir()
    (top / "script.py").write_text(HEAD + CASES[case])
    with server(case, top / "server") as env:
        env |= {"LOOKAHEAD_STATE": str(top / "state"), "PYTHONHASHSEED": "1", "CRASH": "", "PATH": os.defpath}
        command = [program, "run", "--run-id", "r", top / "script.py"]
        subprocess.run(command, cwd=top / "cwd", env=env, stdin=subprocess.DEVNULL)
    folders = [*Path(sys.base_prefix, "bin").parents[:-1], *Path(program).parents[:-1]]
    installed = {str(folder): f"/opt/{number}" for number, folder in enumerate(folders)}
    entries = [*map(partial(msgpack.unpackb, strict_map_key=False), spool.read(str(top / "state/runs/r/trail")))]
    stored = {"top": str(top), "trail": b64encode(msgpack.packb(moved(entries, installed))).decode(), "files": {}}
    for path in top / "script.py", *top.glob("cwd/**/*"), *top.glob("state/runs/r/copies/*"):
        status, data = path.stat(), b64encode(path.read_bytes()).decode()
        stored["files"][str(path.relative_to(top))] = status.st_mode, status.st_mtime_ns, status.st_ino, data
    return stored


def moved(value, places):
    """`places` has the new name of each folder, and the new number of each inode."""
    if type(value) is str:
        return next((value.replace(old, places[old]) for old in places if type(old) is str and old in value), value)
    if type(value) is list:
        return [moved(one, places) for one in value]
    return places.get(value, value) if type(value) is int else value


def unpack(stored, top):
    places = {stored["top"]: str(top)}
    for folder in "cwd", "state/runs/r/copies":
        (top / folder).mkdir(parents=True)
    for name, (mode, time, inode, data) in stored["files"].items():
        (path := top / name).write_bytes(b64decode(data))
        path.chmod(mode), os.utime(path, ns=(time, time))
        places[inode] = path.stat().st_ino
    (top / "state/runs/r/ended").touch()  # A file that has changed later than this is someone else's.
    with closing(spool.Spool(str(top / "state/runs/r/trail"))) as trail:
        trail.write(
            map(msgpack.packb, moved(msgpack.unpackb(b64decode(stored["trail"]), strict_map_key=False), places))
        )


@pytest.mark.parametrize("case", CASES)
def test_it_resumes(scripts, tmp_path, case):
    unpack(json.loads(STORED.read_text())[case], top := tmp_path / "old")
    with server(case, tmp_path / "plain") as env:
        plain = scripts.plain(top / "script.py", env=env)
    with server(case, tmp_path / "resumed", 1) as env:
        env |= {"LOOKAHEAD_STATE": str(top / "state"), "PYTHONHASHSEED": "1"}
        for _ in "resumed", "replayed":
            outcome = scripts.ahead(top / "script.py", options=["--run-id", "r"], cwd=top / "cwd", env=env)
            assert outcome[:2] == (0, plain.stdout) and tree(top / "cwd") == tree(plain.cwd), outcome.stderr


if __name__ == "__main__":
    made = {}
    for name in CASES:
        with tempfile.TemporaryDirectory() as folder:
            os.chmod(folder, 0o755)
            made[name] = make(sys.argv[1], name, Path(folder))
    STORED.write_text(json.dumps(made))
