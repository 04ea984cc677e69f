"""An eval loop with many calls in flight: python wide_script.py CLIENT URL WIDTH ITEMS"""

import asyncio
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from lookahead import tool

CLIENT, URL, WIDTH, ITEMS = sys.argv[1], sys.argv[2], int(sys.argv[3]), int(sys.argv[4])
CHAT, LIMIT = f"{URL}/v1/chat/completions", 5


def question(number):
    return {"model": "m", "messages": [{"role": "user", "content": f"Question {number}"}]}


def text_of(answer):
    return answer["choices"][0]["message"]["content"]


async def gather(ask):
    room = asyncio.Semaphore(WIDTH)

    async def score(number):
        async with room:
            try:
                return await asyncio.wait_for(ask(number), LIMIT)
            except TimeoutError:
                return "timed out"

    return await asyncio.gather(*map(score, range(ITEMS)))


async def with_aiohttp(url=CHAT, mark=lambda function: function):
    import aiohttp

    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session:

        @mark
        async def ask(number):
            async with session.post(url, json=question(number)) as reply:
                return text_of(await reply.json())

        return await gather(ask)


async def with_httpx():
    import httpx

    async with httpx.AsyncClient(limits=httpx.Limits(max_connections=None, max_keepalive_connections=0)) as client:

        async def ask(number):
            return text_of((await client.post(CHAT, json=question(number))).json())

        return await gather(ask)


async def with_openai():
    import openai

    async with openai.AsyncOpenAI(base_url=f"{URL}/v1", api_key="none") as client:

        async def ask(number):
            return (await client.chat.completions.create(**question(number))).choices[0].message.content

        return await gather(ask)


async def with_sleeping_tool():
    @tool(prefetch=True, quota="model")
    async def ask(number):
        await asyncio.sleep(1)
        return "right"

    return await gather(ask)


def with_threads():
    import requests

    def ask(number):
        return text_of(requests.post(CHAT, json=question(number), timeout=LIMIT).json())

    with ThreadPoolExecutor(WIDTH) as pool:
        return list(pool.map(ask, range(ITEMS)))


CLIENTS = {
    "aiohttp": lambda: asyncio.run(with_aiohttp()),
    "posts": lambda: asyncio.run(with_aiohttp(f"{URL}/orders")),
    "httpx": lambda: asyncio.run(with_httpx()),
    "openai": lambda: asyncio.run(with_openai()),
    "tool": lambda: asyncio.run(with_aiohttp(mark=tool(prefetch=True, quota="model"))),
    "sleeping-tool": lambda: asyncio.run(with_sleeping_tool()),
    "threads": with_threads,
}
print(dict(Counter(CLIENTS[CLIENT]())))
