"""A gateway on another machine is given no request for the runner's own."""

import socket

import pytest

from lookahead.core.messages import Need, Plan
from lookahead.runner import loopback


@pytest.fixture
def hosts_file(tmp_path, monkeypatch):
    monkeypatch.setattr(loopback, "HOSTS_FILE", path := tmp_path / "hosts")
    path.write_text("# 127.0.0.1 old\n\n127.0.1.1\tSandbox.internal box # other\n::1 six\n10.0.0.7 far\n")


@pytest.mark.parametrize("host", ["sandbox.internal", "box.", "six", "a.localhost", "127.1", "0", "::ffff:127.0.0.1"])
def test_names_and_addresses_of_this_machine(hosts_file, host):
    assert loopback.is_this_machine(host)


@pytest.mark.parametrize("host", ["old", "other", "far", "2001:db8::1", "127.example.test", "\u00e4.test", ""])
def test_those_of_other_machines(hosts_file, host):
    assert not loopback.is_this_machine(host)


@pytest.mark.xfail(strict=True, reason="a runner does not ask DNS")
def test_a_name_that_only_dns_resolves_to_loopback(hosts_file, monkeypatch):
    found = socket.getaddrinfo("127.0.0.1", 80)
    monkeypatch.setattr(socket, "getaddrinfo", lambda *_, **__: found)
    assert loopback.is_this_machine("sandbox.example.test")


@pytest.mark.parametrize("host", ["[::]", "{socket.gethostname()}"])
async def test_the_script_sends_a_side_effect_itself(gateway, host):
    source = f"import httpx, socket; httpx.post(f'http://{host}:1/', trust_env=False)"
    need = await gateway.start(source, local=False).first(Need)
    assert need.effect and need.request is None


async def test_no_guess_goes_to_the_gateways_loopback(gateway):
    source = """
        import httpx, lookahead
        look = lookahead.tool(prefetch=True)(lambda url: httpx.get(url, timeout=600, trust_env=False))
        for url in "http://a.test/", "http://localhost:1/", "http://b.test/":
            look(url)
    """
    attempt = gateway.start(source, local=False, sequential=False)

    def guessed():
        return [guess.request.url for plan in attempt.of(Plan) for guess in plan.add]

    await gateway.until(lambda: "http://b.test/" in guessed())
    assert "http://localhost:1/" not in guessed()
