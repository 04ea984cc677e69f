"""Seeded scripts that work on a few files, inside tools and outside them, and print what they see."""

import random

PRELUDE = """
import logging, os, shutil, signal, sqlite3, subprocess, sys
from pathlib import Path
from lookahead import tool
from agent_tools import ask

calls = 0
held = {"a": open("held.log", "a"), "w": open("../away/held.txt", "w")}
logging.basicConfig(filename="app.log", level=logging.INFO, format="%(message)s")
database = sqlite3.connect("rows.db", isolation_level=None)
database.execute("pragma journal_mode = " + JOURNAL)
database.execute("pragma synchronous = off")
database.execute("create table if not exists rows (text)")


def put(path, mode, text):
    with open(path, mode) as file:
        file.write(text)


def see(path):
    if os.path.isdir(path):
        return sorted(os.listdir(path))
    text = Path(path).read_text()
    return len(text), text[:20], text[-20:]


def shell(command):
    return subprocess.run(command, shell=True, stderr=subprocess.DEVNULL).returncode


def attempt(action):
    try:
        print(action())
    except OSError as error:
        print(type(error).__name__)


def returned():
    global calls
    calls += 1
    crash(calls)


def crash(place):
    if os.environ.get("CRASH") == str(place):
        os.kill(os.getpid(), signal.SIGKILL)


@tool(prefetch=True)
def think():
    return bool(os.getpid())
"""

FOLDERS = ["d", "e", "../away/d"]
FILES = ["a", "b", "old", "d/a", "e/a", "../away/a", "../away/old", "../away/d/a"]
FURNITURE = {"old": "old\n" * 9000, "../away/old": "away\n", "d/a": "inner\n"}


def action(rng, in_process):
    path, other, folder = rng.choice(FILES), rng.choice(FILES), rng.choice(FOLDERS)
    word = f"w{rng.randrange(1000)}"
    text = f"{word + chr(10)!r} * {rng.choices([1, 9000, 300_000], [12, 2, 1])[0]}"
    choices = [
        *[f"put({path!r}, {mode!r}, {text})" for mode in ("a", "a", "a", "w", "w", "x", "r+")],
        *[f"see({path!r})"] * 4,
        f"see({folder!r})",
        f"os.path.exists({path!r})",
        f"os.remove({path!r})",
        f"os.rename({path!r}, {other!r})",
        f"shutil.copyfile({path!r}, {other!r})",
        f"os.truncate({path!r}, 2)",
        f"os.chmod({path!r}, {rng.choice([0o600, 0o755])})",
        f"os.mkdir({folder!r})",
        f"os.rename({folder!r}, {rng.choice(FOLDERS)!r})",
        f"shutil.rmtree({folder!r})",
        f"held[{rng.choice('aw')!r}].write({word!r})",
        f"logging.info({word!r})",
        f"database.execute('insert into rows values (?)', [{word!r}]).lastrowid",
        "database.execute('select * from rows').fetchall()",
    ]
    commands = [f"echo {word}", f"echo {word} > {path}", f"echo {word} >> {path}", f"rm {path}", f"mkdir {folder}"]
    choices += [f"shell({command!r})" for command in commands if in_process]
    return f"attempt(lambda: {rng.choice(choices)})"


def program(seed, calls=6):
    """`returned` kills the script after the call that $CRASH names, before or after the work that follows it.

    A prefetch tool can be killed part way too.
    """
    rng = random.Random(seed)
    lines = [f"JOURNAL = {rng.choice(['delete', 'wal'])!r}", PRELUDE]

    def actions(most, in_process=False):
        return [action(rng, in_process) for _ in range(rng.randint(0, most))]

    for number in range(calls):
        kind = rng.choice(["effect", "effect", "process", "read", "request", "nested"])
        body = actions(4, kind == "process")
        if kind == "request":
            body += [f"ask({str(number)!r})", *actions(2)]
        elif kind == "nested":
            body += [f"tool(lambda: {action(rng, False)})()", *actions(2)]
        mark = "@tool(prefetch=True)" if kind in ("read", "request") else "@tool"
        if mark != "@tool":
            body.insert(seed % (len(body) + 1), f"crash('in {number + 1}')")
        after = actions(5)
        after.insert(rng.randint(0, len(after)), "returned()")
        lines += [mark, f"def call{number}():", *(f"    {line}" for line in [*body, "os.getpid()"])]
        lines += [*actions(2), f"call{number}()", *after]
    return "\n".join([*lines, "database.close()", ""])
