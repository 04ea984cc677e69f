"""Has a released lookahead save a run's folder, and writes that store's backup to `RELEASE-folder.backup` here.

/path/to/that/release/bin/python tests/cluster/released/make_folder.py RELEASE
"""

import os
import sys
import tempfile
import time
from pathlib import Path

from lookahead import Client
from lookahead.cluster import control, layout
from lookahead.cluster.backup import backup
from lookahead.core.config import load

SECRET = "the-secret-of-the-stored-cluster"
SCRIPT = """
import os, time
from lookahead import tool

os.system("mkdir a; echo one > a/small; head -c 600000 /dev/zero > a/large; ln a/small hard; ln -s b soft; touch gone")
os.system("mv a b; rm gone; echo two >> hard; chmod 700 b/large")
tool(prefetch=True)(os.getpid)()
print("saved", flush=True)
time.sleep(float(os.environ.get("HOLD", 0)))
os.system("echo three >> hard; cat soft/small; stat -c '%a %s' b/large; ls; seq 200000 > b/new")
"""

with tempfile.TemporaryDirectory() as top:
    os.chmod(top, 0o711)
    os.environ["HOLD"] = "1000"
    made = layout.create(Path(top, "cluster"), runners=1, gateways=1)
    Path(made.path).write_text(Path(made.path).read_text().replace(made.secret, SECRET))
    cluster = load(made.path)
    try:
        control.up(cluster)
        (script := Path(top, "work/script.py")).parent.mkdir()
        script.write_text(SCRIPT)
        (client := Client(cluster.path)).submit(script, run_id="folder")
        while b"saved" not in client.logs("folder")[0]:
            time.sleep(0.1)
        client.cancel("folder")
        client.wait("folder")
        control.stop(cluster, "runner1")
        backup(cluster, Path(__file__).with_name(f"{sys.argv[1]}-folder.backup"))
    finally:
        control.down(cluster, 0)
