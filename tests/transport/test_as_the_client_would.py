"""Proxies, roots, idle connections, signatures and telemetry: as under Python, and the same on replay."""

import select
import shutil
import socket
import textwrap
from pathlib import Path

import certifi
import pytest
from transport.odd_server import CHUNKED, OddServer, chunk, closed_port, reply

START = """
import asyncio, os, signal, sys, time, urllib.request
URL, IS_FIRST = sys.argv[1], bool(os.environ.get("FIRST"))
def crash():
    sys.stdout.flush()
    urllib.request.urlopen(os.environ["HOME_URL"] + "/plain", b"").read()
    if IS_FIRST:
        os.kill(os.getpid(), signal.SIGKILL)
"""


@pytest.fixture
def resumed(scripts, server):
    def run(source, url=server.url, first=None, **env):
        script, options = scripts.write(START + textwrap.dedent(source)), ["--run-id", "r"]
        env["HOME_URL"] = server.url
        killed = scripts.ahead(script, url, options=options, env=env | {"FIRST": "1"} | (first or {}))
        assert killed.code == -9, killed.stderr
        outcome = scripts.ahead(script, url, options=options, env=env, cwd=killed.cwd)
        assert outcome.code == 0, outcome.stderr
        return outcome.stdout, lambda: scripts.plain(script, url, env=env).stdout

    return run


class Tunnel(OddServer):
    """A proxy for CONNECT. With no `target`, it refuses."""

    target = None

    def finish_request(self, near, _):
        near.recv(9999)
        if not self.target:
            return near.sendall(reply(b"", "403 Forbidden"))
        with socket.create_connection(self.target) as far:
            near.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
            while data := (ready := select.select([far, near], [], [])[0][0]).recv(1 << 16):
                (near if ready is far else far).sendall(data)

    def handle_error(self, *_):
        pass


PROBES = """
import aiohttp, httpx, requests
async def with_aiohttp(proxy):
    async with aiohttp.ClientSession() as session, session.get(URL, proxy=proxy):
        pass
for proxy in os.environ["PROXIES"].split():
    for probe in (
        lambda: asyncio.run(with_aiohttp(proxy)),
        lambda: requests.get(URL, proxies={"https": proxy}),
        lambda: httpx.get(URL, proxy=proxy, timeout=None),
    ):
        try:
            probe()
        except Exception as error:
            print(type(error), getattr(error, "status", None), "CERTIFICATE_VERIFY_FAILED" in str(error))
crash()
"""


def test_a_proxys_errors_are_the_same_on_replay(resumed, tls_server):
    with closed_port() as dead, Tunnel() as refusing, Tunnel() as tunnel:
        tunnel.target = tls_server.server_address
        output, plain = resumed(PROBES, tls_server.url, PROXIES=f"{dead} {refusing.url} {tunnel.url}")
        assert output == plain() and output.count("\n") == 9


def test_a_traceback_through_a_proxy_is_the_same_on_replay(resumed):
    source = """
        import httpx, traceback
        try:
            httpx.get(URL + "/silent", proxy=URL, timeout=httpx.Timeout(None, read=0.2))
        except httpx.ReadTimeout:
            print(traceback.format_exc())
        crash()
    """
    output, plain = resumed(source)
    assert output == plain() and "http_proxy.py" in output


def test_aiohttp_signs_in_to_a_proxy(scripts, server):
    server.answers["gate"] = lambda _, headers: reply(headers.get("proxy-authorization", "nobody").encode())
    source = """
        import aiohttp
        async def main():
            async with aiohttp.request("GET", URL + "/gate", proxy=URL.replace("//", "//user:made-up@")) as response:
                print(await response.text())
        asyncio.run(main())
    """
    assert scripts.same(scripts.write(START + textwrap.dedent(source)), server.url).stdout.startswith("Basic ")


def test_a_bundle_with_certifis_name_counts_by_its_content(scripts, tls_server, tmp_path):
    shutil.copytree(Path(certifi.__file__).parent, copy := tmp_path / "lib" / "certifi")
    source = f"""
        import requests
        def attempt():
            try:
                return requests.post(URL + "/plain", verify="{copy}/cacert.pem").text
            except requests.exceptions.SSLError:
                return "refused"
        print(attempt())
        with open("{copy}/cacert.pem", "a") as bundle, open("{tls_server.ca_file}") as root:
            bundle.write(root.read())
        print(attempt())
    """
    outcome = scripts.ahead(scripts.write(START + textwrap.dedent(source)), tls_server.url)
    assert outcome.stdout == "refused\nhello\n", outcome.stderr


