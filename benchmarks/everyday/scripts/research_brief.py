"""Plan searches, read the best pages, and write a brief with a follow-up for the executives."""

import logging
import os
from pathlib import Path

import requests
from openai import OpenAI

logging.basicConfig(level=logging.WARNING, format="%(asctime)s %(levelname)s %(message)s")
log = logging.getLogger("research")
log.setLevel(logging.INFO)

TOPIC = "heat pumps in old apartment buildings"
API = os.environ["API_URL"]
client = OpenAI()
session = requests.Session()

plan = client.responses.create(model="gpt-4.1", input=f"List search queries, one per line, about {TOPIC}.")
notes, seen = [], set()
for query in plan.output_text.splitlines():
    log.info("searching for %s", query)
    hits = session.get(f"{API}/search", params={"q": query.strip()}, timeout=15).json()["results"]
    for hit in hits[:2]:
        if hit["id"] in seen:
            continue
        seen.add(hit["id"])
        try:
            page = session.get(f"{API}/pages/{hit['id']}", timeout=15)
            page.raise_for_status()
        except requests.RequestException as error:
            log.warning("skipping %s: %s", hit["id"], error)
            continue
        note = client.responses.create(model="gpt-4.1-mini", input=f"Take notes on {TOPIC} from:\n{page.text}")
        notes.append(f"[{len(notes) + 1}] {note.output_text}")

brief = client.responses.create(model="gpt-4.1", input="Write a brief from these notes:\n" + "\n".join(notes))
short = client.responses.create(model="gpt-4.1", previous_response_id=brief.id, input="Now say it in three lines.")
Path("brief.md").write_text(f"{short.output_text}\n\n{brief.output_text}\n")
print(short.output_text)
session.post(os.environ["WEBHOOK_URL"], json={"text": short.output_text}, timeout=15)
