"""What a script did to its logs and other files just as it was stopped or killed."""

import sys

import pytest

HEAD = """
import atexit, ctypes, logging, queue, tempfile, threading
from logging import FileHandler
from logging.handlers import MemoryHandler, QueueHandler, QueueListener, WatchedFileHandler
from pathlib import Path
signal.signal(signal.SIGINT, signal.default_int_handler)
log, libc, BY = logging.getLogger("a"), ctypes.CDLL(None), os.environ.get("BY")
say = log.warning

def stop():
    assert BY != "error"
    BY and signal.raise_signal(getattr(signal, BY))

def beside_a_thread():
    threading.Thread(target=threading.Event().wait, daemon=True).start()
"""
LOGS = {
    "a handler": 'log.addHandler(FileHandler("log"))',
    "one that is buffered": 'log.addHandler(MemoryHandler(3, target=FileHandler("log")))',
    "one that is watched": 'log.addHandler(WatchedFileHandler("log"))',
    "a listener": """
log.addHandler(QueueHandler(lines := queue.Queue()))
(listener := QueueListener(lines, FileHandler("log"))).start(), atexit.register(listener.stop)
say = lambda text: (log.warning(text), lines.join())
""",
    "a plain file": 'file = open("log", "a")\nsay = lambda text: print(text, file=file, flush=True)',
}
CODES = {"error": 1, "SIGINT": -2, "SIGKILL": -9}
CLEANS_UP = """
done = 0
try:
    say("begun"), tool(note)(done := 1), stop(), say("on"), tool(note)(done := 2)
finally:
    say(f"did {done}"), time.sleep(0.001), say("bye")
"""


def stopped(attempts, source, by):
    attempts.write(HEAD + source)
    outcome = attempts.run(env={"BY": by})
    if outcome.code != CODES[by]:
        pytest.fail(outcome.stderr)


def lines_after_resume(attempts):
    attempts.finish()
    return (attempts.cwd / "log").read_text().splitlines()


@pytest.mark.parametrize("by", ["SIGINT", "error"])
@pytest.mark.parametrize("name", LOGS)
def test_the_lines_of_a_clean_up_stay_in_a_log_and_are_taken_back_from_other_files(attempts, name, by):
    stopped(attempts, LOGS[name] + CLEANS_UP, by)
    last_lines = [] if name == "a plain file" else ["did 1", "bye"]
    assert lines_after_resume(attempts) == ["begun", *last_lines, "on", "did 2", "bye"]


def test_earlier_lines_stay_though_replay_would_log_others(attempts):
    stopped(attempts, f"{LOGS['a handler']}, beside_a_thread(), BY and say('only once'){CLEANS_UP}", "SIGINT")
    assert lines_after_resume(attempts) == ["only once", "begun", "did 1", "bye", "on", "did 2", "bye"]


def test_a_clean_ups_lines_among_those_of_others_need_no_park(attempts):
    stopped(attempts, LOGS["a handler"] + CLEANS_UP, "SIGINT")
    with open(attempts.cwd / "log", "a") as file:
        file.write("theirs\n")
    assert lines_after_resume(attempts) == ["begun", "did 1", "bye", "theirs", "on", "did 2", "bye"]


def test_a_log_keeps_the_traceback_of_each_stop(attempts):
    source = """
try:
    say("begun"), tool(note)(1), stop(), say("on")
except BaseException as error:
    log.exception(type(error).__name__)
    raise
"""
    stopped(attempts, LOGS["a handler"] + source, "error")
    assert attempts.run(env={"BY": "SIGINT"}).code == CODES["SIGINT"]
    lines, heading = lines_after_resume(attempts), "Traceback (most recent call last):"
    stops = [line for name in ("AssertionError", "KeyboardInterrupt") for line in (name, heading, name)]
    assert [line for line in lines if not line.startswith(" ")] == ["begun", *stops, "on"]


BUFFERED = """
from agent_tools import ask
log.addHandler(MemoryHandler({capacity}, target=FileHandler("log", delay={is_late})))
try:
    for item in "abcde":
        item == os.environ.get("AT") and stop()
        ask(item), say(item), say("done " + item)
except BaseException:
    {last_words}
    raise
"""
ALL_BUFFERED = [line for item in "abcde" for line in (item, "done " + item)]


