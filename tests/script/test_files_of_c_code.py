"""Replay parks before C code finds a file otherwise than the run did, or does again what the run had done."""

import os
from types import SimpleNamespace

import pytest

from lookahead.script.files.foreign import Foreign
from lookahead.script.files.progress import Progress

HEAD = """
import asyncio, ctypes, io, mmap, posix, subprocess, threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
libc, IS_FIRST, call = ctypes.CDLL(None), "CRASH" in os.environ, tool(note)

def read(path):
    print(io.FileIO(path).read())

def sh(line):
    subprocess.run(f"sleep 0.03; {line}; sleep 0.03", shell=True, check=True)

def on_a_thread(function, *args):
    (thread := threading.Thread(target=function, args=args)).start()
    return thread
"""


def crashed(attempts, source, before="true", meanwhile="true"):
    attempts.write(f"{HEAD}{source}\ncall(1), call(2), crash(), call(3)")
    assert os.system(f"cd {attempts.cwd} && {before} && sleep 0.03") == 0
    attempts.crash()
    assert os.system(f"cd {attempts.cwd} && {meanwhile}") == 0


FILES = "mkdir one two; echo 1 > one/n; echo 2 > two/n; ln -s one latest"
REPLACEMENTS = {
    "moved over": "mv two/n one/n",
    "copied with its time": "cp -p two/n one/n",
    "its folder swapped": "mv one old; mv two one",
    "its link pointed elsewhere": "ln -sfn two latest",
    "removed": "rm one/n",
}


@pytest.mark.parametrize("how", REPLACEMENTS)
def test_it_does_not_read_an_older_file_that_has_taken_the_place_of_the_runs(attempts, how):
    crashed(attempts, 'libc.open(b"latest/n", 0)', FILES, REPLACEMENTS[how])
    assert "latest/n" in attempts.park()


def test_nor_one_that_another_program_changed_before_the_next_call(attempts):
    crashed(attempts, 'call(0), io.FileIO("one/n")\nIS_FIRST and libc.system(b"sleep 0.03; echo 3 > one/n")', FILES)
    assert "read the later changes" in attempts.park()


LATE_READERS = {
    "a thread that replay leaves behind": """
go = threading.Event()
thread = on_a_thread(lambda: (IS_FIRST or go.wait(), io.FileIO("one/n")))
sh("echo 3 > one/n"), call(0), go.set(), thread.join()
""",
    "a pool's job that lists": """
with ThreadPoolExecutor(1) as pool:
    pool.submit(libc.opendir, b"one").result(), sh("true"), Path("one/new").touch()
""",
}


@pytest.mark.parametrize("who", LATE_READERS)
def test_other_threads_are_watched_too(attempts, who):
    crashed(attempts, LATE_READERS[who], FILES)
    assert "the later" in attempts.park()


UNCHANGED = {
    "a command's file": 'os.system("echo 3 > one/n"), read("one/n")',
    "that of a command in the background": 'subprocess.Popen("sleep .1; echo 3 > n", shell=True).wait(), read("n")',
    "that of a thread's command": 'on_a_thread(sh, "echo 3 > n").join(), read("n")',
    "the same on that thread": 'on_a_thread(lambda: (sh("echo 3 > n"), read("n"))).join()',
    "a listing on a thread": 'Path("one/new").touch(), on_a_thread(libc.opendir, b"one").join()',
    "an import on a thread": 'sys.path.insert(0, "one"), on_a_thread(__import__, "wave").join(), sh("touch one/new")',
    "its own input, by name": '[libc.open(path, 0) for path in (b"/dev/stdin", b"/dev/fd/0")]',
    "a file that the script has moved": 'sh("true"), os.rename("two", "new"), read("new/n")',
}


@pytest.mark.parametrize("what", UNCHANGED)
def test_what_has_not_changed_since_needs_no_park(attempts, what):
    crashed(attempts, UNCHANGED[what], FILES)
    attempts.finish()


def test_nor_does_a_cache_that_it_had_filled_at_that_point(attempts, tmp_path):
    env = {"XDG_CACHE_HOME": str(cache := tmp_path / "cache")}
    cache.mkdir()
    fills = f'libc.usleep(30_000), libc.open(b"{cache}/a", 0) > 0 or libc.creat(b"{cache}/a", 0o600)'
    attempts.write(f"{HEAD}call(0), {fills}, call(1), call(2), crash()")
    assert [attempts.run(env=env | more).code for more in ({"CRASH": ""}, {})] == [-9, 0]


