"""Bugs of early calls that are still open."""

import pytest

pytestmark = pytest.mark.xfail(raises=AssertionError)

C_CODE = """
import ctypes
libc = ctypes.CDLL(None)

def read(settings):
    return libc.read(libc.open(settings["path"], 2048), ctypes.create_string_buffer(99), 99)
"""


@pytest.fixture
def package(scripts):
    return f"sys.path.append({str(scripts.write(C_CODE, 'site-packages/c_code.py').parent)!r})\nimport c_code\n"


def test_a_lookup_waits_for_a_wait_in_c_that_is_over_at_once(world):
    world.answer = lambda request: request.path == "/state" and world.state.get("first", "too early")
    world.awaits = lambda: world.sent("/state")
    world.same("import select\nevents = select.epoll()\nask('first')\nevents.poll(0.001)\nprint(look('/state'))")


def test_the_shadow_leaves_a_named_pipe_that_a_package_finds_by_itself(world, package):
    head = "os.mkfifo('pipe')\nos.write(os.open('pipe', os.O_RDWR), b'text')\n"
    world.same(package + head + "ask('first')\nprint(c_code.read({'path': b'pipe'}))")


def test_lookups_keep_to_a_sleep_in_a_side_effects_bounded_poll(world):
    early = []
    world.answer = lambda request: request.path == "/search" and not world.state and early.append(request.body)
    world.awaits = lambda: len(world.sent("/search")) > 1
    world.run("""
        @tool(writes="index")
        def index(word):
            for attempt in range(2):
                if attempt:
                    return
                time.sleep(0.2)

        ask("first")
        for word in "abc":
            index(word)
            look("/search", word)
    """)
    assert early == []


@pytest.mark.parametrize(
    "fact",
    [
        "import sqlite3; print(type(sqlite3.connect('a.db')) is sqlite3.Connection)",
        "open('a', 'w').close(); print(type(next(os.scandir('.'))) is os.DirEntry)",
    ],
)
def test_the_runtimes_stand_ins_do_not_show(world, fact):
    world.same("ask('first')\n" + fact)