@pytest.mark.parametrize("mark", ["GET /plain", "GET /plain quota=docs"])
def test_no_connection_is_used_that_has_been_idle_for_longer_than_the_client_allows(scripts, server, mark):
    source = """
        import httpx
        client = httpx.Client(limits=httpx.Limits(keepalive_expiry=0.2), timeout=None)
        client.get(URL + "/plain"), time.sleep(1), client.get(URL + "/plain")
    """
    options = ["--sequential", "--prefetch", mark, "--quota", "docs=4"]
    assert scripts.ahead(scripts.write(START + textwrap.dedent(source)), server.url, options=options).code == 0
    assert len({port for _, _, port in server.seen}) == 2


def test_a_refused_connection_leaves_no_response_half_made(scripts):
    """Python 3.13 reports the error in its finalizer. Development mode makes earlier ones do so."""
    source = """
        import gc
        try:
            urllib.request.urlopen(URL)
        except OSError as error:
            print(error)
        gc.collect()
    """
    with closed_port() as url:
        outcome = scripts.same(scripts.write(START + textwrap.dedent(source)), url, env={"PYTHONDEVMODE": "1"})
    assert "HTTPResponse" not in outcome.stderr


def test_an_upload_whose_chunk_ends_like_the_last_one_is_replayed(resumed):
    source = """
        import aiohttp
        async def rows():
            for row in b"a,10\\r\\n", b"b,11\\r\\n":
                yield row
                await asyncio.sleep(0.05)
        async def main():
            async with aiohttp.request("POST", URL + "/sum", data=rows()) as response:
                print(await response.text())
        asyncio.run(main()), crash()
    """
    output, plain = resumed(source)
    assert output == plain()


def test_a_secret_in_a_body_or_a_path_may_be_rotated(resumed):
    source = """
        import requests
        secret = os.environ["CLIENT_SECRET"]
        print(requests.post(f"{URL}/{secret}/plain", data={"client_secret": secret}).text), crash()
    """
    assert resumed(source, first={"CLIENT_SECRET": "made+up+first"}, CLIENT_SECRET="made+up+other")[0] == "hello\n"


def test_an_aws_signature_has_the_time_of_the_attempt_that_sends_it(resumed, server):
    source = """
        from botocore.auth import SigV4Auth
        from botocore.awsrequest import AWSRequest
        from botocore.credentials import Credentials
        SigV4Auth(Credentials("made", "up"), "s3", "us-east-1").add_auth(request := AWSRequest("PUT", URL))
        date = request.headers["X-Amz-Date"]
        urllib.request.urlopen(urllib.request.Request(URL + "/signed", headers={"X-Amz-Date": date}))
        time.sleep(1.1), crash(), print(date)
    """
    dates = []
    server.answers["signed"] = lambda _, headers: dates.append(headers["x-amz-date"]) or reply()
    assert resumed(source)[0].strip() > dates[0]


def test_an_encoding_that_the_client_never_asked_for_does_not_park(resumed, server):
    server.answers["packed"] = lambda *_: reply(b"...", "200 OK", "Content-Encoding: zstd")
    assert resumed('print(urllib.request.urlopen(URL + "/packed").read()), crash()')[0] == "b'...'\n"


def test_posthogs_exports_are_not_recorded(resumed, server):
    server.answers["events"] = lambda *_: reply(b"{}")
    source = """
        import requests
        requests.post(URL + "/i/v1/analytics/events", str(IS_FIRST), headers={"User-Agent": "posthog-python/8"})
        crash()
    """
    resumed(source)
    assert [target for _, target, _ in server.seen] == ["/i/v1/analytics/events", "/plain"]


