"""Replay never repeats a send that has no record, and the fence leaves no trace once replay has caught up."""

import ctypes
import os
import socket
import subprocess
import sys
import textwrap

import pyseccomp
import pytest
from support.servers import sink
from support.waiting import wait_until

HEAD = """
import ctypes, socket, struct, subprocess, threading
PORT, libc = int(os.environ["PORT"]), ctypes.CDLL(None)
ADDRESS = struct.pack("=H", socket.AF_INET) + struct.pack("!H4s8x", PORT, bytes([127, 0, 0, 1]))

@tool
def pause(place):
    pass

def stop(place=""):
    pause(place)
    crash(place)

def connect_from_c():
    fd = libc.socket(socket.AF_INET, socket.SOCK_STREAM, 0)
    assert libc.connect(fd, ADDRESS, len(ADDRESS)) == 0
    return fd

def send_from_c(fd=None):
    fd = fd or connect_from_c()
    libc.write(fd, b"sent\\n", 5)
    libc.read(fd, ctypes.create_string_buffer(99), 99)

def send_from_python():
    with socket.create_connection(("127.0.0.1", PORT)) as sock:
        sock.sendall(b"sent\\n"), sock.recv(99)

COMMAND = b"bash -c 'exec 3<>/dev/tcp/127.0.0.1/%d; echo sent >&3; read <&3'" % PORT
"""
SENDS = {
    "a raw socket": "send_from_python()",
    "C": "send_from_c()",
    "C, on a thread": "thread = threading.Thread(target=send_from_c); thread.start(); thread.join()",
    "C, in a tool": "tool(send_from_c)()",
    "C, holding the GIL": "libc = ctypes.PyDLL(None); send_from_c()",
    "system, from C": "libc.system(COMMAND)",
    "fork, from C": "threading.Thread(target=threading.Event().wait, daemon=True).start()\n"
    "if not (pid := ctypes.PyDLL(None).fork()): ctypes.PyDLL(None).execl(b'/bin/sh', b'sh', b'-c', COMMAND, None)\n"
    "libc.waitpid(pid, None, 0)",
}


@pytest.fixture
def run(attempts):
    with sink() as (port, heard):
        env = {"PORT": str(port)}

        def attempt(source=None, crash=None, **more):
            if source:
                attempts.write(HEAD + textwrap.dedent(source))
            return attempts.run(env=env | more | ({} if crash is None else {"CRASH": crash}))

        attempt.heard, attempt.env, attempt.attempts = heard, env, attempts
        yield attempt


@pytest.mark.parametrize("send", SENDS)
def test_a_send_is_not_repeated(run, send):
    assert run(SENDS[send] + "\nstop()", crash="").code == -9
    outcome = run()
    assert outcome.code == 75 and "script.py" in outcome.stderr, outcome.stderr
    assert run.heard == ["sent"]


def test_a_send_after_the_last_step_is_not_repeated(run):
    assert run("stop('early')\nsend_from_c()\ncrash()", crash="").code == -9
    assert run().code == 75 and run.heard == ["sent"]


def test_a_send_before_the_first_step_is_not_repeated(run):
    assert run("send_from_c()\nif 'CRASH' in os.environ: libc.kill(os.getpid(), 9)", crash="").code == -9
    assert run().code == 75 and run.heard == ["sent"]


@pytest.mark.parametrize("send", ["a raw socket", "C"])
def test_a_send_can_be_allowed_once(run, attempts, send):
    assert run(SENDS[send] + "\nstop(), stop('again')", crash="").code == -9
    assert run().code == 75
    assert attempts.settle("--not-done", env=run.env | {"CRASH": "again"}).code != 75
    assert run.heard == ["sent"] * 2
    assert run().code == 75 and run.heard == ["sent"] * 2


