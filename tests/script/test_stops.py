"""What a stop has broken is not replayed as history."""

from unittest.mock import Mock

import pytest

from lookahead.record import trail
from lookahead.record.older import Lacks
from lookahead.record.past import Past
from lookahead.script.calls.last_steps import check_old_record

from .test_ctrl_c import PRELUDE
from .test_databases import postgres, trial  # noqa: F401

# ruff: noqa: F811

IS_FIRST = """
IS_FIRST, begun = "STOP" in os.environ, threading.Event()
signal.signal(signal.SIGHUP, lambda *_: sys.exit(129))
signal.signal(signal.SIGUSR1, lambda *_: sys.exit(138))
"""
STOPS = pytest.mark.parametrize(
    "stop", ["stop()", "signal.raise_signal(signal.SIGHUP)", "signal.raise_signal(signal.SIGUSR1)", "1 / 0"]
)


def stopped(attempts, source):
    attempts.write(PRELUDE + IS_FIRST + source)
    outcome = attempts.run(env={"STOP": ""})
    assert outcome.code in (-2, 129, 138) or "ZeroDivisionError" in outcome.stderr, outcome.stderr


@STOPS
def test_a_command_that_the_clean_up_made_fail_was_cut_short(attempts, stop):
    source = f"""
import tempfile
def job():
    IS_FIRST and stopped.wait()
    return subprocess.call(["test", "-d", folder])
with ThreadPoolExecutor() as pool:
    try:
        with tempfile.TemporaryDirectory(dir=".") as folder:
            future = pool.submit(job)
            IS_FIRST and {stop}
            note(future.result())
    finally:
        stopped.set()
"""
    stopped(attempts, source)
    assert "was cut short" in attempts.park()
    assert attempts.settle("--not-done").code == 0 and attempts.notes() == ["0"]


@STOPS
def test_a_tool_that_returned_early_at_the_stop_gives_its_whole_result(attempts, stop):
    source = f"""
@tool
def translate():
    begun.set(), IS_FIRST and stopped.wait()
    return [n for n in range(3) if not (n and stopped.is_set())]
with ThreadPoolExecutor() as pool:
    try:
        future = pool.submit(translate)
        begun.wait(), IS_FIRST and {stop}
        print(future.result())
    finally:
        stopped.set()
"""
    stopped(attempts, source)
    assert attempts.finish() == "[0, 1, 2]\n"


NEAT = """["sh", "-c", 'trap "exit 0" INT TERM; echo 1; while [ -n "${STOP+y}" ]; do sleep 0.01; done; echo 2']"""


def test_a_command_that_ends_neatly_at_ctrl_c_was_cut_short(attempts):
    source = f"""
import posix
export = subprocess.Popen({NEAT}, stdout=subprocess.PIPE, text=True)
try:
    pages = export.stdout.readline()
    IS_FIRST and stop()
    note((pages + export.stdout.read()).split())
finally:
    IS_FIRST and posix.kill(export.pid, signal.SIGINT), export.stdout.read(), export.wait()
"""
    stopped(attempts, source)
    attempts.park()
    assert attempts.settle("--not-done").code == 0 and attempts.notes() == ["['1', '2']"]


def test_one_that_the_script_has_ended_stands_if_it_catches_ctrl_c_and_goes_on(attempts):
    source = f"""
export = subprocess.Popen({NEAT}, stdout=subprocess.PIPE)
try:
    export.stdout.readline(), ask()
except KeyboardInterrupt:
    pass
export.terminate(), export.communicate(), post(export.returncode), IS_FIRST and os.kill(os.getpid(), 9), post("next")
"""
    attempts.write(PRELUDE + IS_FIRST + source.replace("ask()", "stop()"))
    assert attempts.run(env={"STOP": ""}).code == -9
    attempts.write(PRELUDE + IS_FIRST + "IS_FIRST = False" + source.replace("ask()", "stop()"))
    attempts.finish(env={"STOP": ""})
    assert attempts.notes() == ["0", "next"]


