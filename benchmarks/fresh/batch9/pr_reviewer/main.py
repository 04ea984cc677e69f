"""Review the files of a pull request against the team's rules, and post one comment per file."""

import sys

from agent_tools import ask, notify, read_file, sandbox
from review.model import Comment
from review.rules import RULES

CHANGED = [
    "api/orders.py",
    "api/refunds.py",
    "api/schemas.py",
    "migrations/0042_refund_reason.sql",
    "migrations/0043_backfill.sql",
    "web/RefundForm.tsx",
    "web/OrderPage.tsx",
    "jobs/reconcile.py",
    "tests/test_refunds.py",
    "poetry.lock",
    "docs/refunds.md",
]


def main(pr: str) -> None:
    intent = ask("What is this pull request for?\n" + read_file(f"pulls/{pr}/description.md"), "<words 20>")
    comments: list[Comment] = []
    for path in CHANGED:
        rules = [rule for rule in RULES if rule.applies(path)]
        if not rules:
            continue
        diff = read_file(f"pulls/{pr}/{path}.diff")
        found = sorted(comment for rule in rules for comment in rule.run(path, diff, intent))
        if found:
            notify(f"pull-{pr}", "\n".join(map(str, found)))
        comments.extend(found)

    tests = sandbox(f"ci run --pull {pr}")
    blocked = tests["exit_code"] != 0 or any(comment.blocking for comment in comments)
    print(*comments, sep="\n")
    print("changes requested" if blocked else "approved")


if __name__ == "__main__":
    main(sys.argv[1] if len(sys.argv) > 1 else "1874")
