"""Review a pull request file by file from several angles and post the comments that survive a second look."""

import argparse
import fnmatch
import logging
import re
import sys
from abc import ABC, abstractmethod
from dataclasses import dataclass

from agent_tools import ask, notify, read_file, sandbox

log = logging.getLogger("review")
CHANGED = "api/users.py api/auth.py db/0042.sql web/form.ts web/list.ts jobs/sync.py uv.lock db/0043.sql cli.py".split()
COMMENT = re.compile(r"L(?P<line>\d+) (?P<level>nit|issue|blocker): (?P<text>.+)")
REPLY = "L<int 1 200> <pick none=4 nit=2 issue=3 blocker=1>: <words 12>"


@dataclass(slots=True)
class Comment:
    path: str
    line: str
    level: str
    text: str


class Reviewer(ABC):
    pattern = "*"

    @abstractmethod
    def prompt(self, path, diff): ...

    def review(self, path, diff):
        if not fnmatch.fnmatch(path, self.pattern):
            return []
        return [Comment(path, **m.groupdict()) for m in COMMENT.finditer(ask(self.prompt(path, diff), REPLY))]


class Correctness(Reviewer):
    def prompt(self, path, diff):
        return f"Find bugs in {path}.\n{diff}"


class Coverage(Reviewer):
    def prompt(self, path, diff):
        return f"What in {path} is left untested?\n{diff}"


class Types(Reviewer):
    pattern = "*.py"

    def prompt(self, path, diff):
        return f"Which of these type errors matter?\n{sandbox(f'mypy {path}')['stdout']}\n{diff}"


def main(argv=None):
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pr", nargs="?", default="demo")
    parser.add_argument("--nits", action="store_true")
    args = parser.parse_args(argv)
    log.addHandler(logging.StreamHandler(sys.stdout))
    log.setLevel("INFO")

    reviewers = [Correctness(), Coverage(), Types()]
    posted = []
    for path in CHANGED:
        if path.endswith(".lock"):
            continue
        diff = read_file(f"pulls/{args.pr}/{path}.diff")
        for comment in [c for reviewer in reviewers for c in reviewer.review(path, diff)]:
            if comment.level == "nit" and not args.nits:
                continue
            if ask(f"Is this comment right?\n{comment}\n{diff}", "<pick yes=3 no=1>") == "yes":
                notify(f"pr-{args.pr}", f"{path}:{comment.line} {comment.text}")
                posted.append(comment)
                log.info("%s:%s %s", path, comment.line, comment.level)

    verdict = "request changes" if any(c.level == "blocker" for c in posted) else "approve"
    notify(f"pr-{args.pr}", ask(f"Sum up the review ({verdict}): {[c.text for c in posted]}"))
    log.info("%s, with %d comments", verdict, len(posted))


if __name__ == "__main__":
    main()
