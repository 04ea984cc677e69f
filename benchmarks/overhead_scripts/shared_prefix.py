"""Questions about one long document.

Arguments: words in the document, questions, how to send them, and optionally a prompt_cache_key.
"""

import os
import sys
from concurrent.futures import ThreadPoolExecutor

import httpx

from lookahead import tool

length, count, how, *cache_key = sys.argv[1:]
fields = {"model": "sim", **dict(zip(["prompt_cache_key"], cache_key, strict=False))}
client = httpx.Client(headers={"Authorization": f"Bearer {os.environ['AGENT_RUN']}"}, timeout=600, trust_env=False)


@tool(prefetch=True, quota="model")
def ask(prompt):
    body = {**fields, "messages": [{"role": "user", "content": prompt}]}
    answer = client.post(f"{os.environ['OPENAI_BASE_URL']}/chat/completions", json=body)
    return answer.raise_for_status().json()["choices"][0]["message"]["content"]


document = " ".join(f"word{number}" for number in range(int(length)))
prompts = [f"{document}\n\nQuestion {number}?" for number in range(int(count))]
in_turn = {"in-turn": len(prompts), "first-alone": 1, "at-once": 0}[how]
for prompt in prompts[:in_turn]:
    print(ask(prompt))
if prompts[in_turn:]:
    with ThreadPoolExecutor(len(prompts)) as threads:
        print(*threads.map(ask, prompts[in_turn:]), sep="\n")
