"""A failure that the script's own transport meets is Python's, in the run and on replay."""

import socket
import struct
import textwrap

import pytest
import trustme
from transport.odd_server import OddServer, closed_port
from transport.test_as_the_client_would import START

PROBE = """
seen = []
def probe(function):
    try:
        seen.append(function())
    except Exception as error:
        seen.append(type(error).__name__)
"""
END = """
print(seen, file=sys.stderr), crash(), print(seen)
"""


class Silent(OddServer):
    def finish_request(self, near, _):
        while near.recv(9999):
            pass

    def handle_error(self, *_):
        pass


class Resetting(OddServer):
    """It takes one request with no body, and resets the connection."""

    def finish_request(self, near, _):
        with near.makefile("rb") as lines:
            while lines.readline().strip():
                pass
        near.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        near.close()


@pytest.fixture
def check(scripts, server):
    def run(source, url, *options, **env):
        script = scripts.write(START + PROBE + textwrap.dedent(source) + END)
        env["HOME_URL"], options = server.url, ["--run-id=r", *options]
        plain = scripts.plain(script, url, env=env)
        assert plain.code == 0, plain.stderr
        killed = scripts.ahead(script, url, options=options, env=env | {"FIRST": "1"})
        assert killed.code == -9 and plain.stdout in killed.stderr, (plain.stdout, killed.stderr)
        resumed = scripts.ahead(script, url, options=options, env=env, cwd=killed.cwd)
        assert (resumed.code, resumed.stdout) == (0, plain.stdout), resumed.stderr
        return plain.stdout

    return run


@pytest.mark.parametrize("limit", ["connect", "sock_connect"])
def test_aiohttp_gives_up_on_a_handshake_with_its_own_error(check, limit):
    source = f"""
        import aiohttp
        async def main():
            async with aiohttp.ClientSession(timeout=aiohttp.ClientTimeout({limit}=0.2, total=30)) as session:
                await session.get(URL, server_hostname="localhost")
        probe(lambda: asyncio.run(main()))
    """
    with Silent() as silent:
        assert check(source, silent.url.replace("http", "https")) == "['ConnectionTimeoutError']\n"


def test_a_proxy_that_resets_the_connection(check, server):
    source = """
        import aiohttp, requests
        async def with_aiohttp(url):
            async with aiohttp.request("GET", url, proxy=os.environ["GATE"]):
                pass
        for url in URL, URL.replace("http", "https"):
            probe(lambda: requests.get(url, proxies={"all": os.environ["GATE"]}))
            probe(lambda: asyncio.run(with_aiohttp(url)))
    """
    with Resetting() as proxy:
        assert check(source, server.url, GATE=proxy.url).count("Error") == 4


def test_a_proxy_that_never_opens_the_tunnel(check, server):
    source = """
        import requests
        probe(lambda: requests.get(URL, proxies={"all": os.environ["GATE"]}, timeout=1))
    """
    with Silent() as proxy:
        assert check(source, server.url.replace("http", "https"), GATE=proxy.url) == "['ReadTimeout']\n"


def test_urllib_with_a_client_certificate_is_refused_in_a_run_with_marks(check, tls_server, tmp_path):
    trustme.CA().issue_cert("me").private_key_and_cert_chain_pem.write_to_path(own := tmp_path / "own.pem")
    source = f"""
        import ssl
        (context := ssl.create_default_context()).load_cert_chain("{own}")
        for url in os.environ["DEAD"].replace("http", "https"), URL, URL:
            probe(lambda: urllib.request.urlopen(url, context=context))
    """
    with closed_port() as dead:
        assert check(source, tls_server.url, "--prefetch=GET /docs/*", DEAD=dead).count("URLError") == 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="replay makes no connection, so it has no events to tell")
def test_httpx_traces_a_replayed_request(check, server):
    source = """
        import httpx
        httpx.Client(timeout=None).get(URL + "/plain", extensions={"trace": lambda name, _: seen.append(name)})
    """
    check(source, server.url)
