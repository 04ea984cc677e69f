"""A signal's handler that raises during a flush must not have a block written twice."""

import pytest

SCRIPT = """
import signal, sys

class Stop(Exception):
    pass

def interrupt(*_):
    global is_armed
    if is_armed:
        is_armed = False
        raise Stop

is_armed = False
file = sys.stdout if sys.argv[1] == "-" else open("lines", sys.argv[1])
signal.signal(signal.SIGALRM, interrupt)
signal.setitimer(signal.ITIMER_REAL, 0.0003, 0.0003)
for n in range(5000):
    file.buffer.write(b"%d\\n" % n)
    try:
        is_armed = True
        file.buffer.flush()
        is_armed = False
    except Stop:
        pass
signal.setitimer(signal.ITIMER_REAL, 0)
file.flush()
"""


@pytest.mark.parametrize("mode", ["-", "w", "a"])
def test_each_line_is_written_once(scripts, mode):
    outcome = scripts.ahead(scripts.write(SCRIPT), mode)
    assert outcome.code == 0, outcome.stderr
    text = outcome.stdout if mode == "-" else (outcome.cwd / "lines").read_text()
    assert text.split() == [str(n) for n in range(5000)]
