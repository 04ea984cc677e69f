"""Resumes that park or wait for no good reason. Each test fails until its bug is gone."""

import pytest

from .test_files_still_open import crashed, known

ATTACHED = """
import sqlite3
db = sqlite3.connect(":memory:")
db.execute("attach 'rows.db' as disk"), db.execute("create table disk.t (n)"), tool(note)(1), crash()
"""
RENAMED = """
os.mkdir("a"), print(1, file=(file := open("a/log", "w")), flush=True), tool(note)(1)
os.rename("a", "b"), tool(note)(2), crash()
"""
IN_A_FUNCTION = """
import sqlite3
from agent_tools import ask
db = sqlite3.connect("rows.db", isolation_level=None)
db.create_function("ask", 1, lambda prompt: (ask(prompt), crash())[0])
db.execute("create table t (answer)"), db.execute("insert into t values (ask('why'))")
"""


@known("replay cannot prove that it would leave the file as it is")
@pytest.mark.parametrize("source", [ATTACHED, RENAMED, IN_A_FUNCTION], ids=["attached", "renamed", "in a function"])
def test_a_killed_script_that_alone_changes_its_files_resumes_unaided(attempts, source):
    crashed(attempts, source)
    attempts.finish()


@pytest.mark.xfail(raises=AssertionError, reason="replay counts a queue's puts, but not whose each was")
def test_batches_from_a_bounded_queue_with_blocked_producers_are_as_they_were(attempts):
    source = """
import queue
items, left = queue.Queue(2), 24
for name in "abcd":
    threading.Thread(target=lambda name: [items.put((name, n)) for n in range(6)], args=name, daemon=True).start()
while left:
    batch = [items.get()]
    while not items.empty():
        batch.append(items.get_nowait())
    tool(note)(batch)
    left -= len(batch)
crash()
"""
    crashed(attempts, source)
    attempts.finish()


@pytest.mark.xfail(raises=AssertionError, reason="a thread's sleeps are made again, and replay keeps their order")
def test_a_resume_does_not_sleep_through_a_heartbeats_ticks_again(attempts):
    source = """
ticks, sleeps = [], []

def beat():
    sys.setprofile(lambda _, event, called: event == "c_call" and called.__name__ == "sleep" and sleeps.append(1))
    while True:
        time.sleep(0.02), ticks.append(1)

@tool
def work():
    while len(ticks) < 40:
        time.sleep(0.02)

threading.Thread(target=beat, daemon=True).start()
work(), tool(note)(1), crash(), os.write(2, b"%d" % len(sleeps))
"""
    crashed(attempts, source)
    assert int(attempts.run().stderr) < 20


SPINS = """
import resource
resource.setrlimit(resource.RLIMIT_CPU, (12, 12))
look, done = tool(prefetch=True)(lambda: time.sleep(0.1)), []
def first():
    "CRASH" in os.environ and look()
def second():
    done.append(tool(note)(1))
for work in first, second:
    {}
        pass
crash()
"""
THREAD = (
    "(thread := threading.Thread(target=work)).start()\n    while thread.is_alive() if work is first else not done:"
)
ALIVE = (
    "threading.Thread(target=lambda: (work(), ended.set(), threading.Event().wait()), daemon=True).start()\n"
    "    ended.wait()\n    while work is second and not done:"
)


def test_a_spin_does_not_keep_replay_waiting_for_a_thread_that_has_ended(attempts):
    crashed(attempts, SPINS.format(THREAD))
    assert attempts.run().code in (0, 75)


@pytest.mark.xfail(
    raises=AssertionError, strict=False, reason="a spin counts as computing, unless it gets under a quarter of a core"
)
def test_nor_for_one_that_lives_on_and_never_comes(attempts):
    crashed(attempts, "ended = threading.Event()" + SPINS.format(ALIVE))
    assert attempts.run().code in (0, 75)


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="a second interrupt comes, unless the two merge")
def test_a_timers_interrupt_main_comes_once_on_a_resume(attempts):
    source = """
import _thread
signal.signal(signal.SIGINT, signal.default_int_handler)
timer = threading.Timer(1, _thread.interrupt_main)
try:
    timer.start()
    for _ in range(3000):
        time.sleep(0.01)
except KeyboardInterrupt:
    print("late")
timer.join(), tool(note)(1), crash()
"""
    attempts.write("import threading, time" + source)
    assert attempts.run(env={"CRASH": ""}).code == -9
    assert attempts.finish() == "late\n"
