"""Grade essays against a rubric, get a second marker for borderline ones, and export a gradebook."""

import argparse
import csv
from pathlib import Path

from agent_tools import crunch, read_file
from marking.llm import feedback, score
from marking.rubric import RUBRIC, Grade

CLASS_LIST = ["abbott", "baptiste", "cho", "dlamini", "eriksen", "farouk", "garcia", "huang", "ivanova"]


def mark(student: str, essay: str) -> Grade:
    grade = Grade(student)
    for criterion in RUBRIC:
        grade.points[criterion] = score(essay, criterion)
    if grade.borderline:
        weakest = min(grade.points, key=grade.points.get)
        grade.points[weakest] = max(grade.points[weakest], score(essay, weakest, marker="second"))
    grade.comment = feedback(essay, grade)
    return grade


def main() -> int:
    parser = argparse.ArgumentParser()
    parser.add_argument("assignment", nargs="?", default="demo")
    parser.add_argument("--out", type=Path, default=Path("gradebook.csv"))
    options = parser.parse_args()

    with options.out.open("w", newline="") as file:
        book = csv.writer(file)
        book.writerow(["student", "fingerprint", "percent", "comment"])
        for student in CLASS_LIST:
            essay = read_file(f"{options.assignment}/{student}.md")
            fingerprint = crunch(essay, 0.5)
            grade = mark(student, essay)
            book.writerow([student, fingerprint, grade.percent, grade.comment])
    print(options.out.read_text(), end="")
    return 0


if __name__ == "__main__":
    raise SystemExit(main())
