#!/usr/bin/env python3
"""Check pinned dependencies against published advisories, and try the upgrades that matter."""

import argparse
import logging
import re
from dataclasses import dataclass, field
from enum import IntEnum

import agent_tools as tools

log = logging.getLogger("audit")

PINS = """
django==4.1.7  celery==5.2.3  redis==4.3.1  pillow==9.2.0  requests==2.28.0  urllib3==1.26.9
jinja2==3.0.3  pyyaml==5.4.1  lxml==4.8.0  cryptography==38.0.1  gunicorn==20.1.0  sqlparse==0.4.2
boto3==1.24.3  paramiko==2.10.1  certifi==2022.6.15  markdown==3.3.6  pyjwt==2.3.0  werkzeug==2.1.2
"""


class Severity(IntEnum):
    NONE = 0
    LOW = 1
    MEDIUM = 2
    HIGH = 3


@dataclass
class Finding:
    package: str
    version: str
    severity: Severity
    sources: list[str] = field(default_factory=list)
    reachable: bool = False
    upgrade: str = "not tried"


class Auditor:
    def __init__(self, repo, threshold):
        self.repo = repo
        self.threshold = threshold
        self.findings = []

    def assess(self, package, version):
        hits = tools.search(f"{package} {version} security advisory", k=5)
        hits = [hit for hit in hits if hit["score"] >= 0.3]
        if not hits:
            log.info("%s: no advisories", package)
            return
        digest = "\n".join(f"{hit['title']}: {hit['snippet']}" for hit in hits)
        answer = tools.ask(
            f"How badly is {package} {version} affected?\n{digest}", "<pick none=3 low=2 medium=3 high=2>"
        )
        finding = Finding(package, version, Severity[answer.upper()], [hit["url"] for hit in hits])
        if finding.severity >= self.threshold:
            usage = tools.read_file(f"{self.repo}/.usage/{package}.txt")
            verdict = tools.ask(f"Do these call sites reach the flaw?\n{usage}\n\n{digest}", "<pick yes no>")
            finding.reachable = verdict == "yes"
        log.info("%s: %s", package, finding.severity.name)
        self.findings.append(finding)

    def try_upgrades(self):
        for finding in self.findings:
            if not finding.reachable:
                continue
            result = tools.sandbox(f"cd {self.repo} && uv run --with '{finding.package}>{finding.version}' pytest -q")
            if result["exit_code"] == 0:
                finding.upgrade = "clean"
            else:
                finding.upgrade = tools.ask(f"What did the upgrade break?\n{result['stdout']}", "<words 8>")

    def report(self):
        ranked = sorted(self.findings, key=lambda f: (-f.severity, f.package))
        return "\n".join(f"{f.package:14}{f.severity.name:8}{f.upgrade}" for f in ranked if f.severity)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("repo", nargs="?", default="storefront")
    parser.add_argument("--threshold", choices=["low", "medium", "high"], default="medium")
    args = parser.parse_args()
    logging.basicConfig(level=logging.INFO, format="%(levelname)s %(message)s")

    auditor = Auditor(f"repos/{args.repo}", Severity[args.threshold.upper()])
    for package, version in re.findall(r"(\S+)==(\S+)", PINS):
        auditor.assess(package, version)
    auditor.try_upgrades()
    report = auditor.report()
    tools.write_file(f"{auditor.repo}/AUDIT.txt", report)
    print(report)


if __name__ == "__main__":
    main()
