"""Write a serial story chapter by chapter, carrying a synopsis forward and fixing continuity slips."""

import sys
import textwrap
from pathlib import Path
from string import Template

from agent_tools import ask, write_file

CHAPTER = Template("Story so far: $synopsis\nWrite chapter $number, in which: $beat")


class Manuscript:
    def __init__(self, name):
        self.path = Path(f"{name}-draft.md")

    def __enter__(self):
        self.file = self.path.open("w")
        return self

    def __exit__(self, *exc):
        self.file.close()

    def add(self, title, text):
        self.file.write(f"## {title}\n\n{textwrap.fill(text, 80)}\n\n")


def main():
    name = sys.argv[1] if len(sys.argv) > 1 else "demo"
    synopsis = ask(f"Invent a premise for a mystery called {name}", "<words 25>")
    beats = ask(f"Outline it, a chapter to a line: {synopsis}", "<lines 8 10>").splitlines()

    with Manuscript(name) as book:
        for number, beat in enumerate(beats, 1):
            text = ask(CHAPTER.substitute(synopsis=synopsis, number=number, beat=beat), "<words 80>", 0.8)
            if ask(f"Does this contradict '{synopsis}'?\n{text}", "<pick no=3 yes=1>") == "yes":
                text = ask(f"Make this agree with '{synopsis}'.\n{text}", "<words 80>")
            title = ask(f"Title this chapter.\n{text}", "<words 3>")
            book.add(title, text)
            synopsis = ask(f"Update the synopsis '{synopsis}' with:\n{text}", "<words 25>")
            print(number, title)

    write_file(f"books/{name}.md", book.path.read_text())
    print(textwrap.shorten(synopsis, 100))


if __name__ == "__main__":
    main()