def test_a_daemon_that_the_clean_up_has_ended_is_missed(attempts):
    source = """
import select
pid = int(subprocess.check_output("setsid sleep 600 >/dev/null 2>&1 & echo $!", shell=True))
try:
    post(ask())
finally:
    IS_FIRST and (fd := os.pidfd_open(pid), os.kill(pid, signal.SIGTERM), select.select([fd], [], []))
"""
    stopped(attempts, source)
    assert "left a process running, which is gone" in attempts.park() and not attempts.notes()


@pytest.mark.parametrize("change", ["os.chmod('tool', 0o600)", "os.utime('tool', (1, 1))"])
def test_a_clean_ups_change_of_attributes_parks_the_resume(attempts, change):
    (attempts.cwd / "tool").touch()
    stopped(attempts, f"try:\n    post(ask())\nfinally:\n    {change}")
    assert "as it stopped" in attempts.park() and not attempts.notes()


def test_that_of_a_file_which_it_has_made_is_taken_back_with_that(attempts):
    (attempts.cwd / "tool").touch()
    source = "import shutil\ntry:\n    ask(), print(os.listdir())\nfinally:\n    shutil.copy2('tool', 'copy')"
    stopped(attempts, source)
    assert attempts.finish() == "['tool']\n"


def test_the_script_does_not_read_back_what_its_clean_up_wrote_to_an_open_file(attempts):
    source = """
with open("notes", "w") as file:
    try:
        print("question", file=file, flush=True)
        print(ask(), file=file, flush=True)
        print(open("notes").read().split())
    finally:
        print("--- the end of the notes ---", file=file)
"""
    stopped(attempts, source)
    assert attempts.finish() == "['question', 'answer']\n"


@pytest.mark.parametrize("rest", ["post('account'); child.kill()", "time.sleep(0); ticket.close()"])
def test_the_rest_of_a_branch_is_not_skipped_for_its_stamp(attempts, rest):
    source = f"""
import posix, types
child = ticket = types.SimpleNamespace(kill=int, close=lambda: post("account"))
sleep = lambda: IS_FIRST and (time.sleep(0), posix.kill(posix.getpid(), 9))
post("start")
if not os.path.exists("stamp"):
    open("stamp", "w").close()
    sleep()
    {rest}
"""
    attempts.write(PRELUDE + IS_FIRST + source)
    assert attempts.run(env={"STOP": ""}).code == -9
    attempts.finish()
    assert attempts.notes() == ["start", "account"]


SHARES = """
db = connect()
def job():
    db.cursor().execute("insert into t values (1)"), begun.set(), IS_FIRST and stopped.wait()
    try:
        cursor.execute("insert into t values (2)"), db.autocommit or db.commit()
    except driver.Error:
        pass
db.autocommit, cursor = {autocommit}, db.cursor()
with ThreadPoolExecutor() as pool:
    try:
        with db:
            future = pool.submit(job)
            begun.wait(), stop(), future.result()
    finally:
        stopped.set()
"""


@pytest.mark.clusters
def test_a_statement_that_failed_on_the_connection_which_the_clean_up_closed_was_cut_short(trial):
    run = trial("psycopg", PRELUDE + IS_FIRST + SHARES.format(autocommit=True))
    assert run.attempts.run(env=run.env | {"STOP": ""}).code == -2
    assert "was cut short" in run.parks()
    assert run.attempts.settle("--not-done", env=run.env).code == 0 and run.rows() == [1, 2]


@pytest.mark.clusters
def test_a_commit_that_followed_the_clean_ups_rollback_parks_the_resume(trial):
    run = trial("psycopg2", PRELUDE + IS_FIRST + SHARES.format(autocommit=False))
    assert run.attempts.run(env=run.env | {"STOP": ""}).code == -2
    assert "[call-at-stop]" in run.parks() and run.rows() == [2]


def test_a_command_stands_if_the_script_handles_a_signal_and_succeeds(attempts):
    source = """
signal.signal(signal.SIGHUP, lambda *_: None)
print(subprocess.check_output(["sh", "-c", "kill -HUP $PPID; echo result"], text=True), end="")
"""
    attempts.write(PRELUDE + source)
    assert [attempts.finish() for _ in range(2)] == ["result\n"] * 2


