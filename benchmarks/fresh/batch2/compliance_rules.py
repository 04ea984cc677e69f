"""Check vendors against a compliance policy built from composable rule objects."""

from __future__ import annotations

import sys
from dataclasses import dataclass

from agent_tools import ask, notify, read_file, search


class Vendor:
    def __init__(self, audit: str, name: str) -> None:
        self.audit, self.name = audit, name
        self._documents: dict[str, str] = {}

    def __getitem__(self, kind: str) -> str:
        try:
            return self._documents[kind]
        except KeyError:
            text = self._documents[kind] = read_file(f"{self.audit}/{self.name}/{kind}.pdf")
            return text


class Rule:
    def __call__(self, vendor: Vendor) -> bool:
        raise NotImplementedError

    def __and__(self, other: Rule) -> Rule:
        return Both(self, other)

    def __or__(self, other: Rule) -> Rule:
        return Either(self, other)


@dataclass
class Both(Rule):
    left: Rule
    right: Rule

    def __call__(self, vendor: Vendor) -> bool:
        return self.left(vendor) and self.right(vendor)


class Either(Both):
    def __call__(self, vendor: Vendor) -> bool:
        return self.left(vendor) or self.right(vendor)


@dataclass
class States(Rule):
    document: str
    claim: str

    def __call__(self, vendor: Vendor) -> bool:
        return ask(f"Does this state that {self.claim}?\n{vendor[self.document]}", "<pick yes=8 no=2>") == "yes"


class NoBreaches(Rule):
    def __call__(self, vendor: Vendor) -> bool:
        return all(hit["score"] < 0.93 for hit in search(f"{vendor.name} data breach", k=3))


POLICY = {
    "privacy": States("dpa", "data stays in the EU") | States("dpa", "standard clauses apply"),
    "security": States("soc2", "data is encrypted") & NoBreaches(),
    "exit": States("dpa", "data is deleted on request"),
}

if __name__ == "__main__":
    audit = sys.argv[1] if len(sys.argv) > 1 else "demo"
    for name in ("mailjoy", "payflow", "deskly", "cloudbin", "hrhub", "signit", "chatter", "metricly"):
        vendor = Vendor(audit, name)
        failed = [title for title, rule in POLICY.items() if not rule(vendor)]
        print(f"{name:10}", ", ".join(failed) or "compliant")
        if failed:
            notify("procurement", ask(f"Ask {name} to remedy: {failed}", "<words 20>"))
