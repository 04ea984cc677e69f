"""A command holds no model call back once the kernel has shown that it reached nothing. Tracing never changes it."""

import os
import platform
import shutil
import socket
import subprocess
import sys
import time

import psutil
import pytest
from support.mock_provider import MockProvider
from support.waiting import wait_until

from lookahead.core.identity import Ledger, models_at
from lookahead.script.children.proofs import Watcher, report
from lookahead.script.ordering import disks, exposure

pytestmark = pytest.mark.skipif(platform.machine() != "x86_64", reason="commands are traced only on x86-64")
LIBC = "import ctypes, struct; libc = ctypes.CDLL(None); "
LISTENER = (
    LIBC + "rule = ctypes.create_string_buffer(struct.pack('HBBI', 6, 0, 0, 0x7FFF0000)); libc.prctl(38, 1, 0, 0, 0); "
    "print(libc.syscall(317, 1, 8, struct.pack('HP', 1, ctypes.addressof(rule))) > 0)"
)


@pytest.fixture(scope="module")
def watcher():
    return Watcher()


@pytest.fixture
def traced(watcher, tmp_path):
    def run(*line):
        tracer = watcher.attach(20_000)
        done = subprocess.run(line, cwd=tmp_path, stdin=subprocess.DEVNULL, capture_output=True, text=True)
        files = report(tracer, True)[1]
        return done.stdout, files and sorted(os.path.relpath(path, tmp_path) for path in files)

    return run


@pytest.fixture
def provider(scripts):
    with MockProvider(scripts) as server:
        yield server


@pytest.mark.parametrize(
    ("line", "printed", "files"),
    [
        ("echo b a | tr ' ' '\\n' | sort", "a\nb\n", []),
        ("echo a > one; mkdir two; mv one two/three", "", ["one", "two", "two/three"]),
        ("mkdir scratch; touch scratch/a; rm -r scratch", "", []),
        ("trap 'echo heard' USR1; kill -USR1 $$", "heard\n", []),
        ("sleep 100 & kill $!; wait", "", []),
        (f"{sys.executable} -B -c 'import threading; threading.Thread(target=print).start()'", "\n", []),
        ("kill -URG $PPID", "", None),
        ("mkfifo pipe; echo done", "done\n", None),
    ],
)
def test_the_tracer_reports_what_a_command_has_changed(traced, line, printed, files):
    assert traced("sh", "-c", line) == (printed, files)


def test_a_command_with_too_many_calls_is_let_go(watcher):
    tracer = watcher.attach(5)
    assert b"TracerPid:\t0\n" in subprocess.check_output(["cat", "/proc/self/status"])
    assert report(tracer, True) == (6, None)


@pytest.mark.parametrize("most_calls", range(400, 408))
def test_letting_go_cuts_no_read_short(watcher, most_calls):
    tracer = watcher.attach(most_calls)
    printed = subprocess.check_output("dd if=/dev/zero bs=32k count=500 status=none | wc -c", shell=True)
    assert (int(printed), report(tracer, True)[1]) == (500 << 15, None)


def test_a_child_that_ends_interrupts_no_wait(traced):
    source = LIBC + (
        "import os; parent, is_child = os.getpid(), not os.fork()\n"
        "while is_child:\n"
        "    if b'TracerPid:\\t0' in open(f'/proc/{parent}/status', 'rb').read(): os._exit(0)\n"
        "print(libc.epoll_wait(libc.epoll_create(1), bytes(12), 1, 100))"
    )
    assert traced(sys.executable, "-B", "-c", source) == ("0\n", None)


@pytest.mark.parametrize("timer", ["alarm(1)", "setitimer(0, 1.0)"])
def test_a_timer_in_a_command_bounds_the_tracing(traced, timer):
    source = f"import os; from _signal import *; signal(SIGALRM, SIG_IGN); {timer}; [os.getppid() for _ in range(600)]"
    assert traced(sys.executable, "-IS", "-B", "-c", source) == ("", None)


