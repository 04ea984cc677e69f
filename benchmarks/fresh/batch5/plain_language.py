"""Rewrite a patient leaflet section by section until it reads easily and still says the same."""

import difflib
import sys
from functools import lru_cache

from agent_tools import ask, crunch, notify, read_file, search, write_file

LEAFLET = sys.argv[1] if len(sys.argv) > 1 else "demo"
SECTIONS = ["purpose", "before-use", "dosage", "missed-dose", "side-effects", "pregnancy", "storage"]
MAX_GRADE = 8


@lru_cache(maxsize=64)
def everyday_word(term):
    sources = search(f"{term} in plain English", k=2)
    return ask(f"Give an everyday phrase for '{term}'.\n{sources[0]['snippet']}", "<words 3>")


def reading_grade(text):
    return 5 + crunch(text, 0.2) % 7


def simplify(original):
    term = ask(f"What is the hardest term here?\n{original}", "<pick hepatic renal oedema contraindicated>")
    feedback = f"Say '{everyday_word(term)}' for '{term}'."
    draft = original
    for round_ in range(1, 5):
        draft = ask(f"Rewrite for a twelve-year-old. {feedback}\n{draft}", "<words 45>")
        if (grade := reading_grade(draft)) > MAX_GRADE:
            feedback = f"It reads at grade {grade}: use shorter sentences."
            continue
        if ask(f"Is any medical fact lost?\nA: {original}\nB: {draft}", "<pick no=3 yes=1>") == "no":
            return draft, round_
        feedback = "Put this back: " + ask(f"What is missing from B?\nA: {original}\nB: {draft}", "<words 10>")
    return original, None


finished = []
for section in SECTIONS:
    before = read_file(f"leaflets/{LEAFLET}/{section}.txt")
    after, rounds = simplify(before)
    if rounds is None:
        notify("medical-writers", f"{LEAFLET}/{section} needs a human rewrite")
    else:
        write_file(f"leaflets/{LEAFLET}/plain/{section}.txt", after)
    finished.append(after)
    kept = difflib.SequenceMatcher(None, before.split(), after.split()).ratio()
    print(f"{section}: rounds={rounds}, similarity={kept:.2f}")

print(ask("Write the key-facts box.\n" + "\n".join(finished), "<words 15>"))
