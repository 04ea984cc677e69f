"""No lookup is answered from before the script's own write or wait, and none overtakes its own throttle.

The server answers a lookup with whether the script's first call has been answered, which an early copy comes before.
"""

import os
import time

import pytest
from support.servers import redis_server

from lookahead.chaos import database

pytestmark = pytest.mark.real_waits

HEAD = """
import fcntl, mmap, queue, select, socket, subprocess
from concurrent.futures import ThreadPoolExecutor, wait

@tool(prefetch=True, reads="store")
def read():
    return http("/state")

def status():
    return look("/state")

done = threading.Event()
done.set()
os.mkdir("store")
"""
ENDED = "(job := threading.Thread(target=int)).start(); job.join()"
# Each has what comes before the first call, and what comes after it.
CASES = {
    "an event with a timeout": ("", "done.wait(60); print(status())"),
    "a log's request": (
        "import logging.handlers; logging.root.addHandler(logging.handlers.HTTPHandler(URL[7:], '/act'))",
        "logging.warning('checked'); print(status())",
    ),
    "a read of a pipe": ("r, w = os.pipe(); os.write(w, b'.')", "os.read(r, 1); print(status())"),
    "a read of a pipe as a file": ("r, w = os.pipe(); os.write(w, b'.'); f = open(r)", "f.read(1); print(status())"),
    "a read of a socket pair": ("a, b = socket.socketpair(); a.send(b'.')", "b.recv(1); print(status())"),
    "a query of a database that another program has changed": (
        "import _sqlite3, sqlite3; db, other = sqlite3.connect('d'), _sqlite3.Connection('d')",
        "tool(writes='x')(other.executescript)('create table t (n)'); db.execute('select 1'); print(status())",
    ),
    "a file whose name needs escapes": (
        "",
        "open('Q3 r\\xe9sum\\xe9, final', 'w').close(); print(look('/state', {'in': 'Q3 r\\xe9sum\\xe9, final'}))",
    ),
    "a pool in a tool that names its reads": (
        "",
        """
@tool(prefetch=True, reads="index")
def view():
    with ThreadPoolExecutor() as pool:
        return pool.submit(status).result()

tool(writes="index")(http)("/act", 1)
print(view())
""",
    ),
    "a commit to a database that a tool opened": (
        "import sqlite3; db = tool(writes='x')(lambda: sqlite3.connect('d'))()",
        "db.execute('create table t (n)'); print(read())",
    ),
    "an unmarked request to another URL": ("", "http('/act', 1); print(status())"),
    "a lookup with the words of a model call": (
        "",
        "http('/act', 1); print(look('/state', {'variables': {'input': {'model': 'golf'}}}))",
    ),
    "a model call that names a file": (
        "",
        "http('/act', 1); print(tool(prefetch=True, quota='model')(http)('/state', {'image_url': URL + '/act'}))",
    ),
    "a side effect by GET": ("", "tool(writes='lamp')(http)('/state?turn=on'); print(status())"),
    "a connection in a tool that names its writes": (
        "",
        """
@tool(writes="other")
def save():
    socket.create_connection(("127.0.0.1", int(URL.rpartition(":")[2]))).close()

save()
print(status())
""",
    ),
    "a send on a connection that a tool has left open": (
        "sock = tool(lambda: socket.create_connection(('127.0.0.1', int(URL.rpartition(':')[2]))))()",
        "sock.sendall(b'\\r\\n'); print(status())",
    ),
    "a command in a tool that names its writes": ("", "tool(writes='other')(os.system)('true'); print(status())"),
    "a write to another name of this machine": (
        "",
        "tool(writes='other')(urllib.request.urlopen)(URL.replace('127.0.0.1', 'localhost') + '/state', b'1').read()\n"
        "print(status())",
    ),
    "a transfer by pycurl": (
        "import pycurl; (curl := pycurl.Curl()).setopt(curl.URL, URL + '/act')",
        "curl.perform_rb(); curl.close(); print(status())",
    ),
    "a transfer by pycurl's multi interface": (
        "import pycurl; transfers = pycurl.CurlMulti()",
        "transfers.perform(); print(status())",
    ),
    "a file that a tool has opened": (
        "file = tool(writes='other')(lambda: open('notes', 'w'))()",
        "file.write('text'); file.close(); print(read())",
    ),
    "a file that C code writes": (
        "import c_writer",
        "c_writer.save(b'store/a'); print(read())",
    ),
    "a file that C code writes and a lookup names": (
        "import c_writer",
        "c_writer.save(b'page.xml'); print(look('/state', 'page.xml'))",
    ),
    "a store into a mapping": (
        "file = open('cells', 'w+b', 0); file.write(b'0'); cells = mmap.mmap(file.fileno(), 0); file.close()",
        "cells[0] = 7; print(read(), status())",
    ),
    "C code that the script calls itself": ("import ctypes; act = ctypes.CDLL(None).getpid", "act(); print(status())"),
    "a connection that a package makes by ctypes": (
        "import c_writer",
        "c_writer.send(int(URL.split(':')[2])); print(status())",
    ),
    "a package's native client": ("import c_writer; c_writer.load_client()", "print(status())"),
    "a package's wait that is over at once": ("import c_writer", "c_writer.call(done.wait); print(status())"),
    "a package's queue": (
        "import c_writer; (items := queue.Queue()).put(1)",
        "c_writer.call(items.get); print(status())",
    ),
    "a short wait for a lock": ("(held := threading.Lock()).acquire()", "held.acquire(timeout=0.001); print(status())"),
    "an event that is found to be set": (
        "ThreadPoolExecutor().submit(int).result()",
        "done.is_set(); print(status())",
    ),
    "a thread that ends unawaited": (
        "import _queue; items = _queue.SimpleQueue(); job = threading.Thread(target=items.get); job.start()",
        "items.put(1)\nwhile job.is_alive(): pass\nprint(status())",
    ),
    "a job of multiprocessing's": (
        "from multiprocessing.pool import ThreadPool; job = ThreadPool(1).apply_async(int)",
        "job.get(); print(status())",
    ),
    "a queue that is done": ("items = queue.Queue()", "items.join(); print(status())"),
    "an item for a task": (
        """
async def take():
    (items := asyncio.Queue()).put_nowait(1)
    await items.get()
    return status()
""",
        "print(asyncio.run(take()))",
    ),
    "a wait for a signal": ("import signal", "signal.sigtimedwait([signal.SIGUSR1], 0.001); print(status())"),
    "a poll object": ("poller = select.poll()", "poller.poll(1); print(status())"),
    "an epoll object": (
        "",
        "with select.epoll() as poller: poller.poll(timeout=0.001)\n"
        "assert poller.closed and isinstance(poller, select.epoll); print(status())",
    ),
    "a package's brief connection through cffi": (
        "import c_writer; c_writer.declare('int connect(int, char *, int);')",
        "print(status())",
    ),
    "the script's own use of cffi": ("import cffi; libc = cffi.FFI().dlopen(None)", "print(status())"),
    "an event that is set already": ("", "done.wait(); print(status())"),
    "a lock that is free": ("lock = open(__file__)", "fcntl.flock(lock, fcntl.LOCK_SH); print(status())"),
    "a short wait for an event": ("", "threading.Event().wait(0.001); print(status())"),
    "a short select": ("stop, _ = os.pipe()", "select.select([stop], [], [], 0.001); print(status())"),
    "a selector": ("import selectors", "selectors.DefaultSelector().select(0.001); print(status())"),
    "an item from another thread": (
        "items = queue.Queue(); threading.Thread(target=items.put, args=[1]).start()",
        "items.get(timeout=60); print(status())",
    ),
    "a simple queue's item from a thread that goes on": (
        "items = queue.SimpleQueue(); items.put(1)\n"
        "threading.Thread(target=threading.Event().wait, daemon=True).start()",
        "items.get(); print(status())",
    ),
    "a short sleep in a task": (
        """
async def rest():
    await asyncio.gather(asyncio.sleep(0.001))
    return status()
""",
        "print(asyncio.run(rest()))",
    ),
    "a thread that has ended": (ENDED, "job.join(); print(status())"),
    "a join with a timeout": (ENDED, "job.join(60); print(status())"),
    "a condition that holds": ("", "with (met := threading.Condition()): met.wait_for(object)\nprint(status())"),
    "a condition with a timeout": ("", "with (it := threading.Condition()): it.wait_for(object, 9)\nprint(status())"),
    "a short wait for a condition": ("", "with (met := threading.Condition()): met.wait(0)\nprint(status())"),
    "a barrier": ("", "threading.Barrier(1).wait(60); print(status())"),
    "a pool's job": ("", "wait([ThreadPoolExecutor().submit(int)]); print(status())"),
    "a wait before a pool's lookups": ("", "done.wait(); print(ThreadPoolExecutor().submit(status).result())"),
    "a wait in a tool that names its writes": (
        "held = threading.Lock(); held.acquire()",
        "tool(writes='other')(lambda: held.acquire(timeout=0.2))(); print(status())",
    ),
    "a wait between two reads of a response": (
        "held = threading.Lock(); held.acquire()",
        "page = tool(prefetch=True, quota='model')(urllib.request.urlopen)(URL + '/stream', b'1')\n"
        "held.acquire(timeout=0.2); page.read(); print(status())",
    ),
    "a wait at the end of a tool that may start early": (
        "held = threading.Lock(); held.acquire()",
        "tool(prefetch=True)(lambda: (http('/page'), held.acquire(timeout=0.2)))(); print(status())",
    ),
}
SAVE = """
import ctypes, glob, importlib.util, os, shutil, socket, struct
libc = ctypes.CDLL(None)

def save(path):
    libc.close(libc.creat(path, 0o600))

def send(port):
    fd = libc.socket(socket.AF_INET, socket.SOCK_STREAM, 0)
    libc.connect(fd, struct.pack("=H", socket.AF_INET) + struct.pack("!H4B8x", port, 127, 0, 0, 1), 16)
    libc.close(fd)

def load_client():
    folder = os.path.dirname(importlib.util.find_spec("uvloop").origin)  # Its library imports `connect`.
    ctypes.CDLL(shutil.copy(glob.glob(folder + "/loop*.so")[0], os.path.dirname(__file__) + "/client.so"))

def declare(functions):
    import cffi
    (ffi := cffi.FFI()).cdef(functions)
    return ffi.dlopen(None)

def call(function):
    return function()
"""


