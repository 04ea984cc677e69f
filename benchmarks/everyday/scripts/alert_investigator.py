"""Look into each alert with a hand-written tool loop that greps the logs, then file a note and page the on-call."""

import csv
import json
import os
import subprocess

import psycopg
import requests
from openai import OpenAI

client = OpenAI()
TOOLS = [
    {
        "type": "function",
        "name": "grep_logs",
        "description": "Search the service's log for any of these words.",
        "parameters": {"type": "object", "properties": {"words": {"type": "string"}}, "required": ["words"]},
    }
]


def grep_logs(service, words):
    pattern = "|".join([*words.split(), "ERROR"])
    found = subprocess.run(["grep", "-E", "-m", "5", pattern, f"logs/{service}.txt"], capture_output=True, text=True)
    return found.stdout or "no matches"


def investigate(alert):
    history = [{"role": "user", "content": f"Find the cause of this alert on {alert['service']}: {alert['title']}"}]
    for _ in range(5):
        response = client.responses.create(model="gpt-4.1", input=history, tools=TOOLS)
        calls = [item for item in response.output if item.type == "function_call"]
        if not calls:
            return response.output_text
        history += response.output
        for call in calls:
            output = grep_logs(alert["service"], **json.loads(call.arguments))
            history.append({"type": "function_call_output", "call_id": call.call_id, "output": output})
    return "No cause found."


with open("alerts.csv", newline="") as f, psycopg.connect(os.environ["DATABASE_URL"], autocommit=True) as conn:
    for alert in csv.DictReader(f):
        cause = investigate(alert)
        (note,) = conn.execute(
            "INSERT INTO notes (subject, body) VALUES (%s, %s) RETURNING id", (alert["title"], cause)
        ).fetchone()
        if alert["severity"] == "critical":
            requests.post(os.environ["WEBHOOK_URL"], json={"summary": cause, "note": note}, timeout=10)
        print(f"note {note}, {alert['service']}: {cause}")