@pytest.mark.parametrize(("before", "timeout", "is_traced"), [
    ("pass", None, True), ("pass", 600, True), ("pass", 3, False), ("signal.alarm(3)", None, False),
    ("signal.signal(signal.SIGCHLD, lambda *_: None)", None, False),
])  # fmt: skip
def test_tracing_takes_little_of_a_timeout_and_adds_no_signal(provider, before, timeout, is_traced):
    outcome = provider.run(f"""
        import signal, subprocess
        ask("first")
        signal.signal(signal.SIGALRM, signal.SIG_IGN)
        {before}
        line = "dd if=/dev/zero of=/dev/null bs=1 count=800 status=none; grep TracerPid /proc/self/status"
        try:
            subprocess.run(line, shell=True, timeout={timeout}, env={{"PATH": "/usr/bin:/bin"}})
        except subprocess.TimeoutExpired:
            print("TracerPid:\\t0")
    """)
    assert ("TracerPid:\t0" not in outcome.stdout, outcome.code) == (is_traced, 0), outcome.stderr


@pytest.mark.parametrize(("before", "is_traced"), [("pass", True), ("post('/reload')", False)])
def test_a_command_that_may_wait_for_an_earlier_change_proves_nothing(provider, before, is_traced):
    outcome = provider.run(f"""
        {before}
        ask("first")
        os.system("sleep 0.5; grep TracerPid /proc/self/status")
    """)
    assert ("TracerPid:\t0" not in outcome.stdout, outcome.code) == (is_traced, 0), outcome.stderr


def test_a_command_that_waits_in_a_read_proves_nothing(watcher):
    tracer = watcher.attach(20_000, may_wait=False)
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as command:
        wait_until(lambda: psutil.Process(command.pid).status() == psutil.STATUS_SLEEPING)
        time.sleep(0.5)  # Any longer wait has the same outcome.
        assert command.communicate(b"ready")[0] == b"ready"
    assert report(tracer, True)[1] is None


def test_a_connection_proves_nothing_and_is_made(traced):
    with socket.create_server(("127.0.0.1", 0)) as server:
        source = f"import socket; socket.create_connection({server.getsockname()}); print('made')"
        assert traced(sys.executable, "-B", "-c", source) == ("made\n", None)


def test_a_command_may_have_a_seccomp_listener_or_a_debugger(traced):
    assert traced(sys.executable, "-B", "-c", LISTENER) == ("True\n", None)
    assert traced(sys.executable, "-B", "-c", LIBC + "print(libc.ptrace(0, 0, 0, 0))") == ("0\n", None)


def test_a_setuid_program_runs_untraced(traced, tmp_path):
    line = "./cat /proc/self/status | grep -E 'TracerPid|NoNewPrivs|Seccomp'"
    os.chmod(shutil.copy(shutil.which("cat"), tmp_path), 0o4755)
    plain = subprocess.run(line, shell=True, cwd=tmp_path, capture_output=True, text=True).stdout
    assert traced("sh", "-c", line) == (plain, None)


def test_a_process_that_outlives_its_command_is_let_go(traced, tmp_path):
    printed, files = traced("sh", "-c", "(until [ -e go ]; do sleep 0.01; done; touch done) >/dev/null 2>&1 & echo $!")
    try:
        assert files is None
        wait_until(lambda: "TracerPid:\t0\n" in open(f"/proc/{int(printed)}/status").read())  # noqa: SIM115
    finally:
        (tmp_path / "go").touch()
    wait_until((tmp_path / "done").exists)


def test_a_command_goes_on_if_its_tracer_is_killed(watcher):
    tracer = watcher.attach(20_000)
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as command:
        with open(f"/proc/{command.pid}/status") as status:
            pid = int(status.read().partition("TracerPid:")[2].split()[0])
        assert psutil.Process(pid).ppid() == watcher._pid
        os.kill(pid, 9)
        assert command.communicate(b"alive")[0] == b"alive"
    assert report(tracer, True) == (0, None)


