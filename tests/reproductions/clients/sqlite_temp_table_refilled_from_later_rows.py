"""A resume refills a temporary SQLite table from the file as it is now, so the script deletes a row that it never saw, with no park.

Severity: lost data
Trigger: the script copies its batch into a temporary table, and is killed in a model call. Meanwhile another program adds a row.
    After the resume, the script deletes the rows of its batch.
Cause: script/files/databases/statements.py, `_is_private` lets `_redo_private` run `create temp table ... as select` again if
    `Database.require_unchanged` passes, and that counts only the script's own later commits (`commits_left`). Commits by another
    program, or by the script's own commands, are not looked for.
Fix: note the file's state, or a digest of the table, when a temporary table is filled from the file, and park if it differs. The
    other callers of `require_unchanged` (a copy or rows that were not saved, `blobopen`) trust it in the same way.
Needs: nothing
"""

import sqlite3
from contextlib import closing

from common import PARKED, main


def check(lab):
    def sql(text):
        with closing(sqlite3.connect(lab.work / "mail.db")) as db, db:
            return db.execute(text).fetchall()

    sql("create table inbox(id integer primary key, body)")
    sql("insert into inbox values (1, 'first')")
    lab.write("""
        import sqlite3

        db = sqlite3.connect("mail.db")
        db.execute("create temp table batch as select * from inbox")
        for number, body in db.execute("select * from batch").fetchall():
            print("answered", number, ask(body))
        db.execute("delete from inbox where id in (select id from batch)")
        db.commit()
    """)
    code, out = lab.crash_and_resume(meanwhile=lambda: sql("insert into inbox values (2, 'second')"))
    left = [number for (number,) in sql("select id from inbox")]
    is_right = (code, left) in ((0, [2]), (PARKED, [1, 2]))
    return is_right, f"expected mail 2 to stay in the inbox, or a park; got exit {code}, output {out!r} and inbox {left}"


main(check)
