"""With `autocommit=False`, which Python advises from 3.12 on, a harmless resume parks if the script has ever used `executescript`.

Severity: other promise (a needless park, whose reason is untrue: it speaks of "a failed script")
Trigger: a kill during a model call, long after the schema's script was committed. A resume also parks if an insert was rolled back
    and the same key was then committed (--rollback). The control uses the older transaction mode.
Cause: script/files/databases/statements.py, `leave_out`, and cursors.py assume that `executescript` commits first, and is in a
    transaction afterwards only if it has a BEGIN. In this mode one is always open. The cause of the second park was not traced.
Fix: under `autocommit=False`, treat a script as statements of the open transaction.
Needs: Python 3.13 (see `other_python`), and pip.
"""

import sys

from common import CONTROL, World, main, other_python, plain_then_resumed

ROLLS_BACK = "--rollback" in sys.argv
SCRIPT = f"""
    import sqlite3
    from tools import ask, notify

    db = sqlite3.connect("notes.db"{"" if CONTROL else ", autocommit=False"})
    db.{"execute" if ROLLS_BACK else "executescript"}("create table notes (topic primary key, text);")
    db.commit()
    for topic in "a", "b", "gate", "d":
        if {ROLLS_BACK}:
            db.execute("insert into notes values (?, 'draft')", (topic,))
            db.rollback()
        db.execute("insert into notes values (?, ?)", (topic, ask(topic)))
        db.commit()
        notify(topic)
    print(db.execute("select * from notes").fetchall())
"""


def check():
    with World() as world:
        plain, resumed = plain_then_resumed(world, other_python("3.13", world), SCRIPT)
        said = resumed.stderr.partition("lookahead: ")[2][:220]
        return (resumed.returncode, resumed.stdout) == (0, plain.stdout), plain.stdout.strip(), f"{resumed.stdout.strip()!r}, exit {resumed.returncode} {said!r}"


main(check)
