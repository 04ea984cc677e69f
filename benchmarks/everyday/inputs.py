"""The files and databases that each run starts with, and what it leaves in them."""

import json
import os
import sqlite3
import subprocess
from contextlib import closing

import psycopg
import redis

HOST = "127.0.0.2"  # The databases, the search and the webhook are not at the model's host.
POSTGRES, REDIS = f"postgresql://postgres@{HOST}:25010", f"redis://{HOST}:25011"
PROBLEMS = "login,refunds,invoices,exports,the mobile app,passwords,shipping,my plan,the API,two-factor".split(",")
SERVICES = "billing search auth mail cart images".split()


def files(folder):
    folder.mkdir()
    with closing(sqlite3.connect(folder / "helpdesk.db")) as db, db:
        db.execute("CREATE TABLE tickets (id INTEGER PRIMARY KEY, customer, body, priority, draft)")
        rows = [(f"Customer {n}", f"I have trouble with {problem}.") for n, problem in enumerate(PROBLEMS)]
        db.executemany("INSERT INTO tickets (customer, body) VALUES (?, ?)", rows)
    inbox = [{"from": f"user{n}@example.com", "body": f"Help with {p}?"} for n, p in enumerate(PROBLEMS[:7])]
    (folder / "inbox.json").write_text(json.dumps(inbox))
    (folder / "en.json").write_text(json.dumps({p: f"Manage {p}" for p in PROBLEMS[:6]}))
    (folder / "logs").mkdir()
    alerts = "service,title,severity\n"
    for n, name in enumerate(SERVICES):
        alerts += f"{name},{name} is slow,{'warning' if n % 2 else 'critical'}\n"
        lines = [f"{'INFO' if i % 97 else 'ERROR'} {name} request {i}\n" for i in range(2000)]
        (folder / "logs" / f"{name}.txt").write_text("".join(lines))
    (folder / "alerts.csv").write_text(alerts)
    for n in range(2, 10):
        check = f'import sys\nfrom solution import scale\nif scale(1) != {n}:\n    sys.exit("Expected x times {n}")\n'
        (folder / "exercises" / f"ex{n}").mkdir(parents=True)
        (folder / "exercises" / f"ex{n}" / "check.py").write_text(check)
    repo = folder.parent / "repo"
    env = os.environ | dict.fromkeys(["GIT_AUTHOR_DATE", "GIT_COMMITTER_DATE"], "2026-01-01T00:00:00Z")
    git = ["git", "-C", repo, "-c", "user.name=Dev", "-c", "user.email=dev@example.com"]
    subprocess.run(["git", "init", "-qb", "main", repo], check=True)
    for n, problem in enumerate(PROBLEMS):
        (repo / f"part{n}.txt").write_text(f"{problem}\n" * 20)
        subprocess.run([*git, "add", "."], check=True)
        subprocess.run([*git, "commit", "-qm", f"Fix {problem}"], check=True, env=env)
    subprocess.run([*git, "bundle", "create", "-q", folder / "shop.bundle", "main"], check=True)


def databases(run, number):
    with psycopg.connect(f"{POSTGRES}/postgres", autocommit=True) as conn:
        conn.execute(f"CREATE DATABASE {run}")
    with psycopg.connect(f"{POSTGRES}/{run}") as conn:
        conn.execute("""
            CREATE TABLE notes (id serial PRIMARY KEY, subject text, body text, score int);
            CREATE TABLE leads AS SELECT n AS id, 'Company ' || n AS company FROM generate_series(1, 7) n;
            CREATE TABLE orders AS SELECT n AS id, 'region ' || n % 4 AS region, n * 37 % 500 AS amount
                FROM generate_series(1, 2000) n""")
    return {"DATABASE_URL": f"{POSTGRES}/{run}", "REDIS_URL": f"{REDIS}/{number}"}


def left_behind(folder, env):
    with psycopg.connect(env["DATABASE_URL"]) as conn:
        notes = conn.execute("SELECT * FROM notes ORDER BY id").fetchall()
    with redis.Redis.from_url(env["REDIS_URL"]) as memory:
        keys = {key: memory.get(key) for key in memory.scan_iter()}
    with closing(sqlite3.connect(folder / "helpdesk.db")) as db:
        tickets = list(db.iterdump())
    paths = [path for path in folder.rglob("*") if path.is_file() and path.name != "helpdesk.db"]
    written = {str(path.relative_to(folder)): path.read_bytes() for path in paths}
    return {"postgres": notes, "redis": keys, "sqlite": tickets, "files": written}
