"""A script is killed, and run again under the same id."""

import json
import os
import signal
import time

import pytest
from support.waiting import wait_until

from lookahead.record import spool, trail


@pytest.mark.parametrize("place", [0, 3, 6])
def test_each_occurrence_of_a_random_call_keeps_its_result(attempts, place):
    attempts.write(
        """
        from agent_tools import ask
        for n in range(7):
            print(ask("vote", temperature=1), flush=True)
            crash(n)
        """
    )
    before = attempts.crash(place).stdout.splitlines()
    after = attempts.finish().splitlines()
    assert len(before) == place + 1 and after[: place + 1] == before and len(set(after)) == 7
    asked = len(attempts.calls("ask"))
    assert attempts.finish().splitlines() == after and len(attempts.calls("ask")) == asked


def test_prompts_from_the_clock_chance_sets_and_stdin_come_out_the_same(attempts):
    attempts.write(
        """
        import datetime, random, uuid
        from agent_tools import ask

        @tool(prefetch=True)
        def draw():
            note("drew")
            return random.random(), str(uuid.uuid4()), time.time()

        for _ in range(2):
            parts = draw(), set("abcdefgh"), random.random(), datetime.datetime.now(), uuid.uuid4(), input()
            print(parts, os.urandom(4), ask(str(parts), temperature=1), flush=True)
        crash()
        """
    )
    assert attempts.crash(stdin="one\ntwo\n").stdout == attempts.finish()
    assert attempts.notes() == ["drew", "drew"]


def test_a_replayed_body_still_has_its_prints_and_its_changes_to_data(attempts):
    attempts.write(
        """
        import collections, dataclasses, io, itertools, logging, random
        logging.basicConfig(stream=sys.stdout, level=logging.INFO, format="%(message)s")
        random.seed(1)
        total, seen, ids, text = 0, collections.Counter(), itertools.count(), io.StringIO()

        @dataclasses.dataclass(slots=True)
        class Usage:
            tokens: int = 0

        def counter():
            calls = 0
            def bump():
                nonlocal calls
                calls += 1
                return calls
            return bump
        bump = counter()

        class Agent:
            made = 0
            def __init__(self):
                self.usage, self.tags = Usage(), set()

            @tool
            def act(self, history, word):
                global total
                note(word)
                print("acting on", word, bump())
                logging.info("logged %s", next(ids))
                total += random.randrange(100)
                seen[word] += 1
                text.write(word)
                self.usage.tokens += 10
                self.tags.add(word)
                self.last = {"word": word}
                Agent.made += 1
                history.append(self.last)
                return self, self.last

        agent, history = Agent(), []
        for n, word in enumerate("abab"):
            me, last = agent.act(history, word)
            print(me is agent, last is history[-1] is agent.last)
            crash(n)
        print(total, seen, next(ids), text.getvalue(), agent.usage, sorted(agent.tags), Agent.made, history)
        print(bump(), random.random())
        """
    )
    attempts.crash(2)
    resumed = attempts.finish()
    assert attempts.notes() == list("abab")
    assert resumed == attempts.scripts.plain(attempts.path, **attempts.how()).stdout


def test_a_replayed_body_raises_the_same_error_with_the_same_traceback(attempts):
    attempts.write(
        """
        import traceback

        class Refused(OSError):
            def __init__(self, code, *, why):
                super().__init__(code, why)
                self.why = why

        @tool
        def act():
            note("acted")
            try:
                {}["key"]
            except KeyError as error:
                raise Refused(13, why="no") from error

        try:
            act()
        except Refused as error:
            print(error.errno, error.why, traceback.format_exc(), flush=True)
        crash()
        """
    )
    assert attempts.crash().stdout == attempts.finish()
    assert attempts.notes() == ["acted"]


def test_an_sdk_error_has_its_headers_after_a_resume_and_a_new_api_key(attempts):
    attempts.write(
        """
        import openai
        client = openai.OpenAI(max_retries=0)

        @tool(prefetch=True)
        def ask(api_key):
            return client.chat.completions.create(model="sim", messages=[{"role": "user", "content": "hi"}])

        try:
            ask(client.api_key)
        except openai.RateLimitError as error:
            print(error.response.headers["retry-after"], flush=True)
        crash()
        """
    )
    attempts.scripts.sim.script([{"status": 429, "headers": {"retry-after": "17"}}], run=attempts.name)
    assert attempts.crash().stdout == attempts.finish(env={"OPENAI_API_KEY": "rotated"}) == "17\n"


