"""A resume takes the order that threads and tasks took. Each script prints what it has gathered, and crashes."""

import random
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

PRELUDE = """
import asyncio, ctypes, datetime, httpx, logging, queue, select, selectors, subprocess, threading, uuid
from concurrent.futures import ThreadPoolExecutor

FIRST, URL, seen = "CRASH" in os.environ, os.environ["URL"], []
gates = [threading.Event() for _ in range(3)]

def side_by_side(*jobs):
    threads = [threading.Thread(target=job) for job in jobs]
    [thread.start() for thread in threads], [thread.join() for thread in threads]

def stand_still():
    "For longer than replay's patience. Then the other threads have a moment to notice."
    ctypes.PyDLL(None).usleep(3_200_000), ctypes.CDLL(None).usleep(700_000)

async def with_client(work):
    async with httpx.AsyncClient(timeout=None) as client:
        await work(client)
"""
END = """
print(seen, flush=True)
tool(os.getpid)()
crash()
"""
SCRIPTS = {
    "tasks whose answers come together": """
async def one(client, n):
    await client.get(f"{URL}/together/20/{n}")
    seen.append(n)
asyncio.run(with_client(lambda client: asyncio.gather(*(one(client, n) for n in range(20)))))
""",
    "threads in a process that stands still on replay": """
def early():
    FIRST or (ctypes.CDLL(None).usleep(200_000), stand_still())
    seen.append(tool(abs)(1)), gates[0].set()
def late():
    FIRST and gates[0].wait()
    seen.append(tool(abs)(2))
side_by_side(early, late)
""",
    "batches from a queue, in a process that stands still on replay": """
items = queue.Queue()
def write():
    FIRST or (ctypes.CDLL(None).usleep(200_000), stand_still())
    seen.append([items.get(), items.qsize()]), gates[0].set()
def put():
    items.put(0), FIRST and gates[0].wait(), items.put(1)
side_by_side(write, put)
""",
    "tools that are cancelled as they wait to return, behind the winner": """
@tool(prefetch=True)
async def racer(n, go):
    await go.wait()
    return n
async def main():
    for _ in range(3):
        go = asyncio.Event()
        tasks = [asyncio.create_task(racer(n, go)) for n in range(3)]
        await asyncio.sleep(0.01), go.set()
        done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        [task.cancel() for task in tasks]
        seen.append([len(done), *map(repr, await asyncio.gather(*tasks, return_exceptions=True))])
asyncio.run(main())
""",
    "threads whose answers come together": """
client = httpx.Client(timeout=None)
list(ThreadPoolExecutor(12).map(lambda n: (client.get(f"{URL}/together/12/{n}"), seen.append(n)), range(12)))
""",
    "streams that tasks read": """
async def one(client, n):
    async with client.stream("GET", f"{URL}/lines/{n}") as response:
        async for line in response.aiter_lines():
            seen.append(line)
asyncio.run(with_client(lambda client: asyncio.gather(*(one(client, n) for n in range(3)))))
""",
    "streams that threads read": """
def one(n):
    with httpx.stream("GET", f"{URL}/lines/{n}", timeout=None) as response:
        for line in response.iter_lines():
            seen.append(line)
list(ThreadPoolExecutor(3).map(one, range(3)))
""",
    "asyncio.as_completed": """
async def one(n):
    return n, uuid.uuid4().hex
async def main():
    junk = [one(n).close() or bytes(200) for n in range(0 if FIRST else 999)]
    for next_one in asyncio.as_completed([one(n) for n in range(30)]):
        seen.append(await next_one)
asyncio.run(main())
""",
    "a set of tasks": """
async def main():
    done, _ = await asyncio.wait([asyncio.create_task(asyncio.sleep(0, n)) for n in range(30)])
    seen.extend(task.result() for task in done)
asyncio.run(main())
""",
    "a timeout of anyio's": """
import anyio
async def main():
    with anyio.move_on_after(0.01) as limit:
        await asyncio.to_thread(lambda: FIRST and gates[0].wait())
    seen.append(limit.cancelled_caught), gates[0].set()
asyncio.run(main())
""",
    "a timeout that ran out while its loop was held up": """
async def main():
    try:
        async with asyncio.timeout(2):
            FIRST and select.select([], [], [], 2.1)
            await asyncio.sleep(0.01 + 99 * FIRST)
    except TimeoutError:
        seen.append("late")
asyncio.run(main())
""",
    "a timeout that only a slow replay would reach": """
async def main():
    async with asyncio.timeout(999 if FIRST else 5):
        await asyncio.to_thread(lambda: FIRST or time.sleep(5.1))
        for _ in range(99):
            await asyncio.sleep(0)
    seen.append("in time")
asyncio.run(main())
FIRST and (print(seen, flush=True), crash())
""",
    "a thread that ended during a request": """
worker = threading.Thread(target=lambda: (time.sleep(0.01 if FIRST else 1), seen.append("worker")))
worker.start(), FIRST and worker.join()
httpx.get(URL + "/together/1/0", timeout=None), seen.append("main")
""",
    "a signal whose handler only notes it": """
signal.signal(signal.SIGUSR1, lambda *_: seen.append("signal"))
FIRST and signal.raise_signal(signal.SIGUSR1)
httpx.get(URL + "/together/1/0", timeout=None), seen.append("main")
""",
    "jobs that tasks give to threads": """
def job(n):
    if FIRST and not n:
        gates[0].wait()
async def one(n):
    await asyncio.to_thread(job, n)
    seen.append(n), gates[0].set()
async def main():
    await asyncio.gather(one(0), one(1))
asyncio.run(main())
""",
    **{
        f"threads that race for a {kind}": f"""
guard = threading.{kind}()
def take(n):
    if FIRST and not n:
        gates[0].wait()
    with guard:
        seen.append(n)
    gates[0].set()
side_by_side(lambda: take(0), lambda: take(1))
"""
        for kind in ("Lock", "RLock", "Semaphore")
    },
    "threads that race for a condition's lock": """
guard = threading.Condition()
def take(n):
    FIRST and not n and gates[0].wait()
    with guard:
        seen.append(n)
    gates[0].set()
side_by_side(lambda: take(0), lambda: take(1))
""",
    "threads that need their lock in only one attempt": """
lock = threading.Lock()
def work(n):
    FIRST and lock.acquire() and lock.release()
    FIRST and not n and gates[0].wait()
    httpx.get(f"{URL}/together/1/{n}", timeout=None), seen.append(n), gates[0].set()
side_by_side(lambda: work(0), lambda: work(1))
""",
    "a job that is given by keywords": """
async def main():
    seen.append(await asyncio.get_running_loop().run_in_executor(executor=None, func=int))
asyncio.run(main())
""",
    "what a timer had left": "signal.setitimer(0, 999), seen.append(signal.setitimer(0, 0))",
    "a lock that was not free in time": """
(lock := threading.Lock()).acquire()
worker = threading.Thread(target=lambda: (FIRST and gates[0].wait(), lock.release(), gates[1].set(), gates[0].wait()))
worker.start(), FIRST or gates[1].wait()
seen.append(lock.acquire(timeout=0.01))
gates[0].set(), worker.join()
""",
    **{
        f"a writer's batches, from a {kind} by {look}": f"""
items, (ready, written) = queue.{kind}(), [threading.Semaphore(0) for _ in range(2)]
def write():
    while sum(map(len, seen)) < 6:
        ready.acquire() if FIRST else ctypes.CDLL(None).usleep(300_000)
        batch = [items.get()]
        with __import__("contextlib").suppress(queue.Empty):
            while {more}:
                batch.append(items.{look if look == "get_nowait" else "get"}())
        seen.append(batch), FIRST and written.release()
(writer := threading.Thread(target=write)).start()
for batch in [0, 1], [2], [3, 4, 5]:
    [items.put(n) for n in batch]
    FIRST and (ready.release(), written.acquire())
writer.join()
"""
        for kind in ("Queue", "SimpleQueue")
        for look, more in {"get_nowait": "True", "empty": "not items.empty()", "qsize": "items.qsize()"}.items()
    },
    **{
        f"a slow reader of a {kind} that ends at a flag": f"""
items, looks = queue.{kind}(), []
def produce():
    for n in range(3):
        while FIRST and len(looks) < n:
            pass
        items.put(tool(abs)(n))
    gates[0].set()
(producer := threading.Thread(target=produce)).start()
while len(seen) < 3:
    seen.append(items.get()), FIRST or ctypes.CDLL(None).sleep(1)
    if gates[0].is_set() & items.empty():
        break
    looks.append(None)
producer.join()
"""
        for kind in ("Queue", "SimpleQueue")
    },
    **{
        f"a loop that ticks very often during each call, by {name}": f"""
async def main():
    for gate in gates[:2]:
        call, ticks = asyncio.create_task(asyncio.to_thread(tool(lambda: FIRST and gate.wait()))), 0
        while not call.done():
            await {tick}
            (ticks := ticks + 1) == 450 and gate.set()
        seen.append(ticks)
asyncio.run(main())
"""
        for name, tick in {"sleeps": "asyncio.sleep(0.001)", "timeouts": "asyncio.wait([call], timeout=0.001)"}.items()
    },
    **{
        f"a queue that is polled very often, with {name}": f"""
items = queue.Queue()
producer = threading.Thread(target=lambda: [items.put(tool(lambda: FIRST and gate.wait())()) for gate in gates[:2]])
producer.start()
for gate in gates[:2]:
    for polls in range(10**9):
        with __import__("contextlib").suppress(queue.Empty):
            seen.append(items.get_nowait())
            break
        {pause}
        polls == 450 and gate.set()
producer.join()
"""
        for name, pause in {"sleeps": "time.sleep(0)", "no pause": "pass"}.items()
    },
    "polls that replay does not make": """
for n in range(40):
    items, flag = queue.Queue(), []
    def produce():
        while FIRST and not flag:
            pass
        items.put(n)
    (producer := threading.Thread(target=produce)).start()
    for _ in range(3 * FIRST):
        with __import__("contextlib").suppress(queue.Empty):
            items.get_nowait()
    flag.append(True), producer.join(), seen.append(tool(abs)(items.get()))
""",
    "a thread that computes as replay ends": """
sys.setswitchinterval(0.03)
threading.Thread(target=lambda: any(False for _ in iter(int, 1)), daemon=True).start()
seen.append(tool(abs)(1))
""",
    "a lock that is given an argument": "with threading.RLock(1) as held: seen.append(held)",
    "a queue that drops repeats": """
class Distinct(queue.Queue):
    def _put(self, item):
        item in known or (known.add(item), super()._put(item))
items, known = Distinct(), set()
(producer := threading.Thread(target=lambda: [items.put(tool(abs)(n)) for n in (0, 0, 0, 1, 1, 2)])).start()
while len(seen) < 3:
    with __import__("contextlib").suppress(queue.Empty):
        seen.append(items.get_nowait())
producer.join()
""",
    "a thread in a script that bars ctypes": """
sys.modules["ctypes"] = None
side_by_side(lambda: seen.append(tool(abs)(1)))
""",
    "a look at a queue that another thread takes from": """
jobs, stop = queue.Queue(), []
[jobs.put(n) for n in range(4)]
def work():
    FIRST or ctypes.CDLL(None).sleep(1)
    while not stop and len(seen) < 4:
        seen.append(jobs.get())
(worker := threading.Thread(target=work)).start()
while not jobs.empty():
    pass
stop.append(True), worker.join()
""",
    "a simple queue whose wait ran out": """
jobs = queue.SimpleQueue()
worker = threading.Thread(target=lambda: (FIRST and gates[0].wait(), jobs.put("in time")))
worker.start(), FIRST or worker.join()
try:
    seen.append(jobs.get(timeout=0.01))
except queue.Empty:
    seen.append(["late", repr(type(jobs)), isinstance(ThreadPoolExecutor()._work_queue, queue.SimpleQueue)])
gates[0].set(), worker.join()
""",
    "threads that share one place by a condition": """
condition, free = threading.Condition(), ["place"]
def work(n):
    with condition:
        place = condition.wait_for(lambda: free, 999) and free.pop()
    httpx.get(f"{URL}/lines/{n}", timeout=None), seen.append((n, place))
    with condition:
        free.append(place), condition.notify_all()
side_by_side(*(lambda n=n: work(n) for n in range(6)))
""",
    "a condition whose wait ran out": """
condition = threading.Condition()
def work():
    tool(lambda: FIRST and gates[0].wait())(), gates[1].set()
    with condition:
        condition.notify()
with condition:
    (worker := threading.Thread(target=work)).start()
    seen.append(condition.wait_for(gates[1].is_set, 1))
gates[0].set(), worker.join()
""",
    **{
        f"{name} whose wait ran out before a call ended": f"""
import multiprocessing.pool
barrier, full = threading.Barrier(2), queue.Queue(1)
full.put(0)
job = multiprocessing.pool.ThreadPool(1).apply_async(lambda: (tool(lambda: FIRST and gates[0].wait())(), {then}))
try:
    seen.append({wait})
except Exception as error:
    seen.append(type(error).__name__)
gates[0].set(), job.wait()
"""
        for name, wait, then in [
            ("a barrier", "barrier.wait(1)", "barrier.wait()"),
            ("a full queue", "full.put(1, timeout=1)", "full.get()"),
            ("a pool's result", "job.get(1)", "0"),
        ]
    },
    **{
        f"workers of {name}": f"""
import multiprocessing.pool
def job(n):
    tool(abs)(n), together.wait()
    return threading.current_thread().name
def of_queue(jobs=queue.Queue(), done=queue.Queue()):
    def work():
        while True:
            done.put(((n := jobs.get()), job(n)))
    [threading.Thread(target=work, daemon=True).start() for _ in range(6)]
    return lambda _, ns: [jobs.put(n) for n in ns] and sorted(done.get() for _ in ns)
together, each = threading.Barrier(6), {each}
for _ in range(5):
    seen.extend(each(job, range(6)))
"""
        for name, each in {
            "a queue": "of_queue()",
            "an executor": "ThreadPoolExecutor(6).map",
            "a thread pool": "multiprocessing.pool.ThreadPool(6).imap",
        }.items()
    },
    "jobs that count as they begin": """
import itertools
count = itertools.count()
pools = [ThreadPoolExecutor(1, initializer=lambda n=n: n == FIRST and select.select([], [], [], 1)) for n in range(2)]
seen += [job.result() for job in [pool.submit(lambda: tool(abs)(next(count))) for pool in pools]]
""",
    "commands that threads wait for": """
last = subprocess.Popen(["cat"], stdin=subprocess.PIPE)
first = subprocess.Popen(["true"])
side_by_side(
    lambda: (FIRST and gates[0].wait(), last.communicate(), seen.append("last")),
    lambda: (FIRST or select.select([], [], [], 1), first.wait(), seen.append("first"), gates[0].set()),
)
""",
    "commands that tasks wait for": """
async def one(n, after):
    child = await asyncio.create_subprocess_shell(f"while [ ! -e {after} ]; do sleep 0.01; done; echo {n}", stdout=-1)
    seen.append(await child.communicate())
    FIRST and ctypes.CDLL(None).mkdir(f"{os.environ['NOTES']}.{n}".encode(), 0o700)
async def main():
    await asyncio.gather(*(one(n, f"$NOTES.{n + 1}" if n < 3 else "/") for n in range(4)))
asyncio.run(main())
""",
    "a command that was late, and was killed": """
async def main():
    child = await asyncio.create_subprocess_shell("echo begun; exec sleep 999", stdout=-1)
    seen.append(await child.stdout.readline())
    try:
        seen.append(await asyncio.wait_for(child.communicate(), 1))
    except TimeoutError:
        seen.append(child.returncode), child.kill(), seen.append(await child.wait())
asyncio.run(main())
""",
    "a command whose output came too late": """
async def main():
    child = await asyncio.create_subprocess_shell("until [ -e $NOTES.go ]; do sleep 0.01; done; echo x", stdout=-1)
    try:
        async with asyncio.timeout(1):
            seen.append(await child.stdout.readline())
    except TimeoutError:
        FIRST and ctypes.CDLL(None).mkdir(f"{os.environ['NOTES']}.go".encode(), 0o700)
        seen.append(["late", await child.stdout.read()]), await child.wait()
asyncio.run(main())
""",
    "clocks by their numbers": "seen += time.thread_time(), time.clock_gettime_ns(0), time.clock_gettime(7)",
    "a thread that reads the clock often": """
side_by_side(lambda: seen.append(sum(time.time_ns() for _ in range(3000))))
""",
    "a library's reading on a thread": """
side_by_side(lambda: seen.append(httpx.get(URL + '/together/1/0', timeout=None).elapsed))
""",
    "the event loop's clock": """
async def main():
    seen.append(asyncio.get_running_loop().time())
asyncio.run(main())
""",
    **{
        f"a pipe that {name} found empty": f"""
child = subprocess.Popen(["sh", "-c", "read _; echo late"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
(selector := selectors.DefaultSelector()).register(child.stdout, selectors.EVENT_READ)
seen.append(len({look}))
child.stdin.close(), seen.append(len({look.replace("0.01", "99")})), seen.append(child.stdout.read()), child.wait()
"""
        for name, look in {
            "select": "select.select([child.stdout], [], [], 0.01)[0]",
            "a selector": "selector.select(0.01)",
        }.items()
    },
}


