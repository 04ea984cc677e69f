"""Clocks, randomness and stdin under `lookahead run`. Running a finished run's id again replays it."""

import os
import pty
import subprocess
import sys
from types import SimpleNamespace
from unittest import mock

import pytest

from lookahead.core import vault
from lookahead.core.settings import Settings
from lookahead.record import trail
from lookahead.script.inputs import downtime

AGAIN = ["--run-id", "again"]

EVERY_INPUT = """
import datetime, logging, os, random, secrets, sys, time, uuid
import numpy
from agent_tools import ask

logging.basicConfig(stream=sys.stdout, format="%(created)r %(message)s")
for _ in range(2):
    values = [
        time.time(), time.time_ns(), time.monotonic(), time.perf_counter_ns(), time.process_time(),
        datetime.datetime.now(), datetime.datetime.now(datetime.UTC), datetime.datetime.utcnow(),
        datetime.datetime.today(), random.random(), random.Random().random(), random.SystemRandom().random(),
        uuid.uuid4(), uuid.uuid1(), os.urandom(8), secrets.token_hex(), numpy.random.default_rng().random(),
        numpy.random.rand(), input(),
    ]
    print(*values, sep="\\n")
    logging.warning(ask(str(values)))
"""


def test_replay_repeats_every_input_and_a_new_run_repeats_none(scripts):
    path = scripts.write(EVERY_INPUT)
    first = scripts.ahead(path, options=[*AGAIN, "--sequential"], stdin="one\ntwo\n")
    assert first.code == 0, first.stderr
    again = scripts.ahead(path, options=AGAIN, stdin="")
    assert (again.code, again.stdout, scripts.calls(again)) == (0, first.stdout, [])
    other = scripts.ahead(path, stdin="three\nfour\n")
    assert not set(other.stdout.splitlines()) & set(first.stdout.splitlines())


def test_the_calendar_replays_on_another_day(scripts):
    path = scripts.write("""
        import datetime, os, time
        print(time.strftime("%c"), time.ctime(), time.asctime(), time.localtime(), time.gmtime(), datetime.date.today())
    """)
    first = scripts.ahead(path, options=AGAIN)
    later = _on_another_machine(scripts, wall=86400 * 3, monotonic=0)
    assert scripts.ahead(path, options=AGAIN, env=later).stdout == first.stdout != scripts.ahead(path, env=later).stdout


def _on_another_machine(scripts, wall, monotonic):
    """An environment in which the machine's clocks are shifted by so many seconds."""
    folder = scripts.folder / "machine"
    folder.mkdir()
    (folder / "sitecustomize.py").write_text(f"""
import time
def shift(name, seconds):
    real = getattr(time, name + "_ns")
    setattr(time, name + "_ns", lambda: real() + seconds * 10**9)
shift("time", {wall}), shift("monotonic", {monotonic})
""")
    return {"PYTHONPATH": str(folder)}


@pytest.mark.parametrize("shift", [-50, 100_000])
def test_monotonic_clocks_carry_on_after_a_crash(scripts, shift):
    path = scripts.write("""
        import os, time, urllib.request
        start, counter = time.monotonic(), time.perf_counter()
        time.sleep(1)
        urllib.request.urlopen(os.environ["AGENT_URL"] + "/log?run=none").read()
        if os.environ.get("CRASH"):
            os.kill(os.getpid(), 9)
        print(1 <= time.monotonic() - start < 40, 1 <= time.perf_counter() - counter < 40)
    """)
    assert scripts.ahead(path, options=AGAIN, env={"CRASH": "1"}).code == -9
    assert scripts.ahead(path, options=AGAIN, env=_on_another_machine(scripts, 0, shift)).stdout == "True True\n"


def test_a_machine_whose_wall_clock_is_ahead_ends_no_monotonic_deadline(scripts):
    path = scripts.write("""
        import os, time
        deadline = time.monotonic() + 3600
        print("begun", flush=True)
        if os.environ.get("CRASH"):
            os.kill(os.getpid(), 9)
        print(time.monotonic() < deadline)
    """)
    scripts.ahead(path, options=AGAIN, env={"CRASH": "1"})
    assert scripts.ahead(path, options=AGAIN, env=_on_another_machine(scripts, 7200, 0)).stdout == "begun\nTrue\n"


