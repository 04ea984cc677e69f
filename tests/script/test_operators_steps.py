"""What an operator does with a local run, such as settling it or repeating its command, means what the docs say."""

import fcntl
import json
import shutil
import signal
import socket
import sqlite3
import threading
from contextlib import closing, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import psutil
import pytest
from support.scripts import LOOKAHEAD
from support.waiting import wait_until

from lookahead.core import vault
from lookahead.record import spool, trail
from lookahead.store.base import Kind

PUBLISHES = """
@tool
def publish():
    code = os.system("test -z $CRASH || kill -9 $PPID")
    note("announced")
    return ["published", code]
print(publish())
"""


@pytest.fixture
def server():
    """Keeps the body of each POST. It holds those to /held until it is closed, and never answers them."""
    bodies, closing = [], threading.Event()

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            bodies.append(self.rfile.read(int(self.headers["Content-Length"])))
            if self.path.startswith("/held"):
                return closing.wait()
            self.send_response(204)
            self.end_headers()

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as listening:
        threading.Thread(target=listening.serve_forever).start()
        listening.bodies, listening.host = bodies, f"127.0.0.1:{listening.server_port}"
        yield listening
        closing.set()
        listening.shutdown()


@pytest.mark.parametrize(
    ("value", "printed", "notes"),
    [
        ("0", "['published', 0]", ["announced"]),
        ('{"returncode": 0}', "['published', 0]", ["announced"]),
        ('["by hand"]', "['by hand']", []),
    ],
)
def test_a_commands_value_does_not_skip_the_rest_of_its_tool(attempts, value, printed, notes):
    attempts.write(PUBLISHES)
    attempts.crash("1")
    assert "skips the rest of the tool" in attempts.park()
    assert attempts.settle("--done", "--value", value).stdout == attempts.finish() == f"{printed}\n"
    assert attempts.notes() == notes


def test_a_value_that_an_earlier_release_saved_is_still_the_tools(attempts, monkeypatch):
    attempts.write(PUBLISHES)
    attempts.crash("1"), attempts.park()
    monkeypatch.setenv("LOOKAHEAD_STATE", str(attempts.scripts.state))
    key = json.loads(attempts.cli("show", "--json", "r").stdout)["unknown_call"]
    spool.append("r", trail.encode(trail.Settled(key, True, "0", 200)))
    assert (attempts.finish(), attempts.notes()) == ("0\n", [])


@pytest.mark.parametrize(
    ("read", "crashes"), [("sys.stdin.read()", False), ("sys.stdin.read()", True), ("input() + '\\n'", False)]
)
def test_another_input_does_not_get_the_first_ones_answer(attempts, tmp_path, read, crashes):
    attempts.write(f"task = {read}\ntool(note)(task)\ncrash()\nprint(task, end='')")
    attempts.crash(stdin="one\n") if crashes else attempts.finish(stdin="one\n")
    for other in "two\n", "on":
        (tmp_path / "input").write_text(other)
        for shell in 'exec < <(cat "$0"); wait $!; "$@"', '"$@" < "$0"':  # The pipe is whole before the run starts.
            outcome = attempts.run(program=["bash", "-c", shell, str(tmp_path / "input"), *LOOKAHEAD])
            assert (outcome.code, outcome.stdout) == (75, ""), outcome.stderr
    assert (
        attempts.cli("resume", "--wait", "r").stdout == attempts.finish(stdin="one\n") == attempts.finish() == "one\n"
    )


def test_a_finished_runs_output_outlasts_a_replay_that_parks(attempts):
    attempts.write("tool(note)('a')\nprint('the answer')")
    attempts.finish()
    attempts.write("tool(note)('b')\nprint('the answer')")
    for _ in range(2):
        attempts.park()
        assert attempts.cli("logs", "r").stdout == "the answer\n"


