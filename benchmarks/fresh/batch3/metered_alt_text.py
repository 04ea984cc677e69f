"""Write alt text for a site's images under a token budget, with prompts cached on disk."""

import functools
import hashlib
import json
import sys
from pathlib import Path

import agent_tools as tools

SITE = sys.argv[1] if len(sys.argv) > 1 else "demo"
PAGES = ["home", "about", "pricing", "careers", "blog", "press", "contact", "help"]


class OutOfBudget(RuntimeError):
    pass


class Meter:
    def __init__(self, limit):
        self.limit, self.used = limit, 0

    def __call__(self, function):
        @functools.wraps(function)
        def metered(prompt, *args):
            if self.used >= self.limit:
                raise OutOfBudget(f"{self.used} of {self.limit} tokens used")
            reply = function(prompt, *args)
            self.used += (len(prompt) + len(reply)) // 4
            return reply

        return metered


def disk_cache(function):
    folder = Path(".llm-cache")
    folder.mkdir(exist_ok=True)

    @functools.wraps(function)
    def cached(*args):
        entry = folder / hashlib.sha1(json.dumps(args).encode()).hexdigest()
        if not entry.exists():
            entry.write_text(function(*args))
        return entry.read_text()

    return cached


meter = Meter(limit=4500)


@disk_cache
@meter
def llm(prompt, shape):
    return tools.ask(prompt, shape)


def describe(image):
    if llm(f"Is this image purely decorative? {image}", "<pick no=3 yes=1>") == "yes":
        return ""
    return llm(f"Write alt text for {image}", "<words 9>")


alts = {}
try:
    for page in PAGES:
        html = tools.read_file(f"{SITE}/{page}.html")
        images = ["the company logo", *llm(f"List the images in:\n{html}", "<lines 2 4>").splitlines()]
        alts[page] = {image: describe(image) for image in images}
        print(page, sum(map(bool, alts[page].values())), "of", len(images), "described")
except OutOfBudget as stop:
    print("stopped early:", stop)
finally:
    tools.write_file(f"{SITE}/alt.json", json.dumps(alts))
