"""Whole scripts under `lookahead run`: every library, the real SDKs with no edit, cookies and keys."""

import itertools
import time
from pathlib import Path
from types import SimpleNamespace

import pytest
from support.scripts import overlap
from support.waiting import wait_until
from transport.odd_server import CLOSED, KEPT_OPEN, reply

from lookahead.transport import bridge, places

CHAT = ["--prefetch", "POST */chat/completions", "--prefetch", "POST /v1/messages"]

ASKS = {
    "openai": """
        import openai
        client = openai.OpenAI()
        def ask(text):
            return client.chat.completions.create(model="sim", messages=[user(text)]).choices[0].message.content
    """,
    "openai stream": """
        import openai
        client = openai.OpenAI()
        def ask(text):
            stream = client.chat.completions.create(model="sim", messages=[user(text)], stream=True)
            return "".join(chunk.choices[0].delta.content or "" for chunk in stream if chunk.choices)
    """,
    "anthropic": """
        import anthropic
        client = anthropic.Anthropic()
        def ask(text):
            return client.messages.create(model="sim", max_tokens=99, messages=[user(text)]).content[0].text
    """,
    "anthropic stream": """
        import anthropic
        client = anthropic.Anthropic()
        def ask(text):
            with client.messages.stream(model="sim", max_tokens=99, messages=[user(text)]) as stream:
                return "".join(stream.text_stream)
    """,
    "langchain": """
        from langchain_core.output_parsers import StrOutputParser
        from langchain_core.prompts import ChatPromptTemplate
        from langchain_openai import ChatOpenAI
        chain = ChatPromptTemplate.from_template("{text}") | ChatOpenAI(model="sim") | StrOutputParser()
        def ask(text):
            return chain.invoke({"text": text})
    """,
    "requests": """
        import requests
        def ask(text):
            response = requests.post(URL, json={"model": "sim", "messages": [user(text)]}, headers=KEY)
            return response.json()["choices"][0]["message"]["content"]
    """,
    "urllib": """
        import urllib.request
        def ask(text):
            data = json.dumps({"model": "sim", "messages": [user(text)]}).encode()
            with urllib.request.urlopen(urllib.request.Request(URL, data, KEY)) as response:
                return json.load(response)["choices"][0]["message"]["content"]
    """,
    "aiohttp": """
        import aiohttp, asyncio
        async def post(text):
            body = {"model": "sim", "messages": [user(text)]}
            async with aiohttp.request("POST", URL, json=body, headers=KEY) as response:
                return (await response.json())["choices"][0]["message"]["content"]
        def ask(text):
            return asyncio.run(post(text))
    """,
    "botocore, signed": """
        import botocore.auth, botocore.awsrequest, botocore.credentials, botocore.httpsession, time
        session = botocore.httpsession.URLLib3Session()
        signer = botocore.auth.SigV4Auth(botocore.credentials.Credentials("made-up", "made-up"), "bedrock", "nowhere")
        def ask(text):
            body = json.dumps({"model": "sim", "messages": [user(text)]})
            request = botocore.awsrequest.AWSRequest("POST", URL, {"X-Api-Key": os.environ["OPENAI_API_KEY"]}, body)
            signer.add_auth(request)
            return json.loads(session.send(request.prepare()).content)["choices"][0]["message"]["content"]
    """,
    "http.client": """
        import http.client
        connection = http.client.HTTPConnection(URL.split("/")[2])
        def ask(text):
            body = json.dumps({"model": "sim", "messages": [user(text)]})
            connection.request("POST", "/v1/chat/completions", body, KEY)
            return json.load(connection.getresponse())["choices"][0]["message"]["content"]
    """,
    "socket": """
        import socket
        host, port = URL.split("/")[2].split(":")
        def ask(text):
            body = json.dumps({"model": "sim", "messages": [user(text)]})
            head = ["POST /v1/chat/completions HTTP/1.1", f"Host: {host}", f"Authorization: {KEY['Authorization']}"]
            head += ["Connection: close", f"Content-Length: {len(body)}"]
            return post("\\r\\n".join([*head, "", body]).encode()).split(b'"content"')[1][:40]
        library = {"socket": socket, "address": (host, int(port))}
        exec(
            "def post(data):\\n with socket.create_connection(address) as connection:\\n"
            "  connection.sendall(data)\\n  return connection.makefile('rb').read()",
            library,
        )
        post = library["post"]
    """,
}


def script_with(scripts, client, rest):
    return scripts.write(f"""
        import json, os, random, uuid
        URL = os.environ["OPENAI_BASE_URL"] + "/chat/completions"
        KEY = {{"Authorization": "Bearer " + os.environ["OPENAI_API_KEY"]}}
        def user(text):
            return {{"role": "user", "content": text}}
        {ASKS[client]}
        {rest}
    """)


@pytest.mark.parametrize("client", ASKS)
def test_a_route_mark_overlaps_an_unedited_script(scripts, client):
    path = script_with(scripts, client, "for n in range(6): print(ask(f'question {n}'))")
    calls = scripts.calls(scripts.same(path, options=CHAT, together=3))
    assert len(calls) == 6
    assert overlap(calls) >= 3


