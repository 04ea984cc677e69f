"""`retry` as a user meets it, alike on a cluster and on this machine."""

import json
import sqlite3
import textwrap
import threading
import uuid
from collections import Counter
from contextlib import closing
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from support.waiting import wait_until

from lookahead import Client
from lookahead.client import Conflict, UnknownRun, local_retry
from lookahead.record import facts

HEAD = """
import json, os, socket, sqlite3, subprocess, sys, time, urllib.request, uuid
from lookahead import call_id, tool
URL, FOLDER = sys.argv[1:3]

def send(path, body=None):
    data = body and json.dumps(body).encode()
    request = urllib.request.Request(URL + path, data, {"Content-Type": "application/json"})
    with urllib.request.urlopen(request) as response:
        return json.load(response)["text"]

@tool(prefetch=True, quota="model")
def ask(prompt):
    return send("/v1/chat/completions", {"model": "m", "messages": [{"role": "user", "content": prompt}]})

@tool(prefetch=True)
def look(word):
    return send("/search?" + word)

@tool
def post(text):
    return send("/tickets", {"messages": [{"content": text}], "id": call_id(), "nonce": str(uuid.uuid4())})
"""
FAIL = "\nraise ValueError('a bug')\n"


class Server(ThreadingHTTPServer):
    """Its answers differ each time, and `statuses` has the next ones for a subject."""

    def __init__(self):
        super().__init__(("127.0.0.1", 0), Handler)
        self.seen, self.statuses, self.lock = Counter(), {}, threading.Lock()


class Handler(BaseHTTPRequestHandler):
    def answer(self):
        body = json.loads(self.rfile.read(int(self.headers.get("Content-Length", 0))) or "{}")
        subject = body["messages"][0]["content"] if body else self.path.partition("?")[2]
        with self.server.lock:
            self.server.seen[subject] += 1
            text, status = f"{subject}#{self.server.seen[subject]}", (self.server.statuses.get(subject) or [200]).pop(0)
        data = json.dumps({"text": text, "usage": {"total_tokens": 7}}).encode()
        self.send_response(status)
        self.send_header("Content-Type", "application/json")
        self.send_header("Content-Length", str(len(data)))
        self.end_headers()
        self.wfile.write(data)

    do_GET = do_POST = answer

    def log_message(self, *_):
        pass


class Place:
    def __init__(self, scripts, cluster, folder, server):
        self.scripts, self.folder, self.server, self.seen = scripts, folder, server, server.seen
        self.client, self.id = Client(cluster and cluster.config), f"r{uuid.uuid4().hex[:8]}"
        self.flags = ["--cluster", cluster.config] if cluster else []
        self.verb = ["submit", *self.flags, "--wait"] if cluster else ["run"]
        self.args = f"http://127.0.0.1:{server.server_port}", folder

    def write(self, source):
        return self.scripts.write(HEAD + textwrap.dedent(source))

    def fail_after(self, source, *options):
        script = self.write(textwrap.dedent(source) + FAIL)
        outcome = self.scripts.cli(*self.verb, "--run-id", self.id, *options, script, *self.args, run=self.id)
        assert outcome.code == 1, outcome.stderr
        return outcome

    def cli(self, command, *words):
        return self.scripts.cli(command, *self.flags, *words, run=self.id)

    def retry(self, source, *options, of=""):
        return self.cli("retry", "--wait", "--script", self.write(source), *options, self.id + of)

    def settle(self, *options, of="-retry1"):
        return self.cli("settle", "--wait", *options, self.id + of)


@pytest.fixture(params=["local", "cluster"])
def place(request, scripts, tmp_path, monkeypatch):
    monkeypatch.setenv("LOOKAHEAD_STATE", str(scripts.state))
    cluster = request.getfixturevalue("cluster") if request.param == "cluster" else None
    with Server() as server:
        threading.Thread(target=server.serve_forever, args=(0.02,), daemon=True).start()
        yield Place(scripts, cluster, tmp_path, server)
        (tmp_path / "go").touch()
        server.shutdown()


