"""Ordinary scripts, whose libraries keep threads, queues and clocks of their own, resume unaided."""

import pytest

from .test_order import PRELUDE, crash, env  # noqa: F401
from .test_sums import END, has_parked

LIBRARY = """
import queue, threading, time

def stamp(text, file=None):
    print(time.time_ns(), text, file=file, flush=True)

def stamp_on_own_thread(file):
    thread = threading.Thread(target=stamp, args=("tick", file))
    thread.start(), thread.join()

def call_on_own_thread(function):
    thread = threading.Thread(target=function)
    thread.start(), thread.join()

def empty_pool():
    pool = queue.LifoQueue()
    pool.put("a connection")
    return lambda: pool.get(block=False)
"""
QUEUE = "(jobs := queue.Queue()).put(1)\nside_by_side(lambda: (jobs.get(), {}))"
POOL = "from multiprocessing.pool import ThreadPool\nThreadPool(2).map(lambda _: {}, [1, 2])"
SCRIPTS = {
    "a library's stamp in a queue's worker": QUEUE.format("library.stamp('job', out)"),
    "a library's stamp in a ThreadPool's job": POOL.format("library.stamp('job', out)"),
    "a library's stamp in its callback": "library.call_on_own_thread(lambda: library.stamp('back', out))",
    "a library's own thread": "library.stamp_on_own_thread(out)",
    "a finaliser that empties a pool in one attempt only": """
finalise = library.empty_pool()
side_by_side(lambda: (FIRST and finalise(), tool(os.getpid)(), print("done", file=out, flush=True)))
""",
}


def write(attempts, source, file):
    (folder := attempts.cwd.parent / "site-packages").mkdir()
    (folder / "library.py").write_text(LIBRARY)
    attempts.write(f"{PRELUDE}sys.path.append({str(folder)!r})\nimport library\nout = {file}\n{source}{END}")


@pytest.mark.parametrize("file", ["None", "open('out', 'a')"], ids=["printed", "appended"])
@pytest.mark.parametrize("name", SCRIPTS)
def test_it_resumes_unaided(attempts, env, name, file):  # noqa: F811
    write(attempts, SCRIPTS[name], file)
    before = crash(attempts, env)
    appended = [path.read_text() for path in attempts.cwd.glob("out")]
    after = attempts.finish(env=env)
    assert attempts.notes() == ["new"] and [path.read_text() for path in attempts.cwd.glob("out")] == appended
    assert after.count("\n") == before.count("\n")


def test_the_scripts_callback_on_a_librarys_thread_is_still_compared(attempts, env):  # noqa: F811
    write(attempts, "library.call_on_own_thread(lambda: library.stamp(FIRST))", None)
    crash(attempts, env)
    assert has_parked(attempts, attempts.run(env=env))


@pytest.mark.parametrize("message", ["1", "FIRST"])
def test_a_log_on_standard_output_is_compared_but_for_its_ids(attempts, env, message):  # noqa: F811
    log = "logging.basicConfig(stream=sys.stdout, format='%(process)d %(thread)d %(message)s')"
    attempts.write(f"{PRELUDE}{log}\nside_by_side(lambda: logging.error({message})){END}")
    crash(attempts, env)
    outcome = attempts.run(env=env)
    assert has_parked(attempts, outcome) if message == "FIRST" else outcome.code == 0


def test_a_file_that_was_being_opened_for_appending_at_the_crash_is_not_taken_for_empty(attempts):
    (attempts.cwd / "out").write_text("header\n")
    attempts.write("""
        sys.addaudithook(lambda event, args: event == "open" and args[:2] == ("out", None) and crash())
        with open("out", "a") as out:
            print(out.tell() or "header", file=out)
    """)
    attempts.crash(), attempts.finish()
    assert (attempts.cwd / "out").read_text() == "header\n7\n"


def test_appends_after_a_lookup_that_forks_and_is_made_again_resume_unaided(attempts):
    attempts.write("""
        import threading
        locks = []

        @tool(prefetch=True)
        def look():
            if not (child := os.fork()):
                os._exit(0)
            os.waitpid(child, 0)
            locks.append(threading.Lock())  # That cannot be saved, so replay cannot skip the call.

        for n in range(3):
            look(), tool(note)(n), tool(os.getpid)(), crash(n)
    """)
    attempts.crash(1), attempts.finish()
    assert attempts.notes() == ["0", "1", "2"]


@pytest.mark.parametrize("fd", [1, 2])
def test_a_standard_stream_that_is_pointed_at_a_file_appends_the_runs_own_lines(attempts, env, fd):  # noqa: F811
    point = f"os.dup2((out := open('out', 'a')).fileno(), {fd})"
    show = f"print('one', file=(sys.stdout, sys.stderr)[{fd - 1}], flush=True)"
    attempts.write(f"{PRELUDE}{point}\nside_by_side(lambda: {show})\n{show}\ncrash(), {show}")
    crash(attempts, env)
    attempts.finish(env=env)
    assert (attempts.cwd / "out").read_text() == "one\n" * 3


def test_bytecode_that_replay_caches_under_a_prefix_parks_nothing(attempts, tmp_path):
    attempts.write("import colorsys\ntool(os.getpid)(), tool(note)(1), crash()")
    attempts.crash()
    attempts.finish(env={"PYTHONPYCACHEPREFIX": str(tmp_path / "bytecode"), "PYTHONDONTWRITEBYTECODE": ""})
    assert attempts.notes() == ["1"]