class Handler(BaseHTTPRequestHandler):
    def do_GET(self):
        _, kind, *numbers = self.path.split("/")
        if kind == "together":
            self.server.barriers.setdefault(numbers[0], threading.Barrier(int(numbers[0]))).wait(120)
        self.send_response(200)
        self.end_headers()
        for line in range(12 * (kind == "lines")):
            self.wfile.write(f"{numbers[0]}.{line}\n".encode())
            time.sleep(random.random() / 50)

    def log_message(self, *_):
        pass


class Server(ThreadingHTTPServer):
    request_queue_size = 64


@pytest.fixture
def env():
    with Server(("127.0.0.1", 0), Handler) as server:
        server.barriers = {}
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield {"URL": f"http://127.0.0.1:{server.server_port}"}
        server.shutdown()


def crash(attempts, env):
    outcome = attempts.run(env=env | {"CRASH": ""})
    assert outcome.code == -9, outcome.stderr
    return outcome.stdout


@pytest.mark.parametrize("name", SCRIPTS)
def test_a_resume_gathers_what_the_first_attempt_did(attempts, env, name):
    attempts.write(PRELUDE + SCRIPTS[name] + END)
    before = crash(attempts, env)
    assert before != "[]\n" and attempts.finish(env=env) == before


def test_tasks_in_a_tool_on_a_thread_draw_different_numbers(attempts, env):
    attempts.write(
        PRELUDE
        + """
async def one():
    return uuid.uuid4()
async def both():
    return await asyncio.gather(one(), one())
side_by_side(tool(lambda: print(len(set(asyncio.run(both()))))))
"""
    )
    assert attempts.finish(env=env) == "2\n"