def test_a_mended_script_pays_for_nothing_again_and_repeats_nothing(place):
    work = """
        print(look("x"), [ask(prompt) for prompt in "aba"], post("t"))
        print(subprocess.run(["sh", "-c", f"echo . >> {FOLDER}/log; echo out"], capture_output=True).stdout, flush=True)
        os.system(f"echo . >> {FOLDER}/log; echo shown")
    """
    first, before = place.fail_after(work), Counter(place.seen)
    for _ in range(2):
        outcome = place.retry(work + '    print(post("new"))')
        assert (outcome.code, outcome.stdout) == (0, first.stdout + "new#1\n"), outcome.stderr
        assert place.seen == before + Counter(new=1) and (place.folder / "log").read_text() == ".\n.\n"
    assert sum(span.tokens for span in place.client.timeline(f"{place.id}-retry1") if not span.effect) == 0
    with pytest.raises(UnknownRun):
        place.client.show(f"{place.id}-retry2")


@pytest.mark.parametrize("options", [[], ["--sequential"]])
def test_errors_are_asked_again_and_guesses_cost_nothing(place, options):
    place.server.statuses["c"] = [400] * 9
    place.fail_after('for prompt in "abc": print(ask(prompt))', *options)
    place.server.statuses.clear()
    tries = place.seen["c"]
    outcome = place.retry('for prompt in "zbca": print(ask(prompt))')
    assert (outcome.code, outcome.stdout.split()) == (0, ["z#1", "b#1", f"c#{tries + 1}", "a#1"]), outcome.stderr
    assert place.seen == Counter(a=1, b=1, c=tries + 1, z=1)


def test_a_success_that_followed_an_error_is_taken_at_once(place):
    work = """
        try:
            print(ask("a"))
        except OSError:
            print(ask("a"))
        print(post("t"))
    """
    place.server.statuses["a"] = [400]
    first = place.fail_after(work, "--sequential")
    assert place.retry(work)[:2] == (0, first.stdout) and place.seen == Counter(a=2, t=1)


@pytest.mark.parametrize(("how", "posts"), [("--done", 1), ("--not-done", 2)])
def test_after_a_difference_lookups_are_fresh_and_a_side_effect_parks(place, how, posts):
    work = """
        print(look("x"), ask("PROMPT"), look("y"))
        urllib.request.urlopen(URL + "/tickets", b'{"messages": [{"content": "t"}]}').read()
        print(post("later"))
    """
    place.fail_after(work.replace('print(post("later"))', ""), "--sequential")
    outcome = place.retry(work.replace("PROMPT", "other"))
    assert outcome.code == 75 and "has not been made" in outcome.stderr and place.seen["t"] == 1
    outcome = place.settle(how)
    assert (outcome.code, outcome.stdout) == (0, "x#1 other#1 y#2\nlater#1\n"), outcome.stderr
    assert place.seen["t"] == posts


@pytest.mark.parametrize(("status", "code", "posts"), [(429, 0, 2), (500, 75, 1)])
def test_a_last_side_effect_is_sent_again_only_if_it_was_refused(place, status, code, posts):
    place.server.statuses["t"] = [status]
    place.fail_after('post("s"), post("t")')
    outcome = place.retry('post("s"), post("t")')
    assert (outcome.code, place.seen) == (code, Counter(s=1, t=posts)), outcome.stderr


APPEND = 'with open(f"{FOLDER}/out", "a") as file: file.write("x")'
KINDS = {
    "append": APPEND,
    "tool": f"@tool\ndef note():\n    {APPEND}\nnote()",
    "edit": 'text = open(f"{FOLDER}/out").read()\nwith open(f"{FOLDER}/out", "w") as file: file.write(text + "x")',
    "popen": 'subprocess.Popen(f"printf x >> {FOLDER}/out", shell=True).wait()',
    "sqlite": 'with sqlite3.connect(f"{FOLDER}/db") as db: db.execute("insert into t values (1)")',
    "socket": "@tool\ndef raw():\n"
    '    with socket.create_connection(("127.0.0.1", int(URL.rpartition(":")[2]))) as link:\n'
    '        link.sendall(b"GET /?raw HTTP/1.0\\r\\n\\r\\n"), link.recv(99)\nraw()',
}


@pytest.mark.parametrize("kind", KINDS)
def test_what_cannot_be_replayed_parks_until_it_is_settled(place, kind):
    (out := place.folder / "out").touch()
    with closing(sqlite3.connect(place.folder / "db", isolation_level=None)) as db:
        db.execute("create table t (x)")

        def made():
            return len(out.read_text()) + place.seen["raw"] + db.execute("select count(*) from t").fetchone()[0]

        place.fail_after(KINDS[kind])
        outcome = place.retry(KINDS[kind])
        assert (outcome.code, made()) == (75, 1), outcome.stderr
        outcome = place.settle("--not-done")
        assert (outcome.code, made()) == (0, 2), outcome.stderr
        if not place.flags:
            outcome = place.cli("verify", f"{place.id}-retry1")
            assert (outcome.code, made()) == (0, 2), outcome.stdout