@pytest.mark.parametrize("case", CASES)
def test_a_lookup_is_not_answered_from_before(world, scripts, case):
    library = scripts.write(SAVE, "site-packages/c_writer.py").parent
    world.answer = lambda request: request.path == "/state" and world.state.get("first", "too early")
    before, after = CASES[case]
    printed = world.run(f"sys.path.append({str(library)!r}){HEAD}{before}\nask('first')\n{after}")
    assert set(printed.split()) == {"answered"}


def test_a_lookup_sees_a_database_write_in_a_tool_that_names_other_writes(world, tmp_path):
    with redis_server(tmp_path) as store:
        world.answer = lambda request: request.path == "/state" and (store.get("key") or b"too early").decode()
        printed = world.run(f"""
            import redis
            save = tool(writes="other")(redis.Redis("127.0.0.1", {store.port}).set)
            save("key", ask("first"))
            print(look("/state"))
        """)
    assert printed == "<first>\n"


FENCED_WRITES = {
    "a pipeline": "db = psycopg.connect(DSN)\nask('first')\nwith db.pipeline(): db.execute('select 1')",
    "a cursor that passes no hook": """
class Cursor(psycopg2.extensions.cursor):
    def execute(self, text):
        psycopg2.extensions.cursor.execute(self, text)

cursor = psycopg2.connect(DSN).cursor(cursor_factory=Cursor)
ask("first")
cursor.execute("select 1")
""",
}


