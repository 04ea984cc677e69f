"""Tool calls in workers that are new Pythons."""

import pytest

from lookahead.core.errors import PARKED
from lookahead.sim.client import most_at_once

METHODS = ["spawn", "forkserver"]
POOL = """
import multiprocessing, os, signal, sys
from concurrent.futures import ProcessPoolExecutor
from agent_tools import ask, notify
from lookahead import tool

def pool(size):
    context = multiprocessing.get_context(sys.argv[1])
    context.set_forkserver_preload(["agent_tools"])
    return ProcessPoolExecutor(size, context)
"""


@pytest.mark.parametrize("method", METHODS)
def test_workers_and_their_own_workers_keep_to_the_quota(scripts, method):
    path = scripts.write(
        POOL
        + """
def meet_and_ask(prompt, barrier):
    barrier.wait()
    return ask(prompt)

def delegate(prompt, barrier):
    with pool(1) as inner:
        return inner.submit(meet_and_ask, prompt, barrier).result()

if __name__ == "__main__":
    with multiprocessing.Manager() as manager, pool(3) as outer:
        barrier = manager.Barrier(3)
        work = zip([meet_and_ask, meet_and_ask, delegate], "abc")
        print([future.result() for future in [outer.submit(job, prompt, barrier) for job, prompt in work]])
"""
    )
    calls = scripts.calls(scripts.same(path, method, options=["--quota", "model=1"]))
    assert (len(calls), most_at_once(calls)) == (3, 1)


@pytest.mark.parametrize("method", METHODS)
def test_a_worker_shares_the_slot_of_the_tool_that_started_it(scripts, method):
    path = scripts.write(
        POOL
        + """
@tool(quota="model")
def ask_elsewhere(prompt):
    with pool(1) as workers:
        return workers.submit(ask, prompt).result()

if __name__ == "__main__":
    print(ask_elsewhere("a"))
"""
    )
    assert len(scripts.calls(scripts.same(path, method, options=["--quota", "model=1"]))) == 1


@pytest.mark.parametrize("method", METHODS)
def test_a_resume_parks_rather_than_repeat_a_workers_side_effect(scripts, method):
    path = scripts.write(
        POOL
        + """
if __name__ == "__main__":
    with pool(1) as workers:
        workers.submit(notify, "team", "once").result()
    os.kill(os.getpid(), signal.SIGKILL)
"""
    )
    scripts.ahead(path, method, options=["--run-id", "workers"], run=f"workers-{method}")
    resumed = scripts.ahead(path, method, options=["--run-id", "workers"], run=f"workers-{method}")
    assert resumed.code == PARKED and len(scripts.calls(resumed, "notify")) == 1


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="What a worker does is not recorded, so it may have had a side effect.",
)
def test_a_resume_goes_on_after_a_pool_that_only_computed(scripts):
    path = scripts.write(
        POOL
        + """
if __name__ == "__main__":
    with pool(1) as workers:
        print(workers.submit(pow, 2, 10).result(), flush=True)
    notify("team", "once")
    if os.environ.get("FIRST"):
        os.kill(os.getpid(), signal.SIGKILL)
"""
    )
    first = scripts.ahead(path, "spawn", options=["--run-id", "pure"], env={"FIRST": "1"}, run="pure-pool")
    resumed = scripts.ahead(path, "spawn", options=["--run-id", "pure"], cwd=first.cwd, run="pure-pool")
    assert resumed[:2] == (0, "1024\n"), resumed.stderr


WORKER = """
import os, sys
from agent_tools import ask

os.write(int(sys.argv[2]), b".")
sys.stdin.read()
print(ask(sys.argv[1]))
"""
PROGRAMS = """
import os, subprocess, sys
from lookahead import tool

def ask_elsewhere(prompts):
    ready, tell = os.pipe()
    command = f"{sys.executable} {os.path.dirname(__file__)}/worker.py %s {tell}; true"
    how = dict(shell=True, env=dict(os.environ), pass_fds=[tell], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    workers = [subprocess.Popen(command % prompt, **how) for prompt in prompts]
    for _ in workers:
        os.read(ready, 1)
    for worker in workers:
        worker.stdin.close()
    return [(worker.stdout.read(), worker.wait()) for worker in workers]
"""


@pytest.mark.parametrize("call", ["ask_elsewhere", "tool(quota='model')(ask_elsewhere)"])
def test_other_programs_keep_to_the_quota_and_borrow_their_tools_slot(scripts, call):
    scripts.write(WORKER, "worker.py")
    path = scripts.write(PROGRAMS + f"print({call}('abc'))")
    calls = scripts.calls(scripts.same(path, options=["--quota", "model=1"]))
    assert (len(calls), most_at_once(calls)) == (3, 1)


def test_threads_may_start_their_first_programs_together_under_a_quota(scripts):
    path = scripts.write(
        """
        import subprocess, threading
        from concurrent.futures import ThreadPoolExecutor

        together = threading.Barrier(8)

        def echo(n):
            together.wait()
            return subprocess.check_output(["echo", str(n)])

        print(list(ThreadPoolExecutor(8).map(echo, range(8))))
        """
    )
    assert scripts.same(path, options=["--quota", "model=1"]).code == 0


