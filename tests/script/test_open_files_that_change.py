"""A file changes while the script has it open, and the script goes on to use it in some way."""

import pytest

HEAD = """
import logging, mmap, tempfile, threading
from pathlib import Path
signal.signal(signal.SIGINT, signal.default_int_handler)
LOG = Path("log")
def add(text):
    with open(LOG, "a") as file:
        file.write(text)
"""
THREAD = "threading.Thread(target=threading.Event().wait, daemon=True).start()\n"
beside = pytest.mark.parametrize("thread", ["", THREAD], ids=["alone", "beside a thread"])
LOOP = """
LOG.write_text("-")
{}
for n in range(3):
    add(str(n))
    print(got := {}), tool(note)(got), crash(n)
"""
USES = {
    "a seek to the end": ("file = open(LOG)", "file.seek(0, 2)", [2, 3, 4]),
    "one by descriptor": ("fd = os.open(LOG, os.O_RDONLY)", "os.lseek(fd, -1, 2)", [1, 2, 3]),
    "a+": ("file = open(LOG, 'a+')", "file.seek(0) or file.read()", ["-0", "-01", "-012"]),
    "pread": ("fd = os.open(LOG, os.O_RDONLY)", "os.pread(fd, 9, 0).decode()", ["-0", "-01", "-012"]),
    "os.read": ("fd = os.open(LOG, os.O_RDWR)", "os.read(fd, 9).decode()", ["-0", 1, 2]),
    "unbuffered": ("file = open(LOG, 'rb', 0)", "file.read().decode()", ["-0", 1, 2]),
    "unbuffered a+": ("file = open(LOG, 'a+b', 0)", "file.readinto(bytearray(9))", [1, 1, 1]),
}


@beside
@pytest.mark.parametrize("name", USES)
def test_each_use_gives_what_it_gave_and_a_new_one_what_the_file_has(attempts, name, thread):
    *source, wanted = USES[name]
    attempts.write(HEAD + thread + LOOP.format(*source))
    attempts.crash(0), attempts.crash(1)
    assert attempts.finish().split() == attempts.notes() == [*map(str, wanted)]


@beside
def test_a_seek_skips_what_a_command_had_added(attempts, thread):
    source = """
LOG.touch()
with open(LOG) as file:
    for n in range(2):
        os.system("echo skipped >> log"), file.seek(0, 2), os.system(f"echo {n} >> log"), crash(n)
        tool(note)(file.read().strip())
"""
    attempts.write(HEAD + thread + source)
    attempts.crash(0), attempts.crash(1), attempts.finish()
    assert attempts.notes() == ["0", "1"]


def test_a_read_whose_note_was_lost_sees_the_scripts_own_last_write(attempts):
    source = """
LOG.touch(), tool(note)(1)
fd = os.open(LOG, os.O_RDONLY)
LOG.write_text("new")
"CRASH" in os.environ and __import__("posix").kill(os.getpid(), 9)
print(os.pread(fd, 9, 0))
"""
    attempts.write(HEAD + THREAD + source)
    attempts.crash()
    assert attempts.finish() == "b'new'\n"


MAPS = """
LOG.write_text("0")
with open(LOG, "rb") as file:
    seen = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
for n in 1, 2:
    os.system(f"printf {n} 1<> log"), %s
"""


@beside
def test_a_map_that_is_only_read_follows_the_real_file_after_a_resume(attempts, thread):
    attempts.write(HEAD + thread + MAPS % "crash(n)" + "print(seen[:])")
    attempts.crash(1)
    assert attempts.finish() == "b'2'\n"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing hears a read from a map")
def test_it_gives_on_replay_what_it_gave(attempts):
    attempts.write(HEAD + MAPS % "(got := seen[:]), crash(n), n == 1 and print(got)")
    attempts.crash(1)
    outcome = attempts.run()
    assert outcome.code == 75 or outcome.stdout == "b'1'\n"


WRITERS = {
    "a file": "file = open(LOG, 'a')\nsay = lambda text: print(text, file=file, flush=True)",
    "a log": "logging.basicConfig(filename=LOG, format='%(message)s')\nsay = logging.warning",
}


@pytest.mark.parametrize("empties", ["os.system(': > log')", "LOG.write_text('')"], ids=["a command", "the script"])
@pytest.mark.parametrize("name", WRITERS)
def test_lines_that_were_cut_off_beside_a_thread_do_not_come_back(attempts, name, empties):
    attempts.write(f"{HEAD}{THREAD}{WRITERS[name]}\nsay('old'), {empties}, say('new'), tool(note)(1), crash(), say(3)")
    attempts.crash()
    assert "cut off" in attempts.park() and (attempts.cwd / "log").read_text() == "new\n"


@pytest.mark.parametrize("name", WRITERS)
def test_a_file_that_is_emptied_before_its_first_line_resumes_unaided(attempts, name):
    (attempts.cwd / "log").write_text("old\n")
    attempts.write(f"{HEAD}{THREAD}{WRITERS[name]}\nLOG.write_text(''), say('new'), tool(note)(1), crash(), say(3)")
    attempts.crash(), attempts.finish()
    assert (attempts.cwd / "log").read_text() == "new\n3\n"


STOP = "'CRASH' in os.environ and signal.raise_signal(signal.SIGINT)"


