"""Scripts, made up from a seed, are killed just before and just after each write to their trail, and then resumed.

$CRASH_POINT_SEEDS gives other seeds, as in `10:40`.
"""

import os
import random
import sys
from itertools import count

import pytest
from support.trees import tree

SEEDS = range(*map(int, os.environ.get("CRASH_POINT_SEEDS", "0:2").split(":")))
SHARES = 4  # Each test takes every fourth point of its script.
LAUNCHER = """
import os, posix
from lookahead import __main__
from lookahead.record.spool import Spool

points, write, kill, script = iter(range(int(os.environ["CRASH"]) - 1)), Spool.write, posix.kill, os.getpid()

def pass_point():
    if os.getpid() == script and next(points, None) is None:
        kill(script, 9)

def write_between_points(spool, entries):
    pass_point(), write(spool, entries), pass_point()

Spool.write = write_between_points
__main__.main()
"""
PRELUDE = """
import asyncio, csv, subprocess, threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

think = tool(prefetch=True)(lambda n: os.getpid() and n * n)
shell = tool(idempotent=True)(subprocess.getoutput)
kept = open("kept", "a")
table = csv.writer(kept, lineterminator="\\n")

def add(path, text):
    with open(path, "a") as file:
        file.write(f"{text}\\n")
"""
APPENDS = [
    'add("rows", {})',
    'kept.write(f"{{{}}}\\n"), kept.flush()',
    "table.writerow([{}]), kept.flush()",
    'os.write(kept.fileno(), f"{{{}}}\\n".encode())',
]
PLAIN_WORK = [
    "value = think(value % 7 + 1)",
    "print(value, flush=True)",
    "print(value)",
    'print("same", file=kept)',
    'print(shell(f"echo {n} >> built; wc -l < built"))',
    'subprocess.run(f"echo {n} >> ran; echo ran", shell=True)',
    *(append.format("value") for append in APPENDS[:3]),
]
SIDE_BY_SIDE = [
    "list(ThreadPoolExecutor(2).map(work, range(2)))",
    "threads = [threading.Thread(target=work, args=[n]) for n in range(2)]\n"
    "[thread.start() for thread in threads], [thread.join() for thread in threads]",
    "async def main():\n    await asyncio.gather(*(asyncio.to_thread(work, n) for n in range(2)))\nasyncio.run(main())",
]
# Which thread gets the first ticket hangs on a plain variable, and tends to differ on a resume.
RACE = """
tickets, FIRST = [], "CRASH" in os.environ

def take_ticket(n):
    for _ in range(3_000_000 * (n == FIRST)):  # Replay may hold the other thread back until this one goes on.
        if tickets:
            break
    tickets.append(n)
    return f"{n} has ticket {tickets.index(n)}"
"""


def plain_script(draw):
    work = "".join(f"\n    {line}" for line in ["value = think(n)", *draw.sample(PLAIN_WORK, k=5)])
    return f"{PRELUDE}for n in range(2):{work}\nprint(value)"


def threaded_script(draw, line):
    """It ends by printing the lines that it believes it has appended."""
    return f"""{PRELUDE}{RACE}
lines = []

def work(n):
    think(n)
    lines.append(line := {line})
    {draw.choice(APPENDS).format("line")}
    think(n + 2)

{draw.choice(SIDE_BY_SIDE)}
lines.append(last := "then " + " and ".join(sorted(lines)))
{draw.choice(APPENDS).format("last")}
think(4)
print(*sorted(lines), sep="\\n")
"""


def resumes(attempts, tmp_path, share):
    """For each crash point in this share: its number, the files then, the resume's outcome, and the folder."""
    for point in count(share + 1, SHARES):
        (folder := tmp_path / f"point-{point}").mkdir()
        how, command = attempts.how() | {"cwd": folder}, ("run", "--run-id", f"r{point}", attempts.path)
        crashing = how | {"env": how["env"] | {"CRASH": str(point)}, "program": [sys.executable, "-c", LAUNCHER]}
        crashed = attempts.scripts.cli(*command, **crashing)
        if crashed.code == 0:
            assert point > 3 * SHARES, "the launcher no longer sees the writes to the trail"
            return
        assert crashed.code == -9, crashed.stderr
        yield point, tree(folder), attempts.scripts.cli(*command, **how), folder


def appended(folder):
    return sorted(line for path in folder.iterdir() for line in path.read_text().splitlines())


@pytest.mark.parametrize("share", range(SHARES))
@pytest.mark.parametrize("seed", SEEDS)
def test_a_plain_script_ends_as_under_python_unless_a_command_was_cut_short(attempts, tmp_path, seed, share):
    attempts.write(plain_script(random.Random(seed)))
    plain = attempts.scripts.plain(attempts.path, **attempts.how())
    assert plain.code == 0, plain.stderr
    for point, before, resumed, folder in resumes(attempts, tmp_path, share):
        if resumed.code == 75:
            assert "echo ran" in resumed.stderr and "was cut short" in resumed.stderr, (point, resumed.stderr)
            assert tree(folder) == before, point
        else:
            assert (resumed.code, resumed.stdout, tree(folder)) == (0, plain.stdout, tree(attempts.cwd)), (
                point,
                resumed,
            )


@pytest.mark.parametrize("share", range(SHARES))
@pytest.mark.parametrize("seed", SEEDS)
def test_threads_that_do_not_race_resume_unaided(attempts, tmp_path, seed, share):
    attempts.write(threaded_script(random.Random(seed), 'f"{n} is done"'))
    lines = ["0 is done", "1 is done", "then 0 is done and 1 is done"]
    for point, _, resumed, folder in resumes(attempts, tmp_path, share):
        assert (resumed.code, resumed.stdout.splitlines(), appended(folder)) == (0, lines, lines), (point, resumed)


@pytest.mark.parametrize("share", range(SHARES))
@pytest.mark.parametrize("seed", SEEDS)
def test_threads_that_race_agree_with_their_files_or_park_before_they_add_to_them(attempts, tmp_path, seed, share):
    attempts.write(threaded_script(random.Random(seed + 1000), "take_ticket(n)"))
    for point, before, resumed, folder in resumes(attempts, tmp_path, share):
        if resumed.code == 75:
            assert "something else" in resumed.stderr, (point, resumed.stderr)
            assert tree(folder) == before, point
        else:
            lines = resumed.stdout.splitlines()
            assert (resumed.code, len(lines), appended(folder)) == (0, 3, lines), (point, resumed)