@pytest.mark.parametrize("case", FENCED_WRITES)
def test_a_lookup_is_not_older_than_a_drivers_unrecorded_call(world, case):
    world.answer = lambda request: request.path == "/state" and world.state.get("first", "too early")
    with database.serving("127.0.0.1") as conninfo:
        head = f"import psycopg, psycopg2\nDSN = {conninfo!r}\n"
        assert world.run(f"{head}{FENCED_WRITES[case]}\nprint(look('/state'))") == "answered\n"


@pytest.mark.parametrize(
    "poll",
    [
        "client.connection_pool.get_connection().send_command('ping')",
        "client.get('done')",
        "tool(prefetch=True)(client.get)('done')",
        "tool(writes='a')(client.get)('b')",
    ],
)
def test_a_lookup_is_not_older_than_a_read_of_a_database_before_it(world, tmp_path, poll):
    with redis_server(tmp_path) as store:
        world.answer = lambda request: request.path == "/state" and world.state.get("first", "too early")
        head = f"import redis\n(client := redis.Redis('127.0.0.1', {store.port})).ping()\n"
        assert world.run(f"{head}ask('first')\n{poll}\nprint(look('/state'))") == "answered\n"


@pytest.mark.no_stalls
def test_polls_with_no_wait_between_them_go_in_order(world):
    world.run("""
        ask("first")
        for _ in range(12):
            if look("/job") == "</job>":
                break
    """)
    assert len(world.sent("/job")) == 1


