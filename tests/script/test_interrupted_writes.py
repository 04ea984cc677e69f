"""A signal's handler that raises during a flush must not have a block written twice."""

from functools import partial
from pathlib import Path

import pytest

from lookahead.process.raw_writes import RawWrites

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


@pytest.fixture
def file(tmp_path):
    """Its first write is interrupted just after the system call."""
    with open(tmp_path / "file", "wb", 64) as buffer:
        writes, errors = RawWrites(buffer), [KeyboardInterrupt]

        def hooks(data):
            count = writes.write(data)
            if errors:
                raise errors.pop()
            return count

        buffer.raw.write = partial(writes.through, hooks)
        yield buffer


@pytest.mark.quick
def test_a_block_that_went_past_the_buffer_can_be_written_again(file):
    with pytest.raises(KeyboardInterrupt):
        file.write(block := bytes(65))
    file.seek(0), file.truncate(), file.write(block), file.flush()
    assert Path(file.name).read_bytes() == block


@pytest.mark.quick
def test_the_position_counts_an_interrupted_block_once(file):
    file.write(block := bytes(64))
    with pytest.raises(KeyboardInterrupt):
        file.flush()
    assert file.tell() == 64
    file.write(block), file.flush()
    assert file.tell() == Path(file.name).stat().st_size == 128
