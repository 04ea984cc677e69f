"""What recording adds to a driver's call, in ms: `python benchmarks/drivers.py [REPEATS]`, with the `test` extra."""

import json
import os
import statistics
import subprocess
import sys
from pathlib import Path

from lookahead.bench.scratch import scratch_folder

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))

from support.servers import redis_server

from lookahead.chaos import database

SCRIPT = """
import json, os, time, psycopg, redis
db, open_db = psycopg.connect(os.environ["DSN"], autocommit=True), psycopg.connect(os.environ["DSN"])
cache = redis.Redis("127.0.0.1", int(os.environ["PORT"]))
db.execute("create table if not exists t (n int)")
cases = {
    "select, one row": (500, lambda: db.execute("select %s", [1]).fetchone()),
    "select, 100,000 rows": (3, lambda: db.execute("select n, n::text from generate_series(1, 100000) n").fetchall()),
    "insert in a transaction": (500, lambda: open_db.execute("insert into t values (%s)", [1])),
    "insert, autocommit": (500, lambda: db.execute("insert into t values (%s)", [1])),
    "redis get": (500, lambda: cache.get("a")),
    "redis set": (500, lambda: cache.set("a", 1)),
}
took = {}
for name, (count, call) in cases.items():
    began = time.perf_counter()
    for _ in range(count):
        call()
    took[name] = (time.perf_counter() - began) * 1000 / count
print(json.dumps(took))
"""

with scratch_folder() as folder, database.serving("127.0.0.1") as dsn, redis_server(folder) as cache:
    (script := Path(folder, "script.py")).write_text(SCRIPT)
    env = os.environ | {"DSN": dsn, "PORT": str(cache.port), "LOOKAHEAD_STATE": f"{folder}/state"}
    ways = {"python": [], "lookahead": ["-m", "lookahead", "run"]}
    runs = {way: [] for way in ways}
    for _ in range(int(sys.argv[1]) if sys.argv[1:] else 5):
        for way, command in ways.items():
            runs[way].append(json.loads(subprocess.check_output([sys.executable, *command, script], env=env)))
    for case in runs["python"][0]:
        print(f"{case:26}", *(f"{way} {statistics.median(run[case] for run in runs[way]):7.2f}  " for way in ways))
