from collections.abc import Iterator
from fnmatch import fnmatch

from agent_tools import ask

from .model import Comment

RULES: list["Rule"] = []


class Rule:
    patterns: tuple[str, ...] = ("*.py", "*.tsx")
    question = ""
    blocking = False

    def __init_subclass__(cls) -> None:
        RULES.append(cls())

    def applies(self, path: str) -> bool:
        return any(fnmatch(path, pattern) for pattern in self.patterns)

    def run(self, path: str, diff: str, intent: str) -> Iterator[Comment]:
        answer = ask(f"Goal: {intent}\n{self.question}\n\n{diff}", "<pick ISSUE=1 FINE=3>|<int 1 200>|<words 9>\n" * 2)
        for row in answer.strip().splitlines():
            kind, line, text = row.split("|")
            if kind == "ISSUE" and self.confirm(text, diff):
                yield Comment(path, int(line), type(self).__name__, text, self.blocking)

    def confirm(self, text: str, diff: str) -> bool:
        return ask(f"Would a senior reviewer raise this?\n{text}\n\n{diff}", "<pick yes=3 no=2>") == "yes"


class Logic(Rule):
    question = "Are there bugs or unhandled cases?"
    blocking = True


class Naming(Rule):
    question = "Are any names misleading?"

    def confirm(self, text: str, diff: str) -> bool:
        return True


class Queries(Rule):
    patterns = ("api/*.py", "jobs/*.py", "*.sql")
    question = "Will any query be slow on a large table?"


class Locks(Rule):
    patterns = ("migrations/*",)
    question = "Does this hold a lock that blocks writes?"
    blocking = True


class Accessibility(Rule):
    patterns = ("*.tsx",)
    question = "Can this be used with a keyboard and a screen reader?"