def _downtime(first, later):
    """Each attempt is its monotonic clock, its wall clock and the store's clock in seconds, and its host and boot."""
    saved = {}
    for monotonic, wall, store, (host, boot) in first, later:
        settings = Settings("r", store_lead=store and store - monotonic)
        recorder = SimpleNamespace(settings=settings, recorded=lambda kind, produce: saved.setdefault(kind, produce()))
        with (
            mock.patch.object(downtime, "_boot", return_value=boot),
            mock.patch.object(downtime.posix, "uname", return_value=SimpleNamespace(nodename=host)),
        ):
            offset = downtime.offset(recorder, "monotonic", monotonic * 10**9, wall * 10**9, monotonic * 10**9)
    return monotonic + offset / 1e9 - first[0]


@pytest.mark.parametrize(
    ("first", "later", "down"),
    [
        ((100, 5000, 9000, "a1"), (7, 99_000, 9060, "b2"), 60),
        ((100, 5000, 9000, "a1"), (99_000, 1, 9060, "b2"), 60),
        ((100, 5000, None, "a1"), (160, 99_000, None, "a1"), 60),
        ((100, 5000, None, "a1"), (7, 5060, None, "a2"), 60),
        ((100, 5000, None, "a1"), (99_000, 99_000, None, "b2"), 0),
    ],
)
def test_downtime_goes_by_the_stores_clock_or_by_one_machines(first, later, down):
    assert _downtime(first, later) == down


def test_a_cluster_run_is_told_the_stores_time(scripts, cluster):
    path = scripts.write("""
        import time
        from lookahead.core import marks
        print(abs(time.monotonic() + marks.runtime.settings.store_lead - time.time()) < 120)
    """)
    assert scripts.submit(cluster, path).stdout == "True\n"


def test_clock_gettime_takes_no_reading_from_a_record_of_the_last_release(scripts):
    path = scripts.write("import time\ntime.clock_gettime(time.CLOCK_MONOTONIC)\nprint(time.monotonic_ns())")
    entries = trail.Start(2, bytes(32), "1", "/"), trail.Input(0, 0, "clock.monotonic", 7), trail.Observed()
    (folder := scripts.state / "runs/again").mkdir(parents=True)
    (folder / "trail").write_bytes(b"".join(vault.frame(trail.encode(entry)) for entry in entries))
    assert scripts.ahead(path, options=AGAIN, cwd="/").stdout == "7\n"


def test_stand_ins_pass_for_the_originals(scripts):
    scripts.same(
        scripts.write("""
            import dataclasses, datetime, os, pickle, random, time, warnings
            import numpy, pandas, pydantic
            from agent_tools import ask, notify

            random.seed(7), numpy.random.seed(7)
            for n in range(3):
                print(ask(f"{random.random()}"), notify("c", str(n)), random.Random(n).random(), numpy.random.rand())

            class Holder(pydantic.BaseModel):
                when: datetime.datetime = pydantic.Field(default_factory=datetime.datetime.now)
                seconds: float = pydantic.Field(default_factory=time.time)
            class Later(datetime.datetime):
                clock, convert = time.time, time.localtime
            print(type(Holder().when), type(Later.now()), type(Later.today()), type(Later.now().clock()))
            print(Later.now().convert(0).tm_year > 1900, time.strftime("%Y", time.gmtime(0)), time.time, os.urandom(0))
            print(pickle.loads(pickle.dumps(time.time)) is time.time, type(pandas.Timestamp.now()))
            print(abs(datetime.datetime.now().timestamp() - time.time()) < 5, Later.now(tz=datetime.UTC).tzinfo)
            with warnings.catch_warnings(record=True, action="always") as seen:
                print(datetime.datetime.utcnow().tzinfo, [(w.category, w.lineno) for w in seen])
            for wrong in lambda: os.urandom(-1), lambda: time.time(1), lambda: datetime.datetime.now("x"):
                try:
                    wrong()
                except Exception as error:
                    print(type(error))
        """)
    )


