import asyncio

import httpx
from kit import SIZE, URL, account, act, keep, prompt


async def main():
    async with httpx.AsyncClient(timeout=20, trust_env=False, verify=False) as client:

        async def complete(text):
            reply = await client.post(URL + "/v1/chat/completions", json=prompt(text))
            return reply.json()["choices"][0]["message"]["content"]

        async def both(item):
            first = await complete(f"plan {item}")
            return first, await complete(f"do {first}")

        return await asyncio.gather(*map(both, range(min(SIZE, 4))))


with account():
    for plan, result in asyncio.run(main()):
        print(keep(plan), keep(result))
    print(act())
