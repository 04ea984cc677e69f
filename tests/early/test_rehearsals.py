"""A rehearsed command tells the shadow the next prompt. It changes nothing, and the script still runs it."""

import os
import pickle
import socket
import subprocess
import sys

import pytest
from support.mock_provider import MockProvider

from lookahead.core.errors import UsageError
from lookahead.shadow.errands import rehearsals
from lookahead.shadow.processes.protocol import Facts
from lookahead.shadow.state import S
from lookahead.transport.routes import Routes

MARKS = "--prefetch=models reads=", "--prefetch=command * rehearse"
SHELL = """
import pathlib, subprocess

def shell(line, folder="."):
    return subprocess.run(line, shell=True, cwd=folder, stdout=-1, stderr=-2, text=True).stdout.strip()
"""
has_namespaces = subprocess.run(["unshare", "-Urmpfn", "--mount-proc", "true"], capture_output=True).returncode == 0
needs_namespaces = pytest.mark.skipif(not has_namespaces, reason="user namespaces are not allowed here")


@pytest.fixture
def provider(scripts):
    with MockProvider(scripts) as server:
        yield server


def run(provider, source, awaits, marks=MARKS, **how):
    provider.awaits = lambda: set(awaits) <= {*provider.prompts()}
    outcome = provider.run(SHELL + source, marks, **how)
    assert outcome.code == 0, outcome.stderr
    return outcome


@pytest.mark.quick
@pytest.mark.parametrize("mark", ["command rehearse", "mcp look rehearse", "command ls quota=a rehearse"])
def test_a_wrong_mark_is_refused(mark):
    with pytest.raises(UsageError, match="rehearse follows"):
        Routes([mark])


TASKS = """
for name in "ab":
    os.mkdir(name)
ask("first")
print(os.listdir("a"), os.listdir("b"))
for name in "ab":
    pathlib.Path(name, "start").write_text(name)
    shell("cat start >> log", name), shell("echo + >> log", name)
    ask(seen := subprocess.check_output(["cat", "log"], cwd=name, text=True).strip())
    print(seen)
"""


@needs_namespaces
def test_each_command_sees_the_files_of_those_before_it_and_is_made_once(provider):
    assert run(provider, TASKS, ["a+", "b+"]).stdout == "[] []\na+\nb+\n"
    assert sorted(provider.prompts()) == ["a+", "b+"]


@needs_namespaces
@pytest.mark.clusters
def test_commands_are_rehearsed_on_a_cluster(provider, cluster):
    assert run(provider, TASKS, ["a+", "b+"], cluster=cluster).stdout == "[] []\na+\nb+\n"


def test_no_command_is_rehearsed_unless_a_mark_covers_it(provider):
    source = 'ask("first")\nask(shell("echo a"))\nask("last")'
    run(provider, source, ["last"], [MARKS[0], "--prefetch=command cat * rehearse"])
    assert provider.prompts() == ["last", "a"]


@needs_namespaces
def test_a_rehearsal_reaches_nothing_outside_its_copy(provider, tmp_path):
    """The script itself never comes to these commands."""
    (kept := tmp_path / "kept").write_text("old")
    with socket.create_server(("127.0.0.1", 0)) as port, socket.socket(socket.AF_UNIX) as path:
        path.bind(address := f"/tmp/lookahead-test-{os.getpid()}.socket")
        path.listen()
        connect = f"{sys.executable} -c 'import socket; socket.socket(socket.AF_%s).connect(%s)'"
        lines = [
            f"(echo new > {kept}; rm {kept}) 2>/dev/null",
            connect % ("INET", f'("127.0.0.1", {port.getsockname()[1]})'),
            connect % ("UNIX", f'"{address}"'),
        ]
        source = f"""
for number in range(4):
    os.mkdir(str(number))
ask("first")
if sys.modules["lookahead.process.forks"].is_shadow:
    for number, line in enumerate({lines!r}):
        ask(shell(line, str(number)) + str(number))
    ask(shell("echo last", "3"))
"""
        try:
            run(provider, source, ["0", "last"], MARKS)
        finally:
            os.remove(address)
        for server in port, path:
            server.setblocking(False)
            with pytest.raises(BlockingIOError):
                server.accept()
    assert kept.read_text() == "old"


STAGE = """
import os, sys
from lookahead.shadow.errands import orders, stage, supervision
code, *written = sys.argv[1:]
run = orders.describe_run([sys.executable, "-c", code], {"env": {"TMPDIR": os.getcwd()}})
try:
    stage.rehearse(os.pipe()[0], os.getcwd(), [(dict.fromkeys(written, b"x"), tuple(run))])
    print("rehearsed", flush=True)
except supervision.Refused:
    print("refused", flush=True)
os._exit(0)
"""


@needs_namespaces
@pytest.mark.parametrize(
    ("code", "written", "fate"),
    [
        ("socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM).sendto(b'x', '../socket')", [], "refused"),
        ("fcntl.lockf(open('../file'), fcntl.LOCK_SH)", [], "refused"),
        ("fcntl.flock(open('../file'), fcntl.LOCK_SH)", [], "refused"),
        ("pass", ["../pipe"], "refused"),
        ("fcntl.lockf(open('file', 'w'), fcntl.LOCK_EX), socket.socket(socket.AF_UNIX)", ["note"], "rehearsed"),
    ],
)
def test_no_datagram_lock_or_named_pipe_leads_out_of_the_copy(tmp_path, code, written, fate):
    (tmp_path / "file").touch(), (folder := tmp_path / "folder").mkdir(), os.mkfifo(tmp_path / "pipe")
    line = [sys.executable, "-c", STAGE, f"import fcntl, socket; {code}", *(str(folder / name) for name in written)]
    with open(tmp_path / "pipe", "r+b", 0):
        assert subprocess.check_output(line, cwd=folder, text=True) == f"{fate}\n"
    assert not os.listdir(folder)


@needs_namespaces
def test_a_rehearsal_that_differs_changes_no_result(provider):
    provider.answer = lambda request: {"text": request.prompt}
    line = f"test $(readlink /proc/self/ns/pid) = '{os.readlink('/proc/self/ns/pid')}' && echo real || echo copy"
    source = f'ask("first")\nprint(text(ask(shell({line!r}))))'
    assert run(provider, source, ["copy"]).stdout == "real\n"


@pytest.mark.quick
@pytest.mark.parametrize(
    ("turns", "used", "stops"),
    [("xx", 1, False), ("x.x.x", 1, True), ("xxx", 2, False), ("x.....x.x", 1, False), ("......xxx", 1, True)],
)
def test_rehearsals_stop_once_what_the_script_uses_of_them_keeps_differing(monkeypatch, turns, used, stops):
    """At each `x`, the real command prints other text. Part 1 of an outcome is its output, and 2 its errors."""
    for name, value in {"facts": Facts.none(), "learnt": Facts.none(), "twins": {}, "weighings": 0}.items():
        monkeypatch.setattr(S, name, value, raising=False)
    for number, turn in enumerate(turns):
        rehearsals._used(name := f"command a#{number}", (0, ".", ""), used)
        S.facts.values[name] = pickle.dumps((0, turn, ""))
    assert rehearsals._keep_differing() == stops
