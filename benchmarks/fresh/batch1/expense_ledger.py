"""Load receipts into SQLite, categorise them, and query the employees who are over budget."""

import re
import sqlite3
import sys
from contextlib import closing

from agent_tools import ask, crunch, notify, read_file

month = sys.argv[1] if len(sys.argv) > 1 else "demo"
STAFF = ["amara", "ben", "chen", "dita", "emil"]
TOTAL = re.compile(r"total: (\d+)\.(\d\d)")
LIMIT_CENTS = 50_000

with closing(sqlite3.connect(":memory:")) as db:
    db.row_factory = sqlite3.Row
    db.execute("create table receipt (id integer primary key, who, body, digest, cents, category)")

    for who in STAFF:
        for n in range(3):
            body = read_file(f"{month}/receipts/{who}-{n}.txt")
            digest = crunch(body, 0.3)
            line = ask(f"Read off the total.\n{body}", "total: <pick 1=5 2=3 ?=1><int 10 99>.<int 10 99>")
            try:
                whole, fraction = TOTAL.search(line).groups()
            except AttributeError:
                print(f"unreadable: {who}-{n}")
                continue
            db.execute(
                "insert into receipt (who, body, digest, cents) values (?, ?, ?, ?)",
                (who, body, digest, int(whole + fraction)),
            )
    db.commit()

    with db:
        for row in db.execute("select id, body from receipt order by id").fetchall():
            category = ask(f"Expense category?\n{row['body']}", "<pick travel=5 meals=3 equipment=2>")
            db.execute("update receipt set category = ? where id = ?", (category, row["id"]))

    over = "select who, sum(cents) c, group_concat(category) k from receipt group by who having c > ? order by who"
    for row in db.execute(over, (LIMIT_CENTS,)):
        notify(row["who"], ask(f"Ask {row['who']} to justify {row['c'] / 100:.2f} on {row['k']}", "<words 25>"))
        print("over budget:", row["who"], row["c"])

    for row in db.execute("select category, count(*), sum(cents) from receipt group by 1 order by 1"):
        print(*row)
