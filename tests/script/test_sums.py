"""Replay writes again all that had left the process, on every thread, or parks before it does anything new."""

import sqlite3
from contextlib import closing

import pytest

from .test_order import PRELUDE, SCRIPTS, crash, env  # noqa: F401

POLLING = SCRIPTS["a queue that is polled very often, with no pause"]
RACES = {  # Each may leave something else in `seen` on replay.
    "a plain variable": """
def add(n):
    while n == FIRST and not seen:
        pass
    seen.append(n)
side_by_side(lambda: add(0), lambda: add(1))
""",
    "a look at an event": """
worker = threading.Thread(target=lambda: (FIRST and gates[0].wait(), gates[1].set()))
worker.start(), FIRST or worker.join()
with (condition := threading.Condition()):
    seen.append(condition.wait_for(gates[1].is_set, 0.01))
gates[0].set(), worker.join()
""",
    "a queue with two takers": """
(items := queue.Queue()).put(0), side_by_side(items.get)
worker = threading.Thread(target=lambda: (FIRST and gates[0].wait(), items.put(2)))
items.put(1), worker.start(), FIRST or worker.join()
seen.append(items.get())
while not items.empty():
    seen.append(items.get())
gates[0].set(), worker.join()
""",
    "a count of polls": POLLING.replace("append(items.get_nowait())", "append((items.get_nowait(), polls))"),
    "the process id": "seen.append(os.getpid())",
    "randomness in C": "seen.append(__import__('ssl').RAND_bytes(9))",
    "trio's tasks": """
import trio
async def one(n):
    await trio.to_thread.run_sync(lambda: n == FIRST or gates[0].wait())
    seen.append(n), gates[0].set()
async def main():
    async with trio.open_nursery() as nursery:
        nursery.start_soon(one, 0), nursery.start_soon(one, 1)
trio.run(main)
""",
}
END = "\ntool(os.getpid)(), crash(), tool(note)('new')\n"
SHOW = "print(seen, file={}, flush=True)"


def has_parked(attempts, outcome):
    return outcome.code == 75 and "something else" in outcome.stderr and attempts.notes() == []


@pytest.mark.parametrize("show", [SHOW, f"side_by_side(lambda: {SHOW})"], ids=["main thread", "other thread"])
@pytest.mark.parametrize("race", RACES)
def test_what_a_race_had_printed_is_printed_again_or_parks(attempts, env, race, show):  # noqa: F811
    attempts.write(f"{PRELUDE}{RACES[race]}\n{show.format(None)}{END}")
    before, after = crash(attempts, env), attempts.run(env=env)
    assert has_parked(attempts, after) or (after.code, after.stdout) == (0, before)


@pytest.mark.parametrize("race", [race for race in RACES if race != "the process id"])
def test_what_a_race_had_appended_is_what_the_resumed_script_has_or_parks(attempts, env, race):  # noqa: F811
    show = f"side_by_side(lambda: {SHOW.format('out')})"
    attempts.write(f"{PRELUDE}out = open('out', 'a')\n{RACES[race]}\n{show}{END}print(seen)")
    crash(attempts, env)
    before, after = (attempts.cwd / "out").read_text(), attempts.run(env=env)
    assert has_parked(attempts, after) or (after.code, after.stdout) == (0, before)
    assert (attempts.cwd / "out").read_text() == before


WRITES = {  # What comes first, and how `text` is then written.
    "print": ("", "print(text, flush=True)"),
    "stdout's buffer": ("", "sys.stdout.buffer.write(text.encode()), sys.stdout.flush()"),
    "stdout's descriptor": ("", "os.write(1, text.encode())"),
    "a text file": ("out = open('out', 'w')", "out.writelines([text]), out.flush()"),
    "a binary file": ("out = open('out', 'ab')", "out.write(bytearray(text.encode())), out.flush()"),
    "an unbuffered file": ("out = open('out', 'ab', 0)", "out.write(text.encode())"),
    "a descriptor": ("out = os.open('out', os.O_WRONLY | os.O_CREAT | os.O_APPEND)", "os.write(out, text.encode())"),
    "a csv writer": ("import csv; rows = csv.writer(out := open('out', 'a'))", "rows.writerow([text]), out.flush()"),
    "a file that is closed": ("", "out = open('out', 'a'); out.write(text); out.close()"),
    "a file that is moved away": ("", "out = open('out', 'a'); out.write(text); out.close(); os.rename('out', 'sent')"),
}
WRITERS = {
    "alone": "write()",
    "a thread": "side_by_side(write)",
    "beside a thread": "threading.Thread(target=gates[0].wait, daemon=True).start(), write()",
    "a task": "async def main(): write()\nasyncio.run(main())",
}


@pytest.mark.parametrize("writer", WRITERS)
@pytest.mark.parametrize("how", WRITES)
def test_other_text_parks_and_the_same_text_does_not(attempts, env, how, writer):  # noqa: F811
    first, write = WRITES[how]
    attempts.write(f"{PRELUDE}{first}\ndef write():\n    text = os.environ['TEXT']; {write}\n{WRITERS[writer]}{END}")
    crash(attempts, env | {"TEXT": "one"})
    assert has_parked(attempts, attempts.run(env=env | {"TEXT": "two"}))
    attempts.finish(env=env | {"TEXT": "one"})
    assert attempts.notes() == ["new"]


