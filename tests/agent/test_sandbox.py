"""Whatever the shadow runs into, nothing of it reaches the world. The calls after it show that it got that far."""

import pytest
from support.waves import check_waves

SETUP = """
import ctypes, mmap, os, signal, socket, subprocess
from wave_tools import ask_fixed as ask

libc = ctypes.CDLL(None)
shared, (source, sink), (near, far) = mmap.mmap(-1, 4), os.pipe(), socket.socketpair()
signals, pid = [], os.getpid()
signal.signal(signal.SIGUSR1, lambda *_: signals.append(1))
os.mkdir("kept")
with open("data", "w") as file:
    file.write("abc")
data, log = os.open("data", os.O_RDONLY), os.open("log", os.O_WRONLY | os.O_CREAT)
os.set_blocking(source, False)
os.write(sink, b"x")
if (ask("go on?", "") or None) is not None:
    {act}
    ask("reached")
print(sorted(os.listdir()), os.path.getsize("log"), os.read(data, 9), shared[:], os.read(source, 9), signals)
near.send(b"y")
print(far.recv(9))
"""


@pytest.mark.parametrize(
    "act",
    [
        "open('new', 'w').write('x')",
        "libc.creat(b'new', 0o600), libc.open(b'newer', os.O_CREAT, 0o600)",
        "libc.rmdir(b'kept'), libc.unlink(b'data')",
        "os.write(log, b'x'), os.write(sink, b'x'), os.write(1, b'x')",
        "os.read(data, 2), os.read(source, 1)",
        "libc.write(near.fileno(), b'x', 1), libc.shutdown(near.fileno(), 2)",
        "shared.write(b'oops')",
        "libc.kill(pid, signal.SIGUSR1)",
        "subprocess.run(['touch', 'new'])",
        "libc.system(b'touch new')",
    ],
)
def test_an_arm_that_is_not_taken_leaves_no_trace(scripts, act):
    check_waves(scripts, SETUP.format(act=act), [2], wasted=1)