def test_a_skipped_body_shifts_no_draw_and_no_reading(scripts):
    path = scripts.write("""
        import random, time, uuid
        from lookahead import tool

        def mark():
            return uuid.uuid4().hex, random.random(), random.Random().random(), time.time_ns()

        @tool
        def effect():
            return mark()

        for _ in range(3):
            print(mark(), effect(), mark(), sep="\\n")
    """)
    first = scripts.ahead(path, options=AGAIN)
    assert len({line[:34] for line in first.stdout.splitlines()}) == 9
    assert scripts.ahead(path, options=AGAIN).stdout == first.stdout


def test_libraries_and_threads_may_vary(scripts):
    path = scripts.write("""
        import logging, os, tempfile, threading, time, uuid
        from agent_tools import ask

        for _ in range(int(os.environ["TIMES"])):
            logging.makeLogRecord({}), tempfile.mktemp()
            thread = threading.Thread(target=lambda: (time.time(), uuid.uuid4()))
            thread.start(), thread.join(10)
        print(ask(f"{time.time()} {time.monotonic()} {uuid.uuid4()}"))
    """)
    first = scripts.ahead(path, options=AGAIN, env={"TIMES": "3"})
    for times in "0", "9":
        again = scripts.ahead(path, options=AGAIN, env={"TIMES": times})
        assert (again.code, again.stdout) == (0, first.stdout)


def test_forked_children_repeat_no_stream(scripts):
    path = scripts.write("""
        import os, random, uuid
        for _ in range(2):
            if not os.fork():
                print(uuid.uuid4(), random.random(), flush=True)
                os._exit(0)
            os.wait()
            print(uuid.uuid4(), random.random(), flush=True)
    """)
    assert len(set(scripts.ahead(path).stdout.split())) == 8


def test_a_hot_loop_replays_exactly_from_a_compressed_record(scripts):
    path = scripts.write("""
        import datetime, time
        for _ in range(2):
            end, count, total, last = time.time() + 0.5, 0, 0, (0, 0, datetime.datetime.min)
            while time.time() < end:
                now = time.perf_counter_ns(), time.time(), datetime.datetime.now(datetime.UTC).replace(tzinfo=None)
                assert all(new >= old for new, old in zip(now, last))
                count, total, last = count + 1, hash((total, now[:2], now[2].microsecond)), now
            print(count, total, flush=True)
    """)
    first = scripts.ahead(path, options=AGAIN)
    assert first.code == 0, first.stderr
    assert scripts.ahead(path, options=AGAIN).stdout == first.stdout
    readings = 4 * sum(int(line.split()[0]) for line in first.stdout.splitlines())
    assert (scripts.state / "runs" / "again" / "trail").stat().st_size < 400_000 + 4 * readings  # Singly: ten times.


def test_a_hot_monotonic_loop_replays_however_often_waiters_read_that_clock(scripts):
    path = scripts.write("""
        import os, queue, time
        waits, last, total = int(os.environ["WAITS"]), 0, 0
        for number in range(20_000):
            now, exact = time.monotonic(), time.monotonic_ns()
            assert last < now and abs(now - exact / 1e9) < 1000
            last, total = now, hash((total, now, exact))
            if number % waits == 0:
                try:
                    queue.Queue().get(timeout=0)
                except queue.Empty:
                    pass
        for wrong in lambda: time.monotonic(1), lambda: time.time({}):
            try:
                wrong()
            except TypeError:
                print(total, time.monotonic, time.monotonic.__name__)
    """)
    first = scripts.ahead(path, options=AGAIN, env={"WAITS": "7"})
    assert first.stdout.count("<built-in function monotonic> monotonic") == 2, first.stderr
    assert scripts.ahead(path, options=AGAIN, env={"WAITS": "11"}).stdout == first.stdout


