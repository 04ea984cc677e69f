"""What a script had learnt beside its own command or database, when a crash came before its next result or change."""

import socket
import subprocess
import time
from unittest.mock import Mock

import psutil
import pytest

from lookahead.script.children.proc_looks import ProcLooks

OPEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="See docs/known-issues.md.")
HEAD = """
import posix, select, sqlite3, subprocess
from pathlib import Path

def start(before, after=":"):
    '''The command does the second thing after `go`. A replayed one has time to end before this returns.'''
    line = f"{before}; echo; until [ -e go ]; do sleep 0.01; done; {after}"
    (child := subprocess.Popen(line, shell=True, stdout=subprocess.PIPE, bufsize=0)).stdout.readline()
    select.select([], [], [], 0.5)
    return child

def go():
    posix.close(posix.open("go", os.O_CREAT))  # This is no change that the runtime notes.

def sleep_and_crash():
    time.sleep(0.02)
    if os.environ.get("CRASH") is not None:
        posix.kill(os.getpid(), 9)  # The runtime gets no warning of this.
"""
LOOKS = {
    "a poll": ("child = start(':'); seen = child.poll(); go(), child.wait()", "None"),
    "a file": ("child = start('echo 1 > f', 'echo 2 > f'); seen = int(Path('f').read_text()); go(), child.wait()", "1"),
    "a log": (
        "Path('log').touch(); log, seen = open('log'), ''\n"
        "child = start('printf a >> log', 'printf b >> log')\n"
        "while child.poll() is None:\n"
        "    seen += log.read(); go(), time.sleep(0.01)\n"
        "seen += log.read()",
        "ab",
    ),
    "a timeout": (
        "child = start(':')\n"
        "try: seen = child.wait(0.01)\n"
        "except subprocess.TimeoutExpired: seen = 'late'; go(), child.wait()",
        "late",
    ),
    "a new database": ("seen = os.path.exists('db'); sqlite3.connect('db')", "False"),
}


def crash(attempts, source):
    attempts.write(HEAD + source + "\nsleep_and_crash()\nprint(seen)")
    if (outcome := attempts.run(env={"CRASH": ""})).code != -9:
        pytest.fail(outcome.stderr)


@pytest.mark.parametrize("name", LOOKS)
def test_a_look_stands_once_the_scripts_own_work_has_gone_on(attempts, name):
    source, seen = LOOKS[name]
    crash(attempts, source)
    assert attempts.finish() == seen + "\n"


def test_an_input_can_be_supplied_though_a_database_was_made_after_the_look(attempts):
    attempts.write(
        HEAD
        + "seen = os.path.exists('db'), os.path.exists('input')\nsqlite3.connect('db')\nassert seen[1]\nprint(seen)"
    )
    assert attempts.run().code == 1
    (attempts.cwd / "input").touch()
    assert attempts.finish() == "(False, True)\n"


@OPEN
def test_a_look_stands_once_c_code_has_changed_the_file(attempts):
    crash(attempts, "seen = os.path.exists('f'); __import__('io').FileIO('f', 'w').close()")
    outcome = attempts.run()
    assert outcome.code == 75 or outcome.stdout == "False\n"


def test_a_look_stands_after_a_kill_in_a_slow_read(attempts, scripts):
    with socket.create_server(("127.0.0.1", 0)) as server:
        server.settimeout(60)
        url = f"http://127.0.0.1:{server.getsockname()[1]}/page"
        attempts.write(f"""
            import urllib.request
            seen = os.path.exists("f")
            urllib.request.urlopen({url!r}).read()
            print(seen)
        """)
        command = "run", "--run-id", "r", "--sequential", "--prefetch", f"GET {url}", attempts.path
        first = scripts.start(*command, **attempts.how())
        with server.accept()[0] as connection:
            connection.recv(4096)
            await_poll(first)
            first.kill()
            first.wait()
        (attempts.cwd / "f").touch()
        second = scripts.start(*command, **attempts.how())
        with server.accept()[0] as connection:
            connection.recv(4096)
            connection.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")
            assert second.communicate(timeout=60)[0] == "False\n"


