"""Not a regression. After a move, a closed SQLite file in the run's folder has other bytes, so a checksum fails, silently.

Trigger: the script makes a database and closes it; a command adds rows and notes its sha256; the runner is killed;
a later command checks the sum. Promise: PY1.
Cause: Saver.databases keeps every path that the script ever connected to. So the file is saved as an image without
its counters, and put back through SQLite's backup, which writes other counters into the header.
Fix: in Saver._fold_databases, use an image only while the inode is in `opened.all`. Else save the plain bytes.
(It should also end the false "was not saved: at most 16 GiB" park when a command overwrites such a file with other data.)
"""
from moves import *

SOURCE = r'''
d = sqlite3.connect("d"); d.execute("create table t(n)"); d.close()
Path("load.py").write_text("import sqlite3\nd = sqlite3.connect('d', isolation_level=None)\nfor i in range(5): d.execute('insert into t values(1)')")
sh(sys.executable + " load.py; sha256sum d > sums")
''' + "move(1)" * (not CONTROL) + '\nsay("sha256sum -c sums")'


def check(folder):
    wanted, got = compare(folder, {"r": SOURCE})["r"]
    return wanted[:2] != got[:2], f"Python gave {wanted[:2]}, the cluster {got}"


main(check)
