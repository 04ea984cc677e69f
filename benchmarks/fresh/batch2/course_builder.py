"""Design an online course, splitting any lesson that is too long and writing a quiz for the rest."""

import json
import sys
from textwrap import indent

from agent_tools import ask, search, write_file


def lesson(title, trail):
    reading = max(search(f"{title} tutorial", k=3), key=lambda hit: hit["score"])
    notes = ask(f"Write lesson notes on {' > '.join([*trail, title])}, using {reading['snippet']}", "<words 60>")
    quiz = ask(f"Set a quiz on:\n{notes}", "<lines 2 4>")
    return {"title": title, "notes": notes, "quiz": quiz.split("\n")}


def design(title, trail=()):
    if len(trail) == 2:
        return lesson(title, trail)
    if trail and int(ask(f"How many minutes does it take to teach {title}?", "<int 10 90>")) <= 30:
        return lesson(title, trail)
    parts = json.loads(ask(f"Split '{title}' into parts", "<list 2 3>" if trail else "<list 5 6>"))
    units = [design(part, (*trail, title)) for part in parts]
    intro = ask(f"Introduce '{title}', which covers {[unit['title'] for unit in units]}", "<words 20>")
    return {"title": title, "intro": intro, "units": units}


def outline(node):
    match node:
        case {"title": title, "units": units}:
            return title + "\n" + indent("\n".join(map(outline, units)), "  ")
        case {"title": title, "quiz": quiz}:
            return f"{title} [{len(quiz)} questions]"


def main(argv):
    code = argv[1] if len(argv) > 1 else "demo"
    course = design(f"Statistics for journalists ({code})")
    write_file(f"courses/{code}.json", json.dumps(course, indent=2))
    print(outline(course))


if __name__ == "__main__":
    main(sys.argv)
