"""The old script of a cut-off runner goes on making SQL statements that the record never gets, and the resumed run trips over them.

Severity: wrong answer (a job is skipped, exit 0). With --myisam, a repeated side effect.
Trigger: a runner is cut off from the gateways, but not from the database, while its script sleeps or computes. The script then claims
    a job with `for update skip locked`, and blocks at its next request. The run resumes elsewhere, finds that job locked by its own
    old script, and leaves it undone. With --myisam the statement is an INSERT that no rollback undoes, and the row is there twice.
Cause: a statement in a transaction counts as no side effect, so script/replay/steps.py `go_live` sends it before its intent is saved.
    The resume then takes it for a first try. drivers/sql.py ends dead sessions only in `_survey` and `_before_repeat`, which need a
    recorded statement on the same connection. `note_login` is not awaited either.
Fix: on a cluster, save the login before a session's first statement, and the intent before any statement that writes or locks. End all
    earlier logins at a resumed attempt's first live statement on a server, whatever its connection has replayed.
Needs: lookahead[cluster], PostgreSQL, etcd, psutil, nftables, root (it uses a network of its own); MariaDB and PyMySQL for --myisam
"""

import os
import subprocess
import sys
import threading
import tomllib

import psutil

from clusters import Cluster
from common import CONTROL, PARKED, main


def run(lab, text):
    cluster = lab.enter_context(Cluster())

    def cut():
        """Drop this runner's connection to the gateway, and any new one. The other runner keeps its own."""
        port = tomllib.loads(cluster.toml.read_text())["nodes"]["gateway1"]["channel_port"]
        runner = psutil.Process(cluster.nodes[cluster.runners_of("run")[-1]]["pid"])
        links = [one for process in (runner, *runner.children(True)) for one in process.net_connections()]
        own = ", ".join(str(one.laddr.port) for one in links if one.raddr and one.raddr.port == port)
        rules = f"tcp sport {{{own}}} drop; tcp dport {{{own}}} drop; tcp dport {port} tcp flags syn drop;"
        subprocess.run(["nft", f"table inet cut {{ chain lose {{ type filter hook input priority 0; {rules} }}; }}"], check=True)

    if not CONTROL:
        cluster.server.hooks["run", "plan"] = threading.Timer(1, cut).start
    got = cluster.submit(cluster.script(text), "run")
    cluster.must_have_moved("run")
    return got


def claims(lab):
    db = lab.postgres()
    db.execute("create table jobs as select id, null::text as answer from generate_series(1, 3) id")
    got = run(lab, f"""
        import psycopg, time

        db = psycopg.connect("{lab.env["DSN"]}")
        ask("plan")
        time.sleep(2.5)
        claim = "select id from jobs where answer is null order by id limit 1 for update skip locked"
        while job := db.execute(claim).fetchone():
            db.execute("update jobs set answer = %s where id = %s", (ask(job[0]), job[0]))
            db.commit()
        print("all jobs are done")
    """)
    left = db.execute("select id from jobs where answer is null").fetchall()
    return got.code == PARKED or (got.code, left) == (0, []), f"expected no job left, or a park; got {got[:2]} and left {left}"


def inserts(lab):
    sql = lab.mariadb()
    sql("create table notes(note text) engine = MyISAM")
    got = run(lab, f"""
        import pymysql, time

        db = pymysql.connect(host="127.0.0.1", port={lab.env["DB_PORT"]}, user="root", database="shop")
        note = ask("plan")
        time.sleep(2.5)
        db.cursor().execute("insert into notes values (%s)", [note])
        db.commit()
    """)
    rows = sql("select * from notes")
    return len(rows) == 1, f"expected one row; got exit {got.code} and {rows}"


if not os.environ.get("IS_IN_OWN_NETWORK"):
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], os.environ | {"IS_IN_OWN_NETWORK": "1"})
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
main(inserts if "--myisam" in sys.argv else claims)
