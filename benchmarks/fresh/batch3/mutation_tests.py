"""Invent bugs for each function, see whether the tests catch them, and write tests for survivors."""

import sys
from contextlib import ExitStack
from typing import TypedDict

from agent_tools import ask, read_file, sandbox, write_file

FUNCTIONS = ("parse_date", "round_price", "merge_ranges", "slugify", "paginate")


class Mutant(TypedDict):
    function: str
    idea: str
    killed: bool


def try_mutant(path: str, original: str, idea: str) -> bool:
    mutated = ask(f"Apply this bug: {idea}\n{original}", "<lines 4 8>")
    with ExitStack() as cleanup:
        write_file(path, mutated)
        cleanup.callback(write_file, path, original)
        return sandbox(f"pytest -x -k {path} # {idea}")["exit_code"] != 0


def main(package: str) -> None:
    mutants: list[Mutant] = []
    sources = {name: read_file(f"{package}/{name}.py") for name in FUNCTIONS}
    for name, source in sources.items():
        ideas = ask(f"List plausible bugs for:\n{source}", "<lines 2 3>").splitlines()
        mutants += [
            Mutant(function=name, idea=idea, killed=try_mutant(f"{package}/{name}.py", source, idea)) for idea in ideas
        ]

    survivors = [mutant for mutant in mutants if not mutant["killed"]]
    tests = [ask(f"Write a test that catches '{m['idea']}' in:\n{sources[m['function']]}") for m in survivors]
    write_file(f"{package}/tests/test_mutants.py", "\n\n".join(tests))
    for name in FUNCTIONS:
        print(f"{name:13}", "".join("x" if m["killed"] else "." for m in mutants if m["function"] == name))
    print(f"mutation score {1 - len(survivors) / len(mutants):.0%}")


if __name__ == "__main__":
    main(sys.argv[1] if len(sys.argv) > 1 else "demo")
