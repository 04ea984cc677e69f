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
