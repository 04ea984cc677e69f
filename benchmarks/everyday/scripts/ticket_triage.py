"""Triage the open tickets in the helpdesk's database, draft replies, and tell Slack about the urgent ones."""

import os
import sqlite3
from typing import Literal

import requests
from openai import OpenAI
from pydantic import BaseModel


class Triage(BaseModel):
    priority: Literal["low", "normal", "urgent"]
    summary: str


client = OpenAI()
db = sqlite3.connect("helpdesk.db")
db.row_factory = sqlite3.Row

for ticket in db.execute("SELECT id, customer, body FROM tickets WHERE priority IS NULL ORDER BY id").fetchall():
    triage = client.responses.parse(
        model="gpt-4.1-mini", instructions="Triage this support ticket.", input=ticket["body"], text_format=Triage
    ).output_parsed
    draft = client.responses.create(
        model="gpt-4.1", input=f"Write a short reply to {ticket['customer']}. Their problem: {triage.summary}"
    ).output_text
    db.execute("UPDATE tickets SET priority = ?, draft = ? WHERE id = ?", (triage.priority, draft, ticket["id"]))
    db.commit()
    if triage.priority == "urgent":
        text = f":rotating_light: #{ticket['id']} from {ticket['customer']}: {triage.summary}"
        requests.post(os.environ["WEBHOOK_URL"], json={"text": text}, timeout=10).raise_for_status()
    print(f"#{ticket['id']} [{triage.priority}] {triage.summary}")

for priority, count in db.execute("SELECT priority, count(*) FROM tickets GROUP BY 1 ORDER BY 1"):
    print(priority, count)
db.close()
