"""Prints all that a script can observe of many exchanges. Usage: probe.py LIBRARY URL CLOSED_URL TLS_URL CA_FILE"""

import asyncio
import hashlib
import io
import pickle
import re
import ssl
import sys

library, url, closed, tls, ca_file = sys.argv[1:]
# Under another name, since a refusal at a host that has had guesses is rightly not shown to the script.
limited = url.replace("127.0.0.1", "localhost") + "/limited"
GETS = "echo?q=%20&r=/ plain gzip redirect empty unchanged limited continue chunks big until-close then-close".split()
BROKEN = ["drop", "cut", "cut-chunks", "reset"]
SLOW = ["silent", "stall"]


def show(name, observe, *args, **kwargs):
    try:
        seen = repr(observe(*args, **kwargs))
    except Exception as error:
        seen = f"{type(error).__name__}: {error}"
    print(name, re.sub(r"0x[0-9a-f]+|_ssl.c:\d+", "", seen))


def short(body):
    return body if len(body) < 2000 else hashlib.md5(body).hexdigest()


def upload():
    yield b"piece one, "
    yield b"piece two"


def everything(fetch, **ways_to_trust):
    for path in GETS + BROKEN:
        show(path, fetch, "GET", limited if path == "limited" else f"{url}/{path}")
    for path in SLOW:
        show(path, fetch, "GET", f"{url}/{path}", timeout=2)  # Connecting and the head must fit in it.
    show("head", fetch, "HEAD", f"{url}/plain")
    show("head of chunks", fetch, "HEAD", f"{url}/chunks")
    show("refused", fetch, "GET", closed)
    show("untrusted", fetch, "GET", f"{tls}/plain")
    for name, options in ways_to_trust.items():
        show(name, fetch, "GET", f"{tls}/echo", **options)


def trusting():
    return ssl.create_default_context(cafile=ca_file)


def describe_httpx(response):
    copy = pickle.loads(pickle.dumps(response))
    head = response.http_version, response.status_code, response.reason_phrase, response.headers.raw
    return head, short(copy.content), len(response.history), dict(response.cookies)


def probe_httpx(httpx):
    client = httpx.Client(trust_env=False, follow_redirects=True, timeout=20)

    def fetch(method, address, through=client, **options):
        return describe_httpx(through.request(method, address, **options))

    def streamed(path, count):
        with client.stream("GET", f"{url}/{path}") as response:
            return [piece for piece, _ in zip(response.iter_bytes(), range(count), strict=False)]

    everything(
        fetch,
        trusted={"through": httpx.Client(verify=trusting(), trust_env=False)},
        unchecked={"through": httpx.Client(verify=False, trust_env=False)},
    )
    show("json", fetch, "POST", f"{url}/keep-method", json={"é": 1}, auth=("me", "secret"))
    show("multipart", fetch, "POST", f"{url}/echo", data={"a": "1"}, files={"f": io.BytesIO(b"file")})
    show("generator", fetch, "POST", f"{url}/echo", content=upload())
    show("large upload", fetch, "PUT", f"{url}/sum", content=b"u" * 5_000_000)
    show("bad header", fetch, "GET", f"{url}/echo", headers={"X-Bad": "a\nb"})
    show("bad scheme", fetch, "GET", "gopher://127.0.0.1/")
    show("proxy", fetch, "GET", f"{closed}/echo", httpx.Client(proxy=url, trust_env=False))
    show("retries", fetch, "GET", closed, httpx.Client(transport=httpx.HTTPTransport(retries=1)))
    show("pieces", streamed, "chunks", 9)
    show("early close", streamed, "endless", 3)


def probe_async_httpx(run):
    import httpx

    def fetch(method, address, verify=True, **options):
        async def main():
            async with httpx.AsyncClient(trust_env=False, follow_redirects=True, verify=verify) as client:
                return describe_httpx(await client.request(method, address, **options))

        try:
            return run(main)
        except httpx.TransportError as error:  # The wording is the event loop's own.
            return type(error).__name__

    everything(fetch, trusted={"verify": trusting()})
    show("json", fetch, "POST", f"{url}/echo", json={"é": 1})


def probe_requests():
    import requests
    from urllib3 import Retry

    session, retrying = requests.Session(), requests.Session()
    session.trust_env = retrying.trust_env = False
    retrying.mount("http://", requests.adapters.HTTPAdapter(max_retries=Retry(2, status_forcelist=[429])))

    def fetch(method, address, through=session, **options):
        response = through.request(method, address, **options)
        head = response.raw.version, response.status_code, response.reason, list(response.raw.headers.items())
        return head, short(pickle.loads(pickle.dumps(response)).content), len(response.history), dict(session.cookies)

    def streamed(path, count):
        with session.get(f"{url}/{path}", stream=True) as response:
            return [piece for piece, _ in zip(response.iter_content(None), range(count), strict=False)]

    everything(fetch, trusted={"verify": ca_file}, unchecked={"verify": False})
    show("json", fetch, "POST", f"{url}/keep-method", json={"é": 1}, auth=("me", "secret"))
    show("multipart", fetch, "POST", f"{url}/echo", data={"a": "1"}, files={"f": io.BytesIO(b"file")})
    show("generator", fetch, "POST", f"{url}/echo", data=upload())
    show("file", fetch, "POST", f"{url}/keep-method", data=io.BytesIO(b"from a file"))
    show("proxy", fetch, "GET", f"{closed}/echo", proxies={"http": url})
    show("retries", fetch, "GET", limited, retrying)
    show("pieces", streamed, "chunks", 9)
    show("early close", streamed, "endless", 3)


def probe_urllib():
    import urllib.request

    def fetch(method, address, timeout=20, context=None, proxies=None, **options):
        handlers = urllib.request.ProxyHandler(proxies or {}), urllib.request.HTTPSHandler(context=context)
        opener = urllib.request.build_opener(urllib.request.HTTPCookieProcessor(), *handlers)
        with opener.open(urllib.request.Request(address, method=method, **options), timeout=timeout) as response:
            return response.version, response.status, response.reason, response.getheaders(), short(response.read())

    everything(fetch, trusted={"context": trusting()})
    show("post", fetch, "POST", f"{url}/echo", data=b"a=1", headers={"Authorization": "Bearer k"})
    show("generator", fetch, "POST", f"{url}/echo", data=upload())
    show("proxy", fetch, "GET", f"{closed}/echo", proxies={"http": url})


def probe_aiohttp():
    import aiohttp

    def fetch(method, address, timeout=20, **options):
        async def main():
            async with (
                aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(sock_read=timeout)) as session,
                session.request(method, address, **options) as response,
            ):
                return response.version, response.status, response.raw_headers, short(await response.read())

        try:
            return asyncio.run(main())
        except aiohttp.ClientError as error:
            return type(error).__name__

    async def pieces():
        for piece in upload():
            yield piece
            await asyncio.sleep(0.05)

    everything(fetch, trusted={"ssl": trusting()}, unchecked={"ssl": False})
    show("json", fetch, "POST", f"{url}/keep-method", json={"é": 1})
    show("generator", fetch, "POST", f"{url}/echo", data=pieces())


match library:
    case "httpx" | "httpx2":
        probe_httpx(__import__(library))
    case "asyncio":
        probe_async_httpx(lambda main: asyncio.run(main()))
    case "trio":
        probe_async_httpx(__import__("trio").run)
    case _:
        globals()[f"probe_{library}"]()
