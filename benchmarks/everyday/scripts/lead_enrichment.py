"""Research new leads with a pydantic-ai agent, and save their scores in the CRM's PostgreSQL."""

import os

import psycopg
import requests
from pydantic import BaseModel, Field
from pydantic_ai import Agent


class Profile(BaseModel):
    industry: str
    pitch: str
    score: int = Field(ge=1, le=10)


agent = Agent("openai:gpt-4.1-mini", output_type=Profile, instructions="Research the company, and score it as a lead.")


@agent.tool_plain
def web_search(query: str) -> list[dict]:
    """Search the web."""
    return requests.get(f"{os.environ['API_URL']}/search", params={"q": query}, timeout=20).json()["results"]


with psycopg.connect(os.environ["DATABASE_URL"]) as conn:
    leads = conn.execute("SELECT id, company FROM leads ORDER BY id").fetchall()
    for lead_id, company in leads:
        profile = agent.run_sync(f"Company: {company}").output
        conn.execute(
            "INSERT INTO notes (subject, body, score) VALUES (%s, %s, %s)",
            (f"lead {lead_id}", f"{profile.industry}: {profile.pitch}", profile.score),
        )
        conn.commit()
        print(f"{company:12} {profile.score:2} {profile.industry}")
        if profile.score >= 8:
            requests.post(os.environ["WEBHOOK_URL"], json={"text": f"Hot lead: {company}. {profile.pitch}"}, timeout=10)