@pytest.mark.parametrize("name", ["ftruncate", "truncate"])
def test_a_clean_up_that_shortens_a_file_by_its_descriptor_loses_no_text(attempts, name):
    source = f"""
with open(LOG, "a") as file:
    try:
        file.write("item:"), file.flush(), tool(note)(1), {STOP}, file.write("done")
    except BaseException:
        os.{name}(file.fileno(), 0)
        raise
"""
    attempts.write(HEAD + source)
    assert attempts.run(env={"CRASH": ""}).code == -2
    assert attempts.run().code == 75 or (attempts.cwd / "log").read_text() == "item:done"


def test_the_names_of_one_file_come_back_as_one_file_after_a_clean_up(attempts):
    source = f"""
with tempfile.TemporaryDirectory() as folder:
    Path(folder, "a").write_text("1"), os.link(f"{{folder}}/a", f"{{folder}}/b"), tool(note)(1), {STOP}
    Path(folder, "b").write_text("2"), print(Path(folder, "a").read_text())
"""
    attempts.write(HEAD + source)
    assert attempts.run(env={"CRASH": ""}).code == -2
    assert attempts.finish() == "2\n"


def test_a_loop_that_reads_until_a_file_appears_keeps_all_that_it_had_read(attempts):
    source = """
LOG.touch(), tool(note)(1)
file, text = open(LOG), ""
while not os.path.exists("done"):
    if "CRASH" in os.environ:
        __import__("ctypes").CDLL(None).system(b"printf x >> log; test $(wc -c < log) = 3 && touch done")
    text += file.read()
crash(), print(text)
"""
    attempts.write(HEAD + source)
    attempts.crash()
    assert attempts.finish() == "xxx\n"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing leads from an inode to its other names")
def test_a_removed_name_of_a_file_that_has_another_comes_back_as_that_file(attempts):
    source = f"""
LOG.write_text("1")
with tempfile.TemporaryDirectory(dir=".") as folder:
    os.link(LOG, f"{{folder}}/b"), tool(note)(1), {STOP}
    Path(folder, "b").write_text("2"), print(LOG.read_text())
"""
    attempts.write(HEAD + source)
    attempts.run(env={"CRASH": ""})
    outcome = attempts.run()
    assert outcome.code == 75 or outcome.stdout == "2\n"


def test_an_unbuffered_file_reads_into_an_array_with_no_rows(attempts):
    attempts.write(
        HEAD + "import numpy\nLOG.write_text('abc'), print(open(LOG, 'rb', 0).readinto(numpy.zeros((0, 3))))"
    )
    assert attempts.finish() == "0\n"


def test_each_of_two_handles_that_append_reads_the_others_new_line(attempts):
    source = """
one, other = open(LOG, "a+", 1), open(LOG, "a+", 1)
for n in range(2):
    tool(prefetch=True)(lambda: crash(n))()
    one.write(f"{n}\\n"), other.seek(0), print(*other.read().split(), sep="")
    other.write("-\\n"), one.seek(0), print(*one.read().split(), sep="")
"""
    attempts.write(HEAD + THREAD + source)
    attempts.crash(1)
    assert attempts.finish().split() == ["0", "0-", "0-1", "0-1-"]


STILL_STALE = {
    "a reader behind an appender and a command": (
        THREAD + "LOG.touch()\nfile, out = open(LOG), open(LOG, 'a', 1)",
        "out.write('a\\n'), os.system('echo b >> log'), tool(note)(1), crash(), print(file.read().split())",
        "['a', 'b']\n",
    ),
    "the offset after an append": (
        "file = open(LOG, 'a+')",
        "add('a'), file.write('b'), file.flush(), (at := file.tell()), tool(note)(1), crash(), print(at)",
        "2\n",
    ),
}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a scratch file has only one handle's appends")
@pytest.mark.parametrize("name", STILL_STALE)
def test_a_file_that_is_open_for_appending_shows_others_lines_to(attempts, name):
    *source, wanted = STILL_STALE[name]
    attempts.write(HEAD + "\n".join(source))
    if attempts.run(env={"CRASH": ""}).code != -9:
        pytest.fail("the first attempt was not killed")
    outcome = attempts.run()
    assert outcome.code == 75 or outcome.stdout == wanted


@pytest.mark.parametrize("buffering", [0, -1])
def test_a_read_does_not_see_the_scripts_later_write_through_another_handle(attempts, buffering):
    source = f"""
LOG.write_text("old")
file, out = open(LOG, "rb", {buffering}), open(LOG, "r+")
tool(note)(1), (got := file.read()), out.write("new"), out.flush()
"CRASH" in os.environ and __import__("posix").kill(os.getpid(), 9)
print(got)
"""
    attempts.write(HEAD + source)
    attempts.crash()
    assert attempts.finish() == "b'old'\n"


def test_ctrl_c_ends_a_read_from_a_pipe(attempts):
    source = """
LOG.touch(), open(LOG, "rb", 0).close()
source, target = os.pipe()
main = threading.main_thread()
def interrupt():
    while not Path(f"/proc/self/task/{main.native_id}/syscall").read_text().split()[1:2] == [hex(source)]:
        time.sleep(0.01)
    signal.pthread_kill(main.ident, signal.SIGINT), time.sleep(30), print("ignored"), os.write(target, b"x")
threading.Thread(target=interrupt, daemon=True).start()
try:
    os.read(source, 1)
except KeyboardInterrupt:
    print("heard")
"""
    attempts.write(HEAD + source)
    assert attempts.finish() == "heard\n"
