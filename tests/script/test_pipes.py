"""The threads between a script and its children's pipes do not show, with or without a crash."""

import pytest

SCRIPTS = {
    "a shell's errors come before its marker": """
shell = Popen(["sh"], stdin=PIPE, stdout=PIPE, stderr=PIPE, bufsize=0)
os.set_blocking(shell.stderr.fileno(), False)
for n in range(200):
    shell.stdin.write(b"echo error %d >&2; echo END\\n" % n), shell.stdout.readline(), print(shell.stderr.read())
shell.stdin.close(), shell.wait()
""",
    "output is there once the child has ended": """
for n in range(20):
    child = Popen(["echo", str(n)], stdout=PIPE, bufsize=0)
    os.set_blocking(child.stdout.fileno(), False), child.wait(), print(child.stdout.read())
""",
    "a write to a child that has ended fails": """
for n in range(50):
    (child := Popen(["true"], stdin=PIPE, bufsize=0)).wait()
    try:
        print(child.stdin.write(b"job"))
    except BrokenPipeError:
        child.stdin.close()
""",
    "pieces keep their order in one pipe": """
digest = Popen(["cksum"], stdin=PIPE, stdout=PIPE, bufsize=0)
for n in range(5):
    digest.stdin.write(b"BEGIN"), run(["seq", "100000"], stdout=digest.stdin)
print(digest.communicate())
""",
    **{
        f"what a child leaves of {size} lines stays in the pipe": f"""
source = Popen(["seq", "{size}"], stdout=PIPE)
for _ in range(2):
    print(run(["sh", "-c", "read line; echo $line"], stdin=source.stdout, stdout=PIPE).stdout)
print(len(source.stdout.read()), source.wait())
"""
        for size in (4, 200_000)
    },
    "a second child gets what the first has left": """
source, sink = os.pipe()
os.write(sink, b"head\\nbody\\n"), os.close(sink)
(first := Popen(["sh", "-c", "read line"], stdin=source, stdout=PIPE)).stdout.read()
print(Popen(["cat"], stdin=source, stdout=PIPE).communicate()[0], first.wait())
""",
    "the script gets what a child has left before it waits": """
source = Popen(["seq", "5"], stdout=PIPE)
(first := Popen(["sh", "-c", "read line"], stdin=source.stdout, stdout=PIPE)).stdout.read()
print(source.stdout.read(), first.wait(), source.wait())
""",
    "a pipeline's pipe may stay open": """
source = Popen(["seq", "5"], stdout=PIPE)
print(list((last := Popen(["tac"], stdin=source.stdout, stdout=PIPE)).stdout), last.wait(), source.wait())
""",
    "waitid finds a child": """
child = Popen(["sh", "-c", "read line; exit 3"], stdin=PIPE)
print(os.waitid(os.P_PID, child.pid, os.WEXITED | os.WNOHANG)), child.stdin.close()
found = os.waitid(os.P_PID, child.pid, os.WEXITED | os.WNOWAIT)
print(found.si_pid == child.pid, found.si_status, child.wait())
child = Popen(["sh", "-c", "exit 4"])
found = os.waitid(os.P_ALL, 0, os.WEXITED)
print(found.si_pid == child.pid, found.si_status)
""",
    "children end in their order": """
gates = [os.mkfifo(name) or name for name in "abc"]
children = [Popen(["sh", "-c", f"read line < {name}; exit {at}"]) for at, name in enumerate(gates)]
for at, wait in (2, os.wait), (1, lambda: os.waitpid(-1, 0)), (0, lambda: os.wait3(0)):
    os.system(f"echo > {gates[at]}; rm {gates[at]}")
    pid, status, *_ = wait()
    print(pid == children[at].pid, status)
""",
    "a line does not wait for errors that nobody reads yet": """
child = Popen(["sh", "-c", "echo ready; seq 200000 >&2; echo done"], stdout=PIPE, stderr=PIPE, bufsize=0)
print(child.stdout.readline(), list(map(len, child.communicate())))
""",
    "a child may have a preexec_fn": """
run(["echo", "inherited"], preexec_fn=os.setsid), tool(lambda: run(["echo", "tool"], preexec_fn=os.setsid).returncode)()
print(Popen(["cat"], stdin=PIPE, stdout=PIPE, preexec_fn=os.setsid).communicate(b"piped"))
child = Popen(["sh", "-c", "echo ready; exec sleep 240"], stdout=PIPE, preexec_fn=os.setsid)
print(child.stdout.readline()), os.killpg(os.getpgid(child.pid), signal.SIGTERM), print(child.wait())
""",
}
END = "sys.stdout.flush(), os.system('true'), crash()"