def test_a_hot_loop_replays_though_another_thread_prints_meanwhile(scripts):
    path = scripts.write("""
        import sys, threading, time
        total = 0
        for number in range(20_000):
            total = hash((total, time.time()))
            if number % 100 == 0:
                thread = threading.Thread(target=sys.stderr.write, args=[".\\n"])
                thread.start(), thread.join()
        print(total)
    """)
    first = scripts.ahead(path, options=AGAIN)
    assert first.code == 0 and scripts.ahead(path, options=AGAIN).stdout == first.stdout


def test_every_reading_of_the_fastest_loop_is_true(scripts):
    scripts.same(
        scripts.write("""
            import datetime, time
            micros = lambda: round(datetime.datetime.now(datetime.UTC).timestamp() * 1e6)
            for read, machines, unit in (
                (time.time_ns, time.CLOCK_REALTIME, 1), (time.perf_counter_ns, time.CLOCK_MONOTONIC, 1),
                (micros, time.CLOCK_REALTIME, 1000),
            ):
                around = lambda: time.clock_gettime_ns(machines) // unit
                print(all(around() <= read() <= around() for _ in range(100_000)))
        """)
    )


def test_a_monotonic_clock_counts_the_time_for_which_the_run_was_down(scripts):
    path = scripts.write("""
        import os, time
        good_until = time.monotonic() + 3600
        print("signed in", flush=True)
        if os.environ.get("CRASH"):
            os.kill(os.getpid(), 9)
        print("expired:", time.monotonic() > good_until)
    """)
    assert scripts.ahead(path, options=AGAIN, env={"CRASH": "1"}).code == -9
    later = _on_another_machine(scripts, wall=7200, monotonic=-50)
    assert scripts.ahead(path, options=AGAIN, env=later).stdout == "signed in\nexpired: True\n"


@pytest.mark.parametrize(
    "pin", ["time_machine.travel(then, tick=False)", "time_machine.travel(then)", "freezegun.freeze_time(then)"]
)
def test_a_library_may_pin_the_date(scripts, pin):
    path = scripts.write(f"""
        import freezegun, time_machine
        import datetime, time
        from agent_tools import ask

        then = datetime.datetime(2020, 2, 3, 12, tzinfo=datetime.UTC)
        for _ in range(2):
            with {pin}:
                dates = datetime.datetime.now().date(), datetime.date.today(), time.strftime("%F"), time.time() // 3600
                print(dates, ask(str(dates)), time.clock_gettime(time.CLOCK_REALTIME) // 1e9)
            print(datetime.datetime.now().year > 2020, time.gmtime().tm_year > 2020)
    """)
    scripts.same(path)


@pytest.mark.parametrize("resumed_with", ["the same input", "the rest"])
def test_stdin_goes_on_where_a_crash_left_it(scripts, resumed_with):
    path = scripts.write("""
        import os, sys
        total = 0
        for number, line in enumerate(sys.stdin):
            total += int(line)
            if number == 2 and os.environ.get("CRASH"):
                os.kill(os.getpid(), 9)
        print(number, total)
    """)
    start, rest = "1\n2\n3\n", "".join(f"{n}\n" for n in range(4, 30_001))
    assert scripts.ahead(path, options=AGAIN, stdin=start, env={"CRASH": "1"}).code == -9
    resumed = scripts.ahead(path, options=AGAIN, stdin=start + rest if resumed_with == "the same input" else rest)
    assert resumed.stdout == f"29999 {sum(range(30_001))}\n"


def test_input_at_a_terminal_replays(scripts):
    path = scripts.write("print('got', input('name? '))")
    for typed in b"Ada\n", b"":
        ours, theirs = pty.openpty()
        os.write(ours, typed)
        command = [sys.executable, "-m", "lookahead", "run", *AGAIN, str(path)]
        environment = os.environ | {"LOOKAHEAD_STATE": str(scripts.state)}
        subprocess.run(command, stdin=theirs, stdout=theirs, stderr=theirs, env=environment, timeout=60, check=True)
        assert b"got Ada" in os.read(ours, 10_000)
        os.close(ours), os.close(theirs)
