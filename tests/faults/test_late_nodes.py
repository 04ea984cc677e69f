"""Real scripts whose earlier attempt may still be alive, or had got part of the way through a step."""

import os
import signal
import socket
import threading
import time
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import psutil
import pytest
from support.waiting import wait_until

from lookahead import Client
from lookahead.core.errors import PARKED
from lookahead.store.base import Kind


def record(place):
    return Client(place.nodes.config).record(place.run, [Kind.PLACE, Kind.GONE])


def pause_runner(place):
    """Returns its name once the run has started again on the other."""
    places = record(place).places
    place.nodes.signal([runner := places[max(places)].runner], signal.SIGSTOP)
    wait_until(lambda: len(record(place).places) > len(places))
    return runner


def pause_runner_alone(place):
    """Its script goes on, so the next attempt does not find it stopped."""
    places = record(place).places
    psutil.Process(place.nodes.nodes()[runner := places[max(places)].runner]["pid"]).suspend()
    script = psutil.Process(int(place.traces.read_text().split()[1]))
    wait_until(lambda: script.status() == psutil.STATUS_STOPPED)  # A node's other processes stop with it.
    script.resume()
    return runner


def wake(place, runner):
    place.nodes.signal([runner], signal.SIGCONT)
    wait_until(lambda: min(record(place).places) in record(place).gone)


DEPLOY = """
import subprocess

@tool(idempotent=True)
def deploy(version):
    wait = "echo $$ >> {folder}/began; until [ -e {folder}/go ]; do sleep 0.05; done"
    subprocess.run(f"echo building $$; {{wait}}; echo {{version}} >> {folder}/live", shell=True)

seen("starting")
deploy("v1")
deploy("v2")
print("done")
"""


def test_an_idempotent_command_is_repeated_only_once_its_first_try_has_ended(clustered, tmp_path):
    clustered.start(DEPLOY.format(folder=tmp_path))
    shown = wait_until(lambda: (tmp_path / "began").exists() and clustered.cli("logs").stdout)
    runner = pause_runner(clustered)
    wait_until(lambda: len(clustered.seen()) == 2)
    (tmp_path / "go").touch()
    with pytest.raises(AssertionError):
        wait_until((tmp_path / "live").exists, timeout=3)
    wake(clustered, runner)
    output = clustered.finish()
    assert output.startswith(shown) and output.count("building") == 3 and output.endswith("done\n")
    assert (live := (tmp_path / "live").read_text().split()) == sorted(live) and live[-1] == "v2"


def test_an_idempotent_tool_that_was_cut_short_on_a_socket_of_its_own_goes_again(clustered, endless):
    clustered.start(
        "import socket, time\n"
        "@tool(idempotent=True)\n"
        "def send():\n"
        f"    socket.create_connection({endless.server_address}).close()\n"
        "    is_first = not posix.fstat(traces.fileno()).st_size\n"
        "    seen('sent'), time.sleep(600 * is_first)\n"
        "print(send())"
    )
    wait_until(clustered.seen)
    clustered.crash()
    clustered.resume()
    assert clustered.finish() == "None\n"


FAMILY = """
import subprocess
child = subprocess.Popen(["sleep", "600"])
seen(child.pid)
child.wait()
"""


def test_stopping_a_runners_group_freezes_its_scripts(clustered):
    clustered.start(FAMILY)
    wait_until(clustered.seen)
    child, script = (psutil.Process(int(pid)) for pid in clustered.traces.read_text().split())
    runners = clustered.nodes.named("runner")
    clustered.nodes.signal(runners, signal.SIGSTOP)
    wait_until(lambda: script.status() == child.status() == psutil.STATUS_STOPPED)
    clustered.nodes.signal(runners, signal.SIGCONT)
    assert clustered.cli("cancel").code == 0


LEDGER = """
import time
with open("{folder}/ledger", "{mode}", {buffering}) as ledger:
    notify("opened")
    seen("asleep")
    while not posix.access("{folder}/go", os.F_OK):
        time.sleep(0.01)
    {write}
"""