@pytest.mark.parametrize("name", SCRIPTS)
def test_each_attempt_sees_what_plain_python_does(attempts, name):
    attempts.write(f"from subprocess import PIPE, Popen, run\n{SCRIPTS[name]}{END}")
    plain = attempts.scripts.plain(attempts.path, **attempts.how())
    assert plain.code == 0 and attempts.crash().stdout == plain.stdout == attempts.finish()


def test_what_a_child_has_left_outlasts_a_crash_before_the_next_starts(attempts):
    source = """
import posix
from subprocess import PIPE, Popen
numbers = Popen(["seq", "9"], stdout=PIPE)
for n in range(3):
    child = Popen(["sh", "-c", "read line; echo $line"], stdin=numbers.stdout, stdout=PIPE)
    print(int(child.stdout.read()))
    posix.waitid(os.P_PID, vars(child)["pid"], os.WEXITED | os.WNOWAIT), os.system("true"), crash(n)
"""
    attempts.write(source)
    attempts.crash(0)
    outcome = attempts.run()
    is_unnoted = outcome.code == 75 and "still running" in outcome.stderr  # A thread notes the exit, and may be late.
    assert outcome[:2] == (0, "1\n2\n3\n") or is_unnoted, outcome.stderr


def test_output_to_a_file_in_memory_is_not_taken_for_empty(attempts):
    attempts.write("import subprocess\nsubprocess.run(['echo'], stdout=os.memfd_create('out')), crash()")
    attempts.crash()
    assert "subprocess" in attempts.park()


def test_the_script_gets_what_a_child_has_left_before_it_waits(attempts):
    source = """
from subprocess import PIPE, Popen
source, sink = os.pipe()
os.write(sink, b"head\\nbody\\n"), os.close(sink)
(first := Popen(["sh", "-c", "read line"], stdin=source, stdout=PIPE)).stdout.read()
print(os.read(source, 100))
"""
    attempts.write(source)
    assert attempts.finish() == "b'body\\n'\n"


PIPES = {
    "a descriptor": """
source, sink = os.pipe()
os.write(sink, b"1\\n2\\n3\\n"), os.close(sink)
read = lambda: os.read(source, 9)""",
    "a command's output": "source = (seq := Popen(['seq', '3'], stdout=PIPE)).stdout; read = source.read",
    "a long one with no buffer": """
source = (seq := Popen(["seq", "99999"], stdout=PIPE, bufsize=0)).stdout
read = lambda: source.read()""",
}
READERS = {"the script": "read()", "another child": "run(['cat'], stdin=source, stdout=PIPE).stdout"}
READS_ON = """
from subprocess import PIPE, Popen, run
{}
first = Popen(["sh", "-c", "read line; echo $line; exec sleep 240"], stdin=source, stdout=PIPE)
print(first.stdout.readline(), len({}), flush=True)
first.kill(), first.wait(), "seq" in globals() and seq.wait()
os.system("true"), crash()
"""


@pytest.mark.parametrize("reader", READERS)
@pytest.mark.parametrize("pipe", PIPES)
def test_a_pipe_is_shared_with_a_child_that_still_runs_and_a_resume_then_parks(attempts, pipe, reader):
    attempts.write(READS_ON.format(PIPES[pipe], READERS[reader]))
    assert attempts.crash().stdout == attempts.scripts.plain(attempts.path, **attempts.how()).stdout
    assert "[shared-pipe]" in attempts.park()


