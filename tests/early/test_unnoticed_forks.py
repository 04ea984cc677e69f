"""A snapshot runs none of the script's handlers or finalizers, and takes none of its locks, input or signals."""

import pytest

LOCKED = """
import fcntl, mmap
with open("index", "w") as file:
    file.write("content")
with open("index") as file:
    fcntl.flock(file, fcntl.LOCK_SH)
    view = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS)
ask("first")
print(view[:])
view.close()
with open("index") as file:
    fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
"""
CASES = {
    "fork handlers": """
def note():
    with open("forked", "a") as file:
        file.write("yes")

os.register_at_fork(before=note, after_in_parent=note, after_in_child=note)
ask("first")
print(os.path.exists("forked"))
""",
    "another thread's locals": """
import tempfile
from concurrent.futures import ThreadPoolExecutor
mine = threading.local()

def make():
    mine.folder = tempfile.TemporaryDirectory(dir=".")
    return mine.folder.name

pool = ThreadPoolExecutor(1)
name = pool.submit(make).result()
ask("first")
print(os.path.isdir(name))
""",
    "an error that another thread is handling": """
import queue, tempfile
names, done = queue.Queue(), threading.Event()

def handle():
    try:
        raise ValueError(tempfile.TemporaryDirectory(dir="."))
    except ValueError:
        names.put(sys.exception().args[0].name), done.wait()

threading.Thread(target=handle).start()
name = names.get()
ask("first")
print(os.path.isdir(name)), done.set()
""",
    "a thread that waits for any child": """
import subprocess
worker = subprocess.Popen(["sleep", "600"])
(reaper := threading.Thread(target=lambda: print(os.wait()[0] == worker.pid))).start()
ask("first")
os.kill(worker.pid, 9), reaper.join()
""",
    "a lock that a read-only mapping holds": LOCKED.replace("ACCESS", "ACCESS_READ"),
    "a lock that a private mapping holds": LOCKED.replace("ACCESS", "ACCESS_COPY"),
    "a lock that a mapping holds with no descriptor": """
import ctypes, fcntl, mmap
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
with open("index", "w") as file:
    file.write("content")
with open("index") as file:
    fcntl.flock(file, fcntl.LOCK_SH)
    address = libc.mmap(None, 7, mmap.PROT_READ, mmap.MAP_SHARED, file.fileno(), 0)
ask("first")
libc.munmap(ctypes.c_void_p(address), 7)
with open("index") as file:
    fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
""",
    "SIGCHLD": """
import signal, subprocess
heard = []
signal.signal(signal.SIGCHLD, lambda *_: heard.append(True))
worker = subprocess.Popen(["sleep", "600"])
ask("first")
print(heard)
worker.kill(), worker.wait()
""",
    "SIGCHLD, while it is blocked": """
import signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGCHLD])
ask("first")
print(signal.sigpending())
""",
    "a named pipe that C code reads": """
import ctypes
libc = ctypes.CDLL(None)
os.mkfifo("pipe")
held = os.open("pipe", os.O_RDWR)
os.write(held, b"a document")
ask("first")
fd = libc.open(b"pipe", os.O_NONBLOCK)
print(libc.read(fd, ctypes.create_string_buffer(99), 99))
""",
    "a thread inside OpenBLAS": """
import numpy, os
vars(os).pop("pidfd_open", None)  # Some builds of Python lack it.
matrix, stop = numpy.ones((400, 400)), []

def multiply():
    while not stop:
        matrix @ matrix

threading.Thread(target=multiply).start()
print(ask("first"))
stop.append(True)
""",
}


HELD = """
import ctypes, threading, time
libc, mutex, lock = ctypes.CDLL(None), ctypes.create_string_buffer(64), threading.Lock()

def hold(release):
    libc.pthread_mutex_lock(mutex), lock.acquire()
    while not release():
        time.sleep(0.01)
    libc.pthread_mutex_unlock(mutex), lock.release()

def use():
    USE
"""


