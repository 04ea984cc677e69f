"""Generates scripts in which commands, background jobs, threads, SQLite and C code share a run's folder.

Each block gives the same result in any order that its threads and commands can take.
"""

import random

PRELUDE = '''
import asyncio, ctypes, glob, io, os, posix, sqlite3, subprocess, sys, tempfile, threading
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from agent_tools import ask, notify
from lookahead import tool

def crash(name):
    """The script dies here once, unheard by the runtime, and goes on in a fresh folder."""
    if (marks := os.environ.get("MARKS")) and not posix.access(mark := f"{marks}/{name}", 0):
        posix.mkdir(mark), ctypes.CDLL(None).kill(os.getpid(), 9)

def step(name):
    ask(str(name)), crash(name)

def sh(line, **how):
    return subprocess.run(line, shell=True, check=True, **how)

def job(then="true", **how):
    """A command that runs until it is told to finish."""
    return subprocess.Popen(f"read word; {then}", shell=True, stdin=subprocess.PIPE, **how)

def finish(process):
    process.communicate(b"go\\n")

def c_read(path):
    with io.FileIO(path) as file:
        return file.read().decode()

def c_add(path, word):
    text = c_read(path) if posix.access(path, 0) else ""
    with io.FileIO(path, "w") as file:
        file.write(f"{text}{word}\\n".encode())
    return len(text)

def add(path, word):
    with open(path, "a") as file:
        print(word, file=file)

@tool
def prepare(path, word):
    """Replay skips this, since it forks."""
    add(path, word), c_add((folder := tempfile.mkdtemp()) + "/t", word)
    with ProcessPoolExecutor(1) as pool:
        pool.submit(add, folder + "/t", "worker").result()
    return folder

def sql(statement):
    code = f'import sqlite3; db = sqlite3.connect("rows.db"); db.execute("{statement}"); db.commit()'
    return f"$PY -c '{code}'"

def rows():
    return [row for row, in db.execute("select * from t")]
'''
_START = """
db = sqlite3.connect("rows.db")
db.execute("pragma journal_mode = {mode}"), db.execute("create table t (n)")
held, temporary = open("held", "a", buffering=1), tempfile.TemporaryDirectory()
os.mkdir("out"), sh("touch a b c")
follower = open("a")
"""
_BLOCKS = [
    'add("{f}", {n})',
    'print(c_add("{f}", {n}))',
    'sh("echo {n} >> {f}")',
    'sh("sed -i s/$/x/ {f}")',
    'sh("mv {f} was{n}; echo {n} > {f}")',
    'print({n}, file=held), sh("ln held 0held{n}")',
    'sh("mv held held{n}; touch held"), print({n}, file=held)',
    'sh("echo {n}", stdout=held), print("after", file=held)',
    'c_add("out/{n}", {n}), sh("cat out/* >> sent; rm out/*")',
    'db.execute("insert into t values ({n})"), db.commit(), sh(sql("insert into t values (-{n})")), print(rows())',
    'p = job(sql("insert into t values (-{n})"))\ndb.execute("insert into t values ({n})"), ask("{n}a"), db.commit()\n'
    "print(rows()), finish(p), print(rows())",
    'p = job("echo {n} >> {f}")\nprint(c_add("{f}", ask("{n}a"))), ask("{n}b"), finish(p), print(c_read("{f}"))',
    'file, p = open("{f}", "a"), job("echo {n} >> {f}")\nprint(ask("{n}a"), file=file), file.close(), finish(p)',
    'p = job("echo {n}", stdout=held)\nprint("before", file=held), ask("{n}a"), finish(p), print("after", file=held)',
    'add(temporary.name + "/t", {n}), sh("cat t t > u", cwd=temporary.name), add("{f}", c_read(temporary.name + "/u"))',
    "def work(i):\n"
    '    os.mkdir(f"new{n}{{i}}"), add(f"new{n}{{i}}/in", ask(f"{n}{{i}}")), c_add(f"new{n}{{i}}/in", i)\n'
    '    os.rename(f"new{n}{{i}}", f"job{n}{{i}}"), sh("tac in > out; rm in", cwd=f"job{n}{{i}}")\n'
    '    return len(c_read(f"job{n}{{i}}/out"))\n'
    "with ThreadPoolExecutor(3) as pool:\n"
    "    for size in pool.map(work, range(3)):\n"
    '        db.execute("insert into t values (?)", [size]), db.commit()',
    "async def task(i):\n"
    '    add(f"task{n}{{i}}", i)\n'
    '    await (await asyncio.create_subprocess_shell(f"echo done >> task{n}{{i}}")).wait()\n'
    '    return c_add(f"task{n}{{i}}", i)\n'
    "async def both():\n"
    "    return await asyncio.gather(task(0), task(1))\n"
    "print(asyncio.run(both()))",
    'notify("log", follower.read())',
]
_LAST_BLOCKS = [  # Each script has one of these.
    'made = prepare("{f}", {n})\nprint(c_read(made + "/t")), add(made + "/t", {n}), sh(f"mv {{made}} made")',
    'other = sqlite3.connect("other.db")\nother.execute("create table t (n)"), other.close()\n'
    'sh(sql("insert into t values (1)").replace("rows", "other") + "; md5sum other.db > sums")',
    'def mine(i):\n    own = sqlite3.connect(f"own{{i}}.db")\n'
    '    own.execute("create table t (n)"), sh(sql("insert into t values (7)").replace("rows", f"own{{i}}"))\n'
    '    return own.execute("select * from t").fetchall(), own.close(), c_add(f"own{{i}}", i)\n'
    "with ThreadPoolExecutor(2) as pool:\n    print(list(pool.map(mine, range(2))))",
]
_END = """
notify("log", str(rows())), db.close(), held.close(), temporary.cleanup(), sys.stdout.flush()
sh("test ! -e sums || md5sum -c sums")
sh(r"find . -type f ! -name '*.py*' ! -name '*.db' -printf '%p %n\\\\n' -exec grep -Hn '' {} ';' | sort")
"""


def generate(seed, blocks):
    """Every other script has an idle thread, so that its main thread is never alone."""
    draw = random.Random(seed)
    lines = [PRELUDE, _START.format(mode=draw.choice(["wal", "delete"]))]
    lines += ["threading.Thread(target=threading.Event().wait, daemon=True).start()"] * (seed % 2)
    for number, block in enumerate([*draw.sample(_BLOCKS, blocks - 1), _LAST_BLOCKS[seed % len(_LAST_BLOCKS)]], 1):
        lines += [block.format(n=number, f=draw.choice("abc")), f"step({number})"]
    return "\n".join([*lines, _END.replace("\\\\", "\\")])
