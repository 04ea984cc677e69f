"""A harmless resume parks if the SQLite transaction that was open at the kill has an upsert that updated its row.

Severity: other promise (a needless park, whose reason is untrue)
Trigger: a kill during a model call, on any Python. An earlier, committed statement had inserted a row. An insert into a WITHOUT ROWID
    table does the same (--without-rowid). The control uses a plain UPDATE.
Cause: script/files/databases/statements.py, where the open transaction is redone: it requires an equal `lastrowid` after each INSERT.
    SQLite leaves that number alone if no rowid was made, so it is the earlier insert's in the run, and 0 in the resume.
Fix: compare `lastrowid` only if the statement changed it.
Needs: nothing more.
"""

import sys

from common import BIN, CONTROL, World, main, plain_then_resumed

COUNT = "insert into tally values ('calls', 1) on conflict do update set n = n + 1"
if "--without-rowid" in sys.argv:
    COUNT = "insert into seen select count(*) from seen"
SCRIPT = f"""
    import sqlite3
    from tools import ask, notify

    db = sqlite3.connect("notes.db")
    db.execute("create table tally (name primary key, n)")
    db.execute("create table seen (number primary key) without rowid")
    db.execute("insert into tally values ('calls', 0)")
    db.commit()
    for topic in "a", "b", "gate", "d":
        db.execute("{"update tally set n = n + 1" if CONTROL else COUNT}")
        notify(topic)
        ask(topic)
        db.commit()
    print(db.execute("select * from tally").fetchall())
"""


def check():
    with World() as world:
        plain, resumed = plain_then_resumed(world, BIN, SCRIPT)
        said = resumed.stderr.partition("lookahead: ")[2][:160]
        return (resumed.returncode, resumed.stdout) == (0, plain.stdout), plain.stdout.strip(), f"{resumed.stdout.strip()!r}, exit {resumed.returncode} {said!r}"


main(check)
