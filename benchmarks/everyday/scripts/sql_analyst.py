"""Answer the week's business questions from the warehouse, and write a report."""

import os

import requests
from openai import OpenAI
from sqlalchemy import create_engine, text

QUESTIONS = [
    "Which regions bring in the most revenue?",
    "Where are orders largest?",
    "How many big orders did each region have?",
    "Which region is falling behind?",
    "Where should we hire next?",
    "Which regions depend on small orders?",
    "Where would a discount cost the most?",
]
SCHEMA = "orders(id int, region text, amount int)"

client = OpenAI()
engine = create_engine(os.environ["DATABASE_URL"].replace("postgresql://", "postgresql+psycopg://"))


def ask(prompt):
    reply = client.chat.completions.create(model="gpt-4.1", messages=[{"role": "user", "content": prompt}])
    return reply.choices[0].message.content.strip()


with open("report.md", "w") as report:
    for question in QUESTIONS:
        sql = ask(f"Given {SCHEMA}, reply with one PostgreSQL query and nothing else. {question}")
        with engine.connect() as conn:
            rows = conn.execute(text(sql)).fetchall()
        answer = ask(f"{question}\nWe ran:\n{sql}\nand got {rows}. Answer in two sentences.")
        report.write(f"## {question}\n\n{answer}\n\n```sql\n{sql}\n```\n\n")
        print(question, answer)

requests.post(os.environ["WEBHOOK_URL"], json={"text": f"The report has {len(QUESTIONS)} answers."}, timeout=10)
