"""From Python 3.12, a resume commits half of a SQLite transaction if the script called `commit()` inside it under `autocommit=True`.

Severity: lost data (exit 0: a transfer's debit is gone, and its credit is there)
Trigger: a kill during a model call. The connection has `autocommit=True`, the script opens a transaction with BEGIN, and a helper ends
    with `db.commit()` or uses `with db:`. In that mode those do nothing. If no write follows, the resume raises at COMMIT, and exits with 1.
    The control leaves out that `commit()`.
Cause: script/files/databases/connections.py, `Connection._end`, records each `commit()` and `rollback()` as the transaction's end
    (`is_open=False`), so replay leaves out the statements before it as committed.
Fix: under `autocommit=True`, let `_end` and `__exit__` do nothing. Run the SQLite tests in both new modes, on 3.12 or later.
Needs: Python 3.13 (see `other_python`), and pip.
"""

from common import CONTROL, PARKED, World, main, other_python, plain_then_resumed

SCRIPT = f"""
    import sqlite3
    from tools import ask, notify

    db = sqlite3.connect("ledger.db", autocommit=True)
    db.execute("create table accounts (name primary key, balance)")
    db.execute("insert into accounts values ('shop', 1000), ('customer', 0)")

    def add(name, amount):
        db.execute("update accounts set balance = balance + ? where name = ?", (amount, name))
        {"" if CONTROL else "db.commit()"}

    for claim in "first", "second", "gate", "fourth":
        db.execute("begin")
        add("shop", -100)
        db.execute("update accounts set balance = balance + 100 where name = 'customer'")
        notify("refunding " + claim)
        ask(claim)
        db.execute("commit")
    print(db.execute("select * from accounts").fetchall())
"""


def check():
    with World() as world:
        plain, resumed = plain_then_resumed(world, other_python("3.13", world), SCRIPT)
        is_right = (resumed.returncode, resumed.stdout) == (0, plain.stdout) or (resumed.returncode == PARKED and not CONTROL)
        return is_right, plain.stdout.strip(), f"{resumed.stdout.strip()}, exit {resumed.returncode}"


main(check)