DELIVERIES = {
    "written": 'io.FileIO("box/order", "w")',
    "renamed there": 'io.FileIO("part", "w"), libc.rename(b"part", b"box/order")',
    "on a thread": 'on_a_thread(io.FileIO, "box/order", "w").join()',
    "after the last call": 'call(0), io.FileIO("box/order", "w"), crash()',
}


@pytest.mark.parametrize("how", DELIVERIES)
def test_a_file_that_has_been_taken_from_the_runs_folder_is_not_delivered_again(attempts, how):
    crashed(attempts, DELIVERIES[how], "mkdir box", "rm box/order")
    assert "others may be watching" in attempts.park() and not os.listdir(attempts.cwd / "box")
    assert attempts.settle("--not-done").code == 0


NOT_TAKEN = {
    "a new folder after the crash": 'call(0), crash(), os.mkdir("out"), io.FileIO("out/a", "w")',
    "one from just before it": 'call(0), libc.usleep(30_000), os.mkdir("out"), crash(), io.FileIO("out/a", "w")',
    "a file that a command has packed": 'os.mkdir("out"), io.FileIO("out/a", "w"), sh("gzip out/a")',
}


@pytest.mark.parametrize("what", NOT_TAKEN)
def test_one_that_nobody_else_can_have_taken_needs_no_park(attempts, what):
    crashed(attempts, NOT_TAKEN[what])
    attempts.finish()
    assert len(os.listdir(attempts.cwd / "out")) == 1


MAPPED = """
file = open("slot", "r+b")
slot = mmap.mmap(file.fileno(), 0)
slot[:2] = {}
call(0), crash()
slot[2:4] = b"ok"
"""


def test_a_memory_map_that_replay_fills_otherwise_parks(attempts):
    crashed(attempts, MAPPED.format('b"aa" if IS_FIRST else b"bb"'), "printf 000000 > slot")
    assert "writes something else" in attempts.park() and (attempts.cwd / "slot").read_text() == "aa0000"


def test_one_that_it_fills_alike_goes_on(attempts):
    crashed(attempts, MAPPED.format('b"aa"').replace("crash()", "slot.write_byte(98), crash()"), "printf 000000 > slot")
    attempts.finish()
    assert (attempts.cwd / "slot").read_text() == "baok00"


@pytest.mark.parametrize(("value", "code"), [("IS_FIRST", 75), ("1", 0)])
def test_what_it_appends_through_an_open_file_is_compared(attempts, value, code):
    crashed(attempts, f'libc.write((file := open("out", "a")).fileno(), b"%d" % {value}, 1), sh("true")')
    assert (attempts.run().code, (attempts.cwd / "out").read_text()) == (code, "1")


STRAGGLER = """
is_live = []
def pay():
    while not (IS_FIRST or is_live):
        libc.usleep(20_000)
    {}libc.system(b"echo paid >> ledger")
thread = on_a_thread(pay)
while IS_FIRST and thread.is_alive():
    libc.usleep(1000)
crash(), call(0), is_live.append(1), thread.join()
print("TracerPid:\\t0" in open("/proc/self/status").read())
"""


def test_a_thread_that_is_still_behind_when_replay_catches_up_stays_watched(attempts):
    crashed(attempts, "call(-1)" + STRAGGLER.format(""))
    assert "start a process" in attempts.park() and (attempts.cwd / "ledger").read_text() == "paid\n"


def test_it_is_let_go_at_its_own_first_new_call(attempts):
    crashed(attempts, "call(-1)" + STRAGGLER.format("crash(), call(9), "))
    assert attempts.finish() == "True\n" and (attempts.cwd / "ledger").read_text() == "paid\n"


@pytest.mark.parametrize("is_tryout", [False, True])
def test_only_a_tryout_is_kept_from_the_top_of_the_temporary_folder(tmp_path, is_tryout):
    ahead = SimpleNamespace(made_folders=(), is_missing=lambda _: False)
    foreign = Foreign(Progress(0, 0), f"{tmp_path}/", lambda _: False, ahead, None, (), False)
    foreign._shared[0] = 1
    if is_tryout:
        foreign.spare_live_script()
    assert bool(foreign.objection(f"/tmp/{tmp_path.name}", os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 1)) == is_tryout
