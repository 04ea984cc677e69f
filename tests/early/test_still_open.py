"""Bugs of early calls that are still open, and the ways in which docs/promises.md says that the runtime can show."""

import subprocess
import sys
import time
from collections import Counter

import pytest
from support.scripts import LOOKAHEAD
from support.waiting import wait_until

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


def test_no_lookup_behind_side_effects_and_a_resume_is_sent_more_than_three_times(world):
    world.answer = lambda request: time.sleep(0.2)
    source = """
        text = ask("first")
        for number in range(1, 17):
            try:
                json.loads(text := ask(text))
            except ValueError:
                http("/page", "act")
            number == 9 and os.environ.get("CRASH") and os.kill(os.getpid(), 9)
            look("/page", number)
    """
    world.run(source, crashes=True, options=["--run-id", "r"])
    assert max(Counter(request.body for request in world.sent("/page") if request.body != "act").values()) <= 3


LATE_PASSES = """
class Director(Director):
    def _step(self):
        return super()._step() if len(self._path) > 2 else 0.02
"""


def test_a_late_pass_does_not_send_a_lookup_that_the_script_has_made(world):
    """The pass does not know where the tool's request went, so it has another key for the lookup."""
    world.scripts.changes |= {"agent.director": LATE_PASSES}
    world.answer = lambda request: request.body == "held" and wait_until(is_last_asked)

    def is_last_asked():
        return any(request.body == "last" for request in world.log)

    source = """
        from lookahead.core import marks
        marks.runtime.alone.end()  # The first call waits for the snapshot.
        ask("first"), tool(writes="notes")(http)("/page", "act"), look("/page", "look"), ask("held")
    """
    world.run(source, held=False)
    assert [request.body for request in world.sent("/page")] == ["act", "look"]


@pytest.mark.skipif(sys.version_info >= (3, 12), reason="the hash of None is a constant")
def test_a_set_of_tuples_that_hold_none_has_its_order_again(scripts):
    script = scripts.write("from agent_tools import ask\nask(str({(letter, None) for letter in 'abcdefghij'}))")
    first = scripts.ahead(script, options=["--run-id", "r"])
    assert scripts.ahead(script, options=["--run-id", "r"], run=first.run, cwd=first.cwd).code == 0
