"""What a replay does with uploads, encodings, tunnels, telemetry and large downloads."""

import select
import socket
import textwrap

import pytest
from transport.odd_server import OddServer, reply

from lookahead.core.errors import PARKED
from lookahead.core.messages import MAX_RESULT

START = """
import os, signal, sys
URL, IS_FIRST = sys.argv[1], bool(os.environ.get("FIRST"))
def crash():
    if IS_FIRST:
        sys.stdout.flush()
        os.kill(os.getpid(), signal.SIGKILL)
"""
UPLOADS = {
    "requests": "import requests\npost = lambda rows: requests.post(URL + '/sum', data=rows).text",
    "httpx": "import httpx\npost = lambda rows: httpx.post(URL + '/sum', content=rows).text",
    "urllib": "import urllib.request\npost = lambda rows: urllib.request.urlopen(URL + '/sum', rows).read()",
    "aiohttp": """
        import aiohttp, asyncio
        async def each(rows):
            for row in rows:
                yield row
        async def send(rows):
            async with aiohttp.request("POST", URL + "/sum", data=each(rows)) as response:
                return await response.text()
        post = lambda rows: asyncio.run(send(rows))
    """,
}
BATCHES = """
import itertools
rows = (f"row {n} {os.environ.get('TAG')}".encode() for n in range(6))
for batch in range(3):
    print(post(itertools.islice(rows, 2)))
    if batch == 1:
        crash()
"""


@pytest.fixture
def resumed(scripts, server):
    def run(source, *options, url=server.url, **env):
        script, options = scripts.write(START + textwrap.dedent(source)), ["--run-id", "r", *options]
        first = scripts.ahead(script, url, options=options, env={"FIRST": "1"})
        assert first.code == -9, first.stderr
        return script, scripts.ahead(script, url, options=options, env=env, cwd=first.cwd)

    return run


@pytest.mark.parametrize("library", UPLOADS)
def test_an_upload_leaves_its_iterator_where_it_did(scripts, resumed, server, library):
    script, outcome = resumed(textwrap.dedent(UPLOADS[library]) + BATCHES)
    assert len(server.seen) == 3, outcome.stderr
    assert outcome.stdout == scripts.plain(script, server.url).stdout, outcome.stderr


@pytest.mark.parametrize("library", UPLOADS)
def test_an_upload_of_other_bytes_parks(resumed, server, library):
    _, outcome = resumed(textwrap.dedent(UPLOADS[library]) + BATCHES, TAG="abcd")
    assert (outcome.code, len(server.seen)) == (PARKED, 2)
    assert "uploads other bytes" in outcome.stderr


@pytest.mark.parametrize("library", UPLOADS)
def test_an_uploads_iterator_is_still_the_scripts_own_code(scripts, resumed, server, library):
    source = """
        import urllib.request
        def rows():
            yield urllib.request.urlopen(URL + "/plain", b"").read()
            yield os.urandom(8).hex().encode()
        first = post(rows())
        crash()
        print(first == post(iter([b"other"])))
    """
    _, outcome = resumed(textwrap.dedent(UPLOADS[library]) + textwrap.dedent(source))
    assert (outcome.stdout, len(server.seen)) == ("False\n", 3), outcome.stderr


def test_an_encoding_that_cannot_be_read_here_parks(resumed, server):
    server.answers["packed"] = lambda *_: reply(b"...", "200 OK", "Content-Encoding: zstd")
    source = """
        import urllib.request
        headers = {"Accept-Encoding": "zstd" if IS_FIRST else "gzip"}
        urllib.request.urlopen(urllib.request.Request(URL + "/packed", headers=headers)).read()
        crash()
    """
    _, outcome = resumed(source)
    assert outcome.code == PARKED and "Install zstandard" in outcome.stderr


def test_a_download_that_was_too_large_to_save_parks(resumed, server):
    server.answers["large"] = lambda *_: reply(bytes(MAX_RESULT + 1))
    _, outcome = resumed("import requests\nrequests.get(URL + '/large')\ncrash()")
    assert (outcome.code, len(server.seen)) == (PARKED, 1) and "over 64 MiB" in outcome.stderr


@pytest.mark.parametrize("library", ["requests", "httpx"])
def test_a_proxys_tunnel_is_not_opened_for_saved_requests(resumed, tls_server, library):
    class Proxy(OddServer):
        tunnels = 0

        def finish_request(self, near, _):
            self.tunnels += 1
            near.recv(9999)
            with socket.create_connection(tls_server.server_address) as far:
                near.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
                while data := (ready := select.select([far, near], [], [])[0][0]).recv(1 << 16):
                    (near if ready is far else far).sendall(data)

    with Proxy() as proxy:
        source = f"""
            import {library}
            ca = "{tls_server.ca_file}"
            os.environ.update(HTTPS_PROXY="{proxy.url}", REQUESTS_CA_BUNDLE=ca, SSL_CERT_FILE=ca)
            for n in range(3):
                print({library}.post(URL + "/plain").text)
                if n == 1:
                    crash()
        """
        _, outcome = resumed(source, url=tls_server.url)
    assert (outcome.stdout, proxy.tunnels, len(tls_server.seen)) == ("hello\n" * 3, 3, 3), outcome.stderr


def test_telemetry_neither_parks_a_replay_nor_is_sent_by_it(resumed, server):
    server.answers["traces"] = server.answers["events"] = server.answers["logs"] = lambda *_: reply(b"")
    source = """
        import requests
        def export():
            requests.post(URL + "/v1/traces", str(os.getpid()), headers={"Content-Type": "application/x-protobuf"})
            requests.post(URL + "/events", str(IS_FIRST))
        export()
        requests.post(URL + "/v1/logs", json="an API of the user's own")
        crash()
        requests.post(URL + "/plain")
        export()
    """
    _, outcome = resumed(source, "--telemetry", "POST /events")
    assert outcome.code == 0, outcome.stderr
    exports = ["/v1/traces", "/events"]
    assert [target for _, target, _ in server.seen] == [*exports, "/v1/logs", "/plain", *exports]


@pytest.mark.parametrize("is_patched", [False, True])
def test_equal_requests_of_tasks_each_get_their_own_answer_again(resumed, server, is_patched):
    server.answers["count"] = lambda *_: reply(b"%d" % len(server.seen))
    source = f"""
        import asyncio, httpx, socket
        if {is_patched}:
            socket.gethostname = lambda: "here"
        async def count(client):
            return (await client.post(URL + "/count")).text
        async def main():
            async with httpx.AsyncClient() as client:
                return [await asyncio.create_task(count(client)) for _ in range(2)]
        print(asyncio.run(main()), asyncio.run(main()))
        crash()
    """
    _, outcome = resumed(source)
    assert (outcome.stdout, len(server.seen)) == ("['1', '2'] ['3', '4']\n", 4), outcome.stderr


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="A response over 64 MiB is passed through, and not saved."
)
def test_a_resume_goes_on_after_a_download_of_any_size(resumed, server):
    server.answers["large"] = lambda *_: reply(bytes(MAX_RESULT + 1))
    _, outcome = resumed("import requests\nrequests.get(URL + '/large')\ncrash()")
    assert outcome.code == 0, outcome.stderr
