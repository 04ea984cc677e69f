"""Ordinary scripts, made up from a seed, are stopped several times, and resume unaided to the end of one plain run.

$RANDOM_SCRIPTS gives other seeds, as in `100:1100`.
"""

import os
import random

import pytest
from support.trees import tree

SEEDS = range(*map(int, os.environ.get("RANDOM_SCRIPTS", "0:12").split(":")))
PRELUDE = """
import json, logging, shutil, sqlite3, subprocess, tempfile
from pathlib import Path
signal.signal(signal.SIGINT, signal.default_int_handler)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
think = tool(prefetch=True)(lambda n: os.getpid() and n * n)
shell = tool(idempotent=True)(subprocess.getoutput)
passed = 0

def stop():
    global passed
    if os.environ.get("STOP") == str(passed := passed + 1):
        signal.raise_signal(getattr(signal, os.environ["BY"]))

def save(path, text):
    Path(path + ".new").write_text(str(text)), stop(), os.replace(path + ".new", path)

def add(path, text):
    with open(path, "a") as file:
        print(text, file=file), stop()

logging.basicConfig(filename="log", level=logging.INFO, format="%(message)s")
db = sqlite3.connect("rows.db")
db.execute("create table if not exists rows (n)")
Path("count").write_text("0")
"""
WORK = [
    "value = think(n)",
    "value = think(n + value % 7)",
    'add("rows", value)',
    'add(folder + "/parts", value)',
    "print(value, file=appended)",
    'print("same", file=appended, flush=True)',
    'print(value, "x" * 3000, file=written)',
    "print(value, file=written, flush=True)",
    'save("state", [n, value])',
    'Path("count").write_text(str(int(Path("count").read_text()) + 1))',
    'db.execute("insert into rows values (?)", [value])',
    'db.execute("insert into rows values (?)", [n]), stop(), db.commit()',
    'logging.info("at %s", n)',
    'print(sorted(os.listdir(folder)), os.path.exists("state"))',
    'os.makedirs(f"out/{n}", exist_ok=True), Path(f"out/{n}/text").write_text(str(value))',
    'shutil.rmtree("out", ignore_errors=True)',
    'print(shell(f"echo {n} >> built; wc -l < built"))',
]
ENDINGS = ["pass", 'save("state", "ended")', 'add("rows", "ended")', "db.commit()", 'Path("count").unlink()']
ENDINGS += ['print("ended", file=appended), print("ended", file=written)'] * 2
ENDINGS += ['db.execute("insert into rows values (-1)"), db.commit()'] * 2


def script(draw):
    work = "".join(f"\n            {line}; stop()" for line in ["value = think(n)", *draw.choices(WORK, k=7)])
    return f"""{PRELUDE}
with tempfile.TemporaryDirectory(dir=".") as folder, open("one", "a") as appended, open("two", "w") as written:
    try:
        for n in range(4):{work}
        db.commit()
    finally:
        {draw.choice(ENDINGS)}
"""


@pytest.mark.parametrize("seed", SEEDS)
def test_it_ends_as_one_plain_run(attempts, tmp_path, seed):
    draw = random.Random(seed)
    attempts.write(script(draw))
    (folder := tmp_path / "plain").mkdir()
    plain = attempts.scripts.plain(attempts.path, **attempts.how() | {"cwd": folder})
    assert plain.code == 0, plain.stderr
    for place in sorted(draw.sample(range(1, 33), 2)):
        outcome = attempts.run(env={"STOP": str(place), "BY": draw.choice(["SIGKILL", "SIGINT", "SIGTERM"])})
        assert outcome.code in (-9, -2, 143), outcome.stderr
    assert (attempts.finish(), tree(attempts.cwd)) == (plain.stdout, tree(folder))


KILL_ONCE = """
import contextlib, posix
from lookahead.script.files.raw import OURS

def stop():
    global passed
    if str(passed := passed + 1) in os.environ.get("STOPS", "").split():
        with contextlib.suppress(FileExistsError):  # Opened so, it is not recorded.
            posix.open(f"{os.environ['NOTES']}.{passed}", os.O_WRONLY | os.O_CREAT | os.O_EXCL | OURS)
            signal.raise_signal(signal.SIGKILL)

os.chdir(os.environ.get("WORK", "."))
logging.basicConfig("""
SHOW_FILES = """
for path in sorted(Path().rglob("*")):
    if path.is_file() and path.suffix not in (".py", ".pyc", ".db", ".db-journal"):
        print(path, path.read_text())
print(sqlite3.connect("rows.db").execute("select * from rows").fetchall())
"""


@pytest.mark.parametrize("is_shared", [False, True], ids=["in its own folder", "in a shared folder"])
@pytest.mark.parametrize("seed", SEEDS if "RANDOM_SCRIPTS" in os.environ else [0, 154, 156, 163])
def test_on_a_cluster_it_ends_as_one_plain_run(attempts, cluster, tmp_path, seed, is_shared):
    draw = random.Random(seed)
    attempts.write(script(draw).replace("logging.basicConfig(", KILL_ONCE) + SHOW_FILES)
    (folder := tmp_path / "plain").mkdir()
    plain = attempts.scripts.plain(attempts.path, **attempts.how() | {"cwd": folder})
    assert plain.code == 0, plain.stderr
    stops = {"STOPS": " ".join(map(str, draw.sample(range(1, 33), 2))), "WORK": attempts.cwd if is_shared else "."}
    outcome = attempts.scripts.submit(cluster, attempts.path, env=attempts.how(stops)["env"])
    assert (outcome.code, outcome.stdout) == (0, plain.stdout), outcome.stderr
    assert len(list(tmp_path.glob("notes.*"))) == 2 and (not is_shared or tree(attempts.cwd) == tree(folder))
