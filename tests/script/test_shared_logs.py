"""A resume loses and repeats nothing in an open file that commands write to beside the script or one another."""

import pytest

OPEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="See docs/known-issues.md.")
HEAD = """
import posix, select, subprocess, tempfile, threading
from concurrent.futures import ThreadPoolExecutor

LATE = "until [ -e go ]; do sleep 0.01; done; echo late"

IS_AHEAD = posix.access("ahead", os.F_OK)

def start(line):
    return subprocess.Popen(line, shell=True, stdout=log)

def write(line):
    print(line, file=log, flush=True)

def pause():
    '''A replayed command has time to end. No test needs it to.'''
    select.select([], [], [], 0.2)

def go():
    open("go", "w").close()

def sleep_and_crash():
    time.sleep(0.02)
    if os.environ.get("CRASH") is not None:
        posix.kill(os.getpid(), 9)  # The runtime gets no warning of this.
"""
OPENS = {
    "w": "open('log', 'w')",
    "a": "open('log', 'a')",
    "w+": "open('log', 'w+')",
    "temporary": "tempfile.TemporaryFile('w+')",
}
JOBS = """
has_begun = threading.Event()

def await_end():
    '''Until replay has had the first command's end, which is at once.'''
    for _ in range(3000 * IS_AHEAD):
        if posix.fstat(log.fileno()).st_size <= len("one\\n"):
            select.select([], [], [], 0.01)

def slow():
    write("one"); has_begun.set(); run(LATE); write("three")

def quick():
    has_begun.wait(); pause(); await_end(); run("echo early"); write("two")
    subprocess.run("true"); go()  # Replay has the first end only after this one.

with ThreadPoolExecutor(2) as pool:
    for job in [pool.submit(slow), pool.submit(quick)]:
        job.result()
"""
RUN = "def run(line): subprocess.run(line, shell=True, stdout=log)\n"
POPEN = "def run(line): start(line).wait()\n"
IN_POOL = "    subprocess.run('true'); sleep_and_crash()"
USES = {
    "two commands": (
        "slow = start(LATE); pause(); start('echo early').wait(); go(); slow.wait(); sleep_and_crash()",
        "early late",
    ),
    "a run beside one": (
        RUN
        + "slow = start(LATE); pause(); run('echo early'); go(); slow.wait(); sleep_and_crash()",
        "early late",
    ),
    "the script beside one": (
        "slow = start(LATE); pause(); write('one'); go(); slow.wait(); write('two'); sleep_and_crash()",
        "one late two",
    ),
    "a pool": (RUN + JOBS + "sleep_and_crash()", "one early two late three"),
    "a pool of Popens": (POPEN + JOBS + "sleep_and_crash()", "one early two late three"),
    "a background process": (
        RUN + "run(f'echo early; ({LATE}) & echo $! > pid'); go()\n"
        "subprocess.run('while [ -e /proc/$(cat pid)/cwd ]; do sleep 0.01; done', shell=True)\n"
        "write('one'); sleep_and_crash()",
        "early late one",
    ),
}


def crash(attempts, opening, use):
    ending = "log.seek(0); print(log.read())" if opening == "temporary" else "print(open('log').read())"
    attempts.write(f"{HEAD}log = {OPENS[opening]}\n{use}\nwrite('end'); {ending}")
    if (outcome := attempts.run(env={"CRASH": ""})).code != -9:
        pytest.fail(outcome.stderr)


@pytest.mark.parametrize("use", USES)
@pytest.mark.parametrize("opening", OPENS)
def test_each_line_is_there_once_and_in_its_place(attempts, opening, use):
    source, lines = USES[use]
    crash(attempts, opening, source)
    assert attempts.finish().split() == [*lines.split(), "end"]


def test_what_a_command_adds_by_name_stays(attempts):
    use = "write('one'); subprocess.Popen('echo two >> log', shell=True).wait(); sleep_and_crash(); log.seek(0, 2)"
    crash(attempts, "w", use)
    assert attempts.finish().split() == ["one", "two", "end"]


@pytest.mark.parametrize("opening", OPENS)
def test_a_crash_inside_a_pool_of_runs(attempts, opening):
    crash(attempts, opening, RUN + JOBS + IN_POOL)
    assert attempts.finish().split() == ["one", "early", "two", "late", "three", "end"]


def test_a_crash_inside_a_pool_of_popens_parks_before_the_file_is_spoilt(attempts):
    crash(attempts, "w", POPEN + JOBS + IN_POOL)
    (attempts.cwd / "ahead").touch()
    outcome = attempts.run()
    assert outcome.code == 75
    assert "would overwrite" in outcome.stderr
    assert attempts.settle("--not-done").code == 0
    assert (attempts.cwd / "log").read_text().split() == ["one", "early", "two", "late", "three", "end"]


@OPEN
def test_a_crash_inside_a_pool_of_popens_with_a_temporary_file(attempts):
    crash(attempts, "temporary", POPEN + JOBS + IN_POOL)
    (attempts.cwd / "ahead").touch()
    assert attempts.finish().split().count("two") == 1