def test_appends_can_be_left_out_or_repeated_and_a_rewritten_file_parks_nothing(place):
    work = f'with open(FOLDER + "/report", "w") as file: file.write("whole")\n{APPEND}'
    place.fail_after(work)
    assert "/out, which" in place.retry(work).stderr
    assert (place.settle("--done").code, (place.folder / "out").read_text()) == (0, "x")
    assert (place.retry(work, "--repeat-effects").code, (place.folder / "out").read_text()) == (0, "xx")


def test_a_retry_of_a_retry_knows_what_all_the_runs_did(place):
    place.fail_after('ask("a"), post("s"), post("t")', "--sequential")
    assert place.retry('ask("a"), post("s"), ask("b"), post("t")').code == 75
    assert place.retry('ask("a"), post("s"), post("t"), post("u")' + FAIL, of="-retry1").code == 1
    assert place.client.show(f"{place.id}-retry1").state == "cancelled"
    outcome = place.retry('print(ask("a"), post("s"), post("t"), post("u"), ask("b"))')
    assert (outcome.code, outcome.stdout) == (0, "a#1 s#1 t#1 u#1 b#1\n") and "-retry3" in outcome.stderr
    assert set(place.seen.values()) == {1}


def test_a_retry_is_killed_and_resumed_without_the_earlier_run(place):
    work = """
        print(look("x"), ask("a"), post("s"), flush=True)
        while {} and not os.path.exists(FOLDER + "/go"):
            time.sleep(0.05)
        print(look("y"), ask("b"), post("t"))
    """
    first, before = place.fail_after(work.format(False), "--sequential"), Counter(place.seen)
    new = place.client.retry(place.id, place.write(work.format(True)))
    place.client.delete(place.id)
    wait_until(lambda: b"s#1" in place.client.logs(new)[0])
    with pytest.raises(Conflict, match="is running"):
        place.client.retry(new)
    place.client.cancel(new)
    (place.folder / "go").touch()
    assert place.cli("resume", "--wait", new)[:2] == (0, first.stdout) and place.seen == before


def test_threads_and_unmarked_model_calls_are_replayed_in_any_order(place):
    work = """
        from concurrent.futures import ThreadPoolExecutor
        def one(word):
            return send("/v1/chat/completions", {"model": "m", "messages": [{"content": word}]}), send("/?p" + word)
        print(sorted(ThreadPoolExecutor(3).map(one, "WORDS")))
    """
    first = place.fail_after(work.replace("WORDS", "abc"))
    assert place.retry(work.replace("WORDS", "cba"))[:2] == (0, first.stdout)
    assert set(place.seen.values()) == {1}


def test_a_batch_shows_the_new_runs_of_its_failed_rows(place):
    work = 'print(ask(sys.argv[3]), post("p" + sys.argv[3]))\n'
    (rows := place.folder / "rows.txt").write_text("a\nbad1\nbad2\n")
    script = place.write(work + 'assert "bad" not in sys.argv[3]')
    assert place.scripts.cli(*place.verb, "--each", rows, "--batch", place.id, script, *place.args, "{}").code == 1
    for check, code in ('assert sys.argv[3] != "bad2"', 1), ("", 0), ("", 0):
        outcome = place.cli("retry", "--wait", "--script", place.write(work + check), "--batch", place.id)
        assert (outcome.code, outcome.stdout) == (code, "a#1 pa#1\nbad1#1 pbad1#1\nbad2#1 pbad2#1\n"), outcome.stderr
    runs = [result.run.id for result in place.client.results(place.id)]
    assert runs == [f"{place.id}.{end}" for end in ("1", "2-retry1", "3-retry2")] and set(place.seen.values()) == {1}
    place.client.delete_batch(place.id)
    assert not [run for run in place.client.list(1000) if run.id.startswith(place.id)]


def test_a_lookup_is_not_taken_from_before_a_side_effect(place):
    place.fail_after('look("x"), post("s"), look("x")', "--sequential")
    assert place.retry('post("s"), print(look("x"))')[:2] == (0, "x#2\n") and place.seen == Counter(x=2, s=1)


