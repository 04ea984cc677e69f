"""Build a back-of-the-book index from page proofs, with subentries and cross-references."""

import sys
from collections import defaultdict
from itertools import groupby, pairwise

from agent_tools import ask, read_file, write_file

TERMS = "<pick canals cholera cotton enclosure guilds luddites railways steam>"


def spreads(book, first, last):
    """Each page with the end of the one before it, for context."""
    pages = ((n, read_file(f"{book}/proofs/p{n}.txt")) for n in range(first - 1, last + 1))
    for (_, before), (number, text) in pairwise(pages):
        yield number, f"...{before[-80:]}\n{text}"


def mentions(pages):
    for number, text in pages:
        answer = ask(f"Name the indexable topics.\n{text}", f"{TERMS}; {TERMS}")
        yield from ((term, number, text) for term in dict.fromkeys(answer.split("; ")))


def ranges(numbers):
    for _, run in groupby(enumerate(numbers), key=lambda pair: pair[1] - pair[0]):
        first, *rest = (number for _, number in run)
        yield f"{first}-{rest[-1]}" if rest else str(first)


def entries(index):
    for term, found in sorted(index.items()):
        locators = ", ".join(ranges(found))
        yield f"{term}, {locators}"
        excerpts = "\n".join(f"p{number}: {text[80:240]}" for number, text in found.items())
        if len(found) > 5:
            for sub in ask(f"Too many locators for {term}: make subentries.\n{excerpts}", "<lines 2 3>").splitlines():
                yield f"    {sub[:35]}"
        also = ask(f"Which other heading should {term} point to?\n{excerpts}", TERMS)
        if also != term and also in index:
            yield f"    see also {also}"


def main():
    book = sys.argv[1] if len(sys.argv) > 1 else "demo"
    index = defaultdict(dict)
    for term, number, text in mentions(spreads(book, 11, 34)):
        index[term][number] = text
    typeset = "\n".join(entries(index))
    write_file(f"{book}/index.txt", typeset)
    print(typeset)


if __name__ == "__main__":
    main()