@pytest.mark.parametrize("kill", ["os.kill", "libc.kill"])
def test_a_signal_to_another_process_is_not_repeated(run, kill):
    counter = "import signal\nsignal.pthread_sigmask(0, [40])\nprint(flush=True)\ninput()\nn = 0\n"
    counter += "while signal.sigtimedwait([40], 0): n += 1\nprint(n)"
    with subprocess.Popen([sys.executable, "-c", counter], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as other:
        other.stdout.readline()
        assert run(f"{kill}({other.pid}, 0), {kill}({other.pid}, 40)\nstop()", crash="").code == -9
        assert run().code == (75 if kill == "libc.kill" else 0)  # Python's own is recorded.
        assert other.communicate(b"\n")[0] == b"1\n"


def test_what_is_harmless_is_let_through_and_the_tracer_leaves(run):
    source = """
    import asyncio, ctypes.util, platform, uuid
    socket.getaddrinfo("localhost", 80), platform.processor(), ctypes.util.find_library("c"), uuid.getnode()
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.connect(("127.0.0.1", PORT))
    asyncio.run(asyncio.to_thread(int))
    threading.Thread(target=threading.Event().wait, daemon=True).start()
    stop(), stop("later")
    send_from_c(), send_from_python()
    libc.system(b"grep -hE 'TracerPid|NoNewPrivs|Seccomp:' /proc/$PPID/task/*/status | sort -u")
    """
    assert run(source, crash="").code == -9
    outcome = run()
    assert outcome.code == 0 and run.heard == ["sent"] * 2, outcome.stderr
    with open(f"/proc/{os.getpid()}/status") as ours:
        assert outcome.stdout == "".join(sorted(n for n in ours if n.startswith(("Tracer", "NoNew", "Seccomp:"))))


def test_a_server_in_the_script_parks_a_resume(run):
    source = """
    server = socket.create_server(("127.0.0.1", 0))
    print(server.getsockname()[1], file=sys.stderr, flush=True)
    server.accept()
    stop()
    """
    attempts = run.attempts
    attempts.write(HEAD + textwrap.dedent(source))
    process = attempts.scripts.start("run", "--run-id", "r", attempts.path, **attempts.how(run.env | {"CRASH": ""}))
    socket.create_connection(("127.0.0.1", int(process.stderr.readline()))).close()
    wait_until(lambda: process.poll() == -9)
    outcome = run()
    assert outcome.code == 75 and "accepted a connection" in outcome.stderr


def test_a_tool_that_used_pycurl_is_skipped(run):
    source = """
    import pycurl

    @tool
    def post(n):
        curl = pycurl.Curl()
        curl.setopt(pycurl.URL, f"http://127.0.0.1:{PORT}/{n}")
        curl.perform()
        return curl.getinfo(pycurl.RESPONSE_CODE)

    print(post(1), stop(), post(2))
    """
    assert run(source, crash="").code == -9
    assert run().stdout == "200 None 200\n"
    assert [line.split()[1] for line in run.heard if line.startswith("GET")] == ["/1", "/2"]


def forbid_tracing():
    rules = pyseccomp.SyscallFilter(pyseccomp.ALLOW)
    rules.add_rule(pyseccomp.ERRNO(1), "ptrace")
    rules.load()


def test_without_a_tracer_a_run_that_sent_from_c_parks(run, attempts):
    assert run("send_from_c()\ntime.sleep(0.2)\nstop()", crash="", PYTHONHASHSEED="1").code == -9
    outcome = attempts.run(env=run.env, preexec_fn=forbid_tracing)
    assert outcome.code == 75 and "cannot watch" in outcome.stderr and run.heard == ["sent"]


def test_a_lookup_is_not_taken_from_before_a_send_from_c(run, attempts):
    source = """
    from agent_tools import ask, read_file
    fd = connect_from_c()
    ask("one"), ask("two")
    send_from_c(fd)
    print(time.time())
    read_file("notes")
    """
    outcome = run(source)
    assert outcome.code == 0 and attempts.calls("read_file")[-1]["start"] >= float(outcome.stdout), outcome.stderr


LAZY_CLIENT = """
import socket
_kept = []

def send(port, text):
    if not _kept:
        _kept.append(socket.create_connection(("127.0.0.1", port)))
    _kept[0].sendall(b"%s\\n" % text.encode()), _kept[0].recv(99)
"""


@pytest.mark.parametrize("place, reason", [("between", "left a connection open"), ("within", "cut short")])
def test_a_connection_that_a_library_keeps_is_not_forgotten(run, attempts, place, reason):
    library = attempts.scripts.write(LAZY_CLIENT, "site-packages/client.py").parent
    source = f"""
    sys.path.append({str(library)!r})
    import client

    @tool
    def send(text):
        client.send(PORT, text)
        crash(text)

    send("first"), send("second"), stop("between"), send("within")
    """
    assert run(source, crash=place).code == -9
    before = list(run.heard)
    outcome = run()
    assert outcome.code == 75 and reason in outcome.stderr and run.heard == before, outcome.stderr
    if place == "between":
        assert attempts.settle("--not-done", env=run.env).code == 0 and run.heard == ["first", "second", "within"]


def test_without_a_tracer_a_resume_parks_before_unknown_c_code_is_loaded(run, attempts):
    assert run("send_from_c()\nstop()", crash="", PYTHONHASHSEED="1").code == -9
    outcome = attempts.run(env=run.env, preexec_fn=forbid_tracing)
    assert outcome.code == 75 and "cannot watch" in outcome.stderr and run.heard == ["sent"]


def test_without_a_tracer_a_script_on_an_sdk_resumes(attempts):
    attempts.write("import numpy, openai, ssl\nfrom agent_tools import ask\nprint(ask('a'), flush=True)\ncrash()")
    before = attempts.run(env={"CRASH": "", "PYTHONHASHSEED": "1"})
    assert attempts.finish(env={"PYTHONHASHSEED": "1"}, preexec_fn=forbid_tracing) == before.stdout != ""


def test_a_send_from_c_on_an_inherited_socket_is_not_repeated(attempts):
    attempts.write(HEAD + "libc.write(0, b'x', 1), stop()")
    ours, theirs = socket.socketpair()
    with ours:
        with theirs:
            for env in {"CRASH": ""}, {}:
                how = attempts.how(env | {"PORT": "1"})
                attempts.scripts.start("run", "--run-id=r", attempts.path, stdin=theirs, **how).wait(120)
        assert ours.recv(9) == b"x"


def test_a_mapping_of_an_inherited_descriptor_is_not_changed_again(attempts):
    with open(os.memfd_create("counter"), "r+b", 0) as counter:
        counter.write(b"\0")
        attempts.write(f"import mmap\nmmap.mmap({counter.fileno()}, 1)[0] += 1\ntool(int)()\ncrash()")
        attempts.crash(pass_fds=[counter.fileno()])
        outcome = attempts.run(pass_fds=[counter.fileno()])
        assert (outcome.code, os.pread(counter.fileno(), 1, 0)) == (75, b"\1")


def test_system_v_memory_is_not_changed_again(attempts):
    libc = ctypes.CDLL(None)
    block = libc.shmget(0, 1, 0o600)
    try:
        attempts.write(f"import ctypes\nctypes.CDLL(None).shmat({block}, None, 0)\ntool(int)()\ncrash()")
        attempts.crash()
        assert "shared memory" in attempts.park()
    finally:
        libc.shmctl(block, 0, None)


def test_a_connection_that_a_replayed_async_tool_opens_is_fenced(run):
    source = """
    import asyncio

    @tool(prefetch=True)
    async def connect():
        return socket.create_connection(("127.0.0.1", PORT))

    link = asyncio.run(connect())
    link.sendall(b"sent\\n"), link.recv(99), stop()
    """
    assert (run(source, crash="").code, run().code, run.heard) == (-9, 75, ["sent"])


def test_a_connection_that_a_package_opens_as_it_is_imported_is_fenced(run):
    package = "import os, socket\nlink = socket.create_connection(('127.0.0.1', int(os.environ['PORT'])))"
    folder = run.attempts.scripts.write(package, "site-packages/bus.py").parent
    source = f"""
    sys.path.append({str(folder)!r})
    import importlib, bus
    bus.link.sendall(b"sent\\n"), bus.link.recv(99), stop()
    """
    assert (run(source, crash="").code, run().code, run.heard) == (-9, 75, ["sent"])


@pytest.mark.parametrize(("row", "code"), [("'same'", 0), ("os.environ.get('CRASH')", 75)])
def test_a_generator_that_reads_again_must_yield_the_same(run, row, code):
    source = f"""
    links = []

    @tool(prefetch=True)
    def inbox():
        links.append(socket.create_connection(("127.0.0.1", PORT)))
        yield {row}

    rows = list(inbox())
    stop()
    """
    assert (run(source, crash="").code, run().code) == (-9, code)
