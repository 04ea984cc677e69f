"""Reads that a local script sends by itself, and their handover to the gateway."""

import http.server
import threading

import pytest
from support.waiting import wait_until
from transport.odd_server import reply

from lookahead.agent import relay
from lookahead.core.messages import Arrived, Call, Kept, Need, Part, Request, Rest
from lookahead.record import spool, trail
from lookahead.store.sqlite import read_record

READS = ["--run-id", "r", "--prefetch", "GET *"]


def fetched(scripts, monkeypatch):
    monkeypatch.setenv("LOOKAHEAD_STATE", str(scripts.state))
    return [entry.data for entry in map(trail.decode, spool.read(spool.trail_of("r"))) if type(entry) is trail.Fetched]


def test_they_are_saved_replayed_and_verified(scripts, server, monkeypatch):
    server.answers["count"] = lambda *_: reply(b"%d" % len(server.seen))
    path = scripts.write(f"""
        import os, httpx
        for step in range(4):
            if step == 2 and os.environ.get("CRASH"):
                os.kill(os.getpid(), 9)
            print(httpx.get("{server.url}/count").text)
    """)
    assert scripts.ahead(path, options=[*READS, "--sequential"], env={"CRASH": "1"}).code == -9
    assert fetched(scripts, monkeypatch) == [b"1", b"2"]
    resumed = scripts.ahead(path, options=[*READS, "--sequential"])
    assert (resumed.stdout.split(), len(server.seen)) == (["1", "2", "3", "4"], 4), resumed.stderr
    verified = scripts.cli("verify", "r")
    assert (verified.code, len(server.seen)) == (0, 4), verified.stdout + verified.stderr


def test_they_are_in_the_timeline(scripts, server, monkeypatch):
    path = scripts.write(f"import httpx; [httpx.get('{server.url}/plain') for _ in range(3)]")
    assert scripts.ahead(path, options=[*READS, "--sequential"]).code == 0
    assert fetched(scripts, monkeypatch) == [b"hello"] * 3
    wait_until(lambda: [span.fate for span in read_record("r").timeline] == ["needed"] * 3)


def test_the_first_read_is_overlapped_and_a_refusal_caused_by_a_guess_stays_hidden(scripts, server):
    guessed, resent = threading.Event(), threading.Event()

    def first(*_):
        if sum(target == "/first" for _, target, _ in server.seen) > 1:
            resent.set()
            return reply(b"one")
        return reply(b"", "429 Too Many Requests") if guessed.wait(60) else reply(b"never overlapped")

    def second(*_):
        guessed.set()
        return reply(b"two" if resent.wait(60) else b"never resent")

    server.answers |= {"first": first, "second": second}
    path = scripts.write(f"""
        import httpx
        client = httpx.Client(base_url="{server.url}", timeout=200)
        for name in "first", "second":
            print(client.get(name).text)
    """)
    outcome = scripts.ahead(path, options=READS, timeout=200)
    assert outcome.stdout.split() == ["one", "two"], outcome.stderr
    one, other, *later = (target for _, target, _ in server.seen)
    assert sorted([one, other]) == ["/first", "/second"]
    assert sorted(later) in (["/first"], ["/first", "/second"])  # The refusal may have the guess hung up on, once.


def test_a_stream_is_delivered_as_it_comes_and_replayed(scripts, server):
    path = scripts.write(f"""
        import itertools, httpx
        with httpx.stream("GET", "{server.url}/endless") as response:
            print(*itertools.islice(response.iter_lines(), 20))
        print(httpx.get("{server.url}/plain").text)
    """)
    for _ in range(2):
        outcome = scripts.ahead(path, options=[*READS, "--sequential"])
        assert (outcome.stdout.split(), len(server.seen)) == (["tick"] * 20 + ["hello"], 2), outcome.stderr


def test_a_server_that_takes_one_connection_at_a_time_is_never_blocked(scripts):
    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

        def do_GET(self):
            self.wfile.write(reply(b"x"))

        do_POST = do_GET

    with http.server.HTTPServer(("127.0.0.1", 0), Handler) as one:
        threading.Thread(target=one.serve_forever, daemon=True).start()
        path = scripts.write(f"""
            import httpx
            client = httpx.Client(base_url="http://127.0.0.1:{one.server_port}", timeout=20)
            print("".join(client.request("GET" if step % 40 != 3 else "POST", "/").text for step in range(100)))
        """)
        outcome = scripts.ahead(path, options=[*READS, "--sequential"])
        one.shutdown()
    assert outcome.stdout == "x" * 100 + "\n", outcome.stderr


@pytest.mark.quick
def test_the_agent_rests_after_a_streak_of_quick_reads(monkeypatch):
    now, told = [0.0], []
    monkeypatch.setattr(relay, "monotonic", lambda: now[0])
    agent = relay.Agent(told.append, lambda _: None, sequential=True, before_rest=lambda: told.append("closed"))

    def call(seconds=0.001, effect=False):
        """What the script hears before the result."""
        part = Part(f"key{now[0]}", 0, b"", True)
        agent.from_script(Need(part.key, Call("ask", None, ""), Request("GET", "http://host/", (), b""), effect))
        now[0] += seconds
        told.clear()
        agent.from_gateway(Arrived(part))
        agent.from_gateway(Kept(part.key, 0))
        assert told.pop() == part
        return told[:]

    for breaking in {"seconds": 1}, {"effect": True}:
        assert not any([*(call() for _ in range(15)), call(**breaking)])
    for seconds in 1, 2:
        assert [call() for _ in range(16)] == [[]] * 15 + [["closed", Rest(seconds)]]


def test_ctrl_c_during_the_fork_of_a_snapshot_is_not_lost(scripts, server):
    path = scripts.write(f"""
        import os, posix, signal, httpx
        pid = os.getpid()  # A snapshot skips the handlers that are registered through `os`.
        posix.register_at_fork(before=lambda: os.getpid() == pid and signal.raise_signal(signal.SIGINT))
        try:
            httpx.get("{server.url}/silent", timeout=60)
        except KeyboardInterrupt:
            print("interrupted")
    """)
    outcome = scripts.ahead(path, options=READS)
    assert (outcome.stdout, outcome.stderr) == ("interrupted\n", "")
