"""A gateway on another machine is given no request for the runner's own."""

import asyncio
import socket
import threading

import pytest
from support.stand_in_runner import JOB

from lookahead.core.messages import Call, Guess, Leave, Need, Overdue, Plan, Request
from lookahead.core.nodes import Assign
from lookahead.runner import loopback
from lookahead.runner.uplink import Uplink

pytestmark = pytest.mark.clusters

CALL = Call("ask", None, "script.py:1")
ADDRESSES = {"here.test": "127.0.0.1", "there.test": "192.0.2.1"}


@pytest.fixture(autouse=True)
def dns(monkeypatch):
    look_up = socket.getaddrinfo

    def getaddrinfo(host, port, **options):
        if options.get("flags") == socket.AI_PASSIVE:  # A gateway is about to listen.
            return look_up(host, port, **options)
        if host not in ADDRESSES:
            raise socket.gaierror
        return [(socket.AF_INET, socket.SOCK_STREAM, 0, "", (ADDRESSES[host], port))]

    monkeypatch.setattr(socket, "getaddrinfo", getaddrinfo)
    monkeypatch.setattr(loopback, "DNS_SECONDS", 60)
    monkeypatch.setattr(loopback, "_resolved", {})
    monkeypatch.setattr(loopback, "_asking", {})


@pytest.fixture
def hosts_file(tmp_path, monkeypatch):
    monkeypatch.setattr(loopback, "HOSTS_FILE", path := tmp_path / "hosts")
    path.write_text("# 127.0.0.1 old\n\n127.0.1.1\tSandbox.internal box # other\n::1 six\n10.0.0.7 far\n")


@pytest.mark.parametrize("host", ["sandbox.internal", "box.", "six", "a.localhost", "127.1", "0", "::ffff:127.0.0.1"])
def test_names_and_addresses_of_this_machine(hosts_file, host):
    assert loopback.is_this_machine(host)


@pytest.mark.parametrize("host", ["old", "other", "far", "2001:db8::1", "127.example.test", "\u00e4.test", ""])
async def test_those_of_other_machines(hosts_file, host):
    if loopback.is_this_machine(host) is None:
        loopback.resolve(host, (resolved := asyncio.Event()).set)
        await resolved.wait()
    assert loopback.is_this_machine(host) is False


def _uplink():
    sent = asyncio.Queue()
    assign = Assign("run", 1, JOB, {}, {}, (), (), local=False)
    return Uplink(assign, sent.put_nowait, lambda _: None), sent


def _request(host):
    return Request("POST", f"http://{host}/", (), b"")


@pytest.mark.parametrize(("host", "is_own"), [("here.test", True), ("there.test", False), ("unknown.test", False)])
async def test_a_call_waits_for_dns_to_say_who_sends_it(host, is_own):
    uplink, sent = _uplink()
    uplink.from_agent(Need("effect.1.0", CALL, request := _request(host), effect=True))
    uplink.from_agent(overdue := Overdue("effect.1.0", 0))
    need = await sent.get()
    assert (need.request, need.own) == ((None, request) if is_own else (request, None))
    assert await sent.get() == overdue


async def test_so_does_a_guess():
    uplink, sent = _uplink()
    uplink.from_shadow(Plan(tuple(Guess(host, CALL, _request(host), 1.0) for host in ADDRESSES), {}, ()))
    plans = [await sent.get() for _ in range(3)]
    assert [guess.key for plan in plans for guess in plan.add] == ["there.test"]


async def test_a_call_that_the_script_has_given_up_meanwhile_is_not_sent():
    uplink, sent = _uplink()
    uplink.from_agent(Need("first", CALL, _request("there.test")))
    uplink.from_agent(Leave("first"))
    uplink.from_agent(Need("second", CALL, _request("there.test")))
    assert await sent.get() == Leave("first")
    assert (await sent.get()).key == "second"


async def test_a_name_is_left_to_the_gateway_if_dns_does_not_answer(monkeypatch):
    monkeypatch.setattr(loopback, "DNS_SECONDS", 0.01)
    over = threading.Event()
    monkeypatch.setattr(socket, "getaddrinfo", lambda *_: over.wait() and [])
    uplink, sent = _uplink()
    uplink.from_agent(need := Need("key", CALL, _request("here.test")))
    assert await sent.get() == need
    over.set()


@pytest.mark.parametrize("host", ["[::]", "{socket.gethostname()}"])
async def test_the_script_sends_a_side_effect_itself(gateway, host):
    source = f"import httpx, socket; httpx.post(f'http://{host}:1/', trust_env=False)"
    need = await gateway.start(source, local=False).first(Need)
    assert need.effect and need.request is None


async def test_no_guess_goes_to_the_gateways_loopback(gateway):
    source = """
        import httpx, lookahead
        model = lookahead.tool(prefetch=True, quota="model", reads=())  # No wait in an import holds its calls back.
        look = model(lambda url: httpx.post(url, timeout=600, trust_env=False))
        for url in "http://a.test/", "http://localhost:1/", "http://b.test/":
            look(url)
    """
    attempt = gateway.start(source, local=False, sequential=False)

    def guessed():
        return [guess.request.url for plan in attempt.of(Plan) for guess in plan.add]

    await gateway.until(lambda: "http://b.test/" in guessed())
    assert "http://localhost:1/" not in guessed()
