"""A node is lost while a relay sends a script's requests, since they may be streams that the script uses."""

import signal
import threading
import time
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import psutil
import pytest
from support.waiting import wait_until
from transport.holding_server import HoldingServer

from lookahead import Client
from lookahead.store.base import Kind

SCRIPT = """
import time

@tool(prefetch=True)
def words(prompt):
    body = dict(model="m", messages=[dict(role="user", content=prompt)], stream=True)
    with http.stream("POST", "{url}/v1/chat/completions", json=body) as response:
        yield from response.iter_lines()

for prompt in {prompts}:
    for word in words(prompt):
        if prompt == "used":
            {use}
        seen(word)
"""
PRINT = "print(word, flush=True)"
TO_FILE = "print(word, file=file, flush=True)"
HANDLER = "import signal; signal.signal(signal.SIGTERM, print)"
UNFORESEEN = pytest.mark.xfail(raises=AssertionError, reason="the runner has sent it, so it dies with the runner")


class Model(BaseHTTPRequestHandler):
    """It sends a word once the script has seen the one before. Its first answer to "used" stops after two."""

    protocol_version = "HTTP/1.1"

    def do_POST(self):
        server = self.server
        prompt = "used" if b"used" in self.rfile.read(int(self.headers["Content-Length"])) else "gathered"
        server.heard.append(prompt)
        server.last_port = self.client_address[1]
        take = server.heard.count(prompt)
        with suppress(OSError):
            self.wfile.write(b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n")
            for word in (f"{prompt}{take}.{number}" for number in range(3)):
                self.wfile.write(f"{len(word) + 1:x}\r\n{word}\n\r\n".encode())
                wait_until(lambda word=word: server.is_closed or word in str(server.place.seen()))
                if word == "used1.1":
                    server.goes_on.wait()
            time.sleep(0.5)  # A stream that ends at once shows nothing of its reader.
            self.wfile.write(b"0\r\n\r\n")

    def log_message(self, *_):
        pass


@pytest.fixture
def model(clustered):
    with ThreadingHTTPServer(("127.0.0.1", 0), Model) as server:
        server.heard, server.goes_on, server.place = [], threading.Event(), clustered
        server.is_closed = False
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.is_closed = True  # Or its threads would fail in the middle of a later test.
        server.goes_on.set()
        server.shutdown()


def start(model, prompts, use):
    model.place.options = ["--sequential"]
    model.place.start(SCRIPT.format(url=f"http://127.0.0.1:{model.server_port}", prompts=prompts, use=use))
    wait_until(lambda: "used1.1" in str(model.place.seen()))


def finish_after_runners_death(model):
    model.place.crash()
    model.goes_on.set()
    model.place.resume()
    return model.place.finish()


def test_a_first_stream_that_is_printed_goes_on_at_the_relay(model):
    start(model, ["used"], PRINT)
    assert finish_after_runners_death(model) == "used1.0\nused1.1\nused1.2\n"


@pytest.mark.parametrize("prompts", [["used"], ["gathered", "used"]], ids=" ".join)
def test_what_is_printed_is_saved_at_once_and_outlives_a_cancel(clustered, model, prompts):
    start(model, prompts, PRINT)
    wait_until(lambda: "used1.1" in clustered.cli("logs").stdout)
    clustered.cli("cancel")
    assert "used1.0\nused1.1\n" in clustered.cli("logs").stdout


@UNFORESEEN
@pytest.mark.parametrize("use", [PRINT, f"{PRINT}, print(word, file=__import__('sys').stderr)"], ids=["out", "both"])
def test_a_stream_that_is_printed_where_others_were_gathered_is_asked_again(model, use):
    start(model, ["gathered", "used"], use)
    assert finish_after_runners_death(model) == "used2.0\nused2.1\nused2.2\n"
    assert "used1" not in model.place.stderr


def test_such_a_stream_lives_through_its_gateways_death(clustered, model):
    start(model, ["gathered", "used"], PRINT)
    clustered.nodes.signal(gateways := clustered.nodes.named("gateway"), signal.SIGKILL)
    model.goes_on.set()
    clustered.nodes.start(gateways, wait=True)
    assert clustered.finish() == "used1.0\nused1.1\nused1.2\n"


@pytest.mark.parametrize("prompts", [["used"], pytest.param(["gathered", "used"], marks=UNFORESEEN)], ids=" ".join)
def test_a_stream_that_is_acted_on_outlives_its_runner(clustered, model, prompts):
    start(model, prompts, "notify(word)")
    finish_after_runners_death(model)
    assert len(clustered.calls("notify")) == 3 and model.heard == prompts


def start_writing(model, prompts, mode, preamble=""):
    """Start a script that writes each word to a file outside its folder, and return that file."""
    place, path = model.place, model.place.traces.with_name("answers.txt")
    script = SCRIPT.replace('if prompt == "used":', "if word:")
    script = script.format(url=f"http://127.0.0.1:{model.server_port}", prompts=prompts, use=TO_FILE)
    place.options = ["--sequential"]
    place.start(f"{preamble}\nfile = open({str(path)!r}, {mode!r})\n{script}")
    wait_until(lambda: "used1.1" in str(place.seen()))
    return path


@pytest.mark.parametrize(("mode", "preamble"), [("w", ""), ("a", HANDLER)], ids=["w", "a beside a handler"])
def test_a_line_that_writes_its_streams_to_an_open_shared_file_never_passes_for_safe(model, mode, preamble):
    path = start_writing(model, prompts := ["gathered", "used"], mode, preamble)
    finish_after_runners_death(model)
    assert path.read_text().split() == [f"{prompt}1.{number}" for prompt in prompts for number in range(3)]
    assert model.heard == prompts


def test_a_stream_that_went_into_a_shared_file_is_followed_while_its_relay_reads_on(clustered, model):
    path = start_writing(model, ["used"], "w")
    clustered.crash()
    clustered.resume()
    wait_until(lambda: len(model.heard) > 1 or str(clustered.seen()).count("used1.1") > 1)
    model.goes_on.set()
    clustered.finish()
    assert path.read_text().split() == ["used1.0", "used1.1", "used1.2"] and model.heard == ["used"]


@pytest.mark.xfail(raises=AssertionError, reason="only appends count as a use of the answer, so it parks later")
def test_a_stream_that_went_into_a_shared_file_is_not_asked_again_after_its_relays_death(clustered, model):
    start_writing(model, ["used"], "w")
    clustered.nodes.signal(relays := clustered.nodes.named("relay"), signal.SIGKILL)
    model.goes_on.set()
    clustered.nodes.start(relays, wait=True)
    clustered.finish(75)
    assert model.heard == ["used"]


def test_later_runs_learn_where_streams_are_gathered_and_where_they_are_printed(own_cluster, clustered, model):
    def sender(run):
        """Run the script, and return the role of the node that holds its stream's connection."""
        clustered.run = run
        clustered.traces.unlink(missing_ok=True)
        model.heard.clear()
        start(model, "time.time() and ['used']", f"os.environ['AGENT_RUN'] == 'prints' and {PRINT}")
        [role] = [
            node["role"]
            for node in cluster.nodes().values()
            if any(it.laddr.port == model.last_port for it in psutil.Process(node["pid"]).net_connections())
        ]
        model.goes_on.set()
        clustered.finish()
        model.goes_on.clear()
        return role

    with own_cluster("--runners=1", "--gateways=1") as cluster:
        clustered.flags = ["--cluster", cluster.config]
        senders = [sender(run) for run in ("first", "second", "third", "fourth", "prints", "sixth")]
    assert senders == ["relay"] * 3 + ["runner", "runner", "relay"]


def test_a_printed_stream_is_finished_by_a_relay_that_was_only_paused(own_cluster, start_sim, scripts):
    (sim := start_sim()).script(["stall"], run="reader", tool="ask")
    source = """
import os, httpx
from lookahead import tool

@tool(prefetch=True)
def lines():
    body = {"model": "sim", "messages": [{"role": "user", "content": "streamed"}], "stream": True}
    key = {"Authorization": "Bearer " + os.environ["AGENT_RUN"]}
    url = os.environ["AGENT_URL"] + "/v1/chat/completions"
    with httpx.stream("POST", url, json=body, headers=key, timeout=600) as it:
        yield from filter(None, it.iter_lines())

for line in lines():
    print(line, flush=True)
"""
    with own_cluster("--runners=2", "--gateways=1") as cluster:
        (client := Client(cluster.config)).submit(scripts.write(source), run_id="reader", env=sim.env("reader"))
        wait_until(lambda: client.record("reader", [Kind.OUTPUT]).output[1])
        [place] = client.record("reader", [Kind.PLACE]).places.values()
        cluster.signal(["relay1"], signal.SIGSTOP)
        cluster.signal([place.runner], signal.SIGKILL)
        wait_until(lambda: len(client.record("reader", [Kind.PLACE]).places) > 1, 200)
        cluster.signal(["relay1"], signal.SIGCONT)
        sim.release()
        result = client.wait("reader")
        assert result.code == 0 and result.stdout.endswith(b"data: [DONE]\n") and len(sim.log("reader")) == 1
        answers = client.record("reader", [Kind.RESULT]).parts.values()
        assert [b"".join(part.data for part in parts).split() for parts in answers if parts[0].head] == [
            result.stdout.split()
        ]


def test_a_script_that_cannot_be_replayed_gathers_its_stream_through_a_pause_of_its_relay(clustered, model):
    script = SCRIPT.format(url=f"http://127.0.0.1:{model.server_port}", prompts=["used"], use="pass")
    clustered.options = ["--sequential"]
    clustered.start(f"import os; print(os.getpid(), flush=True)\n{script}")
    wait_until(lambda: "used1.1" in str(clustered.seen()))
    clustered.nodes.signal(relays := clustered.nodes.named("relay"), signal.SIGSTOP)
    time.sleep(8)  # Its runner and its gateway both find the relay silent in half of that.
    clustered.nodes.signal(relays, signal.SIGCONT)
    model.goes_on.set()
    clustered.finish()
    assert model.heard == ["used"]


def test_a_dead_runners_guesses_that_a_relay_has_sent_are_hung_up_on(own_cluster, scripts):
    source = """
import sys, urllib.request
from lookahead import tool

@tool(prefetch=True, quota="model")
def ask(name):
    return urllib.request.urlopen(f"{sys.argv[1]}/hold/{name}", b"").read()

for name in "needed", "guess":
    ask(name)
"""
    with own_cluster("--runners=1", "--gateways=1", "--quota=model=10") as cluster, HoldingServer() as server:
        Client(cluster.config).submit(scripts.write(source), [server.url])
        assert server.awaits("hold/guess")
        cluster.signal(cluster.named("runner"), signal.SIGKILL)
        try:
            wait_until(lambda: "hung-up/guess" in server.events, 100)
        finally:
            server.add("release/needed"), server.add("release/guess")
