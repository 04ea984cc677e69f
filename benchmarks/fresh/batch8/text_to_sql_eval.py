"""Score two text-to-SQL prompts by running what they produce against a small fixture database."""

import random
import re
import sqlite3
import sys
from collections import defaultdict

from agent_tools import ask

SCHEMA = "CREATE TABLE orders (id INTEGER PRIMARY KEY, region TEXT, total INTEGER, items INTEGER)"
AGGREGATES = {"sum of": "SUM", "largest": "MAX", "average": "AVG"}
REGIONS = ["north", "south", "east", "west"]
PROMPTS = {
    "bare": "{schema}\n\nWrite SQL for: {question}",
    "guided": "You are a careful analyst using SQLite.\n{schema}\nUse only these columns.\n\nQuestion: {question}",
}


def fixture():
    rng = random.Random(3)
    db = sqlite3.connect(":memory:")
    db.execute(SCHEMA)
    rows = [(rng.choice(REGIONS), rng.randint(5, 900), rng.randint(1, 12)) for _ in range(400)]
    db.executemany("INSERT INTO orders (region, total, items) VALUES (?, ?, ?)", rows)
    return db


def cases():
    for phrase, function in AGGREGATES.items():
        for region in REGIONS:
            for column in ("total", "items"):
                gold = f"SELECT {function}({column}) FROM orders WHERE region = '{region}'"
                shape = gold.replace(f"({column})", f"( <pick {column}=7 id=1 amount=2> )")
                yield f"What is the {phrase} {column} in the {region}?", gold, f"```sql\n{shape}\n```"


def solve(db, prompt, shape):
    """Returns the rows, or None, and the number of repairs used."""
    for repairs in range(3):
        sql = re.search(r"```sql\n(.*?)\n```", ask(prompt, shape), re.DOTALL)[1]
        try:
            return db.execute(sql).fetchall(), repairs
        except sqlite3.OperationalError as error:
            prompt = f"{prompt}\n\n{sql}\nfailed with: {error}. Fix it."
    return None, repairs


def main(run):
    db = fixture()
    stats = defaultdict(lambda: {"n": 0, "right": 0, "repairs": 0})
    for question, gold, shape in cases():
        expected = db.execute(gold).fetchall()
        for name, template in PROMPTS.items():
            rows, repairs = solve(db, f"-- {run}\n" + template.format(schema=SCHEMA, question=question), shape)
            stats[name]["n"] += 1
            stats[name]["right"] += rows == expected
            stats[name]["repairs"] += repairs
            if rows != expected:
                print(f"miss [{name}] {question}")
    for name, s in stats.items():
        print(f"{name:8} {s['right']}/{s['n']} right, {s['repairs']} repairs")


if __name__ == "__main__":
    main(sys.argv[1] if len(sys.argv) > 1 else "baseline")
