"""After a resume, a connection lacks what a failed `executescript` or `executemany` had done to it: foreign keys are off, temporary rows gone. Exit 0.

Severity: wrong data after one crash.
Trigger: `try: db.executescript(SCHEMA) except OperationalError: pass`, where SCHEMA begins with `pragma foreign_keys = on` and the tables exist.
    The control uses `if not exists`.
Cause: files/databases/statements.py, `leave_out`, redoes the private part only of statements with no error.
Fix: if a failed script or executemany has a private part, park before the connection's next new statement.
"""

from common import *

SCRIPT = f'''
import sqlite3, contextlib
for _ in range(2):
    db = sqlite3.connect("d.db")
    with contextlib.suppress(sqlite3.OperationalError):
        db.executescript("""pragma foreign_keys = on; create table {"if not exists" * CONTROL} p (id primary key);
                            create table if not exists k (p references p on delete cascade)""")
db.execute("insert into p values (1)"), db.execute("insert into k values (1)"), db.commit()
ask("stop")
db.execute("delete from p"), db.commit()
print(db.execute("select * from k").fetchall())
'''
(lab := Lab(SCRIPT)).stop_at("stop")
need((first := lab.run()).code == -9, first)
print(want := Lab(SCRIPT).python(), got := lab.run())
sys.exit(int(got.code != 75 and got.out != want.out))