def stop_at(attempts, item, by):
    assert attempts.run(env={"BY": by, "AT": item}).code == CODES[by]


def test_a_stops_lines_that_were_taken_back_are_not_looked_for_under_the_same_inode(attempts):
    """The first stop opens the log. If it had made it too, the disk might give its inode to the next one."""
    attempts.write(HEAD + BUFFERED.format(capacity=3, is_late=True, last_words="pass"))
    (attempts.cwd / "log").touch()
    stop_at(attempts, "b", "error")
    stop_at(attempts, "c", "error")
    assert lines_after_resume(attempts) == ALL_BUFFERED


@pytest.mark.parametrize("last_words", ["pass", "log.error('STOPPED')"])
@pytest.mark.parametrize(
    ("capacity", "stops"),
    [
        pytest.param(3, {"b": "error", "c": "error"}, id="each stop has other lines"),
        pytest.param(7, {"b": "SIGINT", "c": "SIGINT", "d": "error"}, id="they are held through a resume"),
        pytest.param(7, {"b": "error", "d": "SIGKILL"}, id="and through a kill"),
    ],
)
@pytest.mark.parametrize("start", ["", "beside_a_thread()"])
def test_a_buffered_log_gets_each_line_once_after_several_stops(attempts, start, capacity, stops, last_words):
    attempts.write(HEAD + start + BUFFERED.format(capacity=capacity, is_late=False, last_words=last_words))
    for item, by in stops.items():
        stop_at(attempts, item, by)
    assert [line for line in lines_after_resume(attempts) if line != "STOPPED"] == ALL_BUFFERED


