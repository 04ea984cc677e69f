"""A resume keeps the `now()` that the script read, but stamps its rows with a later one, so a sweep deletes the fresh rows with no park.

Severity: lost data
Trigger: one PostgreSQL transaction reads `now()`, inserts rows whose column has `default now()`, and at its end deletes the rows with
    any other time. The run is killed in a model call in between.
Cause: script/boundary/drivers/sql.py, `_may_differ` and the `_lost_time` check of `_before_live` look for `now` only in the later
    statements' own words. They miss a column's default, which catalog.py does not read, and a trigger, which it does.
Fix: park whenever a redone read of `now()` differs and the transaction writes at all, before or after the crash. A later query
    such as `where seen = now()` is let through too, and finds none of the rows that hold the first time.
Needs: PostgreSQL, psycopg
"""

from common import PARKED, main


def check(lab):
    db = lab.postgres()
    db.execute("create table summaries(page text, summary text, built timestamptz default now())")
    db.execute("insert into summaries values ('home', 'stale')")
    lab.write("""
        import psycopg

        with psycopg.connect(os.environ["DSN"]) as db:
            [this_build] = db.execute("select now()").fetchone()
            db.execute("insert into summaries(page, summary) values ('index', 'all pages')")
            db.execute("insert into summaries(page, summary) values ('home', %s)", [ask("Sum up the home page.")])
            db.execute("delete from summaries where built <> %s", [this_build])
    """)
    code, _ = lab.crash_and_resume()
    rows = db.execute("select page, summary from summaries order by page").fetchall()
    wanted = [("home", "fine"), ("index", "all pages")]
    is_right = (code, rows) in ((0, wanted), (PARKED, [("home", "stale")]))
    return is_right, f"expected summaries {wanted}, or a park; got exit {code} and {rows}"


main(check)
