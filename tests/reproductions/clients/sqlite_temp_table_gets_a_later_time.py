"""A resume refills a temporary SQLite table with the present time, so a sweep by that time deletes the run's own rows, with no park.

Severity: lost data
Trigger: the script keeps `datetime('now')` in a temporary table of a database in a file, commits a row, and is killed in a model
    call. After the resume it deletes the rows that are older than that time.
Cause: script/files/databases/statements.py, `_redo_private` runs such statements again and checks only `uses_chance(sql)`. It neither
    sets the clock back, as `go_live` does, nor looks at the table's defaults.
Fix: set the clock to the statement's noted time, or park. A `default current_timestamp` in a database that is attached as
    `:memory:` changes in the same way.
Needs: nothing
"""

import sqlite3
import time

from common import PARKED, main


def check(lab):
    db = sqlite3.connect(lab.work / "site.db")
    db.executescript("create table pages(name, seen); insert into pages values ('gone', '2020-01-01')")
    lab.write("""
        import sqlite3

        db = sqlite3.connect("site.db")
        db.execute("create temp table crawl as select datetime('now') as began")
        db.execute("insert into pages values ('home', datetime('now'))")
        db.commit()
        db.execute("insert into pages values (?, datetime('now'))", [ask("Which page comes next?")])
        db.execute("delete from pages where seen < (select began from crawl)")
        db.commit()
    """)
    code, _ = lab.crash_and_resume(meanwhile=lambda: time.sleep(1))
    names = sorted(name for (name,) in db.execute("select name from pages"))
    is_right = (code, names) in ((0, ["fine", "home"]), (PARKED, ["gone", "home"]))
    return is_right, f"expected pages ['fine', 'home'], or a park; got exit {code} and {names}"


main(check)
