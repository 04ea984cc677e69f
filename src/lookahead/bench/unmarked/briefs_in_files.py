"""Search for each company, write a brief from the hits, and save it as a file of its own."""

import os
import sys
from pathlib import Path

import httpx
from openai import OpenAI

task = sys.argv[1]
client = OpenAI(max_retries=8)
web = httpx.Client(headers={"Authorization": f"Bearer {os.environ['AGENT_RUN']}"}, timeout=60)
folder = Path("briefs")
folder.mkdir()


def search(query):
    for _ in range(8):
        response = web.post(os.environ["SEARCH_URL"], json={"query": query, "k": 3})
        if response.status_code != 503:
            break
    return [hit["snippet"] for hit in response.raise_for_status().json()]


for number in range(16):
    hits = search(f"company {number} of {task}")
    brief = client.responses.create(model="sim", input=f"Write a brief from these: {hits}").output_text
    (folder / f"{number}.md").write_text(brief)

for path in sorted(folder.iterdir()):
    print(path.name, path.read_text())
