"""Lanes run the script's own code, and the script must find nothing of that in what it shares with them."""

import pytest
from early.test_lanes import model

__all__ = ["model"]

LIBRARY = """
import ctypes, dbm.dumb, fcntl, logging, mmap, multiprocessing, shelve, signal, socket, sys

def main():
    {before}
    for n, item in enumerate(items()):
        ask(item)
        print({each})
"""

SHARED = {
    "anonymous memory": ("m = mmap.mmap(-1, 64)", "m[:16], m.write(b'x')"),
    "a mapped file": (
        "f = open('m.txt', 'w+b', 0); f.write(b'.' * 16); m = mmap.mmap(f.fileno(), 0)",
        "m[:], m.write(b'x')",
    ),
    "a shared array": ("a = multiprocessing.Array('i', 9)", "a[:], a.__setitem__(n, 1)"),
    "a semaphore": ("s = multiprocessing.Semaphore(0)", "s.release(), s.get_value()"),
    "a file in memory": ("fd = ctypes.CDLL(None).memfd_create(b'm', 1)", "os.write(fd, b'x'), os.pread(fd, 99, 0)"),
    "an offset": ("Path('in').write_text('abcdefghijk'); fd = os.open('in', os.O_RDONLY)", "os.read(fd, 1)"),
    "a pipe": ("r, w = os.pipe()", "os.write(w, b'x'), n == 8 and os.read(r, 99)"),
    "a socket": ("a, b = socket.socketpair()", "os.write(a.fileno(), b'x'), n == 8 and b.recv(99)"),
    "a counter": ("fd = os.eventfd(0)", "os.eventfd_write(fd, 1), n == 8 and os.eventfd_read(fd)"),
    "a signal": ("pid = os.getpid(); signal.signal(10, lambda *_: print('got'))", "n > 6 and os.kill(pid, 10)"),
    "children": ("signal.signal(signal.SIGCHLD, lambda *_: print('child'))", "multiprocessing.active_children()"),
    "fork handlers": ("os.register_at_fork(before=lambda: print('fork'), after_in_child=lambda: act('fork'))", "n"),
    "a log": ("logging.basicConfig(filename='log.txt')", "logging.error(item), os.write(2, b'.')"),
    "native calls": ("c = ctypes.CDLL(None)", "c.mkdir(item.encode(), 0o700), c.symlink(b'.', b'link %d' % n)"),
    "a lock": ("f = open('lock', 'w')", "fcntl.flock(f, fcntl.LOCK_EX | fcntl.LOCK_NB), fcntl.flock(f, fcntl.LOCK_UN)"),
    "a shelf": ("s = shelve.Shelf(dbm.dumb.open('s'))", "sorted(s), s.update({item: n}), s.sync()"),
    "a write-ahead log": (
        "db = sqlite3.connect('d'); db.executescript('pragma journal_mode=wal; create table t (n)')",
        "db.execute('insert into t values (1)').rowcount, db.commit(), db.execute('select * from t').fetchall()",
    ),
}


@pytest.mark.parametrize("name", SHARED)
def test_lanes_leave_no_trace_in(model, name):
    before, each = SHARED[name]
    extra = model.compare(LIBRARY.format(before=before, each=each), held=None)
    assert all(prompt.startswith("item") for prompt in extra)