def test_the_script_keeps_the_name_that_it_was_started_by(attempts):
    attempts.write("crash()\nprint(sys.argv)")
    (attempts.cwd / "job.py").write_text(attempts.path.read_text())
    attempts.path = "job.py"
    attempts.crash()
    assert attempts.cli("resume", "--wait", "r").stdout == "['job.py']\n"
    assert attempts.cli("verify", "r").code == 0


def test_a_park_tells_which_request_it_is_about(attempts, server):
    attempts.write(f"""
        import urllib.request
        body = b'{{"order": 1001, "password": "hunter2", "to": "ann"}}'
        urllib.request.urlopen("http://{server.host}/held?shop=north&key=hunter2", body)
    """)
    attempts.scripts.start("run", "--run-id", "r", attempts.path, **attempts.how({"MARK": attempts.name}))
    wait_until(lambda: server.bodies)
    ours = [one for one in psutil.process_iter(["environ"]) if attempts.name in (one.info["environ"] or {}).values()]
    for number in signal.SIGSTOP, signal.SIGKILL:  # The sidecar too, which would wait for the answer.
        for process in ours:
            with suppress(psutil.NoSuchProcess):
                process.send_signal(number)
    said = attempts.park()
    assert 'shop=north, order=1001, to="ann"' in said and "hunter2" not in said


def test_what_a_log_handler_has_sent_is_not_sent_again(attempts, server):
    with socket.socket(type=socket.SOCK_DGRAM) as syslog:
        syslog.bind(("127.0.0.1", 0))
        attempts.write(f"""
            import logging.handlers
            logging.root.addHandler(logging.handlers.HTTPHandler({server.host!r}, "/alert", "POST"))
            logging.root.addHandler(logging.handlers.SysLogHandler({syslog.getsockname()}))
            logging.error("first")
            tool(note)("worked")
            crash()
            logging.error("second")
        """)
        attempts.crash(), attempts.finish()
        assert attempts.cli("verify", "r").code == 0
        syslog.sendto(b"end", syslog.getsockname())
        assert list(iter(lambda: syslog.recv(100), b"end")) == [b"<11>first\0", b"<11>second\0"]
    assert [b"msg=first" in body for body in server.bodies] == [True, False]


def test_an_alert_is_sent_once_and_does_not_park_the_resume_that_has_no_cause_for_it(attempts, server):
    attempts.write(f"""
        import logging.handlers
        logging.root.addHandler(logging.handlers.HTTPHandler({server.host!r}, "/alert", "POST"))
        tool(note)("first")
        logging.warning("slow")
        logging.warning("process " + str(os.getpid()))
        tool(note)("logged")
        if "CRASH" in os.environ:
            logging.error("failed")
        else:
            logging.error("another alert from the same place")
        crash()
        tool(note)("second")
    """)
    attempts.crash(), attempts.finish()
    assert (attempts.notes(), len(server.bodies)) == (["first", "logged", "second"], 4)


@pytest.mark.parametrize(
    "lost", ["record.db*", "record.db* intents", "trail", "trail intents", "trail launch", ">trail", ">record.db*"]
)
def test_a_run_that_has_lost_one_of_its_files_repeats_nothing(attempts, server, tmp_path, lost):
    """Those after a ">" are emptied."""
    attempts.write(f"""
        import urllib.request
        urllib.request.urlopen("http://{server.host}/pay", b"1")
        os.system("echo ran >> $NOTES")
        crash()
    """)
    attempts.crash()
    with ((folder := attempts.scripts.state / "runs/r") / "lock").open() as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)  # The sidecar has ended.
        whole = shutil.copytree(folder, tmp_path / "whole")
        for pattern in lost.split():
            for path in folder.glob(pattern.lstrip(">")):
                path.write_bytes(b"") if pattern.startswith(">") else path.unlink()
    for _ in range(2):
        outcome = attempts.run()
        assert outcome.code == (75 if lost == ">record.db*" else 2) and "has lost" in outcome.stderr
    with (folder / "lock").open() as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        shutil.rmtree(folder)
    whole.rename(folder)
    attempts.finish()
    assert (server.bodies, attempts.notes()) == ([b"1"], ["ran"])