DDTRACE = {
    "__init__.py": "",
    "internal/settings/_agent.py": """
        import os, types
        url = os.environ["DD_TRACE_AGENT_URL"]
        config = types.SimpleNamespace(trace_agent_url=url, dogstatsd_url=url.replace("http", "udp"))
    """,
    "internal/writer/writer.py": """
        import ctypes, socket, struct
        from ddtrace.internal.settings._agent import config
        ADDRESS = "127.0.0.1", int(config.trace_agent_url.rpartition(":")[2])

        def send_from_c(path):
            libc, data = ctypes.CDLL(None), b"PUT /%s HTTP/1.1\\r\\n\\r\\n" % path
            address = struct.pack("H", socket.AF_INET) + struct.pack("!H4s8x", ADDRESS[1], socket.inet_aton(ADDRESS[0]))
            libc.connect(fd := libc.socket(socket.AF_INET, socket.SOCK_STREAM, 0), address, len(address))
            libc.write(fd, data, len(data)), libc.read(fd, ctypes.create_string_buffer(999), 999), libc.close(fd)

        class NativeWriter:
            def _send_payload(self):
                send_from_c(b"traces")
    """,
}
"""A stand-in with the layout of ddtrace 4, whose package would change every test process that it is installed for."""


def test_datadogs_exports_from_c_neither_park_a_replay_nor_repeat_its_traces(scripts, resumed):
    for name, text in DDTRACE.items():
        scripts.write(text, f"ddtrace/{name}")
    source = """
        import socket
        from ddtrace.internal.writer import writer
        writer.send_from_c(b"info"), writer.NativeWriter()._send_payload()
        socket.socket(type=socket.SOCK_DGRAM).sendto(b"count:1|c", writer.ADDRESS)
        crash()
        urllib.request.urlopen(URL + "/plain", b""), writer.NativeWriter()._send_payload()
    """
    with OddServer() as agent:
        agent.answers = dict.fromkeys(("info", "traces"), lambda *_: reply())
        resumed(source, DD_TRACE_AGENT_URL=agent.url)
    assert [target for _, target, _ in agent.seen] == ["/info", "/traces", "/info", "/traces"]


@pytest.mark.parametrize("how", ["httpx.get(URL, verify=context, timeout=None)", "session.get(URL)"])
def test_a_certificate_that_truststore_refused_is_refused_alike_on_replay(resumed, tls_server, how):
    source = f"""
        import httpx, requests, ssl, truststore
        context, session = truststore.SSLContext(ssl.PROTOCOL_TLS_CLIENT), requests.Session()
        session.get_adapter(URL).init_poolmanager(1, 1, ssl_context=context)
        try:
            {how}
        except Exception as error:
            print(type(error), error)
        crash()
    """
    output, plain = resumed(source, tls_server.url)
    assert output == plain() and "CERTIFICATE_VERIFY_FAILED" in output


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="Replay rebuilds the error without the frames of httpcore's own code."
)
def test_a_traceback_through_a_tunnel_is_the_same_on_replay(resumed, tls_server):
    source = """
        import httpx, ssl, traceback
        context = ssl.create_default_context(cafile=os.environ["ROOT"])
        try:
            httpx.get(URL + "/drop", proxy=os.environ["TUNNEL"], verify=context, timeout=None)
        except httpx.HTTPError:
            text = traceback.format_exc()
        crash(), print(text)
    """
    with Tunnel() as tunnel:
        tunnel.target = tls_server.server_address
        output, plain = resumed(source, tls_server.url, TUNNEL=tunnel.url, ROOT=str(tls_server.ca_file))
        assert output == plain()


ASKS = """
def ask(value):
    request = urllib.request.Request({})
    return urllib.request.urlopen(request).read().decode()
"""
IN_QUERY = ASKS.format('f"{URL}/get?key={value}"')
RANDOM = "f'9f86d081884c7d659a2f{IS_FIRST}'"


@pytest.mark.parametrize(
    ("ask", "value", "can_be_settled"),
    [
        (IN_QUERY, "IS_FIRST", False),
        (ASKS.format('f"{URL}/get?a=1&token={value}"'), "f'reports%2F2024%2FSummary-{IS_FIRST}'", False),
        (IN_QUERY, RANDOM, True),
        (ASKS.format('URL + "/get", headers={"X-Partition-Key": value}'), "str(IS_FIRST)", True),
        (ASKS.format('URL + "/get", headers={"X-Author": value}'), "str(IS_FIRST)", True),
    ],
)
def test_a_resume_that_asks_for_another_key_parks(scripts, server, ask, value, can_be_settled):
    server.answers["get"] = lambda *_: reply(b"found")
    script = scripts.write(f"{START}{ask}text = ask({value}), ask({value})\ncrash(), print(*text)")
    options, env = ["--run-id", "r"], {"HOME_URL": server.url}
    first = scripts.ahead(script, server.url, options=options, env=env | {"FIRST": "1"})
    assert first.code == -9, first.stderr
    outcome = scripts.ahead(script, server.url, options=options, env=env, cwd=first.cwd)
    assert (outcome.code, outcome.stdout) == (75, "")
    if can_be_settled:
        outcome = scripts.cli("settle", "r", "--not-done", "--wait", env=env, cwd=first.cwd)
        assert outcome.stdout == "found found\n", outcome.stderr


