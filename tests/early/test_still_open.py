"""Bugs of early calls that are still open."""

import subprocess
import sys

import pytest
from support.scripts import LOOKAHEAD

pytestmark = pytest.mark.xfail(raises=AssertionError)

REFUSED = """
import httpx, traceback
try:
    asyncio.run(httpx.AsyncClient().get(URL.replace("http:", "https:")))
except httpx.ConnectError as error:
    print([frame.name for frame in traceback.extract_tb(error.__traceback__)], type(error.__cause__.__context__))
"""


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
        "import traceback; print(len(traceback.extract_stack()))",
        REFUSED,
    ],
)
def test_the_runtimes_stand_ins_do_not_show(world, fact):
    world.same("ask('first')\n" + fact)


@pytest.mark.skipif(sys.version_info < (3, 12), reason="sqlite3's adapters are not deprecated yet")
def test_a_deprecation_warning_of_sqlites_names_the_scripts_file(world):
    world.same("""
        import datetime, sqlite3, warnings
        ask("first")
        with warnings.catch_warnings(record=True, action="always") as heard:
            sqlite3.connect("a.db").execute("select ?", [datetime.date(2020, 1, 1)])
        print([one.filename == __file__ for one in heard])
    """)


def test_a_childs_output_is_a_file_if_the_scripts_is(scripts, tmp_path):
    script = scripts.write("import os\nos.system('test -f /dev/stdout && echo file || echo pipe')")
    with open(tmp_path / "output", "w") as output:
        subprocess.run([*LOOKAHEAD, "run", script], stdout=output, env=scripts.env("run"), timeout=240, check=True)
    assert (tmp_path / "output").read_text() == "file\n"


def test_a_profilers_hook_is_not_called_in_a_snapshot(world):
    hook = "me = os.getpid()\nsys.setprofile(lambda *_: os.getpid() != me and open('seen', 'w').close())\n"
    world.same(hook + "ask('first')\nprint(os.path.exists('seen'))")


def test_a_resume_does_not_ask_again_what_a_tools_worker_has_consumed(scripts, tmp_path):
    script = scripts.write("""
        import os
        from agent_tools import ask
        from lookahead import tool

        @tool(prefetch=True)
        def fetch():
            if not (child := os.fork()):
                ask("a question"), os._exit(0)
            os.waitpid(child, 0)
            if "CRASH" in os.environ:
                os.kill(os.getpid(), 9)

        fetch()
    """)
    first = scripts.ahead(script, options=["--run-id", "r"], env={"CRASH": ""})
    scripts.ahead(script, options=["--run-id", "r"], run=first.run, cwd=first.cwd)
    assert len(scripts.sim.log(first.run)) == 1


def test_a_script_that_adopts_orphans_has_no_child_of_the_runtimes(world):
    world.same("""
        import ctypes, psutil
        ctypes.CDLL(None).prctl(36, 1, 0, 0, 0)
        ask("first")
        print(psutil.Process().children())
    """)


def test_a_lookup_behind_a_command_is_sent_once(world):
    world.awaits = lambda: world.sent("/page")
    world.run("ask('first')\ntool(writes='workspace')(os.system)('true')\nlook('/page')")
    assert len(world.sent("/page")) == 1


@pytest.mark.skipif(sys.version_info >= (3, 12), reason="the hash of None is a constant")
def test_a_set_of_tuples_that_hold_none_has_its_order_again(scripts):
    script = scripts.write("from agent_tools import ask\nask(str({(letter, None) for letter in 'abcdefghij'}))")
    first = scripts.ahead(script, options=["--run-id", "r"])
    assert scripts.ahead(script, options=["--run-id", "r"], run=first.run, cwd=first.cwd).code == 0
