"""A resume gives a MySQL session another value of a variable that `init_command` had computed, and commits rows with it. No park.

Severity: wrong answer
Trigger: `pymysql.connect(init_command="set @batch = uuid()")` (or `now()`), and a kill in a model call between two uses of it.
Cause: script/boundary/drivers/for_pymysql.py takes all of `connect` for a login, which `sql.log_in` makes again on each attempt.
    The statement in it is never classified, so one that writes would be repeated too.
Fix: record an `init_command` as a statement, unless it is a constant setting.
Needs: MariaDB, PyMySQL
"""

from common import PARKED, main


def check(lab):
    sql = lab.mariadb()
    sql("create table notes(batch text, note text)")
    lab.write("""
        import pymysql

        db = pymysql.connect(host="127.0.0.1", port=int(os.environ["DB_PORT"]), user="root", database="shop",
                             autocommit=True, init_command="set @batch = uuid()")
        db.cursor().execute("insert into notes values (@batch, 'first')")
        db.cursor().execute("insert into notes values (@batch, %s)", [ask("Write a note.")])
    """)
    code, _ = lab.crash_and_resume()
    batches = sql("select distinct batch from notes")
    return code in (0, PARKED) and len(batches) == 1, f"expected one batch; got exit {code} and {batches}"


main(check)
