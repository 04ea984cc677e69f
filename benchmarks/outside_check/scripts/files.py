import os
import sqlite3
from contextlib import closing
from pathlib import Path

from kit import LABEL, SHARED, SIZE, account, act, ask

with account(), closing(sqlite3.connect("rows.db")) as db:
    db.execute("create table rows (item, answer)")
    for item in range(SIZE):
        answer = ask(f"describe {item}")
        for path in ("log.txt", f"{SHARED}/{LABEL}.txt"):
            with open(path, "a") as file:
                print(item, answer, file=file)
        Path("state.new").write_text(answer)
        os.replace("state.new", "state.txt")
        db.execute("insert into rows values (?, ?)", (item, answer))
        db.commit()
    print(db.execute("select * from rows").fetchall(), act(log=Path("log.txt").read_text()))