@pytest.mark.parametrize(
    ("mode", "buffering", "write"),
    [
        ("a", -1, "print('paid', file=ledger)"),
        ("ab", 0, r"ledger.write(b'paid\n')"),
        ("a", -1, r"os.write(ledger.fileno(), b'paid\n')"),
    ],
    ids=["buffered", "unbuffered", "descriptor"],
)
def test_a_script_that_wakes_after_a_takeover_writes_nothing_to_an_open_file(
    clustered, tmp_path, mode, buffering, write
):
    clustered.start(LEDGER.format(folder=tmp_path, mode=mode, buffering=buffering, write=write))
    wait_until(clustered.seen)
    script = psutil.Process(int(clustered.traces.read_text().split()[1]))
    runner = pause_runner_alone(clustered)
    wait_until(lambda: len(clustered.seen()) == 2)
    script.suspend()
    (tmp_path / "go").touch()
    clustered.finish()
    script.resume()  # Before its runner, which would kill it.
    with suppress(AssertionError):
        wait_until(lambda: (tmp_path / "ledger").read_text() != "paid\n", timeout=2)
    wake(clustered, runner)
    assert (tmp_path / "ledger").read_text() == "paid\n"


CHECKED = """
import select, sys

def stop_at_write(frame, event, function):
    if event == "c_call" and function.__name__ == "write" and not posix.access("{folder}/go", os.F_OK):
        sys.setprofile(None), seen("checked")
        while not posix.access("{folder}/go", os.F_OK):
            select.poll().poll(200)

with open("{folder}/ledger", "ab", 0) as ledger:
    notify("opened")
    sys.setprofile(stop_at_write)
    ledger.write(b"paid\\n")
    sys.setprofile(None)
"""


@pytest.mark.parametrize("is_here", [True, False], ids=["stopped", "still running"])
def test_a_script_that_was_paused_between_its_check_and_its_write_writes_nothing(clustered, tmp_path, is_here):
    clustered.start(CHECKED.format(folder=tmp_path))
    wait_until(clustered.seen)
    script = psutil.Process(int(clustered.traces.read_text().split()[1]))
    runner, ledger = (pause_runner if is_here else pause_runner_alone)(clustered), tmp_path / "ledger"
    wait_until(lambda: len(clustered.seen()) == 2)
    with suppress(psutil.NoSuchProcess):
        script.suspend()
    (tmp_path / "go").touch()
    clustered.finish()
    with suppress(psutil.NoSuchProcess):
        script.resume()
    wait_until(lambda: script.status() == psutil.STATUS_ZOMBIE or ledger.read_text() != "paid\n")
    clustered.nodes.signal([runner], signal.SIGCONT)
    assert ledger.read_text() == "paid\n"


IN_ANOTHER_CONTAINER = """
from lookahead.core import marks
from lookahead.record import notes
marks.runtime.files.recorder.add(notes.NAMESPACE, 0, 1)
"""


def test_a_run_parks_while_a_script_that_is_out_of_reach_may_still_write(clustered, tmp_path):
    clustered.start(IN_ANOTHER_CONTAINER + CHECKED.format(folder=tmp_path))
    wait_until(clustered.seen)
    runner = pause_runner(clustered)
    clustered.finish(75)
    assert "not known to be dead" in clustered.stderr and (tmp_path / "ledger").read_text() == ""
    wake(clustered, runner)
    (tmp_path / "go").touch()
    assert clustered.cli("settle", "--not-done", "--wait").code == 0
    assert (tmp_path / "ledger").read_text() == "paid\n"


def test_a_script_that_is_out_of_reach_with_no_change_under_way_holds_nothing_up(clustered, tmp_path):
    clustered.steps("hold")
    source = f"with open('{tmp_path}/ledger', 'a') as ledger:\n    print(len(ask('held')) > 0, file=ledger)"
    clustered.start(IN_ANOTHER_CONTAINER + source)
    clustered.await_call("held")
    runner = pause_runner(clustered)
    clustered.scripts.sim.release()
    clustered.finish()
    wake(clustered, runner)
    assert (tmp_path / "ledger").read_text() == "True\n"


def test_cancel_ends_a_script_that_reads_a_stream_on_its_own_connection(clustered, endless):
    clustered.start(
        f"with httpx.Client(proxy='{endless.url}').stream('POST', '{endless.url}') as response:\n"
        "    for line in response.iter_lines():\n"
        "        seen(line)"
    )
    wait_until(clustered.seen)
    script = psutil.Process(int(clustered.traces.read_text().split()[1]))
    assert clustered.cli("cancel").code == 0
    wait_until(lambda: not script.is_running())


