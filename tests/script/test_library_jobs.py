"""A library's pool jobs keep their names on replay, whatever else it submits, and whichever thread submits them."""

import pytest

LIBRARY = """
import os, threading
from concurrent.futures import ThreadPoolExecutor

pool, FIRST = ThreadPoolExecutor(2), "CRASH" in os.environ

def poll():
    pool.submit(int).result()

def after_polls(job):
    for _ in range(3 if FIRST else 1):
        poll()
    pool.submit(job).result()

def from_a_callback(job):
    gate, submitted, futures = threading.Event(), threading.Event(), []
    first = pool.submit(gate.wait)
    FIRST or (gate.set(), first.result())
    first.add_done_callback(lambda _: (futures.append(pool.submit(job)), submitted.set()))
    gate.set(), submitted.wait(), futures[0].result()
"""


@pytest.mark.parametrize("way", ["after_polls", "from_a_callback"])
def test_a_job_that_writes_a_file_and_makes_a_call_is_replayed(attempts, way):
    attempts.scripts.write(LIBRARY, "site-packages/graphs.py")
    attempts.write(
        f"""
        sys.path.append(os.path.join(sys.path[0], "site-packages"))
        import graphs

        post = tool(lambda text: note(text))

        def job():
            with open("checkpoints", "a") as file:
                file.write("saved")
            post("job")

        graphs.{way}(job)
        post("after"), crash()
        print(open("checkpoints").read())
        """
    )
    attempts.crash()
    assert attempts.finish() == "saved\n"
    assert attempts.notes() == ["job", "after"]
