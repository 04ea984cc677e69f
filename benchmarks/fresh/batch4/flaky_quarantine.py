"""Rerun suspicious tests, diagnose the flaky ones and quarantine those that a patch does not settle."""

import argparse
import logging
import statistics
import sys

from agent_tools import ask, notify, read_file, sandbox, write_file

log = logging.getLogger("flaky")
TESTS = "login upload checkout webhook_retry pagination timezone rate_limit csv_export session_expiry".split()


def pass_rate(repo, test, seeds):
    runs = [sandbox(f"pytest {repo}/tests/test_{test}.py -p randomly --randomly-seed={seed}") for seed in seeds]
    failures = [run["stdout"] for run in runs if run["exit_code"]]
    return 1 - len(failures) / len(runs), failures


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("repo", nargs="?", default="demo")
    parser.add_argument("--reruns", type=int, default=3)
    parser.add_argument("--dry-run", action="store_true")
    args = parser.parse_args()
    logging.basicConfig(stream=sys.stdout, level=logging.INFO, format="%(levelname)s %(message)s")

    rates, quarantined = {}, []
    for test in TESTS:
        rates[test], failures = pass_rate(args.repo, test, range(args.reruns))
        if not failures:
            log.info("%s is stable", test)
            continue
        path = f"{args.repo}/tests/test_{test}.py"
        source = read_file(path)
        cause = ask(f"Why is this flaky?\n{source}\n" + "\n".join(failures), "<pick timing=4 ordering=3 network=2>")
        log.warning("%s passes %.0f%% of runs: %s", test, 100 * rates[test], cause)
        if args.dry_run:
            continue
        if cause != "network":
            write_file(path, ask(f"Remove the dependence on {cause}.\n{source}", "<lines 6 10>"))
            after, _ = pass_rate(args.repo, test, [100, 101])
            if after == 1:
                log.info("%s fixed", test)
                continue
            write_file(path, source)
        quarantined.append(test)
        notify("test-health", ask(f"Write a ticket for {test} ({cause}).\n{failures[0]}", "<words 25>"))

    write_file(f"{args.repo}/quarantine.txt", "\n".join(quarantined))
    log.info("mean pass rate %.2f; quarantined: %s", statistics.fmean(rates.values()), quarantined or "none")
    return 0


if __name__ == "__main__":
    sys.exit(main())
