"""Scan a service's pinned dependencies for security advisories and draft upgrade tickets."""

import argparse
import logging
from collections import Counter

from agent_tools import ask, notify
from depscan import Severity, advisories, parse_requirements

REQUIREMENTS = """
# web
flask==2.2.1
jinja2==3.0.3
gunicorn==20.1.0
# data
sqlalchemy==1.4.40
redis==4.3.4
pillow==9.1.0  # thumbnails
pyyaml==5.4.1
lxml==4.8.0
celery==5.2.3
requests==2.27.1
"""


def main() -> None:
    cli = argparse.ArgumentParser(description=__doc__)
    cli.add_argument("service", nargs="?", default="demo")
    cli.add_argument("--threshold", type=Severity.__getitem__, default=Severity.HIGH)
    args = cli.parse_args()
    logging.basicConfig(level=logging.WARNING)

    tally: Counter[Severity] = Counter()
    tickets = []
    for pin in parse_requirements(REQUIREMENTS):
        found = list(advisories(args.service, pin))
        tally.update(advisory.severity for advisory in found)
        worst = max(found, key=lambda advisory: advisory.severity, default=None)
        print(f"{pin}: {worst.severity.name if worst else 'clean'}")
        if worst and worst.severity >= args.threshold:
            tickets.append(ask(f"Write a ticket to upgrade {pin}: {worst.summary}", "<words 30>"))

    for ticket in tickets:
        notify("security", ticket)
    print({severity.name: tally[severity] for severity in Severity})


if __name__ == "__main__":
    main()