@pytest.mark.parametrize("use", ["with lock: pass", "libc.pthread_mutex_lock(mutex), libc.pthread_mutex_unlock(mutex)"])
def test_a_snapshot_that_is_stuck_on_another_threads_lock_is_replaced(world, scripts, use):
    library = scripts.write(HELD.replace("USE", use), "site-packages/held.py").parent
    world.run(f"""
        sys.path.append({str(library)!r})
        import held
        from lookahead.core import marks
        runtime = marks.runtime
        is_over = lambda: runtime is None or (runtime.liaison.shadowed and not runtime.steps.quiet.threads)
        threading.Thread(target=held.hold, args=[is_over]).start()
        while runtime and not held.lock.locked():
            pass
        ask("first")
        held.use()
    """)


def test_a_snapshot_that_needs_a_module_which_another_thread_was_importing_is_replaced(world):
    world.run("""
        import importlib.machinery
        from lookahead.core import marks
        runtime, has_begun = marks.runtime, []

        class Slow:
            def create_module(self, spec):
                has_begun.append(True)
                while not (runtime.liaison.shadowed and not runtime.steps.quiet.threads):
                    time.sleep(0.01)
                raise ImportError

            def exec_module(self, module):
                pass

            def find_spec(self, name, path, target):
                if name == "greenlet" and not has_begun:
                    return importlib.machinery.ModuleSpec(name, self)

        def load():
            try:
                import greenlet
            except ImportError:
                pass

        sys.modules.pop("greenlet", None), sys.meta_path.insert(0, Slow())
        threading.Thread(target=load).start()
        while not has_begun:
            pass
        ask("first")
    """)


def test_an_open_in_a_pass_does_not_fail_because_its_snapshot_is_slow_to_allow_it(world, scripts):
    """C code does not try again after a signal, whether it lists a folder or loads an extension."""
    source = "import os\nCOUNT = sum(len(os.listdir(os.path.dirname(__file__))) for _ in range(6))"
    library = scripts.write(source, "site-packages/lister.py").parent
    world.run(f"""
        from lookahead.process.threads import poll
        from lookahead.shadow.processes import doorkeeper
        sys.path.append({str(library)!r})

        def slowly(thread, folder, address, look=doorkeeper._leads_to_stream):
            memory = doorkeeper.posix.open(f"/proc/{{thread}}/mem", os.O_RDONLY)
            if doorkeeper.posix.pread(memory, 4096, address).partition(b"\\0")[0] == {bytes(library)!r}:
                poll().poll(600)
            doorkeeper.posix.close(memory)
            return look(thread, folder, address)

        doorkeeper._leads_to_stream = slowly
        ask("first")
        import lister
    """)


def test_a_future_that_cannot_be_hashed_works(world):
    world.same("""
        from concurrent.futures import Future

        class Job(Future):
            __hash__ = None

        (job := Job()).set_result(ask("first"))
        print(job.result())
    """)


@pytest.mark.parametrize("case", CASES)
def test_a_snapshot_leaves_no_trace(world, case):
    world.same(CASES[case])


def test_an_audit_hook_hears_no_fork(world):
    hook = "sys.addaudithook(lambda event, args: event == 'os.fork' and print(event))\n"
    world.same(hook + "ask('first'), look('/stream'), look('/stream')", held=False)


@pytest.mark.parametrize("given", ["{'path': 'pipe'}", "['file://' + os.path.abspath('pipe')]"])
def test_a_package_is_not_given_a_named_pipe_in_another_form(world, scripts, given):
    source = """
        import ctypes
        libc = ctypes.CDLL(None)

        def read(given):
            (path,) = given.values() if type(given) is dict else given
            fd = libc.open(path.removeprefix("file://").encode(), 2048)
            return libc.read(fd, ctypes.create_string_buffer(99), 99)
    """
    head = f"sys.path.append({str(scripts.write(source, 'site-packages/reader.py').parent)!r})\nimport reader\n"
    head += "os.mkfifo('pipe')\nos.write(os.open('pipe', os.O_RDWR), b'text')\n"
    world.same(f"{head}ask('first')\nprint(reader.read({given}))")


@pytest.mark.parametrize("kind", ["profile", "trace"])
def test_a_profilers_hook_is_not_called_in_a_snapshot(world, kind):
    world.awaits = lambda: world.sent("/page")
    world.same(f"""
        def hook(*_, me=os.getpid()):
            if os.getpid() != me:
                open("seen", "w").close()
            return hook

        sys.set{kind}(hook)
        ask("first"), look("/page")
        print(os.path.exists("seen"), sys.get{kind}() is hook)
    """)