def test_a_command_that_never_starts_leaves_the_script_untraced(watcher):
    assert report(watcher.attach(20_000), False) == (0, None)
    wait_until(lambda: "TracerPid:\t0\n" in open("/proc/thread-self/status").read())  # noqa: SIM115


HARMLESS = {
    "a pipe": "subprocess.run('sort', input=b'a', capture_output=True)",
    "os.system": "os.system('true')",
    "a secret folder": "subprocess.run(['touch', 'a'], cwd=folder)",
}


def overlap_of_the_last_calls(provider, command, **how):
    provider.answer = lambda request: (request.prompt != "q1" or wait_until(lambda: "q3" in provider.prompts())) and {}
    source = f"""
        import subprocess, tempfile
        folder = tempfile.mkdtemp()
        for number in range(4):
            ask(f"q{{number}}")
            {command}
    """
    outcome = provider.run(source, **how)
    assert outcome.code == 0, outcome.stderr


@pytest.mark.parametrize("command", HARMLESS)
def test_model_calls_overlap_past_harmless_commands(provider, command):
    overlap_of_the_last_calls(provider, HARMLESS[command])


def test_on_a_cluster_they_overlap_past_changes_to_the_runs_folder(provider, cluster):
    overlap_of_the_last_calls(provider, "subprocess.run(['touch', f'page{number}'])", cluster=cluster)


def test_a_resume_does_not_miss_the_watcher(provider, tmp_path):
    source = """
        for number in range(4):
            print(text(ask(f"q{number}")))
            os.system("true")
            if number == 2 and "CRASH" in os.environ:
                os.kill(os.getpid(), 9)
    """
    provider.answer = lambda request: {"text": request.prompt}
    how = {"options": ["--run-id", "resumed"], "run": "resumed", "cwd": tmp_path}
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("CRASH", "1")
        assert provider.run(source, **how).code == -9
    outcome = provider.run(source, **how)
    assert (outcome.code, outcome.stdout.split()) == (0, ["q0", "q1", "q2", "q3"]), outcome.stderr
    assert provider.prompts().count("q0") == 1


CHANGES = {
    "a file": "subprocess.run(['touch', WEIGHTS])",
    "a request": "subprocess.run([sys.executable, '-c', LOAD])",
    "a process that it leaves": "os.system(f'touch {WEIGHTS} &'); [*iter(lambda: os.path.exists(WEIGHTS), True)]",
    "a link to its secret folder": "subprocess.run(['touch', 'w'], cwd=folder); os.symlink(folder + '/w', WEIGHTS)",
}


@pytest.mark.parametrize("change", CHANGES)
def test_a_trusted_command_that_changes_the_model_voids_the_guesses(provider, scripts, tmp_path, change):
    weights = tmp_path / "weights"

    def answer(request):
        version = "new" if weights.exists() else "old"
        if request.prompt == "q1":
            wait_until(lambda: "q3" in provider.prompts())
        return {"text": version}

    with MockProvider(scripts) as other:
        provider.answer, other.answer = answer, lambda request: weights.touch() or {}
        outcome = provider.run(f"""
            import subprocess, tempfile
            WEIGHTS, folder = {str(weights)!r}, tempfile.mkdtemp()
            LOAD = "import http.client; c = http.client.HTTPConnection('127.0.0.1', {other.server_port}); "
            LOAD += "c.request('GET', '/'); c.getresponse()"
            ask("q0"), os.system("true"), ask("q1"), os.system("true"), ask("q2"), os.system("true")
            before = text(ask("q3"))
            {CHANGES[change]}
            print(before, text(ask("q4")))
        """)
    assert outcome.stdout == "old new\n", outcome.stderr


