"""After a resume, `last_insert_id()` inside a MySQL procedure gives 0, so a child row is committed under the wrong parent with no park.

Severity: wrong answer
Trigger: the script inserts a row and commits, is killed in a model call, and after the resume calls a stored procedure that uses
    `last_insert_id()`.
Cause: script/boundary/drivers/sql.py, `_before_live` calls `look_back` only if `statement.looks_back`, which
    `statements._LOOKS_BACK` finds in the statement's own text. `catalog.Use` follows procedures, functions and triggers, but has no
    such flag, and new statements are never followed there.
Fix: give `catalog.Use` a `looks_back` flag, and check the reach of each live statement while `forgotten` is set. In PostgreSQL,
    `currval` in a column's default has the same gap: the resume dies with ObjectNotInPrerequisiteState instead of parking.
Needs: MariaDB, PyMySQL
"""

from common import PARKED, main


def check(lab):
    sql = lab.mariadb()
    sql("create table tickets(id int auto_increment primary key, title text) auto_increment = 41")
    sql("create table notes(ticket int, note text)")
    sql("create procedure add_note(words text) insert into notes values (last_insert_id(), words)")
    lab.write("""
        import pymysql

        db = pymysql.connect(host="127.0.0.1", port=int(os.environ["DB_PORT"]), user="root", database="shop")
        cursor = db.cursor()
        cursor.execute("insert into tickets(title) values ('printer')")
        db.commit()
        cursor.execute("call add_note(%s)", [ask("Sum up the ticket.")])
        db.commit()
    """)
    code, _ = lab.crash_and_resume()
    rows, wanted = sql("select * from notes"), [(41, "fine")]
    return (code, rows) in ((0, wanted), (PARKED, [])), f"expected notes {wanted}, or a park; got exit {code} and {rows}"


main(check)