def test_the_word_models_marks_every_model_route(scripts):
    path = script_with(scripts, "requests", "for n in range(6): print(ask(f'question {n}'))")
    assert overlap(scripts.calls(scripts.same(path, options=["--prefetch", "models"], together=3))) >= 3


def test_seeded_draws_in_a_prompt_are_foreseen(scripts):
    path = script_with(scripts, "openai", "for n in range(6): print(ask(f'{random.random()}'))")
    calls = scripts.calls(scripts.ahead(path, options=CHAT, together=3))
    assert len(calls) == 6
    assert overlap(calls) >= 3


@pytest.mark.parametrize("state", ["web_search_options={}", "extra_body={'conversation': 'c'}"])
def test_hosted_tools_and_server_state_stay_in_order(scripts, state):
    rest = f"for n in range(4): client.chat.completions.create(model='sim', messages=[user(str(n))], {state})"
    calls = scripts.calls(scripts.ahead(script_with(scripts, "openai", rest), options=CHAT))
    assert (len(calls), overlap(calls)) == (4, 1)


@pytest.mark.parametrize("client", ["openai", "anthropic"])
def test_a_resume_with_a_rotated_key_replays_retries_and_all(scripts, client):
    path = script_with(scripts, client, "for n in range(3): print(ask(f'{random.random()}'))")
    scripts.sim.script([500], run="old-key")
    first = scripts.ahead(path, options=[*CHAT, "--run-id", "r", "--sequential"], run="old-key")
    again = scripts.ahead(path, options=[*CHAT, "--run-id", "r"], run="new-key")
    assert (again.code, again.stdout, scripts.calls(again)) == (0, first.stdout, [])


def slowly(body, *headers):
    time.sleep(0.5)
    return reply(body.encode(), "200 OK", *headers)


def together(server, count, body, *headers):
    """No answer comes before so many requests have, so they overlap at any speed."""
    wait_until(lambda: len(server.seen) >= count)
    return slowly(body, *headers)


FETCH = """
        import sys, uuid, httpx
        from lookahead import tool
        client = httpx.Client(base_url=sys.argv[1], timeout=100, trust_env=False)
        @tool(prefetch=True)
        def fetch(n, **headers):
            return client.get("/page", params={"n": n}, headers=headers).text
"""


def test_a_balancers_changing_cookie_and_a_trace_id_cause_no_miss(scripts, server):
    counter = itertools.count()
    server.answers["page"] = lambda url, _: together(server, 4, url, f"Set-Cookie: AWSALB={next(counter)}; Path=/")
    path = scripts.write(FETCH + "        for n in range(8): print(fetch(n, **{'X-B3-TraceId': uuid.uuid1().hex}))")
    assert scripts.ahead(path, server.url).stdout.split() == [f"/page?n={n}" for n in range(8)]
    assert len(server.seen) == 8
    assert len({port for *_, port in server.seen}) >= 4  # They overlapped.


def test_no_guess_answers_another_user(scripts, server):
    server.answers["page"] = lambda _, headers: slowly(f"{headers.get('cookie')} {headers.get('authorization')}")
    server.answers["login"] = lambda target, _: slowly("", f"Set-Cookie: who={target[-1]}; Path=/")
    path = scripts.write(
        FETCH
        + """
        for user in "ab":
            client.post("/login", params={"as": user})
            print(fetch(0))
        print(fetch(1, Authorization="x") if "who=c" in fetch(2) else fetch(1, Authorization="y"))
    """
    )
    assert scripts.ahead(path, server.url).stdout.splitlines() == ["who=a None", "who=b None", "who=b y"]


def test_https_with_the_scripts_own_roots_is_prefetched(scripts, tls_server):
    tls_server.answers["page"] = lambda target, _: together(tls_server, 3, target)
    path = scripts.write(FETCH.replace(", trust_env=False", "") + "        for n in range(6): print(fetch(n))")
    outcome = scripts.ahead(path, tls_server.url, env={"SSL_CERT_FILE": str(tls_server.ca_file), "NO_PROXY": "*"})
    assert outcome.stdout.split() == [f"/page?n={n}" for n in range(6)]
    assert len({port for *_, port in tls_server.seen}) >= 3


ASYNC = {
    "openai": """
        client = openai.AsyncOpenAI()
        async def ask(text):
            return (await client.chat.completions.create(model="sim", messages=[user(text)])).choices[0].message.content
    """,
    "aiohttp": """
        async def ask(text):
            async with aiohttp.request("POST", URL, json={"messages": [user(text)]}, headers=KEY) as response:
                return (await response.json())["choices"][0]["message"]["content"]
    """,
}


