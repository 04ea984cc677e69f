"""A runner's SIGTERM makes a script's first SQL statement run twice: once in the live script, and once in the tryout. Nothing crashes.

Severity: repeated side effect
Trigger: a runner is drained (SIGTERM, `cluster restart`) while the script waits for a model, and the script's next step is its first
    SQL statement, in a transaction. It shows wherever a rollback does not undo that: an INSERT into a MyISAM or Aria table,
    `nextval`, `setval`, or a function that calls out. Otherwise it burns ids and takes locks beside the live script.
Cause: a statement in a transaction is no side effect, so script/replay/steps.py `go_live` only flushes its intent and does not wait.
    That very intent starts the tryout (gateway/runs/attempt.py `_begin_eviction` asks `_may_evict` before the entry has made the run
    rooted). The tryout comes to the same statement, and is held only by withholding `TrailKept`, for which it does not wait either.
Fix: a tryout (notes.LIVES) must stop itself in `go_live` and before `before_live`, as `is_trial` does. And begin no tryout at an entry
    that roots the run.
Needs: lookahead[cluster], PostgreSQL, etcd, MariaDB, PyMySQL
"""

import signal

from clusters import Cluster
from common import CONTROL, PARKED, HarnessError, main


def check(lab):
    sql = lab.mariadb()
    sql("create table notes(note text) engine = MyISAM")
    cluster = lab.enter_context(Cluster())
    script = cluster.script(f"""
        import pymysql

        db = pymysql.connect(host="127.0.0.1", port={lab.env["DB_PORT"]}, user="root", database="shop")
        note = ask("sum up")
        db.cursor().execute("insert into notes values (%s)", [note])
        db.commit()
    """)
    if not CONTROL:
        cluster.signal_runner_at("run", "sum up", signal.SIGTERM, then=2)
    got = cluster.submit(script, "run")
    if got.code not in (0, PARKED):
        raise HarnessError(got.err)
    rows = sql("select * from notes")
    return len(rows) == 1, f"expected one row; got exit {got.code} and {rows}"


main(check)
