"""A fatal error's clean-up cancels jobs or kills a process. The mended script does neither."""

import pytest

HEAD = """
import asyncio, subprocess, threading
from concurrent.futures import ThreadPoolExecutor
IS_BAD = "CRASH" in os.environ
def bad():
    if IS_BAD:
        raise KeyError
"""
BAD = {"CRASH": "by an error"}
JOBS = """
has_begun, may_end, pool = threading.Event(), threading.Event(), ThreadPoolExecutor(1)
def work(n):
    n == 1 and (has_begun.set(), IS_BAD and may_end.wait())
    return tool(note)(n) or n
"""
CANCELS = {
    "shutdown": """
try:
    for job in [pool.submit(work, n) for n in range(4)]:
        print(job.result()), has_begun.wait(), bad()
finally:
    pool.shutdown(wait=False, cancel_futures=True), may_end.set()
""",
    "map": """
try:
    for n in pool.map(work, range(4)):
        print(n), has_begun.wait(), bad()
finally:
    may_end.set()
""",
}


@pytest.mark.parametrize("name", CANCELS)
def test_the_jobs_that_it_had_cancelled_are_run(attempts, name):
    attempts.write(HEAD + JOBS + CANCELS[name])
    for _ in range(2):
        assert attempts.run(env=BAD).code == 1 and attempts.notes() == ["0", "1"]
    assert attempts.finish() == attempts.finish() == "0\n1\n2\n3\n"
    assert attempts.notes() == [*"0123"]


def test_jobs_that_a_break_had_cancelled_do_not_start_while_replay_is_on_its_way_there(attempts):
    source = """
import posix
for n in pool.map(work, range(4)):
    has_begun.wait()
    until = posix.times().elapsed + 4 * (not IS_BAD)
    while posix.times().elapsed < until:
        pass
    break
may_end.set(), bad(), pool.shutdown()
"""
    attempts.write(HEAD + JOBS + source)
    assert attempts.run(env=BAD).code == 1
    attempts.finish()
    assert attempts.notes() == ["0", "1"]


COMMAND = 'COMMAND = "sh", "-c", "test -e ends || exec sleep 600"\n'
KILLS = {
    "Popen": """
child = subprocess.Popen(COMMAND)
try:
    tool(note)(1), bad(), print(child.wait())
finally:
    child.kill(), child.wait()
""",
    "asyncio": """
async def main():
    child = await asyncio.create_subprocess_exec(*COMMAND)
    try:
        tool(note)(1), bad(), print(await child.wait())
    finally:
        if child.returncode is None:
            child.kill(), await child.wait()
asyncio.run(main())
""",
}


@pytest.mark.parametrize("name", KILLS)
def test_a_wait_for_a_process_that_it_had_killed_parks_and_can_be_settled(attempts, name):
    attempts.write(HEAD + COMMAND + KILLS[name])
    assert [attempts.run(env=BAD).code for _ in range(2)] == [1, 1]
    assert "was ended as the last attempt failed" in attempts.park()
    (attempts.cwd / "ends").touch()
    outcome = attempts.settle("--not-done")
    assert (outcome.code, outcome.stdout, attempts.notes()) == (0, "0\n", ["1"])
