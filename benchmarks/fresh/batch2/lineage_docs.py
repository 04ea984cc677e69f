"""Document warehouse tables in dependency order, each description drawing on those upstream."""

import logging
import sys
from collections import defaultdict, deque

from agent_tools import ask, read_file, write_file

logging.basicConfig(level=logging.INFO, format="%(name)s: %(message)s")
logging.getLogger("httpx").setLevel(logging.WARNING)
logger = logging.getLogger("lineage")

UPSTREAM = {
    "raw_orders": [],
    "raw_users": [],
    "raw_events": [],
    "raw_refunds": [],
    "raw_ads": [],
    "orders": ["raw_orders", "raw_refunds"],
    "users": ["raw_users"],
    "sessions": ["raw_events"],
    "campaigns": ["raw_ads"],
    "revenue": ["orders"],
    "retention": ["users", "sessions"],
    "attribution": ["campaigns", "sessions", "orders"],
    "board_pack": ["revenue", "retention", "attribution"],
}

project = sys.argv[1] if len(sys.argv) > 1 else "demo"
waiting = {table: len(parents) for table, parents in UPSTREAM.items()}
downstream = defaultdict(list)
for table, parents in UPSTREAM.items():
    for parent in parents:
        downstream[parent].append(table)

ready = deque(table for table, n in waiting.items() if n == 0)
docs, personal = {}, set()
while ready:
    table = ready.popleft()
    logger.info("documenting %s (%d queued)", table, len(ready))
    sql = read_file(f"{project}/models/{table}.sql")
    context = "".join(f"\n{parent}: {docs[parent]}" for parent in UPSTREAM[table])
    docs[table] = ask(f"Describe the table {table}.\n{sql}\nIts inputs:{context}", "<words 25>")
    if personal.intersection(UPSTREAM[table]) or ask(f"Any personal data?\n{sql}", "<pick no=4 yes=1>") == "yes":
        personal.add(table)
    write_file(f"{project}/docs/{table}.md", docs[table])
    for child in downstream[table]:
        waiting[child] -= 1
        if not waiting[child]:
            ready.append(child)

for table, text in docs.items():
    print(f"{table:12} {'PII' if table in personal else '   '} {text[:35]}")
