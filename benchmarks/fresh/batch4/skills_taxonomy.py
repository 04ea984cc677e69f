"""Grow a taxonomy of job skills top-down, then file job adverts under its leaves."""

import json
import sys
import tempfile
from functools import cache
from pathlib import Path

from agent_tools import ask, read_file, search

FIELD = sys.argv[1] if len(sys.argv) > 1 else "demo"


@cache
def define(skill):
    hit = search(f"{skill} definition", k=1)[0]
    return ask(f"Define the skill '{skill}' briefly.\n{hit['snippet']}", "<words 12>")


def grow(path):
    if len(path) > 3:
        return {}
    if len(path) == 3 and ask(f"Is {' > '.join(path)} specific enough?", "<pick yes=2 no=1>") == "yes":
        return {}
    children = json.loads(ask(f"Split {' > '.join(path)} into narrower skills.", "<list 2 3>"))
    return {child: grow([*path, child]) for child in children}


def place(advert, tree):
    if not tree:
        return []
    names = list(tree)
    menu = "\n".join(f"{i}. {name}: {define(name)}" for i, name in enumerate(names, 1))
    choice = names[int(ask(f"Which fits best?\n{menu}\n\n{advert}", f"<int 1 {len(names)}>")) - 1]
    return [choice, *place(advert, tree[choice])]


def size(tree):
    return sum(1 + size(child) for child in tree.values())


def main():
    tree = grow([FIELD])
    with tempfile.TemporaryDirectory() as folder:
        out = Path(folder)
        (out / "taxonomy.json").write_text(json.dumps(tree, indent=2))
        for number in range(9):
            advert = read_file(f"{FIELD}/adverts/{number}.txt")
            leaf = out.joinpath(*(name.split()[0] for name in place(advert, tree)))
            leaf.mkdir(parents=True, exist_ok=True)
            (leaf / f"{number}.txt").write_text(advert)
        for filed in sorted(out.rglob("*.txt")):
            print(filed.relative_to(out))
    print(f"{size(tree)} skills, {define.cache_info().currsize} defined")


if __name__ == "__main__":
    main()
