"""Compare competitors' pages with last week's copies and send sales a digest of what matters."""

import difflib
import hashlib
import json
import sys
import tempfile
from functools import wraps
from pathlib import Path
from string import Template

import httpx
from agent_tools import ask, notify, read_file, search, write_file

MARKET = sys.argv[1] if len(sys.argv) > 1 else "demo"
RIVALS = ["Northwind", "Plover", "Quarry", "Rookery", "Sable"]
DIGEST = Template("Competitor news in $market ($count items)\n\n$items")
scratch = tempfile.TemporaryDirectory()


def disk_cached(function):
    @wraps(function)
    def wrapper(*args):
        entry = Path(scratch.name, hashlib.sha1(repr(args).encode()).hexdigest() + ".json")
        if not entry.exists():
            entry.write_text(json.dumps(function(*args)))
        return json.loads(entry.read_text())

    return wrapper


@disk_cached
def our_position(area):
    return ask(f"Summarise where we stand on {area}.\n" + read_file(f"{MARKET}/battlecards/{area}.md"), "<words 20>")


def changes(rival, page):
    try:
        current = search(f"{rival} {MARKET} {page}", k=1)[0]["snippet"]
    except (httpx.HTTPError, IndexError):
        return ""
    path = f"{MARKET}/snapshots/{rival}-{page}.txt"
    previous = read_file(path)
    write_file(path, current)
    return "\n".join(difflib.unified_diff([previous], [current], lineterm="", n=0))


with scratch:
    items = []
    for rival in RIVALS:
        for page in ("pricing", "changelog", "careers"):
            if not (diff := changes(rival, page)):
                continue
            area = ask(f"What does this change affect?\n{diff}", "<pick nothing=4 price=2 security=1 features=2>")
            if area != "nothing":
                angle = ask(f"How should sales respond?\nUs: {our_position(area)}\n{rival}: {diff}", "<words 18>")
                items.append((area, rival, angle))

    lines = [f"[{area}] {rival}: {angle[:47]}" for area, rival, angle in sorted(items)]
    digest = DIGEST.substitute(market=MARKET, count=len(items), items="\n".join(lines))
    if items:
        notify("sales", digest)
    print(digest)
