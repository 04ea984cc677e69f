"""Summarise each incident, and report it to a webhook before going on."""

import os
import sys

import httpx
from openai import OpenAI

task = sys.argv[1]
client = OpenAI(max_retries=8)
hooks = httpx.Client(timeout=60)

for number in range(24):
    messages = [{"role": "user", "content": f"Summarise incident {number} of {task}."}]
    summary = client.chat.completions.create(model="sim", messages=messages).choices[0].message.content
    hooks.post(os.environ["HOOK_URL"], json={"incident": number, "text": summary}).raise_for_status()
    print(number, summary)