THROTTLES = {
    "a pool's size": "with ThreadPoolExecutor(2) as pool:\n    list(pool.map(search, 'abcdef'))",
    "a semaphore": """
async def one(gate, word):
    async with gate:
        return await asyncio.to_thread(search, word)

async def main():
    gate = asyncio.Semaphore(2)
    await asyncio.gather(*[one(gate, word) for word in "abcdef"])

asyncio.run(main())
""",
    **{
        f"a {kind} among threads": f"""
def one(word, gate=threading.{kind}()):
    with gate:
        return search(word)

with ThreadPoolExecutor() as pool:
    list(pool.map(one, "abcdef"))
"""
        for kind in ("Lock", "Semaphore")
    },
    **{
        f"a limiter's {method} in a side effect": f"""
class Limiter:
    def {method}(self):
        time.sleep(0.2)

limiter = Limiter()
rest = tool(writes="index")(lambda own: {owner}.{method}())
for word in "abc":
    rest(limiter)
    search(word)
"""
        for owner, method in (("limiter", "pause"), ("own", "wait"))
    },
    "a side effect that polls": """
@tool(writes="index")
def index(word):
    while True:
        if http("/act", word):
            return
        time.sleep(1)

for word in "abcdef":
    index(word)
    search(word)
""",
    "a bucket that is charged with each answer": """
class Bucket:
    free = 0

    def spend(self, text):
        self.free = max(self.free, time.monotonic()) + len(text) / 20
        while time.monotonic() < self.free:
            time.sleep(0.05)

bucket = Bucket()
for word in "abcdef":
    bucket.spend(first + word)
    search(word)
""",
}


@pytest.mark.parametrize("case", THROTTLES)
def test_guesses_do_not_get_round_the_scripts_own_throttle(world, case):
    early = []
    world.answer = lambda request: request.path == "/search" and not world.state and early.append(request.body)
    head = "search = lambda word: look('/search', word)\nfirst = ask('first')\n"
    world.run(HEAD + head + THROTTLES[case])
    assert early == []


def test_no_lookup_is_sent_while_the_side_effect_in_which_the_snapshot_was_taken_sleeps(world):
    source = """
        @tool
        def rest():
            time.sleep(2)
            http("/act")

        rest(), look("/search"), ask("first")
    """
    world.run(source, held=False)
    assert next(one.path for one in world.log if one.path != "/ask") == "/act"


def test_a_package_that_only_computes_is_no_client_wherever_it_is_installed(scripts):
    folder = scripts.write(SAVE, "vendor/PIL/c_writer.py").parent
    script = scripts.write(f"""
        import sys
        from lookahead.script.ordering import native_clients
        sys.path.insert(0, {str(folder.parent)!r})
        sys.path.append({str(folder)!r})
        import c_writer
        c_writer.load_client()
        print(native_clients.unwatched())
    """)
    assert scripts.plain(script).stdout == "None\n"


