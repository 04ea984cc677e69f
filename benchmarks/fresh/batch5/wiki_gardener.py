"""Crawl a team wiki from its home page and refresh, archive or leave each page."""

import enum
import re
import sys
from collections import deque

from agent_tools import ask, notify, read_file, search, write_file

SPACE = sys.argv[1] if len(sys.argv) > 1 else "demo"
LIMIT = 16
LINK = re.compile(r"\[\[(page-\d+)\]\]")


class Health(enum.Enum):
    CURRENT = "current"
    STALE = "stale"
    OBSOLETE = "obsolete"


def tend(name, text):
    health = Health(ask(f"Is this wiki page still accurate?\n{text}", "<pick current=5 stale=3 obsolete=1>"))
    match health:
        case Health.STALE:
            news = " ".join(hit["snippet"] for hit in search(f"{SPACE} decisions about {text[:50]}", k=2))
            write_file(f"wiki/{SPACE}/{name}.md", ask(f"Update the page.\n{text}\nRecent: {news}", "<words 60>"))
        case Health.OBSOLETE:
            write_file(f"wiki/{SPACE}/archive/{name}.md", text)
            write_file(f"wiki/{SPACE}/{name}.md", "This page has been archived.")
    return health


queue = deque(["home", "onboarding", "runbooks"])
parent = dict.fromkeys(queue)
status = {}
while queue and len(status) < LIMIT:
    name = queue.popleft()
    text = read_file(f"wiki/{SPACE}/{name}.md")
    status[name] = tend(name, text)
    links = ask(f"Which pages does this refer to?\n{text}", "[[page-<int 1 40>]] and [[page-<int 1 40>]]")
    for target in LINK.findall(links):
        if target not in parent:
            parent[target] = name
            queue.append(target)

dangling = [f"{parent[name]} -> {name}" for name, health in status.items() if health is Health.OBSOLETE]
if dangling:
    notify("wiki-owners", ask(f"Ask the owners to remove these links: {dangling}", "<words 20>"))
for health in Health:
    print(health.value, [name for name in status if status[name] is health])
print(f"{len(queue)} pages left for next time")
