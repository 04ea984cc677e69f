"""`tempfile` draws a name to try its folder, on its first use. Who makes that use must not shift anyone's names."""

import pytest

HEAD = """
import multiprocessing, subprocess, tempfile, threading
IS_FIRST = "CRASH" in os.environ

def work():
    with tempfile.TemporaryDirectory() as folder:
        subprocess.run("true", cwd=folder)
"""
FIRST_USERS = {
    "a skipped tool": """
@tool
def prepare():
    tempfile.gettempdir(), (worker := multiprocessing.get_context("fork").Process()).start(), worker.join()
prepare(), work()
""",
    "another thread than in the run": """
def job(is_first):
    while not (is_first or tempfile.tempdir):
        os.sched_yield()
    work()
threads = [threading.Thread(target=job, args=[one]) for one in (IS_FIRST, not IS_FIRST)]
[one.start() for one in threads], [one.join() for one in threads]
""",
}


@pytest.mark.parametrize("who", FIRST_USERS)
def test_a_resume_has_the_same_names_if_the_first_use_is_by(attempts, who):
    attempts.write(HEAD + FIRST_USERS[who] + "work(), crash()")
    attempts.crash(), attempts.finish()
