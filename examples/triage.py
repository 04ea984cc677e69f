"""Branches and side effects: model calls start early, even behind a branch, and notices go out in order, once."""

import os

import httpx
from openai import OpenAI

from lookahead import call_id, tool

client = OpenAI()
services = httpx.Client(base_url=os.environ["AGENT_URL"], headers={"Authorization": f"Bearer {client.api_key}"})


@tool(prefetch=True, quota="model")
def ask(prompt, shape="<words 6>"):
    messages = [{"role": "system", "content": f"Reply as: {shape}"}, {"role": "user", "content": prompt}]
    return client.chat.completions.create(model="gpt-4o-mini", messages=messages).choices[0].message.content


@tool(writes="outbox")
def notify(channel, text):
    headers = {"Idempotency-Key": call_id() or os.urandom(8).hex()}
    services.post("/tools/notify", json={"channel": channel, "text": text}, headers=headers).raise_for_status()


for ticket in range(101, 111):
    if ask(f"Is ticket {ticket} urgent?", "<pick yes=3 no=7>") == "yes":
        page = ask(f"Write a page about ticket {ticket}.")
        notify("on-call", page)
        print(f"{ticket} paged: {page}")
    else:
        print(f"{ticket} answered: {ask(f'Answer ticket {ticket}.')}")
