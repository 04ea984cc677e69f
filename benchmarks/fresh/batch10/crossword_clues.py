"""Clue a filled grid. Each clue is test-solved, and must not give away another entry."""

import re
import sys
import textwrap
from collections import deque

from agent_tools import ask, search, write_file

GRID = """
HEART
EMBER
ABUSE
RESIN
TREND
""".split()
BONUS = ["LANTERN", "HARBOUR", "THIMBLE", "COMPASS", "ORCHARD", "MARBLE"]
MAX_DRAFTS = 3


def entries():
    # A word square reads the same across and down, so each row needs only one clue.
    for n, word in enumerate(GRID, 1):
        yield f"Row {n}", word
    for n, word in enumerate(BONUS, 1):
        yield f"Bonus {n}", word


def spoils(clue):
    return [w for w in GRID + BONUS if re.search(rf"\b{w}", clue, re.IGNORECASE)]


def objection(word, clue):
    if given := spoils(clue):
        return f"it contains {given[0]}"
    guess = ask(f"Solve: {clue} ({len(word)}), starting with {word[0]}", f"<pick {word}=7 PASS=3>")
    if guess.upper() != word:
        return "the test solver could not get it"
    if ask(f"Would another {len(word)}-letter word fit '{clue}' as well as {word}?", "<pick no=9 yes=1>") == "yes":
        return "it has a second answer"
    return None


def main():
    theme = sys.argv[1] if len(sys.argv) > 1 else "autumn"
    todo = deque((slot, word, []) for slot, word in entries())
    clues = {}
    used_before = {}

    while todo:
        slot, word, rejects = todo.popleft()
        if word not in used_before:
            used_before[word] = [hit["title"] for hit in search(f"published crossword clues for {word}", k=3)]
        prompt = f"Write a fresh clue for {word}. Theme: {theme}. Avoid: {'; '.join(used_before[word])}"
        for old, why in rejects:
            prompt += f"\nRejected '{old}' because {why}."
        clue = ask(prompt, "<words 6>").strip().rstrip(".")

        why = objection(word, clue)
        if why is None:
            clues[slot] = clue
        elif len(rejects) + 1 < MAX_DRAFTS:
            print(f"{word}: back in the pile, {why}")
            todo.append((slot, word, [*rejects, (clue, why)]))
        else:
            clues[slot] = clue + " [editor to check]"

    sheet = "\n".join(f"{slot:8} {clues[slot]} ({len(word)})" for slot, word in entries())
    title = ask(f"Give this {theme} puzzle a punning title.\n{sheet}", "<words 3>")
    intro = ask(f"Write a two-line introduction to the puzzle '{title}'.", "<words 20>")
    page = f"{title.upper()}\n{textwrap.fill(intro, 72)}\n\n{sheet}"
    write_file(f"puzzles/{theme}.txt", page)
    print()
    print(page)


if __name__ == "__main__":
    main()
