"""Scripts whose network stack, sign-in or errors a runtime could get wrong. Each must equal plain Python, locally and
on a cluster, in what it prints and in what its server sees."""

import textwrap

import pytest
from transport.odd_server import CHUNKED, chunk, reply

from lookahead.core.messages import MAX_RESULT

pytestmark = pytest.mark.clusters

START = """
import socket, ssl, sys
URL, TLS, CA = sys.argv[1:]

def attempt(send, *args, **kwargs):
    try:
        print(send(*args, **kwargs).text[:60])
    except Exception as error:
        print(type(error).__name__)
"""
BOTH = """
import httpx, requests
for library in httpx, requests:
    attempt(library.post, URL + "/plain")
    attempt(library.get, URL + "/read/plain")
"""
SCRIPTS = {
    "a guard on connect": "def refuse(*_): raise RuntimeError\nsocket.socket.connect = refuse" + BOTH,
    "a guard by an audit hook": "sys.addaudithook(lambda event, _: event == 'socket.connect' and 1 / 0)" + BOTH,
    "pinned DNS": """
        look_up = socket.getaddrinfo
        socket.getaddrinfo = lambda host, *rest: look_up("127.0.0.1" if host == "pinned.test" else host, *rest)
        URL = URL.replace("127.0.0.1", "pinned.test")
        """
    + textwrap.indent(BOTH, " " * 8),
    "DNS pinned in urllib3": """
        import requests, urllib3.util.connection as module
        connect = module.create_connection
        module.create_connection = lambda address, *rest, **more: connect(("127.0.0.1", address[1]), *rest, **more)
        attempt(requests.post, URL.replace("127.0.0.1", "pinned.test") + "/plain")
    """,
    "a connection class from urllib3 that goes elsewhere": """
        import urllib3, urllib3.contrib
        source = "def _new_conn(self): raise RuntimeError"
        exec(source, vars(urllib3.contrib))
        pool = urllib3.connection_from_url(URL)
        pool.ConnectionCls = type("Detour", (pool.ConnectionCls,), {"_new_conn": urllib3.contrib._new_conn})
        attempt(pool.request, "POST", "/plain")
    """,
    "respx": """
        import httpx, respx
        with respx.mock as mock:
            route = mock.post(URL + "/plain").respond(text="mocked")
            mock.get(URL + "/read/plain").pass_through()
            attempt(httpx.post, URL + "/plain"), attempt(httpx.get, URL + "/read/plain")
            print(route.call_count)
        attempt(httpx.post, URL + "/plain")
    """,
    "vcrpy": """
        import httpx, requests, urllib.request, vcr
        for _ in "recording", "playing":
            with vcr.use_cassette("cassette.yaml"):
                attempt(requests.post, URL + "/plain?1"), attempt(httpx.post, URL + "/plain?2")
                print(urllib.request.urlopen(URL + "/plain?3").read())
    """,
    "gevent": """
        from gevent import monkey
        monkey.patch_all()
        import gevent.pool, requests
        print(gevent.pool.Pool(4).map(lambda n: requests.post(URL + "/plain").text, range(4)))
    """,
    "TLS settings": """
        import httpx, urllib3
        for name, value in ("set_ciphers", "ECDHE-RSA-AES256-GCM-SHA384"), ("set_ciphers", "DEFAULT"), ("options", 0):
            context = ssl.create_default_context(cafile=CA)
            context.maximum_version = ssl.TLSVersion.TLSv1_2
            if name == "options":
                context.options |= 0x8000000  # No TLS 1.2 either.
            else:
                context.set_ciphers(value)
            attempt(httpx.post, TLS + "/plain", verify=context)
    """,
    "the server's certificate": """
        import urllib3
        class Pool(urllib3.HTTPSConnectionPool):
            def _validate_conn(self, conn):
                super()._validate_conn(conn)
                print(conn.sock.getpeercert()["subjectAltName"])
        print(Pool("127.0.0.1", int(TLS.rpartition(":")[2]), ca_certs=CA).request("POST", "/plain").data)
        import httpx, requests
        with requests.post(TLS + "/plain", verify=CA, stream=True) as response:
            print(response.raw.connection.sock.getpeercert()["subjectAltName"], response.text)
        with httpx.stream("POST", TLS + "/plain", verify=ssl.create_default_context(cafile=CA)) as response:
            print(response.extensions["network_stream"].get_extra_info("server_addr"))
        import aiohttp, asyncio
        async def main():
            async with aiohttp.ClientSession() as session:
                async with session.post(TLS + "/endless", ssl=ssl.create_default_context(cafile=CA)) as response:
                    about = response.connection.transport.get_extra_info
                    print(about("peername"), about("peercert")["subjectAltName"], about("ssl_object").version())
        asyncio.run(main())
    """,
    "hosts and ports that cannot be": """
        import httpx, requests
        for library in httpx, requests:
            for origin in "127.0.0.1:0", "a..localhost", "x" * 70 + ".localhost":
                attempt(library.post, f"http://{origin}/")
    """,
    "a sign-in for one connection": """
        import httpx, requests
        for client in httpx.Client(), requests.Session():
            for path in "/sign-in", "/read/sign-in":
                for step in "hello", "proof":
                    attempt(client.get, URL + path, headers={"Authorization": "Steps " + step})
        attempt(httpx.get, URL + "/read/sign-in", headers={"Authorization": "Steps proof"})
    """,
    "errors that are caught": """
        import httpx, requests
        from lookahead import tool
        for library in httpx, requests:
            attempt(library.post, URL + "/silent", timeout=0.5)
            for path in "/drop", "/drop", "/cut", "/cut-chunks":
                attempt(library.post, URL + path)
            attempt(tool(library.post), URL + "/drop"), attempt(tool(library.post), URL + "/drop")
    """,
    "a full pool": """
        import httpx
        client = httpx.Client(limits=httpx.Limits(max_connections=1), timeout=httpx.Timeout(60, pool=0.1))
        with client.stream("POST", URL + "/endless"):
            attempt(client.post, URL + "/plain")
        attempt(client.post, URL + "/plain")
    """,
    "downloads too large to save": """
        import hashlib, httpx, requests, urllib.request
        for get, path in (requests.get, "/read/large"), (httpx.get, "/large-chunks"):
            print(hashlib.md5(get(URL + path, timeout=100).content).hexdigest())
        with urllib.request.urlopen(URL + "/large") as response:
            print(response.read(5))
        socket.create_connection = lambda *args, plain=socket.create_connection, **more: plain(*args, **more)
        print(len(httpx.get(URL + "/large", timeout=100).content))
    """,
}
LARGE = bytes(range(256)) * (MAX_RESULT // 256 + 9000)


@pytest.fixture
def served(server, tls_server):
    greeted = set()

    def sign_in(_, headers):
        port = server.seen[-1][2]
        if headers["authorization"] == "Steps hello":
            greeted.add(port)
        elif port in greeted:
            return reply(b"signed in")
        return reply(b"who is this?", "401 Unauthorized")

    server.answers["sign-in"] = sign_in
    server.answers["large"] = lambda *_: reply(LARGE)
    server.answers["large-chunks"] = lambda *_: CHUNKED + chunk(LARGE[:99]) + chunk(LARGE[99:]) + chunk(b"")
    return server.url, tls_server.url, tls_server.ca_file


def effects(*servers):
    seen = [(method, target) for server in servers for method, target, _ in server.seen if "/read/" not in target]
    for server in servers:
        server.seen.clear()
    return seen


@pytest.mark.parametrize("place", ["local", "cluster"])
@pytest.mark.parametrize("name", SCRIPTS)
def test_as_under_plain_python(request, scripts, served, server, tls_server, name, place):
    script, options = scripts.write(START + textwrap.dedent(SCRIPTS[name])), ["--prefetch", "GET */read/*"]
    plain = scripts.plain(script, *served)
    expected = effects(server, tls_server)
    if place == "local":
        outcome = scripts.ahead(script, *served, options=options)
    else:
        outcome = scripts.submit(request.getfixturevalue("cluster"), script, *served, options=options)
    assert plain.code == 0, plain.stderr
    assert (outcome.code, outcome.stdout) == (0, plain.stdout), outcome.stderr
    assert effects(server, tls_server) == expected


@pytest.mark.parametrize("library", ["httpx.Client()", "requests.Session()"])
def test_side_effects_reuse_their_clients_connection_and_no_others(scripts, served, tls_server, library):
    script = scripts.write(f"""{START}
import httpx, os, requests
os.environ["SSL_CERT_FILE"] = os.environ["REQUESTS_CA_BUNDLE"] = CA
clients = {library}, {library}
for client in clients * 3:
    attempt(client.post, TLS + "/plain")
""")
    assert scripts.ahead(script, *served).stdout == "hello\n" * 6
    ports = [port for *_, port in tls_server.seen]
    assert ports == ports[:2] * 3 and ports[0] != ports[1]


def test_a_child_process_keeps_its_connection(scripts, served, server):
    script = scripts.write(f"""{START}
import os, requests
if not os.fork():
    with requests.Session() as session:
        for _ in range(5):
            attempt(session.post, URL + "/plain")
    sys.stdout.flush(), os._exit(0)
os.wait()
""")
    assert scripts.ahead(script, *served, options=["--quota", "model=1"]).stdout == "hello\n" * 5
    assert len({port for *_, port in server.seen}) == 1