IN_TASKS = """
import httpx
client = httpx.AsyncClient(timeout=None)

async def get(path):
    return (await client.get(URL + path)).json()
"""


def test_the_lookups_of_new_tasks_wait_for_what_their_parent_has_awaited(world):
    world.answer = lambda request: request.path == "/state" and world.state.get("first", "too early")
    world.awaits = lambda: world.sent("/state")
    source = """
async def main():
    done.wait()
    ask("first")
    done.wait()
    print(*await asyncio.gather(get("/state"), get("/state")))

asyncio.run(main())
"""
    assert world.run(HEAD + IN_TASKS + source, options=["--prefetch", "GET */state"]) == "answered answered\n"


@pytest.mark.no_stalls
def test_the_time_that_an_async_tools_request_takes_is_no_wait(world):
    world.awaits = lambda: world.sent("/page")
    source = """
async def main():
    ask("first")
    await tool(prefetch=True)(get)("/stream"), await tool(prefetch=True)(get)("/page")

asyncio.run(main())
"""
    world.answer = lambda request: request.path == "/stream" and time.sleep(11)
    patient = "from lookahead.script.ordering import waits\nwaits._BLOCKED = waits._BUSY = 10"  # The request is longer.
    world.run(patient + IN_TASKS + source)
    assert len(world.sent("/page")) == 1


ELSEWHERE = """
import _thread
def elsewhere(*steps):
    # The runtime does not follow such a thread, so only the lock tells of it.
    (over := _thread.allocate_lock()).acquire()
    _thread.start_new_thread(lambda: ([step() for step in steps], over.release()), ())
    over.acquire()
"""
UNFORESEEN = {
    "a lock as a signal": ("(held := threading.Lock()).acquire(); elsewhere(held.release)", "with held: pass"),
    "a lock that was held": ("held = threading.RLock(); elsewhere(held.acquire, held.release)", "with held: pass"),
    "a semaphore as a signal": ("held = threading.Semaphore(0); elsewhere(held.release)", "with held: pass"),
    "a timeout in a task": (
        "async def rest():\n    await asyncio.wait([asyncio.get_running_loop().create_future()], timeout=0.001)",
        "asyncio.run(rest())",
    ),
}


@pytest.mark.parametrize("case", UNFORESEEN)
def test_a_lookup_that_was_sent_before_a_wait_is_asked_again(world, case):
    world.answer = lambda request: request.path == "/state" and world.state.get("first", "too early")
    world.awaits = lambda: world.sent("/state")
    before, wait = UNFORESEEN[case]
    assert world.run(f"{ELSEWHERE}{before}\nask('first')\n{wait}\nprint(look('/state'))") == "answered\n"


@pytest.mark.parametrize("quota", [None, "model"])
@pytest.mark.no_stalls
def test_a_resume_keeps_no_read_that_the_script_had_not_reached(world, quota):
    def answer(request):
        if request.body == "review answered" and not world.state.get("has crashed"):
            world.state["has crashed"] = True
            os.kill(int(os.readlink(world.folder / "pid")), 9)
        return (request.path == "/state" or request.body == "first") and world.state.get("first", "too early")

    world.answer = answer
    world.awaits = lambda: any(request.body == "too early" for request in world.log)
    source = f"""
        import posix
        pid, notes = os.getpid(), open("notes.txt", "a")
        if os.environ.get("CRASH"):
            posix.symlink(str(pid), "pid")
        print(ask("first"), file=notes, flush=True)
        ask("review answered" * (os.getpid() == pid))  # Only the script itself asks this.
        print(ask(tool(prefetch=True, quota={quota!r}, reads='notes.txt')(http)('/state')))
    """
    assert world.run(source, crashes=True, options=["--run-id", "r"]) == "<answered>\n"


def test_a_pipe_whose_reads_are_watched_lives_as_long_as_under_python(world):
    source = """
        r, w = os.pipe()
        os.write(w, b"word"), ask("first")
        print(open(r, "rb", 0).read(4), os.path.exists(f"/dev/fd/{r}"))
    """
    assert world.same(source) == "b'word' False\n"
