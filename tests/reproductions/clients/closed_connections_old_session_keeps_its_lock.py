"""After a runner is lost, the script's own dead session keeps a lock that the script has released by closing its connection.

Severity: wrong answer (all later items are skipped as "busy", exit 0). With a blocking lock it would be a hang.
Trigger: the script opens a connection for each item, takes `pg_try_advisory_lock`, asks a model, and closes the connection. Its runner
    falls silent during the model call, as at a power cut or a pause, so the server keeps the session.
Cause: replay catches up only at the first new step. By then the script has closed the replayed connection, and `Database.closed` in
    script/boundary/drivers/sql.py has forgotten its lock. The next connection has replayed nothing, so it never calls
    `_end_dead_sessions`.
Fix: end all earlier logins before a resumed attempt's first live statement on a server, whichever connection makes it.
Needs: lookahead[cluster], PostgreSQL, etcd
"""

import signal

from clusters import Cluster
from common import CONTROL, PARKED, main


def check(lab):
    lab.postgres()
    cluster = lab.enter_context(Cluster())
    script = cluster.script(f"""
        import psycopg, time

        for item in "abc":
            db = psycopg.connect("{lab.env["DSN"]}", autocommit=True)
            if db.execute("select pg_try_advisory_lock(1)").fetchone()[0]:
                print(ask(item))
            else:
                print("busy, skipped", item)
            db.close()
            time.sleep(0.3)
    """)
    if not CONTROL:
        cluster.signal_runner_at("run", "a", signal.SIGSTOP)
    got, wanted = cluster.submit(script, "run")[:2], (0, "answer to a\nanswer to b\nanswer to c\n")
    cluster.must_have_moved("run")
    return got == wanted or got[0] == PARKED, f"expected {wanted}, or a park; got {got}"


main(check)
