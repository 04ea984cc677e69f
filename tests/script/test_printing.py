"""What a skipped tool printed, in whatever way, is printed again; and a replay that prints something else parks."""

import contextlib
import os
import pty
import subprocess
import sys

import pytest
from support.waiting import wait_until

PRINTS = """
import multiprocessing, subprocess

def worker():
    print("worker")

@tool
def build(n):
    note(n)
    print("buffered", n)
    subprocess.run("echo out; echo err >&2; test -t 1 && echo terminal; echo out again", shell=True)
    print("flushed", flush=True)
    os.system("echo system")
    sys.stdout.buffer.write(b"bytes\\n")
    os.write(1, b"one\\n"), os.write(2, b"two\\n")
    subprocess.run(["echo", "to stderr"], stdout=sys.stderr)
    subprocess.run([sys.executable, "-c", "print('x' * 200_000)"], stdout=sys.stdout, stderr=subprocess.STDOUT)
    for method in "fork", "spawn":
        (child := multiprocessing.get_context(method).Process(target=worker)).start()
        child.join()

if __name__ == "__main__":
    for n in range(2):
        print("script", n)
        build(n)
        crash(n)
"""


def shown(attempts, medium, *arguments, **how):
    """The exit code, and what came out of each channel."""
    if medium == "pipes":
        outcome = attempts.scripts.cli(*arguments, **how)
        return outcome.code, outcome.stdout, outcome.stderr
    ours, theirs = pty.openpty() if medium == "terminal" else os.pipe()
    stderr = theirs if medium == "one pipe" else subprocess.DEVNULL  # A terminal would get the run's summary too.
    process = attempts.scripts.start(*arguments, stdout=theirs, stderr=stderr, **how)
    os.close(theirs)
    text = b""
    with contextlib.suppress(OSError):
        while data := os.read(ours, 1 << 16):
            text += data
    os.close(ours)
    return process.wait(), text


def attempt(attempts, medium, **env):
    return shown(attempts, medium, "run", "--run-id", "r", attempts.path, **attempts.how(env))


@pytest.mark.parametrize("medium", ["pipes", "one pipe", "terminal"])
@pytest.mark.parametrize("unbuffered", ["", "1"], ids=["buffered", "unbuffered"])
def test_all_that_a_skipped_tool_printed_comes_in_plain_pythons_order(attempts, medium, unbuffered):
    attempts.write(PRINTS)
    env = {"PYTHONUNBUFFERED": unbuffered}
    assert attempt(attempts, medium, CRASH="0", **env)[0] == -9
    resumed = attempt(attempts, medium, **env)
    assert attempts.notes() == ["0", "1"]
    assert resumed == shown(attempts, medium, attempts.path, program=[sys.executable], **attempts.how(env))


@pytest.mark.parametrize("buffer", ["buffer", "detach()"])
def test_a_stdout_that_the_script_has_wrapped_anew_gets_a_skipped_tools_prints(attempts, buffer):
    attempts.write(f"import io\nsys.stdout = io.TextIOWrapper(sys.stdout.{buffer})\ntool(print)('said')\ncrash()")
    attempts.crash()
    assert attempts.finish() == "said\n"


def test_a_cluster_run_replays_what_its_subprocesses_printed(attempts, cluster):
    attempts.write(PRINTS)
    scripts, run = attempts.scripts, attempts.name
    ran = scripts.submit(cluster, attempts.path, options=["--run-id", run], env=attempts.how()["env"])
    verdict = attempts.cli("verify", "--cluster", cluster.config, run)
    assert (verdict.code, attempts.notes()) == (0, ["0", "1"]), verdict.stdout
    assert ran.stdout == scripts.plain(attempts.path, **attempts.how()).stdout


@pytest.mark.parametrize("place", ["", "never"], ids=["killed", "finished"])
def test_a_process_that_outlives_its_tool_and_the_script_keeps_its_output(attempts, place):
    attempts.write(
        """
        import subprocess
        tool(lambda: subprocess.Popen("read line; echo late $line", shell=True).pid)()
        note("returned")
        crash()
        """
    )
    process = attempts.scripts.start("run", attempts.path, **attempts.how({"CRASH": place}))
    wait_until(lambda: process.poll() is not None)
    assert (process.communicate("word\n")[0], attempts.notes()) == ("late word\n", ["returned"])


def test_a_pager_gets_its_keys(attempts):
    attempts.write(
        """
        import subprocess
        PAGER = '''
        import os, tty
        keys = os.open(os.ttyname(2), os.O_RDONLY)
        tty.setcbreak(keys)
        os.write(1, b"more?")
        os.write(1, os.read(keys, 1).upper())
        '''
        tool(lambda: subprocess.run([sys.executable, "-c", PAGER]).returncode)()
        """
    )
    ours, theirs = pty.openpty()
    process = attempts.scripts.start("run", attempts.path, stdin=theirs, stdout=theirs, stderr=theirs, **attempts.how())
    text = b""
    for expected, key in (b"more?", b"q"), (b"Q", b""):
        while expected not in text:
            text += os.read(ours, 1024)
        os.write(ours, key)
    assert process.wait() == 0
    os.close(ours), os.close(theirs)


MIXED = """
import asyncio, threading
from concurrent.futures import ThreadPoolExecutor

@tool
def send(text):
    note(text)

@tool
async def send_later(text):
    note(text)

def with_threads():
    with ThreadPoolExecutor(3) as pool:
        list(pool.map(lambda n: (print("thread", n, flush=True), send(f"part {{n}}")), range(3)))
    print("total", os.environ["TOTAL"], flush=True)
    send("first")

async def with_tasks():
    await asyncio.gather(*(send_later(f"part {{n}}") for n in range(3)))
    print("total", os.environ["TOTAL"], flush=True)
    await send_later("first")
    crash()
    await send_later("second")

{}
crash()
send("second")
"""


@pytest.mark.parametrize("start", ["with_threads()", "asyncio.run(with_tasks())"])
def test_output_is_compared_after_threads_and_tasks(attempts, start):
    attempts.write(MIXED.format(start))
    assert attempts.run(env={"CRASH": "", "TOTAL": "3"}).code == -9
    changed = attempts.run(env={"TOTAL": "4"})
    assert changed.code == 75 and "replay printed something else" in changed.stderr
    assert "second" not in attempts.notes()
    assert attempts.finish(env={"TOTAL": "3"}).endswith("total 3\n")


@pytest.mark.parametrize("media", [("terminal", "pipes"), ("one pipe", "terminal")])
@pytest.mark.parametrize(("shows", "code"), [('os.environ["TOTAL"]', 75), ("sys.stdout.isatty()", 0)])
def test_output_is_compared_between_a_terminal_and_a_pipe_unless_the_script_asks_which(attempts, media, shows, code):
    attempts.write(f"print({shows}, flush=True)\ntool(note)('first')\ncrash()\ntool(note)('second')")
    assert attempt(attempts, media[0], CRASH="", TOTAL="3")[0] == -9
    assert attempt(attempts, media[1], TOTAL="4")[0] == code