def test_a_stopped_run_that_was_retried_does_not_go_on_by_itself(place):
    place.fail_after('post("s")')
    assert place.retry('ask("a"), post("s")').code == 75
    assert place.retry('post("s"), post("t")', of="-retry1").code == 0
    outcome = place.cli("resume", "--wait", f"{place.id}-retry1")
    assert outcome.code == 75 and "[retried]" in outcome.stderr


def test_new_code_reaches_the_rows_that_had_not_begun(place):
    (rows := place.folder / "rows.txt").write_text("a\nb\nc\nd\n")
    limits = "--max-live=1", "--max-failures=1"
    words = *place.verb, "--each", rows, "--batch", place.id, *limits, place.write(FAIL), *place.args, "{}"
    assert place.scripts.cli(*words).code == 1
    outcome = place.cli("retry", "--wait", "--script", place.write("print(sys.argv[3])"), "--batch", place.id)
    assert (outcome.code, outcome.stdout.split()) == (0, list("abcd")), outcome.stderr


def test_an_sdks_streams_in_tasks_are_inherited(place, sim):
    work = """
        import asyncio, openai
        async def one(word):
            messages = [{"role": "user", "content": word}]
            stream = await openai.AsyncOpenAI().chat.completions.create(model="m", messages=messages, stream=True)
            return [chunk.choices[0].delta.content async for chunk in stream if chunk.choices]
        async def main():
            return await asyncio.gather(*map(one, set("abc")))
        print(asyncio.run(main()), post(repr(set("abcdefgh"))))
    """
    variables = [f"--env={name}={value}" for name, value in sim.env(place.id).items()] * bool(place.flags)
    first = place.fail_after(work, "--prefetch=models", *variables)
    outcome = place.retry(work)
    assert (outcome.code, outcome.stdout) == (0, first.stdout), outcome.stderr
    assert len(sim.log(place.id)) == 3


@pytest.mark.parametrize(("route", "status"), [("/api/chat", 200), ("/tasks/4/completions", 500)])
def test_a_request_with_no_prompt_is_a_side_effect_on_any_route(place, route, status):
    place.server.statuses["t"] = [status]
    work = f'send("{route}", {{"messages": [{{"content": "t"}}]}})'
    place.fail_after(work)
    outcome = place.retry(work)
    assert (outcome.code, place.seen) == (0 if status == 200 else 75, Counter(t=1)), outcome.stderr


@pytest.mark.parametrize(
    ("call", "status", "word"),
    [
        ('send("/v1/responses", {"model": "m", "tools": [{"type": "mcp"}], "messages": [{"content": "W"}]})', 200, "b"),
        ('send("/v1/responses", {"model": "m", "tools": [{"type": "mcp"}], "messages": [{"content": "W"}]})', 504, "a"),
        ('send("/v1/messages", {"messages": [{"content": "W"}]})', 202, "b"),
        ('send("/sms?W")', 504, "a"),
    ],
    ids=["edited prompt", "failed prompt", "accepted", "failed GET"],
)
def test_an_unmarked_request_is_a_side_effect_whatever_it_looks_like(place, call, status, word):
    place.server.statuses["a"] = [status]
    place.fail_after(call.replace("W", "a"))
    outcome = place.retry(call.replace("W", word))
    assert (outcome.code, place.seen) == (75, Counter(a=1)), outcome.stderr
    assert ("--prefetch models" in outcome.stderr) == ("/v1/" in call)


@pytest.mark.parametrize(
    "save",
    [
        'out.write_text(old + "x")',
        'out.with_name("new").write_text(old + "x"), out.with_name("new").replace(out)',
        'old and out.rename(out.with_name("old")), out.write_text(old + "x")',
    ],
)
def test_a_file_that_the_earlier_run_began_is_not_added_to_again(place, save):
    work = f'import pathlib\nout = pathlib.Path(FOLDER, "out")\nold = out.read_text() if out.exists() else ""\n{save}'
    place.fail_after(work)
    outcome = place.retry(work)
    assert (outcome.code, (place.folder / "out").read_text()) == (75, "x"), outcome.stderr
    assert (place.settle("--not-done").code, (place.folder / "out").read_text()) == (0, "xx")


