"""Nightly drift check: explain each drifted stack, and propose a patch where the change should be kept."""

import argparse
import logging
import shlex
import sys
from contextlib import contextmanager
from graphlib import TopologicalSorter

import agent_tools as tools

log = logging.getLogger("drift")

STACKS = {
    "network": [],
    "iam": [],
    "dns": [],
    "postgres": ["network"],
    "cluster": ["network", "iam"],
    "cdn": ["dns"],
    "monitoring": ["cluster"],
    "backups": ["postgres", "iam"],
}
ENVIRONMENTS = ("staging", "prod-eu", "prod-us")


class PatchRejected(Exception):
    pass


def terraform(folder, *args):
    return tools.sandbox(shlex.join(["terraform", f"-chdir={folder}", *args]))


@contextmanager
def restored_on_error(path):
    original = tools.read_file(path)
    try:
        yield original
    except PatchRejected:
        tools.write_file(path, original)
        raise


def adopt(folder, diff):
    path = f"{folder}/main.tf"
    with restored_on_error(path) as source:
        complaint = ""
        for attempt in (1, 2):
            patched = tools.ask(f"Change this HCL to match the live state.\n{source}\nDrift: {diff}\n{complaint}")
            tools.write_file(path, patched)
            check = terraform(folder, "validate")
            if check["exit_code"] == 0:
                return attempt
            complaint = f"Your last version failed validation: {check['stdout']}"
        raise PatchRejected(complaint)


def check_stack(folder, upstream):
    plan = terraform(folder, "plan", "-refresh-only", "-detailed-exitcode")
    if not plan["exit_code"]:
        return "clean"
    events = tools.search(f"audit trail {folder} {plan['stdout'][:60]}", k=3)
    trail = "\n".join(event["snippet"] for event in events)
    action, why = tools.ask(
        f"Drift in {folder}: {plan['stdout']}\nAudit trail:\n{trail}\nDrifted dependencies: {upstream or 'none'}\n"
        "Should we adopt it in code, revert it, or ignore it as provider noise?",
        "<pick adopt=5 revert=3 ignore=2> <words 15>",
    ).split(" ", 1)
    if action == "adopt":
        log.info("%s: patch valid on attempt %d", folder, adopt(folder, plan["stdout"]))
    elif action == "revert":
        tools.notify("infra-oncall", f"{folder} needs a revert: {why}")
    return action


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("account", nargs="?", default="platform")
    account = parser.parse_args().account
    logging.basicConfig(stream=sys.stdout, level=logging.INFO, format="%(levelname)-7s %(message)s")

    order = list(TopologicalSorter(STACKS).static_order())
    report = []
    for env in ENVIRONMENTS:
        drifted = {}
        for stack in order:
            folder = f"{account}/{env}/{stack}"
            try:
                outcome = check_stack(folder, [name for name in STACKS[stack] if name in drifted])
            except PatchRejected as error:
                log.warning("%s: %s", folder, error)
                outcome = "manual"
            log.info("%s: %s", folder, outcome)
            if outcome not in ("clean", "ignore"):
                drifted[stack] = outcome
        if drifted:
            report.append(f"{env}: " + tools.ask(f"Summarise {account}/{env} drift: {drifted}", "<words 20>"))

    digest = "\n".join(report) or "No drift."
    tools.notify("infra", digest)
    print(digest)
    return 0


if __name__ == "__main__":
    sys.exit(main())