def test_files_read_as_they_did_at_each_point(attempts):
    attempts.write(
        """
        from pathlib import Path
        log = open("log", "w")

        @tool
        def save(n):
            note(n)
            Path("out").mkdir(exist_ok=True)
            Path("out/draft").write_text(f"draft {n}")
            with open("history", "a") as file:
                print(n, file=file)
            print("saved", n, file=log)

        for n in range(4):
            save(n)
            print(Path("out/draft").read_text(), Path("history").read_text().split())
            crash(n)
        log.close()
        print(Path("log").read_text())
        """
    )
    attempts.crash(2)
    resumed = attempts.finish()
    assert attempts.notes() == list("0123")
    assert resumed == attempts.scripts.plain(attempts.path, env=attempts.how()["env"]).stdout


def test_generators_nested_tools_and_coroutines_are_not_repeated(attempts):
    attempts.write(
        """
        import asyncio
        from agent_tools import ask

        @tool
        def audit(line):
            note(line)

        @tool(prefetch=True)
        def checked(prompt):
            audit(prompt)
            return ask(prompt, temperature=1)

        @tool
        def pieces():
            for n in range(2):
                note(f"piece {n}")
                print("making", n)
                yield os.getpid()

        @tool
        async def send(n):
            await asyncio.sleep(0.05 * (2 - n))
            note(f"sent {n}")
            return n, os.getpid()

        async def both():
            return [await done for done in asyncio.as_completed([asyncio.ensure_future(send(n)) for n in range(2)])]

        print(checked("a"))
        for piece in pieces():
            print(piece)
        print(asyncio.run(both()), flush=True)
        crash()
        """
    )
    assert attempts.crash().stdout == attempts.finish()
    assert sorted(attempts.notes()) == ["a", "piece 0", "piece 1", "sent 0", "sent 1"]


def test_calls_of_threads_return_in_their_recorded_order(attempts):
    attempts.write(
        """
        from concurrent.futures import ThreadPoolExecutor, as_completed
        from agent_tools import ask

        @tool
        def work(n):
            time.sleep(0.1 * (3 - n))
            note(n)
            return n, ask(f"part {n}", "<words 2>", temperature=1)

        with ThreadPoolExecutor(4) as pool:
            print([done.result() for done in as_completed([pool.submit(work, n) for n in range(4)])], flush=True)
        crash()
        """
    )
    assert attempts.crash().stdout == attempts.finish()
    assert len(attempts.notes()) == len(attempts.calls("ask")) == 4


def test_a_side_effect_in_flight_is_finished_and_not_sent_again(attempts):
    attempts.write(
        """
        from agent_tools import notify
        notify("a", "first"), notify("a", "second")
        print("done")
        """
    )
    sim = attempts.scripts.sim
    sim.script([{"seconds": 1.0}], run=attempts.name)
    process = attempts.scripts.start("run", "--run-id", "r", attempts.path, **attempts.how())
    sim.wait_for(bool, run=attempts.name)
    process.kill()
    assert attempts.finish() == "done\n"
    assert [call["args"]["text"] for call in attempts.calls("notify")] == ["first", "second"]


def test_an_http_tool_killed_before_its_request_goes_on_with_the_same_call_id(attempts):
    attempts.write(
        """
        import httpx

        @tool
        def send():
            print(call_id(), flush=True)
            crash()
            httpx.post(os.environ["AGENT_URL"] + "/tools/notify", json={"channel": "a", "text": "b"})

        send(), send()
        """
    )
    (first,) = attempts.crash().stdout.split()
    again, second = attempts.finish().split()
    assert first == again != second


def test_ctrl_c_is_resumed_like_a_crash(attempts):
    attempts.write(
        """
        @tool(prefetch=True)
        def slow():
            note("began")
            time.sleep(float(os.environ["SECONDS"]))
            return "finished"

        print(slow())
        """
    )
    default = {"preexec_fn": lambda: signal.signal(signal.SIGINT, signal.SIG_DFL)}
    process = attempts.scripts.start(
        "run", "--run-id", "r", attempts.path, **attempts.how({"SECONDS": "99"}), **default
    )
    wait_until(attempts.notes)
    os.killpg(process.pid, signal.SIGINT)
    assert process.wait() == -signal.SIGINT
    assert attempts.finish(env={"SECONDS": "0"}) == "finished\n"


def test_a_timeout_by_alarm_is_replayed(attempts):
    attempts.write(
        """
        from agent_tools import ask

        def too_slow(*_):
            raise LookupError("too slow")

        signal.signal(signal.SIGALRM, too_slow)
        try:
            signal.alarm(2)
            print(ask("slow"))
        except LookupError as error:
            print(error)
        signal.alarm(0)
        print(ask("quick", temperature=1), flush=True)
        crash()
        """
    )
    attempts.scripts.sim.script(["hold"], match="slow", run=attempts.name)
    before = attempts.crash().stdout
    assert before.startswith("too slow") and attempts.finish() == before


