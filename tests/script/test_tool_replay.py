"""What a tool leaves behind, beside its result, is the same after a resume."""

import pytest


def test_a_result_that_holds_an_item_twice_still_holds_the_scripts_own(attempts):
    attempts.write(
        """
        tickets = [{"sent": False}]
        groups = tool(lambda given: {"a": [given[0]], "b": [given[0]]})(tickets)
        tool(os.getpid)(), crash()
        print(groups["a"][0] is groups["b"][0] is tickets[0])
        """
    )
    attempts.crash()
    assert attempts.finish() == "True\n"


def test_a_skipped_tools_draws_are_not_drawn_again(attempts):
    attempts.write(
        """
        import multiprocessing, uuid

        @tool(prefetch=True)
        def look_up():
            with multiprocessing.Pool(1) as pool:
                return pool.apply(abs, [1]), uuid.uuid4().hex

        ids = [look_up()[1], uuid.uuid4().hex]
        print(ids, len(set(ids)), flush=True)
        tool(os.getpid)(), crash()
        """
    )
    before = attempts.crash().stdout
    assert before.endswith(" 2\n") and attempts.finish() == before


def test_a_tool_whose_client_kept_the_answer_is_not_skipped(attempts, tmp_path):
    (library := tmp_path / "site-packages").mkdir()
    (library / "caching.py").write_text(
        """
import os, threading

class Client:
    def __init__(self):
        self.lock, self.cache = threading.Lock(), {}

    def find(self, name):
        if name not in self.cache:
            (pid := os.fork()) or os._exit(0)
            self.cache[name] = f"address {os.waitpid(pid, 0)[0]}"
        return self.cache[name]
"""
    )
    attempts.write(
        f"""
        sys.path.append({str(library)!r})
        import caching
        client = caching.Client()
        find = tool(lambda name: client.find(name))
        first = find("a")
        crash()
        print(find("a") == first)
        """
    )
    attempts.crash()
    assert "left its answer" in attempts.park()


def test_a_tools_side_effects_keep_their_own_keys_over_two_crashes(attempts):
    attempts.write(
        """
        import ctypes
        from agent_tools import _post
        from lookahead.core import marks

        @tool(prefetch=True)
        def poll():
            marks.runtime.journal.flush()  # As its request would.
            ctypes.CDLL(None).kill(os.getpid(), 9)

        @tool
        def job():
            _post("/tools/notify", {"text": "start"})
            time.time()
            os.environ.get("CRASH") == "1" and poll()
            _post("/tools/notify", {"text": "cancel"}), crash(2)
            _post("/tools/notify", {"text": "refund"})

        job()
        """
    )
    attempts.crash(1), attempts.crash(2), attempts.finish()
    assert [call["args"]["text"] for call in attempts.calls("notify")] == ["start", "cancel", "refund"]


DESTRUCTOR = """
import urllib.request

def send():
    headers = {"Authorization": "Bearer " + os.environ["AGENT_RUN"]}
    urllib.request.urlopen(urllib.request.Request(os.environ["AGENT_URL"] + "/tools/notify", b'{"text": ""}', headers))

class Batch:
    def __del__(self):
        send()

send()
batch = Batch()
"""


def test_a_destructor_can_send_as_the_script_exits(attempts):
    attempts.write(DESTRUCTOR)
    attempts.finish()
    assert len(attempts.calls("notify")) == 2


@pytest.mark.parametrize("use", ["time.time()", "os.urandom(1)", "tool(prefetch=True)(lambda: 1)()", "batch.add()"])
def test_the_destructor_of_a_global_runs_whatever_the_script_has_used(attempts, use):
    attempts.write(f"""
        class Batch:
            def __del__(self):
                print("flushed")

            @tool
            def add(self):
                self.items = [1]

        batch = Batch()
        {use}
    """)
    assert attempts.finish() == "flushed\n"


def test_what_a_destructor_sent_at_exit_is_not_sent_again(attempts):
    attempts.write(DESTRUCTOR)
    attempts.finish()
    assert "[destructor]" in attempts.park()
    assert attempts.settle("--not-done").code == 0
    assert len(attempts.calls("notify")) == 2


def test_a_command_is_not_left_out_if_a_variable_that_its_program_reads_has_changed(attempts):
    attempts.write("os.system('printenv TARGET >> $NOTES')\ncrash()")
    assert attempts.run(env={"CRASH": "", "TARGET": "staging"}).code == -9
    assert attempts.run(env={"TARGET": "production"}).code == 75


@pytest.mark.parametrize("kind, call", [("def", "check()"), ("async def", "asyncio.run(check())")])
def test_a_tool_may_raise_a_frozen_dataclass(attempts, kind, call):
    attempts.write(f"""
        import asyncio, dataclasses

        @dataclasses.dataclass(frozen=True)
        class Refused(Exception):
            status: int

        @tool
        {kind} check():
            raise Refused(403) from KeyError("token")

        try:
            {call}
        except Refused as error:
            print(repr(error), repr(error.__cause__), flush=True)
        tool(os.getpid)(), crash()
    """)
    assert attempts.crash().stdout == attempts.finish() == "Refused(status=403) KeyError('token')\n"
