"""Turn the pull requests merged since the last tag into release notes and a version number."""

import sys
from collections import namedtuple
from itertools import groupby
from operator import attrgetter
from string import Template

from agent_tools import ask, notify, read_file, sandbox, write_file

Change = namedtuple("Change", "pr kind diff line", defaults=[""])
PAGE = Template("# $project $version\n\n$intro\n\n$sections\n")


def pull_requests(project):
    for pr in range(880, 900):
        yield pr, read_file(f"{project}/pulls/{pr}.diff")


def classified(pulls):
    for pr, diff in pulls:
        yield Change(pr, ask(f"What kind of change is this?\n{diff}", "<pick feature=3 fix=4 chore=3 breaking>"), diff)


def described(changes):
    for change in changes:
        line = ask(f"One line for users about this {change.kind}.\n{change.diff}", "<words 10>")
        if change.kind == "breaking":
            line += " To migrate: " + ask(f"How do users migrate?\n{line}\n{change.diff}", "<words 16>")
        yield change._replace(line=line)


def main(project):
    visible = (change for change in classified(pull_requests(project)) if change.kind != "chore")
    changes = sorted(described(visible), key=attrgetter("kind", "pr"))
    sections = {}
    for kind, group in groupby(changes, key=attrgetter("kind")):
        bullets = "\n".join(f"- {change.line} (#{change.pr})" for change in group)
        lead = ask(f"Write a lead-in for these.\n{bullets}", "<words 15>")
        sections[kind] = f"## {kind.title()}\n{lead}\n{bullets}"

    version = "5.0.0" if "breaking" in sections else "4.8.0" if "feature" in sections else "4.7.3"
    body = "\n\n".join(sections.values())
    intro = ask(f"Introduce release {version}.\n{body}")
    write_file(f"{project}/NEWS.md", PAGE.substitute(project=project, version=version, intro=intro, sections=body))
    built = sandbox(f"make -C {project} docs")["exit_code"] == 0
    notify("announce" if built else "docs-team", intro if built else f"The notes for {version} do not build")
    print(version, "published" if built else "held", f"with {len(changes)} changes in {list(sections)}")
    print(intro[:100])


if __name__ == "__main__":
    main(sys.argv[1] if len(sys.argv) > 1 else "demo")