@pytest.mark.parametrize(("trap", "code"), [("true", 0), ("trap exit HUP", 75)])
def test_a_commands_success_stands_after_a_handled_signal_that_would_have_killed_it(attempts, trap, code):
    source = f"""
import posix
signal.signal(signal.SIGHUP, lambda *_: posix.mkdir("heard"))
line = "{trap}; kill -HUP $PPID; until test -e heard; do sleep 0.01; done"
with ThreadPoolExecutor() as pool:
    job = pool.submit(subprocess.call, line, shell=True)
    while not posix.access("heard", 0):  # Python misses a signal that comes just as it begins to wait for a lock.
        posix.sched_yield()
    post(job.result())
post("more"), IS_FIRST and posix.kill(posix.getpid(), 9), post("last")
"""
    attempts.write(PRELUDE + IS_FIRST + source)
    assert attempts.run(env={"STOP": "", "LOOKAHEAD_IGNORE_VARIABLES": "STOP"}).code == -9
    assert attempts.run(env={"LOOKAHEAD_IGNORE_VARIABLES": "STOP"}).code == code
    assert attempts.notes() == ["0", "more", *["last"] * (not code)]


def test_a_command_that_ends_before_the_main_thread_can_handle_ctrl_c_was_cut_short(attempts):
    source = """
import ctypes
libc, mutex = ctypes.CDLL(None), ctypes.create_string_buffer(64)
libc.pthread_mutex_lock(mutex)
def job():
    while mutex.raw[0] != 2:  # The main thread waits for it, which no signal ends.
        pass
    code = subprocess.call(["sh", "-c", 'test "${STOP+set}" && kill -INT $PPID; exit 0'])
    libc.pthread_mutex_unlock(mutex)
    return code
with ThreadPoolExecutor() as pool:
    future = pool.submit(job)
    libc.pthread_mutex_lock(mutex)
    note(future.result()), print(signal.set_wakeup_fd(-1))
"""
    stopped(attempts, source)
    assert "was cut short" in attempts.park()
    assert attempts.settle("--not-done").stdout == "-1\n"


def test_a_command_that_ends_before_the_kernel_has_delivered_ctrl_c_was_cut_short(attempts):
    """A main thread that waits for a core is as late as one that waits for `vfork`."""
    source = """
import ctypes
libc, mutex, stack = ctypes.CDLL(None), ctypes.create_string_buffer(64), ctypes.create_string_buffer(1 << 16)
libc.pthread_mutex_lock(mutex)
def job():
    while mutex.raw[0] != 2:
        pass
    code = subprocess.call(["sh", "-c", 'test "${STOP+set}" && kill -INT $PPID; exit 0'])
    libc.pthread_mutex_unlock(mutex)
    return code
with ThreadPoolExecutor() as pool:
    future = pool.submit(job)
    if IS_FIRST:
        CLONE_VM, CLONE_VFORK = 0x100, 0x4000
        libc.clone(libc.pthread_mutex_lock, ctypes.byref(stack, 1 << 15), CLONE_VM | CLONE_VFORK, mutex)
    else:
        libc.pthread_mutex_lock(mutex)
    note(future.result())
"""
    stopped(attempts, source)
    assert "was cut short" in attempts.park()
    assert attempts.settle("--not-done").code == 0 and attempts.notes() == ["0"]


@pytest.mark.parametrize(
    ("version", "name", "is_mains", "parks"),
    [
        (4, "psycopg", False, True),
        (4, "subprocess", True, True),
        (4, "psycopg", True, False),
        (5, "psycopg", False, False),
    ],
)
def test_an_older_record_parks_if_a_stop_may_have_caused_an_outcome(version, name, is_mains, parks):
    step = trail.Step(1, 0, is_mains, trail.CROSSING, name, "", "", "", "", 0)
    past = Past(map(trail.encode, [step, trail.End(1, trail.SKIP, [])]))
    past.lacks = Lacks(version)
    check_old_record(steps := Mock(), past)
    assert steps.park_unless_allowed.called == parks
