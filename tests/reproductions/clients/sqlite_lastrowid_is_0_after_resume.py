"""After a resume, a SQLite cursor's `lastrowid` turns to 0 at its next UPDATE or SELECT, so rows are committed under id 0 with no park.

Severity: wrong answer
Trigger: the script inserts a row and commits, is killed in a model call, and then uses `cursor.lastrowid` in two statements. Python
    documents that only an INSERT or REPLACE changes it.
Cause: script/files/databases/cursors.py, `Cursor.lastrowid` gives the real cursor's value after a live statement, and sqlite3 reads
    that from the connection, which has inserted nothing. statements.py, `_restore_last_row` puts the connection's value back only if
    the statement's own text has `last_insert_rowid`.
Fix: restore the connection's last row id whenever it goes live. That also mends `last_insert_rowid()` in a column's default,
    and `lastrowid` after an `insert or ignore` that inserted nothing, which give 0 too.
Needs: nothing
"""

import sqlite3

from common import PARKED, main


def check(lab):
    db = sqlite3.connect(lab.work / "desk.db")
    db.executescript("create table tickets(id integer primary key, title, summary); create table events(ticket, what)")
    lab.write("""
        import sqlite3

        db = sqlite3.connect("desk.db")
        cursor = db.cursor()
        cursor.execute("insert into tickets(title) values ('printer')")
        db.commit()
        summary = ask("Sum up the ticket.")
        cursor.execute("update tickets set summary = ? where id = ?", (summary, cursor.lastrowid))
        cursor.execute("insert into events values (?, 'summed up')", (cursor.lastrowid,))
        db.commit()
    """)
    code, _ = lab.crash_and_resume()
    rows, wanted = db.execute("select * from events").fetchall(), [(1, "summed up")]
    return (code, rows) in ((0, wanted), (PARKED, [])), f"expected events {wanted}, or a park; got exit {code} and {rows}"


main(check)
