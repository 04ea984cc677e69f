"""What a stop has ended early does not end there on a resume."""

import pytest
from support.servers import grpc_server

from .test_ctrl_c import PRELUDE
from .test_stops import IS_FIRST, stopped

STOPS = pytest.mark.parametrize("stop", ["stop()", "signal.raise_signal(signal.SIGHUP)", "1 / 0"])
LISTING = '["seq", "100000"]'  # More than the pipes hold.
READERS = {
    "with": f"with subprocess.Popen({LISTING}, stdout=subprocess.PIPE) as lister:\n    count(lister.stdout)",
    "ends_with_0": "with os.popen('seq 100000; true') as lines:\n    count(lines)",
    "exit": "try:\n    with os.popen('seq 100000') as pipe:\n        count(pipe)\nexcept Exception:\n    sys.exit(129)",
    "generator": """
def lines():
    with os.popen("seq 100000") as pipe:
        yield from pipe
for n, _ in enumerate(lines(), 1):
    IS_FIRST and 1 / 0
note(n)
""",
}


@pytest.mark.parametrize("reader", READERS)
def test_a_commands_output_that_a_fatal_error_closed_is_not_taken_for_whole(attempts, reader):
    count = "def count(lines):\n    note(len([IS_FIRST and 1 / 0 for _ in lines]))\n"
    stopped(attempts, count + READERS[reader])
    assert "seq 100000" in attempts.park() and not attempts.notes()
    assert attempts.settle("--not-done").code == 0 and attempts.notes() == ["100000"]
    attempts.finish()


def test_one_that_the_script_had_left_before_a_call_is_replayed(attempts):
    stopped(
        attempts,
        "with os.popen('seq 100000') as pipe:\n    line = pipe.readline()\npost(int(line))\n1 / (not IS_FIRST)",
    )
    attempts.finish()
    assert attempts.notes() == ["1"]


@STOPS
def test_a_grpc_stream_that_the_clean_up_cancelled_was_cut_short(attempts, stop):
    with grpc_server() as (port, _):
        source = f"""
import grpc
stream, letters = grpc.insecure_channel("127.0.0.1:{port}").unary_stream("/test/spell")(b"a" * 5000), []
try:
    for letter in stream:
        letters.append(IS_FIRST and {stop})
except grpc.RpcError:
    pass
finally:
    stream.cancel()
note(len(letters))
"""
        stopped(attempts, source)
        assert "was cut short" in attempts.park() and not attempts.notes()
        assert attempts.settle("--not-done").code == 0 and attempts.notes() == ["5000"]
        attempts.finish()


WATCHDOGS = {
    "timer": ("dog = threading.Timer(SECONDS, post, ['late'])", "dog.cancel()"),
    "event": ("dog = threading.Thread(target=lambda: stopped.wait(SECONDS) or post('late'))", "stopped.set()"),
    "in_tool": ("dog = threading.Thread(target=tool(lambda: stopped.wait(SECONDS) or note('late')))", "stopped.set()"),
    "semaphore": (
        "free = threading.Semaphore(0)\n"
        "dog = threading.Thread(target=lambda: free.acquire(timeout=SECONDS) or post('late'))",
        "free.release()",
    ),
    "condition": (
        """
done = threading.Condition()
def watch():
    with done:
        begun.set()
        is_done = done.wait(SECONDS)
    is_done or post('late')
dog = threading.Thread(target=watch)""",
        "begun.wait(), done.acquire(), done.notify(), done.release()",
    ),
}


@STOPS
@pytest.mark.parametrize("kind", WATCHDOGS)
def test_a_timed_wait_that_the_clean_up_met_can_still_run_out(attempts, kind, stop):
    make, call_off = WATCHDOGS[kind]
    source = f"""
SECONDS = 999 if IS_FIRST else 0.01
{make}
dog.start()
try:
    IS_FIRST and {stop}
    dog.join()
finally:
    {call_off}
"""
    stopped(attempts, source)
    attempts.finish()
    assert attempts.notes() == ["late"]


def test_one_that_was_met_as_an_error_was_handled_stays_met(attempts):
    source = """
dog = threading.Timer(999 if IS_FIRST else 0, post, ["late"])
dog.start()
try:
    ask(), 1 / 0
except ZeroDivisionError:
    dog.cancel(), dog.join()
post("next")
1 / (not IS_FIRST)
"""
    stopped(attempts, source.replace("ask()", "post('first')"))
    attempts.finish()
    assert attempts.notes() == ["first", "next"]


@pytest.mark.parametrize("read", ["sys.stdin.read().split()", "[line.strip() for line in sys.stdin]"])
def test_an_input_that_ended_after_the_signal_is_read_on(attempts, read):
    source = f"""
signal.signal(signal.SIGINT, lambda *_: None)
stop()
rows = {read}
sys.exit(130) if IS_FIRST else print(rows)
"""
    attempts.write(PRELUDE + IS_FIRST + source)
    assert attempts.run(env={"STOP": ""}, stdin="a\n").code == 130
    assert attempts.run(stdin="").code == 75
    for _ in range(2):
        assert attempts.finish(stdin="a\nb\n") == "['a', 'b']\n"


@pytest.mark.parametrize("stop", ["stop()", "1 / 0", "sys.exit(129)"])
@pytest.mark.parametrize("command", ["echo data > {}", "echo data > new; mv new {}"])
def test_a_temporary_file_that_its_destructor_removed_is_put_back(attempts, stop, command):
    source = f"""
import tempfile
download = tempfile.NamedTemporaryFile(dir=".")
subprocess.Popen({command!r}.format(download.name), shell=True).wait()
post("fetched")
IS_FIRST and {stop}
print(subprocess.getoutput("cat " + download.name))
"""
    for _ in range(2):
        stopped(attempts, source)
        assert not list(attempts.cwd.iterdir())
    assert attempts.finish() == "data\n" and not list(attempts.cwd.iterdir())


@STOPS
def test_a_workers_write_to_a_file_that_the_clean_up_had_removed_is_not_lost(attempts, stop):
    source = f"""
import tempfile
def write():
    with open(folder + "/draft", "w") as file:
        begun.set(), IS_FIRST and stopped.wait()
        file.write("data")
try:
    with tempfile.TemporaryDirectory(dir=".") as folder:
        (worker := threading.Thread(target=write)).start()
        begun.wait(), IS_FIRST and {stop}
        worker.join(), note(open(folder + "/draft").read())
finally:
    stopped.set()
"""
    stopped(attempts, source)
    assert "/draft as it stopped" in attempts.park() and not attempts.notes()
