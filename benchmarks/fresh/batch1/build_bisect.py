"""Bisect a range of builds for each failing benchmark, then explain the commit to blame."""

import sys
from collections import defaultdict
from contextlib import contextmanager

from agent_tools import ask, notify, read_file, sandbox, write_file

REPO = sys.argv[1] if len(sys.argv) > 1 else "demo"
BENCHMARKS = ("cold_start", "bulk_insert", "render_page")
GOOD, BAD = 2200, 2232


@contextmanager
def pinned(build):
    write_file(f"{REPO}/BUILD", str(build))
    try:
        yield
    finally:
        sandbox(f"make -C {REPO} clean-{build}")


def bisect(benchmark):
    low, high = GOOD, BAD
    while high - low > 1:
        middle = (low + high) // 2
        with pinned(middle):
            slow = sandbox(f"bench {REPO} {benchmark} --build {middle}")["exit_code"] != 0
        low, high = (low, middle) if slow else (middle, high)
    return high


def main():
    blamed = defaultdict(list)
    for benchmark in BENCHMARKS:
        blamed[bisect(benchmark)].append(benchmark)

    for build, benchmarks in sorted(blamed.items()):
        diff = read_file(f"{REPO}/diffs/{build}.patch")
        causes = [ask(f"How could this slow down {name}?\n{diff}", "<words 25>") for name in benchmarks]
        fix = ask("Propose one fix for:\n" + "\n".join(causes))
        notify("performance", f"build {build}: {fix}")
        print(build, benchmarks, fix[:60])


if __name__ == "__main__":
    main()
