"""A CPU-bound loop that checks a deadline, or logs, for each row. Arguments: which, and the number of rows."""

import json
import logging
import sys
import time

logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
logs, rows = sys.argv[1] == "log", int(sys.argv[2])
terms = 3000 if logs else 100  # Nobody logs a row that takes less time than its line of the log.
deadline, total = time.monotonic() + 3600, 0
for number in range(rows):
    row = json.loads(f'{{"number": {number}, "weight": {number % 7}}}')
    total += sum(row["weight"] * term for term in range(terms))
    if logs:
        logging.info("row %d: %d", number, total)
    elif time.monotonic() > deadline:
        break
print(total)
