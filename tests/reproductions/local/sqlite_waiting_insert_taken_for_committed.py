"""A resume leaves out an INSERT that never ran, since another process had committed while it waited for the lock. Exit 0.

Severity: lost data, with one ordinary fault.
Trigger: a statement outside a transaction (`isolation_level=None`, as in Django, peewee and sqlite-utils, or any DDL) on a database that others
    write too, and a kill while it waits. In the control the other writer rolls back.
Cause: files/databases/statements.py, `_was_committed`: "The run had the write lock, so a change from before the crash is its own".
    That holds for a COMMIT. A statement that is its own transaction has no lock when its intent is noted.
Fix: let only a run that held the lock take a change for its own.
"""

import sqlite3
from common import *

lab = Lab("""
import sqlite3
db = sqlite3.connect("d.db", isolation_level=None, timeout=60)
db.execute("insert into t values (?)", [ask("mine")])
print("saved", ask("end"))
""")
other = sqlite3.connect(lab.folder / "d.db", isolation_level=None, check_same_thread=False)
other.execute("create table t (x)")


def other_writer():
    time.sleep(1.5)
    for sql in "insert into t values ('theirs')", "rollback" if CONTROL else "commit", "begin immediate":
        other.execute(sql)
    time.sleep(0.3), os.killpg(lab.child.pid, signal.SIGKILL)


lab.on_prompt = lambda prompt: (
    prompt == "mine" and (other.execute("begin immediate"), threading.Thread(target=other_writer).start())
)
need((first := lab.run()).code == -9, first)
other.execute("rollback")
print(second := lab.run(), rows := other.execute("select x from t").fetchall())
sys.exit(int(second.code != 75 and rows.count(("mine",)) != 1))