def test_an_append_that_its_reader_has_taken_is_not_made_again(place):
    place.fail_after(APPEND)
    (place.folder / "out").rename(place.folder / "taken")
    assert place.retry(APPEND).code == 75 and not (place.folder / "out").exists()


def test_locks_copies_and_scratch_files_park_nothing(place):
    work = """
        import pathlib, shutil
        lock, draft = open(FOLDER + "/lock", "a"), pathlib.Path(FOLDER, "draft")
        shutil.copy(__file__, FOLDER + "/copy")
        draft.write_text("x"), draft.write_text(draft.read_text() + "y")
        with open(FOLDER + "/scratch", "a") as file: file.write("x")
        os.remove(FOLDER + "/scratch")
    """
    place.fail_after(work)
    outcome = place.retry(work)
    assert (outcome.code, (place.folder / "draft").read_text()) == (0, "xy"), outcome.stderr


@pytest.mark.parametrize(
    ("look", "code"), [('open(FOLDER + "/out").read()', 75), ('requests.get(URL + "/?" + word).text', 0)]
)
def test_commands_are_replayed_only_if_the_script_read_no_file_between_them(place, look, code):
    work = f"""
        import requests
        for word in "ab":
            subprocess.run(f"echo {{word}} > {{FOLDER}}/out", shell=True)
            print({look})
    """
    first = place.fail_after(work)
    outcome = place.retry(work)
    assert outcome[:2] == (code, "" if code else first.stdout), outcome.stderr


@pytest.mark.parametrize(
    ("call", "first"),
    [("post(word)", "--done"), ('send("/t", {"messages": [{"content": word}], "at": time.time()})', "--not-done")],
)
def test_a_settled_new_side_effect_does_not_free_an_old_one(place, call, first):
    work = f'for word in "WORDS": {call}'
    place.fail_after(work.replace("WORDS", "ab"))
    done = "--done", "--value", '{"text": ""}'
    codes = [
        place.retry(work.replace("WORDS", "nabc")).code,
        place.settle(*done if first == "--done" else [first]).code,
    ]
    codes += [place.settle(*done).code for _ in "ab"]
    assert (codes, place.seen) == ([75, 75, 75, 0], Counter(a=1, b=1, c=1, n=int(first == "--not-done")))


def test_a_run_that_raised_does_not_repeat_its_retry_when_it_is_run_again(place):
    work = 'post("s")\nassert os.path.exists(FOLDER + "/go")\npost("t")'
    words = *place.verb, "--run-id", place.id, place.write(work), *place.args
    assert place.scripts.cli(*words).code == 1
    (place.folder / "go").touch()
    assert place.retry(work).code == 0
    assert place.scripts.cli(*words).code == (1 if place.flags else 75)
    place.client.delete(f"{place.id}-retry1")
    assert place.retry(work).code == 75 and place.seen == Counter(s=1, t=1)


def test_a_batchs_retry_that_was_cut_off_is_repeated_with_other_code(place, monkeypatch):
    (rows := place.folder / "rows.txt").write_text("a\nb\n")
    work = "post(sys.argv[3])\n"
    words = *place.verb, "--each", rows, "--batch", place.id, place.write(work + FAIL), *place.args, "{}"
    assert place.scripts.cli(*words).code == 1
    monkeypatch.setattr(Client, "resume_batch", lambda *_: None)
    place.client.retry_batch(place.id, place.scripts.write(HEAD + work + "print('old')", "old.py"))
    outcome = place.cli("retry", "--wait", "--script", place.write(work + "print('new')"), "--batch", place.id)
    assert (outcome.code, outcome.stdout, place.seen) == (0, "new\nnew\n", Counter(a=1, b=1)), outcome.stderr


def test_a_retry_survives_a_crash_after_each_kind_of_step(place):
    work = """
        def die(n):
            if os.path.exists(FOLDER + "/armed") and not os.path.exists(f"{FOLDER}/k{n}"):
                os.close(os.open(f"{FOLDER}/k{n}", os.O_CREAT)); os.kill(os.getpid(), 9)
        print(look("x")); die(1)
        print(ask("a")); die(2)
        print(post("s")); die(3)
        print(subprocess.run(["sh", "-c", f"echo . >> {FOLDER}/log; echo out"], capture_output=True).stdout); die(4)
        print(ask("a"), post("t")); die(5)
        print(ask("b"))
    """
    first, before = place.fail_after(work, "--sequential"), Counter(place.seen)
    (place.folder / "armed").touch()
    outcome = place.retry(work)
    for _ in range(0 if place.flags else 5):  # A cluster resumes it by itself.
        outcome = place.cli("resume", "--wait", f"{place.id}-retry1")
    assert (outcome.code, outcome.stdout) == (0, first.stdout), outcome.stderr
    assert place.seen == before and (place.folder / "log").read_text() == ".\n" and (place.folder / "k5").exists()