@pytest.mark.parametrize("pipe", PIPES)
def test_a_settlement_gets_past_that_park(attempts, pipe):
    attempts.write(READS_ON.format(PIPES[pipe], "read()"))
    printed = attempts.crash().stdout
    attempts.park()
    outcome = attempts.settle("--not-done")
    assert outcome[:2] == (0, printed), outcome.stderr


UNSEEN = pytest.mark.xfail(raises=AssertionError, reason="only Python's reads are watched")


@pytest.mark.parametrize(
    "read",
    [
        "open(source).read()",
        "earlier.read(9)",
        "range(os.readv(source, [bytearray(9)]))",
        "os.read(copy, 9)",
        "open(copy).read()",
        pytest.param("range(ctypes.CDLL(None).read(source, bytes(9), 9))", marks=UNSEEN),
    ],
)
def test_a_pipe_that_is_read_in_another_way_is_shared_too(attempts, read):
    others = '\nimport ctypes\nearlier = open(source, "rb", closefd=False)\ncopy = os.dup(source)'
    attempts.write(READS_ON.format(PIPES["a descriptor"] + others, read))
    assert attempts.finish() == "b'1\\n' 4\n"


def test_a_globals_destructor_may_end_its_child(attempts):
    source = """
import multiprocessing
from subprocess import PIPE, Popen

class Helper:
    def __del__(self, write=os.write):
        self.child.stdin.close(), write(1, self.child.stdout.read())

helper = Helper()
helper.child = Popen(["sh", "-c", "cat; echo bye"], stdin=PIPE, stdout=PIPE)
tool(time.time)()
"""
    attempts.write(source)
    assert attempts.finish() == "bye\n"


def test_a_child_has_its_pipes_though_the_script_has_closed_its_own_streams(scripts):
    script = scripts.write("""
        import os
        from subprocess import PIPE, Popen
        output = os.dup(1)
        os.close(0), os.close(1)
        os.write(output, Popen(["echo", "text"], stdin=output, stdout=PIPE, stderr=PIPE).communicate()[0])
    """)
    assert scripts.ahead(script).stdout == scripts.plain(script).stdout


def test_a_closed_standard_streams_number_stays_free_while_a_child_runs(scripts):
    script = scripts.write("""
        import os, subprocess
        os.close(0)
        child = subprocess.Popen(["sleep", "240"])
        print(os.path.exists("/proc/self/fd/0"))
        child.kill(), child.wait()
    """)
    assert scripts.ahead(script)[:2] == scripts.plain(script)[:2]


@pytest.mark.parametrize("pipes", ["", ", stdin=-1, stdout=-1, stderr=-1"])
def test_files_get_the_numbers_that_they_get_under_python_while_a_child_runs(scripts, pipes):
    script = scripts.write(f"""
        import os, subprocess
        child = subprocess.Popen(["sleep", "240"]{pipes})
        os.close(0), os.system("true")
        print([os.open(os.devnull, os.O_RDONLY) for _ in range(8)])
        child.kill(), child.wait()
    """)
    assert scripts.ahead(script)[:2] == scripts.plain(script)[:2]


def test_a_commands_last_output_outlives_the_local_script_that_it_kills(scripts):
    stop = "kill -STOP $PPID; while grep -h State: /proc/$PPID/task/*/status | grep -qv stopped; do :; done"
    script = scripts.write(f"import os; os.system('echo first'); os.system('{stop}; echo result; kill -9 $PPID')")
    assert scripts.ahead(script).stdout == "first\nresult\n"


def test_the_process_that_sees_to_that_holds_no_pipe_of_the_scripts(scripts):
    script = scripts.write("""
        import os
        reader, writer = os.pipe()
        os.set_inheritable(writer, True), __import__("subprocess").run("true"), os.close(writer)
        print(os.read(reader, 1))
    """)
    assert scripts.ahead(script).stdout == "b''\n"
