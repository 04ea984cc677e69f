"""The known issues of files that have no test beside a mended one. Each fails until its bug is gone."""

import time

import pytest

HEAD = "import ctypes, tempfile, threading\nlibc, IS_FIRST = ctypes.CDLL(None), 'CRASH' in os.environ\n"


def known(reason):
    return pytest.mark.xfail(strict=True, reason=reason, raises=AssertionError)


def crashed(attempts, source):
    attempts.write(HEAD + source)
    if attempts.run(env={"CRASH": ""}).code != -9:
        pytest.fail("the first attempt was not killed")


def test_a_difference_in_an_open_file_parks_a_script_with_threads(attempts):
    source = """
(thread := threading.Thread(target=tool(lambda: os.system("true")))).start(), thread.join()
print(IS_FIRST, file=(file := open("out", "a")), flush=True), os.system("true"), os.system("true"), crash()
"""
    crashed(attempts, source)
    assert attempts.run().code == 75


UNNOTICED = {  # What differs on replay, and so should park it.
    "what C code prints": 'libc.puts(b"a" if IS_FIRST else b"b"), libc.fflush(None)',
    "bytes of a memory map that are overwritten later": """
import mmap
(file := open("slot", "w+b")).truncate(1)
(slot := mmap.mmap(file.fileno(), 1))[0] = IS_FIRST
os.system("true"), slot.write_byte(9)
""",
    "the status of a file, to C code": 'found = libc.access(b"late", 0)\nos.system("touch late")',
}


@known("nothing compares that")
@pytest.mark.parametrize("what", UNNOTICED)
def test_a_resume_parks_at_a_difference_in(attempts, what):
    crashed(attempts, UNNOTICED[what] + '\nos.system("true"), crash(), os.system("true")')
    assert attempts.run().code == 75


@known("replay lets C code write such a file again")
@pytest.mark.parametrize("folder", ["'.'", "tempfile.gettempdir()"])
def test_c_code_does_not_write_a_whole_file_twice(attempts, folder):
    source = f"""
path = {folder} + "/order-{attempts.name}"
libc.close(libc.creat(path.encode(), 0o600)), os.system("true"), crash(), os.remove(path)
"""
    crashed(attempts, source)
    assert attempts.run().code == 75


@known("a task cannot wait for the others")
def test_a_task_changes_no_file_before_another_tasks_difference_parks_the_run(attempts):
    source = """
import asyncio, posix
async def differ():
    IS_FIRST or await asyncio.sleep(0)
    print(IS_FIRST, file=out, flush=True), IS_FIRST and posix.kill(posix.getpid(), 9)
async def save():
    open("new", "w").close()
async def both():
    await asyncio.gather(differ(), save())
out = open("out", "a")
os.system("true"), asyncio.run(both())
"""
    crashed(attempts, source)
    if attempts.run().code != 75:
        pytest.fail("the run was not parked")
    assert not (attempts.cwd / "new").exists()


LOOKS = {
    "poll": "(poll := select.poll()).register(reader) or poll.poll(0)",
    "epoll": "(poll := select.epoll()).register(reader, select.EPOLLIN) or poll.poll(timeout=0)",
    "a selector": "(poll := selectors.PollSelector()).register(reader, selectors.EVENT_READ) and poll.select(0)",
    "a read": "os.set_blocking(reader, False) or open(reader, 'rb').read()",
}


@pytest.mark.parametrize("look", [*[*LOOKS][:-1], pytest.param("a read", marks=known("only waits are recorded"))])
def test_a_pipe_is_as_ready_as_it_was(attempts, look):
    source = f"""
import select, selectors
reader, writer = os.pipe()
IS_FIRST or os.write(writer, b"early")
was_ready = bool({LOOKS[look]})
os.system("true"), crash(), print(was_ready)
"""
    crashed(attempts, source)
    assert attempts.run().stdout == "False\n"


@known("a new link changes the file's ctime, as a write does")
def test_a_resume_goes_on_after_a_new_link_to_a_file_that_c_code_reads(attempts, tmp_path):
    (library := tmp_path / "library").write_text("the same")
    crashed(attempts, f'libc.close(libc.open({bytes(library)}, 0)), os.system("true"), crash(), os.system("true")')
    time.sleep(0.2)  # Files' times are coarse.
    (tmp_path / "link").hardlink_to(library)
    assert attempts.run().code == 0
