"""Redact case notes for release, using a regex whose callback asks whether each match is private."""

import re
import sys
from functools import partial, reduce
from pathlib import Path

from agent_tools import ask, crunch, write_file

REQUEST = sys.argv[1] if len(sys.argv) > 1 else "demo"
NOTES = [
    "Ruth Okafor rang from 555-0141 about the permit at Mill Lane.",
    "Inspector Hale met Dev Patel at Town Hall; call back on 555-0178.",
    "A complaint by Lena Fischer names Oak Street and Harbour Foods.",
    "Councillor Reyes forwarded 555-0102 and 555-0190 to Sam Whitlock.",
    "Ruth Okafor withdrew her objection after visiting Green Park.",
    "Payment from Jonas Berg cleared; Public Works was told on 555-0100.",
    "Priya Nair asked Legal Services about the fence on Quarry Road.",
    "Tomas Novak left 555-0166 for Building Control.",
]
PATTERNS = {"NAME": re.compile(r"[A-Z][a-z]+ [A-Z][a-z]+"), "PHONE": re.compile(r"\d{3}-\d{4}")}


def decide(label, match):
    prompt = f"Request {REQUEST}: is '{match[0]}' private in this note?\n{match.string}"
    return f"[{label}]" if ask(prompt, "<pick private=6 public=4>") == "private" else match[0]


def redact(note):
    return reduce(lambda text, label: PATTERNS[label].sub(partial(decide, label), text), PATTERNS, note)


def identifiable(text):
    return ask(f"Could anyone still be identified?\n{text}", "<pick no=4 yes=1>") == "yes"


outbox = Path("release") / REQUEST
outbox.mkdir(parents=True, exist_ok=True)
for number, text in enumerate(map(redact, NOTES), 1):
    if identifiable(text):
        text = ask(f"Paraphrase so that nobody can be identified:\n{text}", "<words 10>")
    (outbox / f"{number:02}.txt").write_text(f"{text} (seal {crunch(text, 0.4)})\n")

bundle = "".join(path.read_text() for path in sorted(outbox.glob("*.txt")))
write_file(f"releases/{REQUEST}.txt", ask(f"Write a cover letter for:\n{bundle}") + "\n\n" + bundle)
print(bundle, end="")