@pytest.mark.parametrize("value", ["os.environ['MAPS_API_KEY']", "'AIza' + str(IS_FIRST)[0] * 35", "'the-same'"])
@pytest.mark.parametrize("ask", [IN_QUERY, ASKS.format('URL + "/get", headers={"X-Maps-Key": value}')])
def test_an_api_key_may_be_rotated(resumed, server, ask, value):
    server.answers["get"] = lambda *_: reply(b"found")
    source = f"{ask}print(ask({value})), crash()"
    assert resumed(source, first={"MAPS_API_KEY": "made-up-1"}, MAPS_API_KEY="made-up-2")[0] == "found\n"


def test_an_api_key_from_a_credential_file_may_be_rotated(resumed, scripts, server, tmp_path):
    scripts.write('secret_files = ["*_key.txt"]', "lookahead.toml")
    (path := tmp_path / "maps_key.txt").write_text("MadeUp-9f86d081884c7d65")
    server.answers["get"] = lambda *_: path.write_text("MadeUp-00000000000000000") and reply(b"found")
    assert resumed(f"{IN_QUERY}print(ask(open('{path}').read())), crash()")[0] == "found\n"


def test_a_token_that_was_made_before_the_crash_is_sent_as_after_a_pause(scripts, server):
    server.answers["signed"] = lambda _, headers: reply(headers["authorization"].encode())
    source = """
        from lookahead import tool
        @tool
        def pay():
            token = repr(time.time())
            urllib.request.urlopen(URL + "/plain", b"").read()
            if IS_FIRST:
                print(token, file=sys.stderr, flush=True), os.kill(os.getpid(), signal.SIGKILL)
            return urllib.request.urlopen(urllib.request.Request(URL + "/signed", b"", {"Authorization": token})).read()
        print(pay().decode())
    """
    script, options = scripts.write(START + textwrap.dedent(source)), ["--run-id", "r"]
    first = scripts.ahead(script, server.url, options=options, env={"FIRST": "1"})
    outcome = scripts.ahead(script, server.url, options=options, cwd=first.cwd)
    assert float(outcome.stdout) == float(first.stderr.split()[-1])


QUESTIONS = {
    "a session that is closed before its response": """
        import aiohttp
        async def main():
            async with aiohttp.ClientSession() as session:
                response = await session.get(URL + "/stall")
            print(response.status)
        asyncio.run(main())
    """,
    "aiohttp": """
        import aiohttp
        async def main():
            async with aiohttp.request("GET", URL + "/stall") as response:
                print(response.connection.transport.get_extra_info("peername"))
        asyncio.run(main())
    """,
    "httpx": """
        import httpx
        with httpx.stream("GET", URL + "/stall", timeout=None) as response:
            print(response.extensions["network_stream"].get_extra_info("server_addr"))
    """,
    "requests": """
        import requests
        with requests.get(URL + "/stall", stream=True) as response:
            print(response.raw.connection.sock.getpeername())
    """,
}


@pytest.mark.parametrize("case", QUESTIONS)
def test_a_question_about_a_responses_connection_does_not_park_a_resume(resumed, case):
    output, plain = resumed(textwrap.dedent(QUESTIONS[case]) + "crash()")
    assert output == plain()


def test_a_tls_error_with_no_number_keeps_its_words(resumed, tls_server):
    """pyOpenSSL's errors reach urllib3 so."""
    source = """
        import requests, ssl
        class Context(ssl.SSLContext):
            def wrap_socket(self, *args, **options):
                raise ssl.SSLError("bad handshake")
        (session := requests.Session()).get_adapter(URL).init_poolmanager(1, 1, ssl_context=Context(ssl.PROTOCOL_TLS_CLIENT))
        try:
            session.get(URL)
        except requests.RequestException as error:
            print(type(error), error)
        crash()
    """  # noqa: E501
    output, plain = resumed(source, tls_server.url)
    assert output == plain() and "bad handshake" in output


