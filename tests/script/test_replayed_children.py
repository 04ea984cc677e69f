"""What a script learnt of its commands before a crash, and uses only after it."""

import pytest

OPEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="See docs/known-issues.md.")
HEAD = """
import fcntl, posix, resource, select, subprocess, termios
from pathlib import Path

def in_reverse(wait):
    '''Start two commands, of which the second ends first, and return the order in which `wait` gives them.'''
    first = subprocess.Popen("until [ -e go ]; do sleep 0.01; done", shell=True)
    select.select([], [], [], 0.2)
    second = subprocess.Popen("true")
    names = {first.pid: "first", second.pid: "second"}
    order = [names[wait()]]
    Path("go").touch()
    return [*order, names[wait()]]

def poll():
    while not (pid := os.waitpid(-1, os.WNOHANG)[0]):
        time.sleep(0.01)
    return pid

def await_two_bytes(pipe):
    for _ in range(3000):
        if fcntl.ioctl(pipe, termios.FIONREAD, bytes(4))[0] < 2:
            select.select([], [], [], 0.01)

LARGE = [sys.executable, "-c", "b'x' * (300 << 20)"]
"""
TAIL = """
subprocess.run("true")
if os.environ.get("CRASH") is not None:
    posix.kill(os.getpid(), 9)
"""
CASES = [
    pytest.param("seen = in_reverse(lambda: os.waitpid(0, 0)[0])", "seen", "['second', 'first']", id="a group's wait"),
    pytest.param("seen = in_reverse(poll)", "seen", "['second', 'first']", id="a poll of any child"),
    pytest.param(
        "child = subprocess.Popen(LARGE); seen = os.wait4(child.pid, 0)[2]",
        "seen.ru_maxrss > 300_000",
        "True",
        id="a child's usage",
    ),
    pytest.param(
        "signal.pthread_sigmask(signal.SIG_BLOCK, [15])\n"
        "code = 'import signal; signal.pthread_sigmask(signal.SIG_UNBLOCK, [15]); signal.raise_signal(15)'\n"
        "seen = subprocess.Popen([sys.executable, '-c', code]).wait()",
        "seen",
        "-15",
        id="a signal that the script blocks",
    ),
    pytest.param(
        "signal.signal(35, signal.SIG_IGN)\n"
        "code = 'import signal; signal.signal(35, signal.SIG_DFL); signal.raise_signal(35)'\n"
        "seen = subprocess.Popen([sys.executable, '-c', code]).wait()",
        "seen",
        "-35",
        id="a real-time signal that the script ignores",
    ),
    pytest.param(
        "subprocess.run(LARGE)",
        "resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss > 300_000",
        "True",
        id="all children's usage",
        marks=OPEN,
    ),
    pytest.param(
        "heard = []; signal.signal(signal.SIGCHLD, lambda *_: heard.append(1))\n"
        "for _ in range(9): subprocess.run('true'); time.sleep(0.02)",
        "len(heard) >= 9",
        "True",
        id="SIGCHLD",
        marks=OPEN,
    ),
    pytest.param(
        "line = 'printf a; until [ -e go ]; do sleep 0.01; done; printf b'\n"
        "child = subprocess.Popen(line, shell=True, stdout=subprocess.PIPE)\n"
        "'CRASH' in os.environ or await_two_bytes(child.stdout)\n"
        "seen = child.stdout.read1(9); Path('go').touch(); child.communicate()",
        "seen",
        "b'a'",
        id="the output so far",
        marks=OPEN,
    ),
]


@pytest.mark.parametrize(("before", "after", "expected"), CASES)
def test_a_resume_learns_the_same(attempts, before, after, expected):
    attempts.write(f"{HEAD}{before}{TAIL}print({after})")
    if (outcome := attempts.run(env={"CRASH": ""})).code != -9:
        pytest.fail(outcome.stderr)
    assert attempts.finish() == expected + "\n"


def test_c_code_sees_no_later_content_in_a_folder_that_is_named_like_pythons(attempts):
    attempts.write("""
        import subprocess
        from lxml import etree
        subprocess.run("mkdir my-packages; echo '<a>1</a>' > my-packages/a.xml", shell=True)
        old = etree.parse("my-packages/a.xml").getroot().text
        subprocess.run("echo '<a>2</a>' > my-packages/a.xml", shell=True)
        crash()
        print(old)
    """)
    attempts.crash()
    assert "would read the later changes" in attempts.park()


@OPEN
def test_a_poll_finds_a_stopped_child(attempts):
    attempts.write("""
        import posix, subprocess
        child = subprocess.Popen("kill -STOP $$", shell=True)
        posix.waitid(os.P_PID, child.pid, os.WSTOPPED | os.WNOWAIT)
        print(os.WIFSTOPPED(os.waitpid(child.pid, os.WNOHANG | os.WUNTRACED)[1]))
        child.kill(), child.wait()
    """)
    assert attempts.finish() == "True\n"


@OPEN
def test_the_runtime_does_not_keep_a_mock_of_a_clock(attempts):
    attempts.write("""
        import subprocess
        from unittest import mock
        with mock.patch("time.monotonic", return_value=0.0) as clock:
            subprocess.Popen("true").wait()
        print(clock.call_count)
    """)
    assert attempts.finish() == "0\n"


@OPEN
def test_the_work_of_a_raw_thread_is_replayed(attempts):
    attempts.write("""
        import _thread, subprocess
        (done := _thread.allocate_lock()).acquire()
        _thread.start_new_thread(lambda: (note("once"), done.release()), ())
        done.acquire()
        subprocess.run("true")
        crash()
    """)
    attempts.crash()
    attempts.finish()
    assert attempts.notes() == ["once"]
