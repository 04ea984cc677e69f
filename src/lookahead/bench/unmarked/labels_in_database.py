"""Label the rows of a table that have no label yet, with a commit for each."""

import sqlite3
import sys

from openai import OpenAI

task = sys.argv[1]
client = OpenAI(max_retries=8)
db = sqlite3.connect("reviews.db")
db.execute("CREATE TABLE reviews (id INTEGER PRIMARY KEY, text TEXT, label TEXT)")
db.executemany("INSERT INTO reviews (text) VALUES (?)", [(f"Review {number} of {task}",) for number in range(24)])
db.commit()

for row, text in db.execute("SELECT id, text FROM reviews WHERE label IS NULL").fetchall():
    reply = client.responses.create(model="sim", instructions="Reply as: <pick good=5 mixed=3 bad=2>", input=text)
    db.execute("UPDATE reviews SET label = ? WHERE id = ?", (reply.output_text, row))
    db.commit()

print(db.execute("SELECT id, label FROM reviews ORDER BY id").fetchall())
