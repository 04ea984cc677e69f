"""A team's script stages rows in /tmp, and copies them into an attached shared database: a resume inserts them again.

Severity: repeated side effect.
Trigger: one connection has a database in /tmp or the home folder and another in a shared folder. Then the runner is lost.
    With the two the other way round, the rows of the one in /tmp are lost instead.
Cause: script/files/databases/connections.py, `_check_attached`, asks only `Zones.is_own`, by which /tmp and the shared
    folder are alike. But `first_attempt_on` finds /tmp to be a new disk, so replay runs all the statements again.
Fix: park unless each attached file has the same `first_attempt_on` as the main one, and note the disk of each. The same
    goes for a local and a network disk when a run of no team moves. `Zones.crosses` also goes by `is_own` alone.
Needs: lookahead[cluster], PostgreSQL, etcd, user namespaces.

The control leaves the runner alive.
"""

import os
import sqlite3

from common import Desk, main, open_folder, run_across_a_lost_runner

AGENT = """
    import sqlite3, sys, urllib.request

    url = sys.argv[1]
    name = urllib.request.urlopen(url + "/customer").read().decode()
    staging = sqlite3.connect("/tmp/staging.db")
    staging.execute("create table due (name, amount)")
    staging.execute("insert into due values (?, 100)", [name])
    staging.commit()
    staging.execute("attach 'LEDGER' as ledger")
    staging.execute("insert into ledger.charges select * from due")
    staging.commit()
    staging.close()
    print("thinking")
    urllib.request.urlopen(url + "/think").read()
"""


def check(folder):
    ledger = open_folder(folder / "shared") / "ledger.db"
    sqlite3.connect(ledger).execute("create table charges (name, amount)").connection.close()
    ledger.chmod(0o666)
    os.environ["LOOKAHEAD_SHARED_FOLDERS"] = str(ledger.parent)
    ended, _ = run_across_a_lost_runner(folder, AGENT.replace("LEDGER", str(ledger)), Desk(lambda *_: "Ada"))
    rows = sqlite3.connect(ledger).execute("select * from charges").fetchall()
    return rows != [("Ada", 100)], f"expected one charge; the run is {ended['state']}, and the ledger has {rows}"


main(check)
