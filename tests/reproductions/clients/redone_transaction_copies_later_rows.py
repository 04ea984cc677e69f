"""A PostgreSQL transaction that a resume makes again copies rows as the script changed them later, so the old values are lost with no park.

Severity: lost data
Trigger: an open transaction saves a table's rows with a `do` block. A second connection of the script then commits an update to
    that table, and the run is killed in a model call before the first one commits. `create table b as table t` does the same.
Cause: script/boundary/drivers/sql.py. `_keep` blocks the redo only if `_READS_UNSEEN` matches the bare text, which needs
    `select ... from`, and a `do` block's body is blanked. `_check_unseen_reads` then looks at `tables - use.names`, and so leaves
    out just the tables that the block names. The row count is the same, so the redo passes.
Fix: judge by the catalog's tables of the statement, not by a pattern. The same check sees only this driver's own commits
    (`_COMMITTED`), so a procedure or a cursor on the server also misses a later write by a command, a request or another driver.
Needs: PostgreSQL, psycopg
"""

from common import PARKED, main


def check(lab):
    db = lab.postgres()
    db.execute("create table prices(sku text, price int); create table old_prices(like prices)")
    db.execute("insert into prices values ('a', 10), ('b', 20)")
    lab.write("""
        import psycopg

        history = psycopg.connect(os.environ["DSN"])
        shop = psycopg.connect(os.environ["DSN"], autocommit=True)
        history.execute('''do $$ begin
            if not exists (select from old_prices) then insert into old_prices select * from prices; end if;
        end $$''')
        shop.execute("update prices set price = 99")
        ask("Write a note about the new prices.")
        history.commit()
    """)
    code, _ = lab.crash_and_resume()
    rows = db.execute("select * from old_prices order by sku").fetchall()
    wanted = [("a", 10), ("b", 20)]
    is_right = (code, rows) in ((0, wanted), (PARKED, []))
    return is_right, f"expected old_prices {wanted}, or a park; got exit {code} and {rows}"


main(check)
