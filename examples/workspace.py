"""Reads and writes by path: a read may start early, but never sees a file from before an earlier write to it."""

import os

import httpx
from openai import OpenAI

from lookahead import tool

client = OpenAI()
services = httpx.Client(base_url=os.environ["AGENT_URL"], headers={"Authorization": f"Bearer {client.api_key}"})


@tool(prefetch=True, quota="model")
def ask(prompt):
    reply = client.chat.completions.create(model="gpt-4o-mini", messages=[{"role": "user", "content": prompt}])
    return reply.choices[0].message.content


@tool(prefetch=True, reads=lambda path: f"workspace/{path}")
def read(path):
    return services.post("/tools/read_file", json={"path": path}).raise_for_status().json()


@tool(writes=lambda path, text: f"workspace/{path}")
def write(path, text):
    services.post("/tools/write_file", json={"path": path, "text": text}).raise_for_status()


for chapter in range(1, 7):
    path = f"chapters/{chapter}.md"
    edited = ask(f"Copy-edit this chapter.\n\n{read(path)}")
    write(path, edited)
    print(path, "saved" if read(path) == edited else "STALE", edited[:35])
