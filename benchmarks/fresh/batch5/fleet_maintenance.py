"""Turn drivers' defect reports into work orders, reserving parts from the workshop's stock."""

import csv
import json
import re
import sqlite3
import sys
import tempfile
from pathlib import Path

from agent_tools import ask, notify, read_file, search

STOCK = {"brakes": 3, "tyre": 4, "battery": 1, "wipers": 2}
DEFECT = '<pick Sure: Result:> {"part": "<pick brakes tyre battery wipers>", "urgency": <pick 1=2 2=2 3=2 high=1>}'


def parse(text):
    try:
        return json.loads(text[text.index("{") :])
    except ValueError:
        part = re.search(r'"part": "(\w+)"', text)
        return {"part": part.group(1) if part else "unknown", "urgency": 3}


def plan(conn, depot):
    for van in range(40, 56):
        report = read_file(f"{depot}/defects/van{van}.txt")
        defect = parse(ask(f"Which part has failed, and how urgent is it (1-3)?\n{report}", DEFECT))
        if defect["urgency"] == 1:
            continue
        with conn:
            taken = conn.execute("UPDATE stock SET n = n - 1 WHERE part = ? AND n > 0", (defect["part"],)).rowcount
            if taken:
                status, note = "booked", ask(f"Write a job card for {defect['part']}.\n{report}", "<words 15>")
            else:
                offers = search(f"buy {defect['part']} for van{van} near {depot}", k=3)
                status, note = "waiting", ask(f"Pick a supplier and draft an order.\n{offers}", "<words 15>")
            conn.execute("INSERT INTO jobs VALUES (?, ?, ?, ?)", (van, defect["part"], status, note))
        notify("workshop" if taken else "purchasing", f"van{van}: {note}")


def main():
    depot = sys.argv[1] if len(sys.argv) > 1 else "demo"
    with tempfile.TemporaryDirectory() as tmp:
        conn = sqlite3.connect(Path(tmp) / "workshop.db")
        conn.executescript("CREATE TABLE stock (part, n); CREATE TABLE jobs (van, part, status, note);")
        conn.executemany("INSERT INTO stock VALUES (?, ?)", STOCK.items())
        conn.commit()
        plan(conn, depot)

        export = Path(tmp) / "jobs.csv"
        with export.open("w", newline="") as handle:
            csv.writer(handle).writerows(conn.execute("SELECT van, part, status FROM jobs ORDER BY status, van"))
        left = dict(conn.execute("SELECT part, n FROM stock"))
        conn.close()
        table = export.read_text()
    print(table + f"left in stock: {left}")
    print(ask(f"Brief the fleet manager.\n{table}\nStock: {left}", "<words 12>"))


if __name__ == "__main__":
    main()
