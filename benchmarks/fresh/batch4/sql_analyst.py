"""Load delivery notes into SQLite, then answer the operations team's questions with generated queries."""

import json
import sqlite3
import sys
from contextlib import closing

from agent_tools import ask, notify, read_file

SCHEMA = "CREATE TABLE deliveries (id INTEGER PRIMARY KEY, depot TEXT, carrier TEXT, minutes INTEGER, cost INTEGER)"
ROW = '{"depot": "<pick north south east>", "carrier": "<pick dhl ups>", "minutes": <int 20 240>, "cost": <int 4 60>}'
SQL = "SELECT <pick depot carrier>, <pick AVG MAX SUM>(<pick minutes=3 cost=3 delay=2>) FROM deliveries GROUP BY 1"
QUESTIONS = [
    "Which depot is slowest?",
    "Which carrier costs us most?",
    "Where are the worst outliers?",
    "Should we renegotiate with a carrier?",
    "Which depot needs another van?",
    "What drives overtime?",
]


def load(db, task):
    for number in range(1, 17):
        note = read_file(f"{task}/notes/{number:03}.txt")
        row = json.loads(ask(f"Extract the delivery as JSON.\n{note}", ROW))
        db.execute("INSERT INTO deliveries VALUES (:id, :depot, :carrier, :minutes, :cost)", {"id": number, **row})
    db.commit()


def query(db, task, question):
    prompt = f"Database {task}:\n{SCHEMA}\nWrite SQLite for: {question}"
    for _ in range(3):
        sql = ask(prompt, SQL)
        try:
            return sql, db.execute(sql).fetchall()
        except sqlite3.OperationalError as error:
            prompt += f"\n{sql}\nfailed with: {error}. Fix it."
    return None, []


def main(task="demo"):
    findings = []
    with closing(sqlite3.connect(":memory:")) as db:
        db.execute(SCHEMA)
        load(db, task)
        for question in QUESTIONS:
            sql, rows = query(db, task, question)
            if sql is None:
                print(f"{question} -> no valid query")
                continue
            answer = ask(f"{question}\nQuery: {sql}\nRows: {rows}\nAnswer in a sentence.", "<words 15>")
            findings.append(answer)
            print(f"{question} -> {max(rows, key=lambda r: r[1])[0]}: {answer[:35]}")
        (total,) = db.execute("SELECT SUM(cost) FROM deliveries").fetchone()
    digest = ask(f"Total spend was {total}. Write the weekly digest.\n" + "\n".join(findings))
    notify("operations", digest)
    print(f"{len(findings)} answered, spend {total}")


if __name__ == "__main__":
    main(*sys.argv[1:2])