def test_a_log_that_is_moved_after_a_second_stop_gets_no_earlier_line_again(attempts):
    source = """
from agent_tools import ask
try:
    ask("a"), say("begun"), BY == "error" and stop(), ask("b"), stop(), say("on")
except AssertionError:
    log.exception("failed")
    raise
"""
    stopped(attempts, LOGS["a handler"] + source, "error")
    stop_at(attempts, "", "SIGKILL")
    (attempts.cwd / "log").rename(attempts.cwd / "log.1")
    assert lines_after_resume(attempts) == ["on"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Past its last mark, a log is matched by its text.")
@pytest.mark.parametrize(
    ("source", "is_moved"),
    [
        pytest.param("say(f'begun {os.getpid()}')", False, id="a process id"),
        pytest.param("beside_a_thread(), say(f'begun {os.getpid()}'), tool(note)(1)", False, id="and a thread"),
        pytest.param("say('begun')", True, id="a move"),
    ],
)
def test_a_log_gets_its_last_lines_once(attempts, source, is_moved):
    stopped(attempts, f"{LOGS['a handler']}, {source}, stop(), tool(note)(2)", "SIGKILL")
    if is_moved:
        (attempts.cwd / "log").rename(attempts.cwd / "log.1")
    attempts.finish()
    assert sum(path.read_text().count("begun") for path in attempts.cwd.glob("log*")) == 1


@pytest.mark.xfail(strict=True, reason="A rotation during the stop is taken back, and the first new line may match.")
@pytest.mark.parametrize(
    ("handler", "next_line"),
    [("logging.handlers.RotatingFileHandler('log', maxBytes=16, backupCount=9)", "on"), ("FileHandler('log')", "bye")],
)
def test_logs_have_both_a_stops_lines_and_the_next(attempts, handler, next_line):
    stopped(attempts, f"log.addHandler({handler})" + CLEANS_UP.replace('"on"', repr(next_line)), "error")
    attempts.finish()
    lines = [line for path in attempts.cwd.glob("log*") for line in path.read_text().splitlines()]
    assert sorted(lines) == sorted(["begun", "did 1", "bye", next_line, "did 2", "bye"])


@pytest.mark.xfail(strict=True, reason="Replay lacks the first stop's lines, so it does not rotate where the run did.")
def test_a_rotation_between_two_resumes_repeats_no_line(attempts):
    source = """
log.addHandler(logging.handlers.RotatingFileHandler("log", maxBytes=44, backupCount=9))
try:
    for n in range(4):
        say(f"step {tool(note)(n) or n}"), n == (0 if BY == "error" else 2) and stop()
except AssertionError:
    say("a failure of some length")
    raise
"""
    stopped(attempts, source, "error")
    assert attempts.run(env={"BY": "SIGKILL"}).code == CODES["SIGKILL"]
    attempts.finish()
    lines = [line for path in attempts.cwd.glob("log*") for line in path.read_text().splitlines()]
    assert len(lines) == len(set(lines)) == 5


AS_EARLIER_RELEASES = "\nsys.modules['lookahead.script.files.cleanups'].CleanUp.may_be_stopping = False"


@pytest.mark.parametrize("start", [*LOGS.values(), LOGS["a plain file"] + AS_EARLIER_RELEASES], ids=[*LOGS, "marked"])
def test_a_tool_that_ctrl_c_cut_short_loses_none_of_its_later_lines(attempts, start):
    source = '\ntool(prefetch=True)(lambda: (os.getpid(), say("in"), stop(), say("out")) and 0)(), say("end")'
    stopped(attempts, start + source, "SIGINT")
    assert lines_after_resume(attempts) == ["in", "out", "end"]


def test_a_shared_log_gets_lines_that_equal_those_of_others_unaided(attempts):
    source = ', beside_a_thread(), say("ok"), BY and libc.system(b"echo ok >> log"), stop(), say("ok"), tool(note)(1)'
    stopped(attempts, LOGS["a handler"] + source, "SIGKILL")
    assert lines_after_resume(attempts) == ["ok"] * 3


TWO_HANDLES = """
files = open("log", "a"), open("log", "a")
say = lambda text: [print(text, file=file, flush=True) for file in files]
beside_a_thread(), say("a"), tool(note)(1), say("b"), stop(), say("c"), say("d"), tool(note)(2)
"""


def test_closing_one_handle_does_not_make_another_repeat_its_line(attempts):
    source = """
beside_a_thread()
first, second = open("log", "a"), open("log", "a")
tool(note)(1), first.write("a\\n"), BY and (first.flush(), libc.kill(os.getpid(), 9))
second.write("b\\n"), second.close(), first.close(), tool(note)(2)
"""
    stopped(attempts, source, "SIGKILL")
    assert lines_after_resume(attempts) == ["a", "b"]


@pytest.mark.parametrize("end", ["", "tool(note)(2)"])
@pytest.mark.parametrize("thread", ["beside_a_thread()", ""])
def test_nor_does_the_end_of_replay(attempts, thread, end):
    source = f"""
{thread}
first, second = open("log", "a", 1), open("log", "a")
tool(note)(1), first.write("a\\n"), second.write("b\\n"), second.flush(), BY and libc.kill(os.getpid(), 9)
{end}
"""
    stopped(attempts, source, "SIGKILL")
    assert lines_after_resume(attempts) == ["a", "b"]


def test_one_handle_does_not_take_anothers_new_line_for_its_own(attempts):
    source = """
log.addHandler(FileHandler("log")), log.addHandler(FileHandler("log"))
tool(prefetch=True)(lambda: (os.getpid(), say("a"), stop(), say("b")) and 0)(), tool(note)(1)
"""
    stopped(attempts, source, "SIGKILL")
    assert sorted(lines_after_resume(attempts)) == [*"aabb"]


@pytest.mark.parametrize("thread", ["beside_a_thread(), ", ""])
def test_the_lines_of_two_handles_keep_their_order(attempts, thread):
    stopped(attempts, TWO_HANDLES.replace("beside_a_thread(), ", thread), "SIGKILL")
    assert lines_after_resume(attempts) == [*"aabbccdd"]


@pytest.mark.parametrize("by", ["SIGKILL", "SIGINT"])
@pytest.mark.parametrize("thread", ["beside_a_thread()", ""])
def test_so_do_those_of_a_log_and_a_plain_file(attempts, thread, by):
    source = f"""
{LOGS["a handler"]}
{LOGS["a plain file"]}
{thread}
both = lambda text: (log.warning(text), say(text.upper()))
both("a"), tool(note)(1), both("b"), stop(), both("c"), both("d"), tool(note)(2), both("e")
"""
    stopped(attempts, source, by)
    assert lines_after_resume(attempts) == [*"aAbBcCdDeE"]


MARKS = """
tool(note)(1)
if not os.path.exists("marker"):
    with open("marker", "w"):
        pass
    {}os.kill(os.getpid(), 9)
    print("first time")
print("end")
"""


def test_a_resume_does_not_see_a_marker_if_it_need_not_die_again(attempts):
    stopped(attempts, MARKS.format("BY and "), "SIGKILL")
    assert attempts.finish() == "first time\nend\n"


@pytest.mark.parametrize(("condition", "deaths"), [("", 1), ("os.sep and ", 2)])
def test_it_does_once_the_kill_is_known_to_come_again(attempts, condition, deaths):
    attempts.write(HEAD + MARKS.format(condition))
    assert [attempts.run().code for _ in range(deaths)] == [-9] * deaths
    assert attempts.finish() == attempts.finish() == "end\n"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is taken for a count of the script's attempts")
def test_nor_does_it_see_one_that_was_made_outside_any_branch(attempts):
    source = 'is_new = not os.path.exists("seen")\nPath("seen").touch(), BY and os.kill(os.getpid(), 9), print(is_new)'
    stopped(attempts, source, "SIGKILL")
    assert attempts.run().stdout != "False\n"


KILLED_AMID = """
import posix
def rival(event, args):
    if BY and event in ("os.mkdir", "open") and "job" in str(args[0]) and args[1] != "x":
        libc.system(f"{'touch' if event == 'open' else 'mkdir'} {args[0]}".encode()), libc.kill(os.getpid(), 9)
sys.addaudithook(rival), tool(note)(1)
"""


@pytest.mark.parametrize("claim", ['os.mkdir("job")', 'open("job", "x")', 'Path("job").touch(exist_ok=False)'])
def test_a_claim_that_a_rival_may_have_won_as_the_run_died_parks(attempts, claim):
    stopped(attempts, f"{KILLED_AMID}{claim}, tool(note)(2)", "SIGKILL")
    assert "another process may have made it" in attempts.park() and attempts.notes() == ["1"]
    assert attempts.settle("--not-done").code == 0


@pytest.mark.parametrize(
    "make",
    ['os.makedirs("job", exist_ok=True)', 'Path("job").mkdir(exist_ok=True)', 'tempfile.mkdtemp("job", dir=".")'],
)
def test_a_folder_that_is_no_claim_does_not(attempts, make):
    stopped(attempts, f"{KILLED_AMID}{make}, tool(note)(2)", "SIGKILL")
    attempts.finish()
    assert attempts.notes() == ["1", "2"]


SAVES_BY_C = """
libc.close(libc.creat(b"before", 0o600)) if BY else None
try:
    tool(note)(done := 1), stop(), tool(note)(done := 2)
finally:
    Path("by Python").touch(), libc.close(libc.creat(b"rows-%d" % done, 0o600))
"""


@pytest.mark.parametrize("is_removed", [True, False])
def test_a_file_that_c_code_wrote_in_a_clean_up_parks_until_it_is_removed_or_accepted(attempts, is_removed):
    stopped(attempts, SAVES_BY_C, "SIGINT")
    assert "rows-1, which C code may have written" in attempts.park() and attempts.notes() == ["1"]
    if is_removed:
        (attempts.cwd / "rows-1").unlink()
    assert (attempts.run() if is_removed else attempts.settle("--not-done")).code == 0
    attempts.finish()
    assert attempts.notes() == ["1", "2"]


def test_a_file_of_another_run_in_that_folder_does_not(attempts, scripts):
    other = scripts.write('open("theirs", "w").close()', "other.py")
    command = f"{sys.executable} -m lookahead run {other}".encode()
    stopped(attempts, f"try:\n    tool(note)(1), stop()\nfinally:\n    BY and libc.system({command!r})", "SIGINT")
    assert (attempts.cwd / "theirs").exists()
    attempts.finish()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the run's folder is searched")
def test_a_file_that_c_code_wrote_elsewhere_in_a_clean_up_parks(attempts):
    stopped(attempts, SAVES_BY_C.replace("rows-", "../rows-"), "SIGINT")
    assert attempts.run().code == 75
