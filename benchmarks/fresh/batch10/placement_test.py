"""Pilot an adaptive maths placement test on simulated pupils before a class sees it."""

import math
import sys

from agent_tools import ask, write_file

STRANDS = ["fractions", "ratio", "linear equations", "area"]
PUPILS = [
    ("Ines", -1.0, "counts on her fingers and mixes up numerator and denominator"),
    ("Kofi", 0.0, "knows the methods but slips on negative numbers"),
    ("Mei", 1.2, "is fluent and skips steps"),
    ("Rory", 0.3, "is good at arithmetic but misreads word problems"),
    ("Sana", -0.4, "is careful but gives up on questions with several steps"),
]
GRID = [n / 10 for n in range(-30, 31)]
MAX_ITEMS = 5
GOOD_ENOUGH = 0.72


class ItemBank:
    """Writes a question the first time that a strand and level are needed."""

    def __init__(self, course):
        self.course = course
        self.items = {}

    def get(self, strand, level):
        if (strand, level) not in self.items:
            text = ask(
                f"Course {self.course}. Write one {strand} question at level {level} on a scale of -2 to 2.",
                "<words 20>\nKEY: <words 5>",
            )
            self.items[strand, level] = text.split("\nKEY: ")
        return self.items[strand, level]


class Estimate:
    def __init__(self):
        self.weights = [math.exp(-x * x / 2) for x in GRID]

    def update(self, level, correct):
        for i, ability in enumerate(GRID):
            p = 1 / (1 + math.exp(-1.3 * (ability - level)))
            self.weights[i] *= p if correct else 1 - p

    @property
    def mean(self):
        return sum(x * w for x, w in zip(GRID, self.weights, strict=True)) / sum(self.weights)

    @property
    def error(self):
        centre = self.mean
        spread = sum((x - centre) ** 2 * w for x, w in zip(GRID, self.weights, strict=True))
        return math.sqrt(spread / sum(self.weights))


def sit_test(bank, name, profile):
    estimate = Estimate()
    mistakes = []
    asked = 0
    while asked < MAX_ITEMS and (asked < 3 or estimate.error > GOOD_ENOUGH):
        strand = STRANDS[asked % len(STRANDS)]
        level = max(-2, min(2, round(estimate.mean)))
        question, key = bank.get(strand, level)
        working = ask(f"You are {name}, 12, who {profile}. Show your working.\n{question}", "<words 25>")
        mark = ask(f"Mark this.\nQuestion: {question}\nKey: {key}\nPupil: {working}", "<pick right=6 wrong=4>")
        estimate.update(level, mark == "right")
        if mark == "wrong":
            mistakes.append(f"{strand}: {working}")
        asked += 1
        print(f"  {strand:17} level {level:+} {mark:6} ability {estimate.mean:+.2f} ({estimate.error:.2f})")
    return estimate.mean, mistakes


def main():
    course = sys.argv[1] if len(sys.argv) > 1 else "year-8"
    bank = ItemBank(course)
    misses = []
    for name, intended, profile in PUPILS:
        print(name)
        ability, mistakes = sit_test(bank, name, profile)
        group = "support" if ability < -0.5 else "extension" if ability > 0.7 else "core"
        misses.append(abs(ability - intended))
        print(f"  placed in {group}")
        if mistakes:
            note = ask("Tell the teacher which misconceptions these show:\n" + "\n".join(mistakes), "<words 20>")
            write_file(f"{course}/notes/{name}.txt", note)
            print(f"  {note}")
    print(f"{len(bank.items)} items written; mean placement error {sum(misses) / len(misses):.2f}")


if __name__ == "__main__":
    main()