ACCOUNTS = """
for account in {}:
    urllib.request.urlopen(urllib.request.Request(URL + "/plain", headers={{"Authorization": account}})).read()
crash()
"""


@pytest.mark.parametrize(("accounts", "code"), [("ba", 75), ("bb", 0), ("cd", 0)])
def test_equal_requests_for_two_accounts_do_not_change_places(scripts, server, accounts, code):
    script, options = scripts.write(START + ACCOUNTS.format(f"'ab' if IS_FIRST else {accounts!r}")), ["--run-id", "r"]
    first = scripts.ahead(script, server.url, options=options, env={"HOME_URL": server.url, "FIRST": "1"})
    assert first.code == -9, first.stderr
    assert scripts.ahead(script, server.url, options=options, env={"HOME_URL": server.url}, cwd=first.cwd).code == code


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="The error is made above the library's backend.")
def test_an_async_clients_error_has_the_frames_of_its_backend(scripts):
    source = """
        import httpx, traceback
        try:
            asyncio.run(httpx.AsyncClient(timeout=None).get(URL))
        except httpx.ConnectError:
            print("connect_tcp" in traceback.format_exc())
    """
    with closed_port() as url:
        scripts.same(scripts.write(START + textwrap.dedent(source)), url)


@pytest.mark.parametrize(
    ("accounts", "path", "code"), [("ba", "", 75), ("ab", "", 0), ("cd", "", 0), ("ba", "?{next(numbers)}", 0)]
)
def test_a_threads_equal_requests_for_two_accounts_do_not_change_places(scripts, server, accounts, path, code):
    """Requests that differ may share out a pool of keys in any way."""
    loop = ACCOUNTS.format(f"'ab' if IS_FIRST else {accounts!r}").replace('"/plain"', f'f"/plain{path}"')
    loop = textwrap.indent("\nnumbers = iter(range(2))" + loop.removesuffix("crash()\n"), "    ")
    source = (
        f"import threading\ndef work():{loop}(thread := threading.Thread(target=work)).start(), thread.join(), crash()"
    )
    script, options, env = scripts.write(START + source), ["--run-id", "r"], {"HOME_URL": server.url}
    first = scripts.ahead(script, server.url, options=options, env=env | {"FIRST": "1"})
    assert scripts.ahead(script, server.url, options=options, env=env, cwd=first.cwd).code == code


@pytest.mark.parametrize("pieces", ["iter_any()", "iter_chunked(3)"])
def test_a_loop_over_an_aiohttp_response_gets_its_chunks_one_by_one(resumed, server, pieces):
    """The runtime cannot tell chunks that came together from those that a paced server sent before they were needed."""
    server.answers["lines"] = lambda *_: CHUNKED + b"".join(map(chunk, [b"a", b"bcde", b"f", b""]))
    source = f"""
        import aiohttp
        async def main():
            async with aiohttp.request("GET", URL + "/lines") as response:
                print(*[piece.decode() async for piece in response.content.{pieces}])
        asyncio.run(main()), crash()
    """
    assert resumed(source)[0] == ("a bcde f\n" if pieces == "iter_any()" else "a bcd e f\n")


@pytest.mark.parametrize(("again", "code"), [([b"ab", b"c"], 0), ([b"a", b"bd"], 75)])
def test_an_aiohttp_upload_is_compared_by_its_content_and_not_by_its_chunks(scripts, server, again, code):
    source = f"""
        import aiohttp
        async def pieces():
            for piece in [b"a", b"bc"] if IS_FIRST else {again}:
                yield piece
        async def main():
            async with aiohttp.request("POST", URL + "/plain", data=pieces()) as response:
                await response.read()
        asyncio.run(main()), crash()
    """
    script, options = scripts.write(START + textwrap.dedent(source)), ["--run-id", "r"]
    first = scripts.ahead(script, server.url, options=options, env={"HOME_URL": server.url, "FIRST": "1"})
    assert first.code == -9, first.stderr
    assert scripts.ahead(script, server.url, options=options, env={"HOME_URL": server.url}, cwd=first.cwd).code == code
