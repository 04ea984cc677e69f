"""Measure how well a model recalls a planted fact, by context length and position."""

import functools
import itertools
import json
import random
import statistics
import sys
import tempfile
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

from agent_tools import ask, read_file

LENGTHS = (2, 6, 12)
DEPTHS = (0.0, 0.5, 1.0)
NEEDLES = {
    "Which berth does the Marigold use?": "The Marigold uses berth {}.",
    "How many crates were sent to Tartu?": "We sent {} crates to Tartu.",
}
USAGE = defaultdict(int)


class Case(NamedTuple):
    length: int
    depth: float
    question: str
    fact: str


def metered(role):
    def decorate(function):
        @functools.wraps(function)
        def wrapper(*args):
            result = function(*args)
            USAGE[f"{role} calls"] += 1
            USAGE[f"{role} words in"] += sum(len(arg.split()) for arg in args)
            return result

        return wrapper

    return decorate


@functools.cache
def filler(suite, number):
    return read_file(f"{suite}/filler/{number:02}.txt")


@metered("candidate")
def answer(context, question):
    return ask(f"{context}\n\nAnswer from the text above. {question}", "<words 12>")


@metered("grader")
def grade(fact, response):
    return ask(f"Reference: {fact}\nResponse: {response}\nDo they agree?", "<pick correct=7 wrong=2 abstained=1>")


def cases(rng):
    for length, depth, question in itertools.product(LENGTHS, DEPTHS, NEEDLES):
        yield Case(length, depth, question, NEEDLES[question].format(rng.randint(11, 99)))


def run_case(suite, case):
    pages = [filler(suite, number) for number in range(case.length)]
    pages.insert(round(case.depth * case.length), case.fact)
    response = answer("\n\n".join(pages), case.question)
    record = {**case._asdict(), "response": response, "grade": grade(case.fact, response)}
    if record["grade"] != "correct":
        # A control with no filler separates a recall failure from a bad question.
        record["control"] = grade(case.fact, answer(case.fact, case.question))
    return record


def report(records):
    usable = [r for r in records if r.get("control", "correct") == "correct"]
    print(f"\n{len(usable)} of {len(records)} cases usable\npages " + "".join(f"{d:>7.0%}" for d in DEPTHS))
    for length in LENGTHS:
        cells = []
        for depth in DEPTHS:
            marks = [r["grade"] == "correct" for r in usable if (r["length"], r["depth"]) == (length, depth)]
            cells.append(f"{statistics.fmean(marks):7.2f}" if marks else "      -")
        print(f"{length:5} " + "".join(cells))
    print(json.dumps(USAGE, indent=2, sort_keys=True))


def main():
    suite = sys.argv[1] if len(sys.argv) > 1 else "recall-smoke"
    with tempfile.TemporaryDirectory() as folder:
        results = Path(folder, "results.jsonl")
        for number, case in enumerate(cases(random.Random(suite)), 1):
            record = run_case(suite, case)
            with results.open("a") as out:
                out.write(json.dumps(record) + "\n")
            print(f"[{number:2}] {case.length:2} pages, depth {case.depth:.1f}: {record['grade']}", flush=True)
        report([json.loads(line) for line in results.read_text().splitlines()])


if __name__ == "__main__":
    main()