@pytest.mark.parametrize("file", ["None", "open('out', 'a')"])
@pytest.mark.parametrize("writer", ["alone", "a thread"])
def test_settling_gets_past_a_difference_for_good(attempts, env, file, writer):  # noqa: F811
    write = "def write(): print('first' if FIRST and not os.environ['CRASH'] else 'later', file=out, flush=True)"
    attempts.write(f"{PRELUDE}out = {file}\n{write}\n{WRITERS[writer]}{END}crash('again')")
    crash(attempts, env)
    assert has_parked(attempts, attempts.run(env=env))
    attempts.settle("--not-done", env=env | {"CRASH": "again"})
    attempts.finish(env=env)
    assert attempts.notes() == ["new"]


LATE = """
out = open("out", "a")

def late():
    FIRST or sum(range(20_000_000))
    print(os.environ["TEXT"], file=out, flush=True), gates[0].set()

threading.Thread(target=late).start()
FIRST and gates[0].wait()
crash()
{}
"""


@pytest.mark.parametrize(
    "effect", ["tool(note)('new')", "note('new')", "os.system('echo new >> $NOTES')", "os.rename(__file__, 'moved')"]
)
def test_nothing_new_is_done_until_a_slow_thread_has_written_what_it_had(attempts, env, effect):  # noqa: F811
    attempts.write(PRELUDE + LATE.format(effect))
    crash(attempts, env | {"TEXT": "one"})
    assert has_parked(attempts, attempts.run(env=env | {"TEXT": "two"})) and attempts.path.exists()
    attempts.finish(env=env | {"TEXT": "one"})
    assert (attempts.cwd / "out").read_text() == "one\n"


def test_a_thread_that_writes_less_parks(attempts, env):  # noqa: F811
    attempts.write(f"{PRELUDE}side_by_side(lambda: [print(n, flush=True) for n in range(1 + FIRST)]){END}")
    crash(attempts, env)
    assert has_parked(attempts, attempts.run(env=env))


SKIPPED = """
import socket
out = os.open("out", os.O_WRONLY | os.O_CREAT | os.O_APPEND)

def say(text):
    print(text, flush=True), os.write(out, text.encode())

@tool
def send():
    socket.socket(type=socket.SOCK_DGRAM).sendto(b"", ("127.0.0.1", int(URL.rpartition(":")[2])))
    {}

say("before"), send(), say("after")
"""
HARMLESS = {
    "lines in another order": RACES["a plain variable"].replace(
        "seen.append(n)", "print(n, flush=True), seen.append(n)"
    ),
    "a callback that another thread runs": """
job = ThreadPoolExecutor().submit(gates[0].wait)
FIRST or (gates[0].set(), job.result())
job.add_done_callback(lambda _: (print("done", flush=True), gates[1].set()))
gates[0].set(), gates[1].wait()
""",
    "text that never left its buffer": "side_by_side(lambda: print(FIRST))",
    "a progress bar": "side_by_side(lambda: [print(end='\\r|', flush=True) for _ in range(1 + FIRST)])",
    "ids in a file": """
out = open("out", "a")
side_by_side(lambda: print(os.getpid(), threading.get_ident(), object(), file=out, flush=True))
""",
    "a log": "logging.basicConfig(filename='log'), side_by_side(lambda: logging.error(FIRST))",
    "a tool that replay skips": SKIPPED.format("say('sent')"),
    "the threads of a tool that replay skips": SKIPPED.format("side_by_side(lambda: say('sent'))"),
}


@pytest.mark.parametrize("name", HARMLESS)
def test_it_resumes_unaided(attempts, env, name):  # noqa: F811
    attempts.write(PRELUDE + HARMLESS[name] + END)
    env = env | {"PYTHONUNBUFFERED": ""}
    crash(attempts, env)
    attempts.finish(env=env)
    assert attempts.notes() == ["new"]


def test_a_file_that_is_written_and_dropped_in_one_expression_works_among_threads(attempts, env):  # noqa: F811
    source = (
        "side_by_side(lambda: open('out', 'w').write('text'))\nprint(open('out').read())\nopen('out', 'w').write(1)"
    )
    attempts.write(PRELUDE + source)
    plain, ours = attempts.scripts.plain(attempts.path, **attempts.how(env)), attempts.run(env=env)
    assert (ours.stdout, ours.stderr) == ("text\n", plain.stderr)


BATCHES = """
import sqlite3
db = sqlite3.connect("rows.db", check_same_thread=False)
db.execute("create table rows (n)"), db.commit()

def store():
    for batch in ([0, 1], [2]) if FIRST else ([0], [1, 2]):
        {}, db.commit(), crash()

side_by_side(store)
"""


@pytest.mark.parametrize(
    "insert",
    [
        'db.executemany("insert into rows values (?)", zip(batch))',
        '[db.execute("insert into rows values (?)", [n]) for n in batch]',
    ],
)
def test_a_batch_that_ends_elsewhere_stores_each_row_once_or_parks(attempts, env, insert):  # noqa: F811
    attempts.write(PRELUDE + BATCHES.format(insert))
    crash(attempts, env)
    code = attempts.run(env=env).code
    with closing(sqlite3.connect(attempts.cwd / "rows.db")) as db:
        assert (code, [n for (n,) in db.execute("select n from rows")]) in [(0, [0, 1, 2]), (75, [0, 1])]


def test_a_line_that_differs_after_the_last_call_is_not_appended_beside_the_first(attempts, env):  # noqa: F811
    append = "print(FIRST, file=out, flush=True), FIRST and signal.raise_signal(signal.SIGKILL)"
    attempts.write(f"{PRELUDE}out = open('out', 'a')\ntool(os.getpid)()\n{append}")
    crash(attempts, env)
    code = attempts.run(env=env).code
    assert (code, (attempts.cwd / "out").read_text()) in [(0, "False\n"), (75, "True\n")]
