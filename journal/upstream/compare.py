"""CPU a request of three ways to send: the product's sender, and the two that lost.

python journal/upstream/compare.py [--uvloop]
"""

import asyncio
import statistics
import subprocess
import sys
import time

from lookahead.core.messages import Head, Part, Request

REPLY = b"HTTP/1.1 200 OK\r\n" + b"".join(b"X-Header-%d: value\r\n" % n for n in range(10))
REPLY += b"Content-Length: 4000\r\n\r\n" + b"r" * 4000
BODY = b"q" * 1999 + b"!"
HEADERS = (("Host", "sim"), *((f"X-Header-{n}", "value") for n in range(14)), ("Content-Length", str(len(BODY))))
CLIENTS, EACH = 100, 100


class Server(asyncio.Protocol):
    def connection_made(self, transport):
        self.transport = transport

    def data_received(self, data):
        if data.endswith(b"!"):
            self.transport.write(REPLY)


async def serve():
    server = await asyncio.get_running_loop().create_server(Server, "127.0.0.1", 0, backlog=1024)
    print(server.sockets[0].getsockname()[1], flush=True)
    await server.serve_forever()


async def product(request, effect=False):
    from lookahead.upstream.client import Upstream

    upstream = Upstream()

    async def client():
        for _ in range(EACH // 5 if effect else EACH):
            (part,) = [part async for part in upstream.send("key", request, effect=effect)]
            assert len(part.data) == 4000

    await asyncio.gather(*(client() for _ in range(CLIENTS)))
    upstream.close()
    return CLIENTS * (EACH // 5 if effect else EACH)


async def product_side_effect(request):
    return await product(request, effect=True)


async def with_aiohttp(request):
    import aiohttp
    import yarl

    async def client():
        for _ in range(EACH):
            url, timeout = yarl.URL(request.url, encoded=True), aiohttp.ClientTimeout(sock_read=request.read_timeout)
            options = {"headers": request.headers, "data": request.body, "allow_redirects": False, "timeout": timeout}
            async with session.request(request.method, url, **options) as response:
                headers = tuple((name.decode(), value.decode()) for name, value in response.raw_headers)
                Part("key", 0, await response.read(), True, Head(response.status, response.reason, headers))

    connector, jar = aiohttp.TCPConnector(limit=0), aiohttp.DummyCookieJar()
    async with aiohttp.ClientSession(connector=connector, cookie_jar=jar, auto_decompress=False) as session:
        await asyncio.gather(*(client() for _ in range(CLIENTS)))
    return CLIENTS * EACH


async def with_h11(request):
    import h11

    async def client():
        reader, writer = await asyncio.open_connection("127.0.0.1", int(request.url.split(":")[2].rstrip("/")))
        state = h11.Connection(h11.CLIENT)
        for _ in range(EACH):
            events = h11.Request(method="POST", target="/", headers=request.headers), h11.Data(request.body)
            writer.write(b"".join(map(state.send, (*events, h11.EndOfMessage()))))
            while type(event := state.next_event()) is not h11.EndOfMessage:
                if event is h11.NEED_DATA:
                    async with asyncio.timeout(request.read_timeout):
                        state.receive_data(await reader.read(1 << 16))
            state.start_next_cycle()
        writer.close()

    await asyncio.gather(*(client() for _ in range(CLIENTS)))
    return CLIENTS * EACH


def import_ms(module):
    source = f"import asyncio, time, lookahead.core.messages; t = time.process_time(); import {module}; "
    command = [sys.executable, "-c", source + "print(time.process_time() - t)"]
    return 1000 * statistics.median(float(subprocess.check_output(command)) for _ in range(7))


def main():
    run = __import__("uvloop").run if "--uvloop" in sys.argv else asyncio.run
    server = subprocess.Popen([sys.executable, __file__, "serve"], stdout=subprocess.PIPE)
    request = Request("POST", f"http://127.0.0.1:{int(server.stdout.readline())}/", HEADERS, BODY, 5, 600)
    try:
        for way in product, product_side_effect, with_aiohttp, with_h11:
            costs = []
            for _ in range(3):
                start = time.process_time()
                count = run(way(request))
                costs.append((time.process_time() - start) / count * 1e6)
            print(f"{way.__name__}: {statistics.median(costs):.0f} us of CPU a request")
    finally:
        server.kill()
    for module in "lookahead.upstream.client", "aiohttp", "h11":
        print(f"import {module}: {import_ms(module):.1f} ms")


asyncio.run(serve()) if "serve" in sys.argv else main()
