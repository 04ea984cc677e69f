"""A run waits out a stall of the store with a shared SQLite database locked, so other runs die of "database is locked", half done.

Severity: wrong answer (exit code 1, and rows missing). Those runs count as finished, and cannot be resumed.
Trigger: four runs load rows into one database in a shared folder, in transactions of about 20 ms with no call inside. The store is paused for
    9 s, which is over sqlite3's default timeout of 5 s. The control has no pause.
Cause: a commit waits for the store (script/files/recorder.py, `save` and `make_sure`) before it is made, and so with the write lock held.
    The statement that takes the lock does not wait, so the other runs get to SQLite's busy handler, whose timeout nothing holds.
Fix: when a statement fails with SQLITE_BUSY, ask `stalls.time_owed`, and try again for that long. For the sake of outside programs, and
    runs at other gateways, also make that save before the transaction's first write.
Needs: root, iproute2, curl, lookahead[cluster]. About 50 s.
"""
import signal, sqlite3, time
from common import CONTROL, conclude

SCRIPT = '''
import sqlite3
db = sqlite3.connect(sys.argv[3])
for page in range(25):
    ask(f"{RUN} {page} ~0.5~")
    time.sleep(0.3)
    with db:
        db.executemany("INSERT INTO found VALUES (?)", [[RUN]] * 20000)
'''


def test(cluster):
    (db := sqlite3.connect(path := cluster.folder / "shared/found.db")).execute("CREATE TABLE found (run)")
    runs = [cluster.submit(f"r{n}", cluster.script("load", SCRIPT), path) for n in range(4)]
    [cluster.sender("model", run) for run in runs], time.sleep(3)
    stores = [] if CONTROL else [cluster.machines[name] for name in cluster.named("store")]
    [each.signal(signal.SIGSTOP) for each in stores], time.sleep(9), [each.signal(signal.SIGCONT) for each in stores]
    ends = [(result.code, result.stderr.decode().strip()[-18:]) for result in map(cluster.client.wait, runs)]
    [(rows,)] = db.execute("SELECT count(*) FROM found")
    return rows != 2_000_000 or any(code for code, _ in ends), f"expected four exits with 0 and 2000000 rows; got {ends} and {rows}"


conclude(test)