@pytest.mark.parametrize("is_stopped", [True, False], ids=["stopped", "running"])
def test_cancel_succeeds_only_once_the_script_has_ended(clustered, is_stopped):
    clustered.start("import time\nseen('asleep'), time.sleep(600)")
    wait_until(clustered.seen)
    script = psutil.Process(int(clustered.traces.read_text().split()[1]))
    if is_stopped:
        places = record(clustered).places
        clustered.nodes.signal([runner := places[max(places)].runner], signal.SIGSTOP)
    else:
        runner = pause_runner_alone(clustered)
    unsure, is_alive = clustered.cli("cancel"), script.status() != psutil.STATUS_ZOMBIE
    clustered.nodes.signal([runner], signal.SIGCONT)
    wait_until(lambda: not script.is_running())
    assert is_alive or is_stopped  # A takeover that comes before the cancel kills a stopped script.
    assert not is_alive or (unsure.code and f"may still act: {runner}" in unsure.stderr)
    assert clustered.cli("cancel").code == 0


@pytest.fixture
def endless():
    class Endless(BaseHTTPRequestHandler):
        def do_POST(self):
            with suppress(OSError):
                self.wfile.write(b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n")
                while True:
                    self.wfile.write(b"6\r\nevent\n\r\n")
                    time.sleep(0.1)

        do_GET = do_POST

    with ThreadingHTTPServer(("127.0.0.1", 0), Endless) as server:
        server.url = f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.shutdown()


def test_a_relay_that_wakes_after_its_runner_has_left_it_sends_no_request_that_it_was_connecting_for(clustered):
    def is_connecting(pid):
        return any(each.raddr == address for each in psutil.Process(pid).net_connections())

    with socket.create_server(("127.0.0.1", 0), backlog=0) as server, socket.create_connection(server.getsockname()):
        address, nodes = server.getsockname(), clustered.nodes  # The backlog is full, so connecting takes a while.
        server.settimeout(200)
        url = "http://{}:{}".format(*address)
        get = f"http.get('{url}', headers=dict(Authorization='Negotiate x'))"  # Only a relay sends a sign-in.
        clustered.start(f"print(tool(prefetch=True, quota='model')(lambda: {get}.status_code)())")
        pids = {name: nodes.nodes()[name]["pid"] for name in nodes.named("relay")}
        nodes.signal(paused := wait_until(lambda: [n for n, pid in pids.items() if is_connecting(pid)]), signal.SIGSTOP)
        [port] = [
            each.laddr.port for each in psutil.Process(pids[paused[0]]).net_connections() if each.raddr == address
        ]
        server.listen(8), server.accept()[0].close()
        pair = sorted((server.accept() for _ in range(2)), key=lambda accepted: accepted[1][1] == port)
    with pair[0][0] as successors, pair[1][0] as late:
        successors.recv(1 << 16), successors.sendall(b"HTTP/1.1 204 Fine\r\n\r\n")
        assert clustered.finish() == "204\n"
        nodes.signal(paused, signal.SIGCONT)
        late.settimeout(120)
        with suppress(ConnectionResetError):
            assert late.recv(1 << 16) == b""


STREAM = """
import sys
from concurrent.futures import ThreadPoolExecutor
import subprocess

@tool(prefetch=True)
def events():
    with http.stream("GET", "{url}") as response:
        yield from response.iter_lines()

with ThreadPoolExecutor() as pool:
    for number, event in enumerate(events()):
        if not number:
            {use}
            seen("used")
"""


@pytest.mark.parametrize(
    "use",
    ["print(event, file=sys.stderr)", "pool.submit(subprocess.run, ['true', event]).result()"],
    ids=["logged", "handed to a thread"],
)
def test_a_cut_stream_that_has_been_used_is_not_asked_again(clustered, endless, use):
    clustered.start(STREAM.format(url=endless.url, use=use))
    wait_until(clustered.seen)
    key = wait_until(lambda: list(Client(clustered.nodes.config).record(clustered.run).parts))[0]
    saved = len(Client(clustered.nodes.config).record(clustered.run).parts[key])
    wait_until(lambda: len(Client(clustered.nodes.config).record(clustered.run).parts[key]) > saved + 5)
    clustered.nodes.signal(relays := clustered.nodes.named("relay"), signal.SIGKILL)
    clustered.nodes.start(relays, wait=True)
    clustered.finish(PARKED)
    assert "streamed answer" in clustered.stderr


def test_new_text_on_standard_error_follows_a_longer_one_that_replay_does_not_write(clustered):
    clustered.steps("hold", match="last")
    clustered.start(
        "import sys\n"
        "print('old ' * 50 * (not posix.fstat(traces.fileno()).st_size), file=sys.stderr)\n"
        "seen('once'), notify('last')\n"
        "sys.exit('the reason')"
    )
    clustered.await_call("last")
    wait_until(lambda: "old" in clustered.cli("logs").stderr)
    clustered.crash()
    clustered.scripts.sim.release()
    clustered.resume()
    clustered.finish(1)
    assert clustered.stderr.count("old") == 50 and "the reason\n" in clustered.stderr


def test_a_log_line_shows_once_though_it_names_its_thread_and_the_time_since_the_start(clustered):
    clustered.steps("hold", match="last")
    clustered.start(
        "import logging\n"
        "logging.basicConfig(format='%(thread)d %(relativeCreated)d %(message)s')\n"
        "logging.warning('began'), notify('last'), logging.warning('ended')"
    )
    clustered.await_call("last")
    clustered.crash()
    clustered.scripts.sim.release()
    clustered.resume()
    clustered.finish()
    assert (clustered.stderr.count("began"), clustered.stderr.count("ended")) == (1, 1)


POOL = """
from concurrent.futures import ThreadPoolExecutor

def research(topic):
    return ask(f"close {topic}: " + ask(f"open {topic}")[:9])

seen("starting")
with ThreadPoolExecutor(3) as pool:
    print(len(list(pool.map(research, range(9)))))
"""


def test_a_resumed_pool_asks_for_no_consumed_answer_again(clustered):
    def opened():
        return sum("open " in str(call["args"]) for call in clustered.calls())

    clustered.steps(*["hold"] * 20, match="close 0")  # A guess at it may be dropped, and then it is sent again.
    clustered.start(POOL)
    for topic in range(9):
        clustered.await_call(f"close {topic}")
    clustered.crash()
    before = opened()
    clustered.resume()
    wait_until(lambda: len(clustered.seen()) == 2)
    with suppress(AssertionError):
        wait_until(lambda: opened() > before, timeout=4)
    wait_until(lambda: (clustered.scripts.sim.release(), clustered.process.poll() is not None)[1], timeout=200)
    assert clustered.finish() == "9\n" and opened() == before


IMPATIENT = """
import asyncio, aiohttp, queue, signal, threading, time, uvloop
from concurrent.futures import ThreadPoolExecutor, as_completed, wait

async def post(total=None):
    headers = {{"Authorization": "Bearer " + os.environ["AGENT_RUN"]}}
    async with aiohttp.ClientSession(headers=headers, timeout=aiohttp.ClientTimeout(total=total)) as session:
        return (await session.post(os.environ["AGENT_URL"] + "/tools/notify", json={{"text": "pay"}})).status

def ring(*_):
    raise queue.Empty  # httpx would take a TimeoutError for its socket's.

def alarmed():
    signal.signal(signal.SIGALRM, ring), signal.alarm(T)
    try:
        return notify("pay")
    finally:
        assert signal.getsignal(signal.SIGALRM) is ring
        signal.alarm(0)

def joined():
    got = []
    (thread := threading.Thread(target=lambda: got.append(notify("pay")), daemon=True)).start()
    thread.join(T)
    return got[0] if got else ring()

def queued():
    got = queue.Queue()
    threading.Thread(target=lambda: got.put(notify("pay")), daemon=True).start()
    return got.get(timeout=T)

def locked():
    (lock := threading.Lock()).acquire()
    job = pool.submit(lambda: (notify("pay"), lock.release())[0])
    return job.result() if lock.acquire(timeout=T) else ring()

def polled():
    job, deadline = pool.submit(notify, "pay"), time.monotonic() + T
    while not job.done():
        time.sleep(0.01) if time.monotonic() < deadline else ring()
    return job.result()

def step(number):
    return ask("after") and 0 if number else notify("pay")

T, pool, single = {seconds}, ThreadPoolExecutor(), ThreadPoolExecutor(1)
seen("ready")
while posix.access(os.environ["TRACES"] + ".wait", os.F_OK):
    time.sleep(0.05)
try:
    print({call})
except (TimeoutError, queue.Empty):
    print("timed out")
seen("over")
"""
TIMED = {
    "aiohttp": "asyncio.run(post(T))",
    "asyncio": "asyncio.run(asyncio.wait_for(post(), T))",
    "uvloop": "uvloop.run(asyncio.wait_for(post(), T))",
    "alarm": "alarmed()",
    "future": "pool.submit(notify, 'pay').result(T)",
    "wait": "next((job.result() for job in wait([pool.submit(notify, 'pay')], T).done), 'timed out')",
    "map": "sum(single.map(step, range(2), timeout=T))",
    "as_completed": "sum(job.result() for job in as_completed([single.submit(step, n) for n in range(2)], T))",
    "join": "joined()",
    "queue": "queued()",
    "lock": "locked()",
}


def start_each(clustered, seconds, **others):
    """One run for each way of timing out, whose side effect the server holds."""
    runs = {name: type(clustered)(clustered.scripts, clustered.nodes) for name in TIMED}
    for name, run in runs.items():
        run.traces = run.traces.with_name(name)
        run.write(IMPATIENT.format(call=TIMED[name], seconds=others.get(name, seconds)), f"by_{name}.py")
        run.steps("hold", match="pay")
        run.traces.with_suffix(".wait").touch()
    for run in runs.values():
        run.start()
    wait_until(lambda: all(run.seen() for run in runs.values()), 300)
    for run in runs.values():
        run.traces.with_suffix(".wait").unlink()
    return runs


def test_a_scripts_own_timeout_does_not_run_out_while_the_cluster_holds_the_answer(clustered):
    gateways, runs = clustered.nodes.named("gateway"), start_each(clustered, 45)
    for run in runs.values():
        run.await_call("pay")
    clustered.nodes.signal(gateways, signal.SIGSTOP)
    clustered.scripts.sim.release()
    time.sleep(46)
    clustered.nodes.signal(gateways, signal.SIGCONT)
    assert {name: (run.finish(), len(run.calls("notify"))) for name, run in runs.items()} == dict.fromkeys(
        runs, ("200\n", 1)
    )


def test_a_scripts_own_timeout_runs_out_for_a_server_that_is_silent(clustered):
    runs = start_each(clustered, 10, aiohttp=1)
    for name, run in runs.items():
        wait_until(lambda run=run: "over" in run.seen(), 120, f"the timeout by {name}")
    wait_until(lambda: runs["aiohttp"].process.poll() is not None, 200)  # No thread keeps this one waiting.
    wait_until(lambda: (clustered.scripts.sim.release(), all(r.process.poll() is not None for r in runs.values()))[1])
    assert {name: run.finish() for name, run in runs.items()} == dict.fromkeys(runs, "timed out\n")
    assert "no result for \n" not in runs["asyncio"].cli("verify").stdout  # Its question to the gateway is no call.


def test_a_deadline_by_the_clock_that_passes_while_the_cluster_holds_the_answer_parks_the_run(clustered):
    gateways, nodes = clustered.nodes.named("gateway"), clustered.nodes.nodes()
    clustered.steps("hold")
    clustered.start(IMPATIENT.format(call="polled()", seconds=8) + "notify('something else')")
    clustered.await_call("pay")
    for name in gateways:  # To look them up now could take until after the deadline.
        os.killpg(nodes[name]["pid"], signal.SIGSTOP)
    clustered.scripts.sim.release()
    time.sleep(9)
    clustered.nodes.signal(gateways, signal.SIGCONT)
    clustered.finish(PARKED)
    assert "a stall of the cluster" in clustered.stderr and len(clustered.calls()) == 1


RETRIED = """
import threading, time
from concurrent.futures import ThreadPoolExecutor

URL, HEADERS = os.environ["AGENT_URL"] + "/tools/notify", {{"Authorization": "Bearer " + os.environ["AGENT_RUN"]}}
pool = ThreadPoolExecutor()

def pay():
    return httpx.post(URL, json={{"text": "pay"}}, headers=HEADERS, timeout=600).status_code

if "{timer}" == "timer":
    pay = lambda: notify("pay")  # Each try has an id of its own.

def await_stall():
    while posix.access(os.environ["TRACES"] + ".wait", os.F_OK):
        time.sleep(0.05)

def by_clock():
    job = pool.submit(pay)
    await_stall()
    deadline = time.time() + 3
    while time.time() < deadline and not job.done():
        time.sleep(0.01)

def by_timer():
    job, is_over = pool.submit(pay), threading.Event()
    await_stall()
    threading.Timer(3, is_over.set).start()
    is_over.wait()

def by_trio():
    import trio

    async def main():
        async with httpx.AsyncClient(headers=HEADERS, timeout=600) as client, trio.open_nursery() as nursery:
            nursery.start_soon(lambda: client.post(URL, json={{"text": "pay"}}))
            while posix.access(os.environ["TRACES"] + ".wait", os.F_OK):
                await trio.sleep(0.05)
            nursery.cancel_scope.deadline = trio.current_time() + 3

    trio.run(main)

by_{timer}()
seen("retrying")
print(pay())
"""


@pytest.mark.parametrize(
    ("timer", "settlement", "sent"), [("clock", "--done", 1), ("timer", "--not-done", 2), ("trio", "--done", 1)]
)
def test_a_retry_parks_if_a_stall_has_run_out_a_timer_that_is_not_held(clustered, timer, settlement, sent):
    gateways, gate = clustered.nodes.named("gateway"), clustered.traces.with_name("traces.txt.wait")
    gate.touch(), clustered.steps("hold")
    clustered.start(RETRIED.format(timer=timer))
    clustered.await_call("pay")
    clustered.nodes.signal(gateways, signal.SIGSTOP)
    gate.unlink()
    wait_until(clustered.seen)
    clustered.scripts.sim.release()
    clustered.nodes.signal(gateways, signal.SIGCONT)
    clustered.finish(PARKED)
    assert "may be a retry" in clustered.stderr and len(clustered.calls()) == 1
    settled = clustered.cli("settle", settlement, "--wait")
    assert (settled.stdout, len(clustered.calls())) == ("200\n", sent), settled.stderr


VOTES = """
import time
from concurrent.futures import ThreadPoolExecutor

def vote(number):
    while number > 1 and not posix.access(os.environ["TRACES"] + ".go", os.F_OK):
        time.sleep(0.05)
    return http.post("/tools/notify", json={"text": "vote"}).status_code

with ThreadPoolExecutor(2) as pool:
    print(sum(pool.map(vote, range(6))))
"""


def test_a_pool_of_equal_side_effects_goes_on_after_a_stall(clustered):
    gateways = clustered.nodes.named("gateway")
    clustered.steps("hold")
    clustered.start(VOTES)
    clustered.await_call("vote", 2)
    clustered.nodes.signal(gateways, signal.SIGSTOP)
    time.sleep(2)  # At least as long as counts for a stall.
    clustered.nodes.signal(gateways, signal.SIGCONT)
    clustered.traces.with_name("traces.txt.go").touch()
    wait_until(lambda: len(clustered.calls()) > 2, 100)
    clustered.scripts.sim.release()
    assert (clustered.finish(), len(clustered.calls())) == ("1200\n", 6)


UNNOTED = """
import signal, time
attempt = len(posix.listdir("{folder}/attempts"))
posix.close(posix.open(f"{folder}/attempts/{{attempt}}", os.O_CREAT | OURS))
tool(prefetch=True)(time.sleep)(0.02), ask("first")
if attempt == 1:
    posix.kill(os.getpid(), signal.SIGKILL)
for number in range(300):
    if number == 280 and not attempt:
        posix.kill(runner := posix.getsid(0), signal.SIGSTOP)  # It passes on no more notes.
    os.rename(f"{folder}/in{{number}}", f"{folder}/out{{number}}")
    if number == 285 and not attempt:
        posix.killpg(runner, signal.SIGKILL), posix.killpg(0, signal.SIGKILL)
"""


def test_changes_whose_notes_were_lost_stay_in_doubt_through_a_crash_in_replay(clustered, tmp_path):
    (tmp_path / "attempts").mkdir()
    for number in range(300):
        (tmp_path / f"in{number}").touch()
    stderr = clustered.start(UNNOTED.format(folder=tmp_path)).communicate(timeout=200)[1]
    assert clustered.process.returncode in (PARKED, 0), stderr  # No note is lost if the script stopped to save one.