def test_a_new_call_of_a_tool_has_neither_the_id_nor_the_draws_of_an_earlier_one(place):
    work = "@tool\ndef draw(word):\n    print(call_id(), uuid.uuid4())\ndraw({!r})"
    first = place.fail_after(work.format("a"))
    outcome = place.retry(work.format("b"))
    assert outcome.code == 0 and len({*first.stdout.split(), *outcome.stdout.split()}) == 4


def test_a_request_that_holds_a_secret_is_replayed_but_not_one_with_a_changed_variable(place, monkeypatch):
    variables = {"MY_TOKEN": "secret-one", "CITY": "Lisbon"}
    for name, value in variables.items():
        monkeypatch.setenv(name, value)
    work = 'print(look(os.environ["CITY"]))\nsend("/?" + os.environ["MY_TOKEN"])'
    place.fail_after(work, *[f"--env={name}" for name in variables if place.flags])
    assert place.retry(work)[:2] == (0, "Lisbon#1\n") and set(place.seen.values()) == {1}
    monkeypatch.setenv("CITY", "Vienna")
    assert place.retry(work + "\n", *["--env=CITY"] * bool(place.flags))[:2] == (75, "Vienna#1\n")


def test_a_request_to_another_host_is_another_request(place):
    work = 'print(look("x"), post("s"))'
    place.fail_after(work)
    assert place.retry('URL = URL.replace("127.0.0.1", "localhost")\n' + 'print(look("x"))')[:2] == (0, "x#2\n")


@pytest.mark.parametrize(
    "work",
    [
        'import logging\nlogging.basicConfig(filename=FOLDER + "/out")\nlogging.error("sent")',
        'with open(f"{FOLDER}/out{time.time_ns()}", "w") as file: file.write("sent")',
    ],
)
def test_a_retry_does_not_add_again_to_a_log_or_a_folder(place, work):
    place.fail_after(work)
    place.retry(work)
    assert sum(path.read_text().count("sent") for path in place.folder.glob("out*")) == 1
    assert place.settle("--not-done").code == 0


def test_new_files_are_free_once_the_earlier_ones_have_been_written_again(place):
    work = 'for name in "NAMES":\n    with open(f"{FOLDER}/out{name}", "w") as file: file.write(name)'
    place.fail_after(work.replace("NAMES", "ab"))
    assert place.retry(work.replace("NAMES", "abc")).code == 0 and (place.folder / "outc").exists()


@pytest.mark.parametrize("first", ["", "ask('a'), post('b')\n"])
def test_a_retry_does_not_add_again_what_c_code_has_appended(place, first):
    work = 'import ctypes\nc = ctypes.CDLL(None)\nc.write(c.open(f"{FOLDER}/out".encode(), 0o2101, 0o600), b"x", 1)'
    place.fail_after(first + work)
    assert "C code that would write to" in place.retry(first + work).stderr
    assert (place.folder / "out").read_text() == "x"
    assert place.settle("--not-done").code == 0 and (place.folder / "out").read_text() == "xx"


def test_the_retry_of_a_deleted_run_does_not_answer_for_a_new_one_with_its_id(place):
    place.fail_after("")
    assert place.retry("print('Monday')")[:2] == (0, "Monday\n")
    place.client.delete(place.id)
    place.fail_after("")
    outcome = place.retry("print('Monday')")
    assert outcome[:2] == (2, "") and "which another run has" in outcome.stderr


