"""Try suggested indexes on the slowest queries, keeping those that pay for their disk space."""

import functools
import re
import statistics
import sys
import time
from dataclasses import dataclass

from agent_tools import ask, notify, read_file, sandbox, write_file

DATABASE = sys.argv[1] if len(sys.argv) > 1 else "demo"
timings = {}


def timed(function):
    @functools.wraps(function)
    def wrapper(*args, **kwargs):
        started = time.perf_counter()
        try:
            return function(*args, **kwargs)
        finally:
            timings.setdefault(function.__name__, []).append(time.perf_counter() - started)

    return wrapper


@dataclass
class Index:
    column: str
    megabytes: int
    speedup: float = 1.0


@timed
def explain(name, label):
    plan = sandbox(f"psql {DATABASE} -v run={label} -f explain/{name}.sql")["stdout"]
    reading = ask(f"What is the execution time in this plan of {name}?\n{plan}", "About <int 40 900> ms.")
    return plan, int(re.search(r"\d+", reading).group())


@timed
def tune(name, free):
    sql = read_file(f"{DATABASE}/slow/{name}.sql")
    plan, baseline = explain(name, "baseline")
    rejected = []
    while len(rejected) < 2:
        advice = ask(f"Suggest an index and its MB.\n{sql}\n{plan}\nNot: {rejected}", "<words 1>,<int 50 400>")
        column, size = advice.split(",")
        index = Index(column, int(size))
        if index.megabytes <= free and not sandbox(f"psql {DATABASE} -c 'CREATE INDEX ON t ({column})'")["exit_code"]:
            index.speedup = baseline / explain(name, column)[1]
            if index.speedup >= 1.3:
                return index
            sandbox(f"psql {DATABASE} -c 'DROP INDEX t_{column}_idx'")
        rejected.append(column)
    return None


def main():
    free, kept = 1200, {}
    for name in "orders_by_day cart_totals user_feed stock_levels refunds_due top_sellers audit_trail".split():
        if index := tune(name, free):
            kept[name] = index
            free -= index.megabytes
        print(name, f"{index.speedup:.1f}x on {index.column}" if index else "unchanged")
    write_file(f"{DATABASE}/indexes.sql", "\n".join(f"CREATE INDEX ON t ({i.column});" for i in kept.values()))
    notify("dba", ask(f"Explain these new indexes: {kept}"))
    gain = statistics.geometric_mean([index.speedup for index in kept.values()] or [1])
    print(f"{len(timings['explain'])} plans read, {gain:.2f}x typical gain, {free} MB free")


if __name__ == "__main__":
    main()