@pytest.mark.parametrize("method", ["fork", *METHODS])
def test_a_workers_tool_may_wait_for_threads_that_need_its_quota(scripts, method):
    path = scripts.write(
        POOL
        + """
from concurrent.futures import ThreadPoolExecutor

def work():
    with ThreadPoolExecutor(2) as threads:
        ask_all = tool(quota="model")(lambda prompts: list(threads.map(ask, prompts)))
        return ask_all("abc"), ask_all("def")

if __name__ == "__main__":
    with pool(1) as workers:
        print(workers.submit(work).result())
"""
    )
    calls = scripts.calls(scripts.same(path, method, options=["--quota", "model=1"]))
    assert (len(calls), most_at_once(calls)) == (6, 1)


@pytest.mark.parametrize("start", ["subprocess.run([sys.executable, __file__, 'daemon'])", "os.fork() or daemon()"])
def test_a_child_may_close_all_its_descriptors(scripts, start):
    path = scripts.write(
        f"""
        import contextlib, os, socket, subprocess, sys
        from lookahead import tool

        double = tool(quota="model")(lambda number: 2 * number)

        def daemon():
            before = double(1)
            os.closerange(3, 256)
            ends = [end for _ in range(20) for end in socket.socketpair()]
            after = double(2)
            for end in ends:
                end.send(b".")
            print(before, after, {{end.recv(100) for end in ends}}, flush=True)
            os._exit(0)

        daemon() if sys.argv[1:] else ({start})
        with contextlib.suppress(ChildProcessError):
            os.wait()
        """
    )
    assert scripts.same(path, options=["--quota", "model=1"]).stdout == "2 4 {b'.'}\n"


def test_a_program_that_outlives_the_run_goes_on(scripts):
    scripts.write(WORKER, "worker.py")
    path = scripts.write(
        """
        import os, subprocess, sys
        (ready, tell), (ended, alive) = os.pipe(), os.pipe()
        worker = [sys.executable, os.path.dirname(__file__) + "/worker.py", "late", str(tell)]
        subprocess.Popen(worker, stdin=ended, pass_fds=[tell])
        os.read(ready, 1)
        """
    )
    assert scripts.same(path, options=["--quota", "model=1"]).stdout


def test_joblib_takes_a_tool_of_the_scripts_own_file_to_its_workers(scripts):
    pytest.importorskip("joblib")
    path = scripts.write(
        """
        import os, random
        from time import sleep, time
        import httpx
        from joblib import Parallel, delayed
        from lookahead import tool

        @tool(prefetch=True, quota="model")
        def ask(prompt):
            sleep(random.random() / time())
            body = {"model": "sim", "messages": [{"role": "user", "content": prompt}]}
            how = dict(headers={"Authorization": "Bearer " + os.environ["AGENT_RUN"]}, timeout=60, trust_env=False)
            return httpx.post(os.environ["AGENT_URL"] + "/v1/chat/completions", json=body, **how).json()["choices"]

        print(Parallel(2)(delayed(ask)(prompt) for prompt in "abcd"))
        """
    )
    calls = scripts.calls(scripts.same(path, options=["--quota", "model=1"]))
    assert (len(calls), most_at_once(calls)) == (4, 1)


@pytest.mark.parametrize("method", ["fork", *METHODS])
def test_a_worker_can_sleep_under_a_quota(scripts, method):
    path = scripts.write(
        POOL
        + """
import time

def nap():
    time.sleep(0.01)
    return ask("awake")

if __name__ == "__main__":
    with pool(1) as workers:
        print(workers.submit(nap).result())
"""
    )
    assert scripts.same(path, method, options=["--quota", "model=1"]).code == 0


WORKER_ASKS = """
    import multiprocessing
    from agent_tools import ask

    answers = []

    @tool(prefetch=True)
    def fetch():
        with multiprocessing.get_context("METHOD").Pool(1) as pool:
            answers.append(pool.apply(JOB, ["a question"]))

    if __name__ == "__main__":
        fetch(), tool(int)(), crash()
        print(len(answers))
"""


@pytest.mark.parametrize("method", ["fork", "spawn"])
def test_what_the_worker_of_a_finished_tool_has_asked_is_not_asked_again_unasked(attempts, method):
    attempts.write(WORKER_ASKS.replace("METHOD", method).replace("JOB", "ask"))
    attempts.crash()
    assert "fetch() has already run" in attempts.park()
    assert len(attempts.calls("ask")) == 1
    assert attempts.settle("--not-done").stdout == "1\n"


def test_a_finished_tool_whose_fork_only_computed_runs_again(attempts):
    attempts.write(WORKER_ASKS.replace("METHOD", "fork").replace("JOB", "len"))
    attempts.crash()
    assert attempts.finish() == "1\n"


def test_a_fork_that_replay_has_started_again_gets_its_signal(attempts):
    attempts.write("""
        ends = []

        @tool(prefetch=True)
        def compute():
            if not (child := os.fork()):
                signal.pause()
            os.kill(child, signal.SIGKILL)
            ends.append(os.waitpid(child, 0)[1])

        compute(), tool(int)(), crash()
        print(ends)
    """)
    attempts.crash()
    assert attempts.finish() == "[9]\n"


def test_a_worker_is_not_cut_off_by_another_threads_first_call(scripts):
    script = scripts.write("""
        import os, socket
        from lookahead.script.children.child import ChildRuntime

        listener, peer = socket.socketpair()
        worker, fstat = ChildRuntime(listener, {"model"}, frozenset(), None), os.fstat

        def as_another_thread_connects(fd):
            os.fstat = fstat
            worker._note_socket(peer)
            return fstat(fd)

        os.fstat = as_another_thread_connects
        print(worker._is_cut_off())
    """)
    assert scripts.plain(script).stdout == "False\n"