def test_rows_that_were_cancelled_get_the_new_code_whether_or_not_they_had_begun(start_cluster, scripts):
    cluster = start_cluster("--runners=1", "--gateways=1")
    client, old = Client(cluster.config), "import time\nprint('old', flush=True)\ntime.sleep(600)"
    begun = client.submit_batch(scripts.write(old), each=[1])
    wait_until(lambda: next(client.results(begun)).stdout)
    client.cancel_batch(begun)
    cluster.command("stop", "runner1")
    cancelled, queued = (client.submit_batch(scripts.write("print('old')"), each=[1, 2]) for _ in range(2))
    never = client.submit(scripts.write("print('paid')"))
    wait_until(lambda: all(row.run.turn for name in (cancelled, queued) for row in client.results(name)))
    client.cancel_batch(cancelled)
    client.cancel(never)
    for name in begun, cancelled, queued:
        client.retry_batch(name, scripts.write("print('new')"))
    cluster.command("start", "runner1")
    for name in queued, cancelled, begun:
        client.wait_batch(name)
        assert {row.stdout for row in client.results(name)} == {b"new\n"}
    assert client.wait(client.retry(never)).stdout == b"paid\n"
    assert client.wait(client.resume(never).id)[1:3] == (75, b""), "a run that never began is marked as retried too"


def test_a_retry_is_named_by_all_that_it_ships(cluster, scripts):
    client, script = Client(cluster.config), scripts.write("print(open('prompt.txt').read())")
    run = client.run(script).run.id
    for prompt, number in ("day", 1), ("day", 1), ("week", 2):
        script.with_name("prompt.txt").write_text(prompt)
        result = client.wait(client.retry(run, script))
        assert (result.run.id, result.stdout.decode()) == (f"{run}-retry{number}", f"{prompt}\n")
    client.wait(client.retry(run, script, repeat_effects=True))
    script.with_name("prompt.txt").write_text("month")
    with pytest.raises(Conflict, match="other files beside it"):
        client.retry(run, script, repeat_effects=True)


def test_a_command_is_not_replayed_without_the_file_that_it_left(cluster, scripts, tmp_path):
    client, made = Client(cluster.config), tmp_path / "download"
    work = f"import subprocess\nsubprocess.run(['touch', '{made}'])"
    run = client.run(scripts.write(work + FAIL)).run.id
    made.unlink()
    assert client.wait(client.retry(run, scripts.write(work))).code == 75


def test_a_retry_of_a_run_in_doubt_asks_before_it_changes_any_file(place):
    place.fail_after("")
    assert place.retry(APPEND).code == 0
    place.client.delete(f"{place.id}-retry1")  # As after a restore, no record has that append now.
    assert (place.retry(APPEND).code, (place.folder / "out").read_text()) == (75, "x")


def test_scratch_files_and_the_next_items_file_park_nothing(place):
    work = """
        import tempfile
        tempfile.mkdtemp(dir=FOLDER)
        for name in "NAMES":
            if not os.path.exists(out := f"{FOLDER}/{name}.txt"):
                with open(draft := f"{out}.{os.getpid()}", "w") as file: file.write(name)
                os.replace(draft, out)
    """
    place.fail_after(work.replace("NAMES", "12"))
    outcome = place.retry(work.replace("NAMES", "123"))
    assert outcome.code == 0, outcome.stderr


def test_a_retry_that_skips_by_a_database_draws_new_ids(place):
    work = """
        db = sqlite3.connect(FOLDER + "/done.db")
        if not db.execute("select * from sqlite_master").fetchall():
            db.execute("create table done (item)")
        print(uuid.uuid4())
    """
    first, second = place.fail_after(work), place.retry(work)
    assert second.code == 0 and second.stdout != first.stdout, second.stderr


def test_looks_that_skip_nothing_leave_a_retry_its_outcomes(place):
    work = """
        import glob, importlib.metadata, shutil
        os.path.realpath(FOLDER + "/copy"), glob.glob(FOLDER + "/*.in"), shutil.rmtree(FOLDER + "/out", True)
        print(post("first"))
        sys.path.append(FOLDER), list(importlib.metadata.distributions())
        os.makedirs(FOLDER + "/out", exist_ok=True)
        shutil.copy(__file__, FOLDER + "/out/copy"), shutil.copy(__file__, FOLDER + "/copy")
        print(post("a"), uuid.uuid4())
    """
    first, second = place.fail_after(work), place.retry(work)
    assert second[:2] == (0, first.stdout), second.stderr


@pytest.mark.parametrize(("seeding", "is_equal"), [("", False), ("numpy.random.seed(1)", True)])
def test_a_retry_that_skips_work_draws_anew_from_numpy_unless_it_has_set_a_seed(place, seeding, is_equal):
    work = f"""
        import numpy.random
        {seeding}
        if not os.path.exists(FOLDER + "/done"):
            with open(FOLDER + "/done", "w") as file: file.write("x")
        print(numpy.random.random())
    """
    first, second = place.fail_after(work), place.retry(work)
    assert second.code == 0 and (second.stdout == first.stdout) == is_equal, second.stderr