@pytest.mark.parametrize("damage", ["mark", "data", "key", "header", "end"])
def test_a_damaged_record_parks_its_run(attempts, server, damage):
    attempts.write(f'import urllib.request\nurllib.request.urlopen("http://{server.host}/pay", b"1")\ncrash()')
    attempts.crash()
    with ((path := attempts.scripts.state / "runs/r/record.db").with_name("lock")).open() as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)  # The sidecar has ended.
    with closing(sqlite3.connect(path)) as db:
        [(data,)] = db.execute("SELECT data FROM rows WHERE kind = ? AND number = 0", [Kind.OUTCOME])
    stored = bytearray(whole := path.read_bytes())
    if damage == "end":
        del stored[-500:]
    else:
        start = whole.index(data)
        stored[{"mark": start, "data": start + 20, "key": start - 1, "header": 0}[damage]] ^= 1
    path.write_bytes(stored)
    assert "has lost a part of its record.db" in attempts.park()
    with path.with_name("lock").open() as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
    path.write_bytes(whole)
    attempts.finish()
    assert server.bodies == [b"1"]


def test_a_record_that_has_lost_its_log_repeats_nothing(attempts, server):
    """A sidecar that is killed leaves its latest commits in the log alone."""
    attempts.write(f"""
        import urllib.request
        for body in b"1", b"2":
            urllib.request.urlopen("http://{server.host}/pay", body)
        urllib.request.urlopen("http://{server.host}/held", b"3")
    """)
    folder, copy = attempts.scripts.state / "runs/r", attempts.scripts.state / "copy"
    process = attempts.scripts.start("run", "--run-id", "r", attempts.path, **attempts.how())
    wait_until(lambda: len(server.bodies) == 3)
    shutil.copytree(folder, copy, ignore=shutil.ignore_patterns("record.db-*", "alive-*"))
    process.kill()
    folder.rename(copy.with_name("original"))
    copy.rename(folder)
    outcome = attempts.run()
    assert outcome.code == 75 and "record.db-wal" in outcome.stderr and server.bodies == [b"1", b"2", b"3"]


def test_a_job_that_replay_does_not_cancel_can_be_let_run(attempts):
    """Up to 0.2.0, the cancels that Ctrl-C made were recorded like the script's own."""
    attempts.write("""
        import threading
        from concurrent.futures import ThreadPoolExecutor
        from lookahead.script.threads import races
        races._PATIENCE = 0  # The cancel will never come.
        with ThreadPoolExecutor(1) as pool:
            pool.submit((gate := threading.Event()).wait)
            job = pool.submit(tool(note), "job")
            if os.environ.get("CRASH") is not None:
                job.cancel()
            tool(note)("main")
            crash()
            gate.set()
    """)
    attempts.crash()
    assert "--not-done" in attempts.park()
    assert (attempts.settle("--not-done").code, attempts.finish(), attempts.notes()) == (0, "", ["main", "job"])


@pytest.mark.parametrize("room_returns", [True, False])
def test_a_resume_loses_no_output_unsaid_to_a_full_disk(attempts, room_returns):
    attempts.write(f"""
        import resource, time
        tool(note)("begun")
        crash()
        copier, unlimited = int(open("/proc/self/stat").read().split()[3]), resource.RLIM_INFINITY
        resource.prlimit(copier, resource.RLIMIT_FSIZE, (20, unlimited))
        os.write(1, b"first" * 20)
        if {room_returns}:
            time.sleep(1)
            resource.prlimit(copier, resource.RLIMIT_FSIZE, (unlimited, unlimited))
        os.write(1, b"last")
    """)
    attempts.crash()
    outcome = attempts.cli("resume", "--wait", "r")
    assert (outcome.code, outcome.stdout) == ((0, "first" * 20 + "last") if room_returns else (2, ""))
    assert room_returns or "could not be kept" in outcome.stderr