def await_poll(process: subprocess.Popen):
    """Return once it has slept through a second, which is far more than a call needs to count as slow."""
    watched, idle = psutil.Process(process.pid), 0
    while idle < 20:
        idle = idle + 1 if watched.status() == psutil.STATUS_SLEEPING else 0
        time.sleep(0.05)


@pytest.mark.parametrize("wait", ["child.wait()", "child.communicate()"])
def test_an_alarm_rings_in_the_wait_for_a_command_in_which_it_did(attempts, wait):
    source = f"""
def ring(*_):
    raise TimeoutError
signal.signal(signal.SIGALRM, ring)
child = subprocess.Popen("until [ -e go ]; do sleep 0.01; done", shell=True)
signal.alarm(2)
try:
    seen = {wait}
except TimeoutError:
    seen = "late"
    Path("go").touch(), child.wait()
"""
    crash(attempts, source)
    assert attempts.finish() == "late\n"


def test_output_that_came_after_a_timeout_is_not_read_before_it(attempts):
    source = """
child, seen = start("printf '\\\\nsoon\\\\n'; exec 3>&1 >/dev/null", "printf late >&3"), b""
while select.select([child.stdout], [], [], 0.01)[0] and (data := os.read(child.stdout.fileno(), 9)):
    seen += data
go(), child.wait()
"""
    crash(attempts, source)
    assert attempts.finish() == "b'soon\\n'\n"


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="See docs/known-issues.md. It takes a race.")
def test_a_commands_two_streams_come_in_their_order(attempts):
    source = """
line = "printf a; printf b >&2; until [ -e go ]; do sleep 0.01; done; printf c"
child, seen = subprocess.Popen(line, shell=True, stdin=subprocess.DEVNULL, stdout=-1, stderr=-1, bufsize=0), b""
select.select([], [], [], 0.5)
while seen.count(b"c") == 0:
    seen += b"".join(pipe.read(9) for pipe in select.select([child.stdout, child.stderr], [], [])[0])
    b"b" in seen and go()
child.wait()
"""
    crash(attempts, source)
    assert attempts.finish() == "b'abc'\n"


PROC_LOOKS = {
    "psutil": "seen = psutil.Process(child.pid).is_running(); go()",
    "a path": "seen = Path(f'/proc/{child.pid}').exists(); go()",
    "a listing": "seen = bool(psutil.Process().children()); go()",
    "a tree that is killed": "top = psutil.Process(child.pid); top.children(recursive=True), top.kill(); seen = True",
}


@pytest.mark.parametrize("name", PROC_LOOKS)
def test_a_look_in_proc_for_a_replayed_command_parks_until_it_is_settled(attempts, name):
    crash(attempts, f"import psutil\nchild = start(':')\n{PROC_LOOKS[name]}\nchild.wait()")
    assert "looks in /proc" in attempts.park()
    settled = attempts.settle("--not-done")
    assert (settled.code, settled.stdout) == (0, "True\n"), settled.stderr


def test_other_looks_in_proc_beside_a_replayed_command_do_not_park(attempts):
    look = "seen = psutil.Process().is_running() and os.path.isdir('/proc') and Path('/dev/stdout').resolve() != ''"
    crash(attempts, f"import psutil\nchild = start(':')\n{look}\ngo(), child.wait(), psutil.pids()")
    assert attempts.finish() == "True\n"


@pytest.mark.parametrize("has_ended", [True, False])
def test_a_listing_parks_only_beside_one_that_has_not_ended(has_ended):
    parts, process = Mock(**{"home.is_trial": False}), Mock(pid=7, real=0, is_ending=lambda: has_ended)
    assert ProcLooks(parts, {7: process}).redirect("listdir", b"/proc") == b"/proc"
    assert parts.steps.park_unless_allowed.called != has_ended
