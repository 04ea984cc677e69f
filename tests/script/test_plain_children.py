"""With no crash, the threads and pipes that serve a script's children change nothing for it or for them."""

import os
import pty
import subprocess

import pytest
from support.scripts import LOOKAHEAD
from support.waiting import wait_until

HEAD = "import os, signal, subprocess, sys\nfrom subprocess import PIPE, Popen\n"
SAME = {
    "an exec of what is no path": """
subprocess.call("true")
for act in lambda: os.execv(None, ["a"]), lambda: os.execve(None, ["a"], {}), lambda: os.execv(path="a"):
    try:
        act()
    except TypeError as error:
        print(error)
""",
    "the default action of SIGPIPE": """
signal.signal(signal.SIGPIPE, signal.SIG_DFL)
for _ in range(20):
    first = Popen(["yes"], stdout=PIPE)
    second = Popen(["head", "-1"], stdin=first.stdout, stdout=PIPE)
    first.stdout.close()
    print(second.communicate(), first.wait())
""",
    "a blocked signal": """
child = Popen(["cat"], stdin=PIPE, stdout=PIPE)
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
os.kill(os.getpid(), signal.SIGTERM)
print(child.communicate(b"text"), signal.sigwait([signal.SIGTERM]))
""",
    "a file that C code opens again as the output": """
import ctypes
saved, libc = os.dup(1), ctypes.CDLL(None)
for word in "first", "last":
    libc.dup2(fd := libc.creat(b"log", 0o600), 1), libc.close(fd)
    subprocess.run(["echo", word])
libc.dup2(saved, 1)
print(repr(open("log").read()))
""",
    "a destructor that talks to a child at exit": """
signal.signal(signal.SIGALRM, lambda *_: None)  # It holds the globals to the very end.

class Sorter:
    def __init__(self):
        self.child = Popen(["sort"], stdin=PIPE, stdout=PIPE)

    def __del__(self, write=os.write):
        write(1, self.child.communicate(b"b\\na\\n")[0])

sorter = Sorter()
""",
    "a file in place of the output that a child has": """
child = Popen(["cat"], stdin=PIPE)
saved = os.dup(1)
os.dup2(os.open("log", os.O_WRONLY | os.O_CREAT), 1)
child.communicate(b"from the child\\n")
os.dup2(saved, 1)
print(repr(open("log").read()))
""",
}


@pytest.mark.parametrize("case", SAME)
def test_it_is_as_under_python(scripts, case):
    assert scripts.same(scripts.write(HEAD + SAME[case])).code == 0


def test_a_childs_output_goes_where_it_did_on_a_resume_too(attempts):
    attempts.write(HEAD + SAME["a file in place of the output that a child has"] + "tool(note)('end'), crash()")
    attempts.crash()
    assert attempts.finish() == "from the child\n''\n"


def test_a_resume_can_read_what_it_has_captured_before_it_waits(attempts):
    source = """
(reader, writer), saved = os.pipe(), os.dup(1)
os.dup2(writer, 1), os.close(writer)
child = Popen(["echo", "captured"])
os.dup2(saved, 1)
text = open(reader).read()
child.wait(), tool(note)(text.strip()), crash(), print(repr(text))
"""
    attempts.write(HEAD + source)
    attempts.crash()
    assert attempts.finish() == "'captured\\n'\n"


def test_a_command_leaves_the_scripts_lock_on_its_output(scripts, tmp_path):
    source = """
import fcntl
fcntl.lockf(1, fcntl.LOCK_EX)
subprocess.run("true")
tries = "import fcntl, sys; fcntl.lockf(open(sys.argv[1], 'a'), fcntl.LOCK_EX | fcntl.LOCK_NB)"
print(subprocess.run([sys.executable, "-c", tries, sys.argv[1]], capture_output=True).returncode)
"""
    with open(path := tmp_path / "output", "w") as output:
        scripts.ahead(scripts.write(HEAD + source), path, stdout=output)
    assert path.read_text() == "1\n"


def test_a_script_can_print_through_tee(scripts):
    source = """
tee = Popen(["sh", "-c", "ulimit -f 99; exec tee log"], stdin=PIPE)
os.dup2(tee.stdin.fileno(), 1)
print("from the script", flush=True)
subprocess.run(["echo", "from a command"])
os.close(1), tee.stdin.close(), tee.wait(), os.dup2(2, 1)
"""
    assert scripts.same(scripts.write(HEAD + source)).stdout == "from the script\nfrom a command\n"


SAVES = "cat > part; mv part saved"
LEFT = {
    "a dropped popen": f"os.popen({SAVES!r}, 'w').write('text')",
    "a failure": f"child = Popen({SAVES!r}, shell=True, stdin=PIPE)\nchild.stdin.write(b'text')\n1 / 0",
    "a destructor that waits": f"""
class Saver:
    def __del__(self):
        self.child.communicate()

(saver := Saver()).child = Popen({SAVES!r}, shell=True, stdin=PIPE)
saver.child.stdin.write(b"text")
sys.exit(3)
""",
}
PIPELINE = f"""
os.mkfifo("gate")
first = Popen("cat gate; printf text", shell=True, stdout=PIPE)
Popen({SAVES!r}, shell=True, stdin=first.stdout)
"""
LEFT["a pipeline and an exec"] = PIPELINE + "os.execvp('sh', ['sh', '-c', ': > gate'])"


@pytest.mark.parametrize("case", LEFT)
def test_a_child_gets_all_its_input_though_the_script_has_gone(scripts, case):
    saved = scripts.ahead(scripts.write(HEAD + LEFT[case])).cwd / "saved"
    wait_until(saved.exists)
    assert saved.read_text() == "text"


def test_the_program_of_an_exec_and_an_earlier_child_are_both_heard(scripts):
    source = """
os.mkfifo("gate"), os.mkfifo("done")
Popen("cat gate; echo from the child; : > done", shell=True)
os.dup2(Popen("cat done; echo through a pipe >&2", shell=True, stderr=PIPE).stderr.fileno(), 0)
os.execvp("sh", ["sh", "-c", ": > gate; cat"])
"""
    outcome = scripts.ahead(scripts.write(HEAD + source))
    assert sorted(outcome.stdout.splitlines()) == ["from the child", "through a pipe"]


def test_a_call_works_while_open_is_mocked(scripts):
    source = """
from unittest import mock
from agent_tools import ask
with mock.patch("builtins.open", mock.mock_open(read_data="x")) as mocked:
    print([ask(f"question {number}") for number in range(3)], subprocess.call("true"))
print([call.args for call in mocked.call_args_list if "/proc" in str(call.args)])
"""
    assert scripts.same(scripts.write(HEAD + source)).code == 0


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can become another user")
@pytest.mark.parametrize("before", ["", "os.system('echo first')"], ids=["the first command", "a later one"])
def test_a_command_runs_after_the_script_has_become_another_user(scripts, before):
    script = scripts.write(f"import os\n{before}\nos.setuid(65534)\nprint(os.system('id -u'))")
    assert scripts.same(script).stdout.endswith("65534\n0\n")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a child's terminal for output cannot be read")
def test_a_pager_can_read_keys_from_its_standard_error(scripts):
    script = scripts.write(HEAD + "sys.exit(subprocess.call([sys.executable, '-c', 'import os; os.read(2, 1)']))")
    master, terminal = pty.openpty()
    os.write(master, b"q\n")
    streams = dict.fromkeys(("stdin", "stdout", "stderr"), terminal)
    code = subprocess.call([*LOOKAHEAD, "run", script], env=scripts.env("run"), timeout=240, **streams)
    os.close(terminal), os.close(master)
    assert code == 0