class LedgerAlone:
    """Stands in for a journal."""

    def __init__(self):
        self.ledger, self.lock = Ledger(), exposure.suppress()

    def __getattr__(self, name):
        return getattr(self.ledger, name)


@pytest.mark.quick
@pytest.mark.parametrize(
    ("distance", "is_cluster", "is_held"),
    [(disks.FAR, False, False), (disks.PRIVATE_NETWORK, False, True), (disks.PRIVATE_NETWORK, True, False),
     (disks.THIS_MACHINE, True, True)],
)  # fmt: skip
def test_which_servers_may_see_the_runs_folder(monkeypatch, tmp_path, distance, is_cluster, is_held):
    monkeypatch.setattr(disks, "distance", lambda host: distance)
    monkeypatch.setattr(disks, "are_local", lambda paths: True)
    journal, reads = LedgerAlone(), (models_at("http://gateway.test"),)
    seen = exposure.Exposure(journal, str(tmp_path) if is_cluster else None)
    seen.before_prompt("gateway.test", reads), seen.give_away()
    assert seen.command_ended(1, [str(tmp_path.resolve() / "page")]) != is_held
    seen.before_prompt("gateway.test", reads)
    assert (".m" in journal.ledger.next_key("asked", reads)) == is_held


@pytest.mark.quick
@pytest.mark.parametrize("distance", [disks.THIS_MACHINE, disks.FAR])
def test_a_resume_begins_one_era_at_a_near_server_and_a_shadow_can_foresee_it(monkeypatch, distance):
    monkeypatch.setattr(disks, "distance", lambda host: distance)
    journal, reads = LedgerAlone(), (models_at("http://gateway.test"),)
    seen = exposure.Exposure(journal, None)
    seen.before_prompt("gateway.test", reads), seen.command_ended(1, []), seen.before_prompt("gateway.test", reads)
    journal.resume(True)
    foreseen = journal.ledger.branch().series("asked", reads)
    exposure.Exposure(journal, None).before_prompt("gateway.test", reads)
    assert journal.series("asked", reads) == foreseen and (".m" in foreseen) == (distance != disks.FAR)


@pytest.mark.quick
@pytest.mark.parametrize(("waits", "share"), [([5.0] * 100, (0.04, 0.1)), ([5.0] + [0.0] * 99, (1, 1))])
def test_tracing_stops_unless_it_pays(monkeypatch, waits, share):
    clock = [1.0]
    monkeypatch.setattr(exposure, "monotonic", lambda: clock[0])
    seen, traced = exposure.Exposure(LedgerAlone(), None), 0
    for wait in waits:
        seen.before_prompt("gateway.test", (models_at("http://gateway.test"),))
        clock[0] += wait
        if seen.wants_proof():
            traced += 1
            seen.command_ended(10_000, [])
    assert share[0] <= traced / len(waits) <= share[1]


@pytest.mark.quick
def test_commands_that_never_prove_harmless_are_traced_ever_more_rarely():
    seen, traced = exposure.Exposure(LedgerAlone(), None), []
    for number in range(1, 20):
        seen.before_prompt("127.0.0.1", (models_at("http://127.0.0.1"),))
        for _ in "add", "commit":
            if seen.wants_proof():
                traced.append(number)
                seen.command_ended(10, None)
    assert traced == [1, 2, 4, 8, 16]


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a deadline that is only a look at the clock is unseen")
def test_a_deadline_that_a_command_keeps_by_the_clock_bounds_the_tracing(watcher):
    tracer = watcher.attach(10**6)
    source = "import subprocess; subprocess.run('dd if=/dev/zero of=/dev/null bs=1 count=300'.split(), timeout=1)"
    done = subprocess.run([sys.executable, "-B", "-c", source], stderr=subprocess.DEVNULL)
    assert (report(tracer, True)[1], done.returncode) == (None, 0)  # A real timeout would end the proof too.