@pytest.mark.parametrize("client", ASYNC)
def test_async_clients_overlap_under_the_quota_and_replay(scripts, start_sim, client):
    scripts.sim = start_sim(latency={"ask": 1.0}, output="random")
    rest = f"""import aiohttp, asyncio, threading
        {ASYNC[client]}
        async def main():
            print(await asyncio.gather(*(ask(str(n)) for n in range(6))))
        asyncio.run(main())
        print(threading.active_count())
    """
    path, options = script_with(scripts, "openai", rest), [*CHAT, "--quota", "model=3", "--run-id", "r"]
    first, again = scripts.ahead(path, options=options, together=3), scripts.ahead(path, options=options)
    assert (first.code, first.stderr, first.stdout[-2:]) == (0, "", "1\n")
    assert (len(scripts.calls(first)), overlap(scripts.calls(first))) == (6, 3)
    assert (again.stdout, scripts.calls(again)) == (first.stdout, [])


def test_a_clients_connection_limit_holds_for_tasks_and_threads(scripts):
    rest = """import asyncio, concurrent.futures, httpx
        options = dict(limits=httpx.Limits(max_connections=2), headers=KEY, timeout=60)
        async def main():
            async with httpx.AsyncClient(**options) as client:
                await asyncio.gather(*(client.post(URL, json={"messages": [user(str(n))]}) for n in range(6)))
        asyncio.run(main())
        with httpx.Client(**options) as client, concurrent.futures.ThreadPoolExecutor(6) as pool:
            list(pool.map(lambda n: client.post(URL, json={"messages": [user(str(n))]}), range(6)))
    """
    calls = scripts.calls(scripts.ahead(script_with(scripts, "urllib", rest)))
    assert len(calls) == 12
    assert overlap(calls) <= 2


@pytest.mark.parametrize("library", ["httpx2", "requests"])
def test_every_odd_response_through_the_whole_product(scripts, server, tls_server, library):
    probe = Path(__file__).with_name("probe.py")
    arguments = library, server.url, tls_server.url.replace("https", "gopher"), tls_server.url, str(tls_server.ca_file)
    paths = [*KEPT_OPEN.keys() - {"limited"}, *CLOSED, "echo", "sum", "reset", "endless", "silent", "stall"]
    options = [*(f"--prefetch=* */{path}" for path in sorted(paths)), "--run-id", "r"]
    first = scripts.same(probe, *arguments, options=options)
    server.seen.clear()
    again = scripts.ahead(probe, *arguments, options=options)
    assert (again.code, server.seen) == (0, []), again.stderr
    assert again.stdout == first.stdout


def test_a_refusal_of_a_marked_call_reaches_the_clients_own_retries_if_nothing_was_guessed(scripts, server):
    path = scripts.write("""
        import requests, sys, urllib3
        (session := requests.Session()).trust_env = False
        print((response := session.get(sys.argv[1])).status_code, response.headers, response.text)
        session.mount("http://", requests.adapters.HTTPAdapter(max_retries=urllib3.Retry(2, status_forcelist=[429])))
        try:
            session.get(sys.argv[1])
        except requests.RequestException as error:
            print(type(error), error)
    """)
    options = ["--prefetch", "* *", "--sequential", "--run-id", "r"]
    first = scripts.same(path, server.url + "/limited", options=options)
    assert scripts.ahead(path, server.url + "/limited", options=options).stdout == first.stdout
    assert len(server.seen) == 8


def test_aiohttp_requests_with_a_total_timeout_start_early(scripts):
    rest = f"""import aiohttp, asyncio
        {ASYNC["aiohttp"]}
        async def main():
            for n in range(6):
                print(await ask(str(n)))
        asyncio.run(main())
    """
    calls = scripts.calls(scripts.ahead(script_with(scripts, "urllib", rest), options=CHAT, together=3))
    assert len(calls) == 6
    assert overlap(calls) >= 3


@pytest.mark.xfail(
    strict=False, reason="A long wait for the pool is excused by an estimate, which fails on busy cores."
)
def test_a_quota_times_out_no_request_of_a_large_aiohttp_batch(scripts, start_sim):
    scripts.sim = start_sim(latency={"ask": 0.06})
    rest = """import aiohttp, asyncio
        async def ask(session, n):
            async with session.post(URL, json={"messages": [user(str(n))]}, headers=KEY) as response:
                await response.read()
        async def main():
            options = {"connector": aiohttp.TCPConnector(limit=3), "timeout": aiohttp.ClientTimeout(26)}
            async with aiohttp.ClientSession(**options) as session:
                await asyncio.gather(*(ask(session, n) for n in range(1100)))
        asyncio.run(main())
    """
    path = script_with(scripts, "urllib", rest)
    assert scripts.ahead(path, options=[*CHAT, "--quota", "model=1", "--sequential"]).code == 0


@pytest.mark.quick
def test_a_long_wait_for_aiohttps_pool_is_excused_like_its_last_part(monkeypatch):
    """Each of 1,000 requests ahead had the pool for a second, and waited half of that for a slot."""
    monkeypatch.setattr(places, "monotonic", lambda: now)
    monkeypatch.setattr(bridge, "delay_of", lambda keys, pooled, ahead: min(pooled, len(ahead) / 2))
    now, connector = 0, SimpleNamespace()
    watch = places.Watch()
    watch.pool = places.places_of(connector)
    while now < 1000:
        (place := places.Place(connector)).line = SimpleNamespace(key="key")
        now += 1
        place.leave()
    assert watch.delay() == 500
