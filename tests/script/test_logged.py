"""A cluster run's output after its script is killed: each line of standard error once, and no other text unnoticed."""

import pytest

PRELUDE = """
import ctypes, posix, subprocess, threading
from lookahead.script.files.raw import OURS

MARK = os.environ["NOTES"] + ".killed"
FIRST = not posix.access(MARK, os.F_OK)
think = tool(prefetch=True)(lambda n: os.getpid() and n)

def log(*words):
    print(*words, file=sys.stderr)

def on_a_thread(job):
    (thread := threading.Thread(target=job)).start(), thread.join()

def die_once():
    if FIRST:
        posix.open(MARK, os.O_WRONLY | os.O_CREAT | OURS)
        signal.raise_signal(signal.SIGKILL)

"""
CASES = {  # A script, and its standard error.
    "a line that differs": ("log('took', 471 if FIRST else 12), think(1), die_once(), log('end')", "took 471\nend\n"),
    "a line that differs, after the last step": ("think(1), log(FIRST)\ndie_once()\nlog('end')", "True\nend\n"),
    "a thread's line that differs": (
        "on_a_thread(lambda: (log(FIRST), think(1))), die_once(), log('end')",
        "True\nend\n",
    ),
    "a line that differs, in a tool": ("tool(lambda: log(FIRST))(), die_once(), log('end')", "True\nend\n"),
    "a write to the descriptor": ("os.write(2, b'%d\\n' % FIRST), think(1), die_once(), log('end')", "1\nend\n"),
    "a new line like one that replay does not write": (
        "FIRST and log('failed')\ndie_once()\nlog('report'), log('failed')",
        "failed\nreport\nfailed\n",
    ),
    "the same, among threads": (
        "on_a_thread(lambda: (FIRST and log('failed'), think(1))), die_once(), think(2)\n"
        "on_a_thread(lambda: log('failed'))",
        "failed\nfailed\n",
    ),
    "equal lines from one place": ("for n in range(3):\n    log('again'), n == 1 and die_once()", "again\n" * 3),
    "half a line": ("print(end='working ', file=sys.stderr, flush=True), die_once(), log('done')", "working done\n"),
    "the lines of a command and of C code": (
        "log(FIRST), os.system('echo command >&2'), ctypes.CDLL(None).write(2, b'C\\n', 2), think(1), die_once()\n"
        "os.system('echo command >&2')",
        "True\ncommand\nC\ncommand\n",
    ),
}


def submit(attempts, cluster, **env):
    options, env = ["--run-id", attempts.name[-30:]], attempts.how(env)["env"]
    return attempts.scripts.submit(cluster, attempts.path, options=options, env=env, run=attempts.name)


@pytest.mark.parametrize("name", CASES)
def test_standard_error_has_each_line_once(attempts, cluster, name):
    source, expected = CASES[name]
    attempts.write(PRELUDE + source)
    outcome = submit(attempts, cluster)
    assert (outcome.code, outcome.stderr) == (0, expected)


SHOWS = "print('start'), think(1), {}, die_once(), os.system('echo new >> $NOTES')"


def test_other_output_that_died_in_its_buffer_parks_nothing(attempts, cluster):
    attempts.write(PRELUDE + SHOWS.format("print(FIRST)"))
    outcome = submit(attempts, cluster)
    assert (outcome.code, outcome.stdout, attempts.notes()) == (0, "start\nFalse\n", ["new"])


@pytest.mark.parametrize(("flush", "env"), [(True, {}), (False, {"PYTHONUNBUFFERED": "1"})])
@pytest.mark.parametrize("show", ["print(FIRST, flush={})", "on_a_thread(lambda: print(FIRST, flush={}))"])
def test_other_output_parks_before_a_side_effect_and_settling_leaves_the_last_try(attempts, cluster, show, flush, env):
    attempts.write(PRELUDE + SHOWS.format(show.format(flush)))
    assert submit(attempts, cluster, **env).code == 75 and attempts.notes() == []
    flags = "--cluster", cluster.config, attempts.name[-30:]
    assert attempts.cli("settle", *flags, "--not-done", "--wait").code == 0 and attempts.notes() == ["new"]
    assert attempts.cli("logs", *flags).stdout == submit(attempts, cluster, **env).stdout == "start\nFalse\n"
    assert attempts.cli("verify", *flags).code == 0


CUT_SHORT = """
import socket

@tool
def send():
    socket.socket(socket.AF_UNIX).connect_ex(MARK)
    die_once()

send(), log("after"), think(1)
if not posix.access(MARK + " again", os.F_OK):
    posix.open(MARK + " again", os.O_WRONLY | os.O_CREAT | OURS)
    signal.raise_signal(signal.SIGKILL)
log("end")
"""


@pytest.mark.parametrize("how", ["--done", "--not-done"])
def test_a_line_that_follows_a_settled_step_is_not_repeated_by_a_later_resume(attempts, cluster, how):
    attempts.write(PRELUDE + CUT_SHORT)
    assert submit(attempts, cluster).code == 75
    flags = "--cluster", cluster.config, attempts.name[-30:]
    assert attempts.cli("settle", *flags, how, "--wait").code == 0
    assert [line for line in attempts.cli("logs", *flags).stderr.splitlines() if line in ("after", "end")] == [
        "after",
        "end",
    ]
