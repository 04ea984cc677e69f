"""A resume makes a cluster run's folder as its commands had left it, and changes nothing else."""

import sys

import pytest

SCRIPT = """
import ctypes, os, posix, subprocess, sys
from lookahead import tool

def sh(*commands):
    for command in commands:  # A file that has only just changed is saved once more, which would hide a fault.
        subprocess.run(command + "; sleep 0.1", shell=True, check=True)

{before}
tool(prefetch=True)(os.getpid)()
if (mark := os.environ.get("MARK")) and not posix.access(mark, 0):
    posix.mkdir(mark), ctypes.CDLL(None).kill(os.getpid(), 9)
sh({after!r})
"""
WRITER = """
import mmap
with open('data', 'r+b') as file:
    mapped = mmap.mmap(file.fileno(), 0)
mapped[:1] = b'A'
input('written\\n')
mapped[1:2] = b'B'
"""
CASES = {
    "a link is replaced by a copy of its folder": (
        "sh('mkdir v1; echo one > v1/file; ln -s v1 now', 'rm now; cp -r v1 now')",
        "cat v1/file now/file",
    ),
    "a link is replaced by a copy of a shared folder": (
        "sh('ln -s $SHARED data', 'rm data; cp -r $SHARED data')",
        "cat $SHARED/inner/file data/inner/file",
    ),
    "a folder is replaced by a link to its copy": (
        "sh('mkdir now; echo one > now/file; cp -r now v1', 'rm -r now; ln -s v1 now')",
        "cat v1/file now/file",
    ),
    "a folder with hard links is moved": (
        "sh('mkdir b; echo one > b/file; cp -al b c; cp -al b d', 'mv c a', 'mv d e')",
        "echo two >> b/file; cat a/file e/file",
    ),
    "a file is removed from a folder that is read-only before and after": (
        "ctypes.CDLL(None).capset((ctypes.c_uint * 2)(0x20080522, 0), bytes(24))  # Root gives up its rights.\n"
        "sh('mkdir a; touch a/old; chmod 555 a', 'chmod 755 a; mv a/old a/new; chmod 555 a')",
        "ls a; stat -c %a a",
    ),
    "a command writes to a memory map before and after another ends": (
        "sh('echo abc > data')\n"
        f"writer = subprocess.Popen([os.environ['PY'], '-c', {WRITER!r}], stdin=-1, stdout=-1)\n"
        "writer.stdout.readline(), sh('true', 'true'), writer.communicate(b'go')",
        "cat data",
    ),
}


@pytest.mark.parametrize("case", CASES)
def test_a_resume_has_the_same_files(scripts, cluster, tmp_path, case):
    (tmp_path / "shared/inner").mkdir(parents=True)
    (tmp_path / "shared/inner/file").write_text("shared\n")
    before, after = CASES[case]
    script = scripts.write(SCRIPT.format(before=before, after=after))
    env = {"SHARED": str(tmp_path / "shared"), "PY": sys.executable}
    plain = scripts.plain(script, env=env)
    resumed = scripts.submit(cluster, script, env=env | {"MARK": str(tmp_path / "mark")})
    assert (tmp_path / "mark").exists() and (tmp_path / "shared/inner/file").exists()
    assert (resumed.code, resumed.stdout) == (0, plain.stdout), resumed.stderr


SLOW_SAVES = """
import asyncio, os, select, signal, threading
from concurrent.futures import ThreadPoolExecutor, as_completed
from lookahead.workspace import chunks

def before_each_chunk(delay, digest_of=chunks.digest_of):
    chunks.digest_of = lambda data: (delay(), digest_of(data))[1]

pool, BUILD = ThreadPoolExecutor(), "echo built > file"
"""
# Each timer is set while a save is under way that takes longer.
HELD_TIMERS = """
reading, writing = os.pipe()
before_each_chunk(lambda: (os.write(writing, b"x"), select.select([], [], [], 6)))
job = pool.submit(os.system, BUILD)
os.read(reading, 1)
"""
TIMED = {
    "a future": "print(job.result(5))",
    "futures as they end": "print(next(as_completed([job], 5)).result())",
    "a join": "(thread := threading.Thread(target=job.result)).start(); thread.join(5); print(+thread.is_alive())",
    "a task": "async def main(): print(await asyncio.wait_for(asyncio.wrap_future(job), 5))\nasyncio.run(main())",
    "one that has to go off": "print(+threading.Event().wait(1))",
}


@pytest.mark.parametrize("case", TIMED)
def test_a_timeout_does_not_count_the_time_of_a_save(scripts, cluster, case):
    outcome = scripts.submit(cluster, scripts.write(SLOW_SAVES + HELD_TIMERS + TIMED[case]))
    assert (outcome.code, outcome.stdout) == (0, "0\n"), outcome.stderr


def test_a_handlers_timeout_is_not_lost_in_a_save(scripts, cluster):
    source = """
def time_out(*_):
    signal.signal(signal.SIGUSR1, signal.SIG_IGN)
    raise TimeoutError

signal.signal(signal.SIGUSR1, time_out)
before_each_chunk(lambda: signal.raise_signal(signal.SIGUSR1))
try:
    os.system(BUILD)
except TimeoutError:
    print("timed out")
"""
    assert scripts.submit(cluster, scripts.write(SLOW_SAVES + source)).stdout == "timed out\n"


def test_a_timeout_around_an_async_command_does_not_count_its_save(scripts, cluster):
    source = """
async def main():
    child = await asyncio.create_subprocess_shell("read line; " + BUILD, stdin=-1, stdout=-1)
    print(await asyncio.wait_for(child.communicate(b"go"), 10))

before_each_chunk(lambda: select.select([], [], [], 11))
asyncio.run(main())
"""
    assert scripts.submit(cluster, scripts.write(SLOW_SAVES + source)).stdout == "(b'', None)\n"