def test_a_generator_that_a_pool_advances_draws_different_numbers(attempts, env):
    attempts.write(
        PRELUDE
        + """
@tool
def ids():
    while True:
        yield uuid.uuid4()
pool, made = ThreadPoolExecutor(1), ids()
print(len({pool.submit(next, made).result() for _ in range(3)}))
"""
    )
    assert attempts.finish(env=env) == "3\n"


@pytest.mark.parametrize(
    "write",
    ["print(time.time_ns(), file=log, flush=True)", "side_by_side(lambda: logging.warning('once'))"],
    ids=["a row", "a thread's log line"],
)
def test_a_line_with_the_time_is_not_appended_again(attempts, env, write):
    setup = "log = open('log', 'a'); logging.basicConfig(stream=log, format='%(created)f %(message)s')\n"
    end = "import ctypes; FIRST and ctypes.CDLL(None).kill(os.getpid(), 9)"
    attempts.write(f"{PRELUDE}{setup}tool(os.getpid)()\n{write}\n{end}")
    crash(attempts, env)
    before = (attempts.cwd / "log").read_text()
    attempts.finish(env=env)
    assert before.count("\n") == 1 and (attempts.cwd / "log").read_text() == before


def test_a_time_limit_that_runs_out_in_only_one_attempt_parks(attempts, env):
    attempts.write(
        PRELUDE
        + """
signal.signal(signal.SIGALRM, lambda *_: seen.append("late"))
signal.setitimer(signal.ITIMER_REAL, 0.01 if FIRST else 999)
while FIRST and not seen:
    pass
signal.alarm(0)
tool(lambda: None)()
crash()
tool(note)(seen)
"""
    )
    crash(attempts, env)
    outcome = attempts.run(env=env)
    assert outcome.code == 75 and "time limit" in outcome.stderr and attempts.notes() == []


