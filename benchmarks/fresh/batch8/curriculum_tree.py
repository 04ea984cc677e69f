"""Expand a course title into units and lessons, then write the teaching notes for each lesson."""

import json
import sys
from pathlib import Path

from agent_tools import ask, search

MAX_DEPTH = 2


def expand(title, trail=()):
    context = " > ".join((*trail, title))
    if len(trail) == MAX_DEPTH:
        reading = max(search(f"open textbook {title}", k=3), key=lambda hit: hit["score"])
        objective = ask(f"Write one measurable learning objective for: {context}", "<words 14>")
        exercise = ask(f"Write an exercise that tests: {objective}\nReading: {reading['snippet']}", "<words 30>")
        minutes = int(ask(f"How many minutes does a beginner need for this?\n{exercise}", "<int 15 90>"))
        return {"title": title, "objective": objective, "exercise": exercise, "url": reading["url"], "minutes": minutes}
    kind = "lessons" if trail else "units"
    parts = json.loads(ask(f"Split '{context}' into {kind}. Answer with a JSON list.", "<list 3 4>"))
    children = [expand(part, (*trail, title)) for part in parts]
    overview = ask(
        f"Introduce '{title}', which covers:\n" + "\n".join(c.get("objective", c["title"]) for c in children),
        "<words 25>",
    )
    return {"title": title, "overview": overview, "children": children, "minutes": sum(c["minutes"] for c in children)}


def render(node, level=1):
    yield f"{'#' * level} {node['title']} ({node['minutes']} min)"
    if "children" in node:
        yield node["overview"]
        for child in node["children"]:
            yield from render(child, level + 1)
    else:
        yield f"Objective: {node['objective']}"
        yield f"Reading: {node['url']}"
        yield f"Exercise: {node['exercise']}"


if __name__ == "__main__":
    subject = sys.argv[1] if len(sys.argv) > 1 else "statistics"
    course = expand(f"A first course in {subject}")
    Path("syllabus.md").write_text("\n\n".join(render(course)) + "\n")
    for unit in course["children"]:
        print(f"{unit['title']}: {len(unit['children'])} lessons, {unit['minutes']} min")
    print(f"total {course['minutes'] / 60:.1f} hours")
