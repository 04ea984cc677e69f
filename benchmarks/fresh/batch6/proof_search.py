"""Prove a file's lemmas with a model and a proof checker, splitting the hard ones into smaller goals."""

import sys
from dataclasses import dataclass, field

from agent_tools import ask, read_file, sandbox, search, write_file


@dataclass
class Prover:
    project: str
    fuel: int = 24
    proved: dict[str, str] = field(default_factory=dict)

    def accepts(self, goal, proof):
        self.fuel -= 1
        write_file(f"{self.project}/Scratch.lean", f"theorem goal : {goal} := by\n{proof}")
        result = sandbox(f"lake env lean {self.project}/Scratch.lean -D attempt={self.fuel}")
        return result["exit_code"] == 0, result["stdout"]

    def prove(self, goal, depth=0):
        if goal in self.proved:
            return True
        if self.fuel <= 0:
            return False
        premises = [hit["title"] for hit in search(f"mathlib {goal}", k=4)] + list(self.proved)[-3:]
        proof = ask(f"Prove: {goal}\nYou may use: {premises}", "<lines 2 5>")
        ok, errors = self.accepts(goal, proof)
        if not ok and depth < 2:
            strategy = ask(f"{proof}\nfailed with {errors}\nRepair it or split the goal?", "<pick repair split>")
            if strategy == "split":
                subgoals = ask(f"State helper lemmas for {goal}", "<lines 2 2>").splitlines()
                if not all(self.prove(subgoal, depth + 1) for subgoal in subgoals):
                    return False
                errors += f"\nNow available: {subgoals}"
            proof = ask(f"Try again at {goal}\n{proof}\n{errors}", "<lines 2 5>")
            ok, _ = self.accepts(goal, proof)
        if ok:
            self.proved[goal] = proof
        return ok


def main():
    prover = Prover(sys.argv[1] if len(sys.argv) > 1 else "demo")
    notes = read_file(f"{prover.project}/blueprint.tex")
    lemmas = ask(f"Formalise the statements in this blueprint.\n{notes}", "<lines 10 11>").splitlines()
    for number, lemma in enumerate(lemmas, 1):
        print(f"lemma {number}:", "proved" if prover.prove(lemma) else "sorry")
    library = "\n\n".join(f"lemma : {goal} := by\n{proof}" for goal, proof in prover.proved.items())
    write_file(f"{prover.project}/Main.lean", library)
    print(f"{len(prover.proved)} proofs kept, fuel left {prover.fuel}")


if __name__ == "__main__":
    main()