def test_a_repeating_timer_that_is_cleared_just_as_it_ticks_has_not_run_out(attempts, env):
    attempts.write(
        PRELUDE
        + """
signal.signal(signal.SIGALRM, lambda *_: None), signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGALRM])
signal.setitimer(signal.ITIMER_REAL, 0.001 if FIRST else 999, 999)
while FIRST and not signal.sigpending():
    pass
seen.append(signal.setitimer(signal.ITIMER_REAL, 0))
"""
        + END
    )
    assert crash(attempts, env) == attempts.finish(env=env) == "[(0.0, 999.0)]\n"


def test_replay_leaves_a_timer_the_time_that_it_had_left(attempts, env):
    attempts.write(
        PRELUDE
        + """
signal.setitimer(signal.ITIMER_REAL, 9000)
FIRST and __import__("_signal").setitimer(signal.ITIMER_REAL, 1000)  # As if the request took that long.
httpx.get(URL + "/together/1/0", timeout=None)
seen.append(signal.getitimer(signal.ITIMER_REAL)[0] < 2000)
"""
        + END
    )
    assert crash(attempts, env) == attempts.finish(env=env) == "[True]\n"


@pytest.mark.parametrize(
    "command",
    ["os.system('echo $TARGET >> $NOTES')", "subprocess.run(['true'], env=os.environ | {'TO': os.environ['TARGET']})"],
)
def test_a_command_is_not_left_out_if_its_variables_have_changed(attempts, env, command):
    attempts.write(f"{PRELUDE}{command}\ncrash()")
    crash(attempts, env | {"TARGET": "staging"})
    outcome = attempts.run(env=env | {"TARGET": "production"})
    assert outcome.code == 75 and "another value of T" in outcome.stderr
    assert attempts.finish(env=env | {"TARGET": "staging"}) == ""