@pytest.mark.parametrize("steps", ['logging.error("before"), tool(note)("step")', 'logging.error("before")'])
def test_a_record_of_the_last_release_has_its_log_requests_left_out(attempts, server, steps):
    attempts.write(f"""
        import logging.handlers
        logging.getLogger().addHandler(logging.handlers.HTTPHandler("{server.host}", "/log", "POST"))
        {steps}, crash(), tool(note)("next"), logging.error("after")
    """)
    attempts.crash()
    with (path := attempts.scripts.state / "runs/r/trail").with_name("lock").open() as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)  # The sidecar has ended.
    start, *entries = (entry for entry in spool.read(str(path)) if b"log request" not in entry)
    path.write_bytes(b"".join(map(vault.frame, [trail.encode(trail.decode(start)._replace(version=2)), *entries])))
    if "step" in steps:
        attempts.finish()
    else:  # That release left no word of it, and no later step.
        assert "may have sent this log record" in attempts.park() and attempts.settle("--done").code == 0
    assert [b"msg=before" in body for body in server.bodies] == [True, False]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only what `sys.stdin` reads is in the record")
def test_a_run_that_opened_its_input_by_path_is_verified(attempts):
    attempts.write("print(open('/dev/stdin').read())")
    attempts.run(stdin="rows")
    assert attempts.cli("verify", "r").code == 0


def test_a_local_run_that_ends_by_os_exit_has_its_code(attempts):
    attempts.write("tool(note)(1), 'MENDED' in os.environ or os._exit(3)")
    attempts.run()
    shown = json.loads(attempts.cli("show", "r", "--json").stdout)
    assert (shown["state"], shown["exit_code"]) == ("finished", 3)
    assert attempts.cli("delete", "r").code == 2
    assert attempts.cli("resume", "--wait", "r").code == 3, "it may stand for a crash, so it can still be resumed"
    assert attempts.scripts.cli("resume", "--wait", "r", **attempts.how({"MENDED": ""})).code == 0
    assert attempts.notes() == ["1"]


def test_a_row_that_ends_by_os_exit_is_resumed_with_its_batch(attempts):
    attempts.write("tool(note)(1), 'MENDED' in os.environ or os._exit(3)")
    (attempts.cwd / "rows.txt").write_text("a\n")
    assert attempts.cli("run", "--each", "rows.txt", "--batch", "b", attempts.path, "{}").code
    resumed = attempts.scripts.cli("resume", "--batch", "b", "--wait", **attempts.how({"MENDED": ""}))
    assert (resumed.code, attempts.notes()) == (0, ["1"]), resumed.stderr


def test_a_local_run_whose_handler_exited_at_a_sigterm_is_taken_by_resume(attempts):
    attempts.write("""
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(1)), tool(note)(1)
        "STOP" in os.environ and signal.raise_signal(signal.SIGTERM)
    """)
    attempts.run(env={"STOP": ""})
    assert attempts.cli("resume", "--wait", "r").code == 0


def test_a_park_is_told_though_the_script_has_put_a_file_on_descriptor_2(attempts):
    attempts.write("os.dup2(os.open('log', os.O_WRONLY | os.O_CREAT), 2), os.system('kill -9 $PPID')")
    assert attempts.run().code == -9
    assert "is parked" in attempts.park()


def test_a_run_that_raises_after_a_settlement_parks_with_the_same_call_id(attempts):
    attempts.write("import subprocess\ntool(lambda: subprocess.check_output('kill -9 $PPID', shell=True))()[0]")
    assert attempts.run().code == -9
    attempts.park()
    call_id = json.loads(attempts.cli("show", "r", "--json").stdout)["call_id"]
    assert "raised IndexError" in attempts.settle("--done").stderr
    assert call_id and json.loads(attempts.cli("show", "r", "--json").stdout)["call_id"] == call_id