def test_one_run_id_started_twice_at_once_runs_once(attempts):
    attempts.write(
        """
        from agent_tools import ask, notify
        for n in range(3):
            print(notify("a", ask(str(n), temperature=1)), time.time())
        """
    )
    both = [attempts.scripts.start("run", "--run-id", "r", attempts.path, **attempts.how()) for _ in range(2)]
    first, second = (process.communicate()[0] for process in both)
    assert first == second and [process.returncode for process in both] == [0, 0]
    assert len(attempts.calls("notify")) == 3


def test_a_trail_cut_short_mid_entry_still_resumes(attempts):
    attempts.write("print(tool(os.getpid)(), flush=True)\ncrash()\nprint(tool(os.getpid)())")
    before = attempts.crash().stdout
    with (attempts.scripts.state / "runs/r/trail").open("ab") as file:
        file.write(b"\0\0\1\0torn")
    after = attempts.finish()
    assert after.startswith(before) and attempts.finish() == after


def test_credentials_are_in_no_state_file(attempts):
    attempts.write(
        """
        import httpx

        @tool
        def send(text, key, password):
            note("sent")
            url, body = os.environ["AGENT_URL"] + "/tools/notify", {"channel": "a", "text": "b"}
            return httpx.post(url, json=body, headers={"Authorization": key, "X-Other": password})

        print(send("hello", os.environ["KEY"], "hunter" + "2222").status_code)
        """
    )
    assert attempts.finish(env={"KEY": "sk-very-secret"}) == "200\n"
    assert attempts.cli("show", "r").code == 0
    stored = b"".join(path.read_bytes() for path in attempts.scripts.stored() if path.is_file())
    assert b"hello" not in stored
    stored += b"".join(spool.read(str(attempts.scripts.state / "runs/r/trail")))
    assert b"hello" in stored and b"sk-very-secret" not in stored and b"hunter2222" not in stored


def test_trifling_calls_shift_nothing(attempts):
    attempts.write(
        """
        from agent_tools import ask

        @tool(prefetch=True)
        def square(n):
            time.sleep(0.05 if n == 1500 else 0)
            return n * n

        for n in range(2000):
            total = square(n if n == 1500 else n % 3)
            if n % 500 == 499:
                print(total, time.time(), tool(os.getpid)(), flush=True)
        print(ask("last", temperature=1), sum(map(square, range(99))), time.time(), flush=True)
        crash()
        """
    )
    assert attempts.crash().stdout == attempts.finish()
    assert attempts.cli("verify", "r").code == 0


def test_a_side_effect_with_a_request_and_a_database_write_repeats_neither(attempts):
    attempts.write(
        """
        import sqlite3, httpx
        db = sqlite3.connect("sent.db", isolation_level=None)
        db.execute("create table if not exists sent (text)")
        client = httpx.Client(base_url=os.environ["AGENT_URL"], headers={"x-api-key": os.environ["AGENT_RUN"]})

        class Mailer:
            def __init__(self):
                self.db, self.count = db, 0

            @tool
            def send(self, text):
                self.count += 1
                client.post("/tools/notify", json={"channel": "a", "text": text})
                self.db.execute("insert into sent values (?)", [text])

        mailer = Mailer()
        for n in range(3):
            mailer.send(str(n))
            crash(n)
        print(mailer.count, db.execute("select * from sent").fetchall())
        """
    )
    attempts.crash(1)
    assert attempts.finish() == "3 [('0',), ('1',), ('2',)]\n"
    assert len(attempts.calls("notify")) == 3


def test_streams_and_async_clients_replay(attempts):
    attempts.write(
        """
        import asyncio, functools, openai
        request = {"model": "sim", "temperature": 1, "messages": [{"role": "user", "content": "hi"}]}

        @tool(prefetch=True, quota="model")
        def pieces():
            for chunk in openai.OpenAI().chat.completions.create(stream=True, **request):
                yield chunk.choices[0].delta.content

        async def main():
            create = tool(prefetch=True, quota="model")(openai.AsyncOpenAI().chat.completions.create)
            replies = await asyncio.gather(*(create(seed=n, **request) for n in range(3)))
            print([reply.choices[0].message.content for reply in replies], flush=True)

        print(list(pieces()), next(pieces()))
        asyncio.run(main())
        crash()
        """
    )
    before = attempts.run("--quota", "model=1", env={"CRASH": ""})
    assert before.code == -9, before.stderr
    assert attempts.finish("--quota", "model=1") == before.stdout