def test_no_shadow_is_forked_at_a_pool_whose_calls_are_yet_to_be_replayed(attempts, env):
    attempts.write(
        PRELUDE
        + """
from lookahead.core import marks
offers, serve = [], marks.runtime.liaison.serve_snapshot
marks.runtime.liaison.serve_snapshot = lambda *args: (offers.append(args), serve(*args))
job = ThreadPoolExecutor().submit(lambda: (gates[0].wait(), tool(abs)(1)))
print(bool(offers), file=sys.stderr), gates[0].set(), job.result(), crash()
"""
    )
    assert attempts.run(env=env | {"CRASH": ""}).stderr == "True\n"
    assert attempts.run(env=env).stderr == "False\n"


def test_no_shadow_is_forked_before_tasks_whose_calls_are_yet_to_be_replayed(attempts, env):
    attempts.write(
        PRELUDE
        + """
from lookahead.core import marks
if "CRASH" not in os.environ:
    marks.runtime.link.snapshot = "/nowhere 0"
    marks.runtime.liaison.serve_snapshot(None)
    print(marks.runtime.liaison.shadowed, file=sys.stderr)
    marks.runtime.link.snapshot = None
ThreadPoolExecutor().submit(tool(abs), 1).result(), crash()
"""
    )
    attempts.run(env=env | {"CRASH": ""})
    assert attempts.run(env=env).stderr == "False\n"


def test_a_simple_queue_can_be_mixed_with_a_class_of_any_metaclass(scripts):
    source = """
    import abc, queue, typing
    class Sink(typing.Protocol):
        def put(self, item): ...
    class Own(metaclass=type("Meta", (type,), {})): ...
    for other in abc.ABC, Sink, Own:
        class Mixed(queue.SimpleQueue, other): ...
        (items := Mixed()).put(1)
        print(items.get(timeout=5), type(items), isinstance(items, queue.SimpleQueue), type(queue.SimpleQueue))
    """
    assert scripts.same(scripts.write(source)).code == 0
