"""Chunk manuals, give each chunk some context, index them in SQLite and check that they can be found."""

import sqlite3
import sys
from itertools import islice

from agent_tools import ask, notify, read_file

MANUALS = ["install", "operate", "service", "safety", "warranty", "network"]


def batched(iterable, n):
    iterator = iter(iterable)
    while batch := list(islice(iterator, n)):
        yield batch


def chunks(product):
    for manual in MANUALS:
        text = read_file(f"manuals/{product}/{manual}.md")
        gist = ask(f"What is this manual about?\n{text}", "<words 10>")
        for words in batched(text.split(), 15):
            yield manual, gist, " ".join(words)


def contextualise(stream):
    for manual, gist, body in stream:
        answer = ask(f"{gist}\nKeep this chunk? Situate it.\n{body}", "<pick Y=5 N> <words 8>")
        useful, context = answer.split(" ", 1)
        if useful == "Y":
            yield manual, context, body


def retrieve(db, question, k=3):
    def overlap(row):
        return len(set(question.split()) & set(row[1].split()))

    return sorted(db.execute("SELECT rowid, context || ' ' || body FROM chunks"), key=overlap, reverse=True)[:k]


def main(product):
    db = sqlite3.connect(":memory:")
    db.execute("CREATE TABLE chunks (manual TEXT, context TEXT, body TEXT)")
    for batch in batched(contextualise(chunks(product)), 8):
        db.executemany("INSERT INTO chunks VALUES (?, ?, ?)", batch)
        db.commit()

    probes = db.execute("SELECT rowid, body FROM chunks WHERE rowid % 3 = 0").fetchall()
    weak = []
    for rowid, body in probes:
        question = body.split()[0] + " " + ask(f"Ask something that only this answers.\n{body}", "<words 7>")
        passages = "\n".join(text for _, text in retrieve(db, question))
        if ask(f"Do these passages answer '{question}'?\n{passages}", "<pick yes=3 no=1>") == "no":
            db.execute("UPDATE chunks SET context = context || ' ' || ? WHERE rowid = ?", (question, rowid))
            weak.append(rowid)

    counts = db.execute("SELECT manual, COUNT(*) FROM chunks GROUP BY manual").fetchall()
    notify("search-team", f"{product} indexed: {counts}")
    print(counts)
    print(f"{len(probes) - len(weak)} of {len(probes)} probes passed; enriched {weak}")


if __name__ == "__main__":
    main(sys.argv[1] if len(sys.argv) > 1 else "demo")
