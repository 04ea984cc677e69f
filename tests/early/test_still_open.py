"""Bugs of early calls that are still open, and the ways in which docs/promises.md says that the runtime can show."""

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


@pytest.mark.parametrize("fact", ["import traceback; print(len(traceback.extract_stack()))", REFUSED])
def test_the_runtimes_stand_ins_do_not_show(world, fact):
    world.same("ask('first')\n" + fact)


def test_a_childs_output_is_a_file_if_the_scripts_is(scripts, tmp_path):
    script = scripts.write("import os\nos.system('test -f /dev/stdout && echo file || echo pipe')")
    with open(tmp_path / "output", "w") as output:
        subprocess.run([*LOOKAHEAD, "run", script], stdout=output, env=scripts.env("run"), timeout=240, check=True)
    assert (tmp_path / "output").read_text() == "file\n"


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
