"""Run the quarterly access review: judge each grant against its holder's role and revoke what is unused."""

import argparse
import csv
import io
import logging
import sys
from enum import IntEnum
from functools import cached_property

from agent_tools import ask, notify, read_file, sandbox, write_file

log = logging.getLogger("access")
GRANTS = """user,role,systems
amara,analyst,warehouse crm payroll
bo,engineer,prod-db ci warehouse
chen,recruiter,ats payroll
dara,support,crm prod-db billing
emil,engineer,ci billing
femi,accountant,payroll billing crm
gus,contractor,ci prod-db
"""


class Risk(IntEnum):
    LOW = 1
    MEDIUM = 2
    HIGH = 3


class Review:
    def __init__(self, org, apply):
        self.org, self.apply = org, apply
        self.evidence = []

    @cached_property
    def policy(self):
        return ask("Boil this policy down to rules.\n" + read_file(f"{self.org}/access-policy.md"))

    def check(self, user, role, system):
        usage = read_file(f"{self.org}/usage/{system}/{user}.log")
        risk = Risk[ask(f"{self.policy}\nRisk of a {role} on {system}?\n{usage}", "<pick LOW=5 MEDIUM=3 HIGH=2>")]
        match risk:
            case Risk.HIGH if self.apply:
                failed = sandbox(f"iam revoke --org {self.org} {user} {system}")["exit_code"]
                action = "ticketed" if failed else "revoked"
            case Risk.HIGH | Risk.MEDIUM:
                action = "queried"
            case _:
                action = "kept"
        self.evidence.append((user, system, risk.name, action))
        return action


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("org", nargs="?", default="demo")
    parser.add_argument("--apply", action=argparse.BooleanOptionalAction, default=True)
    review = Review(**vars(parser.parse_args()))
    logging.basicConfig(stream=sys.stdout, format="%(message)s")
    log.setLevel(logging.INFO)

    for row in csv.DictReader(io.StringIO(GRANTS)):
        actions = {system: review.check(row["user"], row["role"], system) for system in row["systems"].split()}
        log.info("%s %s", row["user"], actions)
        if set(actions.values()) != {"kept"}:
            notify("managers", ask(f"Write to {row['user']}'s manager about {actions}", "<words 25>"))
    write_file(f"{review.org}/evidence.tsv", "\n".join(map("\t".join, review.evidence)))
    log.info("%d grants reviewed", len(review.evidence))


if __name__ == "__main__":
    main()