def test_a_run_with_no_name_and_no_hash_seed_gets_its_set_order_back(attempts):
    attempts.write("""
        @tool
        def send(words):
            note(words)
        send(" ".join(set("abcdefghijklmnopqrstuvwxyz")))
        print(hash("text"), os.environ["PYTHONHASHSEED"] == "", flush=True)
        crash()
        send("end")
    """)
    unseeded = {"PYTHONHASHSEED": ""}
    first = attempts.scripts.ahead(attempts.path, **attempts.how(unseeded | {"CRASH": ""}))
    (run,) = json.loads(attempts.cli("list", "--json").stdout)
    again = attempts.scripts.ahead(attempts.path, options=["--run-id", run["id"]], **attempts.how(unseeded))
    assert (first.code, again.code, again.stdout, again.stderr) == (-9, 0, first.stdout, "")
    assert attempts.notes()[1:] == ["end"]
    verdict = attempts.scripts.cli("verify", run["id"], **attempts.how(unseeded))
    assert verdict.code == 0, verdict.stdout


def test_a_token_that_has_expired_by_the_resume_is_renewed_before_the_read_that_was_in_flight(attempts):
    attempts.write(
        """
        from agent_tools import ask, notify

        expires = time.monotonic() + float(os.environ["LASTS"])
        print(ask("first"), flush=True)
        os.path.exists(".netrc")
        if time.monotonic() > expires:
            notify("a", "renewed")
        ask("in flight")
        """
    )
    sim = attempts.scripts.sim
    sim.script(["hold"], match="in flight", run=attempts.name)
    process = attempts.scripts.start(
        "run", "--quota=model=1", "--run-id=r", attempts.path, **attempts.how({"LASTS": "600"})
    )
    sim.wait_for(lambda log: len(log) == 2, run=attempts.name)
    process.kill(), process.wait(), sim.release()
    first, *readings = [
        entry.value
        for entry in map(trail.decode, spool.read(str(attempts.scripts.state / "runs/r/trail")))
        if type(entry) is trail.Input and entry.kind == "clock.monotonic"
    ]
    just_after = {"LASTS": str((readings[-1] - first) / 1e9 + 0.001)}  # By the recorded reading, it is still good.
    assert attempts.finish(env=just_after) == attempts.finish(env=just_after)
    assert len(attempts.calls("notify")) == 1


def test_ids_times_and_figures_that_libraries_take_for_themselves_come_out_the_same(attempts):
    attempts.write(
        """
        import email.utils, pandas, psutil, resource, uuid_utils.compat
        from agent_tools import notify

        facts = email.utils.make_msgid(domain="a.test"), uuid_utils.uuid7(), uuid_utils.compat.uuid4(), os.getloadavg()
        facts += pandas.Timestamp.now(), pandas.Timestamp.now("Asia/Tokyo"), pandas.Timestamp.now().unit
        facts += os.times(), resource.getrusage(resource.RUSAGE_SELF).ru_utime, psutil.virtual_memory().available
        print(facts, notify("a", str(facts)), flush=True)
        crash()
        """
    )
    assert attempts.crash().stdout == attempts.finish()


TIMED = {
    "checkpoint": ('open("saved", "a").write(str(n))', "345"),
    "commit": ('db.execute("insert into t values (?)", [n]), db.commit()', "345"),
    "time budget": ('open("saved", "a").write(str(n)), sys.exit()', "3"),
}


@pytest.mark.parametrize(("save", "saved"), TIMED.values(), ids=TIMED)
def test_what_falls_due_while_the_run_is_down_is_saved_before_the_read_that_was_in_flight(attempts, save, saved):
    attempts.write(
        f"""
        import atexit, sqlite3
        from agent_tools import ask

        db = sqlite3.connect("db")
        db.execute("create table t(n)"), open("saved", "w").close()
        atexit.register(lambda: print(open("saved").read(), *(n for n, in db.execute("select n from t")), sep=""))
        for n in range(6):
            if time.time() > float(os.environ["DUE"]):
                {save}
            ask(f"question {{n}}")
        """
    )
    sim, options = attempts.scripts.sim, ["--quota=model=1", "--run-id=r"]
    sim.script(["hold"], match="question 3", run=attempts.name)
    process = attempts.scripts.start("run", *options, attempts.path, **attempts.how({"DUE": "inf"}))
    sim.wait_for(lambda log: len(log) == 4, run=attempts.name)
    process.kill(), process.wait(), sim.release()
    due = {"DUE": str(time.time())}
    assert attempts.finish(env=due) == attempts.finish(env=due) == saved + "\n"