@pytest.mark.parametrize(
    "work",
    [
        'with open(FOLDER + "/box/mail", "w") as file: file.write("x")',
        'with open(FOLDER + "/draft", "w") as file: file.write("x")\nos.replace(file.name, FOLDER + "/box/mail")',
        'import ctypes\nctypes.CDLL(None).open(f"{FOLDER}/box/mail".encode(), 0o1101, 0o600)',
    ],
)
def test_a_retry_does_not_deliver_again_a_file_that_its_reader_has_taken(place, work, tmp_path_factory):
    place.args = place.args[0], (shared := tmp_path_factory.mktemp("shared"))
    (mail := shared / "box/mail").parent.mkdir()
    place.fail_after(work)
    mail.unlink()
    assert place.retry(work).code == 75 and not mail.exists()
    assert place.settle("--not-done").code == 0 and mail.exists()


SIGNED = """
    import base64
    claims = base64.urlsafe_b64encode(json.dumps({"sub": "ann", "exp": time.time()}).encode()).decode().rstrip("=")
    headers = {"Authorization": f"Bearer eyJhbGciOiJIUzI1NiJ9.{claims}.{time.time_ns()}"}
    print(urllib.request.urlopen(urllib.request.Request(URL + "/orders?pay", b"{}", headers)).read())
"""


@pytest.mark.parametrize(("subject", "code"), [("ann", 0), ("bob", 75)])
def test_a_token_that_is_signed_anew_stands_for_the_same_account(place, subject, code):
    place.fail_after(SIGNED)
    assert place.retry(SIGNED.replace("ann", subject)).code == code and place.seen["pay"] == 1


@pytest.mark.parametrize("place", ["local"], indirect=True)
@pytest.mark.parametrize(("header", "query"), [("PRIVATE-TOKEN", ""), ("apikey", ""), ("X-Shop", "&access_token=")])
def test_a_request_with_another_credential_of_any_name_is_another_request(place, header, query):
    work = f"""
        token = "ann" * 8
        path, headers = ("/orders?pay{query}" + token, {{}}) if "{query}" else ("/orders?pay", {{"{header}": token}})
        urllib.request.urlopen(urllib.request.Request(URL + path, b"{{}}", headers)).read()
    """
    place.fail_after(work)
    assert place.retry(work).code == 0
    assert place.retry(work.replace("ann", "bob"), of="-retry1").code == 75 and place.seen.total() == 1


@pytest.mark.parametrize("place", ["cluster"], indirect=True)
@pytest.mark.parametrize(
    "work",
    [
        'urllib.request.urlopen(urllib.request.Request(URL, b"{}", {"Cookie": "t=" + os.environ["TENANT"]}))',
        'subprocess.run(["printenv", "TENANT"])',
    ],
    ids=["cookie", "command"],
)
def test_a_step_that_has_a_changed_variable_is_another_step(place, work):
    place.fail_after(work, "--env=TENANT=acme-inc", "--env=MY_API_KEY=first-key")
    assert place.retry(work + FAIL, "--env=MY_API_KEY=second-key").code == 1
    assert place.retry(work, "--env=TENANT=globex-inc", of="-retry1").code == 75


@pytest.mark.parametrize("place", ["local"], indirect=True)
@pytest.mark.parametrize(
    ("work", "region", "code"),
    [(SIGNED, "north", 75), ("os.system('true')", "south", 75), ("post('pay'), os.system('true')", "north", 0)],
    ids=["account", "variable", "neither"],
)
def test_a_retry_asks_once_about_what_an_earlier_release_did_not_note(place, monkeypatch, work, region, code):
    monkeypatch.setenv("REGION", "north")
    first = place.fail_after(work)
    monkeypatch.setenv("REGION", region)
    monkeypatch.setattr(facts, "CONTEXT", facts.Family("that release has none"))
    local_retry.prepare(place.id, str(place.write(work)), False)
    assert (outcome := place.cli("resume", "--wait", f"{place.id}-retry1")).code == code, outcome.stderr
    assert (place.settle("--not-done") if code else outcome)[:2] == (0, first.stdout) and place.seen["pay"] <= 1
