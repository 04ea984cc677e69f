"""A request is in flight when both the script and whatever was sending it die."""

import os
import shlex
import signal
import threading
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import psutil
import pytest
from support.waiting import wait_until


class Handler(BaseHTTPRequestHandler):
    """It never finishes its first answer. A stream's words name the answer that they belong to."""

    protocol_version = "HTTP/1.1"

    def do_POST(self):
        heard = self.server.heard
        heard.append(self.rfile.read(int(self.headers["Content-Length"])).decode())
        take, is_stream = len(heard), self.path == "/words"
        if take == 1 and not is_stream:
            self.server.ended.wait()
        with suppress(OSError):
            self.wfile.write(b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n")
            for number in range(3):
                self.wfile.write(b"4\r\n%d.%d\n\r\n" % (take, number))
                if take == 1 and number == 1:
                    self.server.ended.wait()
            self.wfile.write(b"0\r\n\r\n")

    def log_message(self, *_):
        pass


@pytest.fixture
def server():
    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.heard, server.ended, server.url = [], threading.Event(), f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.ended.set()
        server.shutdown()


def kill_all_and_resume(place):
    if nodes := getattr(place, "nodes", None):
        names = nodes.named("runner") + nodes.named("gateway") + nodes.named("relay")
        nodes.signal(names, signal.SIGKILL)
        place.process.kill()
        nodes.start(names, wait=True)
    else:
        ours = [one for one in psutil.process_iter(["environ"]) if place.run in (one.info["environ"] or {}).values()]
        for process in ours:
            with suppress(psutil.NoSuchProcess):
                process.suspend()
        for process in ours:
            with suppress(ProcessLookupError):
                os.kill(process.pid, signal.SIGKILL)
    place.process.communicate(timeout=60)
    place.start()


CHARGE = """
{mark}
def charge(amount):
    return http.post("{url}/charge", content=f"{{amount}} {{call_id()}}").text.split()[0]

print(charge(17), notify("after"))
"""


@pytest.mark.parametrize("marked", ["tool", "route"])
def test_an_idempotent_request_is_sent_again_under_the_same_call_id(place, server, marked):
    if marked == "route":
        place.scripts.write("idempotent = ['POST */charge']", "lookahead.toml")
    place.start(CHARGE.format(mark=f"@tool(idempotent={marked == 'tool'})", url=server.url))
    wait_until(lambda: server.heard)
    kill_all_and_resume(place)
    assert place.finish() == "2.0 200\n"
    assert len(server.heard) == 2 and len(set(server.heard)) == 1 and len(place.calls("notify")) == 1
    assert place.cli("verify").code == 0 and len(server.heard) == 2


def test_any_other_parks_with_its_request_and_a_command_that_can_be_pasted(place, server):
    place.start(CHARGE.format(mark="@tool", url=server.url))
    wait_until(lambda: server.heard)
    kill_all_and_resume(place)
    place.finish(75)
    shown = "POST", "/charge", "charge(17)", " UTC", "idempotent=True", server.heard[0].split()[1]
    assert [part for part in shown if part not in place.stderr] == [] and len(server.heard) == 1
    (line,) = [line for line in place.stderr.splitlines() if " --not-done " in line]
    settled = place.scripts.cli(*shlex.split(line, comments=True)[1:], "--wait", env=place.env())
    assert (settled.stdout, len(server.heard)) == ("2.0 200\n", 2), settled.stderr


STREAM = """
@tool(prefetch=True)
def words():
    with http.stream("POST", "{url}/words", content="x") as response:
        yield from response.iter_lines()

transcript = open(os.environ["TRACES"], "a")
for word in words():
    {use}
"""


def test_a_stream_whose_start_went_into_a_file_is_not_asked_again_unless_settled(place, server):
    place.start(STREAM.format(url=server.url, use="print(word, file=transcript, flush=True)"))
    wait_until(lambda: len(place.seen()) == 2)
    kill_all_and_resume(place)
    place.finish(75)
    assert "streamed answer" in place.stderr and place.seen() == ["1.0", "1.1"] and len(server.heard) == 1


def test_lines_appended_from_a_settled_stream_are_not_spliced_with_its_second_answer(place, server, tmp_path):
    use = f"with open('{tmp_path}/answer', 'a') as file: print(word, file=file)\n    seen(word)"
    place.start(STREAM.format(url=server.url, use=use).replace("transcript = ", "# "))
    wait_until(lambda: len(place.seen()) == 2)
    kill_all_and_resume(place)
    place.finish(75)
    has_parked = False
    while (settled := place.cli("settle", "--not-done", "--wait")).code == 75:
        assert "forget a change" in settled.stderr and hasattr(place, "nodes")  # The note of the last close was lost.
        has_parked = True
    words = (tmp_path / "answer").read_text().split()
    assert settled.code == 0 and words[-3:] == [f"{len(server.heard)}.{number}" for number in range(3)]
    assert words[:-3] == ["1.0", "1.1"] * has_parked


def test_a_run_that_had_acted_on_a_cut_stream_can_be_finished_with_an_answer_that_begins_alike(place, server):
    place.start(STREAM.format(url=server.url, use="notify(word), seen(word)"))
    wait_until(lambda: len(place.seen()) == 2)
    kill_all_and_resume(place)
    place.finish(75)
    assert "begins as the first answer did" in place.cli("settle", "--not-done", "--wait").stderr
    assert place.cli("settle", "--done", "--value", r'"1.0\n1.1\nend"', "--wait").code == 0
    assert [call["args"]["text"] for call in place.calls("notify")] == ["1.0", "1.1", "end"]


def test_a_printed_stream_that_is_settled_keeps_what_was_shown_and_prints_its_second_answer(clustered, server):
    """The script's last call is held until the reader has begun, since one that comes after the end is not live."""
    clustered.steps("hold", match="last")
    stream = STREAM.format(url=server.url, use="print(word, flush=True)")
    clustered.start(f"print('before', flush=True){stream}notify('last')")
    wait_until(lambda: clustered.cli("logs").stdout == "before\n1.0\n1.1\n")
    kill_all_and_resume(clustered)
    clustered.finish(75)
    waiting = clustered.scripts.start("settle", *clustered.flags, clustered.run, "--not-done", "--wait")
    clustered.await_call("last")
    reader = clustered.scripts.start("logs", "--follow", *clustered.flags, clustered.run)
    assert [reader.stdout.readline() for _ in range(4)] == ["before\n", "1.0\n", "1.1\n", "2.0\n"]
    clustered.scripts.sim.release()
    assert (reader.stdout.read(), reader.wait(200)) == ("2.1\n2.2\n", 0)
    assert clustered.cli("logs").stdout == waiting.stdout.read() == "before\n2.0\n2.1\n2.2\n"
    assert waiting.wait(200) == clustered.cli("verify").code == 0


def test_standard_error_keeps_only_the_last_try_of_a_settled_stream_through_another_crash(clustered, server):
    clustered.steps("hold", match="last")
    stream = STREAM.format(url=server.url, use="print(word, file=sys.stderr)")
    clustered.start(f"import sys\nprint('before', file=sys.stderr){stream}ask('last')")
    wait_until(lambda: clustered.cli("logs").stderr.startswith("before\n1.0\n1.1\n"))
    kill_all_and_resume(clustered)
    clustered.finish(75)
    assert clustered.cli("settle", "--not-done").code == 0
    clustered.await_call("last")
    kill_all_and_resume(clustered)
    clustered.scripts.sim.release()
    clustered.finish()
    assert clustered.cli("logs").stderr == "before\n2.0\n2.1\n2.2\n"


def test_a_waiting_submit_that_has_missed_a_settlement_does_not_pass_two_tries_off_as_the_result(clustered, server):
    clustered.start(STREAM.format(url=server.url, use="print(word, flush=True)"))
    assert [clustered.process.stdout.readline() for _ in range(2)] == ["1.0\n", "1.1\n"]
    clustered.process.send_signal(signal.SIGSTOP)
    names = [name for role in ("runner", "gateway", "relay") for name in clustered.nodes.named(role)]
    clustered.nodes.signal(names, signal.SIGKILL)
    clustered.nodes.start(names, wait=True)
    wait_until(lambda: "parked" in clustered.cli("show").stdout, 200)
    assert clustered.cli("settle", "--not-done", "--wait").stdout == "2.0\n2.1\n2.2\n"
    clustered.process.send_signal(signal.SIGCONT)
    assert "no longer counts" in clustered.process.communicate(timeout=200)[1] and clustered.process.returncode


class Gated(BaseHTTPRequestHandler):
    """The first answer to each path stops for good after as many words as the path says."""

    protocol_version = "HTTP/1.1"

    def do_GET(self):
        self.server.heard.append(self.path)
        take = self.server.heard.count(self.path)
        with suppress(OSError):
            self.wfile.write(b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n")
            for number in range(3):
                if take == 1 and number == int(self.path[-1]):
                    self.server.ended.wait()
                self.wfile.write(b"4\r\n%d.%d\n\r\n" % (take, number))
            self.wfile.write(b"0\r\n\r\n")

    def log_message(self, *_):
        pass


GATHERED = """
import threading
from concurrent.futures import ThreadPoolExecutor

def gather(path):
    words = []
    with http.stream("GET", "{url}/" + path) as response:
        path.endswith("0") and begun.release()
        for word in response.iter_lines():
            words.append(word)
            len(words) == int(path[-1]) and begun.release()
    return " ".join(words)

begun, jobs = threading.Semaphore(0), []
with ThreadPoolExecutor() as pool:
    for path in "a{words}", "b{words}":
        jobs.append(pool.submit({job}, path))
        begun.acquire()
    {meanwhile}
    seen("waiting")
    print([job.result() for job in jobs])
"""
IN_A_TOOL = "tool(prefetch=True)(gather)"
UNPROVED = pytest.mark.xfail(
    raises=AssertionError, reason="a plain variable may have carried the words to the side effect"
)


@pytest.mark.parametrize(
    ("job", "words", "meanwhile"),
    [
        (IN_A_TOOL, 1, "ask('meanwhile')"),
        (IN_A_TOOL, 0, "notify('meanwhile')"),
        ("gather", 0, "notify('meanwhile')"),
        pytest.param("gather", 1, "notify('meanwhile')", marks=UNPROVED),
    ],
    ids=["a read", "before the words, in a tool", "before the words", "after a word"],
)
def test_streams_that_threads_were_only_gathering_are_asked_again(place, server, job, words, meanwhile):
    server.RequestHandlerClass, place.options = Gated, ["--sequential"]
    place.scripts.write("prefetch = ['GET *']", "lookahead.toml")
    place.start(GATHERED.format(url=server.url, job=job, words=words, meanwhile=meanwhile))
    wait_until(place.seen)
    kill_all_and_resume(place)
    assert place.finish() == f"{['2.0 2.1 2.2'] * 2}\n"
    assert len(place.calls()) == 1 and place.cli("verify").code == 0


DIES = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the rest of the stream dies with its relay")


@pytest.mark.parametrize("role", ["gateway", pytest.param("relay", marks=DIES)])
def test_a_script_that_is_reading_a_stream_lives_through_a_nodes_death(clustered, server, role):
    clustered.start(STREAM.format(url=server.url, use="print(word, flush=True), seen(word)"))
    wait_until(lambda: len(clustered.seen()) == 2)
    clustered.nodes.signal(victims := clustered.nodes.named(role), signal.SIGKILL)
    server.ended.set()
    clustered.nodes.start(victims, wait=True)
    assert clustered.finish() == "1.0\n1.1\n1.2\n"


def test_a_script_that_has_printed_a_streams_start_lives_through_its_runners_death(clustered, server):
    clustered.start(STREAM.format(url=server.url, use="print(word, flush=True)"))
    wait_until(lambda: "1.1" in clustered.cli("logs").stdout)
    clustered.crash()
    server.ended.set()
    clustered.resume()
    assert clustered.finish() == "1.0\n1.1\n1.2\n"


def test_the_output_of_a_settled_stream_has_only_its_second_answer(clustered, server):
    clustered.start(STREAM.format(url=server.url, use="print(word, flush=True)"))
    wait_until(lambda: "1.1" in clustered.cli("logs").stdout)
    kill_all_and_resume(clustered)
    clustered.finish(75)
    assert clustered.cli("settle", "--not-done", "--wait").code == 0
    assert clustered.cli("logs").stdout == clustered.cli("logs", "-f").stdout == "2.0\n2.1\n2.2\n"


DIES_AFTER_SAVING = """
import posix
from lookahead.script.files.folder.checkpoints import Checkpoints

def die_once_saved(checkpoints, number, save=Checkpoints.after_command):
    save(checkpoints, number)
    if not posix.access("{mark}", posix.F_OK):
        checkpoints._recorder.save()
        posix.mkdir("{mark}")
        posix.kill(posix.getpid(), 9)

Checkpoints.after_command = die_once_saved

@tool(idempotent=True)
def build():
    os.system("echo line >> built")

build()
print(open("built").read(), end="")
"""


@pytest.mark.xfail(reason="the folder is saved before the command's outcome", raises=AssertionError, strict=True)
def test_a_run_that_dies_as_an_idempotent_command_ends_goes_on(clustered, tmp_path):
    clustered.start(DIES_AFTER_SAVING.format(mark=tmp_path / "died"))
    assert clustered.finish() == "line\n"
