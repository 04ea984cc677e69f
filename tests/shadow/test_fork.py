"""A snapshot's fork swallows no signal that another thread takes, and runs no finalizer."""

import pytest

SCRIPT = """
import _thread, functools, os, signal, sys
from lookahead.shadow.processes import fork

def time_out(*_):
    raise TimeoutError

def handler():
    released.append(True)

released, number = [], getattr(signal, sys.argv[1])
signal.signal(signal.SIGINT, signal.default_int_handler)
signal.signal(signal.SIGALRM, time_out)
os.register_at_fork(after_in_parent=functools.partial(_thread.interrupt_main, number))
os.register_at_fork(after_in_parent=handler)
fork._become_snapshot = lambda *_: os._exit(0)
try:
    fork.snapshot("nowhere 1e9", None)
except BaseException as error:
    print(type(error).__name__, released or sys.version_info >= (3, 13) and [True])
"""


@pytest.mark.parametrize(("name", "error"), [("SIGINT", "KeyboardInterrupt"), ("SIGALRM", "TimeoutError")])
def test_a_fork_handler_does_not_swallow_it(scripts, name, error):
    outcome = scripts.plain(scripts.write(SCRIPT), name)
    assert (outcome.stdout, outcome.stderr) == (f"{error} [True]\n", "")


GARBAGE = """
import gc, os
from lookahead.shadow.processes import fork

class Receipt:
    def __del__(self):
        os.write(1, b"sent\\n")

def become(*_):
    [[] for _ in range(100_000)]
    os._exit(0)

fork._become_snapshot = become
gc.collect()
receipt = Receipt()
receipt.itself = receipt
del receipt
fork.snapshot("nowhere 1e9", None)
print(gc.isenabled(), gc.collect() and "collected")
"""


def test_a_snapshot_does_not_finalize_the_scripts_garbage(scripts):
    assert scripts.plain(scripts.write(GARBAGE)).stdout == "sent\nTrue collected\n"


STUCK = """
import os, signal, sys, threading, types
from lookahead.shadow.processes import fork, forking, snapshot

(lock := threading.Lock()).acquire()
signal.signal(signal.SIGALRM, print)
forking._PATIENCE, snapshot.serve = 0.5, lambda *_: lock.acquire()
fork.connect = lambda *_: 0
fork._cut_descriptors = dict  # So a fork holds the output open for as long as it lives.
fork.snapshot("nowhere 1e9", types.SimpleNamespace(detach=lock.acquire if sys.argv[1] == "first" else int))
"""


@pytest.mark.parametrize("which", ["first", "second"])
def test_a_fork_that_is_stuck_on_a_lock_ends(scripts, which):
    assert scripts.plain(scripts.write(STUCK), which).code == 0


LEARNS = """
import sys, threading
from lookahead.shadow.processes import nursery
from lookahead.shadow.processes.protocol import Facts, Renew

has_begun, may_end = threading.Event(), threading.Event()
(importer := threading.Thread(target=__import__, args=["slow"])).start(), has_begun.wait()
for _ in range(2):
    nursery._learn(Renew(Facts.none(), (), ("outer",)))
    print("outer" in sys.modules), may_end.set(), importer.join()
"""


def test_a_snapshot_does_not_wait_for_an_import_that_another_thread_had_begun(scripts):
    scripts.write("from __main__ import has_begun, may_end\nhas_begun.set(), may_end.wait()", "slow.py")
    scripts.write("import slow", "outer.py")
    assert scripts.plain(scripts.write(LEARNS)).stdout == "False\nTrue\n"
